//! A rule that a restore or a mirror copies deletes nothing that either site meant to keep.

use crate::{
    backup_changes::{put, remove},
    harness::{Cluster, until},
    http::Node,
    mirror::{Running, before_next, fill_several_ranges, mirror},
    mirrored_versions::save_each,
    relay::{Relay, Verdict},
    restored_histories::{at_each, back_up, refusal, sites},
    versions::destroy,
};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::{Value, json};
use std::{sync::mpsc, time::Duration};

fn bucket(site: &Cluster, method: &str) -> u16 {
    site.node(1).s3(Node::OPEN, method, "/docs", &[], b"").status
}

/// Puts the bucket's versioning if there is a body, and otherwise gets it.
fn versioning(site: &Cluster, body: Option<&str>) -> String {
    let (s3, hour) = (Node { port: site.node(1).s3_port() }, Duration::from_secs(3600));
    let (endpoint, key) = (format!("http://127.0.0.1:{}", s3.port), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, "docs", "us-east-1").unwrap();
    let (mut put, mut get) = (bucket.create_bucket(&key), bucket.get_object(Some(&key), ""));
    [put.query_mut(), get.query_mut()].into_iter().for_each(|query| query.insert("versioning", ""));
    let (method, url) = if body.is_some() { ("PUT", put.sign(hour)) } else { ("GET", get.sign(hour)) };
    s3.send(method, &url.as_str()[endpoint.len()..], &[], body.unwrap_or_default().as_bytes()).text().into()
}

fn make_versioned_bucket(site: &Cluster) {
    assert_eq!(bucket(site, "PUT"), 200);
    assert_eq!(
        versioning(site, Some("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")),
        ""
    );
}

fn is_versioned(site: &Cluster) -> bool {
    versioning(site, None).contains("Enabled")
}

fn rule(site: &Cluster, words: &str) {
    site.run(&format!("rule {words}")).text();
}

fn rules(site: &Cluster) -> Value {
    site.node(1).get("/v1/rules").json()["rules"].take()
}

#[test]
fn a_bucket_that_is_there_already_gets_the_versioning_and_the_exemption_that_shield_it() {
    let [source, restored, mirrored] = sites();
    make_versioned_bucket(&source);
    ["set docs/", "set --all --for 1h --expire 1h"].iter().for_each(|words| rule(&source, words));
    assert_eq!(bucket(&restored, "PUT"), 200);
    make_versioned_bucket(&mirrored);
    restored.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    mirror(&source, &mirrored, "--once").text();
    for copy in [restored, mirrored] {
        assert_eq!((is_versioned(&copy), rules(&copy)), (true, rules(&source)));
    }
}

#[test]
fn a_standby_gets_an_exemption_though_a_client_has_written_there() {
    let [source, standby] = sites();
    rule(&source, "set uploads/ --expire 1d");
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    put(&standby, "uploads/keep/own", "own");
    rule(&source, "set uploads/keep/");
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).text();
    assert_eq!(rules(&standby), rules(&source));
}

#[test]
fn a_second_restore_undoes_no_change_that_was_made_to_the_rules_since_the_first() {
    let [old, new] = sites();
    assert_eq!(bucket(&old, "PUT"), 200);
    ["set longer/ --expire 1h", "set removed/ --expire 1h"].iter().for_each(|words| rule(&old, words));
    put(&old, "docs/a longer/a removed/a", "1");
    let restore = format!("restore {} --overwrite", back_up(&old, "1.tar"));
    new.run(&restore).text();
    ["set longer/ --expire 30d", "remove removed/"].iter().for_each(|words| rule(&new, words));
    make_versioned_bucket(&new);
    let ran = new.run(&restore);
    assert_eq!((is_versioned(&new), rules(&new)), (true, json!({ "longer/": { "expire": "30d" } })));
    ran.fails_with("Left out 2 rules");
}

