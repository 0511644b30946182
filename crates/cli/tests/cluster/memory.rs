//! What a request makes a node hold is counted, and costs others nothing.

use crate::{
    harness::{Cluster, until},
    http::{Node, kv},
};
use oncekv_types::MAX_VALUE_BYTES;
use serde_json::json;
use std::{io::Write, net::TcpStream, thread};

fn metric(node: Node, name: &str) -> f64 {
    let page = node.get("/metrics");
    page.text().lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
}

fn begin(node: Node, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", node.port)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

#[test]
fn uploads_that_pause_after_their_last_byte_block_no_put() {
    let cluster = Cluster::start("--nodes 1");
    let head = format!(
        "PUT /v1/kv/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n{MAX_VALUE_BYTES:x}\r\n"
    );
    let request = [head.as_bytes(), &vec![0; MAX_VALUE_BYTES], b"\r\n"].concat();
    let _paused = [(); 2].map(|()| begin(cluster.node(1), &request));
    until("they are held", || metric(cluster.node(1), "oncekv_body_memory_bytes") >= 2.0 * MAX_VALUE_BYTES as f64);
    for _ in 0..3 {
        cluster.node(1).put("report", vec![0; 4 << 20]);
    }
}

#[test]
fn a_batch_is_charged_for_each_of_its_deletes() {
    let cluster = Cluster::start("--nodes 3");
    // So that the deletes stay under way.
    [2, 3].into_iter().for_each(|node| cluster.kill(node));
    let (node, body) = (cluster.node(1), json!({ "keys": vec!["k"; 1000] }).to_string());
    let deleting = thread::spawn(move || node.send("POST", "/v1/delete", &[], body.as_bytes()));
    while metric(node, "oncekv_body_memory_bytes") < 1e7 {
        assert!(!deleting.is_finished(), "its deletes were never counted");
    }
    deleting.join().unwrap();
}

#[test]
fn a_refusal_is_short_whatever_it_quotes() {
    let (cluster, long) = (Cluster::start("--nodes 1"), "\x7f".repeat(1 << 20));
    for body in [json!({ "keys": [long], "versions": ["latest"] }), json!({ "keys": long })] {
        let answer = cluster.node(1).send("POST", "/v1/delete", &[], body.to_string().as_bytes());
        assert!(answer.status == 400 && answer.body.len() < 20_000, "{} bytes", answer.body.len());
    }
}

#[test]
fn a_refusal_for_too_many_connections_is_named_and_counted() {
    let cluster = Cluster::start("--nodes 1 --set limits.connections=2");
    let node = cluster.node(1);
    let mut busy = Vec::new();
    until("one is refused", || {
        busy.push(begin(node, b"PUT /v1/kv/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n"));
        let answer = node.get(&kv("a"));
        assert_eq!(answer.header("oncekv-overload"), if answer.status == 429 { "connections" } else { "" });
        answer.status == 429
    });
    drop(busy);
    assert!(metric(node, "oncekv_overload_refusals_total{reason=\"connections\"}") >= 1.0);
}

#[test]
fn objects_with_thousands_of_attributes_can_be_listed() {
    let cluster = Cluster::start("--nodes 1");
    let node = cluster.node(1);
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    let attributes = Vec::from_iter((0..1500).map(|number| format!("{number:03x}=y"))).join("&");
    for number in 0..150 {
        node.send("PUT", &kv(&format!("docs/{number:03}")), &[("Oncekv-Attributes", &attributes)], b"x");
    }
    let listed = node.s3(Node::OPEN, "LIST", "/docs", &[], b"");
    let is_all = listed.text().contains("<Key>149</Key>");
    assert!(listed.text().contains("<Key>000</Key>"), "{}", listed.text());
    assert_eq!(listed.text().contains("<NextContinuationToken>"), !is_all);
}
