//! An upgrade with everything in use: versions, rules, buckets, backups, a standby and a mirror, all of which the
//! last release made. They then become copies of this release's kind.
//! docs/internals/testing.md says how to run more seeds.

use crate::{
    harness::{Ran, until},
    http::{Node, kv},
    rows::Rows,
    site::{
        Release::{self, Last, This},
        Site,
    },
    writers::Writers,
};
use oncekv_types::MAX_VALUE_BYTES;

const RULES: [&str; 3] = ["docs/ --history", "logs/ --for 30d --expire 9d", "hourly/ --every 1h"];
const BUCKETS: [(&str, &str); 2] = [("bin", "Enabled"), ("paused", "Suspended")];
/// A client writes it at the mirror's target and at the standby, which the last release allows.
const OWN_KEY: &str = "docs/own";

/// A chain of archives, and what their source held at its end.
struct Chain {
    paths: String,
    rows: Rows,
}

impl Chain {
    /// Gives the new cluster.
    fn assert_restores(&self) -> Site {
        let site = Site::start(This, 1);
        site.run(This, &format!("check-backup {}", self.paths)).text();
        site.run(This, &format!("restore {}", self.paths)).text();
        site.rows().assert_restored_from(&self.rows, &self.paths);
        site
    }
}

/// Has `command` make a locked copy of `site`. It must name and keep all that is not `elsewhere`, until that is given up.
fn convert(site: &Site, elsewhere: &[&Rows], command: impl Fn(&str) -> Ran) {
    let before = site.rows();
    let own = before.only_here(elsewhere);
    if !own.is_empty() {
        assert!(!command("").ok, "it went on, though only the copy has {own:?}");
        let Ran { ok, out, err } = command("--overwrite");
        let said = String::from_utf8(out).unwrap() + &err;
        assert!(!ok && own.iter().all(|key| said.contains(&format!("{key:?}"))), "it should have named {own:?}");
        site.rows().assert_same(&before, "the copy, after refusals");

        let paths = site.cluster.path("own.tar").display().to_string();
        site.run(This, &format!("backup '' {paths}")).text();
        Chain { paths, rows: before.clone() }.assert_restores();
    }
    let ran = command(if own.is_empty() { "--overwrite" } else { "--overwrite --yes" });
    assert!(!ran.text().contains("destroyed"), "versions that only make way for their equals count: {}", ran.text());
    assert_eq!(site.cluster.node(1).send("PUT", &kv(OWN_KEY), &[], b"again").json()["error"], "is_copy");
}

struct Sites {
    east: Site,
    /// The target of east's mirror.
    west: Site,
    standby: Site,
    writers: Writers,
    /// Each goes on from the one before.
    chains: Vec<Chain>,
}

impl Sites {
    fn in_the_last_release(seed: u64) -> Self {
        let [east, west, standby] = [3, 3, 1].map(|nodes| Site::start(Last, nodes));
        let mut writers = Writers::new(seed);
        let node = east.cluster.node(1);
        node.put("docs/early", "from before any rule");
        RULES.iter().for_each(|rule| _ = east.run(Last, &format!("rule set {rule}")).text());
        for (bucket, _) in BUCKETS {
            assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/{bucket}"), &[], b"").status, 200);
            for (status, text) in [(None, "null"), (Some("Enabled"), "first"), (None, "second")] {
                east.versioning(bucket, status);
                let headers = [("x-amz-meta-camera", "pinhole")];
                let put = node.s3(Node::OPEN, "PUT", &format!("/{bucket}/photo"), &headers, text.as_bytes());
                assert_eq!(put.status, 200);
            }
        }
        for text in ["large ", "LARGE "] {
            node.put("docs/large", text.repeat(MAX_VALUE_BYTES / 5));
        }
        node.put("docs/early", "from under a rule");
        writers.write(&east.ports());
        east.versioning(BUCKETS[1].0, Some(BUCKETS[1].1));
        Self { east, west, standby, writers, chains: Vec::new() }
    }

