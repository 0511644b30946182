//! A header that changes a request's meaning is honoured or refused.

use crate::{
    harness::Cluster,
    http::{Node, kv},
};
use serde_json::json;

#[test]
fn a_body_is_stored_only_as_its_headers_describe_it() {
    let cluster = Cluster::start("--nodes 1");
    let (node, etag) = (cluster.node(1), cluster.node(1).put("k", "kept"));
    let put = |lines: &str| node.raw(format!("PUT /v1/kv/k HTTP/1.1\r\n{lines}\r\nContent-Length: 5\r\n\r\nhello"));
    let (md5, sha256) = ("XUFAKrxLKna5cZ2REBfFkg==", "LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ=");
    let sha512 = "m3HSJL1i83hdltRq0+o9czGb+8KJDKra4t/3JRlnPKcjI8PZm6XBHXx6zG4UuMXaDEZjR1wuXDre9G9zvN7AQw==";
    let wrong = |digest: &str| format!("A{}", &digest[1..]);
    let refused = [
        &format!("Content-MD5: {}", wrong(md5)),
        &format!("Content-Digest: sha-256=:{}:", wrong(sha256)),
        &format!("Content-Digest: sha-256=:{sha256}:\r\nContent-Digest: sha-512=:{}:", wrong(sha512)),
        &format!("Repr-Digest: sha-256=:{sha256}:, md5=:{}:", wrong(md5)),
        &format!("Digest: SHA-256={}", wrong(sha256)),
        "Content-Digest: adler=:AAAA:",
        "Content-MD5: ?",
        "Content-Encoding: gzip",
        "Trailer: Content-Digest",
        "Expect: a-receipt",
        "Range: bytes=0-4",
        "If-Unmodified-Since: Fri, 01 Jan 2100 00:00:00 GMT",
        "X-HTTP-Method-Override: DELETE",
        "Oncekv-Attributes: a=1\r\nOncekv-Attributes: b=2",
        "Oncekv-Attributes: a=1&a=2",
        "Oncekv-Restore: perhaps",
        "Oncekv-Attribute: a=1",
        "Oncekv-Timeout: 1500",
        "Oncekv-Priority: high",
        "Content-Type: a/b\r\nContent-Type: c/d",
        "Idempotency-Key: a\r\nIdempotency-Key: b",
        "Idempotency-Key: held\r\nDate: Sun, 06 Nov 1994 08:49:37 GMT",
    ];
    refused.iter().for_each(|lines| assert_eq!(put(lines), 400, "{lines}"));
    let chunked = |codings: &str, trailer: &str| {
        node.raw(format!(
            "PUT /v1/kv/k HTTP/1.1\r\nTransfer-Encoding: {codings}\r\n\r\n5\r\nhello\r\n0\r\n{trailer}\r\n"
        ))
    };
    assert_eq!(chunked("gzip, chunked", ""), 400);
    assert_eq!(chunked("gzip\r\nTransfer-Encoding: chunked", ""), 400);
    assert_eq!(chunked("chunked", &format!("Content-MD5: {}\r\n", wrong(md5))), 400);
    assert_eq!(node.raw("PUT /v1/kv/k HTTP/1.0\r\n\r\nhello"), 400);
    assert_eq!(
        node.raw("PUT /v1/kv/k HTTP/1.0\r\nConnection: keep-alive\r\n\r\nDELETE /v1/kv/k HTTP/1.0\r\n\r\n"),
        400
    );
    assert_eq!(node.get(&kv("k")).header("etag"), etag);

    assert_eq!(put(&format!("Content-MD5: {md5}\r\nContent-Digest: sha-256=:{sha256}:, sha-512=:{sha512}:")), 200);
    let now = node.get("/v1/routes").header("oncekv-now").to_owned();
    assert_eq!(put(&format!("Idempotency-Key: in time\r\nDate: {now}")), 200);
    assert_eq!([put("Content-Encoding: identity"), chunked("Chunked", "")], [200, 200]);
    assert_eq!(node.raw("PUT /v1/kv/k HTTP/1.0\r\nContent-Length: 2\r\n\r\nhi"), 200);
    assert_eq!(node.get(&kv("k")).text(), "hi");
}

