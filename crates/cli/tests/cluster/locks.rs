//! A prefix that is locked as a copy, through both APIs and the commands.

use crate::{
    harness::{Cluster, until},
    http::{Answer, Node, exchange},
};
use serde_json::{Value, json};

/// These requests are no part of the API that is described.
fn call(node: Node, method: &str, rest: &str, prefix: &str, body: &str) -> Answer {
    exchange(node.port, method, &format!("/v1/copy{rest}?prefix={prefix}"), &[], body.as_bytes())
}

pub fn lock(node: Node, prefix: &str) -> Answer {
    call(node, "PUT", "", prefix, r#"{"source":"east"}"#)
}

fn unlock(node: Node, prefix: &str) -> Answer {
    call(node, "DELETE", "", prefix, "")
}

pub fn settings_of(node: Node, prefix: &str) -> Value {
    call(node, "GET", "", prefix, "").json()
}

fn set(node: Node, prefix: &str, settings: &Value) -> Answer {
    call(node, "PUT", "/settings", prefix, &settings.to_string())
}

pub fn replace_settings(node: Node, settings: &Value) {
    assert_eq!([lock(node, ""), set(node, "", settings), unlock(node, "")].map(|it| it.status), [204; 3]);
}

#[test]
fn a_copy_refuses_each_kind_of_change_and_names_the_way_out() {
    let cluster = Cluster::start("");
    let (node, other) = (cluster.node(1), cluster.node(2));
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    cluster.run("rule set docs/ --history").text();
    let etag = [0, 1].map(|number| node.put("docs/a", format!("{}{number}", "a draft ".repeat(1000))));
    let part = other.begin_upload("docs", "upload");
    assert_eq!(lock(node, "doc").status, 204);
    assert_eq!([lock(node, "").status, lock(node, "docs/").status, lock(node, "doc").status], [409, 409, 204]);

    let (large, version) = (vec![7; 17 << 20], format!("/v1/kv/docs/a?version={}", etag[0].trim_matches('"')));
    let edits = [("content-type", "application/vnd.oncekv.edits")];
    let answers = [
        other.send("PUT", "/v1/kv/docs/b", &[], b"b"),
        other.send("PUT", "/v1/kv/docs/b", &[], &large),
        other.send("PATCH", "/v1/kv/docs/a", &edits, b"end 0 1\nc"),
        other.send("DELETE", "/v1/kv/docs/a", &[], b""),
        other.send("DELETE", &version, &[], b""),
        other.send("POST", "/v1/delete", &[], br#"{"keys":["docs/a"]}"#),
        other.send("POST", "/v1/delete-prefix?prefix=docs/", &[], b""),
        other.send("POST", "/v1/batch", &[], br#"{"move":"docs/a","to":"out"}"#),
        other.send("PUT", "/v1/rules/docs/b", &[], b"{}"),
        other.send("DELETE", "/v1/rules/docs/", &[], b""),
        other.s3(Node::OPEN, "PUT", "/docs/b", &[], b"b"),
        other.s3(Node::OPEN, "DELETE", "/docs/a", &[], b""),
        other.s3(Node::OPEN, "PUT", "/doctors", &[], b""),
        other.s3(Node::OPEN, "DELETE", "/docs", &[], b""),
    ];
    for (number, answer) in answers.iter().enumerate() {
        assert!(answer.status == 409 && answer.text().contains("write at its source"), "{number}: {}", answer.text());
    }
    assert_eq!(part(b"part"), 409);
    cluster.run("rm docs/a").fails_with("write at its source");

    assert_eq!(other.send("POST", "/v1/batch", &[], br#"{"copy":"docs/a","to":"out"}"#).status, 200);
    ["rule set --all --for 1s", "backup docs/ docs.tar", "purge", "verify"]
        .iter()
        .for_each(|it| _ = cluster.run(it).text());
    assert_eq!([other.get(&version).status, other.get("/v1/kv/docs/a").status], [200; 2]);
    assert_eq!(cluster.run("status --json").json()["copies"], json!({ "doc": "east" }));
    ["status", "rule show docs/"].iter().for_each(|it| assert!(cluster.run(it).text().contains("is a copy of east")));
    assert_eq!((unlock(node, "doc").status, part(b"part")), (204, 200));
    other.put("docs/b", "b");
}

#[test]
fn an_unlocked_copy_has_its_source_s_rules_and_buckets_and_later_rules_have_greater_serials() {
    let [east, west] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    let (source, target) = (east.node(1), west.node(1));
    ["rule set --all --for 30d", "rule set docs/tmp/ --expire 1d"].iter().for_each(|it| _ = east.run(it).text());
    ["rule set --all --for 1s", "rule set docs/own/ --expire 1s"].iter().for_each(|it| _ = west.run(it).text());
    source.s3(Node::OPEN, "PUT", "/docs", &[], b"");
    ["/doctors", "/other"].iter().for_each(|bucket| _ = target.s3(Node::OPEN, "PUT", bucket, &[], b""));
    let mut settings = settings_of(source, "doc");
    // As after `recover` there.
    let floor = 3u64 << 52;
    settings["serial_floor"] = floor.into();
    assert_eq!(set(target, "doc", &settings).json()["error"], "not_a_copy");
    assert_eq!(
        [lock(target, "doc"), set(target, "doc", &settings), unlock(target, "doc")].map(|it| it.status),
        [204; 3]
    );

    let rules = json!({ "": { "history": { "for": "1s" } }, "doc": { "history": { "for": "30d" } }, "docs/tmp/": { "expire": "1d" } });
    assert_eq!(target.get("/v1/rules").json(), json!({ "rules": rules }));
    let buckets = target.get("/v1/registries").json()["buckets"].take();
    assert_eq!(Vec::from_iter(buckets.as_object().unwrap().keys()), ["docs", "other"]);
    target.put("docs/new/before", "a");
    west.run("rule set docs/new/ --expire 1s").text();
    target.put("docs/new/after", "a");
    let copied = settings_of(target, "doc");
    assert_eq!(copied["rules"]["docs/tmp/"], settings["rules"]["docs/tmp/"]);
    assert!(copied["rules"]["docs/new/"]["rule"]["expire"]["since_serial"].as_u64() > Some(floor));
    until("the later value has expired", || west.run("ls").text() == "docs/new/before\n");
}

#[test]
fn a_copy_within_a_bucket_stays_locked_while_the_bucket_s_versioning_is_not_its_source_s() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let mut settings = settings_of(node, "docs/ada/");
    settings["inherited"] = json!({ "bucket": { "created_unix_ms": 1, "versioning": "enabled", "lifecycle": [] } });
    assert_eq!([lock(node, "docs/ada/"), set(node, "docs/ada/", &settings)].map(|it| it.status), [204; 2]);
    assert_eq!(unlock(node, "docs/ada/").json()["error"], "bucket_differs");
    assert_eq!(node.send("PUT", "/v1/kv/docs/ada/a", &[], b"a").status, 409);
    let own = json!({ "registries": { "buckets": {}, "rules": { "docs/": settings["inherited"] } } });
    assert_eq!(node.send("PUT", "/v1/registries", &[], own.to_string().as_bytes()).status, 200);
    assert_eq!(unlock(node, "docs/ada/").status, 204);
}

#[test]
fn an_owner_s_copy_leaves_admins_room_for_their_rules() {
    let (cluster, admin_file) = Cluster::secured("--nodes 1");
    let made =
        cluster.run(&format!("key create eve --role owner --prefix eve/ --json --token-file {admin_file}")).json();
    let [owner, admin] =
        [made["token"].as_str().unwrap(), cluster.read(&admin_file).trim()].map(|it| format!("Bearer {it}"));
    let put = |key: &str, rest: &str, body: Value| {
        let (path, body) = (format!("/v1/copy{rest}?prefix=eve/"), body.to_string());
        exchange(cluster.port, "PUT", &path, &[("authorization", key)], body.as_bytes()).status
    };
    assert_eq!(put(&owner, "", json!({ "source": "east" })), 204);
    for (key, count, status) in [(&owner, 900, 204), (&owner, 1500, 400), (&admin, 1500, 204), (&owner, 1400, 204)] {
        let rules = serde_json::Map::from_iter((0..count).map(|it| (format!("eve/{it:01000}"), json!({ "rule": {} }))));
        let settings = json!({ "rules": rules, "inherited": {}, "serial_floor": 0, "buckets": {} });
        assert_eq!(put(key, "/settings", settings), status, "{count}");
    }
}
