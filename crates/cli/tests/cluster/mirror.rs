//! `mirror`, between two clusters.

use crate::{
    backup_changes::{put, remove},
    deltas::words,
    dev::Served,
    harness::{Cluster, Ran, awkward_keys, until},
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use oncekv_api::mirror::{Content, Notes, Part, WriteNote};
use oncekv_service::{Request, Response};
use oncekv_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs::{self, File},
    process::Child,
    sync::{Mutex, mpsc},
};

fn sites() -> [Cluster; 2] {
    [(); 2].map(|()| Cluster::start("--nodes 1"))
}

fn line(to: &Cluster, options: &str) -> String {
    format!("mirror '' --to {} --json {options}", to.endpoint())
}

pub fn mirror(from: &Cluster, to: &Cluster, options: &str) -> Ran {
    from.run(&line(to, options))
}

/// Each key's record, with its version and attributes, and its value.
fn everything(cluster: &Cluster) -> Vec<u8> {
    let mut body = cluster.run("ls --json").out;
    let scan = cluster.node(1).get("/v1/scan?values=true&attributes=true").body;
    body.extend(&scan[..memchr::memmem::rfind(&scan, b"{\"done\"").unwrap()]);
    body
}

#[track_caller]
fn assert_equal(one: &Cluster, other: &Cluster) {
    assert_eq!(one.run("ls --json").text(), other.run("ls --json").text());
    assert!(everything(one) == everything(other));
}

pub fn values<const N: usize>(cluster: &Cluster, keys: [&str; N]) -> [String; N] {
    keys.map(|key| {
        Some(cluster.node(1).get(&kv(key))).filter(|it| it.status == 200).map_or("-".into(), |it| it.text().into())
    })
}

/// It is killed when dropped.
pub struct Running(pub Child);

