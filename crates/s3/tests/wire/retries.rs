//! Separate calls are separate writes. A retry takes effect once, and gets the first answer.

use crate::{
    client::{Request, Server},
    uploads::upload,
};

pub async fn outcome(request: &Request) -> String {
    request.clone().send().await.outcome()
}

/// From an SDK whose ids may repeat.
pub fn attempt(server: &Server, method: &'static str, number: u32) -> Request {
    let request = server.request(method, "/docs/a").call("same").unsigned_header("user-agent", "aws-sdk-java/2.31.0");
    request.header("amz-sdk-request", format!("attempt={number}; max=4"))
}

#[tokio::test]
async fn a_retry_under_an_id_that_may_repeat_neither_applies_twice_nor_claims_another_call_s_success() {
    let server = Server::open().await;
    for (method, body, answer) in [("PUT", "first", "200"), ("DELETE", "", "204")] {
        let attempt = |number| attempt(&server, method, number).body(body);
        assert_eq!([outcome(&attempt(1)).await, outcome(&attempt(2)).await], [answer; 2]);
        server.put("/docs/a", "later").await;
        assert_eq!(outcome(&attempt(3)).await, "504 InternalError");
        assert_eq!(server.get("/docs/a").await.body, "later");
    }
    // Its first attempt never arrived.
    assert_eq!(outcome(&attempt(&server, "PUT", 2).body("other")).await, "200");
    assert_eq!(server.get("/docs/a").await.body, "other");
}

#[tokio::test]
async fn calls_with_one_id_are_separate_writes_unless_the_sdk_s_ids_are_unique() {
    let server = Server::open().await;
    for agent in ["aws-sdk-cpp/1.11.587 ua/2.1", "aws-sdk-java/2.31.0", "aws-sdk-rust/1.3.0", "other"] {
        let forked = |method| attempt(&server, method, 1).unsigned_header("user-agent", agent);
        for body in ["running", "done", "running"] {
            assert_eq!(outcome(&forked("PUT").body(body)).await, "200");
            assert_eq!(server.get("/docs/a").await.body, body);
            assert_eq!(outcome(&forked("DELETE")).await, "204");
            assert_eq!(server.get("/docs/a").await.outcome(), "404 NoSuchKey");
        }
    }
}

#[tokio::test]
async fn a_first_attempt_that_a_proxy_sends_again_gets_the_first_answer() {
    let server = Server::open().await;
    for (method, answer) in [("PUT", "200"), ("DELETE", "204")] {
        let etag = server.put("/docs/a", "first").await.header("etag").unwrap().to_owned();
        let write = server.request(method, "/docs/a").header("if-match", etag).call(method);
        let write = write.header("amz-sdk-request", "attempt=1");
        assert_eq!([outcome(&write).await, outcome(&write).await], [answer; 2]);
    }
}

#[tokio::test]
async fn a_large_put_whose_condition_fails_is_refused_like_a_small_one() {
    let server = Server::open().await;
    server.put("/docs/a", "kept").await;
    let put = server.request("PUT", "/docs/a").header("if-match", "\"old\"").header("idempotency-key", "once");
    assert_eq!(outcome(&put.body(vec![1; 17 << 20])).await, "412 PreconditionFailed");
}

#[tokio::test]
async fn a_retried_copy_gets_its_answer_whatever_has_become_of_its_source() {
    let server = Server::open().await;
    server.put("/docs/a", "first").await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").call("copy");
    let first = copy.clone().send().await.body;
    server.put("/docs/a", "second").await;
    assert_eq!(copy.clone().send().await.body, first);
    server.request("DELETE", "/docs/a").send().await;
    server.put("/docs/b", "later").await;
    assert_eq!((&*outcome(&copy).await, &*server.get("/docs/b").await.body), ("200", "later"));
}

#[tokio::test]
async fn a_chosen_key_does_not_make_one_copy_stand_for_another() {
    let server = Server::open().await;
    for source in ["x", "y"] {
        server.put(&format!("/docs/{source}"), source).await;
        let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", format!("docs/{source}"));
        assert_eq!(outcome(&copy.header("idempotency-key", "reused")).await, "200");
        assert_eq!(server.get("/docs/b").await.body, source);
    }
}

