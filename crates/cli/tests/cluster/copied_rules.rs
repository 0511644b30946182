//! A rule that a restore brings deletes nothing that either site meant to keep.

use crate::{
    backup_changes::put,
    harness::{Cluster, until},
    http::Node,
    relay::{Relay, Verdict},
    restored_histories::{at_each, back_up, refusal, sites},
    standby::follow,
};
use oncekv_api::copy::{Change, Records};
use oncekv_types::{BootId, Content, Install, Installing, Key, Point, Row, Space, Span, Stage, Stamp, Version};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::{Value, json};
use std::time::Duration;

pub fn bucket(site: &Cluster, method: &str) -> u16 {
    site.node(1).s3(Node::OPEN, method, "/docs", &[], b"").status
}

/// Puts the bucket's versioning if there is a body, and otherwise gets it.
pub fn versioning(site: &Cluster, body: Option<&str>) -> String {
    let (s3, hour) = (Node { port: site.node(1).s3_port() }, Duration::from_secs(3600));
    let (endpoint, key) = (format!("http://127.0.0.1:{}", s3.port), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, "docs", "us-east-1").unwrap();
    let (mut put, mut get) = (bucket.create_bucket(&key), bucket.get_object(Some(&key), ""));
    [put.query_mut(), get.query_mut()].into_iter().for_each(|query| query.insert("versioning", ""));
    let (method, url) = if body.is_some() { ("PUT", put.sign(hour)) } else { ("GET", get.sign(hour)) };
    s3.send(method, &url.as_str()[endpoint.len()..], &[], body.unwrap_or_default().as_bytes()).text().into()
}

