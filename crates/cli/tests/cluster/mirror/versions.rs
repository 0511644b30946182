//! A target has its source's kept versions, under their ids, and no others.

use super::*;
use crate::versions::{destroy, history};
use oncekv_types::MAX_VALUE_BYTES;

#[test]
fn a_target_gets_every_version_of_a_draft_however_fast_it_is_saved_and_however_long_its_mirror_stops() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    let save = |numbers: std::ops::Range<u32>| numbers.for_each(|number| put(&source, "draft", &number.to_string()));
    save(0..50);
    let running = follow(&source, &target);
    save(50..400);
    drop(running);
    save(400..1500);
    remove(&source, "draft");
    mirror(&source, &target, "--once").text();
    assert_eq!(target.node(1).get("/v1/scan?versions=true").lines().len(), 1502);
    assert_equal(&source, &target);
}

#[test]
fn a_copied_history_takes_no_more_room_than_its_source_s() {
    let [source, follower, latecomer] = sites();
    source.run("rule set --all --history").text();
    let (mut draft, _running) = (words(6000), follow(&source, &follower));
    source.node(1).put("edited", &draft);
    for number in 0..300 {
        draft.insert_str(number * 97 % 20_000, "an edit");
        source.node(1).put("saved", &draft);
        source.pipe(b" and more", "put --append edited").text();
    }
    // The first base then belongs to no version.
    destroy(&source, "saved", 299);
    let stored_bytes = |site: &Cluster| site.run("status --json").json()["stored_bytes"].as_u64().unwrap();
    for target in [&follower, &latecomer] {
        mirror(&source, target, "--once").text();
        assert_equal(&source, target);
        // The mirror's notes count too.
        let [theirs, own] = [&source, target].map(stored_bytes);
        assert!(own < theirs + theirs / 20 + 2000, "{own} bytes for {theirs}");
    }
}

#[test]
fn a_large_value_that_becomes_a_kept_version_is_not_sent_again() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    source.node(1).put("large", "1".repeat(MAX_VALUE_BYTES + 1));
    mirror(&source, &target, "--once").text();
    put(&source, "large", "small");
    assert_eq!(mirror(&source, &target, "--once").json()["sent_bytes"], 5);
    assert_equal(&source, &target);
    target.run("verify").text();
}

#[test]
fn keys_with_zero_bytes_keep_their_own_histories() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    // More than a page of keys lies between `k` and its history.
    let keys = String::from_iter((0..1100).map(|number| format!("k\0{number} "))) + "k k\0";
    for text in ["1", "2"] {
        put(&source, &keys, text);
        source.run("purge").text();
        mirror(&source, &target, "--once").text();
        assert_equal(&source, &target);
    }
    destroy(&source, "k", 1);
    remove(&source, "k k\x007");
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn a_value_keeps_its_id_whatever_rule_it_has_come_under_since() {
    let [source, target] = sites();
    let (node, large) = (source.node(1), words(2_300_000));
    put(&source, "later/k", "from before the rule");
    node.put("later/large", &large);
    source.run("rule set earlier/ --history").text();
    node.put("earlier/large", &large);
    put(&source, "earlier/back earlier/k", "first");
    let undone = node.put("earlier/back", "undone");
    let path = format!("{}?version={}", kv("earlier/back"), undone.trim_matches('"'));
    assert_eq!(node.send("DELETE", &path, &[], b"").status, 204);
    source.run("rule remove earlier/").text();
    source.run("rule set later/ --history").text();
    mirror(&source, &target, "--once").text();
    assert_eq!(Vec::from_iter(ids(&source, "").iter().map(Option::is_some)), [true, true, true, false, false]);
    assert_eq!(ids(&target, ""), ids(&source, ""));
    target.run("verify").text();
}

#[test]
fn a_null_version_that_was_brought_back_keeps_its_first_version_and_so_its_etag_in_s3() {
    let [source, target] = sites();
    put(&source, "a", "1");
    source.node(1).put("large", "1".repeat(MAX_VALUE_BYTES + 1));
    source.run("rule set --all --history").text();
    remove(&source, "a large");
    ["a", "large"].iter().for_each(|key| destroy(&source, key, 0));
    mirror(&source, &target, "--once").text();
    let id =
        |site: &Cluster| [0, 1].map(|at| site.node(1).get("/v1/scan?modified_given=true").lines()[at]["id"].clone());
    assert_eq!(id(&target), id(&source));
}

#[test]
fn a_version_that_is_destroyed_at_the_source_goes_at_the_target() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    save_each(&source, &target, "all newest oldest", &["1", "2"]);
    [("all", 1), ("all", 0), ("newest", 0)].into_iter().for_each(|(key, place)| destroy(&source, key, place));
    mirror(&source, &target, "--once").text();
    assert_eq!(history(&target.node(1), ""), ["newest=1", "oldest=2", "oldest=1"]);
    let _running = Running::start(&source, &target, "mirror.log");
    destroy(&source, "oldest", 1);
    until("it has gone", || target.node(1).get("/v1/scan?versions=true").lines().len() == 3);
}

#[test]
fn a_version_goes_at_the_target_though_a_purge_has_taken_its_tombstone() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1", "2", "3"]);
    destroy(&source, "a", 1);
    source.run("purge").text();
    assert_eq!(mirror(&source, &target, "--once").json()["sent_bytes"], 0);
    assert_eq!(history(&target.node(1), ""), ["a=3", "a=1"]);
}

#[test]
fn an_erasure_that_was_held_up_does_not_reach_a_target_that_has_taken_over() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1", "2"]);
    let mut running = follow(&source, &target);
    let mut promote = source.command(&format!("mirror '' --promote --to http://127.0.0.1:{}", target.node(1).port));
    before_next(&relay, "POST /v1/copy/write", move || promote.output().map(|_| Verdict::Pass).unwrap());
    destroy(&source, "a", 1);
    assert!(running.0.wait().unwrap().success());
    assert_eq!(history(&target.node(1), ""), ["a=2", "a=1"]);
}
