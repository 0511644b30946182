//! What users store and who causes load; and stopping or draining several nodes at once.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
};
use serde_json::{Value, json};
use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

fn usage(prefix: &str, keys: u64, bytes: u64, kept_bytes: u64) -> Value {
    json!({ "prefix": prefix, "keys": keys, "bytes": bytes, "kept_bytes": kept_bytes })
}

#[test]
fn usage_adds_up_each_folder_with_its_large_values_and_kept_versions() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    assert_eq!(node.send("PUT", "/v1/rules/u/", &[], br#"{"history":{}}"#).status / 100, 2);
    let many = String::from_iter((0..1000).map(|it| format!("{{\"put\":\"u/cy/{it}\",\"size\":1}}\nx\n")));
    assert_eq!(node.send("POST", "/v1/batch", &[], many.as_bytes()).status, 200);
    let large = 17 << 20;
    for (key, size) in [("u/ada/a", 3), ("u/ada/a", 4), ("u/ada/x/b", large), ("u/bob/a", 7), ("u/c", 20), ("v", 1)] {
        node.put(key, vec![1; size as usize]);
    }
    node.send("DELETE", &kv("u/bob/a"), &[], b"");
    let (folders, total) = (
        [usage("u/ada/", 2, large + 4, 3), usage("u/bob/", 0, 0, 7), usage("u/cy/", 1000, 1000, 0)],
        usage("u/", 1003, large + 1024, 10),
    );
    let end = json!({ "done": true, "count": 3, "total": total });
    assert_eq!(node.get("/v1/usage?prefix=u/&delimiter=/").lines(), [&folders[..], &[end]].concat());
    assert_eq!(node.get("/v1/usage?prefix=u/").lines(), [total.clone(), json!({ "done": true, "count": 1 })]);
    assert_eq!(node.get("/v1/usage?prefix=none").lines()[0], usage("none", 0, 0, 0));

    let lines = |line| Vec::from_iter(cluster.run(line).text().lines().map(|it| it.parse::<Value>().unwrap()));
    assert_eq!(lines("du u/ --json"), [&folders[..], &lines("du u/ -s --json")].concat());
    assert_eq!(lines("du u/ -s --json"), [total]);
    assert!(cluster.run("du").text().trim_end().ends_with("total"));
}

#[test]
fn usage_is_one_point_in_time_beside_moves_between_ranges() {
    let (cluster, is_done) = (Cluster::start("--set range.max_size=1MiB"), AtomicBool::new(false));
    let node = cluster.node(1);
    for number in 0..60 {
        node.put(&format!("u/m/{number}"), Vec::from_iter((0..50_000).map(|_| rand::random::<u8>())));
    }
    node.put("u/a/moved", "text");
    cluster.until_status("they are in several ranges", |status| status["ranges"].as_u64() > Some(3));
    thread::scope(|scope| {
        scope.spawn(|| {
            for (from, to) in [("a", "z"), ("z", "a")].into_iter().cycle().take_while(|_| !is_done.load(Relaxed)) {
                let line = format!("{{\"move\":\"u/{from}/moved\",\"to\":\"u/{to}/moved\"}}\n");
                node.send("POST", "/v1/batch", &[], line.as_bytes());
            }
        });
        let answers = Vec::from_iter((0..100).map(|_| cluster.run("du u/ -s --json")));
        is_done.store(true, Relaxed);
        answers.iter().for_each(|answer| assert_eq!(answer.json(), usage("u/", 61, 3_000_004, 0)));
    });
}

#[test]
fn top_names_the_busiest_key_of_any_node_and_the_status_does_not() {
    let cluster = Cluster::start("");
    until("the busy key leads", || {
        for number in 0..20 {
            cluster.node(2).put("users/ada/plan", "text");
            cluster.node(3).get(&kv("users/ada/plan"));
            cluster.node(1).put(&format!("users/{number}/a"), "text");
        }
        let top = cluster.run("top --json").json();
        let has_both =
            ["reads_per_second", "writes_per_second"].iter().all(|it| top["keys"][0][it].as_f64() > Some(0.0));
        has_both && top["keys"][0]["name"] == "users/ada/plan" && top["folders"][1]["name"] == "users/ada/"
    });
    assert!(cluster.run("top -n 2").text().contains("users/ada/ "));
    for path in ["/v1/status", "/metrics", "/metrics/cluster"] {
        assert!(!cluster.node(1).get(path).text().contains("users/"), "{path}");
    }
}

/// n1 and n2 are in the zone `a`, and each other node has one of its own.
fn in_zones(nodes: u16) -> (Cluster, Vec<Served>) {
    let mut cluster = Cluster::start(&format!("--nodes {nodes}"));
    assert!(cluster.stop());
    for (node, zone) in (1..=nodes).zip(["a", "a", "b", "c", "d"]) {
        let file = format!("data/n{node}.toml");
        cluster.write(&file, format!("zone = {zone:?}\n{}", cluster.read(&file)));
    }
    let served = Vec::from_iter((1..=nodes).map(|node| Served::start(&cluster, node)));
    until("it is healthy", || cluster.run("node can-stop --zone b").ok);
    (cluster, served)
}

#[test]
fn a_zone_cannot_stop_if_it_has_a_majority_though_each_of_its_nodes_can() {
    let (cluster, mut served) = in_zones(3);
    until("each node can stop", || {
        ["n1", "n2", "--host n2"].iter().all(|it| cluster.run(&format!("node can-stop {it}")).ok)
    });
    cluster.run("node can-stop --zone a").fails_with("what is missing");
    cluster.run("node can-stop --zone x").fails_with("no node is in zone");
    cluster.run("node drain --zone a").fails_with("host");
    served.remove(1);
    cluster.run("node can-stop --zone b").fails_with("what is missing");
}

#[test]
fn a_zone_is_drained_as_one_and_can_then_stop() {
    let (cluster, _served) = in_zones(5);
    cluster.node(3).put("a", "text");
    assert!(cluster.run("node drain --zone a").text().contains("n2 is drained"));
    cluster.run("node can-stop --zone a --wait 30s").text();
    let draining =
        || Vec::from_iter((0..5).map(|it| cluster.node(3).get("/v1/status").json()["nodes"][it]["draining"] == true));
    assert_eq!(draining(), [true, true, false, false, false]);
    cluster.run("node undrain --zone a").text();
    until("none is draining", || draining() == [false; 5]);
}
