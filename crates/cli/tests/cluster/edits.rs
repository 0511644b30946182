//! `PATCH`, through HTTP, the Rust client and the commands.

use crate::{
    harness::Cluster,
    http::{Answer, Node, kv},
};
use oncekv_client::{Client, Error};
use std::{collections::BTreeSet, fs, sync::Barrier, thread};

const EDITS: (&str, &str) = ("content-type", "application/vnd.oncekv.edits");
/// Of `hello, world!`.
const SHA256: &str = "sha-256=:aOZWslHmfoNYvvhIOrDVHGYZ8+ehqfDnWDjUH/No9yg=:";

fn patch(node: Node, key: &str, headers: &[(&str, &str)], body: &str) -> Answer {
    node.send("PATCH", &kv(key), &[&[EDITS], headers].concat(), body.as_bytes())
}

fn appending(text: &str) -> String {
    format!("end 0 {}\n{text}", text.len())
}

/// Gives the ETag.
fn put_in_parts(node: Node) -> String {
    let body = [&5u64.to_be_bytes()[..], &6u64.to_be_bytes(), b"hello there"].concat();
    let headers = [("oncekv-restore", "parts=2"), ("content-type", "text/plain")];
    node.send("PUT", &kv("k"), &headers, &body).header("etag").to_owned()
}

#[test]
fn edits_change_a_value_and_bad_ones_change_nothing() {
    let cluster = Cluster::start("");
    let [one, two, three] = [1, 2, 3].map(|node| cluster.node(node));
    assert_eq!(one.s3(Node::OPEN, "PUT", "/bucket", &[], b"").status, 200);
    let headers = [("content-type", "text/plain"), ("x-amz-meta-owner", "ada")];
    let put = one.s3(Node::OPEN, "PUT", "/bucket/k", &headers, b"hello there");
    let (key, first) = ("bucket/k", one.get(&kv("bucket/k")));
    let named = [("if-match", first.header("etag"))];

    let wrong_digest = [named[0], ("repr-digest", SHA256)];
    for (headers, body, status) in [
        (&named[..], "5 7 0\n", 400),
        (&named, "12 0 0\n", 400),
        (&named, "5 1 0\n2 1 0\n", 400),
        (&named, "0 3 0\n2 1 0\n", 400),
        (&named, "0 0 5\nabc", 400),
        (&named, "end 1 0\n", 400),
        (&wrong_digest, "0 1 1\nj", 400),
        (&[named[0], ("content-digest", SHA256)], "5 6 8\n, world!", 400),
        (&[named[0], ("oncekv-attributes", "a=b")], "0 1 1\nj", 400),
        (&[], "0 1 1\nj", 428),
        (&[], "end 0 1\naend 0 1\nb", 428),
        (&[("if-match", "\"v1.1\"")], "99 1 1\nj", 412),
    ] {
        assert_eq!(patch(two, key, headers, body).status, status, "{headers:?} {body:?}");
    }
    assert_eq!(two.send("PATCH", &kv(key), &named, b"0 1 1\nj").status, 415);
    assert_eq!(patch(two, "absent", &[], &appending("a")).status, 404);
    assert_eq!(patch(two, "absent", &named, "0 0 1\na").status, 412);
    assert_eq!(three.get(&kv(key)).header("etag"), first.header("etag"));

    let once = [named[0], ("repr-digest", SHA256), ("idempotency-key", "i")];
    let edited = patch(two, key, &once, "5 1 2\n, 6 5 5\nworldend 0 1\n!");
    assert_eq!(edited.status, 200, "{}", edited.text());
    let stale = patch(one, key, &named, "0 1 1\nj");
    assert_eq!((stale.status, stale.header("etag")), (412, edited.header("etag")));
    assert_eq!(patch(three, key, &[], &appending("?")).status, 200);
    assert_eq!(patch(one, key, &once, "5 1 2\n, 6 5 5\nworldend 0 1\n!").header("etag"), edited.header("etag"));
    assert_eq!(patch(one, key, &once, "0 1 1\nj").status, 422);

    let got = three.get(&kv(key));
    assert_eq!((got.text(), got.header("content-type")), ("hello, world!?", "text/plain"));
    assert_eq!(three.send("GET", &kv(key), &[("range", "bytes=7-11")], b"").text(), "world");
    assert!(two.get("/v1/scan?prefix=bucket/&values=true").text().contains("\nhello, world!?\n"));
    let object = two.s3(Node::OPEN, "GET", "/bucket/k", &[], b"");
    assert_eq!((object.text(), object.header("x-amz-meta-owner")), ("hello, world!?", "ada"));
    assert_ne!(object.header("etag"), put.header("etag"));

    // The limit holds for the old value and for the new one.
    one.put("full", vec![b'a'; 16 << 20]);
    one.put("large", vec![b'a'; (16 << 20) + 1]);
    assert_eq!(["full", "large"].map(|key| patch(two, key, &[], &appending("b")).status), [413, 413]);
    assert_eq!(patch(two, "full", &[("if-match", "*")], "9 2 2\nbc").status, 200);
    assert_eq!(three.send("GET", &kv("full"), &[("range", "bytes=8-11")], b"").text(), "abca");
}

