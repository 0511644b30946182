//! `mirror`, between two clusters.

mod cuts;
mod divergence;
mod drills;
mod failures;
mod rules;
mod settings;
mod switches;
mod versions;

use crate::{
    backup_changes::{put, remove},
    deltas::words,
    dev::Served,
    harness::{Cluster, Ran, awkward_keys, until},
    http::{Node, kv},
    relay::{Relay, Verdict},
};
use oncekv_service::{Request, Response};
use oncekv_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    fs::{self, File},
    process::Child,
    sync::Mutex,
};

fn sites<const N: usize>() -> [Cluster; N] {
    [(); N].map(|()| Cluster::start("--nodes 1"))
}

fn line(to: &Cluster, options: &str) -> String {
    format!("mirror '' --to {} --json {options}", to.endpoint())
}

pub fn mirror(from: &Cluster, to: &Cluster, options: &str) -> Ran {
    from.run(&line(to, options))
}

/// Each of these must succeed.
fn mirror_each(from: &Cluster, to: &Cluster, options: &[&str]) {
    options.iter().for_each(|options| _ = mirror(from, to, options).text());
}

pub fn save_each(source: &Cluster, target: &Cluster, keys: &str, texts: &[&str]) {
    for text in texts {
        put(source, keys, text);
        mirror(source, target, "--once").text();
    }
}

/// Each version's record, with its id, place and attributes, and its value's checksum.
fn everything(cluster: &Cluster) -> Vec<(Value, u64)> {
    let scan = cluster.node(1).get("/v1/scan?versions=true&values=true&attributes=true").body;
    let (mut rest, mut rows) = (&scan[..], Vec::new());
    loop {
        let (line, after) = rest.split_at(memchr::memchr(b'\n', rest).unwrap() + 1);
        let mut record: Value = serde_json::from_slice(line).unwrap();
        let Some(size) = record["size"].as_u64().map(|size| size as usize) else { return rows };
        // A copy may know of more values with one date than its source does. And a record with no id has the null one.
        let null = format!("{}{}", oncekv_api::NULL_ID, record["version"].as_str().unwrap());
        record.as_object_mut().unwrap().retain(|name, field| name != "modified_shared" && *field != *null);
        rows.push((record, oncekv_types::checksum(&after[..size])));
        rest = &after[size + 1..];
    }
}

fn rules(site: &Cluster) -> Value {
    site.node(1).get("/v1/rules").json()["rules"].take()
}

#[track_caller]
fn assert_equal(one: &Cluster, other: &Cluster) {
    assert_eq!(rules(one), rules(other));
    let [one, other] = [one, other].map(everything);
    one.iter().zip(&other).for_each(|(one, other)| assert_eq!(one, other));
    assert_eq!(one.len(), other.len());
}

