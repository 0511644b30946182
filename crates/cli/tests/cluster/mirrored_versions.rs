//! A copy has each version once, under its id, and only for as long as its source has it.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    mirror::{Running, before_next, lose_writes, mirror, values},
    relay::{Relay, Verdict},
    restored_histories::{back_up, sites},
    versions::{destroy, history},
};
use oncekv_api::mirror::{Content, Notes, Swept, WriteNote};
use oncekv_client::{Client, Method};

pub fn save_each(source: &Cluster, target: &Cluster, keys: &str, texts: &[&str]) {
    for text in texts {
        put(source, keys, text);
        mirror(source, target, "--once").text();
    }
}

#[test]
fn a_value_that_comes_again_after_a_drill_replaces_its_kept_twin() {
    let [source, target] = sites();
    put(&source, "null", "1");
    source.run("rule set --all --history").text();
    save_each(&source, &target, "named", &["1"]);
    mirror(&source, &target, "--promote").text();
    put(&target, "named null", "trial");
    mirror(&source, &target, "--once --resume --overwrite").text();
    assert_eq!(history(&target.node(1), ""), ["named=1", "named=trial", "null=1", "null=trial"]);
    target.run("verify").text();
}

#[test]
fn a_null_version_that_was_brought_back_keeps_its_first_version_and_so_its_etag_in_s3() {
    let [source, target] = sites();
    put(&source, "a", "1");
    source.node(1).put("large", "1".repeat(oncekv_types::MAX_VALUE_BYTES + 1));
    source.run("rule set --all --history").text();
    remove(&source, "a large");
    ["a", "large"].iter().for_each(|key| destroy(&source, key, 0));
    mirror(&source, &target, "--once").text();
    let id =
        |site: &Cluster| [0, 1].map(|at| site.node(1).get("/v1/scan?modified_given=true").lines()[at]["id"].clone());
    assert_eq!(id(&target), id(&source));
}

#[test]
fn without_a_rule_a_restore_keeps_nothing_of_the_values_that_it_overwrites() {
    let [cluster] = sites();
    cluster.run("rule set --all --history").text();
    put(&cluster, "b", "1");
    put(&cluster, "a b", "2");
    cluster.run("rule remove --all").text();
    back_up(&cluster, "1.tar");
    destroy(&cluster, "b", 1);
    put(&cluster, "a b", "secret");
    cluster.run("restore 1.tar --overwrite").text();
    assert_eq!(history(&cluster.node(1), ""), ["a=2", "b=2", "b=1"]);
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
fn a_key_goes_on_being_mirrored_after_its_newest_version_was_destroyed_at_both_sites() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    put(&target, "own", "own");
    put(&source, "deleted own saved", "good");
    mirror(&source, &target, "--once --overwrite").text();
    save_each(&source, &target, "deleted saved", &["bad"]);
    [&source, &target].iter().for_each(|site| ["deleted", "saved"].iter().for_each(|key| destroy(site, key, 0)));
    destroy(&target, "own", 0);
    put(&source, "own saved", "later");
    remove(&source, "deleted");
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    assert_eq!(values(&target, ["deleted", "own", "saved"]), ["-", "own", "later"]);
}

#[test]
fn versions_that_only_the_target_s_rule_has_kept_stay_when_the_source_gets_the_same_rule() {
    let [source, target] = sites();
    target.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1", "2"]);
    source.run("rule set --all --history").text();
    mirror(&source, &target, "--once").fails_with("may have lost or never kept");
    assert_eq!(history(&target.node(1), ""), ["a=2", "a=1"]);
    mirror(&source, &target, "--once --overwrite").text();
    assert_eq!(history(&target.node(1), ""), ["a=2"]);
}

