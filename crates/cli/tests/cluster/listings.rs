//! An answer gives the place that it has reached, and the next request can go on from there.

use crate::{harness::Cluster, http::Node};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use serde_json::json;
use std::time::{Duration, Instant};

#[test]
fn a_listing_amid_many_deleted_objects_gives_no_empty_page_while_it_has_time() {
    let cluster = Cluster::start("--nodes 1 --set log.audit=off");
    let node = cluster.node(1);
    assert_eq!(node.s3(Node::OPEN, "PUT", "/docs", &[], b"").status, 200);
    cluster.run("rule set docs/ --history").text();
    for batch in 0..41 {
        let line = |number| format!("{}\n\n", json!({ "put": format!("docs/logs/{batch}-{number}"), "size": 0 }));
        let answer = node.send("POST", "/v1/batch", &[], String::from_iter((0..1000).map(line)).as_bytes());
        assert_eq!(answer.status, 200, "{}", answer.text());
    }
    cluster.run("rm -r docs/logs/").text();
    node.put("docs/logs/today", "text");

    let endpoint = format!("http://127.0.0.1:{}", node.s3_port()).parse().unwrap();
    let (bucket, key) =
        (Bucket::new(endpoint, UrlStyle::Path, "docs", "any").unwrap(), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let get = |list: &ListObjectsV2| {
        agent.get(list.sign(Duration::from_secs(600)).as_str()).call().unwrap().body_mut().read_to_string().unwrap()
    };
    for (delimiter, wanted) in [("", "today</Key>"), ("/", "<Prefix>logs")] {
        let mut list = bucket.list_objects_v2(Some(&key));
        list.query_mut().insert("delimiter", delimiter);
        let mut of_version_1 = list.clone();
        of_version_1.query_mut().remove("list-type");
        assert!(get(&of_version_1).contains(wanted));
        loop {
            let (began, page) = (Instant::now(), get(&list));
            if page.contains(wanted) {
                break;
            }
            assert!(began.elapsed() >= Duration::from_secs(6), "{page}");
            list.with_continuation_token(
                ListObjectsV2::parse_response(&page).unwrap().next_continuation_token.unwrap(),
            );
        }
    }
    assert_eq!(node.s3(Node::OPEN, "DELETE", "/docs", &[], b"").status, 409);
}

#[test]
fn a_cursor_may_be_given_with_versions_again() {
    let cluster = Cluster::start("--nodes 1");
    crate::backup_changes::put(&cluster, "a b", "text");
    let first = cluster.node(1).get("/v1/scan?versions=true&limit=1").lines();
    let next = format!("/v1/scan?versions=true&limit=1&cursor={}", first[1]["cursor"].as_str().unwrap());
    assert_eq!(cluster.node(1).get(&next).lines()[0]["key"], "b");
}
