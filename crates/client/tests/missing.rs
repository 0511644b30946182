//! Going round a node that has fallen silent, against nodes that a test writes.

use bytes::Bytes;
use http::{Method, Response};
use http_body_util::Full;
use oncekv_client::{Client, Error};
use oncekv_gate::{Gate, Limits};
use serde_json::json;
use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{net::TcpListener, time::sleep};

const NAMES: [&str; 3] = ["leader", "near", "far"];

#[derive(Default)]
struct Node {
    is_silent: AtomicBool,
    /// It still answers probes, so only another node's word can make a client leave it.
    is_stuck: AtomicBool,
    names_leader: AtomicBool,
    /// For keys.
    requests: AtomicUsize,
}

/// One range, on nodes with those names, each in a zone of its name. The client is in zone `near`.
async fn start() -> (Client, [Arc<Node>; 3]) {
    let mut listeners = Vec::new();
    for _ in NAMES {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let urls = Vec::from_iter(listeners.iter().map(|it| format!("http://{}", it.local_addr().unwrap())));
    let names = serde_json::Value::from_iter(urls.iter().cloned().zip(NAMES));
    let route = json!({ "start": "", "leader": urls[0], "replicas": urls });
    let routes = json!({ "cluster": "ours", "routes": [route], "names": names, "zones": names }).to_string();
    let nodes = NAMES.map(|_| Arc::new(Node::default()));
    for ((listener, node), name) in listeners.into_iter().zip(nodes.clone()).zip(NAMES) {
        let routes = routes.clone();
        Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()).listen(listener, None, move |request| {
            let (node, routes) = (node.clone(), routes.clone());
            async move {
                let is_for_key = request.uri().path().starts_with("/v1/kv/");
                node.requests.fetch_add(is_for_key.into(), Relaxed);
                if node.is_silent.load(Relaxed) || (is_for_key && node.is_stuck.load(Relaxed)) {
                    pending::<()>().await;
                }
                let mut reply =
                    Response::builder().header("oncekv-cluster", "ours").header("content-type", "text/plain");
                if node.names_leader.load(Relaxed) {
                    reply = reply.header("oncekv-missing", "stranger,leader");
                }
                let body = if is_for_key && request.method() != Method::GET { String::new() } else { routes };
                let reply = reply.header("etag", format!("\"{name}\"")).header("last-modified", DATE);
                reply.body(Full::<Bytes>::from(body)).unwrap()
            }
        });
    }
    let client = Client::builder(&urls[2]).zone("near").build().unwrap();
    client.load_routes("").await.unwrap();
    (client, nodes)
}

const DATE: &str = "Sun, 06 Nov 1994 08:49:37 GMT";

#[tokio::test]
async fn a_node_that_an_answer_names_gets_no_write_until_it_answers_again() {
    let (client, [leader, near, _]) = start().await;
    leader.is_silent.store(true, Relaxed);
    near.names_leader.store(true, Relaxed);
    assert_eq!(client.get("k").await.unwrap().unwrap().version, "near");
    assert_eq!(client.put("k", "").at_most_once().await.unwrap(), "near");
    assert_eq!(leader.requests.load(Relaxed), 0);

    leader.is_silent.store(false, Relaxed);
    near.names_leader.store(false, Relaxed);
    while client.put("k", "").await.unwrap() != "leader" {
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_write_leaves_a_named_node_only_if_it_can_be_repeated() {
    let (client, [leader, near, _]) = start().await;
    leader.is_stuck.store(true, Relaxed);
    let once = tokio::spawn(client.put("k", "").at_most_once().into_future());
    let repeatable = tokio::spawn(client.put("k", "").into_future());
    while leader.requests.load(Relaxed) < 2 {
        sleep(Duration::from_millis(5)).await;
    }
    near.names_leader.store(true, Relaxed);
    leader.is_silent.store(true, Relaxed);
    assert_eq!(repeatable.await.unwrap().unwrap(), "near");
    assert!(!once.is_finished());
    assert!(matches!(once.await.unwrap(), Err(Error::OutcomeUnknown(_))));
}

#[tokio::test]
async fn a_node_that_answers_is_used_though_another_names_it() {
    let (client, [_, near, _]) = start().await;
    near.names_leader.store(true, Relaxed);
    let mut led = 0;
    for _ in 0..20 {
        client.get("k").await.unwrap();
        sleep(Duration::from_millis(10)).await;
        led += usize::from(client.put("k", "").await.unwrap() == "leader");
    }
    assert!(led > 10, "{led}");
}

#[tokio::test]
async fn a_get_that_a_follower_keeps_waiting_is_answered_by_the_leader() {
    let (client, [_, near, _]) = start().await;
    while client.get("k").await.unwrap().unwrap().version != "near" {}
    near.is_stuck.store(true, Relaxed);
    // With no hedge, it would be sent again after a second.
    let get = tokio::time::timeout(Duration::from_millis(900), client.get("k"));
    assert_eq!(get.await.unwrap().unwrap().unwrap().version, "leader");
}
