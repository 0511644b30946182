//! Damage to the index costs only what was damaged, even on every node at once.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::kv,
};
use std::{fs, path::PathBuf};

const KEYS: usize = 2000;

fn key(number: usize) -> String {
    format!("drafts/{number:04}")
}

/// Small enough to be kept in the index, and it doesn't compress.
fn value(number: usize) -> Vec<u8> {
    (0..40).flat_map(|at| oncekv_types::checksum(&(number * 40 + at).to_le_bytes()).to_le_bytes()).collect()
}

fn put_all(cluster: &Cluster, pair: impl Fn(usize) -> (String, Vec<u8>) + Sync) {
    std::thread::scope(|scope| {
        for first in 0..16 {
            let (node, pair) = (cluster.node(1), &pair);
            scope.spawn(move || {
                for (key, value) in (first..KEYS).step_by(16).map(pair) {
                    node.put(&key, value);
                }
            });
        }
    });
}

/// Returns it stopped, with every key in its index's tables, and all in one range.
fn loaded(nodes: &str) -> Cluster {
    let mut cluster = Cluster::start(nodes);
    put_all(&cluster, |number| (key(number), value(number)));
    for _ in 0..2 {
        cluster.stop();
        cluster.try_start(nodes).unwrap();
        cluster.until_status("it is healthy", |status| status["health"] == "healthy");
        // A load that lasts some seconds splits its range. Each part might then have an intact copy somewhere.
        cluster.until_status("the keys are in one range, beside the system's", |status| status["ranges"] == 2);
    }
    cluster.stop();
    cluster
}

/// Its largest.
fn table(cluster: &Cluster, node: usize) -> PathBuf {
    let files = fs::read_dir(cluster.path(&format!("data/n{node}/index"))).unwrap().map(|entry| entry.unwrap().path());
    files.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

/// Flips a bit in each of some bytes of the node's largest table, this many fifths of the way in.
fn spoil(cluster: &Cluster, node: usize, fifths: usize, len_bytes: usize) {
    let path = table(cluster, node);
    let mut bytes = fs::read(&path).unwrap();
    let at = bytes.len() * fifths / 5;
    bytes[at..][..len_bytes].iter_mut().for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
}

fn check_all(cluster: &Cluster) {
    until("it has all the keys", || {
        let scan = cluster.node(1).get("/v1/scan?prefix=");
        scan.status == 200 && scan.text().contains(&format!("\"count\":{KEYS}"))
    });
    (0..KEYS).step_by(7).for_each(|number| assert!(cluster.node(1).get(&kv(&key(number))).body == value(number)));
    cluster.until_status("it is healthy", |status| status["health"] == "healthy" && status["keys"] == KEYS);
    until("its replicas agree", || cluster.run("verify").ok);
}

#[test]
fn a_flipped_bit_in_each_index_costs_nothing() {
    let mut cluster = loaded("--nodes 3");
    (1..=3).for_each(|node| spoil(&cluster, node, node, 1));
    assert!(!cluster.run("inspect data/n1").ok);
    cluster.try_start("--nodes 3").unwrap();
    check_all(&cluster);
}

#[test]
fn a_ruined_table_and_a_missing_one_are_made_good_from_the_third_node() {
    let mut cluster = loaded("--nodes 3");
    spoil(&cluster, 1, 2, 60_000);
    fs::remove_file(table(&cluster, 2)).unwrap();
    cluster.try_start("--nodes 3").unwrap();
    check_all(&cluster);
    assert!((1..=2).all(|node| cluster.read(&format!("data/n{node}.log")).contains("salvaging the index")));
}

/// Ruins another part of each node's index, and has `recover` merge them. Returns the nodes.
fn spoil_all_and_recover(cluster: &Cluster) -> [Served; 3] {
    (1..=3).for_each(|node| spoil(cluster, node, node, 40_000));
    let nodes = [1, 2, 3].map(|node| Served::start(cluster, node));
    until("every node has met its damage", || {
        let is_recovering = |node: &serde_json::Value| node["metrics"]["replicas_recovering"].as_u64() > Some(0);
        let status = cluster.run("status --json");
        let status: serde_json::Value = serde_json::from_slice(&status.out).unwrap_or_default();
        status["nodes"].as_array().is_some_and(|nodes| nodes.len() == 3 && nodes.iter().all(is_recovering))
    });
    let preview = cluster.run("recover --json").json();
    assert_eq!(preview["plan"]["steps"][0]["merged"], true, "{preview}");
    cluster.run(&format!("recover --accept-data-loss {}", preview["code"].as_str().unwrap())).text();
    nodes
}

#[test]
fn recover_merges_three_copies_that_each_lost_other_keys() {
    let cluster = loaded("--nodes 3");
    let _nodes = spoil_all_and_recover(&cluster);
    check_all(&cluster);
}

#[test]
fn a_lone_node_keeps_the_values_whose_rows_are_lost_for_its_operator() {
    let large = |number: usize| (0..20).flat_map(|part| value(number * 20 + part)).collect::<Vec<_>>();
    let mut cluster = Cluster::start("--nodes 1");
    let long_key = |number: usize| format!("{}/{:x}", key(number), oncekv_types::checksum(&large(number)));
    put_all(&cluster, |number| (long_key(number), large(number)));
    cluster.run("verify").text();
    cluster.stop();
    spoil(&cluster, 1, 1, 24_000);

    // The preview takes some seconds, in which an idle node would give its free blocks back.
    let node = Served::start(&cluster, 1);
    let mut preview = serde_json::Value::Null;
    until("it has met its damage", || {
        preview = serde_json::from_slice(&cluster.run("recover --json").out).unwrap_or_default();
        preview["code"].is_string()
    });
    let status = String::from_utf8(cluster.run("status").out).unwrap();
    assert!(status.contains("n1 has lost keys") && !status.contains("Next: wait"), "{status}");
    drop(node);
    cluster.run("inspect data/n1 --save-lost saved").text();
    let saved = std::collections::BTreeMap::from_iter(cluster.read("saved/keys.jsonl").lines().map(|line| {
        let piece: serde_json::Value = serde_json::from_str(line).unwrap();
        let bytes = fs::read(cluster.path("saved").join(piece["file"].as_str().unwrap())).unwrap();
        (piece["key"].as_str().unwrap().to_owned(), bytes)
    }));
    assert!(!saved.is_empty());

    let _node = Served::start(&cluster, 1);
    let accept = format!("recover --accept-data-loss {}", preview["code"].as_str().unwrap());
    until("it is recovered", || cluster.run(&accept).out.starts_with(b"Recovered"));
    for number in 0..KEYS {
        let served = cluster.node(1).get(&kv(&long_key(number)));
        let bytes = if served.status == 404 { &saved[&long_key(number)] } else { &served.body };
        assert!(bytes.starts_with(&large(number)), "value {number} is lost");
    }
}

#[test]
fn recover_keeps_the_later_value_whatever_its_time_says() {
    let mut cluster = loaded("--nodes 3");
    cluster.try_start("--nodes 3").unwrap();
    cluster.kill(3);
    let long_ago = [("Oncekv-Modified", "2001-01-01T00:00:00.000Z")];
    assert!(cluster.node(1).send("PUT", &kv(&key(1)), &long_ago, b"later").status < 300);
    until("both have applied it", || cluster.node(2).get(&kv(&key(1))).body == b"later");
    cluster.stop();
    let _nodes = spoil_all_and_recover(&cluster);
    assert_eq!(cluster.node(1).get(&kv(&key(1))).body, b"later");
}