    /// The target also keeps more history than its source.
    fn give_the_copies_data_of_their_own(&self) {
        self.west.run(Last, "rule set scratch/ --history").text();
        for site in [&self.west, &self.standby] {
            site.cluster.node(1).put(OWN_KEY, "nowhere else");
        }
    }

    /// Leaves the last release's notes of a mirror and of a promotion at both sites.
    fn switch_there_and_back(&self) {
        for (from, to) in [(&self.east, &self.west), (&self.west, &self.east)] {
            for option in ["--once", "--promote"] {
                from.run(Last, &format!("mirror '' --to {} {option}", to.urls())).text();
            }
            to.cluster.node(1).put("docs/switched", to.urls());
        }
    }

    fn mirror_line(&self, options: &str) -> String {
        format!("mirror '' --to {} {options}", self.west.urls())
    }

    /// Nobody writes meanwhile, so it is known what the archive must hold.
    fn back_up(&mut self, release: Release, name: &str) -> String {
        let (path, earlier) = (self.east.cluster.path(name).display().to_string(), self.chains.last());
        let since = earlier.map(|chain| format!("--since {}", chain.paths.rsplit(' ').next().unwrap()));
        let parts = if name.ends_with('/') { "--part-size 1MiB" } else { "" };
        self.east.run(release, &format!("backup '' {path} {parts} {}", since.unwrap_or_default())).text();
        let paths = earlier.map_or(path.clone(), |chain| format!("{} {path}", chain.paths));
        self.chains.push(Chain { paths, rows: self.east.rows() });
        path
    }

    fn back_up_to_the_standby(&mut self, name: &str) {
        self.writers.write(&self.east.ports());
        let path = self.back_up(Last, name);
        self.standby.run(Last, &format!("restore {path}")).text();
    }

    /// Node by node under load, with the last release's mirror, backups and restores going on, as the manual says.
    fn upgrade(&mut self, is_west_first: bool) {
        let mut mirror = self.east.spawn(Last, &self.mirror_line(""), "mirror.log".as_ref());
        self.back_up_to_the_standby("full.tar.zst");
        self.back_up_to_the_standby("parts/");
        let ports = self.east.ports();
        for is_west in [is_west_first, !is_west_first] {
            let too_soon = self.east.run(This, &self.mirror_line("--once --overwrite --yes"));
            let says_why = ["needs release", "finish-upgrade"].iter().any(|words| too_soon.err.contains(words));
            assert!(!too_soon.ok && says_why, "{}", too_soon.err);
            for node in 1..=3 {
                let site = if is_west { &mut self.west } else { &mut self.east };
                self.writers.write_beside(&ports, || site.upgrade(node));
                if !is_west && node == 2 {
                    self.back_up_to_the_standby("amid.tar.zst");
                }
            }
            self.writers.write_beside(&ports, || if is_west { &self.west } else { &self.east }.finish_upgrade());
        }
        let before = self.standby.rows();
        self.standby.upgrade(1);
        let too_soon = format!("restore --standby --overwrite --yes {}", self.chains.last().unwrap().paths);
        self.standby.run(This, &too_soon).fails_with("finish-upgrade");
        self.standby.finish_upgrade();
        self.standby.rows().assert_same(&before, "the upgraded standby");

        assert!(mirror.is_running(), "{}", self.east.cluster.read("mirror.log"));
        drop(mirror);
        let once = self.east.run(Last, &self.mirror_line("--once"));
        assert!(once.ok || once.err.contains(OWN_KEY), "{}", once.err);
        let east = self.east.rows();
        self.writers.assert_kept_in(&east, "the upgraded source");
        let mut west = self.west.rows();
        west.keys.remove(OWN_KEY);
        assert_eq!(west.values(), east.values(), "the old mirror left the sites apart");
        for site in [&self.east, &self.west] {
            until("the replicas are verified", || site.run(This, "verify").ok);
        }
    }

