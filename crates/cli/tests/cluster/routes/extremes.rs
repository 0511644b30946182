//! No number stops a node, and whatever is accepted can be backed up, restored and mirrored.

use super::Guarded;
use crate::{harness::Cluster, http::kv};
use oncekv_api::encode;
use oncekv_http::ROUTES;
use serde_json::json;

const PARAMETERS: [&str; 5] = ["limit", "since", "since=now&wait", "cursor", "version"];
/// `#` stands for the number.
const HEADERS: [(&str, &str); 12] = [
    ("Oncekv-Timeout", "#"),
    ("Oncekv-Expires", "#"),
    ("Oncekv-Modified", "#"),
    ("Oncekv-Attempt", "first #"),
    ("Oncekv-Attempt", "again #"),
    ("Oncekv-Restore", "parts=#"),
    ("Oncekv-Restore-Id", "#"),
    ("Range", "bytes=#-"),
    ("Range", "bytes=0-#"),
    ("Range", "bytes=-#"),
    ("If-Match", "\"#\""),
    ("Date", "#"),
];
const BODIES: [(&str, &str); 7] = [
    ("PATCH /v1/kv/k", "# 0 0\n"),
    ("PATCH /v1/kv/k", "1 # 0\n"),
    ("PATCH /v1/kv/k", "end 0 #\n"),
    ("POST /v1/batch", "{\"put\":\"k\",\"size\":#}\n\n"),
    ("PUT /v1/rules/r/", r##"{"expire":"#","history":{"every":"#","for":"#"}}"##),
    ("POST /v1/keys", r#"{"role":"read-only","expires_in_seconds":#}"#),
    ("POST /v1/delete", r##"{"keys":["k"],"versions":["#"]}"##),
];

fn extremes() -> Vec<String> {
    let numbers =
        [31, 32, 63, 64].into_iter().flat_map(|bits| [(1u128 << bits) - 1, 1 << bits]).map(|it| it.to_string());
    let others = [
        "0",
        "-1",
        "1ns",
        "100y",
        "101y",
        "200000000000y",
        "18446744073709551615s",
        "18446744073709551615s 1000000000ns",
        "0000-01-01T00:00:00Z",
        "1970-01-01T00:00:00Z",
        "9999-12-31T23:59:59.999999999Z",
        "9999-12-31T23:59:60Z",
        "9999-12-31T23:00:00-23:59",
        "Thu, 01 Jan 1970 00:00:00 GMT",
        "Fri, 31 Dec 9999 23:59:59 GMT",
        "vffffffffffffffff.ffffffffffffffff",
    ];
    numbers.chain(others.map(String::from)).collect()
}

/// Both other clusters must get every key under `kept/`.
fn check_copies(node: &Guarded) {
    assert!(!node.log().contains("panicked"));
    let [standby, target] = [(); 2].map(|()| Cluster::start("--nodes 1"));
    node.run("backup '' all.tar").text();
    standby.run(&format!("restore {} --access-keys skip", node.cluster.path("all.tar").display())).text();
    node.run(&format!("mirror '' --once --to http://127.0.0.1:{}", target.port)).text();
    for copy in [standby, target] {
        assert_eq!(copy.run("ls kept/").text(), node.run("ls kept/").text());
    }
}

#[test]
fn no_number_time_or_date_causes_a_panic_or_stops_a_copy() {
    let node = Guarded::start();
    // A panic would leave a request with no answer.
    let send = |line: &str, headers: &[(&str, &str)], body: &str| node.send(&node.admin, line, headers, body).status;
    assert_eq!(send("PUT /v1/kv/k", &[], "value"), 200);
    for (number, text) in extremes().iter().enumerate() {
        for route in ROUTES {
            send(
                &format!("{} {}", route.method, route.path.replace("/rules/", "/rules/r/")),
                &[("Oncekv-Timeout", text)],
                "",
            );
        }
        for parameter in PARAMETERS {
            for line in ["GET /v1/scan?prefix=k&", "GET /v1/kv/k?", "POST /v1/delete-prefix?prefix=z&"] {
                send(&format!("{line}{parameter}={}", encode(text)), &[], "");
            }
        }
        for (place, (name, form)) in HEADERS.into_iter().enumerate() {
            let (text, once) = (form.replace('#', text), format!("{number}.{place}"));
            let key = format!("{}/{once}", if name == "Oncekv-Expires" { "passing" } else { "kept" });
            node.send(&node.admin, &format!("PUT {}", kv(&key)), &[(name, &text), ("Idempotency-Key", &once)], "value");
            node.send(&node.admin, &format!("GET {}", kv(&key)), &[], "");
            node.send(&node.admin, "GET /v1/kv/k", &[(name, &text)], "");
        }
        for (line, form) in BODIES {
            let edit = [("Content-Type", oncekv_api::EDITS), ("If-Match", "*")];
            node.send(&node.admin, line, if line.starts_with("PATCH") { &edit } else { &[] }, form.replace('#', text));
        }
        send(&format!("PUT /v1/formats/{}", encode(text)), &[], "");
    }
    check_copies(&node);
}

#[test]
fn a_body_past_its_route_s_limit_is_refused_unread() {
    let node = Guarded::start();
    let takes_none = [
        "/v1/accept-clocks",
        "/v1/confirm-rules",
        "/v1/drains/",
        "/v1/repair/pause",
        "/v1/repair/resume",
        "/v1/formats/",
        "/v1/kv/",
        "/v1/copy/value",
    ];
    for route in ROUTES.iter().filter(|it| ["PUT", "POST"].contains(&it.method) && !takes_none.contains(&it.path)) {
        let query = match route.path {
            "/v1/delete-prefix" => "?prefix=z",
            "/v1/copy/notes" => "?name=z",
            _ => "",
        };
        let line = format!("{} {}{query}", route.method, route.path);
        let status = |bytes| {
            let headers = format!("Authorization: Bearer {}\r\nContent-Length: {bytes}", node.admin);
            node.cluster.node(1).raw(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n"))
        };
        assert_eq!([status(route.body_bytes), status(route.body_bytes + 1)], [400, 413], "{line}");
    }
}

#[test]
fn a_cluster_at_the_limits_of_keys_attributes_rules_and_buckets_can_be_copied() {
    let node = Guarded::start();
    let send = |line: &str, headers: &[(&str, &str)], body: String| {
        let answer = node.send(&node.admin, line, headers, body);
        assert_eq!(answer.status, 200, "{line}: {}", answer.body.escape_ascii());
    };
    let names = Vec::from_iter((0..256).map(|number| format!("kept/{number:03}{}", "\u{1}".repeat(1016))));
    send("POST /v1/batch", &[], names.iter().map(|key| format!("{}\nx\n", json!({ "put": key, "size": 1 }))).collect());
    // Its leader writes that expiry as a date, which is longer.
    let attributes = format!("oncekv-expires-unix-ms=99999s&note={}", "x".repeat(8160));
    send("PUT /v1/kv/kept/full", &[("Oncekv-Restore", "true"), ("Oncekv-Attributes", &attributes)], "x".into());
    let rule = |number: u32| json!({ "id": number.to_string(), "prefix": "x".repeat(900), "has_filter": true, "is_enabled": true, "expire_days": 90 });
    let lifecycle = Vec::from_iter((0..1000).map(rule));
    let rules = json!({ "docs/": { "bucket": { "created_unix_ms": 1, "lifecycle": lifecycle } } });
    let buckets = json!({ "docs": { "created_unix_ms": 1, "has_rules": true } });
    send("PUT /v1/registries", &[], json!({ "registries": { "buckets": buckets, "rules": rules } }).to_string());
    check_copies(&node);
}

#[test]
fn a_content_type_that_no_answer_could_have_is_refused() {
    let cluster = Cluster::start("--nodes 1");
    assert_eq!(cluster.node(1).send("PUT", &kv("k"), &[("Oncekv-Attributes", "content-type=a%0Ab")], b"").status, 400);
}
