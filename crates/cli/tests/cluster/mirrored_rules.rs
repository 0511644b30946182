//! The rules that a mirror copies.

use crate::{
    backup_changes::{put, remove},
    harness::Cluster,
    mirror::mirror,
    mirrored_versions::save_each,
    restored_histories::sites,
    versions::destroy,
};
use serde_json::Value;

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
