//! An upgrade with everything in use: versions, rules, buckets, backups, a standby and a mirror, all of which the
//! last release made. This release then goes on with each.
//! docs/internals/testing.md says how to run more seeds.

use crate::{
    harness::until,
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

    /// Leaves the last release's notes of a mirror and of a promotion at both sites.
    fn switch_there_and_back(&self) {
        for (from, to) in [(&self.east, &self.west), (&self.west, &self.east)] {
            for option in ["--once", "--switch"] {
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

    /// The last release restores it, whichever has made it.
    fn back_up_to_the_standby(&mut self, release: Release, name: &str) {
        self.writers.write(&self.east.ports());
        let path = self.back_up(release, name);
        self.standby.run(Last, &format!("restore --standby {path}")).text();
        self.standby.rows().assert_restored_from(&self.east.rows(), name);
    }

    /// Node by node under load, with the last release's mirror, backups and restores going on, as the manual says.
    fn upgrade(&mut self, is_west_first: bool) {
        let mut mirror = self.east.spawn(Last, &self.mirror_line(""), "mirror.log".as_ref());
        self.back_up_to_the_standby(Last, "full.tar.zst");
        self.back_up_to_the_standby(This, "parts/");
        let ports = self.east.ports();
        for is_west in [is_west_first, !is_west_first] {
            for node in 1..=3 {
                let site = if is_west { &mut self.west } else { &mut self.east };
                self.writers.write_beside(&ports, || site.upgrade(node));
                if !is_west && node > 1 {
                    self.back_up_to_the_standby(if node == 2 { Last } else { This }, &format!("amid-{node}.tar.zst"));
                }
            }
            self.writers.write_beside(&ports, || if is_west { &self.west } else { &self.east }.finish_upgrade());
        }
        let before = self.standby.rows();
        self.standby.upgrade(1);
        let early = self.standby.run(This, &format!("import s3://bin --into early --from {}", self.standby.urls()));
        assert!(!early.ok && early.err.contains("finish-upgrade"), "{}", early.err);
        self.standby.finish_upgrade();
        self.standby.rows().assert_same(&before, "the upgraded standby");

        assert!(mirror.is_running(), "{}", self.east.cluster.read("mirror.log"));
        drop(mirror);
        self.east.run(Last, &self.mirror_line("--once")).text();
        let east = self.east.rows();
        self.writers.assert_kept_in(&east, "the upgraded source");
        self.west.rows().assert_same(&east, "the target, after the old mirror");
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

    fn go_on_with_the_mirror(&mut self) {
        let _mirror = self.east.spawn(This, &self.mirror_line(""), "mirror.log".as_ref());
        self.writers.write(&self.east.ports());
        self.east.run(This, &self.mirror_line("--once")).text();
        self.west.rows().assert_same(&self.east.rows(), "the target");
        Self::assert_buckets_at(&self.west);
    }

    fn go_on_with_the_standby(&mut self) {
        let path = self.back_up(This, "later.tar.zst");
        self.standby.run(This, &format!("restore --standby {path}")).text();
        self.standby.rows().assert_restored_from(&self.east.rows(), "the standby");
        assert_eq!(self.standby.cluster.node(1).send("PUT", &kv("docs/own"), &[], b"").json()["error"], "is_copy");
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

fn upgrade_all(has_switched: bool) {
    let seed: u64 = std::env::var("UPGRADE_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut sites = Sites::in_the_last_release(seed);
    if has_switched {
        sites.switch_there_and_back();
    }
    sites.upgrade(seed.is_multiple_of(2) == has_switched);
    sites.restore_each_old_chain();
    sites.go_on_with_the_mirror();
    sites.go_on_with_the_standby();
    sites.switch_and_purge();
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_with_versions_rules_backups_a_standby_and_a_mirror_loses_nothing() {
    upgrade_all(false);
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_of_sites_that_have_been_switched_loses_nothing() {
    upgrade_all(true);
}
