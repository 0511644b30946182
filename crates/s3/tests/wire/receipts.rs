//! From format 5 on, one receipt decides a call, and has its whole answer.

use crate::{client::Server, refusals::KEYS, retries::outcome};
use oncekv_types::timeouts::{LONG_RECEIPT_LASTS, RECEIPT_LASTS};
use std::time::Duration;

#[tokio::test]
async fn a_repeated_copy_gets_its_etag_though_its_source_and_its_target_have_changed() {
    for keyed in KEYS {
        let server = Server::open().await;
        server.put("/docs/a", "first").await;
        let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
        let copy = keyed(copy.header("x-amz-checksum-algorithm", "SHA256"));
        let first = copy.clone().send().await;
        for path in ["/docs/a", "/docs/b"] {
            server.put(path, "later").await;
        }
        assert!(first.element("ETag").is_some() && first.element("ChecksumSHA256").is_some(), "{first:?}");
        assert_eq!(copy.send().await.body, first.body);
    }
}

#[tokio::test]
async fn a_refused_copy_gets_its_refusal_again_though_its_source_has_changed() {
    let server = Server::open().await;
    for path in ["/docs/a", "/docs/b"] {
        server.put(path, "first").await;
    }
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").header("if-none-match", "*");
    assert_eq!(outcome(&copy.clone().call("copy")).await, "412 PreconditionFailed");
    server.put("/docs/a", "later").await;
    assert_eq!(outcome(&copy.call("copy")).await, "412 PreconditionFailed");
}

#[tokio::test]
async fn a_failed_condition_stays_the_answer_when_the_bucket_is_gone() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").header("if-match", "*").call("put");
    assert_eq!(outcome(&put).await, "404 NoSuchKey");
    assert_eq!(server.request("DELETE", "/docs").send().await.outcome(), "204");
    assert_eq!(outcome(&put).await, "404 NoSuchKey");
}

#[tokio::test]
async fn a_conditional_put_takes_one_call_to_the_store_whether_or_not_it_is_refused() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "first").await.header("etag").unwrap().to_owned();
    for answer in ["200", "412 PreconditionFailed"] {
        let put = server.request("PUT", "/docs/a").header("if-match", &etag).body("next").call(answer);
        let before = server.store.calls_for_users();
        assert_eq!((&*outcome(&put).await, server.store.calls_for_users() - before), (answer, 1));
    }
}

#[tokio::test]
async fn a_put_loses_no_race_to_writes_that_leave_its_condition_true() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "same").await.header("etag").unwrap().to_owned();
    let put = |id: u32| server.request("PUT", "/docs/a").header("if-match", &etag).body("same").call(&id.to_string());
    let answers = futures_util::future::join_all((0..100).map(|id| put(id).send())).await;
    assert!(answers.iter().all(|answer| answer.outcome() == "200"), "{answers:?}");
}

#[tokio::test]
async fn a_write_names_only_so_many_etags() {
    let server = Server::open().await;
    let put = |count| server.request("PUT", "/docs/a").header("if-none-match", vec!["\"abcdef\""; count].join(","));
    assert_eq!([outcome(&put(400)).await, outcome(&put(500)).await], ["200", "400 InvalidArgument"]);
}

#[tokio::test]
async fn the_receipt_of_any_attempt_lasts_long() {
    assert!(LONG_RECEIPT_LASTS > 2 * RECEIPT_LASTS + Duration::from_secs(60));
    for number in [1, 2] {
        let server = Server::open().await;
        let put = server.request("PUT", "/docs/a").body("first").call("one");
        assert_eq!(outcome(&put.clone().header("amz-sdk-request", format!("attempt={number}"))).await, "200");
        server.put("/docs/a", "later").await;
        server.store.pass(LONG_RECEIPT_LASTS);
        assert_eq!((&*outcome(&put).await, &*server.get("/docs/a").await.body), ("200", "later"));
    }
}
