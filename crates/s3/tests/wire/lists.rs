//! Listings that go on beside deletes, and lists in headers.

use crate::client::Server;
use std::time::Duration;

#[tokio::test]
async fn a_version_is_listed_though_the_one_before_it_is_deleted_between_two_calls_of_its_page() {
    const CALL: Duration = Duration::from_millis(400);
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    for calls in 0..3 {
        let put =
            async || server.put(&format!("/docs/{calls}"), "").await.header("x-amz-version-id").unwrap().to_owned();
        let (older, newer) = (put().await, put().await);
        server.store.delay(CALL);
        let page = format!("/docs?versions=&key-marker={calls}&version-id-marker={newer}");
        let page = tokio::spawn(server.request("GET", &page).send());
        tokio::time::sleep(CALL * calls + CALL / 2).await;
        server.store.delay(Duration::ZERO);
        assert_eq!(server.request("DELETE", &format!("/docs/{calls}?versionId={newer}")).send().await.outcome(), "204");
        assert_eq!(page.await.unwrap().element("VersionId"), Some(&*older), "after {calls} calls");
    }
}

#[tokio::test]
async fn the_attributes_that_are_asked_for_may_have_a_line_each() {
    let (server, name) = (Server::open().await, "x-amz-object-attributes");
    server.put("/docs/a", "hello").await;
    let (signed, _) = server.request("GET", "/docs/a?attributes=").header(name, "ETag,ObjectSize").sign();
    let answer = signed.header(name, "ETag").unsigned_header(name, "ObjectSize").send_as_it_is().await;
    assert!(answer.element("ObjectSize") == Some("5") && answer.element("ETag").is_some(), "{answer:?}");
}

#[tokio::test]
async fn a_listing_that_runs_out_of_time_goes_on_by_its_token_and_tells_pyarrow_nothing_false() {
    use oncekv_service::{Request, Service};
    use oncekv_types::{Action, Batch, Key, Operation};
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    for batch in 0..41 {
        let delete =
            |number| Operation::new(Key::user(&format!("docs/logs/{batch}-{number}")).unwrap(), Action::Delete);
        server.store.call(Request::Batch(Batch::new((0..1000).map(delete).collect()).into())).await.unwrap();
    }
    server.put("/docs/logs/today", "text").await;

    server.store.delay(Duration::from_secs(6));
    let list = server.request("GET", "/docs?delimiter=%2F&list-type=2&max-keys=1&prefix=logs%2F");
    let from = |agent| list.clone().unsigned_header("user-agent", agent).send();
    let recovery = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        server.store.delay(Duration::ZERO);
    };
    let (pyarrow, other, ()) = tokio::join!(from("aws-sdk-cpp/1.11"), from("Botocore/1"), recovery);
    assert_eq!((other.element("KeyCount"), other.element("IsTruncated")), (Some("0"), Some("true")), "{}", other.body);
    assert_eq!((pyarrow.element("Key"), pyarrow.header("transfer-encoding")), (Some("logs/today"), Some("chunked")));

    let token = other.element("NextContinuationToken").unwrap();
    let next = server.get(&format!("/docs?continuation-token={token}&list-type=2&prefix=logs%2F")).await;
    assert_eq!(next.element("Key"), Some("logs/today"));
}

#[tokio::test]
async fn a_question_for_a_folder_that_fails_late_gets_no_whole_answer() {
    let server = Server::open().await;
    server.store.delay(Duration::from_millis(2400));
    server.store.fail_span(
        oncekv_types::Span::prefix(oncekv_types::Key::user("docs/").unwrap()),
        oncekv_types::Error::Unavailable,
    );
    let list = server.request("GET", "/docs?list-type=2&max-keys=1&prefix=logs%2F");
    let answer = list.unsigned_header("user-agent", "aws-sdk-cpp/1.11").send().await;
    assert!(answer.body.contains("<Cause>"), "{}", answer.body);
}
