//! A standby is always just one backup, and loses nothing else unasked.

use crate::{
    backup_changes::{put, remove},
    copied_rules::{bucket, tag},
    harness::{Cluster, Ran, until},
    http::kv,
    mirror::{lose_writes, mirror, values},
    relay::Relay,
    restored_histories::{back_up, kill_after, sites},
    versions::{destroy, history},
};
use serde_json::Value;

/// Makes a backup, whose name is the first word, and gives the standby that alone.
pub fn follow(source: &Cluster, standby: &Cluster, words: &str) -> Ran {
    standby.run(&format!("restore --standby {} --json", back_up(source, words)))
}

fn promote(standby: &Cluster) {
    standby.run(&format!("mirror '' --to {} --promote", standby.endpoint())).text();
}

/// All that a scan shows of the site's versions, their values, and its rules.
pub fn rows(site: &Cluster) -> (Vec<Value>, Vec<String>, Value) {
    let mut lines = site.node(1).get("/v1/scan?versions=true&modified_given=true&attributes=true").lines();
    lines.pop();
    for line in &mut lines {
        line.as_object_mut().unwrap().retain(|name, _| !["modified_given", "mirrored", "moved"].contains(&&**name));
    }
    (lines, history(&site.node(1), ""), site.node(1).get("/v1/rules").json()["rules"].take())
}

#[test]
fn a_standby_has_the_rows_and_rules_of_each_backup_and_takes_writes_once_it_is_promoted() {
    let [source, standby] = sites();
    let keys = "all current marker null old old\0";
    put(&source, keys, "0");
    follow(&source, &standby, "1.tar").text();
    source.run("rule set --all --history --expire 9d").text();
    ["1", "2"].iter().for_each(|value| put(&source, keys, value));
    remove(&source, "marker");
    assert!(follow(&source, &standby, "2.tar --since 1.tar").json()["destroyed"].is_null());
    assert_eq!(rows(&standby), rows(&source));

    for (key, place) in [("all", 0), ("all", 0), ("all", 0), ("current", 0), ("marker", 0), ("null", 2), ("old", 1)] {
        destroy(&source, key, place);
    }
    source.run("rule set marker").text();
    remove(&source, "marker");
    assert_eq!(follow(&source, &standby, "3/ --since 2.tar --part-size 1B").json()["destroyed"], 7);
    assert_eq!(rows(&standby), rows(&source));

    standby.run("rm old").fails_with("write at its source");
    standby.run(&format!("restore {}", source.path("3/").display())).fails_with("give --standby");
    standby.run(&format!("restore {} --into new/", source.path("1.tar").display())).fails_with("is a copy");
    promote(&standby);
    put(&standby, "old", "3");
    assert_eq!(history(&standby.node(1), "prefix=old&end=old%00"), ["old=3", "old=2", "old=0"]);
    follow(&source, &standby, "4.tar --since 3/").fails_with("name the whole chain");
    standby.run("verify").text();
}

#[test]
fn a_standby_that_is_killed_at_any_request_is_promoted_as_one_backup_or_the_other() {
    let ([source], (relay, standby)) = (sites(), Relay::with_cluster());
    source.run("rule set --all --history").text();
    put(&source, "a b c", "0");
    follow(&source, &standby, "0.tar").text();
    for day in 1.. {
        let (before, text) = (rows(&source), day.to_string());
        source.run("mv a d --force").text();
        put(&source, "a b", &text);
        destroy(&source, "b", 1);
        let line = format!("restore --standby {}", back_up(&source, &format!("{day}.tar --since {}.tar", day - 1)));
        let has_ended = kill_after(&relay, &standby, &line, day);
        if day % 2 == 0 {
            promote(&standby);
            assert!([before, rows(&source)].contains(&rows(&standby)), "after {day} requests");
        }
        standby.run(&line).text();
        assert_eq!(rows(&standby), rows(&source));
        if has_ended {
            break;
        }
    }
}

#[test]
fn a_standby_expires_nothing_and_so_still_has_the_keys_of_a_rule_that_was_lengthened() {
    let [source, standby] = sites();
    source.run("rule set trash/ --expire 30d").text();
    put(&source, "trash/a", "1");
    source.run("rule set trash/ --expire 5s").text();
    assert!(source.node(1).send("PUT", &kv("own"), &[("oncekv-expires", "7s")], b"1").status < 300);
    let monday = back_up(&source, "1.tar");
    source.run("rule set trash/ --expire 30d").text();
    standby.run(&format!("restore --standby {monday}")).text();
    until("the last has expired at the source", || values(&source, ["own"]) == ["-"]);
    assert_eq!(values(&standby, ["own", "trash/a"]), ["1", "1"]);
    follow(&source, &standby, "2.tar --since 1.tar").text();
    assert_eq!(rows(&standby), rows(&source));
}

