//! The manual's limits, taken together on disks that are nearly full: 1,000 operations, 8 KiB of attributes, 10,000 versions
//! and keys of 1,024 bytes. The nodes keep answering others, and an empty disk can hold all that they have accepted.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::{Answer, Node, kv},
};
use oncekv_types::{MAX_ATTRIBUTE_BYTES, MAX_BATCH_OPERATIONS, MAX_KEY_BYTES, MAX_VERSIONS};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, thread, time::Duration};

const CLIENTS: usize = 50;
const FILLER_BYTES: usize = 4 << 20;

fn longest_key(folder: &str, number: usize) -> String {
    format!("{:x<MAX_KEY_BYTES$}", format!("{folder}/{number:04}"))
}

fn most_attributes() -> BTreeMap<String, String> {
    (0..MAX_ATTRIBUTE_BYTES / 16).map(|number| (format!("{number:08}"), "12345678".into())).collect()
}

fn as_a_crowd(client: impl Fn(usize) + Sync) {
    let client = &client;
    thread::scope(|scope| (0..CLIENTS).for_each(|number| _ = scope.spawn(move || client(number))));
}

/// As a client does, it tries again while the cluster is busy.
#[track_caller]
fn insist(node: Node, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
    let mut answer = None;
    until(&format!("{method} {path:.30} is served"), || {
        ![429, 503, 504].contains(&answer.insert(node.send(method, path, headers, body)).status)
    });
    answer.unwrap()
}

#[track_caller]
fn post(node: Node, path: &str, body: &str) -> u16 {
    let once = format!("same-body-{}", rand::random::<u64>());
    insist(node, "POST", path, &[("Idempotency-Key", &once)], body.as_bytes()).status
}

fn most_operations(operation: impl Fn(usize) -> String) -> String {
    (0..MAX_BATCH_OPERATIONS).map(|number| operation(number) + "\n").collect()
}

#[track_caller]
fn largest_batch(node: Node, operation: impl Fn(usize) -> String) -> u16 {
    post(node, "/v1/batch", &most_operations(operation))
}

fn transfer(how: &str, from: &str, to: &str) -> impl Fn(usize) -> String {
    move |number| json!({ how: longest_key(from, number), "to": longest_key(to, number) }).to_string()
}

/// Returns the paths of the values that it took.
fn fill_disks(node: Node) -> Vec<String> {
    let noise = Vec::from_iter(rand::random_iter::<u8>().take(FILLER_BYTES));
    let fits = |path: &String| match insist(node, "PUT", path, &[], &noise).status {
        200 => true,
        507 => false,
        other => panic!("a put got {other}"),
    };
    rand::random_iter::<u64>().map(|number| kv(&format!("filler/{number}"))).take_while(fits).collect()
}

fn delete_some(node: Node, fillers: &mut Vec<String>) {
    for path in fillers.split_off(fillers.len().saturating_sub(4)) {
        assert_eq!(insist(node, "DELETE", &path, &[], b"").status, 204);
    }
}

/// Meanwhile, each node must answer every get of another client's.
fn beside_a_reader(cluster: &Cluster, work: impl FnOnce(Node) + Send) {
    let nodes = [1, 2, 3].map(|number| cluster.node(number));
    thread::scope(|scope| {
        let working = scope.spawn(move || work(nodes[0]));
        for node in nodes.iter().cycle().take_while(|_| !working.is_finished()) {
            assert_eq!(node.get(&kv("other")).status, 404);
            thread::sleep(Duration::from_millis(20));
        }
    });
}