#[tokio::test]
async fn a_retried_copy_onto_itself_leaves_later_metadata() {
    let server = Server::open().await;
    for later in ["same", "other"] {
        server.put("/docs/a", "same").await;
        let copy = server.request("PUT", "/docs/a").header("x-amz-copy-source", "docs/a").call(later);
        let copy = copy.header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-state", "draft");
        assert_eq!(outcome(&copy).await, "200");
        server.request("PUT", "/docs/a").header("x-amz-meta-state", "published").body(later).send().await;
        assert_eq!(outcome(&copy).await, "200");
        assert_eq!(server.get("/docs/a").await.header("x-amz-meta-state"), Some("published"));
    }
}

#[tokio::test]
async fn only_the_completion_that_was_applied_gets_200_again() {
    let server = Server::open().await;
    let (target, both) = upload(&server, &[&"1".repeat(5 << 20), "end"]).await;
    let only_first = format!("{}</Part></CompleteMultipartUpload>", both.split_once("</Part>").unwrap().0);
    let complete = server.request("POST", &target).body(only_first);
    let first = complete.clone().send().await.body;
    let others = [
        complete.clone().body(both),
        complete.clone().header("x-amz-mp-object-size", 1),
        complete.clone().header("x-amz-checksum-crc32", "AAAAAQ=="),
    ];
    for is_replaced in [false, true] {
        if is_replaced {
            server.put("/docs/a", "later").await;
        }
        assert_eq!(complete.clone().send().await.body, first);
        for other in &others {
            assert_eq!(outcome(other).await, "404 NoSuchUpload");
        }
    }
    assert_eq!(server.get("/docs/a").await.body, "later");
}

#[tokio::test]
async fn a_completion_is_known_by_its_object_once_its_receipt_is_gone() {
    let server = Server::open().await;
    let (target, parts) = upload(&server, &["part"]).await;
    let complete = server.request("POST", &target).body(parts);
    let first = complete.clone().send().await.body;
    server.store.forget_receipts();
    assert_eq!(complete.send().await.body, first);
}

#[tokio::test]
async fn a_retried_part_or_abort_undoes_nothing() {
    let server = Server::open().await;
    for size in [1, 2 << 20] {
        let (target, _) = upload(&server, &[]).await;
        let part = |text: &str| server.request("PUT", &format!("{target}&partNumber=1")).body(text.repeat(size));
        let draft = part("draft").call("draft");
        assert_eq!(outcome(&draft).await, "200");
        let last = part("final").send().await.header("etag").unwrap().trim_matches('"').to_owned();
        assert_eq!(outcome(&draft).await, "200");
        assert_eq!(outcome(&part("other").call("draft")).await, "422 IdempotentParameterMismatch");
        assert!(server.get(&target).await.body.contains(&last));

        let abort = server.request("DELETE", &target).call("abort");
        assert_eq!([outcome(&abort).await, outcome(&abort).await], ["204"; 2]);
        assert_eq!(outcome(&abort.call("another")).await, "404 NoSuchUpload");
    }
}

#[tokio::test]
async fn a_retried_change_of_a_bucket_undoes_no_later_one() {
    let server = Server::open().await;
    let allow = |origin| {
        let rule = format!("<AllowedMethod>GET</AllowedMethod><AllowedOrigin>{origin}</AllowedOrigin>");
        server
            .request("PUT", "/docs?cors=")
            .body(format!("<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>"))
    };
    for change in [allow("*").call("put"), server.request("DELETE", "/docs?cors=").call("delete")] {
        let first = outcome(&change).await;
        allow("https://a.example").send().await;
        assert_eq!(outcome(&change).await, first);
        assert_eq!(server.get("/docs?cors=").await.element("AllowedOrigin"), Some("https://a.example"));
    }

    let (create, delete) = (server.request("PUT", "/work").call("1"), server.request("DELETE", "/work").call("2"));
    for _ in 0..2 {
        assert_eq!([outcome(&create).await, outcome(&delete).await], ["200", "204"]);
    }
    assert_eq!([outcome(&create).await, server.get("/work").await.outcome()], ["200", "404 NoSuchBucket"]);
    server.put("/work", "").await;
    assert_eq!([outcome(&delete).await, server.get("/work").await.outcome()], ["204", "200"]);
}

#[tokio::test]
async fn an_attempt_that_was_held_for_longer_than_a_receipt_lasts_is_refused() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").body("first");
    assert_eq!(outcome(&put.clone().call("held").signed_ago(310)).await, "403 RequestTimeTooSkewed");
    assert_eq!(server.get("/docs/a").await.outcome(), "404 NoSuchKey");
    assert_eq!(outcome(&put.clone().call("slow").signed_ago(200)).await, "200");
    let presigned = put.call("presigned").signed_ago(600).presign(3600);
    assert_eq!(presigned.send_as_it_is().await.outcome(), "200");
}

