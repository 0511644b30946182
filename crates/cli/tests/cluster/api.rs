//! One key through the HTTP API, and the probes.

use crate::{
    harness::{Cluster, awkward_keys},
    http::{SPEC, kv},
};

#[test]
fn any_node_answers_for_any_key() {
    let cluster = Cluster::start("");
    let [n1, n2, n3] = [1, 2, 3].map(|number| cluster.node(number));
    for size in [0, 1, 1024, 1025, 4096, 150_000, 16 << 20] {
        let value: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
        let put = n1.send("PUT", &kv("photo"), &[("Content-Type", "image/png")], &value);
        let (got, head) = (n2.get(&kv("photo")), n3.send("HEAD", &kv("photo"), &[], b""));
        assert!(put.status == 200 && got.body == value, "a value of {size} bytes did not come back");
        for answer in [&got, &head] {
            assert_eq!((answer.header("etag"), answer.header("content-type")), (put.header("etag"), "image/png"));
            assert_eq!(answer.header("content-length"), size.to_string());
        }
    }
    for node in [n2, n3] {
        assert_eq!(node.send("DELETE", &kv("photo"), &[], b"").status, 204);
        assert_eq!(n1.get(&kv("photo")).status, 404);
    }
    let chunked = "PUT /v1/kv/c HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n";
    assert_eq!((n1.raw(chunked), n2.get(&kv("c")).text()), (200, "abc"));
}

#[test]
fn awkward_keys_stay_apart_and_in_order() {
    let (cluster, keys) = (Cluster::start(""), awkward_keys());
    for key in &keys {
        cluster.node(1).put(key, key);
    }
    for key in &keys {
        assert_eq!(cluster.node(2).get(&kv(key)).text(), key);
    }
    let lines = cluster.node(3).get("/v1/scan?prefix=").lines();
    assert_eq!(lines.iter().filter_map(|line| line["key"].as_str()).collect::<Vec<_>>(), keys);
    assert_eq!([cluster.node(1).get("/v1/kv/+").text(), cluster.node(1).get("/v1/kv/a%2Fb").text()], ["+", "a/b"]);
}

#[test]
fn conditions_are_decided_in_commit_order() {
    let cluster = Cluster::start("");
    let send = |method, name, tag: &str| cluster.node(2).send(method, &kv("k"), &[(name, tag)], b"new");
    assert_eq!([send("PUT", "If-Match", "*").status, send("PUT", "If-Match", "\"v1.1\"").status], [412, 412]);

    let create = |number: u16| cluster.node(1 + number % 3).send("PUT", &kv("k"), &[("If-None-Match", "*")], b"first");
    let racers: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..30).map(|number| scope.spawn(move || create(number))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let first = racers[0].header("etag");
    assert_eq!(racers.iter().filter(|answer| answer.status == 200).count(), 1);
    assert!(racers.iter().all(|answer| answer.header("etag") == first));

    assert_eq!(
        [send("GET", "If-None-Match", first).status, send("GET", "If-None-Match", &format!("\"x\", W/{first}")).status],
        [304, 304]
    );
    assert_eq!(send("PUT", "If-Match", &format!("W/{first}")).status, 412);
    let second = send("PUT", "If-Match", first);
    for method in ["PUT", "DELETE", "GET"] {
        let stale = send(method, "If-Match", first);
        assert_eq!((stale.status, stale.header("etag")), (412, second.header("etag")));
    }
    assert_eq!(send("GET", "If-None-Match", first).text(), "new");
    assert_eq!(send("DELETE", "If-Match", second.header("etag")).status, 204);
}

#[test]
fn a_repeated_write_gets_its_first_answer() {
    let cluster = Cluster::start("");
    let write = |node, method, key, body: &str| {
        cluster.node(node).send(method, &kv("k"), &[("Idempotency-Key", key)], body.as_bytes())
    };
    let first = write(1, "PUT", "one", "first");
    assert_eq!(write(2, "DELETE", "two", "").status, 204);
    cluster.node(2).put("k", "later");
    assert_eq!(write(3, "PUT", "one", "first").header("etag"), first.header("etag"));
    assert_eq!([write(3, "DELETE", "two", "").status, write(1, "PUT", "one", "other").status], [204, 422]);
    assert_eq!(cluster.node(1).get(&kv("k")).text(), "later");
}