#[test]
fn a_put_keeps_s3s_digests_only_if_it_restores_the_value() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    let s3 = |method, path, headers: &[_], body: &[u8]| node.s3(Node::OPEN, method, path, headers, body);
    s3("PUT", "/docs", &[], b"");
    let described = [("x-amz-meta-owner", "ada"), ("x-amz-checksum-crc32", "NhCmhg==")];
    let first = s3("PUT", "/docs/a", &described, b"hello");
    let read = node.get(&kv("docs/a"));
    let attributes = ("Oncekv-Attributes", read.header("oncekv-attributes"));

    assert_eq!(node.send("PUT", &kv("docs/a"), &[attributes], b"edited").status, 200);
    assert_eq!(node.get(&kv("docs/a")).header("oncekv-attributes"), "x-amz-meta-owner=ada");
    assert_eq!(s3("PUT", "/docs/a", &[("if-match", first.header("etag"))], b"stale").status, 412);

    assert_eq!(node.send("PUT", &kv("docs/b"), &[attributes, ("Oncekv-Restore", "true")], b"hello").status, 200);
    cluster.run("backup docs/b saved.tar").text();
    cluster.run("rm docs/b").text();
    cluster.run("restore saved.tar").text();
    assert_eq!(s3("GET", "/docs/b", &[], b"").header("etag"), first.header("etag"));
}

#[test]
fn a_read_honours_if_unmodified_since() {
    let cluster = Cluster::start("--nodes 1");
    let (node, etag) = (cluster.node(1), cluster.node(1).put("k", "newer"));
    let read = |date, more: &[_]| {
        let headers = [&[("Range", "bytes=2-"), ("If-Unmodified-Since", date)], more].concat();
        node.send("GET", &kv("k"), &headers, b"").status
    };
    let (old, current) = ("Sun, 06 Nov 1994 08:49:37 GMT", node.get(&kv("k")));
    assert_eq!([read(old, &[]), read("Sunday, 06-Nov-94 08:49:37 GMT", &[]), read("soon", &[])], [412, 412, 206]);
    assert_eq!([read(current.header("last-modified"), &[]), read(old, &[("If-Match", &etag)])], [206, 206]);
    assert_eq!(node.send("HEAD", &kv("k"), &[("If-Unmodified-Since", old)], b"").status, 412);
    assert_eq!(node.send("GET", "/v1/scan", &[("If-Unmodified-Since", old)], b"").status, 400);
}

#[test]
fn a_star_in_quotes_guards_a_value() {
    let cluster = Cluster::start("--nodes 1");
    let put = || cluster.node(1).send("PUT", &kv("k"), &[("If-None-Match", "\"*\"")], b"text").status;
    assert_eq!([put(), put()], [200, 412]);
}

#[test]
fn a_delete_of_many_keys_takes_effect_once_and_names_those_it_skipped() {
    let cluster = Cluster::start("");
    let node = cluster.node(1);
    let delete = |number, headers: &[_], body: serde_json::Value| {
        cluster.node(number).send("POST", "/v1/delete", headers, body.to_string().as_bytes())
    };
    let (once, both) = ([("Idempotency-Key", "tidy")], json!({ "keys": ["a", "b"] }));
    let (a, b) = (node.put("a", "1"), node.put("b", "1"));
    assert_eq!(delete(1, &[("If-Match", &a)], both.clone()).status, 400);
    assert_eq!(delete(1, &once, both.clone()).status, 204);
    let later = node.put("a", "2");
    assert_eq!(delete(2, &once, both).status, 204);
    assert_eq!(node.get(&kv("a")).header("etag"), later);

    let versions = [&a, &b, &node.put("c", "1")].map(|etag| etag.replace('"', ""));
    let listed = delete(3, &[], json!({ "keys": ["a", "b", "c"], "versions": versions }));
    assert_eq!((listed.status, listed.json()), (200, json!({ "skipped": ["a"] })));
    assert_eq!(cluster.run("ls").text(), "a\n");

    node.send("PUT", &kv("d"), &once, b"1");
    assert_eq!(delete(1, &once, json!({ "keys": ["d"] })).status, 422);
    assert_eq!(delete(1, &once, json!({ "keys": ["d", "e"] })).json(), json!({ "skipped": ["d"] }));
}

#[test]
fn a_body_with_the_same_checksum_is_no_repeat() {
    let cluster = Cluster::start("--nodes 1");
    let put = |text: &[u8]| {
        let sealed = [text, &oncekv_types::checksum(text).to_le_bytes()].concat();
        cluster.node(1).send("PUT", &kv("k"), &[("Idempotency-Key", "once")], &sealed).status
    };
    assert_eq!([put(b"balance: 100"), put(b"balance: 250"), put(b"balance: 100")], [200, 422, 200]);
}

