//! Kept versions, through HTTP and the commands.

use crate::{
    harness::{Cluster, until},
    http::Node,
};
use serde_json::json;

/// Each one's key and value. A delete marker has `-`.
pub fn history(node: &Node, query: &str) -> Vec<String> {
    let (mut lines, mut found) = (node.get(&format!("/v1/scan?versions=true&limit=2&{query}")).lines(), Vec::new());
    loop {
        let end = lines.pop().unwrap();
        for line in lines {
            let (key, version) = (line["key"].as_str().unwrap(), line["version"].as_str().unwrap());
            let got = node.get(&format!("{}?version={version}", crate::http::kv(key)));
            assert_eq!(got.status, if line["deleted"] == true { 404 } else { 200 });
            found.push(format!("{key}={}", if got.status == 200 { got.text() } else { "-" }));
        }
        let Some(cursor) = end["cursor"].as_str() else { return found };
        lines = node.get(&format!("/v1/scan?limit=2&cursor={cursor}")).lines();
    }
}

#[test]
fn every_kind_of_write_under_a_rule_keeps_what_it_replaces_and_that_can_be_brought_back() {
    let cluster = Cluster::start("");
    let (node, first) = (cluster.node(2), cluster.node(1).put("d/a", "1").replace('"', ""));
    cluster.run("rule set d/ --history").text();
    cluster.run("rule set d/tmp/").text();
    for (key, value) in [("d/a", "2"), ("d/tmp/a", "1"), ("d/tmp/a", "2"), ("d/z", "1")] {
        node.put(key, value);
    }
    cluster.pipe(b"3", "put d/a --append").text();
    cluster.run("mv d/a d/b").text();
    cluster.run("rm -r d/").text();
    assert_eq!(cluster.run("ls").text(), "");
    let all = ["d/a=-", "d/a=23", "d/a=2", "d/a=1", "d/b=-", "d/b=23", "d/z=-", "d/z=1"];
    assert_eq!(history(&node, "prefix=d/"), all);

    cluster.run(&format!("versions d/a --restore {first}")).text();
    assert_eq!(cluster.run("get d/a").text(), "1");
    let marker = cluster.run("versions d/b --json").json()["versions"][0]["version"].take();
    cluster.run(&format!("rm d/b --version {}", marker.as_str().unwrap())).text();
    assert_eq!(cluster.run("get d/b").text(), "23");
    cluster.run(&format!("rm d/a --version {first}")).text();
    cluster.run(&format!("get d/a --version {first}")).fails_with("not found");
    cluster.run(&format!("rm d/a --version {first}")).fails_with("no such version");
    cluster.run(&format!("versions d/a --restore {first}")).fails_with("no value with the version");
    assert_eq!(node.send("PUT", &format!("/v1/kv/d/a?version={first}"), &[], b"x").status, 400);
    assert_eq!(node.send("DELETE", "/v1/kv/d/a?version=", &[], b"").status, 404);
    assert_eq!(history(&node, "end=d/z"), ["d/a=1", "d/a=-", "d/a=23", "d/a=2", "d/b=23"]);
    cluster.run("verify").text();
}

#[test]
fn a_bound_with_a_zero_byte_gives_the_versions_of_just_its_own_keys() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    cluster.run("rule set --all --history").text();
    for value in ["1", "2"] {
        ["a", "a\0"].into_iter().for_each(|key| _ = node.put(key, value));
    }
    assert_eq!(history(&node, "end=a%00"), ["a=2", "a=1"]);
    assert_eq!(history(&node, "start=a%00"), ["a\0=2", "a\0=1"]);
    node.put("a\0b/c", "1");
    let folders = |prefix| node.get(&format!("/v1/scan?versions=true&delimiter=/&prefix={prefix}")).lines().len() - 1;
    assert_eq!([folders("a%00%00"), folders("a%00b")], [0, 1]);
}

#[test]
fn a_scan_of_versions_lists_a_folder_only_for_keys_within_its_bounds() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    cluster.run("rule set --all --history").text();
    ["a/last", "a/last", "b\0/z"].into_iter().for_each(|key| _ = node.put(key, "text"));
    let folders = |bounds| node.get(&format!("/v1/scan?versions=true&delimiter=/&{bounds}")).lines().len() - 1;
    assert_eq!(["start=a/last&end=b", "start=a/last%00&end=b"].map(folders), [1, 0]);
    assert_eq!(["start=b&end=b%00/zz", "start=b&end=b%00/y"].map(folders), [1, 0]);
}