    fn assert_buckets_at(site: &Site) {
        for (bucket, status) in BUCKETS {
            assert!(site.versioning(bucket, None).contains(status), "{bucket} is not {status}");
        }
    }

    fn restore_each_old_chain(&self) {
        for chain in &self.chains {
            Self::assert_buckets_at(&chain.assert_restores());
        }
    }

    fn convert_the_mirror(&mut self) {
        let east = self.east.rows();
        convert(&self.west, &[&east], |options| self.east.run(This, &self.mirror_line(&format!("--once {options}"))));
        self.west.rows().assert_same(&east, "the converted target");
        self.east.rows().assert_same(&east, "the source");
        Self::assert_buckets_at(&self.west);

        // As when a supervisor starts the old mirror again.
        self.writers.write(&self.east.ports());
        assert!(!self.east.run(Last, &self.mirror_line("--once")).ok, "the old mirror went on");
        self.west.rows().assert_same(&east, "the target, after the old mirror");

        let _mirror = self.east.spawn(This, &self.mirror_line(""), "mirror.log".as_ref());
        self.writers.write(&self.east.ports());
        self.east.run(This, &self.mirror_line("--once")).text();
        self.west.rows().assert_same(&self.east.rows(), "the target");
    }

    fn convert_the_standby(&mut self) {
        let Chain { paths, rows } = self.chains.last().unwrap();
        let backed_up = Vec::from_iter(self.chains.iter().map(|chain| &chain.rows));
        convert(&self.standby, &backed_up, |more| self.standby.run(This, &format!("restore --standby {paths} {more}")));
        self.standby.rows().assert_restored_from(rows, "the converted standby");

        // This release goes on with the old chain.
        let path = self.back_up(This, "later.tar.zst");
        let before = self.standby.rows();
        assert!(!self.standby.run(Last, &format!("restore --overwrite {path}")).ok, "the old restore went on");
        self.standby.rows().assert_same(&before, "the standby, after the old restore");
        self.standby.run(This, &format!("restore --standby {path}")).text();
        self.standby.rows().assert_restored_from(&self.east.rows(), "the standby");
        self.chains.last().unwrap().assert_restores();
        Self::assert_buckets_at(&self.standby);
    }

    /// A purge after a switch used to make conflicts of destroyed versions.
    fn switch_and_purge(&mut self) {
        self.east.run(This, &self.mirror_line("--switch")).text();
        for _ in 0..2 {
            self.writers.write(&self.west.ports());
            self.west.run(This, "purge --accept-bounds").text();
            self.west.run(This, &format!("mirror '' --to {} --once", self.east.urls())).text();
        }
        let west = self.west.rows();
        self.writers.assert_kept_in(&west, "the promoted target");
        self.east.rows().assert_same(&west, "the old source");
    }
}

fn upgrade_all(copies_have_own_data: bool) {
    let seed: u64 = std::env::var("UPGRADE_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut sites = Sites::in_the_last_release(seed);
    if copies_have_own_data {
        sites.give_the_copies_data_of_their_own();
    } else if seed % 4 < 2 {
        sites.switch_there_and_back();
    }
    sites.upgrade(seed.is_multiple_of(2) == copies_have_own_data);
    for site in [&sites.west, &sites.standby] {
        assert_eq!(site.rows().value(OWN_KEY).is_some(), copies_have_own_data);
    }
    let has_more_history = sites.west.rows().only_here(&[&sites.east.rows()]).concat().contains("scratch/");
    assert_eq!(has_more_history, copies_have_own_data);
    sites.restore_each_old_chain();
    sites.convert_the_mirror();
    sites.convert_the_standby();
    sites.switch_and_purge();
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_with_versions_rules_backups_a_standby_and_a_mirror_loses_nothing() {
    upgrade_all(false);
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_names_and_keeps_what_only_a_standby_or_a_mirror_has_until_it_is_given_up() {
    upgrade_all(true);
}
