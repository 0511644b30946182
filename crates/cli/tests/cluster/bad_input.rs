//! Bad input gets a clear error, and changes nothing.

use crate::{
    harness::{Cluster, until},
    http::kv,
};
use std::{io::Write, net::TcpStream};

const OVER_LIMIT: usize = (16 << 20) + 1;

#[test]
fn bad_requests_are_refused() {
    let cluster = Cluster::start("--nodes 1");
    let (node, etag) = (cluster.node(1), cluster.node(1).put("k", "kept"));
    let refusal = |method, path: &str, headers: &[_], body: &[u8]| {
        let answer = node.send(method, path, headers, body);
        format!("{} {}", answer.status, answer.json()["error"].as_str().unwrap())
    };
    for path in [&kv(""), &kv(&"x".repeat(1025)), "/v1/kv/%ff", "/v1/kv/%2", "/v1/kv/%zz"] {
        assert_eq!(refusal("PUT", path, &[], b"x"), "400 bad_key", "{path}");
    }
    for query in ["prefx=a", "prefix=a&prefix=b", "limit=0", "limit=-1", "values=yes", "prefix=%ff"] {
        assert_eq!(refusal("GET", &format!("/v1/scan?{query}"), &[], b""), "400 bad_query", "{query}");
    }
    let long = "x".repeat(9000);
    let headers = [
        ("If-None-Match", "any"),
        ("Idempotency-Key", &long),
        ("Content-Type", &long),
        ("Content-Range", "bytes 0-0/9"),
    ];
    for header in headers {
        assert_eq!(refusal("PUT", &kv("k"), &[header], b"x"), "400 bad_header", "{}", header.0);
    }
    let version = etag.trim_matches('"');
    assert_eq!(
        refusal("DELETE", &format!("/v1/kv/k?version={version}"), &[("If-Match", &etag)], b""),
        "400 bad_header"
    );
    let copy = serde_json::json!({ "copy": "k", "to": "l", "version": version, "from_match": version });
    assert_eq!(refusal("POST", "/v1/batch", &[], copy.to_string().as_bytes()), "400 bad_body");
    assert_eq!(refusal("DELETE", "/v1/kv/k?recursive=true", &[], b""), "400 bad_query");
    assert_eq!(node.raw("DELETE /v1/kv/k HTTP/1.1\r\nContent-Length: 12\r\n\r\nversion=v1.1"), 400);
    assert_eq!(node.raw("DELETE /v1/kv/other HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"), 204);
    assert_eq!(refusal("POST", "/v1/delete-prefix?prefix=k", &[], b"end=a"), "400 bad_body");
    assert_eq!(refusal("GET", "/v1/scan?cursor=AAAA", &[], b""), "400 bad_cursor");
    assert_eq!(refusal("POST", &kv("k"), &[], b"x"), "405 method_not_allowed");
    assert_eq!(refusal("GET", "/v1/nothing", &[], b""), "404 no_such_path");
    assert_eq!(refusal("POST", "/v1/maintenance", &[], br#"{"Get":{"key":[0],"value":true}}"#), "400 bad_body");
    assert_eq!(refusal("POST", "/v1/delete", &[], &vec![0; OVER_LIMIT]), "413 too_large");

    let put = |rest: &str| node.raw(format!("PUT /v1/kv/k HTTP/1.1\r\n{rest}"));
    assert_eq!(put(&format!("Content-Length: {}\r\nExpect: 100-continue\r\n\r\n", (5u64 << 30) + 1)), 413);
    assert_eq!(put(&format!("Content-Length: {}\r\nOncekv-Restore: true\r\n\r\n", (1u64 << 40) + 1)), 413);
    let chunked = format!("Transfer-Encoding: chunked\r\n\r\n{OVER_LIMIT:x}\r\n{}", "x".repeat(OVER_LIMIT));
    assert_eq!(node.raw(format!("POST /v1/delete HTTP/1.1\r\n{chunked}")), 413);
    assert_eq!(put(&chunked), 400);
    assert_eq!(put("Content-Length: 10\r\n\r\nshort"), 400);
    assert_eq!(put("Transfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n"), 400);
    assert_eq!(put(&format!("Padding: {}\r\n\r\n", "x".repeat(200_000))), 431);
    assert_eq!(node.raw("not HTTP at all\r\n\r\n"), 400);

    assert_eq!(node.get(&kv("k")).header("etag"), etag);
    assert_eq!(node.get("/v1/scan").lines().len(), 2);
}

#[test]
fn readers_that_never_read_take_bounded_memory() {
    let cluster = Cluster::start("--nodes 1");
    let (node, value) = (cluster.node(1), vec![7; OVER_LIMIT - 1]);
    for number in 0..8 {
        node.put(&number.to_string(), &value);
    }
    let ask = |number: usize| {
        let path = [format!("kv/{}", number % 8), format!("scan?values=true&start={}", number % 8)];
        let mut socket = TcpStream::connect(("127.0.0.1", node.port)).unwrap();
        write!(socket, "GET /v1/{} HTTP/1.1\r\n\r\n", path[number / 8 % 2]).unwrap();
        socket
    };
    let sockets: Vec<_> = (0..200).map(ask).collect();
    sockets.iter().for_each(|socket| _ = socket.peek(&mut [0]));
    cluster.check_memory(1);
    drop(sockets);
    until("all values come in one scan", || node.get("/v1/scan?values=true").body.len() > 8 * value.len());
}

#[test]
fn commands_say_what_is_wrong() {
    let mut cluster = Cluster::start("--nodes 1");
    cluster.run("get nothing out").fails_with("not found");
    assert!(!cluster.path("out").exists());
    cluster.run("put k missing.txt").fails_with("missing.txt");
    std::fs::File::create(cluster.path("huge")).unwrap().set_len((1 << 40) + 1).unwrap();
    cluster.run("put k huge").fails_with("1 TiB");
    cluster.run("put k").fails_with("empty");
    cluster.run("key create --prefix ''").fails_with("empty");
    cluster.run(&format!("put {} /dev/null", "k".repeat(1025))).fails_with("1024");
    cluster.run("rm -r ''").fails_with("empty");
    cluster.run("rm --prefix ''").fails_with("empty");
    for line in ["cp a b", "cp kv:a kv:b", "rm ''", "mv a ''", "mv -r a a/b", "rule set ''"] {
        assert_eq!(cluster.command(line).output().unwrap().status.code(), Some(2), "{line}");
    }
    cluster.run("node drain n9").fails_with("no node");
    cluster.run("node drain n1").fails_with("add a node");
    cluster.run("node forget n1").fails_with("stopped");
    cluster.run("ls --endpoint nowhere").fails_with("http://HOST:PORT");
    cluster.pipe(b"no archive", "restore").fails_with("archive");
    assert_eq!(cluster.run("ls").text(), "");
    cluster.stop();
    cluster.run("status --json").fails_with("\"message\":\"can't reach");
}

#[test]
fn a_node_does_not_start_on_what_is_not_its_own() {
    let (cluster, mut other) = (Cluster::start("--nodes 1"), Cluster::start("--nodes 1"));
    cluster.run("dev --dir data").fails_with("in use");
    cluster.run("serve --config data/n1.toml").fails_with("in use by another process");
    cluster.write("data/twin.toml", cluster.read("data/n1.toml").replace("dir = \"n1\"", "dir = \"twin\""));
    cluster.run("serve --config data/twin.toml").fails_with("can't listen");
    cluster.run(&format!("dev --dir second --port {}", cluster.port)).fails_with("port is taken");
    cluster.run("dev --dir second --set storage.capacty=1GiB").fails_with("capacty");
    assert!(!cluster.path("second/n1.toml").exists());

    other.stop();
    let config = other.read("data/n1.toml");
    let borrow = |cluster: &Cluster| config.replace("dir = \"n1\"", &format!("dir = {:?}", cluster.path("data/n1")));
    other.write("borrowed.toml", borrow(&cluster));
    other.run("serve --config borrowed.toml").fails_with("in use");
    let mut cluster = cluster;
    cluster.stop();
    other.run("serve --config borrowed.toml").fails_with("cluster");
}
