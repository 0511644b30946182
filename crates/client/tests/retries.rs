//! What the client sends again, and where, against nodes that answer from a script.

use bytes::Bytes;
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
    /// The idempotency key of each request for a key.
    seen: Vec<Option<String>>,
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
    script.seen.push(request.headers().get("idempotency-key").map(|text| text.to_str().unwrap().into()));
    let response = Response::builder().status(script.statuses.pop_front().unwrap_or(200)).header("etag", "\"v1\"");
    response.body(r#"{"error":"scripted","message":"as scripted"}"#.into()).unwrap()
}

impl Node {
    async fn start(statuses: &[u16]) -> Self {
        let (listener, gate) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Gate::new(Limits::default()));
        let url = format!("http://{}", listener.local_addr().unwrap());
        let script = Arc::new(Mutex::new(Script { statuses: statuses.to_vec().into(), ..Script::default() }));
        let shared = script.clone();
        gate.listen(listener, None, move |request| std::future::ready(respond(&mut shared.lock().unwrap(), request)));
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
async fn a_plain_write_is_repeated_only_while_it_surely_had_no_effect() {
    let node = Node::start(&[429, 503, 504]).await;
    assert!(matches!(node.client().put("k", "").await, Err(Error::OutcomeUnknown(_))));
    assert_eq!(node.seen(), [None, None, None]);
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

#[tokio::test]
async fn a_scan_without_its_last_line_is_an_error() {
    let node = Node::start(&[]).await;
    assert!(matches!(node.client().scan("").await.unwrap().next().await, Err(Error::ScanBroken(_))));
}
