//! Forms that no SDK would make.

use crate::client::{Answer, Request, Server};
use base64::prelude::*;
use oncekv_types::Space;
use ring::hmac;
use s3s::dto::{Timestamp, TimestampFormat};
use std::time::{Duration, SystemTime};

const USUAL: &str = r#"{"bucket":"docs"},["starts-with","$key","in/"],["content-length-range",2,5]"#;

fn policy(seconds_left: i64, conditions: &str) -> String {
    let (now, mut time) = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(), Vec::new());
    let expiration = SystemTime::UNIX_EPOCH + Duration::from_secs(now.saturating_add_signed(seconds_left));
    Timestamp::from(expiration).format(TimestampFormat::DateTime, &mut time).unwrap();
    format!(r#"{{"expiration":"{}","conditions":[{conditions}]}}"#, str::from_utf8(&time).unwrap())
}

fn form(server: &Server, policy: &str, fields: &[(&str, &str)]) -> Request {
    post(server, parts(policy, fields))
}

fn post(server: &Server, body: impl Into<Vec<u8>>) -> Request {
    server.request("POST", "/docs").unsigned_header("content-type", "multipart/form-data; boundary=edge").body(body)
}

/// The signature's fields come first.
fn parts(policy: &str, fields: &[(&str, &str)]) -> String {
    let policy = BASE64_STANDARD.encode(policy);
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, b"oncekv");
    let signature = BASE64_STANDARD.encode(hmac::sign(&key, policy.as_bytes()));
    let signed = [("AWSAccessKeyId", "oncekv"), ("policy", &policy), ("signature", &signature)];
    let part = |(name, text): &(&str, &str)| {
        format!("--edge\r\nContent-Disposition: form-data; name=\"{name}\"; filename=\"up/f.txt\"\r\n\r\n{text}\r\n")
    };
    String::from_iter(signed.iter().chain(fields).map(part)) + "--edge--\r\n"
}

async fn send(server: &Server, conditions: &str, fields: &[(&str, &str)]) -> Answer {
    form(server, &policy(60, conditions), fields).send_as_it_is().await
}

