//! All that a request makes a node hold is counted, and a slow client gives it up.

use crate::client::{Request, Server};
use oncekv_gate::{Limits, WRITE_BYTES};
use oncekv_types::MAX_VALUE_BYTES;
use std::time::Duration;
use tokio::time::{sleep, timeout};

async fn until(what: &str, holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(Duration::from_secs(30), wait).await.expect(what);
}

fn batch(server: &Server, keys: usize) -> Request {
    let objects: String = (0..keys).map(|number| format!("<Object><Key>{number}</Key></Object>")).collect();
    server.request("POST", "/docs?delete=").body(format!("<Delete>{objects}</Delete>"))
}

#[tokio::test]
async fn a_batch_is_charged_for_each_of_its_deletes() {
    let server = Server::open().await;
    server.store.delay(Duration::from_secs(1));
    let deleting = tokio::spawn(batch(&server, 1000).send());
    until("the deletes are counted", || server.gate.body_bytes() >= 1000 * WRITE_BYTES).await;
    assert_eq!(deleting.await.unwrap().outcome(), "200");
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_xml_leaves_memory_to_others() {
    let server = Server::open().await;
    let stalled = || batch(&server, 0).unsigned_header("content-length", 3_000_000).send();
    let _stalled = Vec::from_iter((0..40).map(|_| tokio::spawn(stalled())));
    until("they hold most", || server.gate.body_bytes() > Limits::default().memory_bytes / 4 * 3).await;
    let put = server.request("PUT", "/docs/a").header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    assert_eq!(put.body(vec![0; MAX_VALUE_BYTES]).send().await.outcome(), "200");
}

#[tokio::test]
async fn xml_with_more_tags_than_any_request_needs_is_not_parsed() {
    let server = Server::open().await;
    let xml = format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", "<Part/>".repeat(200_000));
    let completion = server.request("POST", &format!("/docs/a?uploadId={}", "0".repeat(32))).body(xml);
    assert_eq!(completion.send().await.outcome(), "400 MaxMessageLengthExceeded");
}

#[tokio::test]
async fn a_put_with_an_encoded_slash_after_its_bucket_is_a_put() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").body("text").sign().0.spelt("/docs%2fa");
    assert_eq!(
        server.s3.operation(&http::Request::put("/docs%2Fa").header("host", "localhost").body(()).unwrap()),
        "s3_put"
    );
    assert_eq!(put.send_as_it_is().await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.body, "text");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_few_large_signed_chunks_are_under_way_at_once() {
    let server = Server::open().await;
    let put = || server.request("PUT", "/docs/a").signed_chunks(&[&"x".repeat(MAX_VALUE_BYTES)]);
    let stalled = put().tamper(|body| body[..1000].into()).unsigned_header("content-length", MAX_VALUE_BYTES + 200);
    let mut stalled = Vec::from_iter((0..3).map(|_| tokio::spawn(stalled.clone().send_as_it_is())));
    until("one is refused", || stalled.iter().any(|put| put.is_finished())).await;
    let refused = stalled.swap_remove(stalled.iter().position(|put| put.is_finished()).unwrap());
    assert_eq!(refused.await.unwrap().outcome(), "503 SlowDown");
    stalled.iter().for_each(|put| put.abort());
    until("the others have gone", || server.gate.open_connections() == 0).await;
    assert_eq!(put().send_as_it_is().await.outcome(), "200");
}

#[tokio::test]
async fn a_retried_batch_does_not_read_the_marks_of_all_its_keys_at_once() {
    let server = Server::open().await;
    let retry = batch(&server, 200).call("same").unsigned_header("user-agent", "aws-sdk-java/2.31.0");
    let answer = retry.header("amz-sdk-request", "attempt=2").send().await;
    assert_eq!(answer.body.matches("<Deleted>").count(), 200);
    assert!(server.store.most_calls_at_once() < 1500, "{}", server.store.most_calls_at_once());
}

#[tokio::test]
async fn a_long_list_of_buckets_needs_its_share_of_the_memory() {
    let server = Server::open().await;
    let buckets = (0..1000).map(|number| format!(r#""customer-{number}":{{"created_unix_ms":1}}"#));
    let buckets =
        serde_json::value::RawValue::from_string(format!("{{{}}}", Vec::from_iter(buckets).join(","))).unwrap();
    server.s3.buckets().import(server.store.clone(), &buckets).await.unwrap();
    let mut held = vec![server.gate.reserve(Limits::default().memory_bytes / 8 * 7).await.unwrap()];
    for halvings in 0..8 {
        held.push(server.gate.reserve((8 << 20) >> halvings).await.unwrap());
    }
    assert_eq!(server.get("/").await.outcome(), "503 SlowDown");
    drop(held);
    assert_eq!(server.get("/").await.body.matches("<Bucket>").count(), 1001);
}

#[tokio::test]
async fn a_batch_whose_body_may_have_outlasted_its_receipts_deletes_nothing() {
    let server = Server::open().await;
    for (is_keyed, seconds, is_refused) in [(true, 36, true), (true, 1, false), (false, 36, false)] {
        server.put("/docs/0", "later").await;
        until("no body is under way", || server.gate.body_bytes() == 0).await;
        let batch = if is_keyed { batch(&server, 1).call("same") } else { batch(&server, 1) };
        let (go_on, held) = std::sync::mpsc::channel();
        let send = batch.sign().0.send_with_pause(Some(move || held.recv().unwrap()));
        let answer = tokio::task::spawn_blocking(|| tokio::runtime::Handle::current().block_on(send));
        until("the body has begun", || server.gate.body_bytes() > 0).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
        go_on.send(()).unwrap();
        assert_eq!(answer.await.unwrap().outcome(), if is_refused { "503 ServiceUnavailable" } else { "200" });
        assert_eq!(server.get("/docs/0").await.body == "later", is_refused);
    }
}