fn is_locked(site: &Cluster) -> bool {
    let answer = site.node(1).send("PUT", &kv("probe"), &[("If-Match", "\"v1.1\"")], b"");
    assert!([409, 412].contains(&answer.status), "{}", answer.text());
    answer.status == 409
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

fn last_report(cluster: &Cluster, log: &str) -> Value {
    cluster.read(log).lines().rev().find_map(|line| serde_json::from_str(line).ok()).unwrap_or_default()
}

/// It has caught up once.
fn follow(source: &Cluster, target: &Cluster) -> Running {
    let running = Running::start(source, target, "mirror.log");
    until("the mirror has caught up", || last_report(source, "mirror.log")["lag_seconds"].is_number());
    running
}

/// Has the next request with these words in its first line wait for `meanwhile`.
pub fn before_next(relay: &Relay, words: &'static str, meanwhile: impl FnOnce() -> Verdict + Send + 'static) {
    let first = Mutex::new(Some(meanwhile));
    relay.set(move |line| {
        let meanwhile = first.lock().unwrap().take_if(|_| line.contains(words));
        meanwhile.map_or(Verdict::Pass, |run| run())
    });
}

pub fn fill_several_ranges(source: &Cluster, prefix: &str) {
    source.run(&format!("bench --size 40KB --load 8MB --steady 0 --prefix {prefix} --keep")).text();
    source.until_status("there are several ranges", |status| status["ranges"].as_u64() > Some(4));
}

pub fn maintain(cluster: &Cluster, request: Request) -> crate::http::Answer {
    cluster.node(1).send("POST", "/v1/maintenance", &[], &serde_json::to_vec(&request).unwrap())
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
    let node = NodeId::of("n1");
    until("it answers", || !cluster.run("status --json").out.is_empty());
    let replicas = serde_json::from_slice(&maintain(cluster, Request::Replicas { node }).body);
    let Ok(Response::Replicas(replicas)) = replicas else { panic!("{replicas:?}") };
    for range in replicas.into_iter().map(|replica| replica.range) {
        let force = || Request::ForceRange { node, range: range.clone(), survivors: Some(vec![node]) };
        until("a range is forced", || maintain(cluster, force()).status == 200);
    }
    until("it serves", || cluster.run("ls").ok);
    survivor
}

/// Whether each version of each key is the null one, and the first version of those that aren't.
pub fn ids(site: &Cluster, query: &str) -> Vec<Option<String>> {
    let scan = site.node(1).get(&format!("/v1/scan?modified_given=true&{query}"));
    let records = scan.text().lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let id = |record: Value| record["id"].as_str().filter(|id| !id.starts_with(oncekv_api::NULL_ID)).map(String::from);
    records.filter(|record| record["key"].is_string()).map(id).collect()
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
fn a_target_refuses_clients_writes_and_changes_of_rules_until_it_is_promoted() {
    let [source, target] = sites();
    put(&source, "a", "first");
    mirror(&source, &target, "--once").text();
    for command in ["put b", "put --append a", "rm a", "mv a b", "rule set a --expire 1s"] {
        target.pipe(b"own", command).fails_with("write at its source");
    }
    assert_equal(&source, &target);
    assert!(target.run("status").text().contains("s behind its source"));
    assert_eq!(mirror(&source, &target, "--promote").json()["is_whole"], true);
    put(&target, "a b", "own");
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
fn a_date_whose_milliseconds_would_mark_it_as_shared_in_format_4_stays_unshared() {
    let [source, target] = sites();
    let (node, mut numbers) = (source.node(1), 0..);
    until("a put has such a date", || {
        numbers.by_ref().take(300).for_each(|number: u32| _ = node.put(&number.to_string(), ""));
        source.run("ls --json").text().contains(".999Z")
    });
    mirror(&source, &target, "--once").text();
    assert_eq!(source.node(1).get("/v1/scan?values=true&attributes=true").text().matches("shared").count(), 0);
    assert_equal(&source, &target);
    assert!(!target.node(1).get("/v1/scan?values=true&attributes=true").text().contains("shared"));
}

#[test]
fn a_target_has_one_source() {
    let [source, target, other] = sites();
    put(&source, "a", "first");
    mirror(&source, &source, "").fails_with("the same cluster");
    mirror(&source, &target, "--status").fails_with("never been mirrored");
    mirror(&source, &target, "--promote").fails_with("no copy");
    mirror(&source, &target, "--once").text();
    mirror(&other, &target, "").fails_with("a copy of something else");
    mirror(&target, &source, "--once --overwrite --yes").fails_with("the source is a copy of the target");
    source.run(&line(&target, "").replace("''", "a/")).fails_with("a longer or a shorter prefix");
    assert!(mirror(&source, &target, "--status").json()["lag_seconds"].is_number() && !is_locked(&source));
}

#[test]
fn a_target_can_be_the_source_of_a_third_site() {
    let [first, second, third] = sites();
    first.run("rule set --all --history").text();
    for text in ["1", "2"] {
        put(&first, "a b", text);
        crate::versions::destroy(&first, "a", usize::from(text == "2"));
        put(&first, "a", "again");
        [(&first, &second), (&second, &third)].iter().for_each(|(from, to)| _ = mirror(from, to, "--once").text());
        assert_equal(&first, &third);
    }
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
    source.run(&format!("rule set ada/ --history {admin}")).text();
    for value in [b"kept", b"gone"] {
        source.pipe(value, &format!("put ada/k {admin}")).text();
        run("ada/", "owner").text();
    }
    let before = ids(&target);
    source.run(&format!("rm ada/k --version {} {admin}", before[0])).text();
    run("ada/", "read-write").fails_with("owner");
    assert_eq!(ids(&target), before, "a read-write key destroys no version");
    run("ada/", "owner").text();
    assert_eq!(ids(&target), ids(&source));
}