#[test]
fn a_mirrored_rule_takes_no_version_that_was_written_at_the_target() {
    let [source, target] = sites();
    rule(&target, "set --all --history");
    put(&target, "drafts/own", "own");
    remove(&target, "drafts/own");
    let before = rules(&target);
    rule(&source, "set drafts/ --for 1s");
    let ran = mirror(&source, &target, "--once");
    assert_eq!(rules(&target), before);
    ran.fails_with("1 conflict among its rules");
    mirror(&source, &target, "--once --overwrite").text();
    assert_ne!(rules(&target), before);
}

#[test]
fn a_bucket_stays_at_the_target_with_its_versioning_for_as_long_as_it_has_a_version() {
    let [source, target] = sites();
    make_versioned_bucket(&source);
    mirror(&source, &target, "--once").text();
    put(&target, "docs/own", "own");
    remove(&target, "docs/own");
    assert_eq!(bucket(&source, "DELETE"), 204);
    mirror(&source, &target, "--once").text();
    assert!(is_versioned(&target));
    [1, 0].into_iter().for_each(|place| destroy(&target, "docs/own", place));
    mirror(&source, &target, "--once").text();
    assert_eq!(bucket(&target, "LIST"), 404);
}

#[test]
fn the_rules_of_a_bucket_that_its_source_has_made_anew_go_with_it() {
    let [source, target] = sites();
    for _ in 0..2 {
        make_versioned_bucket(&source);
        mirror(&source, &target, "--once").text();
        assert_eq!(bucket(&source, "DELETE"), 204);
    }
    mirror(&source, &target, "--promote").text();
    assert_eq!(bucket(&target, "DELETE"), 204);
    assert_eq!(target.node(1).get("/v1/registries").json()["rules"], Value::Null);
}

#[test]
fn a_reverse_mirror_leaves_the_rules_that_the_first_one_had_no_right_to_copy() {
    let ([east], (relay, west)) = (sites(), Relay::with_cluster());
    rule(&east, "set drafts/ --history");
    let before = rules(&east);
    at_each(&relay, "PUT /v1/mirror/records", |_| {
        Verdict::Answer(403, json!({ "error": "forbidden", "message": "no admin" }))
    });
    mirror(&east, &west, "--once").fails_with("needs an admin key");
    relay.set(|_| Verdict::Pass);
    mirror(&east, &west, "--promote").text();
    mirror(&west, &east, "--once").text();
    assert_eq!((rules(&east), rules(&west)), (before, json!({})));
}

#[test]
fn a_rule_that_was_held_up_does_not_reach_a_target_that_has_taken_over() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    rule(&source, "set uploads/ --expire 1s");
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    before_next(&relay, "PUT /v1/mirror/records", move || {
        tell.send(()).unwrap();
        released.recv().unwrap_or(());
        Verdict::PauseAfter(1, Box::new(move || tell.send(()).unwrap()))
    });
    let running = Running::start(&source, &target, "mirror.log");
    until("the rule is on its way", || told.try_recv().is_ok());
    running.signal(rustix::process::Signal::STOP);
    mirror(&source, &target, "--promote").text();
    release.send(()).unwrap();
    until("it is answered", || told.try_recv().is_ok());
    assert_eq!(rules(&target), json!({}));
}

#[test]
fn once_ends_only_when_the_target_has_the_rules() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    rule(&source, "set trash/ --expire 9d");
    let lost_race = || Verdict::Answer(412, json!({ "error": "condition_failed", "message": "" }));
    at_each(&relay, "PUT /v1/mirror/records", move |number| if number < 5 { lost_race() } else { Verdict::Pass });
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn a_mirror_removes_no_bucket_that_is_wider_than_its_prefix() {
    let ((relay, source), [target]) = (Relay::with_cluster(), sites());
    let line = format!("mirror docs/ada/ --once --to {}", target.endpoint());
    assert_eq!(bucket(&source, "PUT"), 200);
    source.run(&line).text();
    // As it answers an access key for just that prefix.
    at_each(&relay, "GET /v1/mirror/records", |_| Verdict::Answer(200, json!({ "buckets": {}, "rules": {} })));
    source.run(&line).text();
    assert_eq!(bucket(&target, "LIST"), 200);
}

