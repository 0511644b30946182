//! A backup has its buckets' policies as of its point, and no restore makes an object public unasked.

use crate::{
    backup_changes::put,
    copied_rules::bucket,
    harness::{Cluster, until},
    http::{Node, kv},
    relay::{Relay, Verdict},
    restored_histories::{back_up, sites},
};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use std::{
    sync::{
        Once,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const PUBLIC: &str = r#"{"Version": "2012-10-17",
    "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::docs/*"}]}"#;

fn set_public(node: Node, is_public: bool) {
    set_policy(node, is_public.then_some(PUBLIC));
}

fn set_policy(node: Node, policy: Option<&str>) {
    let (s3, hour) = (Node { port: node.s3_port() }, Duration::from_secs(3600));
    let (endpoint, key) = (format!("http://127.0.0.1:{}", s3.port), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, "docs", "us-east-1").unwrap();
    let (mut put, mut delete) = (bucket.create_bucket(&key), bucket.delete_bucket(&key));
    [put.query_mut(), delete.query_mut()].into_iter().for_each(|query| query.insert("policy", ""));
    let (method, url, body) = policy.map_or(("DELETE", delete.sign(hour), ""), |it| ("PUT", put.sign(hour), it));
    assert!(s3.send(method, &url.as_str()[endpoint.len()..], &[], body.as_bytes()).status < 300);
}

fn unsigned_get(site: &Cluster, key: &str) -> u16 {
    Node { port: site.node(1).s3_port() }.get(&format!("/{key}")).status
}

#[test]
fn a_bucket_follows_its_chain_and_one_that_has_been_changed_here_is_named() {
    let [source, target] = sites();
    let follow = |words: &str| target.run(&format!("restore {}", back_up(&source, words)));
    bucket(&source, "PUT");
    set_public(source.node(1), true);
    put(&source, "docs/index", "1");
    follow("1.tar").text();
    assert_eq!(unsigned_get(&target, "docs/index"), 200);
    set_public(source.node(1), false);
    put(&source, "docs/salaries", "1");
    follow("2.tar --since 1.tar").text();
    assert_eq!(unsigned_get(&target, "docs/salaries"), 403);

    set_public(target.node(1), true);
    put(&source, "docs/contract", "1");
    follow("3.tar --since 2.tar").fails_with(r#"the bucket "docs" has a policy"#);
    put(&target, "own", "1");
    follow("4.tar").fails_with(r#"the bucket "docs" has a policy"#);
    assert_eq!(unsigned_get(&target, "docs/contract"), 404);

    set_public(target.node(1), false);
    set_public(source.node(1), true);
    follow("5.tar").fails_with(r#"of the bucket "docs" as they are"#);
    target.run(&format!("restore {} --partial", source.path("5.tar").display())).text();
    assert_eq!(unsigned_get(&target, "docs/contract"), 403);
}

#[test]
fn a_backup_has_no_policy_that_was_set_just_after_its_point() {
    let (relay, source) = Relay::with_cluster();
    let node = source.node(1);
    bucket(&source, "PUT");
    for name in ["all.tar", "all/"] {
        set_public(node, false);
        put(&source, "docs/salaries", "private");
        let (has_point, changed) = (AtomicBool::new(false), Once::new());
        relay.set(move |line| {
            if has_point.fetch_or(line.contains("values=true"), Relaxed) && line.contains("/v1/registries") {
                changed.call_once(|| {
                    node.send("DELETE", &kv("docs/salaries"), &[], b"");
                    set_public(node, true);
                });
            }
            Verdict::Pass
        });
        let ([fresh], backup) = (sites(), back_up(&source, name));
        assert_eq!(unsigned_get(&source, "docs/salaries"), 404);
        fresh.run(&format!("restore {backup}")).text();
        assert_ne!(unsigned_get(&fresh, "docs/salaries"), 200, "{name}");
    }
}

#[test]
fn among_other_keys_a_bucket_loses_its_policy_with_its_chain_but_gets_no_new_one() {
    let [source, target] = sites();
    let follow = |number: u32| {
        let since = if number > 1 { format!("--since {}.tar", number - 1) } else { String::new() };
        target.run(&format!("restore --overwrite {}", back_up(&source, &format!("{number}.tar {since}"))))
    };
    bucket(&source, "PUT");
    set_public(source.node(1), true);
    put(&source, "docs/index staff/pay", "1");
    follow(1).text();
    put(&target, "own", "1");
    assert_eq!(unsigned_get(&target, "docs/index"), 200);
    set_public(source.node(1), false);
    put(&source, "docs/salaries", "1");
    follow(2).text();
    assert_eq!(unsigned_get(&target, "docs/salaries"), 403);

    target.run(&format!("restore {} --prefix staff/ --into docs/", source.path("1.tar").display())).text();
    set_public(source.node(1), true);
    let ran = follow(3);
    assert_eq!(unsigned_get(&target, "docs/pay"), 403);
    ran.fails_with(r#"of the bucket "docs" as they are"#);
    set_public(target.node(1), true);
    follow(4).text();
}

#[test]
fn a_new_bucket_s_policy_opens_no_key_that_was_under_its_name() {
    let [source, target] = sites();
    bucket(&source, "PUT");
    set_public(source.node(1), true);
    put(&source, "docs/index", "1");
    put(&target, "docs/pay own", "1");
    let restore = format!("restore {}", back_up(&source, "1.tar"));
    let ran = target.run(&restore);
    assert_ne!(unsigned_get(&target, "docs/pay"), 200);
    ran.fails_with(r#"bucket "docs" has a policy"#);
    target.run("mv docs/pay staff/pay").text();
    target.run(&restore).text();
    assert_eq!(unsigned_get(&target, "docs/index"), 200);
}

#[test]
fn a_bucket_of_which_release_0_7_0_has_noted_nothing_may_lose_its_policy_but_gets_no_other() {
    let narrow = PUBLIC.replace("docs/*", "docs/pub/*");
    for (own, saved) in [(Some(PUBLIC), None), (None, Some(PUBLIC)), (Some(&*narrow), Some(PUBLIC))] {
        let [source, target] = sites();
        bucket(&source, "PUT");
        put(&source, "docs/index", "1");
        target.run(&format!("restore {}", back_up(&source, "1.tar"))).text();
        let mut note = target.node(1).get("/v1/last-restore?prefix=").json();
        note.as_object_mut().unwrap().remove("buckets");
        assert_eq!(
            target.node(1).send("PUT", "/v1/last-restore?prefix=", &[], note.to_string().as_bytes()).status,
            204
        );
        put(&target, "own", "1");
        set_policy(target.node(1), own);
        set_policy(source.node(1), saved);
        let ran = target.run(&format!("restore --overwrite {}", back_up(&source, "2.tar --since 1.tar")));
        assert_eq!((ran.ok, unsigned_get(&target, "docs/index")), (saved.is_none(), 403), "{}", ran.err);
    }
}

#[test]
fn a_restore_and_the_status_tell_of_a_policy_that_is_held_since_recover() {
    let (source, [target]) = (Cluster::start("--set repair.after=1s"), sites());
    bucket(&source, "PUT");
    set_public(source.node(1), true);
    let _survivor = crate::mirror::lose_writes(&source, || {});
    let tells = |site: &Cluster| String::from_utf8_lossy(&site.run("status").out).contains("held since `recover`");
    until("the status tells of it", || tells(&source));
    let ran = target.run(&format!("restore {}", back_up(&source, "1.tar")));
    assert!(ran.ok && ran.err.contains("held since `recover`") && tells(&target), "{}", ran.err);
    target.run("rule confirm").text();
    assert!(!tells(&target));
}