#[test]
fn a_version_that_recover_takes_from_the_source_stays_at_the_target() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    source.run("rule set --all --history").text();
    let _survivor = lose_writes(&source, || {
        let second = format!("--endpoint http://127.0.0.1:{}", source.node(2).port);
        source.pipe(b"lost", &format!("put a {second}")).text();
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    put(&source, "a", "later");
    mirror(&source, &target, "--once").fails_with("may have lost or never kept");
    assert_eq!(history(&target.node(1), ""), ["a=later", "a=lost"]);
    source.run("rule confirm").text();
    source.run("rule set --all --for 1s").text();
    mirror(&source, &target, "--once").fails_with("waits until the conflicts are settled");
}

#[test]
fn a_restored_object_that_was_put_through_http_keeps_its_etag_in_s3() {
    let [old, new] = sites();
    let s3 = |site: &Cluster, method, path| site.node(1).s3(crate::http::Node::OPEN, method, path, &[], b"");
    assert_eq!(s3(&old, "PUT", "/docs").status, 200);
    for (text, backup) in [("1", "1.tar"), ("2", "2.tar --since 1.tar")] {
        put(&old, "docs/a", text);
        new.run(&format!("restore {}", back_up(&old, backup))).text();
        assert_eq!(s3(&new, "GET", "/docs/a").header("etag"), s3(&old, "GET", "/docs/a").header("etag"));
    }
    assert_eq!(history(&new.node(1), ""), ["docs/a=2"]);
}

#[test]
fn a_version_that_is_destroyed_after_a_switch_goes_at_the_site_where_it_was_written() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    put(&east, "a", "never copied");
    save_each(&east, &west, "a b", &["1", "2", "3"]);
    mirror(&east, &west, "--promote").text();
    destroy(&west, "a", 2);
    mirror(&west, &east, "--once").text();
    [2, 1, 0].into_iter().for_each(|place| destroy(&west, "b", place));
    mirror(&west, &east, "--once").text();
    assert_eq!(history(&east.node(1), ""), ["a=3", "a=2", "a=never copied"]);
}

#[test]
fn an_erasure_that_was_held_up_does_not_reach_a_target_that_has_taken_over() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1", "2"]);
    destroy(&source, "a", 1);
    let mut promote = source.command(&format!("mirror '' --promote --to http://127.0.0.1:{}", target.node(1).port));
    before_next(&relay, "DELETE /v1/kv/a", move || promote.output().map(|_| Verdict::Pass).unwrap());
    mirror(&source, &target, "--once").fails_with("has taken over");
    assert_eq!(history(&target.node(1), ""), ["a=2", "a=1"]);
}