#[test]
fn a_keyed_write_that_is_dated_ahead_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    for name in ["Date", "Oncekv-Date"] {
        let headers = [("Idempotency-Key", "once"), (name, "Fri, 31 Dec 9999 23:59:59 GMT")];
        let answer = cluster.node(1).send("PUT", &kv("k"), &headers, b"x");
        assert_eq!((answer.status, answer.header("oncekv-now").is_empty()), (400, false), "{name}");
    }
}

#[test]
fn a_given_date_that_lies_ahead_counts_as_the_present() {
    let cluster = Cluster::start("--nodes 1");
    let (node, ahead) = (cluster.node(1), ("Oncekv-Modified", "2999-01-01T00:00:00Z"));
    let before = std::time::SystemTime::now() - std::time::Duration::from_millis(1);
    assert_eq!(node.send("PUT", &kv("new"), &[ahead], b"x").status, 200);
    assert_eq!(node.send("PUT", &kv("restored"), &[ahead, ("Oncekv-Restore", "true")], b"x").status, 200);
    for record in &node.get("/v1/scan").lines()[..2] {
        let modified = humantime::parse_rfc3339(record["modified"].as_str().unwrap()).unwrap();
        assert!((before..std::time::SystemTime::now()).contains(&modified), "{record}");
    }
}

#[test]
fn a_rule_s_date_is_refused_unless_it_is_a_time_beside_a_given_date() {
    let cluster = Cluster::start("--nodes 1");
    let [modified, since] = ["Oncekv-Modified", "Oncekv-Rule-Since"].map(|name| (name, "2020-01-01T00:00:00Z"));
    let put = |headers: &[_]| cluster.node(1).send("PUT", &kv("k"), headers, b"x").status;
    assert_eq!([put(&[since]), put(&[modified, (since.0, "soon")]), put(&[modified, since])], [400, 400, 200]);
}

#[test]
fn the_last_modified_of_a_value_that_is_dated_ahead_passes_for_no_value_that_is_restored_over_it() {
    let cluster = Cluster::start("--nodes 1");
    let (node, now) = (cluster.node(1), std::time::SystemTime::now());
    for (key, seconds) in (0..6).map(|seconds| (kv(&format!("k{seconds}")), seconds)) {
        let put = |date: &str, body| assert_eq!(node.send("PUT", &key, &[("Oncekv-Modified", date)], body).status, 200);
        put("2999-01-01T00:00:00Z", b"ahead");
        let seen = node.get(&key).header("last-modified").to_owned();
        put(&humantime::format_rfc3339_millis(now - std::time::Duration::from_secs(seconds)).to_string(), b"other");
        assert_eq!(node.send("GET", &key, &[("If-Unmodified-Since", &seen)], b"").status, 412, "{seen}");
    }
}

#[test]
fn rclone_is_told_the_md5_of_a_large_value_that_came_through_http() {
    let cluster = Cluster::start("--nodes 1");
    let (node, key) = (cluster.node(1), crate::http::Node::OPEN);
    assert_eq!(node.s3(key, "PUT", "/docs", &[], b"").status, 200);
    let of_earlier_bytes = [("Oncekv-Attributes", "x-amz-meta-md5chksum=old")];
    assert_eq!(node.send("PUT", "/v1/kv/docs/video", &of_earlier_bytes, &vec![0; 17 << 20]).status, 200);
    let head = || node.s3(key, "HEAD", "/docs/video", &[("user-agent", "rclone/v1.60.1")], b"");
    crate::harness::until("it has been read", || head().status == 200);
    assert_eq!(head().header("x-amz-meta-md5chksum"), "49kbYVCWuCZbWMXQ761CVA==");
}

#[test]
fn a_first_attempt_that_a_proxy_repeats_after_a_restart_applies_once() {
    let mut cluster = Cluster::start("--nodes 1");
    let headers = [("Idempotency-Key", "save"), ("Oncekv-Attempt", "first 1"), ("Connection", "close")];
    let save =
        |cluster: &Cluster| cluster.node(1).send("PUT", "/v1/kv/k", &headers, b"earlier").header("etag").to_owned();
    let first = save(&cluster);
    cluster.node(1).put("k", "later");
    cluster.stop();
    cluster.try_start("--nodes 1").unwrap();
    assert_eq!((save(&cluster), cluster.node(1).get("/v1/kv/k").text()), (first, "later"));
}