#[tokio::test]
async fn a_form_stores_nothing_that_its_policy_does_not_allow() {
    let server = Server::open().await;
    let (key, file, long) = (("key", "in/a"), ("file", "text"), "x".repeat(21 << 10));
    let with = |more: &str| format!("{USUAL},{more}");
    let (typed, copying) =
        (with(r#"["starts-with","$Content-Type","image/"]"#), with(r#"{"x-amz-copy-source":"docs/b"}"#));
    let cases: [(&str, &[_], _); 19] = [
        (USUAL, &[("key", "out/a"), file], "403 AccessDenied"),
        (USUAL, &[key, ("x-amz-meta-a", "b"), file], "403 AccessDenied"),
        (USUAL, &[key, ("bucket", "other"), file], "403 AccessDenied"),
        (r#"{"key":"in/a"}"#, &[key, file], "403 AccessDenied"),
        (r#"{"key":"in/a"},{"bucket":"other"}"#, &[key, ("bucket", "other"), file], "403 AccessDenied"),
        (&typed, &[key, file], "403 AccessDenied"),
        (&typed, &[key, ("content-type", "image/png, text/html"), file], "403 AccessDenied"),
        (&copying, &[key, ("x-amz-copy-source", "docs/b"), file], "501 NotImplemented"),
        (&with(r#"{"acl":"public-read"}"#), &[key, ("acl", "public-read"), file], "501 NotImplemented"),
        (&with(r#"["ends-with","$key","a"]"#), &[key, file], "400 InvalidPolicyDocument"),
        (&with(r#"["content-length-range",0,99]"#), &[key, ("file", "longer")], "400 EntityTooLarge"),
        (USUAL, &[key, ("x-amz-checksum-crc32", "AAAAAA=="), file], "400 BadDigest"),
        (USUAL, &[key, ("file", "a")], "400 EntityTooSmall"),
        (USUAL, &[key, ("KEY", "out/a"), file], "400 InvalidArgument"),
        (USUAL, &[file, key], "400 InvalidArgument"),
        (USUAL, &[key], "400 IncorrectNumberOfFilesInPostRequest"),
        (USUAL, &[key, file, file], "400 IncorrectNumberOfFilesInPostRequest"),
        (USUAL, &[key, ("x-ignore-a", &long), file], "400 MaxPostPreDataLengthExceededError"),
        (&with(r#"{"redirect":"javascript:a"}"#), &[key, ("redirect", "javascript:a"), file], "400 InvalidArgument"),
    ];
    for (index, (conditions, fields, outcome)) in cases.into_iter().enumerate() {
        assert_eq!(send(&server, conditions, fields).await.outcome(), outcome, "case {index}");
    }
    let timed = |seconds_left| form(&server, &policy(seconds_left, USUAL), &[key, file]);
    for (request, outcome) in [
        (form(&server, &policy(60, USUAL), &[("key", &"${filename}".repeat(500)), file]), "400 KeyTooLongError"),
        (timed(-5), "403 AccessDenied"),
        (timed(8 * 86_400), "400 InvalidPolicyDocument"),
        (timed(60).tamper(|body| body.replacen("eyJ", "ICB7I", 1)), "403 SignatureDoesNotMatch"),
        (timed(60).tamper(|body| body.replace("\r\n--edge--\r\n", "")), "400 MalformedPOSTRequest"),
        (timed(60).unsigned_header("if-none-match", "*"), "501 NotImplemented"),
        (timed(60).unsigned_header("origin", "http://a.example"), "403 AccessDenied"),
    ] {
        assert_eq!(request.send_as_it_is().await.outcome(), outcome);
    }
    assert_eq!(server.keys_in(Space::User), 0);
}

#[tokio::test]
async fn a_form_takes_its_name_from_its_file_and_ignores_what_follows_that() {
    let server = Server::open().await;
    let fields = [("Key", "in/${filename}"), ("file", "\r\n--e"), ("key", "out/a")];
    assert_eq!(send(&server, USUAL, &fields).await.outcome(), "204");
    assert_eq!((&*server.get("/docs/in/f.txt").await.body, server.keys_in(Space::User)), ("\r\n--e", 1));
}

#[tokio::test]
async fn any_field_may_have_the_file_s_name() {
    let (server, conditions) = (Server::open().await, format!(r#"{USUAL},["starts-with","$x-amz-meta-from",""]"#));
    let fields = [("key", "in/a"), ("x-amz-meta-from", "was ${filename}"), ("file", "text")];
    assert_eq!(send(&server, &conditions, &fields).await.outcome(), "204");
    assert_eq!(server.get("/docs/in/a").await.header("x-amz-meta-from"), Some("was f.txt"));
}

#[tokio::test]
async fn the_file_s_name_is_escaped_in_a_redirect_and_in_tags() {
    let server = Server::open().await;
    let conditions = format!(r#"{USUAL},["starts-with","$redirect",""],["starts-with","$tagging",""]"#);
    let tags = "<Tagging><TagSet><Tag><Key>f</Key><Value>${filename}</Value></Tag></TagSet></Tagging>";
    let fields =
        [("key", "in/a"), ("redirect", "http://a.example/?f=${filename}"), ("tagging", tags), ("file", "text")];
    let form = form(&server, &policy(60, &conditions), &fields).tamper(|body| body.replace("f.txt", "Q&A 1"));
    let answer = form.send_as_it_is().await;
    assert!(answer.header("location").is_some_and(|url| url.contains("?f=Q%26A%201&")), "{answer:?}");
    assert_eq!(server.get("/docs/in/a?tagging=").await.element("Value"), Some("Q&amp;A 1"));

    let conditions = format!(r#"{USUAL},["starts-with","$x-amz-tagging",""]"#);
    let fields = [("key", "in/b"), ("x-amz-tagging", "f=${filename}"), ("file", "text")];
    let form = self::form(&server, &policy(60, &conditions), &fields).tamper(|body| body.replace("f.txt", "Q&A 1"));
    assert_eq!(form.send_as_it_is().await.outcome(), "204");
    assert_eq!(server.get("/docs/in/b?tagging=").await.element("Value"), Some("Q&amp;A 1"));
}

#[tokio::test]
async fn an_upload_whose_object_has_the_type_of_a_form_is_no_form() {
    let server = Server::open().await;
    let begin = server.request("POST", "/docs/a?uploads=").header("content-type", "multipart/form-data");
    assert_eq!(begin.send().await.outcome(), "200");
}

#[tokio::test]
async fn a_file_s_name_that_is_not_utf_8_is_refused_where_it_would_be_used() {
    let server = Server::open().await;
    for (name, outcome, keys) in [("in/${filename}", "400 InvalidArgument", 0), ("in/a", "204", 1)] {
        let body = parts(&policy(60, USUAL), &[("key", name), ("file", "text")]);
        let (before, after) = body.rsplit_once("f.txt").unwrap();
        let answer = post(&server, [before.as_bytes(), b"caf\xe9", after.as_bytes()].concat()).send_as_it_is().await;
        assert_eq!((&*answer.outcome(), server.keys_in(Space::User)), (outcome, keys));
    }
}

#[tokio::test]
async fn a_form_s_put_takes_conditions() {
    let server = Server::open().await;
    for (name, value, text, outcome) in [
        ("If-None-Match", "*", "first", "204"),
        ("If-None-Match", "*", "other", "412 PreconditionFailed"),
        ("If-Match", "0123", "other", "412 PreconditionFailed"),
    ] {
        let conditions = format!(r#"{USUAL},{{"{name}":"{value}"}}"#);
        let answer = send(&server, &conditions, &[("key", "in/a"), (name, value), ("file", text)]).await;
        assert_eq!((&*answer.outcome(), &*server.get("/docs/in/a").await.body), (outcome, "first"));
    }
}

/// Neither sends all that it announces, so each would hang if the server waited for it.
#[tokio::test]
async fn a_form_is_refused_before_its_file_has_arrived() {
    let server = Server::open().await;
    for (name, outcome) in [("out/a", "403 AccessDenied"), ("in/a", "400 EntityTooLarge")] {
        let form = form(&server, &policy(60, USUAL), &[("key", name), ("file", "too long a file")]);
        assert_eq!(form.unsigned_header("content-length", 1 << 30).send_as_it_is().await.outcome(), outcome);
    }
}
