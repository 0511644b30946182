//! However a multipart upload ends, nothing of it stays.

use crate::client::Server;
use base64::prelude::*;
use futures_util::future::join_all;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Error, Key, Space, Span, Value, Write};
use s3s::crypto::{Checksum, Crc32c, Md5, Sha1, Sha256};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The target of an upload that has one part, and the body that would complete it.
async fn begin(server: &Server) -> (String, String) {
    upload(server, &["part"]).await
}

async fn until_swept(server: &Server) {
    let swept = async {
        while server.keys_in(Space::Internal) > 0 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), swept).await.expect("something was left behind");
}

#[tokio::test]
async fn completing_drops_every_part_and_can_be_repeated() {
    let server = Server::open().await;
    let (target, parts) = begin(&server).await;
    server.put(&format!("{target}&partNumber=2"), "unused").await;
    assert_eq!((server.keys_in(Space::Internal), server.keys_in(Space::User)), (3, 0));
    for _ in 0..2 {
        let complete = server.request("POST", &target).header("if-none-match", "*").body(&*parts);
        assert_eq!(complete.send().await.outcome(), "200");
    }
    assert_eq!((&*server.get("/docs/a").await.body, server.keys_in(Space::Internal)), ("part", 0));
}

/// Like [`begin`], with these parts.
pub async fn upload(server: &Server, bodies: &[&str]) -> (String, String) {
    let created = server.request("POST", "/docs/a?uploads=").send().await;
    let (target, mut list) = (format!("/docs/a?uploadId={}", created.element("UploadId").unwrap()), String::new());
    for (number, body) in (1..).zip(bodies) {
        let part = server.put(&format!("{target}&partNumber={number}"), body).await;
        list += &format!("<Part><PartNumber>{number}</PartNumber><ETag>{}</ETag></Part>", part.header("etag").unwrap());
    }
    (target, format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>"))
}

#[tokio::test]
async fn any_checksum_of_up_to_16_mib_may_be_given_only_at_the_completion() {
    let server = Server::open().await;
    let first = "0123456".repeat(800_000);
    let whole = format!("{first}tail").into_bytes();
    let sums = [
        ("x-amz-checksum-crc32c", Crc32c::checksum(&whole).to_vec()),
        ("x-amz-checksum-sha1", Sha1::checksum(&whole).to_vec()),
        ("x-amz-checksum-sha256", Sha256::checksum(&whole).to_vec()),
    ];
    for (header, sum) in sums {
        let (right, wrong) = (BASE64_STANDARD.encode(&sum), BASE64_STANDARD.encode(vec![0; sum.len()]));
        let (target, parts) = upload(&server, &[&first, "tail"]).await;
        for (sum, outcome) in [(&wrong, "400 BadDigest"), (&right, "200")] {
            let complete = server.request("POST", &target).header(header, sum).body(&*parts);
            assert_eq!(complete.send().await.outcome(), outcome);
        }
        let head = server.request("HEAD", "/docs/a").header("x-amz-checksum-mode", "ENABLED").send().await;
        assert_eq!(head.header(header).unwrap(), right);
    }

    let (target, parts) = upload(&server, &[&first, &first, &first]).await;
    let complete = server.request("POST", &target).header("x-amz-checksum-crc32c", "AAAAAA==").body(parts);
    assert_eq!(complete.send().await.outcome(), "400 InvalidRequest");
}

#[tokio::test]
async fn parts_that_race_with_an_abort_are_dropped_too() {
    let server = Server::open().await;
    for _ in 0..20 {
        let (target, _) = begin(&server).await;
        let late = server.request("PUT", &format!("{target}&partNumber=2")).body("late");
        let (_, aborted) = tokio::join!(late.send(), server.request("DELETE", &target).send());
        assert_eq!((&*aborted.outcome(), server.keys_in(Space::Internal)), ("204", 0));
    }
}

#[tokio::test]
async fn deleting_a_bucket_drops_its_uploads() {
    let server = Server::open().await;
    begin(&server).await;
    assert_eq!(server.request("DELETE", "/docs").send().await.outcome(), "204");
    assert_eq!(server.keys_in(Space::Internal), 0);
}

#[tokio::test]
async fn an_abandoned_upload_expires() {
    let server = Server::start(None, Some(Duration::from_secs(3))).await;
    let (target, parts) = begin(&server).await;
    until_swept(&server).await;
    assert_eq!(server.request("POST", &target).body(parts).send().await.outcome(), "404 NoSuchUpload");
}

/// An upload as format 1 kept it, with each part the value of its own key. It began in 1970, as if a clock had jumped.
async fn plant(server: &Server, parts: &[String]) -> (String, String) {
    let (id, mut list) = ("0".repeat(32), String::new());
    let put = async |name: String, text: &str, attributes| {
        let change = Change::Put {
            value: Value::new(text.to_owned().into()),
            attributes,
            modified_unix_ms: Some(oncekv_types::GivenDate::new(0)),
            guard: None,
        };
        let key = Key::new(Space::Internal, &name);
        let write = Write {
            key,
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        };
        server.store.call(Request::Write(write)).await.unwrap();
    };
    put(format!("s3/upload/docs/a\0{id}"), "", [("content-type".into(), "text/csv".into())].into()).await;
    for (number, part) in (1..).zip(parts) {
        let etag = hex::encode(Md5::checksum(part.as_bytes()));
        put(format!("s3/part/docs/a\0{id}/{number:05}"), part, [("s3-etag".into(), etag.clone())].into()).await;
        list += &format!("<Part><PartNumber>{number}</PartNumber><ETag>\"{etag}\"</ETag></Part>");
    }
    (format!("/docs/a?uploadId={id}"), format!("<CompleteMultipartUpload>{list}</CompleteMultipartUpload>"))
}

#[tokio::test]
async fn an_upload_from_format_1_is_completed_however_old_a_clock_says_it_is() {
    let server = Server::start(None, Some(Duration::from_secs(24))).await;
    let parts = ["1".repeat(6 << 20), "2".repeat(3 << 20)];
    let (target, list) = plant(&server, &parts).await;
    sleep(Duration::from_millis(3500)).await;
    assert_eq!(server.request("POST", &target).body(list).send().await.outcome(), "200");
    let got = server.get("/docs/a").await;
    assert_eq!((got.body == parts.concat(), got.header("content-type")), (true, Some("text/csv")));
}

#[tokio::test]
async fn a_copy_that_takes_long_begins_its_answer_in_time() {
    let server = Server::open().await;
    server.put("/docs/a", &"1".repeat(17 << 20)).await;
    server.store.delay(Duration::from_millis(1200));
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").send().await;
    assert_eq!((&*copy.outcome(), copy.header("transfer-encoding")), ("200", Some("chunked")));
    assert!(copy.element("ETag").is_some() && copy.body.matches("<?xml").count() == 1, "{}", copy.body);
}

#[tokio::test]
async fn parts_that_a_crash_left_without_their_record_are_swept() {
    let server = Server::start(None, Some(Duration::from_secs(24))).await;
    begin(&server).await;
    let key = server.store.keys(&Span::prefix(Key::new(Space::Internal, "s3/upload/"))).remove(0);
    let write = Write {
        key,
        change: Change::Delete,
        condition: Condition::default(),
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    server.store.call(Request::Write(write)).await.unwrap();
    until_swept(&server).await;
}

#[tokio::test]
async fn a_purge_ends_an_upload_that_may_have_become_an_object_and_no_other() {
    let server = Server::open().await;
    let (cut_short, parts) = begin(&server).await;
    let (refused, _) = begin(&server).await;
    let (untouched, _) = begin(&server).await;
    server.put("/docs/a", "there").await;
    let conditional = server.request("POST", &refused).header("if-none-match", "*").body(&*parts);
    assert_eq!(conditional.send().await.outcome(), "412 PreconditionFailed");
    let completion = server.request("POST", &cut_short).body(&*parts);
    assert_eq!(cut_short_at_its_write(&server, completion).await, "504 InternalError");

    server.s3.clone().sweep_parts(None).await.unwrap();
    assert_eq!(server.keys_in(Space::Internal), 4);
    for (target, outcome) in [(cut_short, "404 NoSuchUpload"), (refused, "200"), (untouched, "200")] {
        assert_eq!(server.request("POST", &target).body(&*parts).send().await.outcome(), outcome);
    }
}

#[tokio::test]
async fn a_completion_is_repeated_after_a_crash_that_left_its_record() {
    let server = Server::open().await;
    let created = server.request("POST", "/docs/a?uploads=").send().await;
    let target = format!("/docs/a?uploadId={}", created.element("UploadId").unwrap());
    let part = server.put(&format!("{target}&partNumber=1"), &"1".repeat(2 << 20)).await;
    let part = format!("<Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>", part.header("etag").unwrap());
    let complete =
        server.request("POST", &target).body(format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"));
    let mut left = Vec::new();
    for key in server.store.keys(&Span::prefix(Key::new(Space::Internal, "s3/"))) {
        let found = server.store.call(Request::Get { key: key.clone(), value: false }).await;
        let Ok(Response::Found { item, .. }) = found else { panic!("{found:?}") };
        let change =
            Change::Put { value: Value::default(), attributes: item.attributes, modified_unix_ms: None, guard: None };
        left.push(Write {
            key,
            change,
            condition: Condition::default(),
            idempotency_key: None,
            permit: None,
            options: None,
            brief: None,
            keep: None,
        });
    }
    assert_eq!(complete.clone().send().await.outcome(), "200");
    for write in left {
        server.store.call(Request::Write(write)).await.unwrap();
    }
    assert_eq!(complete.send().await.outcome(), "200");
}

#[tokio::test]
async fn a_purge_leaves_an_upload_whose_overlapping_completions_were_all_refused() {
    let server = Server::open().await;
    let (target, parts) = upload(&server, &[&"1".repeat(2 << 20)]).await;
    server.put("/docs/a", "there").await;
    server.store.delay(Duration::from_millis(20));
    let refused = || server.request("POST", &target).header("if-none-match", "*").body(&*parts).send();
    for answer in join_all([refused(), refused(), refused()]).await {
        assert_eq!(answer.outcome(), "412 PreconditionFailed");
    }
    server.store.delay(Duration::ZERO);
    server.s3.clone().sweep_parts(None).await.unwrap();
    oncekv_large::collect_now(server.store.clone()).await.unwrap();
    assert_eq!(server.request("POST", &target).body(parts).send().await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.body.len(), 2 << 20);
}

#[tokio::test]
async fn a_bucket_that_is_made_again_has_none_of_the_uploads_that_the_old_one_left() {
    let server = Server::open().await;
    let (old, parts) = begin(&server).await;
    server.request("POST", "/docs/folder/b?uploads=").send().await;
    server.store.fail_span(Span::prefix(Key::new(Space::Internal, "")), Error::Unavailable);
    assert_eq!(server.request("DELETE", "/docs").send().await.outcome(), "204");
    server.store.fail(None);
    server.put("/docs", "").await;

    let listed = server.get("/docs?delimiter=%2F&uploads=").await.body;
    assert!(!listed.contains("<Upload>") && !listed.contains("folder/"), "{listed}");
    assert_eq!(server.request("POST", &old).body(&*parts).send().await.outcome(), "404 NoSuchUpload");
    server.request("POST", "/docs/folder/c?uploads=").send().await;
    let (new, parts) = begin(&server).await;
    let listed = server.get("/docs?delimiter=%2F&uploads=").await.body;
    assert!(listed.matches("<Upload>").count() == 1 && listed.contains("folder/"), "{listed}");
    assert_eq!(server.request("POST", &new).body(parts).send().await.outcome(), "200");
}

#[tokio::test]
async fn a_completion_that_was_cut_short_after_its_write_never_applies_again() {
    let server = Server::open().await;
    let (target, parts) = begin(&server).await;
    let complete = server.request("POST", &target).body(parts);
    cut_short_after_its_write(&server, complete.clone()).await;
    server.request("DELETE", "/docs/a").send().await;
    assert_eq!(server.keys_in(Space::Internal), 2);

    server.store.forget_receipts();
    assert_eq!(complete.send().await.outcome(), "404 NoSuchUpload");
    assert_eq!(server.keys_in(Space::User), 0);
}

#[tokio::test]
async fn a_completion_that_was_cut_short_before_its_write_can_be_tried_again() {
    let server = Server::open().await;
    let (target, parts) = begin(&server).await;
    let complete = server.request("POST", &target).body(parts);
    assert_eq!(cut_short_at_its_write(&server, complete.clone()).await, "504 InternalError");
    assert_eq!(complete.send().await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.body, "part");
}

async fn cut_short_after_its_write(server: &Server, completion: crate::client::Request) -> String {
    let cut_short = async {
        while server.keys_in(Space::User) == 0 {
            tokio::task::yield_now().await;
        }
        server.store.fail_span(Span::prefix(Key::new(Space::Internal, "")), Error::Unavailable);
    };
    server.store.delay(Duration::from_millis(20));
    let (answer, ()) = tokio::join!(completion.send(), cut_short);
    server.store.fail(None);
    answer.outcome()
}

async fn cut_short_at_its_write(server: &Server, completion: crate::client::Request) -> String {
    server.store.fail_puts(Span::prefix(Key::user("docs/").unwrap()), Error::OutcomeUnknown);
    let outcome = completion.send().await.outcome();
    server.store.fail(None);
    outcome
}

#[tokio::test]
async fn a_copy_that_fails_after_its_200_has_no_whole_answer_unless_the_client_reads_errors() {
    let server = Server::open().await;
    server.put("/docs/a", &"1".repeat(17 << 20)).await;
    server.store.delay(Duration::from_millis(1200));
    server.store.fail_puts(Span::prefix(Key::user("docs/").unwrap()), Error::NoSpace);
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
    let from = |agent| copy.clone().unsigned_header("user-agent", agent).send();
    let (other, boto) = tokio::join!(from("MinIO (linux; amd64) minio-go/v7"), from("Boto3/1.45 Botocore/1.45"));
    assert_eq!([other.outcome(), boto.outcome()], ["200 InternalError", "200 InsufficientStorage"]);
    let last_chunk = "\r\n0\r\n\r\n";
    assert!(boto.body.ends_with(last_chunk) && !other.body.ends_with(last_chunk), "{}", other.body);
    assert!(other.body.matches("<Error>").count() > other.body.matches("</Error>").count(), "{}", other.body);
}

#[tokio::test]
async fn a_copy_for_the_cpp_sdk_is_never_silent_for_long() {
    let server = Server::open().await;
    server.put("/docs/a", "text").await;
    server.store.delay(Duration::from_millis(1500));
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
    let copy = copy.unsigned_header("user-agent", "aws-sdk-cpp/1.11").send().await;
    assert_eq!((copy.header("transfer-encoding"), copy.element("ETag").is_some()), (Some("chunked"), true));
}

#[tokio::test]
async fn only_a_cpp_sdk_that_reads_errors_gets_a_whole_200_for_a_failed_copy() {
    let server = Server::open().await;
    server.put("/docs/a", "text").await;
    server.store.delay(Duration::from_millis(1500));
    server.store.fail_puts(Span::prefix(Key::user("docs/").unwrap()), Error::NoSpace);
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
    let is_whole = async |version| {
        let answer = copy.clone().unsigned_header("user-agent", format!("aws-sdk-cpp/{version} Linux/6")).send().await;
        answer.body.ends_with("\r\n0\r\n\r\n")
    };
    let versions = ["1.8.133", "1.10.54", "unknown", "1.10.55", "1.11.587"];
    assert_eq!(join_all(versions.map(is_whole)).await, [false, false, false, true, true]);
}

#[tokio::test]
async fn an_upload_becomes_its_object_once_however_its_completions_are_spelled() {
    let server = Server::open().await;
    let (target, parts) = upload(&server, &["one", "two"]).await;
    let (one, two) = parts.split_once("</Part>").unwrap();
    let complete = server.request("POST", &target).body(format!("{one}</Part></CompleteMultipartUpload>"));
    let respelled = complete.clone().header("x-amz-mp-object-size", 3);
    let other = complete.clone().body(format!("<CompleteMultipartUpload>{two}"));
    assert_eq!(cut_short_at_its_write(&server, complete).await, "504 InternalError");
    // The first one's write may still be on its way.
    assert_eq!(other.clone().send().await.outcome(), "409 OperationAborted");
    assert_eq!(cut_short_after_its_write(&server, respelled.clone()).await, "200");

    server.put("/docs/a", "later").await;
    for completion in [other, respelled.header("x-amz-checksum-type", "FULL_OBJECT")] {
        assert_eq!(completion.send().await.outcome(), "404 NoSuchUpload");
    }
    assert_eq!(server.get("/docs/a").await.body, "later");
}

/// As after a forced recovery of the range that had the piece.
#[tokio::test]
async fn a_part_that_has_lost_a_piece_must_be_sent_again() {
    let server = Server::open().await;
    server.put("/docs/a", "earlier").await;
    let bodies = ["1".repeat(5 << 20), "2".repeat((1 << 20) + 1)];
    let (target, parts) = upload(&server, &[&bodies[0], &bodies[1]]).await;
    let pieces = server.store.keys(&Span::prefix(Key::new(Space::Internal, "large/")));
    let run = |piece: &Key| piece.name().split('.').next().unwrap().to_owned();
    let is_of_second = |piece: &&Key| pieces.iter().filter(|other| run(other) == run(piece)).count() == 2;
    let (key, condition) = (pieces.iter().find(is_of_second).unwrap().clone(), Condition::default());
    let loss = Write {
        key,
        change: Change::Delete,
        condition,
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    };
    server.store.call(Request::Write(loss)).await.unwrap();

    let complete = server.request("POST", &target).body(parts);
    assert_eq!(complete.clone().send().await.outcome(), "400 InvalidPart");
    assert_eq!(server.get("/docs/a").await.body, "earlier");
    let listed = server.get(&target).await;
    assert_eq!((listed.body.matches("<Part>").count(), listed.element("PartNumber")), (1, Some("1")));
    server.put(&format!("{target}&partNumber=2"), &bodies[1]).await;
    assert_eq!(complete.send().await.outcome(), "200");
    assert!(server.get("/docs/a").await.body == bodies.concat());
}

#[tokio::test]
async fn a_copy_whose_answer_begins_early_names_its_version_and_so_does_its_repeat() {
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    server.put("/docs/a", &"1".repeat(17 << 20)).await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").header("idempotency-key", "one");
    let mut ids = Vec::new();
    for delay_ms in [400, 400, 0] {
        server.store.delay(Duration::from_millis(delay_ms));
        let answer = copy.clone().unsigned_header("user-agent", "aws-sdk-cpp/1.11").send().await;
        assert!(answer.element("ETag").is_some(), "{}", answer.body);
        assert!(!ids.is_empty() || answer.header("transfer-encoding").is_some());
        ids.push(answer.header("x-amz-version-id").map(String::from));
    }
    let versions = server.get("/docs?prefix=b&versions=").await;
    assert_eq!(versions.body.matches("<Version>").count(), 1);
    assert!(ids.iter().all(|id| id.as_deref() == versions.element("VersionId")), "{ids:?} and {}", versions.body);
}

#[tokio::test]
async fn a_copy_whose_answer_has_begun_before_its_node_knew_of_versioning_makes_no_version_that_it_does_not_name() {
    let mut server = Server::open().await;
    server.set_versioning("Enabled").await;
    server.put("/docs/a", "text").await;
    server.store.delay(Duration::from_millis(2400));
    server.restart_front_end().await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").header("idempotency-key", "one");
    let copy = copy.unsigned_header("user-agent", "aws-sdk-cpp/1.11");
    let recovery = async {
        sleep(Duration::from_millis(1500)).await;
        server.store.delay(Duration::ZERO);
    };
    let (first, ()) = tokio::join!(copy.clone().send(), recovery);
    assert!(first.element("ETag").is_none() || first.header("x-amz-version-id").is_some(), "it names no version");
    let (second, versions) = (copy.send().await, server.get("/docs?prefix=b&versions=").await);
    assert_eq!(versions.body.matches("<Version>").count(), 1);
    assert_eq!(second.header("x-amz-version-id"), versions.element("VersionId"));
}

#[tokio::test]
async fn a_copy_whose_answer_begins_early_names_the_version_that_a_rule_keeps_under_suspension() {
    let server = Server::open().await;
    let admin = server.access.authenticate(&Default::default()).await.unwrap();
    server.set_versioning("Suspended").await;
    server.access.set_rule(&admin, "docs/kept", Some(Default::default()), None).await.unwrap();
    server.put("/docs/a", "text").await;
    server.store.delay_users_puts(Duration::from_millis(2500));
    let copy = async |name| {
        let copy = server.request("PUT", &format!("/docs/{name}")).header("x-amz-copy-source", "docs/a");
        let answer = copy.unsigned_header("user-agent", "aws-sdk-cpp/1.11").send().await;
        assert!(answer.element("ETag").is_some() && answer.header("transfer-encoding").is_some(), "{}", answer.body);
        let listed = server.get(&format!("/docs?prefix={name}&versions=")).await;
        assert_eq!(Some(answer.header("x-amz-version-id").unwrap_or("null")), listed.element("VersionId"));
        answer.header("x-amz-version-id").is_some()
    };
    assert_eq!(join_all(["kept", "other"].map(copy)).await, [true, false]);
}

#[tokio::test]
async fn a_copy_during_which_versioning_begins_succeeds_only_with_the_id_of_its_version() {
    let server = Server::open().await;
    server.put("/docs/a", "text").await;
    server.store.delay_users_puts(Duration::from_secs(3));
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").header("idempotency-key", "one");
    let copy = copy.unsigned_header("user-agent", "aws-sdk-cpp/1.11");
    let enable = async {
        sleep(Duration::from_millis(500)).await;
        server.set_versioning("Enabled").await;
        server.store.delay_users_puts(Duration::ZERO);
    };
    let (first, ()) = tokio::join!(copy.clone().send(), enable);
    let (second, listed) = (copy.send().await, server.get("/docs?prefix=b&versions=").await);
    assert!(second.element("ETag").is_some() && listed.body.matches("<Version>").count() == 1, "{}", listed.body);
    for answer in [first, second].iter().filter(|answer| answer.element("ETag").is_some()) {
        assert_eq!(Some(answer.header("x-amz-version-id").unwrap_or("null")), listed.element("VersionId"));
    }
}

#[tokio::test]
async fn an_abort_and_a_completion_never_both_succeed() {
    let race = async |steps: u32| {
        let (server, step) = (Server::open().await, Duration::from_millis(50));
        let (target, parts) = begin(&server).await;
        server.store.delay(step);
        server.store.delay_users_puts(step * (1 + steps % 2 * 40));
        let abort = async {
            sleep(step * steps / 2).await;
            server.request("DELETE", &target).call("abort").send().await
        };
        let (completion, abort) = tokio::join!(server.request("POST", &target).body(parts).send(), abort);
        let outcomes = [completion, abort, server.get("/docs/a").await].map(|answer| answer.outcome());
        let is_right = outcomes == ["200", "404 NoSuchUpload", "200"]
            || (outcomes[0] != "200" && outcomes[1..] == ["204", "404 NoSuchKey"]);
        assert!(is_right, "after {steps} steps: {outcomes:?}");
    };
    join_all((0..30).map(race)).await;
}

#[tokio::test]
async fn the_repeat_of_a_copy_names_the_same_version_though_that_has_been_destroyed() {
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    server.put("/docs/a", "text").await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").call("one");
    let first = copy.clone().send().await;
    let id = first.header("x-amz-version-id").unwrap();
    assert_eq!(server.request("DELETE", &format!("/docs/b?versionId={id}")).send().await.outcome(), "204");
    assert_eq!(copy.send().await.header("x-amz-version-id"), Some(id));
    assert_eq!(server.get("/docs/b").await.outcome(), "404 NoSuchKey");
}