#[test]
fn the_versions_that_a_rollback_of_the_source_has_undone_stay_at_the_target() {
    let [mut source, target] = sites();
    source.run("rule set --all --history").text();
    save_each(&source, &target, "a", &["1"]);
    // As if the sweep had been long, so that no other is due.
    let (runtime, client) =
        (tokio::runtime::Runtime::new().unwrap(), Client::builder(&target.endpoint()).build().unwrap());
    let notes: Notes = runtime.block_on(client.call_json(Method::GET, "/v1/mirror", None::<&()>)).unwrap();
    let (last, noted) = notes.swept().unwrap();
    let (content, replaces) = (Content::Swept(Swept { took_ms: 60_000, ..last.clone() }), Some(noted.version.clone()));
    let note = WriteNote { content, replaces, plan: notes.plan().map(|it| it.1.version.clone()), deletes: false };
    runtime.block_on(client.call_json::<serde_json::Value>(Method::PUT, "/v1/mirror", Some(&note))).unwrap();
    let [folder, copy] = ["data/n1", "copy"].map(|name| source.path(name));
    source.stop();
    assert!(std::process::Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    source.try_start("").unwrap();
    let _running = Running::start(&source, &target, "mirror.log");
    for text in ["2", "3"] {
        put(&source, "a", text);
        until("it is copied", || values(&target, ["a"]) == [text]);
    }
    // The pass that copies this begins from a point that has seen those.
    put(&source, "b", "1");
    until("it is copied", || values(&target, ["b"]) == ["1"]);
    source.stop();
    std::fs::remove_file(oncekv_host::witness_path(&folder).unwrap()).unwrap();
    std::fs::remove_dir_all(&folder).and_then(|()| std::fs::rename(&copy, &folder)).unwrap();
    source.try_start("").unwrap();
    mirror(&source, &target, "--once").fails_with("conflict");
    assert_eq!(history(&target.node(1), ""), ["a=3", "a=2", "a=1", "b=1"]);
}

#[test]
fn a_destroyed_version_goes_at_a_target_that_keeps_others_by_its_own_rule_or_as_conflicts() {
    let [source, target] = sites();
    ["own", "doubted"].iter().for_each(|prefix| _ = target.run(&format!("rule set {prefix} --history")).text());
    source.run("rule set shared --history").text();
    save_each(&source, &target, "doubted own shared", &["1", "2"]);
    source.run("rule set doubted --history").text();
    mirror(&source, &target, "--once").fails_with("1 conflict among");
    destroy(&source, "shared", 1);
    mirror(&source, &target, "--once").fails_with("1 conflict among");
    assert_eq!(history(&target.node(1), ""), ["doubted=2", "doubted=1", "own=2", "own=1", "shared=2"]);
}

#[test]
fn the_target_s_own_rule_keeps_its_versions_beneath_a_wider_one_from_the_source() {
    let [source, target] = sites();
    ["--all --history", "docs/ --for 1h"].iter().for_each(|words| _ = source.run(&format!("rule set {words}")).text());
    target.run("rule set docs/ --for 7d").text();
    save_each(&source, &target, "docs/a", &["1", "2"]);
    destroy(&source, "docs/a", 1);
    mirror(&source, &target, "--once").text();
    assert_eq!(history(&target.node(1), ""), ["docs/a=2", "docs/a=1"]);
}

#[test]
fn the_target_s_own_rule_keeps_its_versions_though_it_is_wider_than_the_mirror_s_access_key() {
    let (secrets, [source]) = (Cluster::unstarted(), sites());
    secrets.run("secrets . localhost").text();
    let admin = secrets.path("admin.key").display().to_string();
    let target = Cluster::start(&format!("--nodes 1 --set auth.admin_key={admin}"));
    let run = |line: &str| target.run(&format!("{line} --json --token-file {admin}")).json();
    run("rule set --all --history");
    source.write("ada.key", run("key create ada --role owner --prefix ada/")["token"].as_str().unwrap());
    for text in ["1", "2"] {
        put(&source, "ada/a", text);
        source.run(&format!("mirror ada/ --once --to {} --to-token-file ada.key", target.endpoint())).text();
    }
    assert_eq!(run("versions ada/a")["versions"].as_array().unwrap().len(), 2);
}

#[test]
fn a_rule_that_both_sites_were_given_keeps_the_target_s_versions_until_overwrite() {
    let [source, target] = sites();
    [&source, &target].iter().for_each(|site| _ = site.run("rule set --all --history").text());
    save_each(&source, &target, "a", &["1", "2", "3"]);
    // As a short rule would between two runs: it leaves no tombstone.
    let oldest = source.run("versions a --json").json()["versions"][2]["version"].take();
    let path = format!("/v1/kv/a?version={}", oldest.as_str().unwrap());
    assert_eq!(source.node(1).send("DELETE", &path, &[(oncekv_api::RESTORE_ID, oncekv_api::NO_ID)], b"").status, 204);
    mirror(&source, &target, "--once").text();
    destroy(&source, "a", 1);
    mirror(&source, &target, "--once").fails_with("1 conflict among");
    assert_eq!(history(&target.node(1), ""), ["a=3", "a=2", "a=1"]);
    mirror(&source, &target, "--once --overwrite").text();
    assert_eq!(history(&target.node(1), ""), ["a=3"]);
}

#[test]
fn a_switch_does_not_repeat_what_an_undone_drill_has_destroyed() {
    let [east, west] = sites();
    west.run("rule set --all --history").text();
    save_each(&west, &east, "mirrored", &["1", "2"]);
    mirror(&west, &east, "--promote").text();
    save_each(&east, &west, "own", &["1", "2"]);
    mirror(&east, &west, "--promote").text();
    ["mirrored", "own"].iter().for_each(|key| destroy(&west, key, 1));
    ["--once --resume --overwrite", "--promote"].iter().for_each(|options| _ = mirror(&east, &west, options).text());
    let ran = mirror(&west, &east, "--once");
    assert_eq!(history(&east.node(1), ""), ["mirrored=2", "mirrored=1", "own=2", "own=1"]);
    ran.fails_with("1 conflict among");
}

#[test]
fn nor_does_a_switch_under_another_prefix() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    save_each(&east, &west, "docs/a", &["1", "2"]);
    mirror(&east, &west, "--promote").text();
    destroy(&west, "docs/a", 1);
    ["--once --resume --overwrite", "--promote"].iter().for_each(|options| _ = mirror(&east, &west, options).text());
    west.run(&format!("mirror docs/ --once --overwrite --to {}", east.endpoint())).text();
    assert_eq!(history(&east.node(1), ""), ["docs/a=2", "docs/a=1"]);
}

