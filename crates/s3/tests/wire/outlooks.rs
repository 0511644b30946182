//! What depends on the rest of the cluster: its format, and its clocks.

use crate::{
    client::Server,
    retries::{attempt, outcome},
    shared_ids::from_libcurl,
    uploads::upload,
};
use oncekv_types::{Change, Condition, Format, Guard, Key, Outlook, Request, Service, Value, Write};
use std::time::SystemTime;
use time::{OffsetDateTime, format_description::well_known::Iso8601};
use tokio::sync::watch;

async fn start(outlook: Outlook) -> (Server, watch::Sender<Outlook>) {
    let (server, sender) = (Server::open().await, watch::Sender::new(outlook));
    server.gate.follow(sender.subscribe());
    (server, sender)
}

/// As a node of release 0.3.0 writes: under the call's bare key, or with none through the HTTP API.
async fn old_put(server: &Server, idempotency_key: Option<&str>) {
    let value = Value::new("first".into());
    // This only keeps a digest out of the receipt.
    server.put("/docs/source", "first").await;
    let guard = Some(Box::new(Guard {
        key: Key::user("docs/source").unwrap(),
        fingerprint: value.fingerprint(),
        digest: None,
    }));
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard };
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
    // A forked call with other bytes is still a separate write.
    assert_eq!(outcome(&attempt(&server, "PUT", 1).body("other")).await, "200");
    assert_eq!(server.get("/docs/a").await.body, "other");
}