#[test]
fn a_whole_chain_removes_a_standby_s_copy_of_a_removed_rule_and_a_new_full_backup_fails_for_it() {
    let [source, daily, weekly] = sites();
    rule(&source, "set docs/ --expire 1d");
    let monday = back_up(&source, "1.tar");
    [&daily, &weekly].iter().for_each(|standby| _ = standby.run(&format!("restore {monday}")).text());
    rule(&source, "remove docs/");
    daily.run(&format!("restore {monday} {}", back_up(&source, "2.tar --since 1.tar"))).text();
    assert_eq!(rules(&daily), json!({}));
    weekly.run(&format!("restore {} --overwrite", back_up(&source, "3.tar"))).fails_with("may delete what the backup");
}

#[test]
fn a_rule_that_was_set_at_a_standby_stays_though_its_source_once_had_the_same() {
    let [source, standby] = sites();
    [&source, &standby].iter().for_each(|site| rule(site, "set docs/ --history"));
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    rule(&source, "set docs/ --for 1s");
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).fails_with("Left out 1 rule");
    assert_eq!(rules(&standby), json!({ "docs/": { "history": {} } }));
}

#[test]
fn the_rules_of_restores_that_failed_at_first_go_on_following_the_source() {
    let ([source], (relay, standby)) = (sites(), Relay::with_cluster());
    let backups = ["1.tar", "2.tar --since 1.tar", "3.tar --since 2.tar"];
    for (days, backup) in (1..).zip(backups) {
        rule(&source, &format!("set docs/ --for {days}d"));
        rule(&source, &format!("set new/{days} --history"));
        put(&source, "a", backup);
        let restore = format!("restore {}", back_up(&source, backup));
        for words in [if days == 1 { "PUT /v1/registries" } else { "PUT /v1/mirror/records" }, "PUT /v1/kv/"] {
            at_each(&relay, words, |_| refusal());
            standby.run(&restore).fails_with("by the test");
        }
        relay.set(|_| Verdict::Pass);
        standby.run(&restore).text();
    }
    assert_eq!(rules(&standby), rules(&source));
}

#[test]
fn a_rule_that_was_set_at_a_target_stays_though_its_source_once_had_the_same() {
    let [source, target] = sites();
    [&source, &target].iter().for_each(|site| rule(site, "set docs/ --history"));
    mirror(&source, &target, "--once").text();
    rule(&source, "set docs/ --for 1s");
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), json!({ "docs/": { "history": {} } }));
}

#[test]
fn a_mirrored_rule_takes_no_version_that_a_wider_rule_of_the_target_s_own_keeps() {
    let [source, target] = sites();
    rule(&target, "set --all --history");
    save_each(&source, &target, "docs/a", &["1", "2"]);
    rule(&source, "set docs/ --for 1s");
    mirror(&source, &target, "--once").fails_with("1 conflict among its rules");
    assert_eq!(rules(&target), json!({ "": { "history": {} } }));
}

#[test]
fn a_standby_asks_for_the_whole_chain_though_its_rule_was_lengthened_by_hand_too() {
    let [source, standby] = sites();
    rule(&source, "set trash/ --expire 1s");
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    [&source, &standby].iter().for_each(|site| rule(site, "set trash/ --expire 30d"));
    standby.run(&format!("restore {}", back_up(&source, "2.tar --since 1.tar"))).fails_with("restore the whole chain");
}

#[test]
fn a_standby_goes_on_after_a_restore_that_was_interrupted_as_it_changed_a_rule() {
    let ([source], (relay, standby)) = (sites(), Relay::with_cluster());
    rule(&source, "set drafts/ --for 9d");
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    rule(&source, "set drafts/ --for 30d");
    let restore = format!("restore {}", back_up(&source, "2.tar --since 1.tar"));
    before_next(&relay, "PUT /v1/mirror/records", || Verdict::Replace(None, Box::new(|| ())));
    standby.run(&restore).fails_with("the outcome is unknown");
    standby.run(&restore).text();
}

