//! An upgrade with everything in use: versions, rules, buckets, backups, a standby and a mirror, all of which the
//! last release made. docs/testing.md says how to run more seeds.

use crate::{
    harness::until,
    http::Node,
    rows::Rows,
    site::{
        Release::{Last, This},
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

    fn mirror_line(&self, options: &str) -> String {
        format!("mirror '' --to {} {options}", self.west.urls())
    }

    /// With the last release's command. Nobody writes meanwhile, so it is known what the archive must hold.
    fn back_up(&mut self, name: &str) -> String {
        let (path, earlier) = (self.east.cluster.path(name).display().to_string(), self.chains.last());
        let since = earlier.map(|chain| format!("--since {}", chain.paths.rsplit(' ').next().unwrap()));
        let parts = if name.ends_with('/') { "--part-size 1MiB" } else { "" };
        self.east.run(Last, &format!("backup '' {path} {parts} {}", since.unwrap_or_default())).text();
        let paths = earlier.map_or(path.clone(), |chain| format!("{} {path}", chain.paths));
        self.chains.push(Chain { paths, rows: self.east.rows() });
        path
    }

    fn back_up_to_the_standby(&mut self, name: &str) {
        self.writers.write(&self.east.ports());
        let path = self.back_up(name);
        self.standby.run(Last, &format!("restore {path}")).text();
    }

    /// Node by node under load, with the last release's mirror, backups and restores going on, as the manual says.
    fn upgrade(&mut self, is_west_first: bool) {
        let mut mirror = self.east.spawn(Last, &self.mirror_line(""), "mirror.log".as_ref());
        self.back_up_to_the_standby("full.tar.zst");
        self.back_up_to_the_standby("parts/");
        let ports = self.east.ports();
        for is_west in [is_west_first, !is_west_first] {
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
        self.standby.finish_upgrade();
        self.standby.rows().assert_same(&before, "the upgraded standby");

        assert!(mirror.is_running(), "{}", self.east.cluster.read("mirror.log"));
        drop(mirror);
        self.east.run(Last, &self.mirror_line("--once")).text();
        let east = self.east.rows();
        self.writers.assert_kept_in(&east, "the upgraded source");
        assert_eq!(self.west.rows().values(), east.values(), "the old mirror left the sites apart");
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
        for Chain { paths, rows } in &self.chains {
            let site = Site::start(This, 1);
            site.run(This, &format!("check-backup {paths}")).text();
            site.run(This, &format!("restore {paths}")).text();
            site.rows().as_archived().assert_same(&rows.as_archived(), paths);
            Self::assert_buckets_at(&site);
        }
    }
}

#[test]
#[ignore = "needs the last release"]
fn an_upgrade_with_versions_rules_backups_a_standby_and_a_mirror_loses_nothing() {
    let seed = std::env::var("UPGRADE_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut sites = Sites::in_the_last_release(seed);
    sites.upgrade(seed.is_multiple_of(2));
    sites.restore_each_old_chain();
}
