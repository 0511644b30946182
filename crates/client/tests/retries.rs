//! What the client sends again, and where, against nodes that answer from a script.

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use http::{Request, Response};
use http_body_util::Full;
use oncekv_client::{Client, Error};
use oncekv_gate::{Gate, Limits, Upload};
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::net::TcpListener;

#[derive(Default)]
struct Script {
    /// After these, 200.
    statuses: VecDeque<u16>,
    leader: Option<String>,
    /// How long a request for a key takes.
    delay: Duration,
    /// The idempotency key of each request for a key.
    seen: Vec<Option<String>>,
    briefs: Vec<String>,
}

struct Node {
    url: String,
    gate: Arc<Gate>,
    script: Arc<Mutex<Script>>,
}

fn respond(script: &mut Script, request: Request<Upload>) -> Response<Full<Bytes>> {
    if request.uri().path() == "/v1/routes" {
        let routes = serde_json::json!({ "routes": [{ "start": "", "leader": script.leader, "replicas": [] }] });
        return Response::new(routes.to_string().into());
    }
    if request.uri().path() == "/healthz" {
        return Response::default();
    }
    script.seen.push(request.headers().get("idempotency-key").map(|text| text.to_str().unwrap().into()));
    script.briefs.extend(request.headers().get("oncekv-attempt").map(|text| text.to_str().unwrap().into()));
    let status = script.statuses.pop_front().unwrap_or(200);
    let code = match status {
        429 => "overloaded",
        503 => "unavailable",
        504 => "outcome_unknown",
        507 => "no_space",
        _ => "scripted",
    };
    let body = serde_json::json!({ "error": code, "message": "as scripted" }).to_string();
    Response::builder().status(status).header("etag", "\"v1\"").body(body.into()).unwrap()
}

impl Node {
    async fn start(statuses: &[u16]) -> Self {
        let (listener, gate) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()),
        );
        let url = format!("http://{}", listener.local_addr().unwrap());
        let script = Arc::new(Mutex::new(Script { statuses: statuses.to_vec().into(), ..Script::default() }));
        let shared = script.clone();
        gate.listen(listener, None, move |request| {
            let mut script = shared.lock().unwrap();
            let delay = if request.uri().path().starts_with("/v1/kv/") { script.delay } else { Duration::ZERO };
            let mut response = respond(&mut script, request);
            response.headers_mut().insert("oncekv-cluster", "ours".try_into().unwrap());
            async move {
                tokio::time::sleep(delay).await;
                response
            }
        });
        Self { url, gate, script }
    }

    fn client(&self) -> Client {
        Client::builder(&self.url).build().unwrap()
    }

    fn seen(&self) -> Vec<Option<String>> {
        self.script.lock().unwrap().seen.clone()
    }
}

#[tokio::test]
async fn a_write_with_no_key_is_repeated_only_while_it_surely_had_no_effect() {
    let node = Node::start(&[429, 503, 504]).await;
    assert!(matches!(node.client().put("k", "").at_most_once().await, Err(Error::OutcomeUnknown(_))));
    assert_eq!(node.seen(), [None, None, None]);
}

#[tokio::test]
async fn a_plain_write_says_that_it_is_a_resend_once_an_attempt_is_in_doubt() {
    let node = Node::start(&[503, 504, 503, 504]).await;
    assert_eq!(node.client().put("k", "").await.unwrap(), "v1");
    let (seen, briefs) = (node.seen(), node.script.lock().unwrap().briefs.clone());
    assert!(seen.iter().all(|key| key.is_some() && *key == seen[0]), "{seen:?}");
    let again = briefs[1].replace("first", "again");
    assert!(briefs[..2].iter().all(|brief| brief.starts_with("first ")) && briefs[2..] == [&*again; 3], "{briefs:?}");
}

#[tokio::test]
async fn a_conditional_write_is_repeated_under_one_idempotency_key() {
    let node = Node::start(&[504, 503, 504]).await;
    assert_eq!(node.client().put("k", "").if_absent().await.unwrap(), "v1");
    let seen = node.seen();
    assert!(seen.len() == 4 && seen.iter().all(|key| key.is_some() && *key == seen[0]), "{seen:?}");
}

#[tokio::test]
async fn a_later_refusal_does_not_hide_an_attempt_in_doubt() {
    let node = Node::start(&[504, 507, 507]).await;
    assert!(matches!(node.client().put("k", "").exactly_once().await, Err(Error::OutcomeUnknown(_))));
    assert!(matches!(node.client().put("k", "").exactly_once().await, Err(Error::Refused { status: 507, .. })));
}

