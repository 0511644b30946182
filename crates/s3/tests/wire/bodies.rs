//! A body is stored only if it arrives whole and as it was signed, and never with its framing.

use crate::client::{Request, Server, sha256};
use base64::prelude::*;
use oncekv_gate::Limits;
use oncekv_large::MAX_PUT_BYTES;
use oncekv_types::Space;
use s3s::crypto::{Checksum, Crc32};
use std::time::Duration;

const CRC32_OF_HELLO: &str = "NhCmhg==";

fn with_trailer(server: &Server, decoded_bytes: u64, body: &str) -> Request {
    (server.request("PUT", "/docs/a").header("content-encoding", "aws-chunked"))
        .header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
        .header("x-amz-decoded-content-length", decoded_bytes)
        .header("x-amz-trailer", "x-amz-checksum-crc32")
        .body(body)
}

#[tokio::test]
async fn chunks_are_stored_without_their_framing() {
    let server = Server::open().await;
    let body = format!("2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:{CRC32_OF_HELLO}\r\n\r\n");
    assert_eq!(with_trailer(&server, 5, &body).send().await.outcome(), "200");
    let stored = server.get("/docs/a").await;
    assert_eq!((&*stored.body, stored.header("content-encoding")), ("hello", None));

    let signed = server.request("PUT", "/docs/b").signed_chunks(&["he", "llo"]);
    assert_eq!(signed.send_as_it_is().await.outcome(), "200");
    assert_eq!(server.get("/docs/b").await.body, "hello");
}

#[tokio::test]
async fn a_damaged_body_stores_nothing() {
    let server = Server::open().await;
    let put = || server.request("PUT", "/docs/a").body("hello");
    let good_end = format!("0\r\nx-amz-checksum-crc32:{CRC32_OF_HELLO}\r\n\r\n");
    let cases = [
        (put().header("x-amz-content-sha256", sha256("other")), "400 XAmzContentSHA256Mismatch"),
        (put().header("content-md5", "1B2M2Y8AsgTpgAmY7PhCfg=="), "400 BadDigest"),
        (put().header("content-md5", "short"), "400 InvalidDigest"),
        (put().header("x-amz-checksum-crc64nvme", "AAAAAAAAAAA="), "400 BadDigest"),
        (put().header("x-amz-checksum-sha512", "AAAA"), "501 NotImplemented"),
        (put().header("x-amz-decoded-content-length", 5), "400 InvalidRequest"),
        (with_trailer(&server, 5, &format!("5\r\njello\r\n{good_end}")), "400 BadDigest"),
        (with_trailer(&server, 5, "5\r\nhello\r\n0\r\n\r\n"), "400 IncompleteBody"),
        (with_trailer(&server, 5, "5\r\nhello\r\n"), "400 IncompleteBody"),
        (with_trailer(&server, 9, &format!("5\r\nhello\r\n{good_end}")), "400 IncompleteBody"),
        (with_trailer(&server, 2, &format!("5\r\nhello\r\n{good_end}")), "400 IncompleteBody"),
    ];
    for (index, (request, refusal)) in cases.into_iter().enumerate() {
        assert_eq!(request.send().await.outcome(), refusal, "case {index}");
    }
    let altered = put().signed_chunks(&["he", "llo"]).tamper(|body| body.replace("llo", "ll0"));
    assert_eq!(altered.send_as_it_is().await.outcome(), "403 SignatureDoesNotMatch");
    assert_eq!(server.keys_in(Space::User), 0);
}

/// None of these sends all that it announces, so each would hang if the server waited for it.
#[tokio::test]
async fn too_much_is_refused_before_it_has_arrived() {
    let server = Server::open().await;
    let announce = |request: Request| request.unsigned_header("content-length", MAX_PUT_BYTES + 1).send();
    assert_eq!(announce(server.request("PUT", "/docs/a")).await.outcome(), "400 EntityTooLarge");
    assert_eq!(announce(with_trailer(&server, MAX_PUT_BYTES + 1, "")).await.outcome(), "400 EntityTooLarge");
    assert_eq!(announce(server.request("POST", "/docs?delete=")).await.outcome(), "400 MaxMessageLengthExceeded");
    let form = server.request("POST", "/docs").header("content-type", "multipart/form-data; boundary=x");
    let form = form.body("x".repeat(30_000)).unsigned_header("content-length", MAX_PUT_BYTES + 1);
    assert_eq!(form.send_as_it_is().await.outcome(), "400 MaxPostPreDataLengthExceededError");
    let endless_chunk = format!("ffffffff\r\n{}", "x".repeat(100_000));
    assert_eq!(announce(with_trailer(&server, 5, &endless_chunk)).await.outcome(), "400 IncompleteBody");
}

#[tokio::test]
async fn a_batch_that_may_name_other_keys_deletes_nothing() {
    let server = Server::open().await;
    server.put("/docs/a", "kept").await;
    let batch = |key| {
        server.request("POST", "/docs?delete=").body(format!("<Delete><Object><Key>{key}</Key></Object></Delete>"))
    };
    assert_eq!(batch("a").header("x-amz-checksum-crc32", CRC32_OF_HELLO).send().await.outcome(), "400 BadDigest");
    assert_eq!(batch("a<![CDATA[b]]>").send().await.outcome(), "501 NotImplemented");
    assert_eq!(server.get("/docs/a").await.body, "kept");
}