#[test]
fn racing_appends_and_their_repeats_each_apply_once_and_outlast_a_restart() {
    let mut cluster = Cluster::start("");
    cluster.node(1).put("log", "");
    let line = |writer, number| format!("{writer} {number} {}\n", "x".repeat(300));
    let write = |writer: u16, node| {
        let send = |number| {
            let name = format!("{writer}-{number}");
            let answer =
                patch(cluster.node(node), "log", &[("idempotency-key", &name)], &appending(&line(writer, number)));
            assert_eq!(answer.status, 200, "{}", answer.text());
            answer.header("etag").to_owned()
        };
        Vec::from_iter((0..40).map(send))
    };
    let versions = thread::scope(|scope| {
        let pairs = (0..8).map(|writer| [writer % 3 + 1, 1].map(|node| scope.spawn(move || write(writer, node))));
        Vec::from_iter(Vec::from_iter(pairs).into_iter().map(|pair| pair.map(|thread| thread.join().unwrap())))
    });
    assert!(versions.iter().all(|[first, repeat]| first == repeat));
    assert_eq!(BTreeSet::from_iter(versions.iter().flatten().flatten()).len(), 8 * 40);
    cluster.pipe(b"last\n", "put --append log").text();
    cluster.pipe(b"last\n", "put --append absent").fails_with("no value");

    assert!(cluster.stop());
    cluster.try_start("").unwrap();
    let log = cluster.node(2).get(&kv("log"));
    assert_eq!((log.text().lines().count(), log.text().lines().last()), (8 * 40 + 1, Some("last")));
    for writer in 0..8 {
        let own = log.text().split_inclusive('\n').filter(|line| line.starts_with(&format!("{writer} ")));
        assert!(own.eq((0..40).map(|number| line(writer, number))));
    }
    cluster.run("verify").text();
}

#[test]
fn purge_erases_what_edits_removed_from_a_value_and_from_its_tail() {
    let cluster = Cluster::start("");
    let node = cluster.node(1);
    let mut value = vec![0; 50_000];
    rand::fill(&mut value[..]);
    let (in_value, in_tail) = (value[100..132].to_vec(), format!("{:032x}", rand::random::<u128>()));
    node.put("k", &value);
    cluster.until_status("all have the value", |status| status["health"] == "healthy");
    for body in [format!("100 32 32\n{in_tail}"), "100 32 0\n".into()] {
        assert_eq!(patch(node, "k", &[("if-match", "*")], &body).status, 200);
    }
    let holders = |mark: &[u8]| {
        let holds = |node| {
            let files = walkdir::WalkDir::new(cluster.path(&format!("data/n{node}"))).into_iter().flatten();
            files.flat_map(|file| fs::read(file.path())).any(|bytes| memchr::memmem::find(&bytes, mark).is_some())
        };
        (1..=3).filter(|&node| holds(node)).count()
    };
    assert!(holders(&in_value) >= 2 && holders(in_tail.as_bytes()) >= 2);
    let before = node.get(&kv("k"));

    cluster.run("purge --accept-bounds").text();
    assert_eq!([&in_value, in_tail.as_bytes()].map(holders), [0, 0]);
    let after = cluster.node(2).get(&kv("k"));
    assert!(after.body == [&value[..100], &value[132..]].concat() && after.header("etag") == before.header("etag"));
    assert_eq!(patch(node, "k", &[("if-match", before.header("etag"))], "0 1 0\n").status, 200);
    cluster.run("verify").text();
}