#[test]
fn a_mirror_names_each_conflicting_version_once() {
    let [source, target] = sites();
    target.run("rule set --all --history").text();
    let etags = ["a", "b"].map(|key| source.node(1).put(key, "1"));
    mirror(&source, &target, "--once").text();
    save_each(&source, &target, "a b", &["2"]);
    source.run("rule set --all --history").text();
    let said = mirror(&source, &target, "--once").err;
    for etag in etags {
        assert_eq!(said.matches(&format!("{} of ", etag.trim_matches('"'))).count(), 1, "{said}");
    }
}

#[test]
fn versions_that_the_target_erased_before_a_longer_rule_arrived_are_conflicts_until_overwrite() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    put(&source, "a", "never copied");
    save_each(&source, &target, "a z", &["1"]);
    put(&source, "a", "2");
    remove(&source, "z");
    mirror(&source, &target, "--once").text();
    // A source with so short a rule could erase them before that was lengthened. So it gets that last, beneath the longer ones.
    target.run("rule set --all --for 1s").text();
    until("they are erased", || target.node(1).get("/v1/scan?versions=true").lines().len() == 2);
    ["a --for 9d", "z --for 9d", "--all --for 1s"]
        .iter()
        .for_each(|it| _ = source.run(&format!("rule set {it}")).text());
    ["--once --overwrite", "--once"].iter().for_each(|it| mirror(&source, &target, it).fails_with("2 conflicts among"));
    ["--once --overwrite", "--once"].iter().for_each(|it| _ = mirror(&source, &target, it).text());
}

#[test]
fn a_version_that_is_destroyed_after_a_switch_is_a_conflict_if_a_purge_has_taken_its_tombstone() {
    let [east, west] = sites();
    east.run("rule set --all --history").text();
    put(&east, "a", "before the mirror");
    save_each(&east, &west, "a", &["1"]);
    put(&east, "a", "skipped");
    save_each(&east, &west, "a", &["2"]);
    mirror(&east, &west, "--promote").text();
    destroy(&west, "a", 1);
    west.run("purge").text();
    mirror(&west, &east, "--once").fails_with("2 conflicts among");
    destroy(&east, "a", 2);
    mirror(&west, &east, "--once").fails_with("1 conflict among");
    mirror(&west, &east, "--once --overwrite").text();
    // A purge after the mirror has read the tombstones makes no conflict.
    remove(&west, "a");
    mirror(&west, &east, "--once").text();
    west.run("purge").text();
    mirror(&west, &east, "--once").text();
    assert_eq!(history(&east.node(1), "")[1..], ["a=2", "a=skipped", "a=before the mirror"]);
}
