//! Outages, retries and races.

use crate::client::Server;
use oncekv_service::{Request, Service};
use oncekv_types::{Change, Condition, Error, Key, Space, Span, Value, Write};
use std::time::Duration;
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
    server.store.delay(Duration::from_secs(6));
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

fn lifecycle(server: &Server, prefix: &str, date: &str) -> crate::client::Request {
    let rule = format!("<Status>Enabled</Status><Prefix>{prefix}</Prefix><Expiration><Date>{date}</Date></Expiration>");
    server
        .request("PUT", "/docs?lifecycle=")
        .body(format!("<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>"))
}

const PAST: &str = "2020-01-01T00:00:00Z";

#[tokio::test]
async fn a_lifecycle_that_is_set_during_its_bucket_s_deletion_goes_with_it() {
    let server = Server::open().await;
    server.store.delay(Duration::from_millis(10));
    let before = server.store.calls();
    let set = async {
        while server.store.calls() == before {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        lifecycle(&server, "", PAST).send().await
    };
    let (deleted, _) = tokio::join!(server.request("DELETE", "/docs").send(), set);
    assert_eq!(deleted.outcome(), "204");
    assert_eq!(server.access.all_rules().await.unwrap(), Default::default());
}

/// Deletes the bucket, whose lifecycle expires everything. All calls fail from when it `is_time`.
async fn cut_a_deletion_short(server: &Server, is_time: impl AsyncFn() -> bool) {
    assert_eq!(lifecycle(server, "", PAST).send().await.outcome(), "200");
    server.store.delay(Duration::from_millis(20));
    let cut = async {
        while !is_time().await {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        server.store.fail(Some(Error::Unavailable));
        std::future::pending::<()>().await
    };
    tokio::select! { () = cut => {}, _ = server.request("DELETE", "/docs").send() => {} }
    server.store.fail(None);
}

async fn outlives(server: &Server, time: Duration) -> bool {
    let (key, value) = (Key::new(Space::User, "docs/a"), Value::new("text".into()));
    let put = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    server.store.call(Request::Write(Write::new(key.clone(), put, Condition::default()))).await.unwrap();
    tokio::time::pause();
    tokio::time::sleep(time).await;
    !server.store.keys(&Span::only(&key)).is_empty()
}

#[tokio::test]
async fn a_lifecycle_ends_with_its_bucket_though_the_deletion_fails_just_then() {
    let server = Server::open().await;
    cut_a_deletion_short(&server, async || server.s3.buckets().export().await.unwrap().get() == "{}").await;
    assert!(outlives(&server, Duration::from_secs(10)).await);
}

#[tokio::test]
async fn a_lifecycle_resumes_if_its_bucket_s_deletion_fails() {
    let server = Server::open().await;
    cut_a_deletion_short(&server, async || !server.access.buckets_with(|it| it.is_paused).is_empty()).await;
    assert!(
        !serde_json::to_string(&server.access.rules_to_copy("").await.unwrap().0.within).unwrap().contains("paused")
    );
    assert!(!outlives(&server, Duration::from_secs(70)).await);
}

#[tokio::test]
async fn a_stored_lifecycle_that_no_bucket_shows_is_dropped_and_its_date_of_the_year_10000_is_read() {
    let server = Server::open().await;
    let admin = server.access.authenticate(&Default::default()).await.unwrap();
    assert_eq!(lifecycle(&server, "", PAST).send().await.outcome(), "200");
    assert_eq!(server.put("/plain", "").await.outcome(), "200");
    let rule = serde_json::json!({ "id": "", "prefix": "", "has_filter": false, "is_enabled": true, "expire_unix_ms": oncekv_types::LATEST_UNIX_MS + 1 });
    let stray = serde_json::json!({ "bucket": { "created_unix_ms": 1, "lifecycle": [rule] } });
    let table = serde_json::value::to_raw_value(&serde_json::json!({ "gone/": stray, "plain/": stray })).unwrap();
    server.access.import_rules(&admin, &oncekv_access::parse_rules(&table).unwrap()).await.unwrap();
    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(90)).await;
    assert_eq!(Vec::from_iter(server.access.all_rules().await.unwrap().into_keys()), ["docs/"]);
}

#[tokio::test]
async fn a_lifecycle_that_no_backup_could_restore_is_refused() {
    let server = Server::open().await;
    for (prefix, date) in [("", "9999-12-31T23:00:00-01:00"), (&"x".repeat(1025), PAST)] {
        assert_eq!(lifecycle(&server, prefix, date).send().await.outcome(), "400 InvalidArgument");
    }
}

#[tokio::test]
async fn a_repeated_change_of_a_lifecycle_gets_its_answer_though_the_bucket_is_gone() {
    let server = Server::open().await;
    for request in [
        lifecycle(&server, "", PAST).call("set"),
        server.request("DELETE", "/docs"),
        lifecycle(&server, "", PAST).call("set"),
    ] {
        assert!(request.send().await.outcome().starts_with("20"));
    }
    assert_eq!(server.access.all_rules().await.unwrap(), Default::default());
}

#[tokio::test]
async fn an_outage_during_its_deletion_never_has_an_empty_bucket_called_not_empty() {
    let delete = async |calls| {
        let server = Server::open().await;
        server.store.delay(Duration::from_millis(30));
        let last = server.store.calls() + calls;
        let fail = async {
            while server.store.calls() < last {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            server.store.fail(Some(Error::Unavailable));
        };
        tokio::join!(server.request("DELETE", "/docs").send(), fail).0.outcome()
    };
    for calls in 1..7 {
        assert_ne!(delete(calls).await, "409 BucketNotEmpty", "after {calls} calls");
    }
}

#[tokio::test]
async fn the_rules_of_a_restore_s_buckets_stay_while_more_come_and_their_versioning_for_good() {
    let server = Server::open().await;
    let admin = server.access.authenticate(&Default::default()).await.unwrap();
    let rule = serde_json::json!({ "id": "", "prefix": "", "has_filter": false, "is_enabled": true, "expire_days": 1 });
    let versioning = Some(oncekv_types::Versioning::Enabled);
    let rules =
        serde_json::json!({ "bucket": { "created_unix_ms": 1, "versioning": versioning, "lifecycle": [rule] } });
    let first = async || server.access.bucket_rules("b0").await.unwrap().map(|it| (it.versioning, it.lifecycle.len()));
    tokio::time::pause();
    for number in 0..8 {
        let table = serde_json::value::to_raw_value(&serde_json::json!({ format!("b{number}/"): rules })).unwrap();
        server.access.import_rules(&admin, &oncekv_access::parse_rules(&table).unwrap()).await.unwrap();
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
    assert_eq!(first().await, Some((versioning, 1)));
    tokio::time::sleep(Duration::from_secs(90)).await;
    assert_eq!(first().await, Some((versioning, 0)));
}

#[tokio::test]
async fn a_change_of_rules_after_a_recovery_outranks_those_that_it_has_undone() {
    let server = Server::open().await;
    server.store.begin_era();
    assert_eq!(server.put("/other", "").await.outcome(), "200");
    let table = server.store.call(Request::Get { key: Key::new(Space::System, "rules"), value: false }).await;
    let Ok(oncekv_service::Response::Found { item, .. }) = table else { panic!("{table:?}") };
    assert!(item.attributes.get("serial").unwrap().parse::<u64>().unwrap() > 1 << 52, "ranges would note nothing");
}
