//! An id names one version, and a call that has one, or gets one, does the same whatever versioning each attempt finds.

use crate::client::Server;

#[tokio::test]
async fn values_from_before_and_after_a_rule_are_listed_with_ids_of_their_own() {
    let server = Server::open().await;
    let admin = server.access.authenticate(&Default::default()).await.unwrap();
    server.put("/docs/plan", "first").await;
    server.access.set_rule(&admin, "docs/", Some(Default::default()), None).await.unwrap();
    server.put("/docs/plan", "second").await;
    server.access.remove_rule(&admin, "docs/").await.unwrap();
    server.put("/docs/plan", "third").await;
    server.set_versioning("Enabled").await;

    let (mut marker, mut values) = (Some(String::new()), Vec::new());
    while let Some(from) = marker.filter(|_| values.len() < 4) {
        let page = server.get(&format!("/docs?{from}max-keys=1&versions=")).await;
        let id = page.element("VersionId").unwrap();
        let version = server.get(&format!("/docs/plan?versionId={id}")).await;
        assert_eq!((version.header("x-amz-version-id"), id == "null"), (Some(id), values.is_empty()));
        values.push(version.body);
        marker = page.element("NextVersionIdMarker").map(|id| format!("key-marker=plan&version-id-marker={id}&"));
    }
    assert_eq!(values, ["third", "first"]);
    assert_eq!(server.get("/docs?versions=").await.body.matches("<VersionId>null<").count(), 1);

    server.set_versioning("Suspended").await;
    server.put("/docs/plan", "fourth").await;
    assert_eq!(server.request("DELETE", "/docs/plan?versionId=null").send().await.outcome(), "204");
    let first = server.get("/docs/plan").await;
    server.put("/docs/plan", "fifth").await;
    let id = first.header("x-amz-version-id").unwrap();
    assert_eq!(server.get(&format!("/docs/plan?versionId={id}")).await.body, "first", "`null` has passed to it");
}

#[tokio::test]
async fn a_delete_of_the_null_version_applies_once_though_versioning_begins_between_its_attempts() {
    let server = Server::open().await;
    server.put("/docs/plan", "first").await;
    let delete = || server.request("DELETE", "/docs/plan?versionId=null").call("one").send();
    assert_eq!(delete().await.outcome(), "204");
    server.put("/docs/plan", "later").await;
    server.set_versioning("Enabled").await;
    assert_eq!(delete().await.outcome(), "204");
    assert_eq!(server.get("/docs/plan").await.body, "later");
}

#[tokio::test]
async fn a_copy_of_the_null_version_applies_once_though_versioning_begins_between_its_attempts() {
    let server = Server::open().await;
    server.put("/docs/plan", "first").await;
    let copy = || {
        let copy = server.request("PUT", "/docs/copy").header("x-amz-copy-source", "docs/plan?versionId=null");
        copy.header("idempotency-key", "one").send()
    };
    assert_eq!(copy().await.outcome(), "200");
    server.put("/docs/copy", "later").await;
    server.set_versioning("Enabled").await;
    assert_eq!(copy().await.outcome(), "200");
    assert_eq!(server.get("/docs/copy").await.body, "later");
}

#[tokio::test]
async fn a_retried_put_names_the_version_that_its_first_attempt_did() {
    let server = Server::open().await;
    let put = async |call| {
        let answer = server.request("PUT", "/docs/plan").body(call).call(call).send().await;
        assert_eq!(answer.outcome(), "200");
        answer.header("x-amz-version-id").map(String::from)
    };
    assert_eq!(put("before").await, None);
    server.set_versioning("Enabled").await;
    let id = put("during").await;
    assert_eq!((put("before").await, id.is_some()), (None, true));
    server.set_versioning("Suspended").await;
    assert_eq!([put("during").await, put("after").await], [id, None]);
}

#[tokio::test]
async fn a_repeated_delete_of_the_null_version_gets_its_answer_though_the_bucket_is_gone() {
    let server = Server::open().await;
    server.put("/docs/plan", "first").await;
    server.set_versioning("Enabled").await;
    let delete = || server.request("DELETE", "/docs/plan?versionId=null").header("idempotency-key", "one");
    for request in [delete(), server.request("DELETE", "/docs"), delete()] {
        assert_eq!(request.send().await.outcome(), "204");
    }
}

#[tokio::test]
async fn an_object_that_a_copy_brings_back_does_not_count_its_life_from_the_first_put() {
    use oncekv_service::{Request, Response, Service};
    use oncekv_types::{Change, Condition, Key, PUT_AT, Value, Write, put_now_for};
    let (server, key) = (Server::open().await, Key::user("docs/plan").unwrap());
    server.set_versioning("Enabled").await;
    let attributes = [(PUT_AT.into(), put_now_for(5000))].into();
    let put = Change::Put { value: Value::new("text".into()), attributes, modified_unix_ms: None, guard: None };
    server.store.call(Request::Write(Write::new(key.clone(), put, Condition::default()))).await.unwrap();
    let source = format!("docs/plan?versionId={}", server.get("/docs/plan").await.header("x-amz-version-id").unwrap());
    assert_eq!(server.request("DELETE", "/docs/plan").send().await.outcome(), "204");
    assert_eq!(server.request("PUT", "/docs/plan").header("x-amz-copy-source", &source).send().await.outcome(), "200");
    let copy = server.store.call(Request::Get { key, value: false }).await;
    assert!(matches!(&copy, Ok(Response::Found { item, .. }) if !item.attributes.contains_key(PUT_AT)), "{copy:?}");
}
