//! Scans through the HTTP API.

use crate::{harness::Cluster, http::kv};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use std::{thread, time::Duration};

fn names(lines: &[Value]) -> Vec<&str> {
    lines.iter().filter_map(|line| line["key"].as_str().or(line["prefix"].as_str())).collect()
}

#[test]
fn a_scan_takes_a_prefix_bounds_and_a_delimiter() {
    let cluster = Cluster::start("");
    for key in ["a", "a/", "a/1", "a/b/1", "a/b/2", "a/c d/1", "ab"] {
        cluster.node(1).put(key, key);
    }
    let cases: [(_, &[&str]); 8] = [
        ("prefix=a/b", &["a/b/1", "a/b/2"]),
        ("prefix=a/&delimiter=/", &["a/", "a/1", "a/b/", "a/c d/"]),
        ("delimiter=/", &["a", "a/", "ab"]),
        ("start=a/1&end=a/b/2", &["a/1", "a/b/1"]),
        ("start=a/c+d", &["a/c d/1", "ab"]),
        ("start=b&end=a", &[]),
        ("prefix=none", &[]),
        ("prefix=a/&delimiter=/&limit=4", &["a/", "a/1", "a/b/", "a/c d/"]),
    ];
    for (query, expected) in cases {
        let lines = cluster.node(2).get(&format!("/v1/scan?{query}")).lines();
        assert_eq!(names(&lines), expected, "{query}");
        let (end, count) = (lines.last().unwrap(), expected.len());
        assert_eq!(end, &json!({ "done": true, "count": count, "point": end["point"].as_str().unwrap() }), "{query}");
    }
    let answer = cluster.node(3).get("/v1/scan?prefix=a/b/&values=true");
    let lines: Vec<&str> = answer.text().lines().collect();
    assert_eq!([lines[1], lines[3], &lines[4][..32]], ["a/b/1", "a/b/2", r#"{"done":true,"count":2,"point":""#]);
}

#[test]
fn pages_stay_at_one_point_in_time_across_ranges_and_nodes() {
    let cluster = Cluster::start("--set range.max_size=1MiB");
    let keys: Vec<String> = (100..160).map(|number| format!("f{}/{number}", number / 10)).collect();
    let noise: Vec<u8> = rand::random_iter().take(100_000).collect();
    let etags: Vec<String> = keys.iter().map(|key| cluster.node(1).put(key, &noise)).collect();
    cluster.until_status("the range has split", |status| status["ranges"].as_u64().unwrap() >= 6);

    let (mut records, mut query, mut node) = (Vec::new(), "prefix=f".to_string(), 1);
    loop {
        let mut lines = cluster.node(node).get(&format!("/v1/scan?limit=7&{query}")).lines();
        if !records.is_empty() {
            assert_eq!(names(&cluster.node(1).get(&format!("/v1/scan?limit=7&{query}")).lines()), names(&lines));
        }
        let end = lines.pop().unwrap();
        records.extend(lines);
        let Some(cursor) = end["cursor"].as_str() else { break };
        (query, node) = (format!("cursor={cursor}"), node % 3 + 1);
        cluster.node(node).put(&keys[records.len()], "changed");
        cluster.node(node).put("f15/new", "added");
        cluster.node(node).send("DELETE", &kv(&keys[59]), &[], b"");
    }
    assert_eq!(names(&records), keys);
    assert_eq!(records.iter().map(|record| record["version"].to_string()).collect::<Vec<_>>(), etags);
}

#[test]
fn a_cursor_works_for_the_last_key_and_is_gone_after_a_restart() {
    let mut cluster = Cluster::start("--nodes 1");
    for key in ["a", "b"] {
        cluster.node(1).put(key, "");
    }
    let first = cluster.node(1).get("/v1/scan?limit=1").lines();
    let rest = format!("/v1/scan?cursor={}", first[1]["cursor"].as_str().unwrap());
    assert_eq!(names(&cluster.node(1).get(&rest).lines()), ["b"]);
    cluster.stop();
    cluster.try_start("").unwrap();
    assert_eq!(cluster.node(1).get(&rest).status, 410);
}

#[test]
fn a_cursor_skips_ahead_at_its_own_point_in_time_and_a_given_time_is_kept() {
    let cluster = Cluster::start("");
    let (node, time) = (cluster.node(2), "2001-02-03T04:05:06.789Z");
    for key in ["a", "b", "c", "d"] {
        assert_eq!(node.send("PUT", &format!("/v1/kv/{key}"), &[("Oncekv-Modified", time)], b"old").status, 200);
    }
    assert_eq!(node.send("PUT", "/v1/kv/e", &[("Oncekv-Modified", "yesterday")], b"").status, 400);
    let first = node.get("/v1/scan?limit=1");
    let end: serde_json::Value = serde_json::from_str(first.text().lines().last().unwrap()).unwrap();
    node.put("c", "new");
    let page = node.get(&format!("/v1/scan?values=true&limit=1&start=c&cursor={}", end["cursor"].as_str().unwrap()));
    let lines: Vec<_> = page.text().lines().collect();
    assert!(lines[0].contains("\"key\":\"c\"") && lines[0].contains(time) && lines[1] == "old", "{lines:?}");
}

#[test]
fn forgotten_cursors_cost_no_put_its_space() {
    let cluster = Cluster::start("--set storage.capacity=128MiB");
    let value = |seed: u64| {
        let mut bytes = vec![0; 250_000];
        StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
        bytes
    };
    thread::scope(|scope| {
        let write = |writer: u64| {
            let node = cluster.node(writer as u16 % 3 + 1);
            scope.spawn(move || {
                (0..64).for_each(|round| _ = node.put(&format!("{writer}/{}", round % 8), value(writer << 8 | round)));
            })
        };
        let writers: Vec<_> = (0..16).map(write).collect();
        while !writers.iter().all(|writer| writer.is_finished()) {
            assert_eq!(cluster.node(1).get("/v1/scan?limit=1").status, 200);
            thread::sleep(Duration::from_millis(300));
        }
    });
}

#[test]
fn no_first_page_is_refused_for_the_cursors_that_are_open() {
    let cluster = Cluster::start("--nodes 1");
    for key in ["a", "b"] {
        cluster.node(1).put(key, "");
    }
    thread::scope(|scope| {
        for node in [(); 4].map(|()| cluster.node(1)) {
            scope.spawn(move || (0..2500).for_each(|_| assert_eq!(node.get("/v1/scan?limit=1").status, 200)));
        }
    });
    assert!(cluster.node(1).get("/metrics").text().contains("open_scans 10000"));
}
