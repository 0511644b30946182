//! What depends on the rest of the cluster: its format, and its clocks.

use crate::{
    client::Server,
    retries::{attempt, outcome},
};
use oncekv_types::{Change, Condition, Format, Key, Outlook, Request, Service, Value, Write};
use tokio::sync::watch;

async fn start(outlook: Outlook) -> (Server, watch::Sender<Outlook>) {
    let (server, sender) = (Server::open().await, watch::Sender::new(outlook));
    server.gate.follow(sender.subscribe());
    (server, sender)
}

/// As a node of release 0.3.0 writes: under the call's bare key, or with none through the HTTP API.
async fn old_put(server: &Server, idempotency_key: Option<&str>) {
    let value = Value::new("first".into());
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    let (key, idempotency_key) = (Key::user("docs/a").unwrap(), idempotency_key.map(String::from));
    let write = Write { key, change, condition: Condition::default(), idempotency_key, permit: None };
    server.store.call(Request::Write(write)).await.unwrap();
}

#[tokio::test]
async fn a_retry_meets_what_a_node_of_the_last_release_has_applied() {
    for (format, is_copy) in
        [(Format::THIRD, false), (Format::THIRD, true), (Format::FOURTH, false), (Format::FOURTH, true)]
    {
        let (server, _) = start(Outlook { format, ..Default::default() }).await;
        server.put("/docs/source", "first").await;
        old_put(&server, Some("same")).await;
        server.put("/docs/a", "later").await;
        let copy = server.request("PUT", "/docs/a").header("x-amz-copy-source", "docs/source");
        outcome(&if is_copy {
            copy.header("idempotency-key", "same")
        } else {
            attempt(&server, "PUT", 2).body("first")
        })
        .await;
        assert_eq!(server.get("/docs/a").await.body, "later");
    }
}

#[tokio::test]
async fn a_retry_at_a_node_of_the_last_release_meets_what_this_one_has_applied() {
    let (server, _) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    assert_eq!(outcome(&attempt(&server, "PUT", 1).body("first")).await, "200");
    server.put("/docs/a", "later").await;
    old_put(&server, Some("same")).await;
    assert_eq!(server.get("/docs/a").await.body, "later");
    // A forked call is still a separate write.
    assert_eq!(outcome(&attempt(&server, "PUT", 1).body("first")).await, "200");
    assert_eq!(server.get("/docs/a").await.body, "first");
}

#[tokio::test]
async fn an_etag_keeps_its_old_spelling_until_the_upgrade_is_finished() {
    let (server, outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    old_put(&server, None).await;
    let old = server.get("/docs/a").await.header("etag").unwrap().to_owned();
    assert!(!old.contains('.') && !server.get("/docs").await.element("ETag").unwrap().contains('.'), "{old}");
    outlook.send_replace(Outlook::default());
    let resumed = server.request("GET", "/docs/a").header("range", "bytes=1-").header("if-range", &old).send().await;
    assert!(resumed.body == "irst" && resumed.header("etag").unwrap().contains('.'), "{resumed:?}");
}

#[tokio::test]
async fn a_node_whose_clock_is_fast_goes_by_the_others() {
    let (server, _) = start(Outlook { clock_correction_seconds: -400, ..Default::default() }).await;
    let put = server.request("PUT", "/docs/a").call("one");
    assert_eq!(outcome(&put.clone().signed_ago(400)).await, "200");
    assert_eq!(outcome(&put.signed_ago(750)).await, "403 RequestTimeTooSkewed");
}