#[test]
fn a_range_gives_part_of_a_value() {
    let cluster = Cluster::start("--nodes 1");
    let (node, etag) = (cluster.node(1), cluster.node(1).put("k", "0123456789"));
    let cases = [
        ("bytes=2-4", 206, "bytes 2-4/10", "234"),
        ("bytes=7-", 206, "bytes 7-9/10", "789"),
        ("bytes=-2", 206, "bytes 8-9/10", "89"),
        ("bytes=-20", 206, "bytes 0-9/10", "0123456789"),
        ("bytes=9-99999999999999999999999", 206, "bytes 9-9/10", "9"),
        ("bytes=4-2", 200, "", "0123456789"),
        ("bytes=0-1,4-5", 200, "", "0123456789"),
    ];
    for (range, status, part, text) in cases {
        let answer = node.send("GET", &kv("k"), &[("Range", range), ("If-Range", &etag)], b"");
        assert_eq!((answer.status, answer.header("content-range"), answer.text()), (status, part, text));
    }
    for range in ["bytes=10-", "bytes=-0"] {
        let answer = node.send("GET", &kv("k"), &[("Range", range)], b"");
        assert_eq!((answer.status, answer.header("content-range")), (416, "bytes */10"));
    }
    assert_eq!(node.send("GET", &kv("k"), &[("Range", "bytes=2-4"), ("If-Range", "\"old\"")], b"").status, 200);
}

#[test]
fn status_routes_and_metrics_tell_the_truth() {
    let cluster = Cluster::start("");
    let node = cluster.node(2);
    node.put("k", [7; 5000]);
    cluster.until_status("the key is counted", |it| {
        it["health"] == "healthy" && it["keys"] == 1 && it["live_bytes"] == 5000
    });
    assert_eq!([node.get("/healthz").status, node.get("/readyz").status], [200, 200]);
    assert_eq!(node.get("/v1/routes?prefix=k").json()["routes"][0]["replicas"].as_array().unwrap().len(), 3);

    let metrics = [node.get("/metrics").text(), node.get("/metrics/cluster").text()].concat();
    for line in
        ["oncekv_ready 1", "oncekv_http_requests_total{operation=\"put\",status=\"200\"} 1", "oncekv_cluster_keys 1"]
    {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in {metrics}");
    }
}

#[test]
fn every_metric_that_an_alert_names_is_served() {
    // Some describe certificates, and some drives.
    let cluster = Cluster::start("--nodes 1 --drives 1 --secure --set tls.clients=false --set auth.required=false");
    let node = cluster.node(1);
    node.put("k", "value");
    Cluster::start("--nodes 1").run(&format!("mirror m/ --once --to http://127.0.0.1:{}", cluster.port)).text();
    // The cluster's metrics show what the node last reported, which at first may lack its certificate.
    cluster.until_status("the node has reported its certificate", |status| {
        status["nodes"][0]["metrics"]["front_ends"]["certificate_seconds_left"].is_number()
    });
    let metrics = [node.get("/metrics").text(), node.get("/metrics/cluster").text()].concat();
    let alerts = include_str!("../../../../docs/alerts.yml");
    for name in alerts.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| word.starts_with("oncekv_")) {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "an alert needs {name}");
    }
}

#[test]
fn every_described_operation_is_served() {
    let cluster = Cluster::start("--nodes 1");
    assert_eq!(cluster.node(1).get("/openapi.json").json(), *SPEC);
    for (template, item) in SPEC["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys().filter(|name| *name != "parameters") {
            let answer = cluster.node(1).send(&method.to_uppercase(), &template.replace(['{', '}'], ""), &[], b"{}");
            assert!(answer.status != 405 && !answer.text().contains("no_such_path"), "{method} {template}");
        }
    }
}