#[tokio::test]
async fn the_client_finds_the_edits_of_each_save() {
    let cluster = Cluster::start("--nodes 1");
    let client = Client::builder(&format!("http://127.0.0.1:{}", cluster.port)).build().unwrap();
    let words = |count| Vec::from_iter((0..count).flat_map(|_| format!("word{} ", rand::random::<u16>()).into_bytes()));
    let mut old = words(5000);
    let first = client.put("draft", old.clone()).content_type("text/plain").await.unwrap();
    let mut version = first.clone();
    for _ in 0..100 {
        let (mut new, at) = (old.clone(), rand::random_range(0..old.len() - 50));
        new.splice(at..at + 50, words(20));
        version = client.save("draft", &version, &old, &new).await.unwrap();
        let saved = client.get("draft").await.unwrap().unwrap();
        assert!(saved.value == new && saved.attributes["content-type"] == "text/plain");
        old = new;
    }
    let stale = client.save("draft", &first, &old, b"other").await;
    assert!(matches!(stale, Err(Error::ConditionFailed { current }) if current == Some(version)));
}

#[test]
fn the_benchmark_sends_edits_appends_and_versions_of_files() {
    let cluster = Cluster::start("--nodes 1");
    let text = String::from_iter((0..40_000).map(|_| format!("word{} ", rand::random::<u16>())));
    cluster.write("text", &text);
    for number in 0..4 {
        cluster.write(&format!("versions/plan/{number}"), &text[number * 100..20_000]);
    }
    for workload in [
        "autosave --edits --text text --steady 20MB",
        "appends --text text --steady 200KB",
        "versions --edits --versions versions --steady 10MB",
    ] {
        let figures =
            cluster.run(&format!("bench --json --load 1MB --max 100KB --sessions 10 --workload {workload}")).json();
        assert!(figures["latency"]["get"]["ops"].as_u64() > Some(0), "{workload} checked nothing: {figures}");
    }
}

#[test]
fn a_small_value_that_came_in_parts_is_edited_like_any_other() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let etag = put_in_parts(node);
    let named = [("if-match", &*etag), ("repr-digest", SHA256), ("idempotency-key", "once")];
    assert_eq!(patch(node, "k", &named[..1], "12 0 0\n").status, 400);
    assert_eq!(patch(node, "k", &named[..2], "0 1 1\nj").status, 400);
    let first = patch(node, "k", &named, "5 6 8\n, world!");
    let now = node.get(&kv("k"));
    assert_eq!((first.status, now.text(), now.header("content-type")), (200, "hello, world!", "text/plain"));

    put_in_parts(node);
    assert_eq!(patch(node, "k", &named, "5 6 8\n, world!").header("etag"), first.header("etag"));
    thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| assert_eq!(patch(node, "k", &[], &appending("!")).status, 200));
        }
    });
    assert_eq!(node.get(&kv("k")).text(), "hello there!!!!!!");
}

#[test]
fn racing_appends_to_a_value_that_came_in_parts_all_apply_once() {
    const RACERS: usize = 32;
    let cluster = Cluster::start("--nodes 1");
    let (node, start) = (cluster.node(1), Barrier::new(RACERS));
    put_in_parts(node);
    let race = |number: usize| {
        let name = number.to_string();
        let append = || patch(node, "k", &[("idempotency-key", &name)], &appending("!"));
        start.wait();
        let (first, repeat) = (append(), append());
        assert_eq!((first.status, repeat.status), (200, 200));
        assert_eq!(first.header("etag"), repeat.header("etag"));
    };
    thread::scope(|scope| (0..RACERS).for_each(|number| _ = scope.spawn(move || race(number))));
    assert_eq!(node.get(&kv("k")).text(), format!("hello there{}", "!".repeat(RACERS)));
}

#[test]
fn a_refused_edit_of_a_value_that_came_in_parts_stays_refused() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let refusals = || {
        let too_long = appending(&"!".repeat((16 << 20) - 20));
        let digest = [("idempotency-key", "digest"), ("repr-digest", SHA256)];
        [
            patch(node, "k", &digest, &appending("!")).status,
            patch(node, "k", &[("idempotency-key", "reach"), ("if-match", "*")], "12 0 0\n").status,
            patch(node, "long", &[("idempotency-key", "size")], &too_long).status,
        ]
    };
    put_in_parts(node);
    let long = [&20u64.to_be_bytes()[..], &20u64.to_be_bytes(), &[b'a'; 40]].concat();
    assert_eq!(node.send("PUT", &kv("long"), &[("oncekv-restore", "parts=2")], &long).status, 200);
    assert_eq!(refusals(), [400, 400, 413]);
    for key in ["k", "long"] {
        assert_eq!(node.send("PUT", &kv(key), &[], b"hello, world").status, 200);
    }
    assert_eq!(refusals(), [400, 400, 413]);
    assert_eq!((node.get(&kv("k")).text(), node.get(&kv("long")).text()), ("hello, world", "hello, world"));
}
