//! What only earlier formats could leave, and this release must still put right: ranges with no stamps (before format 5), and
//! before format 6 a range that ends just after a key, and a base that was moved with no mark.

use super::super::{fifth::history, noise};
use crate::{
    harness::{Cluster, until},
    http::{Node, exchange, kv},
    purge::holds,
};
use oncekv_api::RouteHints;
use oncekv_service::Request;
use oncekv_types::Key;
use serde_json::json;

/// So that values which are small in an archive can fill ranges.
pub const UNCOMPRESSED: &str = r#"--set compression.except=["idle/","j"]"#;
/// The shortest bound between these is just after the first.
const NEIGHBOURS: [&str; 2] = ["j", "j\0x"];
const SECRET: &[u8] = b"in the first draft only";

fn value(key: &str, size_bytes: usize) -> Vec<u8> {
    key.bytes().chain(Vec::from_iter(noise().take(7000)).into_iter().cycle()).take(size_bytes).collect()
}

fn idle_keys() -> impl Iterator<Item = String> {
    (0..80).map(|number| format!("idle/{number:02}"))
}

/// The first keys of the ranges that begin inside the prefix.
fn bounds(node: Node, prefix: &str) -> Vec<Key> {
    let hints: RouteHints = serde_json::from_slice(&exchange(node.port, "GET", "/v1/routes", &[], b"").body).unwrap();
    let starts = hints.routes.iter().map(|route| oncekv_api::decode_text(&route.start).unwrap());
    starts.filter(|start| start.starts_with(prefix)).map(|start| Key::user(&start).unwrap()).collect()
}

pub fn write(cluster: &Cluster, format: u16) {
    let node = cluster.node(1);
    NEIGHBOURS.into_iter().for_each(|key| _ = node.put(key, value(key, 1_100_000)));
    if format < 6 {
        until("a range ends just after a key", || bounds(node, "j").iter().any(Key::is_successor));
    }
    idle_keys().for_each(|key| _ = node.put(&key, value(&key, 28_000)));
    until("the idle keys have three ranges", || bounds(node, "idle/").len() >= 2);
    if format >= 5 {
        let draft = Vec::from_iter(noise().take(20_000));
        node.put("account/plan", [SECRET, &draft].concat());
        node.put("account/plan", &draft);
        cluster.run("mv account/plan b/public").text();
    }
}

pub fn check(cluster: &Cluster, format: u16) {
    let node = cluster.node(1);
    idle_keys().for_each(|key| assert!(node.get(&kv(&key)).body == value(&key, 28_000), "{key} has changed"));
    check_point_across_a_merge(node);
    check_room_for_history(cluster);
    if format >= 5 {
        let report = cluster.run("purge --prefix account/ --accept-bounds --json").json();
        assert_eq!(report["rewritten"], 1, "the moved value was a delta");
        assert!(!(1..=3).any(|node| holds(&cluster.path(&format!("data/n{node}")), SECRET)));
        assert_eq!(node.get(&kv("b/public")).body.len(), 20_000);
    }
}

/// The lower range gets its first stamp from the scan, and the upper has none as they merge.
fn check_point_across_a_merge(node: Node) {
    let scan = |since: &str| node.get(&format!("/v1/scan?prefix=idle/00{since}")).lines();
    let since = format!("&since={}", scan("").pop().unwrap()["point"].as_str().unwrap());
    let bound = bounds(node, "idle/").remove(0);
    let absorb = json!(Request::AbsorbRange(bound.clone())).to_string();
    until("the ranges have merged", || {
        node.send("POST", "/v1/maintenance", &[("Content-Type", "application/json")], absorb.as_bytes());
        !bounds(node, "idle/").contains(&bound)
    });
    assert_eq!(scan(&since).len(), 1, "nothing has changed");
    assert_eq!(node.send("DELETE", &kv("idle/00"), &[], b"").status, 204);
    assert_eq!(scan(&since)[0], json!({ "key": "idle/00", "deleted": true }));
}

fn check_room_for_history(cluster: &Cluster) {
    let node = cluster.node(1);
    until("no range ends just after a key", || !bounds(node, "j").iter().any(Key::is_successor));
    cluster.run("rule set j --history").text();
    let batch = format!("{}\nnew\n", json!({ "put": "j", "size": 3 }));
    assert_eq!(node.send("POST", "/v1/batch", &[], batch.as_bytes()).status, 200);
    let versions = Vec::from_iter(history(node, "j").into_iter().flatten());
    assert!(versions == ["new".into(), value("j", 1_100_000)], "it has {} versions", versions.len());
}