impl Running {
    pub fn start(from: &Cluster, to: &Cluster, log: &str) -> Self {
        let [out, err] = [log, "mirror.err"].map(|name| File::create(from.path(name)).unwrap());
        Self(from.command(&line(to, "")).stdout(out).stderr(err).spawn().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _it_may_have_ended = (self.0.kill(), self.0.wait());
    }
}

/// The API's description leaves this route out.
fn notes_route(site: &Cluster) -> (ureq::Agent, String) {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    (agent, format!("http://127.0.0.1:{}/v1/mirror?prefix=", site.port))
}

fn notes(site: &Cluster) -> Notes {
    let (agent, url) = notes_route(site);
    serde_json::from_reader(agent.get(&url).call().unwrap().into_body().into_reader()).unwrap()
}

fn write_note(site: &Cluster, write: WriteNote) {
    let (agent, url) = notes_route(site);
    agent.put(&url).send(&serde_json::to_vec(&write).unwrap()[..]).unwrap();
}

fn last_report(cluster: &Cluster, log: &str) -> Value {
    cluster.read(log).lines().rev().find_map(|line| serde_json::from_str(line).ok()).unwrap_or_default()
}

#[test]
fn a_mirror_keeps_versions_dates_attributes_large_values_and_buckets() {
    let [source, target] = sites();
    let (node, headers) = (source.node(1), [("Content-Type", "a/b"), ("Oncekv-Attributes", "owner=%C3%A9")]);
    awkward_keys().iter().for_each(|key| drop(node.send("PUT", &kv(key), &headers, key.repeat(300).as_bytes())));
    ["/docs", "/gone"]
        .into_iter()
        .for_each(|bucket| assert_eq!(node.s3(Node::OPEN, "PUT", bucket, &[], b"").status, 200));
    let etag = node.s3(Node::OPEN, "PUT", "/docs/k", &[], b"through S3").header("etag").to_owned();
    let in_parts = [&1u64.to_be_bytes()[..], &2u64.to_be_bytes(), b"abc"].concat();
    assert_eq!(node.send("PUT", &kv("parts"), &[("Oncekv-Restore", "parts=2")], &in_parts).status, 200);
    node.put("large", words(2_300_000));
    let version = node.put("empty", "");
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
    assert_eq!(target.node(1).s3(Node::OPEN, "GET", "/docs/k", &[], b"").header("etag"), etag);

    remove(&source, "a large");
    source.run("mv parts moved").text();
    assert_eq!(node.s3(Node::OPEN, "DELETE", "/gone", &[], b"").status, 204);
    let report = mirror(&source, &target, "--once").json();
    assert_eq!([&report["keys"], &report["deleted"]], [1, 3]);
    assert_equal(&source, &target);
    assert_eq!(target.node(1).s3(Node::OPEN, "LIST", "/gone", &[], b"").status, 404);
    assert!(target.node(1).get("/metrics/cluster").text().contains("oncekv_mirror_lag_seconds{prefix=\"\"}"));

    mirror(&source, &target, "--promote").text();
    let save = || target.node(1).send("PUT", &kv("empty"), &[("If-Match", &version)], b"next").status;
    assert_eq!([save(), save()], [200, 412]);
    assert!(!target.node(1).get("/metrics/cluster").text().contains("oncekv_mirror"));
    target.run("verify").text();
}

#[test]
fn a_save_or_an_edit_of_a_draft_is_sent_without_its_base() {
    let [source, target] = sites();
    let mut draft = words(6000);
    let sent_bytes = || {
        let report = mirror(&source, &target, "--once").json();
        assert_equal(&source, &target);
        report["sent_bytes"].as_u64().unwrap() as usize
    };
    source.node(1).put("draft", &draft);
    assert!(sent_bytes() < draft.len() / 2);
    source.pipe(b" and more", "put --append draft").text();
    assert!(sent_bytes() < 400);
    draft.insert_str(20_000, "an edit");
    source.node(1).put("draft", &draft);
    assert!(sent_bytes() < 400);
    target.run("purge").text();
    source.pipe(b" and more", "put --append draft").text();
    assert!((400..draft.len() / 2).contains(&sent_bytes()));
}

#[test]
fn a_mirror_keeps_and_names_what_others_wrote_at_the_target_until_it_is_told_to_overwrite() {
    let [source, target] = sites();
    put(&target, "early", "own");
    put(&source, "a b c d early", "first");
    mirror(&source, &target, "--once").fails_with("early");
    put(&target, "a b only", "own");
    target.pipe(b" and own", "put --append c").text();
    remove(&target, "d");
    put(&source, "a c new", "second");
    remove(&source, "b");
    let ran = mirror(&source, &target, "--once");
    ran.fails_with("5 conflicting values");
    ran.fails_with("was missing at the target");
    assert_eq!(
        values(&target, ["a", "b", "c", "d", "only", "new"]),
        ["own", "own", "first and own", "first", "own", "second"]
    );
    remove(&target, "a");
    mirror(&source, &target, "--once").fails_with("4 conflicting values");
    mirror(&source, &target, "--once --overwrite").text();
    assert_eq!(source.run("ls --json").text(), target.run("ls --json").text());
}

#[test]
fn deletes_that_a_purge_has_made_the_source_forget_reach_the_target() {
    let [source, target] = sites();
    put(&source, "a b c", "first");
    mirror(&source, &target, "--once").text();
    put(&source, "a", "second");
    remove(&source, "b");
    source.run("purge").text();
    let report = mirror(&source, &target, "--once").json();
    assert_eq!([&report["keys"], &report["deleted"]], [1, 1]);
    assert_equal(&source, &target);
}

#[test]
fn rules_follow_the_source_s_and_a_value_expires_at_the_target_after_a_switch() {
    let [source, target] = sites();
    let rules = |site: &Cluster| site.node(1).get("/v1/rules").json();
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

/// Whether each version of each key is the null one, and the first version of those that aren't.
pub fn ids(site: &Cluster, query: &str) -> Vec<Option<String>> {
    let scan = site.node(1).get(&format!("/v1/scan?modified_given=true&{query}"));
    let records = scan.text().lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let id = |record: Value| record["id"].as_str().filter(|id| !id.starts_with(oncekv_api::NULL_ID)).map(String::from);
    records.filter(|record| record["key"].is_string()).map(id).collect()
}

#[test]
fn a_value_keeps_its_id_whatever_rule_the_target_has_when_it_arrives() {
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
fn a_restore_at_the_target_leaves_a_mirrored_value_alone() {
    let [source, target] = sites();
    source.run("rule set k --history").text();
    let [_, bad] = ["good", "bad"].map(|value| source.node(1).put("k", value));
    let backup = source.run("backup ''").out;
    source.run(&format!("rm k --version {}", bad.trim_matches('"'))).text();
    mirror(&source, &target, "--once").text();
    target.pipe(&backup, "restore --keep-existing").text();
    assert_eq!(values(&target, ["k"]), ["good"]);
}

#[test]
fn a_rule_that_only_the_target_has_keeps_each_former_value_under_an_id() {
    let [source, target] = sites();
    target.run("rule set k --history").text();
    let [first, second, _] = ["first", "second", "third"].map(|value| {
        let version = source.node(1).put("k", value);
        mirror(&source, &target, "--once").text();
        Some(version.trim_matches('"').to_owned())
    });
    assert_eq!(ids(&target, "versions=true"), [None, second, first]);
}

#[test]
fn a_rule_that_deletes_is_copied_only_once_the_target_has_no_value_of_its_own_there() {
    let [source, target] = sites();
    let rules = |site: &Cluster| site.node(1).get("/v1/rules").json();
    let none = rules(&target);
    source.run("rule set logs/ --expire 1s").text();
    put(&target, "logs/own", "own");
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    mirror(&source, &target, "--once").fails_with("waits until the conflicts are settled");
    assert_eq!((rules(&target), values(&target, ["logs/own"])), (none, ["own".into()]));
    remove(&target, "logs/own");
    put(&source, "logs/other", "copied");
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn no_key_at_the_target_falls_under_the_rule_of_a_shorter_prefix_too_early() {
    let (source, (relay, target)) = (Cluster::start("--nodes 1"), Relay::with_cluster());
    ["tmp/keep/", "tmp/ --expire 9d"].iter().for_each(|rule| _ = source.run(&format!("rule set {rule}")).text());
    let (node, (tell, told)) = (target.node(1), mpsc::channel());
    let rules = move || ["tmp/", "tmp/keep/"].map(|prefix| node.get(&format!("/v1/rules/{prefix}")).status);
    relay.set(move |line| {
        if line.contains("PUT /v1/mirror/records") {
            tell.send(rules()).unwrap();
        }
        Verdict::Pass
    });
    source.run(&format!("mirror '' --once --to {}", relay.url)).text();
    assert!(told.try_iter().any(|seen| seen == [404, 200]));
    put(&target, "tmp/keep/own", "own");
    source.run("rule remove tmp/keep/").text();
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    assert_eq!(rules(), [200, 200]);
}

#[test]
fn a_mirror_that_starts_while_its_source_is_down_waits_for_it() {
    let [mut source, target] = sites();
    put(&source, "a", "first");
    source.stop();
    let _running = Running::start(&source, &target, "mirror.log");
    until("it has given up on a request", || source.read("mirror.err").contains("the source"));
    source.try_start("--nodes 1").unwrap();
    until("the key arrives", || values(&target, ["a"]) == ["first"]);
}

/// Runs the commands in that section of the manual.
fn follow_manual(heading: &str, east: &Cluster, west: &Cluster) {
    let section = include_str!("../../../../docs/mirror.md").split_once(&format!("# {heading}\n")).unwrap().1;
    let commands =
        Vec::from_iter(section.split("\n## ").next().unwrap().lines().filter_map(|it| it.strip_prefix("oncekv ")));
    assert!(commands.len() > 2);
    for command in commands {
        let [east_url, west_url] = [east, west].map(|site| format!("http://127.0.0.1:{}", site.port));
        let command = command.split(" #").next().unwrap().replace("$EAST", &east_url).replace("$WEST", &west_url);
        let ends = command.contains("--once") || command.contains("--promote");
        east.run(&format!("{command} {}", if ends { "" } else { "--once" })).text();
    }
}

#[test]
fn the_manual_s_way_to_switch_and_to_switch_back_loses_nothing() {
    let [east, west] = sites();
    put(&east, "a b c d", "first");
    let mut running = Running::start(&east, &west, "mirror.log");
    until("the mirror has caught up", || last_report(&east, "mirror.log")["parts_comparing"] == 0);
    mirror(&west, &east, "").fails_with("the source is a mirror of the target");
    put(&east, "a", "last");
    follow_manual("Switching", &east, &west);
    assert!(running.0.wait().unwrap().success());
    assert_eq!(values(&west, ["a"]), ["last"]);
    mirror(&east, &west, "").fails_with("the source is a mirror of the target");

    put(&west, "a b e", "second");
    remove(&west, "c");
    follow_manual("Switching back", &east, &west);
    assert_eq!(values(&east, ["a", "b", "c", "d", "e"]), ["second", "second", "-", "first", "second"]);
    put(&east, "b d", "third");
    remove(&east, "e");
    let report = mirror(&east, &west, "--once").json();
    assert_eq!([&report["keys"], &report["deleted"]], [2, 1]);
    assert_eq!(east.run("ls --json").text(), west.run("ls --json").text());
}

#[test]
fn after_a_disaster_the_old_site_keeps_the_writes_that_never_left_it() {
    let [mut east, west] = sites();
    put(&east, "a b c", "first");
    mirror(&east, &west, "--once").text();
    put(&east, "a new", "stranded");
    east.stop();
    mirror(&east, &west, "--promote").text();
    put(&west, "a b", "second");
    east.try_start("--nodes 1").unwrap();
    mirror(&east, &west, "").fails_with("the target has taken over");
    mirror(&west, &east, "--once").fails_with("2 conflicting values");
    assert_eq!(values(&east, ["a", "b", "c", "new"]), ["stranded", "second", "first", "stranded"]);
    mirror(&west, &east, "--once --overwrite").text();
    assert_eq!(values(&east, ["a", "new"]), ["second", "-"]);
}

#[test]
fn after_a_disaster_a_delete_that_never_left_the_old_site_is_a_conflict() {
    let [east, west] = sites();
    put(&east, "agreed later other refused rewritten", "first");
    mirror(&east, &west, "--once").text();
    remove(&east, "agreed refused rewritten");
    mirror(&east, &west, "--promote").text();
    put(&west, "new rewritten", "second");
    mirror(&west, &east, "--once").fails_with("may have deleted it before the switch or never had it");
    // From now on, a key that is deleted at the target is copied again.
    remove(&east, "later");
    remove(&west, "agreed");
    mirror(&west, &east, "--once").fails_with("1 conflicting value");
    let keys = ["agreed", "later", "new", "refused", "rewritten"];
    assert_eq!(values(&east, keys), ["-", "first", "second", "-", "second"]);
    mirror(&west, &east, "--once --overwrite").text();
    remove(&east, "refused");
    mirror(&west, &east, "--once").text();
    assert_eq!(east.run("ls --json").text(), west.run("ls --json").text());
}

#[test]
fn a_delete_that_never_left_is_a_conflict_in_a_part_that_had_another() {
    let [east, west] = sites();
    put(&west, "a", "1");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&west, &east, option).text());
    put(&west, "b", "own");
    mirror(&east, &west, "--once").fails_with("1 conflicting value");
    remove(&east, "a");
    mirror(&east, &west, "--promote").text();
    mirror(&west, &east, "--once").fails_with("may have deleted it before the switch or never had it");
    assert_eq!(values(&east, ["a"]), ["-"]);
}

#[test]
fn a_delete_reaches_a_target_that_is_being_compared_once_more_after_an_upgrade() {
    let [east, west] = sites();
    put(&east, "a", "1");
    ["--once", "--promote"].iter().for_each(|option| _ = mirror(&east, &west, option).text());
    put(&west, "b", "1");
    mirror(&west, &east, "--once").text();
    // As release 0.5.0 leaves it.
    let notes = notes(&east);
    let (part, noted) = notes.spans()[0].1.unwrap();
    let content = Content::Part(Part { is_rechecked: false, ..part.clone() }.into());
    write_note(&east, WriteNote { content, replaces: Some(noted.version.clone()), plan: None, deletes: false });
    remove(&west, "b");
    mirror(&west, &east, "--once").text();
    assert_eq!(values(&east, ["a", "b"]), ["1", "-"]);
}

#[test]
fn a_target_has_one_source_and_a_drill_ends_with_resume() {
    let ([source, target], other) = (sites(), Cluster::start("--nodes 1"));
    put(&source, "a", "first");
    mirror(&source, &source, "").fails_with("the same cluster");
    mirror(&source, &target, "--status").fails_with("never been mirrored");
    mirror(&source, &target, "--once").text();
    mirror(&other, &target, "").fails_with("a mirror of another cluster");
    source.run(&line(&target, "").replace("''", "a/")).fails_with("a longer or a shorter prefix");
    mirror(&source, &target, "--promote").text();
    put(&target, "a b", "drill");
    mirror(&source, &target, "--once --resume --overwrite").text();
    assert_eq!(values(&target, ["a", "b"]), ["first", "-"]);
    assert_eq!(mirror(&source, &target, "--status").json()["conflicts"], 0);
}

/// A worker sends a new key to the target and freezes. That request arrives only after `meanwhile`.
fn late_write_is_refused(meanwhile: impl Fn(&Cluster, &Cluster)) {
    let (source, (relay, target)) = (Cluster::start("--nodes 1"), Relay::with_cluster());
    let running = Running::start(&source, &target, "mirror.log");
    until("the mirror has caught up", || last_report(&source, "mirror.log")["parts_comparing"] == 0);
    let ((tell, told), (release, released)) = (mpsc::channel(), mpsc::channel());
    before_next(&relay, "/mirror/write", move || {
        tell.send(()).unwrap();
        released.recv().unwrap()
    });
    put(&source, "late", "old");
    told.recv().unwrap();
    running.signal(Signal::STOP);
    meanwhile(&source, &target);
    let requests = || {
        target.node(1).get("/metrics").text().lines().filter(|it| it.contains("\"mirror_write\"")).collect::<String>()
    };
    let before = requests();
    release.send(Verdict::Pass).unwrap();
    until("the late request is answered", || requests() != before);
    assert_eq!(values(&target, ["late"]), ["-"]);
}

#[test]
fn a_stalled_worker_s_write_does_not_bring_back_a_key_that_its_successor_found_deleted() {
    late_write_is_refused(|source, target| {
        remove(source, "late");
        mirror(source, target, "--once").text();
    });
}

#[test]
fn a_stalled_worker_s_write_does_not_reach_a_target_that_has_taken_over() {
    late_write_is_refused(|source, target| _ = mirror(source, target, "--promote").text());
}

/// Has the next request with these words in its first line wait for `meanwhile`.
pub fn before_next(relay: &Relay, words: &'static str, meanwhile: impl FnOnce() -> Verdict + Send + 'static) {
    let first = Mutex::new(Some(meanwhile));
    relay.set(move |line| {
        let meanwhile = first.lock().unwrap().take_if(|_| line.contains(words));
        meanwhile.map_or(Verdict::Pass, |run| run())
    });
}

#[test]
fn a_rule_still_follows_the_source_s_after_a_mirror_died_as_it_wrote_that() {
    let (source, (relay, target)) = (Cluster::start("--nodes 1"), Relay::with_cluster());
    let rules = |site: &Cluster| site.node(1).get("/v1/rules").json();
    source.run("rule set a/ --expire 5d").text();
    let (release, released) = mpsc::channel::<()>();
    before_next(&relay, "PUT /v1/mirror/records", || Verdict::PauseAfter(0, Box::new(move || _ = released.recv())));
    let process = Running(source.command(&format!("mirror '' --to {}", relay.url)).spawn().unwrap());
    until("the rule has arrived", || rules(&target) == rules(&source));
    drop((process, release));
    source.run("rule set a/ --expire 9d").text();
    mirror(&source, &target, "--once").text();
    assert_eq!(rules(&target), rules(&source));
}

#[test]
fn a_key_that_is_deleted_after_a_first_copy_broke_off_is_deleted_at_the_target() {
    let (source, (relay, target)) = (Cluster::start("--nodes 1"), Relay::with_cluster());
    put(&source, "a b", "first");
    let node = source.node(1);
    before_next(&relay, "/mirror/write", move || {
        node.send("DELETE", &kv("a"), &[], b"");
        Verdict::CutAfter(1)
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(values(&target, ["a", "b"]), ["-", "first"]);
}

#[test]
fn a_key_that_is_deleted_between_its_listing_and_its_read_is_deleted_before_that_pass_counts_for_the_lag() {
    let ((relay, source), target) = (Relay::with_cluster(), Cluster::start("--nodes 1"));
    put(&source, "a", "first");
    mirror(&source, &target, "--once").text();
    put(&source, "a", "second");
    let ([from, to], (tell, told)) = ([&source, &target].map(|site| site.node(1)), mpsc::channel());
    let noted_as_current = move || {
        ureq::get(format!("http://127.0.0.1:{}/v1/mirror", to.port))
            .config()
            .proxy(None)
            .build()
            .call()
            .unwrap()
            .body_mut()
            .read_to_string()
            .unwrap()
            .split_once("\"current_unix_ms\":")
            .unwrap()
            .1
            .split(',')
            .next()
            .unwrap()
            .to_owned()
    };
    let read_in = Mutex::new(None);
    relay.set(move |line| {
        let mut read_in = read_in.lock().unwrap();
        if line.contains("/mirror/read") && read_in.replace(noted_as_current()).is_none() {
            from.send("DELETE", &kv("a"), &[], b"");
        } else if line.contains("since=") && read_in.as_ref().is_some_and(|pass| *pass != noted_as_current()) {
            tell.send(to.get(&kv("a")).status).unwrap();
        }
        Verdict::Pass
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(told.try_recv(), Ok(404));
}

pub fn fill_several_ranges(source: &Cluster, prefix: &str) {
    source.run(&format!("bench --size 40KB --load 8MB --steady 0 --prefix {prefix} --keep")).text();
    source.until_status("there are several ranges", |status| status["ranges"].as_u64() > Some(4));
}

#[test]
fn processes_share_the_parts_as_the_source_grows_and_take_over_from_one_that_dies() {
    let [source, target] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    mirror(&source, &target, "--once").text();
    fill_several_ranges(&source, "b/");
    let logs = ["one.log", "other.log"];
    let [one, _other] = logs.map(|log| Running::start(&source, &target, log));
    until("each has a part", || logs.iter().all(|log| last_report(&source, log)["own_parts"].as_u64() > Some(0)));
    drop(one);
    put(&source, "a z", "later");
    until("the sites are equal", || source.run("ls --json").text() == target.run("ls --json").text());
    assert_equal(&source, &target);
}

#[test]
fn a_date_whose_milliseconds_would_mark_it_as_shared_in_format_4_stays_unshared() {
    let [source, target] = sites();
    let (node, mut numbers) = (source.node(1), 0..);
    until("a put has such a date", || {
        numbers.by_ref().take(300).for_each(|number: u32| _ = node.put(&number.to_string(), ""));
        source.run("ls --json").text().contains(".999Z")
    });
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

#[test]
fn a_new_mirror_of_several_ranges_begins_with_several_parts() {
    let (source, target) = (Cluster::start("--nodes 1 --set range.max_size=1MiB"), Cluster::start("--nodes 1"));
    fill_several_ranges(&source, "b/");
    let ran = mirror(&source, &target, "--once");
    let first: Value = serde_json::from_str(ran.text().lines().next().unwrap()).unwrap();
    assert!(first["parts"].as_u64() > Some(1) && first["keys"] == 0, "{first}");
    assert_equal(&source, &target);
}

#[test]
fn a_split_that_has_noted_only_its_lower_half_makes_no_conflicts() {
    let [source, target] = [(); 2].map(|()| Cluster::start("--nodes 1 --set range.max_size=1MiB"));
    mirror(&source, &target, "--once").text();
    fill_several_ranges(&source, "b/");
    let process = Running::start(&source, &target, "log");
    until("a part has split", || notes(&target).spans().len() > 1);
    drop(process);
    mirror(&source, &target, "--once").text();
    let notes = notes(&target);
    let parts = Vec::from_iter(notes.spans().into_iter().filter_map(|(_, note)| note));
    let is_upper = |span| parts.iter().any(|(lower, _)| lower.upper.as_ref().is_some_and(|it| it.span == span));
    let &(upper, noted) = parts.iter().find(|(part, _)| is_upper(part.span.clone())).unwrap();
    let (content, replaces) = (Content::Part(upper.clone().into()), Some(noted.version.clone()));
    write_note(&target, WriteNote { content, replaces, plan: None, deletes: true });
    source.run("rm -r b/").text();
    mirror(&source, &target, "--once").text();
    assert_equal(&source, &target);
}

/// Its first node misses what happens `meanwhile`, and is then the only one left.
pub fn lose_writes(cluster: &Cluster, meanwhile: impl FnOnce()) -> Served {
    cluster.run("verify").text();
    cluster.kill(1);
    meanwhile();
    for node in [2, 3] {
        cluster.kill(node);
        fs::remove_dir_all(cluster.path(&format!("data/n{node}"))).unwrap();
    }
    let survivor = Served::start(cluster, 1);
    // These are the steps of `recover`, without its minute of waiting for the others.
    let maintain =
        |request: Request| cluster.node(1).send("POST", "/v1/maintenance", &[], &serde_json::to_vec(&request).unwrap());
    let node = NodeId::of("n1");
    until("it answers", || !cluster.run("status --json").out.is_empty());
    let replicas = serde_json::from_slice(&maintain(Request::Replicas { node }).body);
    let Ok(Response::Replicas(replicas)) = replicas else { panic!("{replicas:?}") };
    for range in replicas.into_iter().map(|replica| replica.range) {
        let force = || Request::ForceRange { node, range: range.clone(), survivors: Some(vec![node]) };
        until("a range is forced", || maintain(force()).status == 200);
    }
    until("it serves", || cluster.run("ls").ok);
    survivor
}

#[test]
fn what_recover_takes_from_the_source_stays_at_the_target() {
    let (source, target) = (Cluster::start("--set repair.after=1s"), Cluster::start("--nodes 1"));
    put(&source, "a b", "first");
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&source, || {
        let second = format!("--endpoint http://127.0.0.1:{}", source.node(2).port);
        ["a", "new"].into_iter().for_each(|key| _ = source.pipe(b"lost", &format!("put {key} {second}")).text());
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    assert_eq!(values(&source, ["a", "new"]), ["first", "-"]);
    put(&source, "b", "after");
    for _also_in_the_next_process in 0..2 {
        mirror(&source, &target, "--once").fails_with("2 conflicting values");
        assert_eq!(values(&target, ["a", "b", "new"]), ["lost", "after", "lost"]);
    }
    put(&source, "a new", "put back");
    mirror(&source, &target, "--once").text();
    assert_eq!(source.run("ls --json").text(), target.run("ls --json").text());
}

#[test]
fn a_rule_that_recover_brings_back_at_the_source_takes_no_last_copy_from_the_target() {
    let (source, target) = (Cluster::start("--set repair.after=1s"), Cluster::start("--nodes 1"));
    let rules = |site: &Cluster| site.node(1).get("/v1/rules").json();
    source.run("rule set new --expire 1s").text();
    let _survivor = lose_writes(&source, || {
        let second = format!("--endpoint http://127.0.0.1:{}", source.node(2).port);
        until("the rule is changed", || source.run(&format!("rule set new --expire 9d {second}")).ok);
        source.pipe(b"lost", &format!("put new {second}")).text();
        mirror(&source, &target, &format!("--once {second}")).text();
    });
    let before = rules(&target);
    mirror(&source, &target, "--once").fails_with("1 conflicting value");
    assert_ne!(rules(&source), before);
    assert_eq!((rules(&target), values(&target, ["new"])), (before, ["lost".into()]));
}

#[test]
fn what_recover_takes_from_the_target_is_copied_again() {
    let (source, target) = (Cluster::start("--nodes 1"), Cluster::start("--set repair.after=1s"));
    put(&source, "a b", "first");
    mirror(&source, &target, "--once").text();
    let _survivor = lose_writes(&target, || {
        put(&source, "a new", "second");
        remove(&source, "b");
        source.run(&format!("mirror '' --once --to http://127.0.0.1:{}", target.node(2).port)).text();
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(values(&target, ["a", "b", "new"]), ["second", "-", "second"]);
}

#[test]
fn each_site_has_its_own_authority_and_an_access_key_for_just_the_prefix() {
    let [mut source, mut target] = [(); 2].map(|()| Cluster::start("--nodes 1 --secure"));
    let admin = "--ca data/secrets/ca.crt --token-file data/secrets/admin.key";
    for site in [&mut source, &mut target] {
        site.scheme = "https";
        for role in ["read-only", "read-write", "owner"] {
            let key = site.run(&format!("key create {role} --role {role} --prefix ada/ --json {admin}")).json();
            site.write(role, key["token"].as_str().unwrap());
        }
    }
    ["ada/k", "zoe/k"].into_iter().for_each(|key| _ = source.pipe(b"private", &format!("put {key} {admin}")).text());
    let run = |prefix: &str, role: &str| {
        let (folder, own) = (target.path("").display().to_string(), "--ca data/secrets/ca.crt --token-file read-only");
        let to = format!("--to https://127.0.0.1:{} --to-ca {folder}data/secrets/ca.crt", target.port);
        source.run(&format!("mirror {prefix} --once {own} {to} --to-token-file {folder}{role}"))
    };
    run("ada/", "read-write").fails_with("owner");
    run("zoe/", "owner").fails_with("prefix");
    run("ada/", "owner").text();
    assert_eq!(target.run(&format!("ls {admin}")).text(), "ada/k\n");

    let ids = |site: &Cluster| {
        let listed = site.run(&format!("versions ada/k --json {admin}")).json();
        Vec::from_iter(
            listed["versions"].as_array().unwrap().iter().map(|it| it["version"].as_str().unwrap().to_owned()),
        )
    };
    [&source, &target].iter().for_each(|site| _ = site.run(&format!("rule set ada/ --history {admin}")).text());
    for value in [b"kept", b"gone"] {
        source.pipe(value, &format!("put ada/k {admin}")).text();
        run("ada/", "owner").text();
    }
    let before = ids(&target);
    source.run(&format!("rm ada/k --version {} {admin}", before[0])).text();
    run("ada/", "read-write").fails_with("owner");
    assert_eq!(ids(&target), before, "a read-write key destroys no version");
}