#[test]
fn a_standby_takes_no_sibling_of_its_backup_and_another_chain_only_once_its_own_values_are_given_up() {
    let [source, standby] = sites();
    follow(&source, &standby, "1.tar").text();
    put(&source, "a b", "1");
    follow(&source, &standby, "2.tar --since 1.tar").text();
    follow(&source, &standby, "3.tar").text();
    remove(&source, "a");
    follow(&source, &standby, "4.tar --since 1.tar").fails_with("name the whole chain");
    let ran = follow(&source, &standby, "5.tar");
    ran.fails_with("would lose 1 value");
    assert!(ran.err.contains(r#"of \"a\""#) && values(&standby, ["a"]) == ["1"], "{}", ran.err);
    standby.run(&format!("restore --standby --overwrite {}", source.path("5.tar").display())).text();
    assert_eq!(rows(&standby), rows(&source));
}

#[test]
fn a_standby_of_an_earlier_release_loses_what_its_clients_wrote_only_once_that_is_given_up() {
    let [source, standby] = sites();
    put(&source, "a b dated", "1");
    let monday = back_up(&source, "1.tar");
    // Release 0.6.0 restored a value with a put that gave its date.
    for line in source.node(1).get("/v1/scan").lines().iter().filter(|line| line["key"].is_string()) {
        let headers = [("oncekv-restore", "true"), ("oncekv-modified", line["modified"].as_str().unwrap())];
        assert_eq!(standby.node(1).send("PUT", &kv(line["key"].as_str().unwrap()), &headers, b"1").status, 200);
    }
    put(&source, "a", "2");
    let line = format!("restore --standby {monday} {}", back_up(&source, "2.tar --since 1.tar"));
    standby.run("rule set --all --history").text();
    put(&standby, "own", "1");
    remove(&standby, "own");
    // As a client of release 0.5.0 could, which left no mark.
    let headers = [("oncekv-restore", "true"), ("oncekv-modified", "2020-01-01T00:00:00Z")];
    assert_eq!(standby.node(1).send("PUT", &kv("dated"), &headers, b"own").status, 200);
    let before = rows(&standby);
    for options in ["", "--overwrite"] {
        let ran = standby.run(&format!("{line} {options}"));
        ran.fails_with("would lose 2 values");
        assert!(ran.err.contains(r#"of "own""#) && ran.err.contains(r#"of "dated""#), "{}", ran.err);
    }
    assert_eq!((rows(&standby), standby.run("status --json").json()["copies"].take()), (before, Value::Null));
    standby.run(&format!("{line} --overwrite --yes")).text();
    assert_eq!(rows(&standby), rows(&source));
}

#[test]
fn a_standby_that_has_been_through_recover_asks_for_the_whole_chain() {
    let ([source], standby) = (sites(), Cluster::start("--set repair.after=1s"));
    put(&source, "a", "1");
    follow(&source, &standby, "1.tar").text();
    let _survivor = lose_writes(&standby, || {});
    follow(&source, &standby, "2.tar --since 1.tar").fails_with("name the whole chain");
    standby
        .run(&format!("restore --standby {} {}", source.path("1.tar").display(), source.path("2.tar").display()))
        .text();
    assert_eq!(rows(&standby), rows(&source));
}

#[test]
fn a_backup_from_a_mirror_s_target_leaves_a_standby_all_its_versions() {
    let [east, west, standby] = sites();
    east.run("rule set --all --history").text();
    mirror(&east, &west, "--once").text();
    ["1", "2", "3"].iter().for_each(|value| put(&east, "a", value));
    follow(&east, &standby, "1.tar").text();
    mirror(&east, &west, "--once").text();
    let report = follow(&west, &standby, &format!("2.tar --since {}", east.path("1.tar").display())).json();
    assert_eq!((&report["destroyed"], rows(&standby)), (&Value::Null, rows(&east)));
}

#[test]
fn a_chain_and_a_standby_name_a_null_version_that_their_source_has_named_since_it_was_saved() {
    let [source, standby, fresh] = sites();
    let rule = |words: &str| _ = source.run(&format!("rule {words}")).text();
    for (value, before) in [("1", None), ("2", Some("set --all --history"))] {
        before.into_iter().for_each(rule);
        put(&source, "a", value);
    }
    follow(&source, &standby, "1.tar").text();
    for (value, before) in [("3", "remove --all"), ("4", "set --all --history")] {
        rule(before);
        put(&source, "a", value);
    }
    destroy(&source, "a", 1);
    follow(&source, &standby, "2.tar --since 1.tar").text();
    fresh
        .run(&format!("restore --standby {} {}", source.path("1.tar").display(), source.path("2.tar").display()))
        .text();
    assert!(!rows(&source).0[1]["id"].as_str().unwrap().starts_with("null"));
    assert_eq!([rows(&standby), rows(&fresh)], [rows(&source), rows(&source)]);
}

#[test]
fn a_standby_s_restore_fails_while_it_has_an_access_key_that_its_source_has_revoked() {
    let secrets = Cluster::unstarted();
    secrets.run("secrets . localhost").text();
    let admin = secrets.path("admin.key").display().to_string();
    let [source, standby] = [(); 2].map(|()| Cluster::start(&format!("--nodes 1 --set auth.admin_key={admin}")));
    let run = |site: &Cluster, line: &str| site.run(&format!("{line} --token-file {admin}"));
    let restore =
        |backup: &str| format!("restore --standby {}", back_up(&source, &format!("{backup} --token-file {admin}")));
    let create = |name| run(&source, &format!("key create {name} --role read-only --json")).json();
    let (keys, mut chain) = (["changes", "chain", "full", "old-note", "last"].map(create), restore("0.tar"));
    run(&standby, &chain).text();
    for (day, key) in (1..).zip(keys) {
        let ((id, _), name) = (key["token"].as_str().unwrap().split_once('.').unwrap(), &key["key"]["name"]);
        run(&source, &format!("key revoke {id}")).text();
        let since = if name == "full" { String::new() } else { format!("--since {}.tar", day - 1) };
        let alone = restore(&format!("{day}.tar {since}"));
        chain += alone.trim_start_matches("restore --standby");
        if name == "old-note" {
            let bearer = format!("Bearer {}", secrets.read("admin.key").trim());
            let send = |method, body: &[u8]| {
                standby.node(1).send(method, "/v1/last-restore", &[("Authorization", &bearer)], body)
            };
            let note = send("GET", b"").json();
            let of_release_5 = serde_json::json!({ "backup": note["backup"], "from": note["from"] });
            assert_eq!(send("PUT", of_release_5.to_string().as_bytes()).status, 204);
        }
        run(&standby, if name == "chain" { &chain } else { &alone }).fails_with(id);
        run(&standby, &alone).fails_with(id);
        run(&standby, &format!("key revoke {id}")).text();
        run(&standby, &alone).text();
    }
    create("live");
    run(&standby, &format!("{} --access-keys add", restore("live.tar"))).text();
    let [stranger] = sites();
    run(&standby, &format!("restore --standby {}", back_up(&stranger, "1.tar"))).text();
}

#[test]
fn the_date_of_a_value_that_never_arrived_holds_for_none_once_a_copy_is_promoted() {
    let [source, target, standby] = sites();
    put(&source, "a", "old");
    std::thread::sleep(std::time::Duration::from_secs(5));
    source.run(&format!("mirror '' --once --to {}", target.endpoint())).text();
    follow(&source, &standby, "1.tar").text();
    let date = || source.node(1).get("/v1/kv/a").header("last-modified").to_owned();
    let old = date();
    // A copied value doubts the next 15 s by itself.
    std::thread::sleep(std::time::Duration::from_secs(19));
    put(&source, "a", "new");
    let lost = date();
    for site in [&target, &standby] {
        promote(site);
        let status = |date: &str| site.node(1).send("GET", "/v1/kv/a", &[("if-unmodified-since", date)], b"").status;
        assert_eq!([status(&old), status(&lost)], [200, 412]);
    }
}

#[test]
fn a_standby_s_restore_names_tags_that_only_it_has_and_another_value_with_the_same_date() {
    let [source, standby] = sites();
    let unpack = |text: &str| {
        let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
        header.set_size(text.len() as u64);
        header.set_mtime(1_700_000_000);
        archive.append_data(&mut header, "docs/index", text.as_bytes()).unwrap();
        source.pipe(&archive.into_inner().unwrap(), "restore --overwrite").text();
    };
    bucket(&source, "PUT");
    unpack("one");
    let line = format!("restore --standby {}", back_up(&source, "1.tar"));
    standby.run(&line).text();
    promote(&standby);
    tag(&standby, "docs", "index");
    unpack("two");
    for site in [&standby, &source] {
        let before = rows(site);
        site.run(&line).fails_with("would lose 1 value");
        assert_eq!(rows(site), before);
    }
    unpack("one");
    source.run(&line).text();
}
