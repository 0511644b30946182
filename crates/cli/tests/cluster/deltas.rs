//! Saves that are stored as their difference from a base, and ranges of them.

use crate::{
    dev::Served,
    harness::{Cluster, until},
    http::{Node, kv},
};
use std::{fs, os::unix::fs::FileExt};

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// Flips a bit in each compressed value on the node's disk.
fn spoil_compressed_values(cluster: &Cluster, node: u16) {
    let mut spoiled = 0;
    for entry in fs::read_dir(cluster.path(&format!("data/n{node}"))).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let bytes = fs::read(&path).unwrap();
            let file = fs::File::options().write(true).open(&path).unwrap();
            for (number, block) in bytes.chunks(4096).enumerate().filter(|(_, block)| block.starts_with(&ZSTD_MAGIC)) {
                file.write_all_at(&[block[100] ^ 1], number as u64 * 4096 + 100).unwrap();
                spoiled += 1;
            }
        }
    }
    assert!(spoiled > 0, "n{node} holds no compressed value");
}

pub fn words(count: u32) -> String {
    (0..count).map(|at| format!("word{} ", oncekv_types::checksum(&at.to_le_bytes()) % 500)).collect()
}

#[test]
fn ranges_of_a_long_text_and_of_its_delta_come_through_both_apis() {
    let cluster = Cluster::start("--nodes 1");
    let (node, key) = (cluster.node(1), Node::OPEN);
    assert_eq!(node.s3(key, "PUT", "/docs", &[], b"").status, 200);
    let (text, large) = (words(200_000), words(2_300_000));
    let edited = format!("{} and {}", &text[..700_000], &text[700_100..]);
    for value in [text, edited, large] {
        node.put("docs/k", &value);
        let len = value.len();
        let cases = [
            ("bytes=699000-703095", 699_000..703_096),
            ("bytes=-10", len - 10..len),
            ("bytes=1-", 1..len),
            ("bytes=262143-99999999", 262_143..len),
        ];
        for (range, bytes) in cases {
            for (headers, status, bytes) in
                [(&[("range", range)][..], 206, bytes), (&[("range", range), ("if-range", "\"old\"")], 200, 0..len)]
            {
                for answer in
                    [node.send("GET", &kv("docs/k"), headers, b""), node.s3(key, "GET", "/docs/k", headers, b"")]
                {
                    assert!(answer.status == status && answer.text() == &value[bytes.clone()], "{headers:?} of {len}");
                }
            }
        }
        assert_eq!(node.send("GET", &kv("docs/k"), &[("range", "bytes=99999999-")], b"").status, 416);
    }
}

#[test]
fn a_save_after_unseen_damage_to_its_base_is_served_without_its_leader() {
    let cluster = Cluster::start("--nodes 3");
    let draft = words(8000);
    let edited = format!("{draft} and one more");
    cluster.kill(3);
    cluster.node(1).put("draft", &draft);
    let routes = cluster.node(1).get("/v1/routes?prefix=draft").json();
    let url = routes["routes"][0]["leader"].as_str().unwrap_or_else(|| panic!("no leader in {routes}"));
    let leader = if url.ends_with(&cluster.port.to_string()) { 1 } else { 2 };
    let follower = 3 - leader;

    spoil_compressed_values(&cluster, follower);
    cluster.node(leader).put("draft", &edited);
    cluster.kill(leader);
    cluster.kill(follower);
    let _nodes = [follower, 3].map(|node| Served::start(&cluster, node));
    let endpoint = format!("--endpoint http://127.0.0.1:{}", cluster.port + 2);
    until("the later save is served", || cluster.run(&format!("get draft {endpoint}")).out == edited.as_bytes());
    cluster.node(3).put("other", "value");
    assert_eq!(cluster.node(follower).get(&kv("draft")).text(), edited);
}
