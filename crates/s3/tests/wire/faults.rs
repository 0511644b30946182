//! Outages, retries and races.

use crate::client::Server;
use oncekv_types::{Error, Key, Space, Span};
use tokio::task::JoinSet;

#[tokio::test]
async fn objects_are_served_while_the_system_range_is_down() {
    let server = Server::open().await;
    server.store.fail_span(Span::prefix(Key::new(Space::System, "")), Error::Unavailable);
    assert_eq!(server.put("/docs", "").await.outcome(), "200");
    assert_eq!(server.put("/docs/a", "saved").await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.body, "saved");
    assert_eq!(server.get("/docs").await.element("Key"), Some("a"));
    assert_eq!(server.get("/perhaps/a").await.outcome(), "503 ServiceUnavailable");
}

#[tokio::test]
async fn a_failure_says_whether_the_write_may_have_been_applied() {
    let server = Server::open().await;
    for (error, outcome) in [
        (Error::Overloaded(oncekv_types::Limit::Disk), "503 SlowDown"),
        (Error::Unavailable, "503 ServiceUnavailable"),
        (Error::OutcomeUnknown, "504 InternalError"),
        (Error::NoSpace, "507 InsufficientStorage"),
    ] {
        server.store.fail(Some(error));
        assert_eq!(server.put("/docs/a", "text").await.outcome(), outcome);
    }
    let conditional = server.request("PUT", "/docs/a").header("if-match", "\"tag\"");
    server.store.fail(Some(Error::Unavailable));
    assert_eq!(conditional.send().await.outcome(), "503 ServiceUnavailable");
}

#[tokio::test]
async fn calls_that_are_each_in_time_do_not_add_up_to_a_late_answer() {
    let server = Server::open().await;
    server.put("/docs/a", "first").await;
    server.store.delay(std::time::Duration::from_secs(6));
    let reads_then_writes = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
    assert_eq!(reads_then_writes.send().await.outcome(), "504 InternalError");
}

#[tokio::test]
async fn an_sdk_retry_does_not_undo_a_later_put() {
    let server = Server::open().await;
    let first = server.request("PUT", "/docs/a").call("one").body("first");
    first.clone().send().await;
    server.put("/docs/a", "second").await;
    assert_eq!(first.send().await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.body, "second");
}

#[tokio::test]
async fn one_of_many_writers_that_saw_the_same_etag_wins() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "start").await.header("etag").unwrap().to_owned();
    let put = |n: usize| server.request("PUT", "/docs/a").header("if-match", &etag).body(n.to_string()).send();
    let outcomes: Vec<_> =
        (0..30).map(put).collect::<JoinSet<_>>().join_all().await.iter().map(|a| a.outcome()).collect();
    assert_eq!(outcomes.iter().filter(|outcome| *outcome == "200").count(), 1, "{outcomes:?}");
    assert_eq!(outcomes.iter().filter(|outcome| *outcome == "412 PreconditionFailed").count(), 29);
}

#[tokio::test]
async fn a_new_version_with_the_same_etag_does_not_fail_a_condition() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "same").await.header("etag").unwrap().to_owned();
    let put = |_| server.request("PUT", "/docs/a").header("if-match", &etag).body("same").send();
    let answers = (0..10).map(put).collect::<JoinSet<_>>().join_all().await;
    assert!(answers.iter().all(|answer| answer.outcome() == "200"), "{answers:?}");
}

#[tokio::test]
async fn changing_metadata_never_brings_old_bytes_back() {
    let server = Server::open().await;
    let touch = server.request("PUT", "/docs/a").header("x-amz-copy-source", "docs/a");
    let touch = touch.header("x-amz-metadata-directive", "REPLACE");
    for _ in 0..20 {
        server.put("/docs/a", "old").await;
        let (touched, _) = tokio::join!(touch.clone().send(), server.put("/docs/a", "new"));
        assert_eq!((&*touched.outcome(), &*server.get("/docs/a").await.body), ("200", "new"));
    }
}
