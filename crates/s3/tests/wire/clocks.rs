//! A signature's age counts by most nodes' clocks, and an answer has their date.

use crate::client::Server;
use oncekv_types::Outlook;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

/// One node whose clock is an hour slow, and one whose clock is an hour fast.
async fn with_wrong_clocks() -> [Server; 2] {
    let servers = [Server::open().await, Server::open().await];
    for (server, clock_correction_seconds) in servers.iter().zip([3600, -3600]) {
        server.outlook.send_replace(Outlook { clock_correction_seconds, ..Default::default() });
    }
    servers
}

#[tokio::test]
async fn a_node_with_a_wrong_clock_dates_its_answers_as_the_others_do() {
    for server in with_wrong_clocks().await {
        let before = server.gate.time_of_day() - Duration::from_secs(1);
        let date = httpdate::parse_http_date(server.get("/docs").await.header("date").unwrap()).unwrap();
        assert!((before..=server.gate.time_of_day()).contains(&date), "{date:?} is not just after {before:?}");
    }
}

#[tokio::test]
async fn a_node_with_a_wrong_clock_takes_the_signatures_that_the_others_take() {
    for server in with_wrong_clocks().await {
        let (now, skewed) = (server.gate.time_of_day(), "403 RequestTimeTooSkewed");
        let put = |time| server.request("PUT", "/docs/a").signed_at(time);
        for (time, outcome) in [(now - 14 * MINUTE, "200"), (now - 16 * MINUTE, skewed), (now + 16 * MINUTE, skewed)] {
            assert_eq!(put(time).send().await.outcome(), outcome);
        }
        for (time, outcome) in [(now, "200"), (now - 3 * MINUTE, "403 AccessDenied"), (now + 16 * MINUTE, skewed)] {
            assert_eq!(put(time).presign(120).send_as_it_is().await.outcome(), outcome);
        }
    }
}

#[tokio::test]
async fn only_a_first_attempt_that_has_waited_too_long_is_told_to_sign_anew() {
    let server = Server::open().await;
    let put = |attempt| {
        let put = server.request("PUT", "/docs/a").call("queued").body("text");
        put.header("amz-sdk-request", format!("attempt={attempt}; max=3"))
    };
    assert_eq!(put(1).signed_ago(310).send().await.outcome(), "503 SlowDown");
    // The first attempt may have been applied, and forgotten. So may an earlier call with the program's own key.
    for old in [put(2), put(1).header("idempotency-key", "job")] {
        assert_eq!(old.signed_ago(310).send().await.outcome(), "403 RequestTimeTooSkewed");
    }
    assert_eq!(server.get("/docs/a").await.outcome(), "404 NoSuchKey");
    assert_eq!(put(2).send().await.outcome(), "200");
}

#[tokio::test]
async fn a_first_attempt_that_queued_in_the_javascript_sdk_is_taken_unless_its_retry_was() {
    let server = Server::open().await;
    let put = |name: &str, attempt| {
        let put = server.request("PUT", &format!("/docs/{name}")).call(name).body("queued");
        let put = put.unsigned_header("user-agent", "aws-sdk-js/3.1203.0 ua/2.1 md/nodejs#22.1.0");
        put.header("amz-sdk-request", format!("attempt={attempt}; max=3"))
    };
    let [waiting, overtaken, proxied] = ["waiting", "overtaken", "proxied"].map(|name| put(name, 1));
    let from_before_the_node = put("early", 1).signed_ago(30);
    assert_eq!(put("overtaken", 2).send().await.outcome(), "200");
    server.put("/docs/overtaken", "later").await;

    server.store.pass(14 * MINUTE);
    server.outlook.send_replace(Outlook { clock_correction_seconds: 14 * 60, ..Default::default() });
    for (request, name, text) in [(waiting, "waiting", "queued"), (overtaken, "overtaken", "later")] {
        assert_eq!(request.send().await.outcome(), "200");
        assert_eq!(server.get(&format!("/docs/{name}")).await.body, text);
    }
    for unsure in [proxied.unsigned_header("via", "1.1 proxy"), from_before_the_node] {
        assert_eq!(unsure.send().await.outcome(), "503 SlowDown");
    }
}

#[tokio::test]
async fn an_attempt_that_could_outlast_its_receipt_by_a_fast_clock_is_refused() {
    let server = Server::open().await;
    let put = |minutes: u32| {
        server.request("PUT", "/docs/a").call("one").signed_at(server.gate.time_of_day() + minutes * MINUTE)
    };
    assert_eq!([put(9).send().await.outcome(), put(4).send().await.outcome()], ["403 RequestTimeTooSkewed", "200"]);
}

#[tokio::test]
async fn a_link_that_only_one_of_two_clocks_calls_expired_is_neither_served_nor_called_so() {
    let server = Server::open().await;
    server.outlook.send_replace(Outlook { clock_doubt_ms: Some([0, 3_600_000]), ..Default::default() });
    for (lasts_seconds, status) in [(1, "403"), (600, "503"), (7200, "200")] {
        let link = server.request("PUT", "/docs/a").signed_ago(60).presign(lasts_seconds);
        assert_eq!(&link.send_as_it_is().await.outcome()[..3], status);
    }
}

#[tokio::test]
async fn an_upload_is_dated_by_most_clocks_and_goes_in_its_time_even_if_they_were_fast() {
    let server = Server::start(None, Some(Duration::from_secs(2))).await;
    server.outlook.send_replace(Outlook { clock_correction_seconds: 86_400, ..Default::default() });
    let now = server.gate.time_of_day();
    let begun = server.request("POST", "/docs/a?uploads=").signed_at(now).send().await;
    let dated_unix_ms = u64::from_str_radix(&begun.element("UploadId").unwrap()[..12], 16).unwrap();
    assert!(std::time::UNIX_EPOCH + Duration::from_millis(dated_unix_ms + 1) > now);
    server.outlook.send_replace(Outlook::default());
    let swept = async {
        while server.get("/docs?uploads=").await.element("UploadId").is_some() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(MINUTE, swept).await.expect("it is kept");
}