#[test]
fn versions_go_once_their_time_is_over_by_the_rule_of_the_day() {
    let cluster = Cluster::start("");
    let node = cluster.node(1);
    cluster.run("rule set --all --for 1d").text();
    for value in ["1", "2"] {
        ["long", "short/deleted", "short/live"].into_iter().for_each(|key| _ = node.put(key, value));
    }
    cluster.run("rm short/deleted").text();
    cluster.run("rule set short/ --for 1s").text();
    until("they are gone", || node.get("/v1/scan?versions=true").lines().last().unwrap()["count"] == json!(3));
    assert_eq!(history(&node, ""), ["long=2", "long=1", "short/live=2"]);
    cluster.run("verify").text();
}

#[test]
fn a_large_value_keeps_its_pieces_as_a_version_through_a_purge() {
    let (cluster, large) = (Cluster::start("--nodes 1"), Vec::from_iter(rand::random_iter::<u8>().take(17 << 20)));
    let node = cluster.node(1);
    cluster.run("rule set --all --history").text();
    let version = node.put("a", &large).replace('"', "");
    node.put("a", "small");
    cluster.run("purge").text();
    assert!(node.get(&format!("/v1/kv/a?version={version}")).body == large);
    assert_eq!(
        node.send("GET", &format!("/v1/kv/a?version={version}"), &[("range", "bytes=5-9")], b"").body,
        large[5..10]
    );
    cluster.run(&format!("versions a --restore {version}")).text();
    cluster.run(&format!("rm a --version {version}")).text();
    cluster.run("purge").text();
    assert!(node.get("/v1/kv/a").body == large);
}

/// Of each version: its key, its id if it is kept, a value's date, and the checksum of its bytes.
pub fn lineage(node: &Node, prefix: &str) -> Vec<String> {
    let mut lines = node.get(&format!("/v1/scan?versions=true&prefix={prefix}")).lines();
    lines.pop();
    Vec::from_iter(lines.iter().map(|line| {
        let (key, version) = (line["key"].as_str().unwrap(), line["version"].as_str().unwrap());
        let got = node.get(&format!("{}?version={version}", crate::http::kv(key)));
        let value = (got.status == 200).then(|| (&line["modified"], oncekv_types::checksum(&got.body)));
        format!("{:?} {} {value:?}", &key[prefix.len()..], line["id"])
    }))
}

#[test]
fn a_chain_of_backups_brings_back_each_kept_version_once_in_order_and_with_its_id() {
    let [cluster, fresh, standby] = [(); 3].map(|()| Cluster::start("--nodes 1"));
    let (node, large) = (cluster.node(1), |fill: &str| fill.repeat(oncekv_types::MAX_VALUE_BYTES + 1));
    let put =
        |pairs: &[(&str, &str)]| Vec::from_iter(pairs.iter().map(|(key, value)| node.put(key, value).replace('"', "")));
    let path = |name: &str| cluster.path(name).display().to_string();
    put(&[("d/a", "before the rule")]);
    cluster.run("rule set d/ --history").text();
    let first =
        put(&[("d/a", "1"), ("d/a", "destroyed"), ("d/a", "3"), ("d/a\0", "1"), ("d/a\0", "2"), ("d/gone", "1")]);
    put(&[("d/large", &large("1")), ("d/large", &large("2")), ("d/same", "1"), ("d/same", "2"), ("plain", "1")]);
    cluster.run("rm d/gone").text();
    assert_eq!(cluster.run("backup '' 1.tar --json").json()["versions"], 8);
    standby.run(&format!("restore {}", path("1.tar"))).text();
    assert_eq!(lineage(&standby.node(1), ""), lineage(&node, ""));

    put(&[
        ("d/a", "4"),
        ("d/a", "5"),
        ("d/a\0", "3"),
        ("d/gone", "2"),
        ("d/large", &large("3")),
        ("d/large", &large("4")),
    ]);
    put(&[("d/unmarked/a", "1"), ("d/unmarked/a", "2")]);
    cluster.run("rule set d/unmarked/").text();
    cluster.run("rm d/unmarked/a").text();
    cluster.run("rm d/a").text();
    assert_eq!(cluster.run("backup '' 2/ --since 1.tar --part-size 1MB --json").json()["versions"], 8);
    standby.run(&format!("restore {}", path("2/"))).text();
    assert_eq!(lineage(&standby.node(1), ""), lineage(&node, ""));

    cluster.run(&format!("rm d/a --version {}", first[1])).text();
    assert_eq!(cluster.run("backup '' 3/ --since 2/ --json").json()["bytes"], 0);
    let chain = ["1.tar", "2/", "3/"].map(path).join(" ");
    assert_eq!(cluster.run(&format!("check-backup {chain} --json")).json()["keys"], 5);
    for options in ["", "", "--overwrite"] {
        fresh.run(&format!("restore {chain} {options}")).text();
        assert_eq!(lineage(&fresh.node(1), ""), lineage(&node, ""), "{options}");
    }
    assert_eq!(fresh.run(&format!("get d/a --version {}", first[0])).text(), "1");

    // A client's value stays, and nothing is put over it.
    fresh.node(1).put("e/same", "mine");
    fresh.run(&format!("restore {chain} --prefix d/ --into e/")).fails_with("Left out 1 kept version");
    assert_eq!(history(&fresh.node(1), "prefix=e/same"), ["e/same=mine"]);
    assert_eq!(lineage(&fresh.node(1), "e/a"), lineage(&node, "d/a"));
    fresh.run("verify").text();
}

