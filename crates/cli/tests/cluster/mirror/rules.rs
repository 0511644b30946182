//! A target has its source's rules and buckets, and follows none until it is promoted.

use super::*;
use crate::{copied_rules::bucket, restored_histories::at_each, versions::history};
use serde_json::json;
use std::{sync::mpsc, thread, time::Duration};

const SETTINGS: &str = "PUT /v1/copy/settings";

/// Sets it to this status, or else gets it.
pub fn versioning(site: &Cluster, status: Option<&str>) -> String {
    let body = status.map(|it| format!("<VersioningConfiguration><Status>{it}</Status></VersioningConfiguration>"));
    crate::copied_rules::versioning(site, body.as_deref())
}

#[test]
fn rules_follow_the_source_s_and_a_value_expires_at_the_target_after_a_switch() {
    let [source, target] = sites();
    for (method, prefix, rule) in
        [("PUT", "a/", r#"{"expire":"9d"}"#), ("PUT", "a/", r#"{"expire":"5d"}"#), ("DELETE", "a/", "")]
    {
        assert!(source.node(1).send(method, &format!("/v1/rules/{prefix}"), &[], rule.as_bytes()).status < 300);
        source.node(1).send("PUT", &kv("brief"), &[("Oncekv-Expires", "3s")], b"value");
        mirror(&source, &target, "--once").text();
        assert_eq!(rules(&target), rules(&source));
    }
    mirror(&source, &target, "--promote").text();
    until("it has expired", || values(&target, ["brief"]) == ["-"]);
}

#[test]
fn a_target_erases_nothing_by_a_rule_that_its_source_has_lengthened_meanwhile() {
    let [source, target] = sites();
    source.run("rule set --all --for 6s --expire 6s").text();
    ["1", "2"].iter().for_each(|text| put(&source, "a", text));
    mirror(&source, &target, "--once").text();
    source.run("rule set --all --for 9d --expire 9d").text();
    source.node(1).send("PUT", &kv("clock"), &[("Oncekv-Expires", "8s")], b"");
    until("the short rule would have taken them", || values(&source, ["clock"]) == ["-"]);
    assert_eq!(history(&target.node(1), ""), ["a=2", "a=1"]);
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn a_mirrored_rule_that_is_dated_ahead_expires_just_the_values_that_it_does_at_its_source() {
    let [source, target] = sites();
    put(&source, "tmp/before", "1");
    source.run("rule set tmp/ --expire 1h").text();
    // As it would be after a value from a leap of all clocks.
    let mut settings = crate::locks::settings_of(source.node(1), "");
    settings["rules"]["tmp/"]["rule"]["expire"]["since_unix_ms"] = 32_000_000_000_000u64.into();
    crate::locks::replace_settings(source.node(1), &settings);
    put(&source, "tmp/after", "1");
    mirror(&source, &target, "--once").text();
    mirror(&source, &target, "--promote").text();
    put(&target, "tmp/later", "1");
    target.run("rule set tmp/ --expire 1s").text();
    until("two have expired", || target.run("ls").text() == "tmp/before\n");
}

#[test]
fn no_value_shows_at_the_target_before_the_rule_that_was_set_before_it() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    put(&source, "a", "1");
    let _running = follow(&source, &target);
    before_next(&relay, SETTINGS, || (thread::sleep(Duration::from_secs(2)), Verdict::Pass).1);
    source.run("rule set --all --for 9d --expire 9d").text();
    put(&source, "a", "2");
    until("the second value has arrived", || values(&target, ["a"]) == ["2"]);
    assert_equal(&source, &target);
}

#[test]
fn once_ends_only_when_the_target_has_the_rules() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    source.run("rule set trash/ --expire 9d").text();
    let lost_race = || Verdict::Answer(412, json!({ "error": "condition_failed", "message": "" }));
    at_each(&relay, SETTINGS, move |number| if number < 5 { lost_race() } else { Verdict::Pass });
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn a_rule_that_was_taken_back_goes_at_the_target_though_a_mirror_died_as_it_wrote_that() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    mirror(&source, &target, "--once").text();
    source.run("rule set a/ --expire 5d").text();
    let (release, released) = mpsc::channel::<()>();
    before_next(&relay, SETTINGS, || Verdict::PauseAfter(0, Box::new(move || _ = released.recv())));
    let process = Running::start(&source, &target, "mirror.log");
    until("the rule has arrived", || rules(&target) == rules(&source));
    drop((process, release));
    source.run("rule remove a/").text();
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), json!({}));
}