#[tokio::test]
async fn writes_go_to_the_leader_and_elsewhere_once_it_stops() {
    let (first, leader) = (Node::start(&[]).await, Node::start(&[]).await);
    first.script.lock().unwrap().leader = Some(leader.url.clone());
    let client = first.client();
    client.load_routes("").await.unwrap();
    client.put("k", "").await.unwrap();
    assert_eq!((first.seen().len(), leader.seen().len()), (0, 1));
    leader.gate.drain(Duration::from_secs(30)).await;
    client.put("k", "").exactly_once().await.unwrap();
    assert_eq!((first.seen().len(), leader.seen().len()), (1, 1));
}

/// A client of `node`, which names as the leader one that says whose it is, and answers nothing else.
async fn client_with_silent_leader(node: &Node) -> Client {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    node.script.lock().unwrap().leader = Some(format!("http://{}", silent.local_addr().unwrap()));
    Gate::new(Limits::default(), env!("CARGO_TARGET_TMPDIR").into()).listen(silent, None, async |request| {
        if request.uri() != "/v1/routes?start=0&end=0" {
            std::future::pending::<()>().await;
        }
        Response::builder().header("oncekv-cluster", "ours").body(String::new()).unwrap()
    });
    let client = Client::builder(&node.url).timeout(Duration::from_secs(10)).build().unwrap();
    client.load_routes("").await.unwrap();
    client
}

#[tokio::test]
async fn a_silent_node_is_given_up_on_and_then_avoided() {
    let node = Node::start(&[]).await;
    let client = client_with_silent_leader(&node).await;
    let (plain, keyed) = tokio::join!(client.put("k", "").at_most_once(), client.put("k", ""));
    assert!(matches!(&plain, Err(Error::OutcomeUnknown(why)) if why.contains("fell silent")), "{plain:?}");
    assert_eq!((keyed.unwrap(), node.seen().len()), ("v1".into(), 1));
    // Longer than a node is avoided for a single failure.
    tokio::time::sleep(Duration::from_millis(2200)).await;
    assert_eq!(client.put("k", "").await.unwrap(), "v1");
}

#[tokio::test]
async fn a_node_that_is_finishing_its_requests_is_waited_for() {
    let (first, leader) = (Node::start(&[]).await, Node::start(&[]).await);
    first.script.lock().unwrap().leader = Some(leader.url.clone());
    leader.script.lock().unwrap().delay = Duration::from_secs(4);
    let client = first.client();
    client.load_routes("").await.unwrap();
    let put = tokio::spawn(client.put("k", "").at_most_once().into_future());
    while leader.seen().is_empty() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    leader.gate.drain(Duration::from_secs(60)).await;
    assert_eq!(put.await.unwrap().unwrap(), "v1");
}

#[tokio::test]
async fn a_slow_node_is_waited_for() {
    let (first, leader) = (Node::start(&[]).await, Node::start(&[]).await);
    first.script.lock().unwrap().leader = Some(leader.url.clone());
    leader.script.lock().unwrap().delay = Duration::from_secs(2);
    let client = first.client();
    client.load_routes("").await.unwrap();
    assert_eq!((client.put("k", "").await.unwrap(), first.seen().len()), ("v1".into(), 0));
}

#[tokio::test]
async fn writes_that_wait_for_a_busy_node_follow_their_range() {
    let (busy, heir) = (Node::start(&[]).await, Node::start(&[]).await);
    busy.script.lock().unwrap().leader = Some(busy.url.clone());
    busy.script.lock().unwrap().delay = Duration::from_secs(3600);
    let client = busy.client();
    client.load_routes("").await.unwrap();
    let mut puts: FuturesUnordered<_> = (0..40).map(|_| client.put("k", "").into_future()).collect();
    assert!(puts.next().now_or_never().is_none());
    for node in [&busy, &heir] {
        node.script.lock().unwrap().leader = Some(heir.url.clone());
    }
    client.load_routes("").await.unwrap();
    // Had they all been sent, none could be sent again.
    assert!(puts.any(|put| std::future::ready(put.is_ok())).await);
    assert!(!heir.seen().is_empty());
}

#[tokio::test]
async fn a_scan_without_its_last_line_is_an_error() {
    let node = Node::start(&[]).await;
    assert!(matches!(node.client().scan("").await.unwrap().next().await, Err(Error::ScanBroken(_))));
}