#[tokio::test]
async fn a_listing_keeps_a_carriage_return() {
    let server = Server::open().await;
    server.put("/docs/a%0Db", "").await;
    assert_eq!(server.get("/docs").await.element("Key"), Some("a&#13;b"));
}

#[tokio::test]
async fn metadata_and_file_names_may_be_any_utf8() {
    let server = Server::open().await;
    server.request("PUT", "/docs/a").header("x-amz-meta-title", "résumé").send().await;
    let got = server.get("/docs/a?response-content-disposition=%C3%A9").await;
    assert_eq!((got.header("x-amz-meta-title"), got.header("content-disposition")), (Some("résumé"), Some("é")));
    let injected = server.get("/docs/a?response-content-disposition=a%0D%0Aset-cookie%3Ab").await;
    assert_eq!(injected.outcome(), "400 InvalidArgument");
}

/// Or the AWS CLI would report this put's success for the next one, whatever became of that.
#[tokio::test]
async fn an_empty_put_that_expects_to_continue_ends_its_connection() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").unsigned_header("expect", "100-continue");
    let answer = put.unsigned_header("connection", "keep-alive").send().await;
    assert_eq!((&*answer.outcome(), answer.header("connection")), ("200", Some("close")));
}

#[tokio::test]
async fn an_xml_body_may_come_in_chunks() {
    let server = Server::open().await;
    let xml = "<Delete><Object><Key>a</Key></Object></Delete>";
    let delete = server.request("POST", "/docs?delete=").header("content-encoding", "aws-chunked");
    let sum = BASE64_STANDARD.encode(Crc32::checksum(xml.as_bytes()));
    let framed = format!("{:x}\r\n{xml}\r\n0\r\nx-amz-checksum-crc32:{sum}\r\n\r\n", xml.len());
    let unsigned = delete.clone().header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER");
    let unsigned = unsigned.header("x-amz-decoded-content-length", xml.len());
    let unsigned = unsigned.header("x-amz-trailer", "x-amz-checksum-crc32");
    let with_no_length = unsigned.clone().unsigned_header("content-length", "");
    let with_no_length = with_no_length.unsigned_header("transfer-encoding", "chunked");
    for (number, request) in (0..).zip([
        delete.clone().signed_chunks(&[&xml[..9], &xml[9..]]),
        unsigned.clone().body(&*framed).sign().0,
        with_no_length.body(format!("{:x}\r\n{framed}\r\n0\r\n\r\n", framed.len())).sign().0,
    ]) {
        server.put("/docs/a", "text").await;
        let answer = request.send_as_it_is().await;
        assert_eq!([answer.outcome(), server.get("/docs/a").await.outcome()], ["200", "404 NoSuchKey"], "{number}");
    }
}

#[tokio::test]
async fn a_put_in_chunked_transfer_is_stored_only_as_it_was_signed() {
    let server = Server::open().await;
    let mismatch = "400 XAmzContentSHA256Mismatch";
    for (payload, outcome) in
        [(sha256("other"), mismatch), (sha256("hello"), "200"), ("UNSIGNED-PAYLOAD".into(), "200")]
    {
        let put = server.request("PUT", &format!("/docs/{payload}")).header("x-amz-content-sha256", &payload);
        let put = put.unsigned_header("content-length", "").unsigned_header("transfer-encoding", "chunked");
        assert_eq!(put.body("2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n").send().await.outcome(), outcome);
        assert_eq!(server.get(&format!("/docs/{payload}")).await.body == "hello", outcome == "200");
    }
}

#[tokio::test]
async fn a_body_that_stalls_gets_the_code_on_which_sdks_try_again() {
    let server = Server::start_within(Limits { idle: Duration::from_secs(1), ..Default::default() }, None, None).await;
    let plain = |method, target| server.request(method, target).body("half").sign().0;
    let bodies = [
        plain("PUT", "/docs/a"),
        plain("POST", "/docs?delete="),
        with_trailer(&server, 5, "5\r\nhe").sign().0,
        server.request("PUT", "/docs/a").signed_chunks(&["hello"]).tamper(|body| body[..20].into()),
    ];
    for begun in bodies {
        let answer = begun.unsigned_header("content-length", 200).send_as_it_is().await;
        assert_eq!(answer.outcome(), "400 RequestTimeout", "{answer:?}");
    }
}

#[tokio::test]
async fn a_lifecycle_is_refused_unless_all_its_text_has_a_meaning() {
    let server = Server::open().await;
    let set = async |filter: &str, days: &str| {
        let rule =
            format!("<Status>Enabled</Status><Filter>{filter}</Filter><Expiration><Days>{days}</Days></Expiration>");
        let body = format!("\u{feff}<LifecycleConfiguration>\r\n\t<Rule>{rule}</Rule></LifecycleConfiguration>\n");
        server.put("/docs?lifecycle=", &body).await.outcome()
    };
    let prefix = "<Prefix>a &amp; b/</Prefix>";
    for (filter, days) in
        [(prefix, "1,000"), (prefix, "1e3"), (prefix, "1<!---->-2"), ("tmp/", "1"), ("<Prefix/>tmp/", "1")]
    {
        assert_eq!(set(filter, days).await, "400 MalformedXML", "{filter} {days}");
    }
    for filter in [prefix, "\n", "&#13;"] {
        assert_eq!(set(filter, "1000").await, "200");
    }
}