#[test]
fn a_rule_that_was_held_up_does_not_reach_a_target_that_has_taken_over() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    let running = follow(&source, &target);
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    before_next(&relay, SETTINGS, move || {
        tell.send(()).unwrap();
        released.recv().unwrap_or(());
        Verdict::PauseAfter(1, Box::new(move || tell.send(()).unwrap()))
    });
    source.run("rule set uploads/ --expire 1s").text();
    until("the rule is on its way", || told.try_recv().is_ok());
    running.signal(Signal::STOP);
    mirror(&source, &target, "--promote").text();
    release.send(()).unwrap();
    until("it is answered", || told.try_recv().is_ok());
    assert_eq!(rules(&target), json!({}));
}

#[test]
fn a_delete_arrives_while_history_rules_keep_coming_and_going() {
    let [source, target] = sites();
    put(&source, "other", "1");
    let (_running, node) = (follow(&source, &target), source.node(1));
    let add_tenant = |number: usize| {
        assert_eq!(node.send("PUT", &format!("/v1/rules/t{number}/"), &[], br#"{"history":{}}"#).status, 200);
        put(&source, &format!("t{number}/a"), "1");
        thread::sleep(Duration::from_millis(100));
        node.send("DELETE", &format!("/v1/rules/t{}/", number / 2), &[], b"");
    };
    (0..10).for_each(add_tenant);
    remove(&source, "other");
    let is_there = || values(&target, ["other"]) == ["1"];
    (10..200).take_while(|_| is_there()).for_each(add_tenant);
    assert!(!is_there(), "the delete still waits");
}

#[test]
fn a_bucket_that_is_there_already_gets_the_source_s_versioning_and_goes_with_its_rules() {
    let [source, target] = sites();
    assert_eq!([&source, &target].map(|site| bucket(site, "PUT")), [200; 2]);
    versioning(&source, Some("Enabled"));
    ["docs/", "--all --for 1h --expire 1h"]
        .iter()
        .for_each(|words| _ = source.run(&format!("rule set {words}")).text());
    mirror(&source, &target, "--once").text();
    assert!(versioning(&target, None).contains("Enabled") && rules(&target) == rules(&source));
    assert_eq!([bucket(&source, "DELETE"), bucket(&source, "PUT")], [204, 200]);
    mirror_each(&source, &target, &["--once", "--promote"]);
    assert!(!versioning(&target, None).contains("Enabled"));
}

#[test]
fn a_prefix_inside_a_bucket_is_not_switched_until_the_target_s_bucket_has_the_same_versioning() {
    let [source, target] = sites();
    assert_eq!([&source, &target].map(|site| bucket(site, "PUT")), [200; 2]);
    versioning(&source, Some("Enabled"));
    let run = |options: &str| source.run(&format!("mirror docs/ada/ --to {} {options}", target.endpoint()));
    ["--once", "--switch"].iter().for_each(|option| run(option).fails_with("the versioning Enabled"));
    put(&source, "docs/ada/a", "the source still takes writes");
    run("--promote").fails_with("the versioning Enabled");
    versioning(&target, Some("Enabled"));
    run("--promote").text();
    put(&target, "docs/ada/a", "and now the target does");
}

#[test]
fn a_prefix_inside_a_versioned_bucket_can_be_promoted_though_its_source_s_never_had_versioning() {
    let [source, target] = sites();
    assert_eq!([&source, &target].map(|site| bucket(site, "PUT")), [200; 2]);
    versioning(&target, Some("Enabled"));
    for option in ["--once", "--promote"] {
        source.run(&format!("mirror docs/ada/ --to {} {option}", target.endpoint())).text();
    }
    put(&target, "docs/ada/a", "the target takes writes");
}

#[test]
fn a_prefix_that_is_promoted_keeps_the_rule_that_it_inherited_at_its_source() {
    let [source, target] = sites();
    source.run("rule set --all --history").text();
    target.run("rule set --all --expire 1s").text();
    ["1", "2"].iter().for_each(|text| put(&source, "docs/a other", text));
    for option in ["--once", "--promote"] {
        source.run(&format!("mirror docs/ --to {} {option}", target.endpoint())).text();
    }
    put(&target, "docs/a own", "3");
    until("the target's own rule has taken its key", || values(&target, ["own"]) == ["-"]);
    assert_eq!(history(&target.node(1), ""), ["docs/a=3", "docs/a=2", "docs/a=1"]);
}

#[test]
fn an_expiry_that_recover_may_have_revived_is_copied_only_once_it_is_confirmed() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    source.run("rule set trash/ --expire 1d").text();
    let _survivor = lose_writes(&source, || {});
    mirror(&source, &target, "--once").text();
    assert!(rules(&target)["trash/"]["expire"].is_null());
    mirror(&source, &target, "--switch").fails_with("rule confirm");
    assert!(!is_locked(&source));
    let promotion = mirror(&source, &target, "--promote");
    assert!(promotion.ok && promotion.err.contains("had not confirmed its rules"), "{}", promotion.err);
    source.run("rule confirm").text();
    mirror(&source, &target, "--once --resume").text();
    assert_eq!(rules(&target), rules(&source));
    assert_eq!(mirror(&source, &target, "--switch").json()["lacks_rules"], false);
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn an_owner_s_promotion_keeps_as_much_history_as_an_admin_s_rule_and_the_source_did() {
    let ([source], (target, admin)) = (sites(), Cluster::secured("--nodes 1"));
    let as_admin = |words: &str| target.run(&format!("{words} --token-file {admin}"));
    let made = as_admin("key create eve --role owner --prefix eve/ --json").json();
    source.write("owner.key", made["token"].as_str().unwrap());
    let run = |key: &str, options: &str| {
        source.run(&format!("mirror eve/ --to {} --to-token-file {key} {options}", target.endpoint()))
    };
    let kept = || {
        let shown = as_admin("rule show eve/a/b/key --json").json();
        shown["rules"].as_object().unwrap().values().next_back().map_or(json!(null), |rule| rule["history"].clone())
    };
    // The target's admin does the first, and the source's the second.
    for (own, theirs, key, history, is_lengthened) in [
        ("show", "set eve/a/ --history", "owner.key", json!({}), false),
        ("show", "remove eve/a/", "owner.key", json!(null), false),
        ("set eve/a/b/ --for 9d", "set eve/ --for 8d", "owner.key", json!({ "for": "9d" }), true),
        ("show", "set eve/ --for 30d", "owner.key", json!({ "for": "30d" }), false),
        ("show", "set eve/ --for 8d", "owner.key", json!({ "for": "30d" }), true),
        ("show", "set eve/ --every 1h --for 40d", "owner.key", json!({ "for": "40d" }), true),
        ("show", "set eve/ --for 8d", &*admin, json!({ "for": "8d" }), false),
        // The source would destroy none of the versions that it still has.
        ("set --all --for 9d", "remove eve/", "owner.key", json!({}), true),
    ] {
        as_admin(&format!("rule {own}")).text();
        source.run(&format!("rule {theirs}")).text();
        run("owner.key", "--once --resume").text();
        let ran = run(key, "--promote");
        assert_eq!((ran.ok, ran.err.contains("lengthened"), kept()), (true, is_lengthened, history), "{}", ran.err);
    }
    // As release 0.7.0 ends a switch, once it has locked the source.
    run("owner.key", "--once --resume").text();
    let headers = [("authorization", &*format!("Bearer {}", source.read("owner.key")))];
    assert_eq!(crate::http::exchange(target.port, "DELETE", "/v1/copy?prefix=eve/", &headers, b"").status, 204);
    assert_eq!(kept(), json!({}));
}

#[test]
fn an_owner_s_restore_of_a_shorter_history_rule_keeps_the_admin_s_and_leaves_no_lock() {
    let ([source], (target, admin)) = (sites(), Cluster::secured("--nodes 1"));
    let run = |words: &str, key: &str| target.run(&format!("{words} --token-file {key}"));
    let restore = |words, key| run(&format!("restore {}", crate::restored_histories::back_up(&source, words)), key);
    source.run("rule set eve/ --for 30d").text();
    put(&source, "eve/a", "1");
    restore("0.tar", &admin).text();
    target.write("owner.key", run("key create job --role owner --json", &admin).json()["token"].as_str().unwrap());
    source.run("rule set eve/ --for 7d").text();
    let ran = restore("1.tar --since 0.tar", "owner.key");
    assert!(ran.ok && ran.err.contains("lengthened"), "{}", ran.err);
    assert_eq!(run("rule show --json", &admin).json()["rules"]["eve/"]["history"], json!({ "for": "30d" }));
    run("mv eve/a eve/b", "owner.key").text();
}

#[test]
fn opposite_mirrors_leave_the_rules_alone_until_a_value_comes_from_under_a_rule_that_they_have_missed() {
    let [east, west] = sites();
    let floor = |site: &Cluster| crate::locks::settings_of(site.node(1), "")["serial_floor"].as_u64().unwrap();
    let start = |prefix, from: &Cluster, to: &Cluster| {
        let mut command = from.command(&format!("mirror {prefix} --to {}", to.endpoint()));
        Running(command.stdout(File::create(from.path("mirror.log")).unwrap()).spawn().unwrap())
    };
    let pass = |text: &str| {
        for (key, from, to) in [("east/k", &east, &west), ("west/k", &west, &east)] {
            put(from, key, text);
            until("it has arrived", || values(to, [key]) == [text]);
        }
    };
    let running = [start("east/", &east, &west), start("west/", &west, &east)];
    ["1", "2"].into_iter().for_each(pass);
    let before = [&east, &west].map(floor);
    ["3", "4"].into_iter().for_each(pass);
    assert_eq!([&east, &west].map(floor), before);

    running[0].signal(Signal::STOP);
    east.run("rule set east/ --expire 9d").text();
    put(&east, "east/late", "1");
    east.run("rule remove east/").text();
    running[0].signal(Signal::CONT);
    until("it has arrived", || values(&west, ["east/late"]) == ["1"]);
    let serial = west.node(1).get("/v1/scan?prefix=east/late&modified_given=true").lines()[0]["rule_serial"].as_u64();
    assert!(floor(&west) >= serial.unwrap());
}

#[test]
fn a_full_target_with_many_rules_is_promoted() {
    let ([source], target) = (sites(), Cluster::start("--nodes 1 --set storage.capacity=64MiB"));
    let name = || String::from_iter((0..60).map(|_| format!("{:016x}", rand::random::<u64>())));
    (0..32).for_each(|_| _ = source.run(&format!("rule set docs/{} --history", name())).text());
    put(&source, "docs/a", "1");
    let run = |option| source.run(&format!("mirror docs/ --to {} {option}", target.endpoint()));
    run("--once").text();
    for size in [1 << 20, 1 << 16, 1 << 12] {
        let value = || Vec::from_iter((0..size / 8).flat_map(|_| rand::random::<u64>().to_le_bytes()));
        while target.node(1).send("PUT", &kv(&name()[..16]), &[], &value()).status != 507 {}
    }
    run("--promote").text();
    remove(&target, "docs/a");
}
