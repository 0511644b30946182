//! Data that an earlier format wrote opens whole.
//!
//! `tests/formats/N.tar.gz` is a node's folder in format N, left by a crash. Those files never change. To add one for
//! a format, run `a_sample_of_the_current_format_opens_whole` with `ONCEKV_SAVE_SAMPLE=FILE`, and with
//! `ONCEKV_SAMPLE_WRITER=BINARY` if another build of that format is to write it.

mod backups;
mod clusters;
mod fifth;
pub mod objects;
mod sixth;
mod third;

use crate::{
    harness::{Cluster, until},
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use oncekv_service::ClusterStatus;
use oncekv_types::Format;
use std::{
    collections::BTreeMap,
    env, fs,
    sync::{Arc, Mutex},
    thread,
};

const ONE_NODE: &str = "--nodes 1  --set storage.capacity=128MiB --set range.max_size=1MiB";
/// From format 2 on, the index has the first, and only the journal has the second.
const BUCKETS: [&str; 2] = ["early", "late"];
const RECEIPT: [(&str, &str); 2] = [("Idempotency-Key", "first"), ("Content-Type", "text/markdown")];

fn noise() -> impl Iterator<Item = u8> {
    let words = (0..).map(|word| oncekv_types::checksum(format!("noise:{word}").as_bytes()));
    words.flat_map(|word| word.wrapping_mul(word | 1).to_le_bytes())
}

/// From format 2 on, the small values are noise. Compressed, they would be too few bytes to split or sort. All have
/// the same noise, which keeps the archive small.
fn value(format: u16, key: &str, size: usize) -> Vec<u8> {
    if format >= 2 && key.starts_with("small/") {
        return key.bytes().chain(noise()).take(size).collect();
    }
    format!("<{key}:{size}>").bytes().cycle().take(size).collect()
}

/// Written out of order, so that cleanup sorts them.
fn early() -> impl Iterator<Item = (String, usize)> {
    (0..1000).map(|number| (format!("small/{:03}", number * 367 % 1000), 7000 + number))
}

/// Only the journal knows of these: no checkpoint follows them.
fn late() -> [(String, usize); 5] {
    [("empty", 0), ("inline", 700), ("large", 900_000), ("small/007", 9001), ("é\0/😀", 4096)]
        .map(|(key, size)| (key.into(), size))
}

/// From format 2 on. These are written at the same time, so that they share blocks.
fn packed() -> impl Iterator<Item = (String, usize)> {
    (0..32).map(|number| (format!("small/packed/{number:02}"), 1100 + number))
}

/// From format 2 on, the index and the journal each have one of these, as a delta from a compressed base.
const DRAFTS: [&str; 2] = ["draft/early", "draft/late"];

fn draft(key: &str, last_line: &str) -> Vec<u8> {
    let lines = (0..2000).map(|line| format!("{:x}\n", oncekv_types::checksum(format!("{key}:{line}").as_bytes())));
    lines.chain([last_line.into()]).collect::<String>().into()
}

fn save_twice(node: &Node, key: &str) {
    save_as_delta(node, key, &draft(key, "first"), &draft(key, "second"));
}

fn save_as_delta(node: &Node, key: &str, first: &[u8], second: &[u8]) {
    let saved_bytes = || node.get("/v1/status").json()["nodes"][0]["metrics"]["disk"]["saved_bytes_total"].as_u64();
    // A leader that is slow to find the base stores the value whole.
    until("a save is a delta", || {
        node.put(key, first);
        let before = saved_bytes().unwrap();
        node.put(key, second);
        saved_bytes().unwrap() - before < 1000
    });
}

fn write_sample(cluster: &mut Cluster) {
    let node = cluster.node(1);
    third::write_purged(cluster);
    fifth::write_purged(cluster);
    sixth::write_purged(cluster);
    sixth::write_across_a_full_stop(cluster);
    sixth::commit_late(cluster);
    fifth::write(cluster, third::TIMES[0]);
    sixth::write(cluster, third::TIMES[0]);
    third::write(&node, third::TIMES[0]);
    save_twice(&node, DRAFTS[0]);
    objects::write(cluster, BUCKETS[0]);
    for (key, size) in early() {
        node.put(&key, value(2, &key, size));
    }
    assert_eq!(node.send("PUT", &kv("once"), &RECEIPT, b"first body").status, 200);
    node.put("once", "second body");
    cluster.until_status("it has split, sorted and checkpointed", |status| {
        status["ranges"].as_u64() > Some(2)
            && status["nodes"][0]["metrics"]["disk"]["freed_bytes_total"].as_u64() > Some(1 << 20)
    });
    objects::write(cluster, BUCKETS[1]);
    for (key, size) in late() {
        node.put(&key, value(2, &key, size));
    }
    thread::scope(|scope| {
        for (key, size) in packed() {
            scope.spawn(move || node.put(&key, value(2, &key, size)));
        }
    });
    save_twice(&node, DRAFTS[1]);
    fifth::write(cluster, third::TIMES[1]);
    sixth::write(cluster, third::TIMES[1]);
    third::write(&node, third::TIMES[1]);
    third::write_annexed(cluster);
    assert_eq!(node.send("DELETE", &kv("small/100"), &[], b"").status, 204);
    cluster.kill(1);
}

/// `dev` draws each cluster's name at random, and a folder opens only under its own.
fn name_line(cluster: &Cluster) -> String {
    cluster.read("data/n1.toml").lines().find(|line| line.starts_with("cluster =")).unwrap().into()
}

/// A stopped cluster of these nodes, whose folders are those in the archive.
fn unpack(arguments: &str, folders: &[&str], archive: &[u8]) -> Cluster {
    let mut cluster = Cluster::unstarted();
    cluster.try_start(arguments).unwrap();
    cluster.stop();
    let (own_name, nodes) =
        (name_line(&cluster), folders.iter().filter(|it| cluster.path(&format!("data/{it}")).exists()));
    let nodes = Vec::from_iter(nodes.map(|node| format!("data/{node}")));
    nodes.iter().for_each(|node| fs::remove_dir_all(cluster.path(node)).unwrap());
    tar::Archive::new(GzDecoder::new(archive)).unpack(cluster.path("data")).unwrap();
    // Another test's witness would prove the sample old. So it is emptied, and kept from all nodes until the tests end.
    // Format 1 gets a new one as it is converted.
    for witness in folders.iter().flat_map(|folder| oncekv_host::witness_path(&cluster.path(&format!("data/{folder}"))))
    {
        let witness = fs::File::create(witness).unwrap();
        let _or_another_test_has_it = witness.try_lock();
        std::mem::forget(witness);
    }
    for config in nodes.iter().map(|node| format!("{node}.toml")) {
        cluster.write(&config, cluster.read(&config).replace(&own_name, &cluster.read("data/name")));
    }
    cluster
}

pub fn start_on_sample(archive: &[u8]) -> Cluster {
    let mut cluster = unpack(ONE_NODE, &["n1"], archive);
    cluster.try_start(ONE_NODE).unwrap();
    until("it serves", || cluster.node(1).get("/v1/scan?prefix=").status == 200);
    cluster
}

fn check_sample(format: u16, archive: &[u8]) {
    let mut cluster = start_on_sample(archive);
    let node = cluster.node(1);

    let mut expected: BTreeMap<_, _> =
        early().chain(late()).map(|(key, size)| (key.clone(), value(format, &key, size))).collect();
    if format >= 2 {
        expected.extend(DRAFTS.map(|key| (key.into(), draft(key, "second"))));
        expected.extend(packed().map(|(key, size)| (key.clone(), value(format, &key, size))));
        expected.extend(BUCKETS.into_iter().flat_map(objects::values));
    }
    if format >= 3 {
        expected.extend(third::values());
        third::check(&node);
    }
    if format >= 5 {
        expected.extend(fifth::values());
        fifth::check(&cluster, format);
    }
    if format >= 6 {
        expected.extend(sixth::values());
        sixth::check(&cluster);
    }
    expected.remove("small/100");
    expected.insert("once".into(), "second body".into());
    assert_eq!(node.send("PUT", &kv("once"), &RECEIPT, b"first body").status, 200, "a repeat gets its first answer");
    let listed = node.get("/v1/scan?prefix=").lines();
    assert!(listed.iter().filter_map(|line| line["key"].as_str()).eq(expected.keys()), "it lists {listed:?}");
    let part = node.send("GET", &kv("large"), &[("Range", "bytes=600000-600099")], b"");
    assert_eq!(part.body, expected["large"][600_000..600_100]);
    for (key, value) in expected {
        assert!(node.get(&kv(&key)).body == value, "{key:?} has changed");
    }
    cluster.run("verify").text();
    if format >= 2 {
        objects::check(&mut cluster);
    }
    if format >= 5 {
        fifth::check_access_key(&cluster);
    }
}

#[test]
fn format_1_opens_whole() {
    check_sample(1, include_bytes!("../formats/1.tar.gz"));
}

#[test]
fn format_2_opens_whole() {
    check_sample(2, include_bytes!("../formats/2.tar.gz"));
}

#[test]
fn format_3_opens_whole() {
    check_sample(3, include_bytes!("../formats/3.tar.gz"));
}

#[test]
fn format_4_opens_whole() {
    check_sample(4, include_bytes!("../formats/4.tar.gz"));
}

#[test]
fn format_5_opens_whole() {
    check_sample(5, include_bytes!("../formats/5.tar.gz"));
}

#[test]
fn format_6_opens_whole() {
    check_sample(6, include_bytes!("../formats/6.tar.gz"));
}

#[test]
fn format_7_opens_whole() {
    check_sample(7, include_bytes!("../formats/7.tar.gz"));
}

fn new_archive() -> tar::Builder<GzEncoder<Vec<u8>>> {
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    archive.sparse(false);
    archive
}

#[test]
fn a_sample_of_the_current_format_opens_whole() {
    let mut cluster = Cluster::unstarted();
    if let Some(binary) = env::var_os("ONCEKV_SAMPLE_WRITER") {
        cluster.binary = binary.into();
    }
    cluster.try_start(ONE_NODE).unwrap();
    objects::write_access_keys(&mut cluster);
    write_sample(&mut cluster);
    let mut archive = new_archive();
    cluster.write("name", name_line(&cluster));
    archive.append_path_with_name(cluster.path("name"), "name").unwrap();
    archive.append_dir_all("notes", cluster.path("data/notes")).unwrap();
    archive.append_dir_all("n1", cluster.path("data/n1")).unwrap();
    let archive = archive.into_inner().unwrap().finish().unwrap();
    if let Some(path) = env::var_os("ONCEKV_SAVE_SAMPLE") {
        fs::write(path, &archive).unwrap();
    }
    check_sample(oncekv_types::Format::NEWEST.0, &archive);
}

/// An operator's commands may be upgraded before the nodes are.
#[test]
fn the_status_of_release_0_1_0_can_still_be_read() {
    let status: oncekv_service::ClusterStatus = serde_json::from_str(include_str!("../formats/1-status.json")).unwrap();
    assert_eq!((status.health, status.nodes[0].metrics.replicas), (oncekv_service::Health::Healthy, 2));
    assert_eq!(status.common_format(), Err(oncekv_service::NotUpgraded::Unknown));
}

/// As after a run that was interrupted: one node has the format, and for three looks at the status another has not.
#[test]
fn a_second_finish_upgrade_waits_for_a_node_that_has_yet_to_hear_of_the_format() {
    let cluster = Cluster::start("--nodes 1");
    cluster.until_status("its status is complete", |status| status["complete"] == true);
    let mut status: ClusterStatus = serde_json::from_value(cluster.node(1).get("/v1/status").json()).unwrap();
    status.nodes.push(status.nodes[0].clone());
    status.nodes[1].metrics.formats.active = Format::OLDEST;
    let (relay, lagging) = (Relay::to(cluster.port), Arc::new(Mutex::new(vec![serde_json::json!(status); 3])));
    let answers = lagging.clone();
    relay.set(move |line| {
        let answer = answers.lock().unwrap().pop_if(|_| line.starts_with("GET /v1/status"));
        answer.map_or(Verdict::Pass, |status| Verdict::Answer(200, status))
    });
    cluster.run(&format!("finish-upgrade --endpoint {}", relay.url)).text();
    assert_eq!(lagging.lock().unwrap().len(), 0);
}