#[test]
fn a_restore_fails_if_a_client_makes_its_bucket_between_the_rules_and_the_buckets() {
    let ([source], (relay, standby)) = (sites(), Relay::with_cluster());
    rule(&source, "set other/ --for 1d");
    standby.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
    rule(&source, "set other/ --for 2d");
    make_versioned_bucket(&source);
    let (node, restore) = (standby.node(1), format!("restore {}", back_up(&source, "2.tar --since 1.tar")));
    before_next(&relay, "PUT /v1/registries", move || {
        node.s3(Node::OPEN, "PUT", "/docs", &[], b"");
        Verdict::Pass
    });
    standby.run(&restore).fails_with("run it again");
    standby.run(&restore).text();
    assert!(is_versioned(&standby));
}

#[test]
fn an_expiry_that_recover_may_have_revived_is_copied_only_once_it_is_confirmed() {
    let (source, [target, restored]) = (Cluster::start("--set repair.after=1s"), sites());
    rule(&source, "set trash/ --expire 1d");
    let _survivor = crate::mirror::lose_writes(&source, || {});
    mirror(&source, &target, "--once --overwrite").fails_with("rule confirm");
    restored.run(&format!("restore {}", back_up(&source, "1.tar"))).fails_with("rule confirm");
    assert_eq!([rules(&target), rules(&restored)], [json!({}), json!({})]);
    rule(&source, "confirm");
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn a_deleted_bucket_comes_back_with_its_versioning() {
    let [old, new] = sites();
    make_versioned_bucket(&old);
    let restore = format!("restore {} --keep-existing", back_up(&old, "1.tar"));
    new.run(&restore).text();
    assert_eq!(bucket(&new, "DELETE"), 204);
    new.run(&restore).text();
    assert!(is_versioned(&new));
}

fn suspend(site: &Cluster) {
    let body = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>";
    assert_eq!(versioning(site, Some(body)), "");
}

/// Afterwards each site has a named version of these keys, above a null one.
fn keep_null_versions(source: &Cluster, target: &Cluster, keys: &str) {
    put(source, keys, "null");
    make_versioned_bucket(source);
    mirror(source, target, "--once").text();
    save_each(source, target, keys, &["named"]);
}

#[test]
fn a_null_version_that_is_replaced_after_a_switch_goes_at_the_site_where_it_was_written() {
    let (keys, [east, west]) = (
        "docs/a/batch docs/a/folder/1 docs/a/put docs/z",
        [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB")),
    );
    keep_null_versions(&east, &west, keys);
    suspend(&east);
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&east, &west, option).text());
    put(&west, "docs/a/put", "new");
    west.run("rm -r docs/a/folder/").text();
    // These part the batch's keys.
    fill_several_ranges(&west, "docs/m/");
    let lines = "{\"delete\":\"docs/a/batch\"}\n{\"delete\":\"docs/z\"}\n";
    assert_eq!(west.node(1).send("POST", "/v1/batch", &[], lines.as_bytes()).status, 200);
    mirror(&west, &east, "--once").text();
    let history = ["prefix=docs/a/", "prefix=docs/z"].map(|it| crate::versions::history(&east.node(1), it)).concat();
    assert!(history.len() == 8 && !history.iter().any(|it| it.ends_with("=null")), "{history:?}");
}

#[test]
fn a_mirrored_delete_under_suspension_spares_a_null_version_that_the_source_keeps() {
    let [source, target] = sites();
    keep_null_versions(&source, &target, "docs/a");
    suspend(&target);
    remove(&source, "docs/a");
    mirror(&source, &target, "--once").text();
    assert_eq!(crate::versions::history(&target.node(1), "").last().unwrap(), "docs/a=null");
}
