//! What a command says and does after it has been stopped halfway.

mod lost_answers;

use crate::{
    harness::Cluster,
    http::kv,
    relay::{Relay, Verdict},
};
use serde_json::json;
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

#[test]
fn a_move_that_a_second_run_would_repeat_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    cluster.node(1).put("app/app/app", "x");
    cluster.run("mv -r --force app/app app").fails_with("move it first");
    cluster.run("mv -r app/app/ app").text();
    assert_eq!(cluster.run("ls").text(), "app/app\n");
}

#[test]
fn a_removal_that_stops_counts_the_folder_s_own_key() {
    let (relay, cluster) = Relay::with_cluster();
    cluster.node(1).put("ada", "x");
    relay.set(|line| match line.starts_with("POST") && !line.contains("&end=") {
        true => Verdict::Answer(403, json!({ "error": "forbidden", "message": "no" })),
        false => Verdict::Pass,
    });
    cluster.run(&format!("rm -r ada --endpoint {}", relay.url)).fails_with("stopped after 1 key");
}

#[test]
fn a_watch_whose_every_long_scan_breaks_off_still_prints_all_keys_and_deletes() {
    let (relay, cluster) = Relay::with_cluster();
    let (node, scans) = (cluster.node(1), AtomicUsize::new(0));
    let empty = node.get("/v1/scan").json()["point"].as_str().unwrap().to_owned();
    (0..60).for_each(|number| drop(node.put(&format!("{number:02}"), "x")));
    relay.set(move |line| {
        // A scan of changes can't begin at a key, so it has to get through in the end.
        if !line.contains("/v1/scan") || (line.contains("since=") && scans.fetch_add(1, Relaxed) % 5 == 4) {
            return Verdict::Pass;
        }
        if line.contains("start=") {
            node.send("DELETE", &kv("00"), &[], b"");
        }
        Verdict::CutAfter(2500)
    });
    for since in [String::new(), format!("--since {empty}")] {
        let (ran, mut keys) = (cluster.run(&format!("watch --once {since} --endpoint {}", relay.url)), BTreeSet::new());
        let (changes, point) = ran.text().trim().rsplit_once('\n').unwrap();
        for (verb, key) in changes.lines().map(|line| line.split_at(7)) {
            match verb.trim() {
                "put" => keys.insert(key),
                "delete" => keys.remove(key),
                other => panic!("{other} came before the end"),
            };
        }
        assert!(point.starts_with("point"));
        assert_eq!(Vec::from_iter(keys), Vec::from_iter((1..60).map(|number| format!("{number:02}"))));
    }
}

#[test]
fn a_key_that_takes_the_last_name_of_a_moved_batch_stays_there() {
    let (relay, cluster) = Relay::with_cluster();
    let (node, scans) = (cluster.node(1), AtomicUsize::new(0));
    let puts = String::from_iter((1..=1000).map(|it| format!("{{\"put\":\"a/{it:04}\",\"size\":5}}\nmoved\n")));
    assert_eq!(node.send("POST", "/v1/batch", &[], puts.as_bytes()).status, 200);
    node.put("a/1001", "moved");
    relay.set(move |line| {
        if line.contains("/v1/scan") && scans.fetch_add(1, Relaxed) == 1 {
            node.put("a/1000", "new");
        }
        Verdict::Pass
    });
    cluster.run(&format!("mv -r --force a/ b/ --endpoint {}", relay.url)).text();
    assert_eq!(
        ["a/1000", "b/1000", "b/1001"].map(|key| node.get(&kv(key)).text().to_owned()),
        ["new", "moved", "moved"]
    );
}

/// All keys with their values, and all rules.
fn state(node: crate::http::Node) -> String {
    let scan = node.get("/v1/scan?values=true");
    format!("{}{}", scan.text().rsplit_once("{\"done\"").unwrap().0, node.get("/v1/rules").text())
}

#[test]
fn no_command_applies_twice_or_denies_a_change_whose_answer_was_lost_or_replaced() {
    let (relay, cluster) = Relay::with_cluster();
    let node = cluster.node(1);
    let write_all = move || {
        ["a", "b", "f/a"].into_iter().for_each(|key| drop(node.put(key, "later")));
        assert_eq!(node.send("PUT", "/v1/rules/r/", &[], br#"{"expire":"30d"}"#).status, 200);
        state(node)
    };
    let lines = [
        "put a",
        "put a --append",
        "put new --if-absent",
        "rm a",
        "rm -r f/",
        "mv --force a b",
        "mv -r --force f/ g/",
        "rule set r/ --expire 1d",
        "rule remove r/",
    ];
    for (line, status) in
        lines.into_iter().flat_map(|line| [None, Some(403), Some(429), Some(502)].map(|it| (line, it)))
    {
        node.send("DELETE", &kv("new"), &[], b"");
        write_all();
        let ((tell, later), changes) = (std::sync::mpsc::channel(), AtomicUsize::new(0));
        relay.set(move |request| match !request.starts_with("GET") && changes.fetch_add(1, Relaxed) == 0 {
            true => {
                let tell = tell.clone();
                Verdict::Replace(status, Box::new(move || tell.send(write_all()).unwrap()))
            }
            false => Verdict::Pass,
        });
        let ran = cluster.pipe(b"first", &format!("{line} --endpoint {}", relay.url));
        assert!(ran.ok || ran.err.contains("unknown"), "{line}, after {status:?}: {}", ran.err);
        let later = later.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
        assert_eq!(state(node), later, "{line}, after {status:?}");
    }
}
