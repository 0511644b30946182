//! SDKs whose ids may repeat: copies, short bodies, and calls that come second to a name.

use crate::{
    client::{Request, Server},
    retries::{attempt, outcome},
};
use std::time::Duration;
use tokio::time::sleep;

/// A first attempt of the SDK for C++.
pub fn from_libcurl(server: &Server, method: &'static str) -> Request {
    attempt(server, method, 1).unsigned_header("user-agent", "aws-sdk-cpp/1.11.920")
}

/// Sends it, and has all receipts expire once the server has made that many calls to the store for it.
async fn outlasting_receipts(server: &Server, request: Request, calls: u64) -> String {
    let before = server.store.calls();
    server.store.delay(Duration::from_millis(100));
    let expire = async {
        while server.store.calls() < before + calls {
            sleep(Duration::from_millis(1)).await;
        }
        server.store.forget_receipts();
    };
    let (answer, ()) = tokio::join!(outcome(&request), expire);
    server.store.delay(Duration::ZERO);
    answer
}

#[tokio::test]
async fn a_retried_copy_or_short_put_that_outlasts_the_receipt_does_not_apply_again() {
    for is_copy in [true, false] {
        let server = Server::open().await;
        server.put("/docs/source", "first").await;
        let write = |number| match is_copy {
            true => attempt(&server, "PUT", number).header("x-amz-copy-source", "docs/source"),
            false => attempt(&server, "PUT", number).body("first"),
        };
        assert_eq!(outcome(&write(1)).await, "200");
        server.put("/docs/a", "later").await;
        assert_eq!(outlasting_receipts(&server, write(2).signed_ago(400), 2).await, "504 InternalError");
        // The SDK has shifted its clock meanwhile.
        assert_eq!(outcome(&write(3)).await, "504 InternalError");
        assert_eq!(server.get("/docs/a").await.body, "later");
    }
}

#[tokio::test]
async fn a_retried_copy_is_not_applied_again_or_refused_for_what_has_become_of_its_source() {
    for (source, meanwhile) in [("source", "PUT"), ("source", "DELETE"), ("a", "PUT")] {
        let server = Server::open().await;
        server.put(&format!("/docs/{source}"), "first").await;
        let copy = |number| attempt(&server, "PUT", number).header("x-amz-copy-source", format!("docs/{source}"));
        let copy = |number| copy(number).header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-old", 1);
        assert_eq!([outcome(&copy(1)).await, outcome(&copy(2)).await], ["200"; 2]);
        server.request(meanwhile, &format!("/docs/{source}")).send().await;
        server.put("/docs/a", "later").await;
        assert_eq!(outcome(&copy(3)).await, "504 InternalError", "{source} {meanwhile}");
        let object = server.get("/docs/a").await;
        assert_eq!((&*object.body, object.header("x-amz-meta-old")), ("later", None));
    }
}

#[tokio::test]
async fn forked_calls_at_once_with_other_bodies_all_succeed() {
    let server = Server::open().await;
    let put =
        |body: u8| attempt(&server, "PUT", 1).header("x-amz-content-sha256", "UNSIGNED-PAYLOAD").body([b'a' + body]);
    let answers = futures_util::future::join_all((0..20).map(|body| put(body).send())).await;
    assert!(answers.iter().all(|answer| answer.outcome() == "200"), "{answers:?}");
    assert_eq!((&*outcome(&put(25)).await, &*server.get("/docs/a").await.body), ("200", "z"));
}

#[tokio::test]
async fn a_first_attempt_that_libcurl_sends_again_is_a_retry_and_a_forked_call_is_not() {
    for (first_reuses, second_reuses) in [(true, false), (false, true), (true, true), (false, false)] {
        let server = Server::open().await;
        let delete = from_libcurl(&server, "DELETE");
        let delete = |reuses| if reuses { delete.clone().on_used_connection() } else { delete.clone() };
        assert_eq!(outcome(&delete(first_reuses)).await, "204");
        server.put("/docs/a", "later").await;
        let wanted =
            if first_reuses == second_reuses { ["204", "404 NoSuchKey"] } else { ["504 InternalError", "200"] };
        assert_eq!([outcome(&delete(second_reuses)).await, server.get("/docs/a").await.outcome()], wanted);
    }
}

#[tokio::test]
async fn libcurl_s_resend_of_an_empty_put_is_a_retry() {
    let server = Server::open().await;
    let put = from_libcurl(&server, "PUT").unsigned_header("expect", "100-continue");
    assert_eq!(outcome(&put.clone().on_used_connection()).await, "200");
    server.put("/docs/a", "later").await;
    assert_eq!((&*outcome(&put).await, &*server.get("/docs/a").await.body), ("504 InternalError", "later"));
}

#[tokio::test]
async fn libcurl_s_resend_of_a_put_whose_100_continue_was_lost_is_a_retry() {
    let server = Server::open().await;
    let put = from_libcurl(&server, "PUT").unsigned_header("expect", "100-continue").body("first");
    assert_eq!(outcome(&put.clone().on_used_connection()).await, "200");
    server.put("/docs/a", "later").await;
    assert_eq!((&*outcome(&put).await, &*server.get("/docs/a").await.body), ("504 InternalError", "later"));
}

#[tokio::test]
async fn a_put_with_other_bytes_is_no_resend_though_it_may_have_one() {
    for (name, is_proxy) in [("x-forwarded-for", true), ("x-other", false)] {
        let server = Server::open().await;
        let put = from_libcurl(&server, "PUT").header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
        let put = put.unsigned_header(name, "192.0.2.1");
        let put = |body: &str, reuses| match reuses && !is_proxy {
            true => put.clone().body(body).on_used_connection(),
            false => put.clone().body(body),
        };
        for (body, reuses) in [("1", true), ("2", false), ("3", true), ("4", false)] {
            assert_eq!((&*outcome(&put(body, reuses)).await, &*server.get("/docs/a").await.body), ("200", body));
        }
        for (body, reuses) in [("1", false), ("2", true), ("3", false)] {
            assert_eq!(outcome(&put(body, reuses)).await, "504 InternalError");
        }
        assert_eq!(server.get("/docs/a").await.body, "4");
    }
}

#[tokio::test]
async fn libcurl_s_resend_through_a_proxy_is_a_retry_on_any_connection() {
    for (name, text, reuses) in [("connection", "close", false), ("x-forwarded-for", "192.0.2.1", true)] {
        let server = Server::open().await;
        let delete = |seconds| {
            let delete = from_libcurl(&server, "DELETE").signed_ago(seconds).unsigned_header(name, text);
            if reuses { delete.on_used_connection() } else { delete }
        };
        let (forked, delete) = (delete(5), delete(0));
        for separate in [&forked, &delete] {
            assert_eq!([outcome(separate).await, server.get("/docs/a").await.outcome()], ["204", "404 NoSuchKey"]);
            server.put("/docs/a", "later").await;
        }
        assert_eq!((&*outcome(&delete).await, &*server.get("/docs/a").await.body), ("504 InternalError", "later"));
    }
}

#[tokio::test]
async fn a_proxy_s_own_resend_is_a_retry_whatever_the_sdk() {
    let server = Server::open().await;
    let put = attempt(&server, "PUT", 1).unsigned_header("user-agent", "aws-sdk-java/2.30.0").body("first");
    let put = put.signed_ago(0).unsigned_header("x-forwarded-for", "192.0.2.1");
    assert_eq!(outcome(&put).await, "200");
    server.put("/docs/a", "later").await;
    assert_eq!((&*outcome(&put).await, &*server.get("/docs/a").await.body), ("504 InternalError", "later"));
}