/// Each version of the cluster in order: its key, its value, whether it is kept, and its id in S3.
fn state(node: &Node) -> Vec<String> {
    let lines = node.get("/v1/scan?versions=true&modified_given=true").lines();
    Vec::from_iter(history(node, "").iter().zip(lines).map(|(value, line)| {
        let id = line["id"].as_str().filter(|id| !id.starts_with("null:")).unwrap_or("null");
        format!("{value} {} {id}", line["replaced"].is_string())
    }))
}

pub fn destroy(cluster: &Cluster, key: &str, place: usize) {
    let version = cluster.run(&format!("versions {key} --json")).json()["versions"][place]["version"].take();
    cluster.run(&format!("rm {key} --version {}", version.as_str().unwrap())).text();
}

#[test]
fn a_value_from_before_its_rule_is_restored_as_the_null_version() {
    let [cluster, fresh] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    cluster.node(1).put("d/a", "1");
    cluster.run("rule set d/ --history").text();
    fresh.pipe(&cluster.run("backup ''").out, "restore").text();
    assert_eq!(state(&fresh.node(1)), ["d/a=1 false null"]);
}

#[test]
fn a_delete_that_was_undone_stays_undone_when_an_older_backup_is_restored() {
    let cluster = Cluster::start("--nodes 1");
    cluster.run("rule set --all --history").text();
    cluster.node(1).put("a", "1");
    cluster.run("rm a").text();
    cluster.run("backup '' all.tar").text();
    destroy(&cluster, "a", 0);
    cluster.run("restore all.tar --keep-existing").text();
    assert_eq!(cluster.run("get a").text(), "1");
}

#[test]
fn a_restore_puts_no_rule_over_values_that_its_backup_lacks() {
    let cluster = Cluster::start("--nodes 1");
    let each = |line: &str| ["empty/", "used/"].map(|prefix| _ = cluster.run(&format!("{line} {prefix}")).text());
    each("rule set --expire 1h");
    cluster.run("backup '' all.tar").text();
    each("rule remove");
    cluster.node(1).put("used/a", "1");
    assert!(cluster.run("restore all.tar").err.contains(r#"Left the rules for "used/""#));
    assert_eq!(["empty/", "used/"].map(|it| cluster.node(1).get(&format!("/v1/rules/{it}")).status), [200, 404]);
}

#[test]
fn only_an_owner_restores_versions_and_only_once_all_of_a_key_s_have_been_read() {
    let (old, mut cluster) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1 --secure"));
    cluster.scheme = "https";
    let by = |key: &str, line: &str| format!("{line} --ca data/secrets/ca.crt --token-file {key}.key");
    let by_admin = |line: &str| by("data/secrets/admin", line);
    old.run("rule set d/ --history").text();
    ["oldest", "middle", "newest"].into_iter().for_each(|value| _ = old.node(1).put("d/a", value));
    let archive = old.run("backup d/").out;
    let count =
        |key| cluster.run(&by_admin(&format!("versions {key} --json"))).json()["versions"].as_array().unwrap().len();
    let cut = archive.windows(6).position(|bytes| bytes == b"oldest").unwrap();
    cluster.pipe(&archive[..cut], &by_admin("restore")).fails_with("standard input");
    cluster.pipe(&archive, &by_admin("restore")).text();
    assert_eq!(count("d/a"), 3);

    cluster.write(
        "writer.key",
        cluster.run(&by_admin("key create writer --role read-write --json")).json()["token"].as_str().unwrap(),
    );
    cluster.write("1.tar", &archive);
    cluster.run(&by("writer", "restore 1.tar --into e/")).fails_with("nothing was restored");
    cluster.pipe(&archive, &by("writer", "restore --into e/")).fails_with("Left out 2 kept versions");
    let ran = cluster.pipe(&archive, &by("writer", "restore --into e/ --partial"));
    assert!(ran.text().contains("1 key") && ran.err.contains("Left out 2 kept versions"), "{}", ran.err);
    assert_eq!(count("e/d/a"), 1);
}