#[tokio::test]
async fn a_late_first_attempt_meets_its_retry_from_before_the_end_of_an_upgrade() {
    for format in [Format::THIRD, Format::FOURTH] {
        for (is_by_old_node, is_copy) in [(true, false), (true, true), (false, false), (false, true)] {
            let (server, outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
            server.put("/docs/source", "first").await;
            let write = |number| match is_copy {
                true => attempt(&server, "PUT", number).header("x-amz-copy-source", "docs/source"),
                false => attempt(&server, "PUT", number).body("first"),
            };
            let first = write(1).signed_ago(1);
            match is_by_old_node {
                true => old_put(&server, Some("same")).await,
                false => assert_eq!(outcome(&write(2)).await, "200"),
            }
            server.put("/docs/source", "changed").await;
            server.put("/docs/a", "later").await;
            outlook.send_replace(Outlook { format, ..Default::default() });
            let after = [outcome(&first).await, server.get("/docs/a").await.body];
            assert_eq!(after, ["504 InternalError", "later"], "{format:?} {is_by_old_node} {is_copy}");
        }
    }
}

/// A known issue. Release 0.3.0 writes such a copy with no idempotency key, so nothing tells of the retry that it served.
#[tokio::test]
#[should_panic = "it applied twice"]
async fn a_late_copy_onto_itself_meets_its_retry_at_a_node_of_the_last_release() {
    let (server, _outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    server.put("/docs/a", "first").await;
    let first = attempt(&server, "PUT", 1).header("x-amz-copy-source", "docs/a");
    let first = first.header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-copied", "yes").signed_ago(1);
    old_put(&server, None).await;
    server.put("/docs/a", "later").await;
    outcome(&first).await;
    assert_eq!(server.get("/docs/a").await.header("x-amz-meta-copied"), None, "it applied twice");
}

/// A known issue. With such a condition, release 0.3.0 refuses a first attempt after a mere read, so that is all that it does here.
#[tokio::test]
#[should_panic = "it was judged anew"]
async fn a_write_that_a_node_of_the_last_release_has_refused_stays_refused() {
    let (server, _outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    let etag_of_first = "\"8b04d5e3775d298e78455efc5ca404d5\"";
    server.put("/docs/a", "unfit").await;
    assert_eq!(outcome(&server.request("HEAD", "/docs/a").header("if-match", etag_of_first)).await, "412");
    server.put("/docs/a", "first").await;
    let put = server.request("PUT", "/docs/a").header("if-match", etag_of_first).body("refused").call("same");
    outcome(&put.header("amz-sdk-request", "attempt=2")).await;
    assert_eq!(server.get("/docs/a").await.body, "first", "it was judged anew");
}

#[tokio::test]
async fn a_copy_is_no_repeat_of_a_put_or_a_delete_that_had_its_key() {
    for (method, body) in [("PUT", "first"), ("PUT", "other"), ("DELETE", "")] {
        let server = Server::open().await;
        server.put("/docs/source", "first").await;
        let keyed = |method| server.request(method, "/docs/a").header("idempotency-key", "job");
        keyed(method).body(body).send().await;
        server.put("/docs/a", "later").await;
        assert_eq!(outcome(&keyed("PUT").header("x-amz-copy-source", "docs/source")).await, "200");
        assert_eq!(server.get("/docs/a").await.body, "first");
    }
}

#[tokio::test]
async fn a_resend_after_an_upgrade_meets_the_attempt_before_it() {
    let (server, outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    let delete = from_libcurl(&server, "DELETE");
    assert_eq!(outcome(&delete.clone().on_used_connection()).await, "204");
    server.put("/docs/a", "later").await;
    outlook.send_replace(Outlook::default());
    assert_eq!(outcome(&delete).await, "504 InternalError");
    assert_eq!(server.get("/docs/a").await.body, "later");
}

#[tokio::test]
async fn an_attempt_that_outlasts_an_upgrade_does_not_write_under_its_old_name() {
    let (server, outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    let slow = attempt(&server, "PUT", 1).body("x").unsigned_header("expect", "100-continue").sign().0;
    let answer = slow.send_with_pause(Some(|| _ = outlook.send_replace(Outlook::default()))).await;
    assert_eq!([answer.outcome(), server.get("/docs/a").await.outcome()], ["503 ServiceUnavailable", "404 NoSuchKey"]);
    assert_eq!(outcome(&attempt(&server, "PUT", 2).body("x")).await, "200");
}

#[tokio::test]
async fn a_node_whose_clock_is_slow_lists_no_object_as_older_than_it_is() {
    let (server, _) = start(Outlook { clock_correction_seconds: 600, ..Default::default() }).await;
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 602;
    let (value, modified_unix_ms) = (Value::default(), Some(seconds * 1000));
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms, guard: None };
    let (key, condition) = (Key::user("docs/a").unwrap(), Condition::default());
    let write = Write { key, change, condition, idempotency_key: None, permit: None };
    server.store.call(Request::Write(write)).await.unwrap();
    let listed = OffsetDateTime::parse(server.get("/docs").await.element("LastModified").unwrap(), &Iso8601::DEFAULT);
    assert_eq!(listed.unwrap().unix_timestamp(), seconds as i64);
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

#[tokio::test]
async fn a_resend_through_a_proxy_meets_an_attempt_that_left_no_mark() {
    let (server, _outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    let delete = attempt(&server, "DELETE", 1).unsigned_header("x-forwarded-for", "192.0.2.1");
    assert_eq!(outcome(&delete).await, "204");
    server.put("/docs/a", "later").await;
    let resend = delete.unsigned_header("user-agent", "aws-sdk-cpp/1.11.920").on_used_connection();
    assert_eq!((&*outcome(&resend).await, &*server.get("/docs/a").await.body), ("504 InternalError", "later"));
}

#[tokio::test]
async fn a_retried_completion_gets_200_if_a_node_of_the_last_release_has_applied_it() {
    let (server, _outlook) = start(Outlook { format: Format::THIRD, ..Default::default() }).await;
    let (target, parts) = upload(&server, &["first"]).await;
    old_put(&server, Some("same")).await;
    server.request("DELETE", &target).send().await;
    server.put("/docs/a", "later").await;
    let complete = server.request("POST", &target).body(parts);
    let retry = complete.clone().call("same").send().await;
    assert!(retry.outcome() == "200" && retry.element("ETag").is_some(), "{retry:?}");
    assert_eq!(outcome(&complete.call("another")).await, "404 NoSuchUpload");
    assert_eq!(server.get("/docs/a").await.body, "later");
}
