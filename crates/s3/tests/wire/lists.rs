//! Listings that go on beside deletes, and lists in headers.

use crate::client::Server;
use std::time::Duration;

#[tokio::test]
async fn a_version_is_listed_though_the_one_before_it_is_deleted_between_two_calls_of_its_page() {
    const CALL: Duration = Duration::from_millis(400);
    let server = Server::open().await;
    server
        .put("/docs?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        .await;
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
