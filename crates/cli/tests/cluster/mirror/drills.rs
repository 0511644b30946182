//! A copy takes writes only while it is promoted. What becomes of those, and of the sites' rules, once it follows again.

use super::{
    divergence::{losses, overwrite},
    rules::versioning,
    *,
};
use crate::{
    copied_rules::bucket,
    restored_histories::back_up,
    standby::rows,
    versions::{destroy, history},
};

#[test]
fn a_drill_leaves_no_version_twice_and_none_that_the_source_destroys_later() {
    let [source, target] = sites();
    assert_eq!(bucket(&source, "PUT"), 200);
    versioning(&source, Some("Enabled"));
    let secret = source.node(1).put("docs/a", "secret").replace('"', "");
    mirror_each(&source, &target, &["--once", "--promote"]);
    put(&target, "docs/a", "trial");
    overwrite(&source, &target);
    save_each(&source, &target, "docs/a", &["redacted"]);
    assert_eq!(history(&target.node(1), ""), ["docs/a=redacted", "docs/a=secret"]);
    destroy(&source, "docs/a", 1);
    target.run(&format!("rm docs/a --version {secret}")).fails_with("write at its source");
    save_each(&source, &target, "docs/a", &["later"]);
    assert_eq!(target.node(1).get(&format!("/v1/kv/docs/a?version={secret}")).status, 404);
    assert_equal(&source, &target);
}

#[test]
fn a_diverged_target_keeps_its_versioning_and_its_versions_though_the_source_deletes_that_bucket() {
    let [source, target] = sites();
    assert_eq!(bucket(&source, "PUT"), 200);
    versioning(&source, Some("Enabled"));
    source.run("rule set --all --for 1s").text();
    mirror_each(&source, &target, &["--once", "--promote"]);
    ["1", "2"].iter().for_each(|text| put(&target, "docs/a", text));
    mirror(&source, &target, "--once --resume").fails_with("has changed since");
    assert_eq!(bucket(&source, "DELETE"), 204);
    let _running = Running::start(&source, &target, "mirror.log");
    until("it has run for longer than the rule's time", || source.read("mirror.log").lines().count() > 4);
    assert_eq!(losses(&source, &target, ""), ["value docs/a", "version docs/a"]);
    assert!(versioning(&target, None).contains("Enabled"));
}

#[test]
fn the_first_site_keeps_its_rules_after_a_switch_though_the_mirror_had_only_an_owner_s_key() {
    let [(east, east_admin), (west, west_admin)] = [(); 2].map(|()| Cluster::secured("--nodes 1"));
    let key = west.run(&format!("key create mirror --role owner --json --token-file {west_admin}")).json();
    east.write("owner.key", key["token"].as_str().unwrap());
    let at_east = |words: &str| east.run(&format!("{words} --token-file {east_admin}"));
    at_east("rule set drafts/ --history").text();
    let before = at_east("rule show --json").json()["rules"].take();
    east.pipe(b"first", &format!("put drafts/plan --token-file {east_admin}")).text();
    for option in ["--once", "--promote"] {
        at_east(&line(&west, &format!("{option} --to-token-file owner.key"))).text();
    }
    west.pipe(b"second", &format!("put drafts/plan --token-file {west_admin}")).text();
    west.run(&line(&east, &format!("--once --token-file {west_admin} --to-token-file {east_admin}"))).text();
    assert!(before["drafts/"].is_object() && at_east("rule show --json").json()["rules"] == before);
    assert_eq!(at_east("versions drafts/plan --json").json()["versions"].as_array().unwrap().len(), 2);
}

#[test]
fn a_standby_loses_the_restored_null_version_beneath_a_drill_s_once_its_source_has() {
    let [source, standby] = sites();
    put(&source, "a", "1");
    let monday = back_up(&source, "1.tar");
    standby.run(&format!("restore --standby {monday}")).text();
    mirror(&standby, &standby, "--promote").text();
    for (rule, text) in [("set --all --history", "dropped"), ("remove --all", "null"), ("set --all --history", "own")] {
        standby.run(&format!("rule {rule}")).text();
        put(&standby, "a", text);
    }
    destroy(&standby, "a", 1);
    remove(&source, "a");
    let restore = format!("restore --standby {monday} {}", back_up(&source, "2.tar --since 1.tar"));
    standby.run(&restore).fails_with("would lose 1 value");
    assert_eq!(history(&standby.node(1), ""), ["a=own", "a=1"]);
    standby.run(&format!("{restore} --overwrite --yes")).text();
    assert_eq!(rows(&standby), rows(&source));
}