#[tokio::test]
async fn a_first_attempt_that_its_retry_has_overtaken_undoes_no_later_write() {
    let server = Server::open().await;
    for (method, body, answer) in [("PUT", "first", "200"), ("DELETE", "", "204")] {
        let attempt = |number| attempt(&server, method, number).body(body);
        let overtaken = attempt(1).signed_ago(100);
        assert_eq!(outcome(&attempt(2).signed_ago(60)).await, answer);
        server.put("/docs/a", "later").await;
        assert_eq!(outcome(&overtaken).await, "504 InternalError");
        assert_eq!(server.get("/docs/a").await.body, "later");
        // It was signed after the retry, so it is another call.
        assert_eq!(outcome(&attempt(1)).await, answer);
        assert_ne!(server.get("/docs/a").await.body, "later");
    }
}

#[tokio::test]
async fn a_chosen_key_does_not_drop_a_copy_with_other_metadata() {
    let server = Server::open().await;
    server.put("/docs/a", "text").await;
    for target in ["/docs/a", "/docs/b"] {
        let copy = server.request("PUT", target).header("x-amz-copy-source", "docs/a").header("idempotency-key", "job");
        let copy = |state| copy.clone().header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-state", state);
        for (state, left) in [("running", "running"), ("done", "done"), ("running", "done")] {
            assert_eq!(outcome(&copy(state)).await, "200");
            assert_eq!(server.get(target).await.header("x-amz-meta-state"), Some(left));
        }
        assert_eq!(
            outcome(&copy("done").header("x-amz-copy-source-if-match", "\"other\"")).await,
            "412 PreconditionFailed"
        );
    }
}

#[tokio::test]
async fn a_refused_write_stays_refused_when_its_etag_comes_back() {
    let server = Server::open().await;
    for (method, body) in [("PUT", "mine"), ("DELETE", "")] {
        for (meanwhile, refusal) in [("PUT", "412 PreconditionFailed"), ("DELETE", "404 NoSuchKey")] {
            let free = server.put("/docs/a", "free").await.header("etag").unwrap().to_owned();
            server.request(meanwhile, "/docs/a").send().await;
            let write = server.request(method, "/docs/a").header("if-match", free).body(body);
            let write = write.header("idempotency-key", format!("{method} {meanwhile}"));
            assert_eq!([outcome(&write).await, outcome(&write).await], [refusal; 2]);
            server.put("/docs/a", "free").await;
            assert_eq!((&*outcome(&write).await, &*server.get("/docs/a").await.body), (refusal, "free"));
        }
    }
}

#[tokio::test]
async fn a_retry_under_an_id_that_may_repeat_does_not_apply_again_if_its_body_outlasts_the_receipt() {
    let server = Server::open().await;
    // More than sockets buffer, so the server has begun on it by its last byte.
    let put = |number| attempt(&server, "PUT", number).header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    let put = |number| put(number).body(vec![1; 40 << 20]);
    assert_eq!(outcome(&put(1)).await, "200");
    server.put("/docs/a", "later").await;
    // This blocks the server's thread, for seconds on a busy machine. A server that saw so would refuse the body as overloaded.
    let forget_receipts = || {
        tokio::time::pause();
        server.store.forget_receipts();
        tokio::time::resume();
    };
    for number in [2, 3] {
        let answer = put(number).sign().0.send_with_pause(Some(forget_receipts)).await;
        assert_eq!(answer.outcome(), "504 InternalError");
    }
    assert_eq!(server.get("/docs/a").await.body, "later");
}

#[tokio::test]
async fn one_idempotency_key_lets_one_of_two_puts_apply_though_only_one_has_a_condition() {
    let server = Server::open().await;
    for (key, conditional) in [("one", "first"), ("two", "second")] {
        server.put("/docs/a", "old").await;
        for (body, answer) in [("first", "200"), ("second", "422 IdempotentParameterMismatch"), ("first", "200")] {
            let put = server.request("PUT", "/docs/a").header("idempotency-key", key).body(body);
            assert_eq!(outcome(&if body == conditional { put.header("if-match", "*") } else { put }).await, answer);
            assert_eq!(server.get("/docs/a").await.body, "first");
        }
    }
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