pub fn tag(site: &Cluster, bucket: &str, name: &str) {
    let s3 = Node { port: site.node(1).s3_port() };
    let (endpoint, key) = (format!("http://127.0.0.1:{}", s3.port), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, bucket.to_owned(), "us-east-1").unwrap();
    let mut put = bucket.put_object(Some(&key), name);
    put.query_mut().insert("tagging", "");
    let url = put.sign(Duration::from_secs(60));
    let body = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>";
    assert_eq!(s3.send("PUT", &url.as_str()[endpoint.len()..], &[], body.as_bytes()).status, 200);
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
fn a_deleted_bucket_comes_back_with_its_versioning() {
    let [old, new] = sites();
    make_versioned_bucket(&old);
    let restore = format!("restore {} --keep-existing", back_up(&old, "1.tar"));
    new.run(&restore).text();
    assert_eq!(bucket(&new, "DELETE"), 204);
    new.run(&restore).text();
    assert!(is_versioned(&new));
}

#[test]
fn a_bucket_that_is_there_already_gets_the_versioning_and_the_exemption_that_shield_it() {
    let [source, empty, used] = sites();
    make_versioned_bucket(&source);
    ["set docs/", "set --all --for 1h --expire 1h"].iter().for_each(|words| rule(&source, words));
    let restore = format!("restore {}", back_up(&source, "1.tar"));
    for (copy, own) in [(empty, None), (used, Some("set docs/"))] {
        assert_eq!(bucket(&copy, "PUT"), 200);
        own.into_iter().for_each(|words| rule(&copy, words));
        copy.run(&restore).text();
        assert_eq!((is_versioned(&copy), rules(&copy)), (true, rules(&source)));
    }
}

#[test]
fn a_standby_s_rules_and_buckets_are_those_of_its_last_backup() {
    let [source, standby] = sites();
    rule(&standby, "set own/ --history");
    ["set a/ --expire 1h", "set b/ --for 1h"].iter().for_each(|words| rule(&source, words));
    make_versioned_bucket(&source);
    assert!(follow(&source, &standby, "1.tar").err.contains("give way"));
    assert_eq!((is_versioned(&standby), rules(&standby)), (true, rules(&source)));
    ["set a/ --expire 9h", "remove b/"].iter().for_each(|words| rule(&source, words));
    assert_eq!(bucket(&source, "DELETE"), 204);
    follow(&source, &standby, "2.tar --since 1.tar").text();
    assert_eq!(
        (standby.node(1).get("/v1/registries").json()["buckets"].take(), rules(&standby)),
        (json!({}), rules(&source))
    );
}

#[test]
fn a_restored_cluster_s_rules_follow_its_chain_through_failures_until_one_is_changed_there() {
    let ([source], (relay, copy)) = (sites(), Relay::with_cluster());
    for (days, backup) in (1..).zip(["1.tar", "2.tar --since 1.tar"]) {
        rule(&source, &format!("set docs/ --for {days}d"));
        put(&source, "a", backup);
        let restore = format!("restore {}", back_up(&source, backup));
        at_each(&relay, "PUT /v1/copy/settings", |_| refusal());
        copy.run(&restore).fails_with("by the test");
        relay.set(|_| Verdict::Pass);
        copy.run(&restore).text();
        assert_eq!(rules(&copy), rules(&source));
    }
    rule(&copy, "set docs/ --history");
    copy.run(&format!("restore {}", back_up(&source, "3.tar --since 2.tar"))).fails_with("Left out 1 rule");
    assert_eq!(rules(&copy), json!({ "docs/": { "history": {} } }));
}

#[test]
fn an_expiry_that_recover_may_have_revived_is_restored_only_once_it_is_confirmed() {
    let (source, [restored, standby]) = (Cluster::start("--set repair.after=1s"), sites());
    rule(&source, "set trash/ --history --expire 1d");
    let _survivor = crate::mirror::lose_writes(&source, || {});
    follow(&source, &standby, "1.tar").fails_with("rule confirm");
    restored.run(&format!("restore {}", source.path("1.tar").display())).fails_with("rule confirm");
    assert_eq!([rules(&standby), rules(&restored)], [(); 2].map(|()| json!({ "trash/": { "history": {} } })));
    rule(&source, "confirm");
    follow(&source, &standby, "2.tar --since 1.tar").text();
    assert_eq!(rules(&standby), rules(&source));
}

/// Puts `tmp/before`, and then `tmp/after` under a rule that is as it would be after a value from a leap of all clocks.
fn put_around_a_rule_that_is_dated_ahead(source: &Cluster) {
    put(source, "tmp/before", "1");
    rule(source, "set tmp/ --expire 1h");
    let mut settings = crate::locks::settings_of(source.node(1), "");
    settings["rules"]["tmp/"]["rule"]["expire"]["since_unix_ms"] = 32_000_000_000_000u64.into();
    crate::locks::replace_settings(source.node(1), &settings);
    put(source, "tmp/after", "1");
}

/// Also of a value that is put there now.
fn assert_the_rule_spares_only(site: &Cluster, keys: &str) {
    put(site, "tmp/later", "1");
    rule(site, "set tmp/ --expire 1s");
    until("the others have expired", || site.run("ls tmp/").text() == keys);
}

#[test]
fn a_restored_rule_that_is_dated_ahead_expires_just_the_values_that_it_does_at_its_source() {
    let [source, empty, with_rules, with_keys] = sites();
    put_around_a_rule_that_is_dated_ahead(&source);
    rule(&with_rules, "set own/ --expire 1h");
    put(&with_keys, "own/a", "1");
    let restore = format!("restore {}", back_up(&source, "1.tar"));
    for site in [empty, with_rules, with_keys] {
        site.run(&restore).text();
        assert_the_rule_spares_only(&site, "tmp/before\n");
    }
}

#[test]
fn a_rule_that_is_dated_ahead_expires_the_same_values_once_a_backup_of_its_prefix_has_brought_them_back() {
    let [site] = sites();
    put_around_a_rule_that_is_dated_ahead(&site);
    site.run("backup tmp/ 1.tar").text();
    put(&site, "tmp/before tmp/after", "2");
    site.run("restore 1.tar --into tmp/old/").text();
    site.run("restore 1.tar --overwrite").text();
    assert_the_rule_spares_only(&site, "tmp/before\ntmp/old/tmp/before\n");
}

#[test]
fn a_rule_that_is_dated_ahead_expires_the_same_objects_once_their_tags_have_changed() {
    let [site] = sites();
    assert_eq!(site.node(1).s3(Node::OPEN, "PUT", "/tmp", &[], b"").status, 200);
    put_around_a_rule_that_is_dated_ahead(&site);
    ["before", "after"].iter().for_each(|name| tag(&site, "tmp", name));
    assert_the_rule_spares_only(&site, "tmp/before\n");
}

/// As release 0.6.0 restored a file that was dated ahead.
fn store_dated(site: &Cluster, names: &[&str], modified_unix_ms: u64) {
    let (value, whole) = (oncekv_types::Value::new("keep".into()), Span::prefix(Key::new(Space::User, "")));
    let mut rows = Records::of(&Change::Stage);
    for (serial, name) in (1..).zip(names) {
        let (version, content) = (Version { boot: BootId(7), serial }, Some(Content::whole(value.clone())));
        let row = Some(Row { version, first_version: version, size_bytes: 4, modified_unix_ms, ..Row::default() });
        let stage = Stage { ticket: Stamp(u64::MAX), round: 1, order: None, row, content, guard: None };
        rows.push(&(Key::user(name).unwrap(), &stage), stage.content.as_ref());
    }
    let install = Records::of(&Change::Install(Install::new(whole, Point::NOW, Installing::UpTo(1)).into()));
    for body in [rows, install].map(bytes::Bytes::from) {
        assert_eq!(crate::http::exchange(site.port, "POST", "/v1/copy/write", &[], &body).status, 200);
    }
}

fn set_a_rule_with_an_early_date(site: &Cluster) {
    rule(site, "set tmp/ --expire 1h");
    let mut settings = crate::locks::settings_of(site.node(1), "");
    settings["rules"]["tmp/"]["rule"]["expire"]["since_unix_ms"] = 1_000_000_000_000u64.into();
    crate::locks::replace_settings(site.node(1), &settings);
}

/// The value's date lay ahead when the rule was set, and has come since. The target's own rule takes the other's serial away.
fn restore_a_spared_value_among_other_rules(overwritten: Option<&str>) {
    let [source, target] = sites();
    store_dated(&source, &["tmp/spared"], 1_100_000_000_000);
    set_a_rule_with_an_early_date(&source);
    rule(&target, "set own/ --expire 1h");
    let restore = format!("restore {} --overwrite", back_up(&source, "1.tar"));
    target.run(&restore).text();
    if let Some(value) = overwritten {
        put(&target, "tmp/spared", value);
        target.run(&restore).text();
    }
    for site in [source, target] {
        assert_eq!(site.run("get tmp/spared").text(), "keep");
        assert_the_rule_spares_only(&site, "tmp/spared\n");
    }
}

#[test]
fn a_rule_that_is_restored_among_others_spares_a_value_whose_later_date_has_come() {
    restore_a_spared_value_among_other_rules(None);
}

#[test]
fn a_rule_that_is_restored_among_others_spares_a_value_whose_later_date_has_come_and_that_overwrites_another() {
    restore_a_spared_value_among_other_rules(Some("a mistake"));
}

#[test]
fn a_rule_spares_an_earlier_value_that_is_dated_ahead_also_once_it_is_tagged_or_restored() {
    let [site, empty, with_rules] = sites();
    assert_eq!(site.node(1).s3(Node::OPEN, "PUT", "/tmp", &[], b"").status, 200);
    store_dated(&site, &["tmp/restored", "tmp/tagged"], 32_000_000_000_000);
    set_a_rule_with_an_early_date(&site);
    let archive = back_up(&site, "1.tar");
    tag(&site, "tmp", "tagged");
    let tagged = || site.node(1).get("/v1/scan?prefix=tmp/tagged&modified_given=true").lines().remove(0);
    assert!(tagged()["modified"].as_str() > Some("2900") && tagged()["rule_serial"].is_null(), "{}", tagged());
    rule(&with_rules, "set own/ --expire 1h");
    with_rules.run(&format!("restore {archive}")).text();
    empty.run(&format!("restore {archive}")).text();
    for site in [&site, &empty, &with_rules] {
        put(site, "tmp/restored", "a mistake");
        site.run(&format!("restore {archive} --prefix tmp/restored --overwrite")).text();
        assert_the_rule_spares_only(site, "tmp/restored\ntmp/tagged\n");
    }
}

#[test]
fn a_rule_that_is_dated_ahead_and_restored_without_its_serial_expires_what_is_written_after_it() {
    let ((relay, source), [restored]) = (Relay::with_cluster(), sites());
    put_around_a_rule_that_is_dated_ahead(&source);
    // As a cluster in format 6 gives them.
    let mut registries = source.node(1).get("/v1/registries").json();
    registries["serial_floor"].take();
    relay.set(move |line| match line.contains("/v1/registries") {
        true => Verdict::Answer(200, registries.clone()),
        false => Verdict::Pass,
    });
    let restore = format!("restore --standby {}", back_up(&source, "1.tar"));
    (0..2).for_each(|_| _ = restored.run(&restore).text());
    assert!(
        crate::locks::settings_of(restored.node(1), "")["rules"]["tmp/"]["rule"]["expire"]["since_serial"].is_null()
    );
    restored.run(&format!("mirror '' --to http://127.0.0.1:{} --promote", restored.node(1).port)).text();
    assert_the_rule_spares_only(&restored, "tmp/before\n");
}

#[test]
fn a_restore_among_other_keys_loses_no_versioning_unsaid_if_a_client_makes_its_bucket_meanwhile() {
    let ([source], (relay, cluster)) = (sites(), Relay::with_cluster());
    make_versioned_bucket(&source);
    put(&cluster, "own", "1");
    let (node, restore) = (cluster.node(1), format!("restore {}", back_up(&source, "1.tar")));
    crate::mirror::before_next(&relay, "PUT /v1/registries", move || {
        assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
        Verdict::Pass
    });
    let ran = cluster.run(&restore);
    assert!(is_versioned(&cluster) || !ran.ok, "it has succeeded, and the bucket keeps no versions");
    cluster.run(&restore).text();
    assert!(is_versioned(&cluster));
}

#[test]
fn a_restore_of_a_prefix_sets_no_rule_whatever_wider_ones_say_and_however_they_change() {
    let [source, target] = sites();
    rule(&source, "set --all --expire 9d");
    put(&source, "docs/a", "1");
    let restore = format!("restore {} --prefix docs/", back_up(&source, "1.tar"));
    rule(&target, "set --all --expire 3d");
    target.run(&format!("{restore} --standby")).text();
    rule(&target, "set --all --history");
    let before = rules(&target)[""].take();
    target.run(&format!("{restore} --standby")).text();
    target.run(&format!("mirror docs/ --to {} --promote", target.endpoint())).text();
    target.run(&format!("{restore} --into other/")).text();
    assert_eq!(rules(&target), json!({ "": before }));
}