/// Of all nodes. Unlike the time that passes, it hardly depends on what else the machine does.
fn cpu_ticks(cluster: &Cluster) -> u64 {
    let stats = [1, 2, 3].map(|node| fs::read_to_string(format!("/proc/{}/stat", cluster.pid(node))).unwrap());
    let user_and_system = stats.iter().flat_map(|stat| stat.split_whitespace().skip(13).take(2));
    user_and_system.map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

fn assert_refilled_and_resumed(cluster: &Cluster) {
    (1..=3).for_each(|node| cluster.check_memory(node));
    cluster.kill(3);
    fs::remove_dir_all(cluster.path("data/n3")).unwrap();
    let _empty = Served::start(cluster, 3);
    until("the empty node has it all", || cluster.run("status").ok && cluster.run("verify").ok);
    cluster.run("rm -r filler").text();
    until("puts resume", || cluster.node(3).send("PUT", &kv("new"), &[], &[0; 5000]).status == 200);
    for node in 1..=3 {
        assert!(!cluster.read(&format!("data/n{node}.log")).contains("no room for a checkpoint"));
    }
}

#[test]
fn the_largest_batches_of_the_longest_keys_with_the_most_attributes_leave_a_full_cluster_working() {
    let cluster = Cluster::start("--nodes 3 --set storage.capacity=384MiB");
    cluster.run("rule set kept/ --history").text();
    beside_a_reader(&cluster, |node| {
        let attributes = json!(most_attributes()).to_string();
        let put =
            |number| format!("{{\"put\":{:?},\"size\":1,\"attributes\":{attributes}}}\nx", longest_key("a", number));
        assert_eq!(largest_batch(node, put), 200);
        assert_eq!(largest_batch(node, transfer("copy", "a", "kept/a")), 200);
        let mut fillers = fill_disks(node);
        assert_eq!(largest_batch(node, put), 507);
        // Each of its entries fits, but not all. If they were let in, they would wait for each other until it got 429.
        delete_some(node, &mut fillers);
        let moves = most_operations(transfer("move", "a", "b"));
        let is_refused_for_good = |_| node.send("POST", "/v1/batch", &[], moves.as_bytes()).status == 507;
        assert!((0..2).any(is_refused_for_good));
        for operation in [transfer("move", "a", "b"), transfer("move", "kept/a", "kept/b")] {
            until("there is just room for it", || {
                delete_some(node, &mut fillers);
                let status = largest_batch(node, &operation);
                assert!([200, 507].contains(&status), "{status}");
                status == 200
            });
        }
        fill_disks(node);
        assert!([200, 507].contains(&post(node, "/v1/delete-prefix?prefix=kept/", "")));
    });
    assert_refilled_and_resumed(&cluster);
}

#[test]
fn the_largest_batches_on_the_longest_history_of_the_longest_rows_leave_a_full_cluster_working() {
    let cluster = Cluster::start("--nodes 3 --set storage.capacity=640MiB");
    cluster.run("rule set kept/ --history").text();
    beside_a_reader(&cluster, |node| {
        let (key, attributes) = (longest_key("kept", 0), oncekv_api::encode_pairs(most_attributes()));
        let save = || insist(node, "PUT", &kv(&key), &[("Oncekv-Attributes", &attributes)], b"x").status;
        as_a_crowd(|_| while save() == 200 {});
        let listed = insist(node, "GET", "/v1/scan?prefix=kept/&versions=true&limit=10000", &[], b"").lines();
        let oldest_first = Vec::from_iter(listed.iter().rev().filter_map(|line| line.get("version")));
        assert_eq!(oldest_first.len(), MAX_VERSIONS);
        fill_disks(node);
        let destroy = |version: &Value| {
            let path = format!("{}?version={}", kv(&key), version.as_str().unwrap());
            insist(node, "DELETE", &path, &[("Idempotency-Key", &version.to_string())], b"").status
        };
        let [oldest, newest] = [0, MAX_VERSIONS - MAX_BATCH_OPERATIONS].map(|first| {
            let before = cpu_ticks(&cluster);
            let versions = &oldest_first[first..first + MAX_BATCH_OPERATIONS];
            as_a_crowd(|own| versions[own..].iter().step_by(CLIENTS).for_each(|it| assert_eq!(destroy(it), 204)));
            cpu_ticks(&cluster) - before
        });
        assert!(oldest < 5 * newest, "the oldest versions took {oldest} ticks to destroy, and the newest {newest}");
    });
    assert_refilled_and_resumed(&cluster);
}
