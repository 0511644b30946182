//! The rules that a mirror copies.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    mirror::{Running, before_next, mirror},
    mirrored_versions::save_each,
    relay::{Relay, Verdict},
    restored_histories::sites,
    versions::{destroy, history},
};
use serde_json::Value;
use std::{sync::mpsc, time::Duration};

fn rules(site: &Cluster) -> Value {
    site.node(1).get("/v1/rules").json()["rules"].take()
}

#[test]
fn a_lifted_expiry_ends_at_the_target_though_the_rest_of_the_change_waits() {
    let [source, target] = sites();
    source.run("rule set trash/ --expire 1d --for 30d").text();
    save_each(&source, &target, "trash/a", &["1"]);
    put(&target, "trash/own", "own");
    source.run("rule set trash/ --expire 9d --for 7d").text();
    mirror(&source, &target, "--once").fails_with("waits until the conflicts are settled");
    let waiting = rules(&target)["trash/"].take();
    assert!(
        waiting["history"].is_object() && waiting["history"]["for"].is_null() && waiting["expire"].is_null(),
        "{waiting}"
    );
    remove(&target, "trash/own");
    [1, 0].into_iter().for_each(|place| destroy(&target, "trash/own", place));
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), rules(&source));
}

/// The rule's write at the target takes longer than several passes.
fn history_after(rule: &str) -> Vec<String> {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a", "1");
    let _running = Running::start(&source, &target, "mirror.log");
    until("the first value has arrived", || target.node(1).get("/v1/kv/a").text() == "1");
    let (_release, released) = mpsc::channel::<()>();
    before_next(&relay, "PUT /v1/mirror/records", move || {
        released.recv_timeout(Duration::from_secs(3)).unwrap_or(());
        Verdict::Pass
    });
    source.run(&format!("rule set --all {rule}")).text();
    put(&source, "a", "2");
    until("the second value has arrived", || target.node(1).get("/v1/kv/a").text() == "2");
    until("so has the rule", || rules(&target)[""]["history"] == rules(&source)[""]["history"]);
    history(&target.node(1), "")
}

#[test]
fn a_value_waits_for_the_history_rule_that_was_set_before_it() {
    assert_eq!(history_after("--history"), ["a=2", "a=1"]);
}

#[test]
fn a_new_rule_that_also_shortens_a_life_keeps_versions_at_the_target_while_it_waits_for_a_pass() {
    assert_eq!(history_after("--for 9d --expire 9d"), ["a=2", "a=1"]);
}

#[test]
fn a_rule_of_the_target_s_own_follows_the_source_s_only_after_an_overwrite_that_has_begun() {
    let [east, west] = sites();
    [&east, &west].iter().for_each(|site| _ = site.run("rule set a/ --history").text());
    mirror(&west, &east, "--once").text();
    mirror(&east, &west, "--once --overwrite").fails_with("the source is a mirror of the target");
    mirror(&west, &east, "--promote").text();
    east.run("rule remove a/").text();
    mirror(&east, &west, "--once --overwrite").text();
    assert!(rules(&west)["a/"].is_object());
}

#[test]
fn a_rule_that_waits_leaves_the_target_s_own_wider_rule_in_force() {
    let [source, target] = sites();
    source.run("rule set --all --every 9000d --for 7d").text();
    target.run("rule set --all --for 30d").text();
    save_each(&source, &target, "a/doc", &["1", "2"]);
    source.run("rule set a/ --expire 365d").text();
    for value in ["3", "4"] {
        put(&source, "a/doc", value);
        mirror(&source, &target, "--once").fails_with("waits until the conflicts are settled");
    }
    assert_eq!(history(&target.node(1), ""), ["a/doc=4", "a/doc=3", "a/doc=2", "a/doc=1"]);
    assert!(rules(&target)["a/"].is_null());
}

#[test]
fn after_a_switch_a_first_rule_does_not_wait_for_the_versions_that_it_has_made_the_target_keep() {
    let [east, west] = sites();
    put(&east, "a/doc b/doc", "1");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&east, &west, option).text());
    ["a/ --for 1d", "b/ --history --expire 1d"]
        .iter()
        .for_each(|rule| _ = west.run(&format!("rule set {rule}")).text());
    put(&west, "a/doc b/doc", "2");
    mirror(&west, &east, "--once").text();
    assert_eq!(rules(&east), rules(&west));
    assert_eq!(history(&east.node(1), ""), ["a/doc=2", "a/doc=1", "b/doc=2", "b/doc=1"]);
}

/// So many times, a tenant gets a history rule, saves, and does `then`.
fn assert_delete_arrives_among_tenants(tenants: usize, then: impl Fn(&Cluster, usize)) {
    let [source, target] = sites();
    put(&source, "other", "1");
    let _running = Running::start(&source, &target, "mirror.log");
    let is_there = || target.node(1).get("/v1/kv/other").status == 200;
    until("the first copy is there", is_there);
    let add_tenant = |number: usize| {
        let rule = source.node(1).send("PUT", &format!("/v1/rules/t{number}/"), &[], br#"{"history":{}}"#);
        assert_eq!(rule.status, 200);
        put(&source, &format!("t{number}/a"), "1");
        then(&source, number);
    };
    (0..10).for_each(add_tenant);
    remove(&source, "other");
    (10..tenants).take_while(|_| is_there()).for_each(add_tenant);
    assert!(!is_there(), "the delete still waits");
}

#[test]
fn a_delete_arrives_while_new_history_rules_keep_coming() {
    assert_delete_arrives_among_tenants(500, |_, _| std::thread::sleep(Duration::from_millis(100)));
}

#[test]
fn a_delete_arrives_while_history_rules_keep_being_taken_back() {
    assert_delete_arrives_among_tenants(50, |source, number| {
        std::thread::sleep(Duration::from_millis(600));
        source.run(&format!("rule remove t{number}/")).text();
    });
}

/// An open bug: see `journal/bugs/first-rule-after-a-switch-never-arrives.md`.
#[test]
#[should_panic(expected = "the source never kept")]
fn after_a_switch_a_target_keeps_no_version_that_was_replaced_just_before_a_first_rule() {
    let [east, west] = sites();
    put(&east, "a", "1");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&east, &west, option).text());
    mirror(&west, &east, "--once").text();
    put(&west, "a", "2");
    west.run("rule set a --for 1d").text();
    mirror(&west, &east, "--once").text();
    assert_eq!(history(&east.node(1), ""), ["a=2"], "the source never kept the first");
}
