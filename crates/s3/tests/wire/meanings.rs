//! A request does what it says, or is refused.

use crate::client::Server;
use oncekv_service::{Request, Response, Service};
use oncekv_types::{Change, Condition, Key, Outcome, Space, Value, Write};
use std::time::{Duration, SystemTime};

#[tokio::test]
async fn a_header_that_would_change_a_write_is_never_ignored() {
    let server = Server::open().await;
    server.put("/docs/a", "kept").await;
    let put = || server.request("PUT", "/docs/a").body("other");
    let copy = || server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
    let batch = || server.request("POST", "/docs?delete=").body("<Delete><Object><Key>a</Key></Object></Delete>");
    let md5 = "1B2M2Y8AsgTpgAmY7PhCfg==";
    let cases = [
        (put().header("content-digest", "sha-256=:AAAA:"), "400 BadDigest"),
        (put().header("repr-digest", "sha-256=:AAAA:"), "400 BadDigest"),
        (put().header("range", "bytes=0-1"), "501 NotImplemented"),
        (server.request("DELETE", "/docs/a").header("range", "bytes=0-1"), "501 NotImplemented"),
        (put().header("content-encoding", "gzip, aws-chunked"), "400 InvalidRequest"),
        (put().body("").unsigned_header("content-length", ""), "411 MissingContentLength"),
        (put().header("oncekv-ttl", "1h"), "400 InvalidRequest"),
        (put().header("oncekv-modified", "2001-01-01T00:00:00Z"), "501 NotImplemented"),
        (put().header("x-http-method-override", "DELETE"), "400 InvalidRequest"),
        (put().header("if-unmodified-since", "yesterday"), "400 InvalidArgument"),
        (put().unsigned_header("Content-MD5", md5).unsigned_header("content-md5", md5), "400 InvalidRequest"),
        (put().unsigned_header("Idempotency-Key", 1).unsigned_header("idempotency-key", 2), "400 InvalidRequest"),
        (copy().header("x-amz-copy-source-if-size", 1), "501 NotImplemented"),
        (copy().header("x-amz-checksum-crc32", "AAAAAA=="), "501 NotImplemented"),
        (batch().header("content-encoding", "gzip"), "501 NotImplemented"),
        (batch().header("if-match", "\"tag\""), "501 NotImplemented"),
        (server.request("DELETE", "/docs/a?versionId=3&versionId=null"), "400 InvalidArgument"),
        (server.request("GET", "/docs").header("if-match", "\"tag\""), "501 NotImplemented"),
    ];
    for (index, (request, refusal)) in cases.into_iter().enumerate() {
        assert_eq!(request.send().await.outcome(), refusal, "case {index}");
    }
    assert_eq!((&*server.get("/docs/a").await.body, server.keys_in(Space::User)), ("kept", 1));
}

#[tokio::test]
async fn a_read_takes_every_form_of_date_and_ignores_an_invalid_one() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "text").await.header("etag").unwrap().to_owned();
    let get = |name, text: &str| server.request("GET", "/docs/a").header("range", "bytes=1-").header(name, text).send();
    for old in ["Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT", "Wed Nov 16 08:49:37 1994"] {
        assert_eq!(get("if-unmodified-since", old).await.outcome(), "412 PreconditionFailed", "{old}");
        assert_eq!(get("if-modified-since", old).await.outcome(), "206", "{old}");
        assert_eq!(get("if-range", old).await.body, "text", "{old}");
    }
    for name in ["if-unmodified-since", "if-modified-since"] {
        assert_eq!(get(name, "0").await.outcome(), "206");
    }
    assert_eq!(get("if-match", &format!("\"other\", {etag}")).await.outcome(), "206");
}

#[tokio::test]
async fn a_date_does_not_let_a_write_past_another_of_the_same_second() {
    let server = Server::open().await;
    server.put("/docs/a", "first").await;
    let seen = server.get("/docs/a").await.header("last-modified").unwrap().to_owned();
    server.put("/docs/a", "second").await;
    let since = |method, date: &str| server.request(method, "/docs/a").header("if-unmodified-since", date).send();
    for method in ["PUT", "DELETE"] {
        assert_eq!(since(method, &seen).await.outcome(), "412 PreconditionFailed");
    }
    assert_eq!(server.get("/docs/a").await.body, "second");
    // A slow commit leaves the old value to be read after the new one's date.
    for (later_s, outcome) in [(5, "412 PreconditionFailed"), (20, "200")] {
        let later = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(later_s));
        assert_eq!(since("PUT", &later).await.outcome(), outcome);
    }
}

#[tokio::test]
async fn a_date_that_was_read_holds_only_until_the_next_write() {
    let server = Server::open().await;
    let get = |name, date: &str| server.request("GET", "/docs/a").header(name, date).send();
    let mut seen: Vec<String> = Vec::new();
    for count in 0..5 {
        server.put("/docs/a", &count.to_string()).await;
        for date in &seen {
            assert_eq!(get("if-modified-since", date).await.outcome(), "200");
            assert_eq!(get("if-unmodified-since", date).await.outcome(), "412 PreconditionFailed");
        }
        seen.push(server.get("/docs/a").await.header("last-modified").unwrap().into());
        let dated = httpdate::parse_http_date(&seen[count]).unwrap();
        assert!(dated <= SystemTime::now(), "{seen:?}");
        // The first write of a second can be told from all others.
        if !seen[..count].contains(&seen[count]) {
            assert_eq!(get("if-modified-since", &seen[count]).await.outcome(), "304");
        }
    }
}

#[tokio::test]
async fn a_retried_conditional_write_gets_its_first_answer() {
    let server = Server::open().await;
    for (method, answer) in [("PUT", "200"), ("DELETE", "204")] {
        let etag = server.put("/docs/a", "first").await.header("etag").unwrap().to_owned();
        let write = server.request(method, "/docs/a").header("if-match", etag).call(method);
        let attempt = |number| write.clone().header("amz-sdk-request", format!("attempt={number}; max=3")).send();
        assert_eq!(attempt(1).await.outcome(), answer);
        assert_eq!(attempt(2).await.outcome(), answer);
        server.put("/docs/a", "later").await;
        assert_eq!(attempt(3).await.outcome(), answer);
        assert_eq!(write.call(answer).send().await.outcome(), "412 PreconditionFailed");
        assert_eq!(server.get("/docs/a").await.body, "later");
    }
}

#[tokio::test]
async fn a_put_and_the_deletion_of_its_bucket_never_both_succeed() {
    let server = Server::open().await;
    let race = async |number: u64| {
        let bucket = format!("/race{number}");
        server.put(&bucket, "").await;
        let put = async {
            tokio::time::sleep(Duration::from_millis(number * 50)).await;
            server.put(&format!("{bucket}/a"), "text").await
        };
        let (put, deletion) = tokio::join!(put, server.request("DELETE", &bucket).send());
        [put.outcome(), deletion.outcome(), server.get(&format!("{bucket}/a")).await.outcome()].join(", ")
    };
    for outcomes in futures_util::future::join_all((0..40).map(race)).await {
        let right = ["200, 409 BucketNotEmpty, 200", "404 NoSuchBucket, 204, 404 NoSuchBucket"];
        assert!(right.contains(&&*outcomes), "{outcomes}");
    }
}

#[tokio::test]
async fn a_bucket_is_deleted_beside_calls_that_store_no_object() {
    for (path, condition) in [("/docs", None), ("/docs/a", Some("\"0\""))] {
        let server = Server::open().await;
        let other = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            condition.iter().fold(server.request("PUT", path), |put, etag| put.header("if-match", etag)).send().await
        };
        assert_eq!(tokio::join!(server.request("DELETE", "/docs").send(), other).0.outcome(), "204", "{path}");
    }
}

#[tokio::test]
async fn a_put_that_stalls_in_the_store_until_its_bucket_is_gone_does_not_succeed() {
    let server = Server::open().await;
    server.store.delay(Duration::from_secs(4));
    let delete = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        server.store.delay(Duration::ZERO);
        server.request("DELETE", "/docs").send().await
    };
    let (put, deletion) = tokio::join!(server.put("/docs/a", "text"), delete);
    let outcomes = format!("{}, {}", put.outcome(), deletion.outcome());
    assert!(["504 InternalError, 204", "200, 409 BucketNotEmpty"].contains(&&*outcomes), "{outcomes}");
}

#[tokio::test]
async fn a_header_that_holds_or_asks_for_nothing_is_taken() {
    let server = Server::open().await;
    let put = server.request("PUT", "/docs/a").header("x-amz-metadata-directive", "REPLACE");
    assert_eq!(put.header("x-amz-meta-mode", 33188).body("text").send().await.outcome(), "200");
    assert_eq!(server.get("/docs/a").await.header("x-amz-meta-mode"), Some("33188"));
    let digest = "sha-256=:mC2ePrmW9VnmM/TRlN7zdh2Qn1o7ZH0ahR/q1nwyydE=:";
    let put = server.request("PUT", "/docs/c").header("content-digest", digest);
    assert_eq!(put.body("text").send().await.outcome(), "200");
    let begin = server.request("POST", "/docs/b?uploads=").header("x-amz-metadata-directive", "REPLACE");
    assert_eq!(begin.send().await.outcome(), "200");
    for target in ["/", "/docs", "/docs?list-type=2"] {
        assert_eq!(server.request("GET", target).header("if-none-match", "\"tag\"").send().await.outcome(), "200");
    }
}

#[tokio::test]
async fn an_empty_list_of_tags_is_taken_and_no_invalid_one() {
    let server = Server::open().await;
    for (tags, outcome) in [("", "200"), ("a=b", "200"), ("a=b&a=c", "400 InvalidTag")] {
        let put = server.request("PUT", "/docs/a").body("text");
        let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a");
        for write in [put, copy, server.request("POST", "/docs/c?uploads=")] {
            assert_eq!(write.header("x-amz-tagging", tags).send().await.outcome(), outcome);
        }
    }
}

#[tokio::test]
async fn a_read_that_asks_for_minio_s_further_fields_gets_the_plain_answer() {
    let server = Server::open().await;
    server.put("/docs/a", "text").await;
    for listing in ["/docs?list-type=2&metadata=true", "/docs?metadata=true&versions="] {
        assert_eq!(server.get(listing).await.element("Key"), Some("a"));
    }
    assert_eq!(server.get("/docs?lifecycle=&withUpdatedAt=true").await.outcome(), "404 NoSuchLifecycleConfiguration");
}

#[tokio::test]
async fn a_value_from_the_http_api_has_the_one_part_that_its_etag_claims() {
    let server = Server::open().await;
    let value = Value::new("text".into());
    let change = Change::Put { value, attributes: Default::default(), modified_unix_ms: None, guard: None };
    let (key, condition) = (Key::user("docs/a").unwrap(), Condition::default());
    let put = server.store.call(Request::Write(Write {
        key,
        change,
        condition,
        idempotency_key: None,
        permit: None,
        options: None,
        brief: None,
        keep: None,
    }));
    let Ok(Response::Written(Outcome::Stored { version, .. })) = put.await else { panic!("it was not stored") };
    let part = server.request("HEAD", "/docs/a?partNumber=1").send().await;
    assert_eq!((&*part.outcome(), part.header("etag")), ("206", Some(&*format!("\"{version}-1\""))));
    for tag in [format!("{version}-1"), version.to_string().replace('.', "-")] {
        assert_eq!(server.request("GET", "/docs/a").header("if-match", tag).send().await.outcome(), "200");
    }
}

#[tokio::test]
async fn a_copy_may_name_its_source_in_plain_utf_8() {
    let server = Server::open().await;
    server.put("/docs/caf%C3%A9", "text").await;
    let copy = server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/café").send().await;
    assert_eq!((&*copy.outcome(), &*server.get("/docs/b").await.body), ("200", "text"));
}

#[tokio::test]
async fn a_star_in_quotes_is_a_star() {
    let server = Server::open().await;
    for (condition, body, answer, left) in [
        ("if-none-match", "first", "200", "first"),
        ("if-none-match", "second", "412 PreconditionFailed", "first"),
        ("if-match", "third", "200", "third"),
    ] {
        let put = server.request("PUT", "/docs/a").header(condition, "\"*\"").body(body).send().await;
        assert_eq!((&*put.outcome(), &*server.get("/docs/a").await.body), (answer, left));
    }
}

#[tokio::test]
async fn rclone_is_told_the_md5_of_a_value_that_came_through_http() {
    use oncekv_service::{Request, Service};
    use oncekv_types::{Change, Key, Value, Write};
    let (server, name) = (Server::open().await, "x-amz-meta-md5chksum");
    let (value, attributes) = (
        Value::new("hello".into()),
        [name, "x-amz-meta-mtime"].map(|name| (name.into(), "from before an edit".into())).into(),
    );
    let change = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
    let (key, condition) = (Key::user("docs/a").unwrap(), Default::default());
    let write =
        Write { key, change, condition, idempotency_key: None, permit: None, options: None, brief: None, keep: None };
    server.store.call(Request::Write(write)).await.unwrap();
    let ask = |method| server.request(method, "/docs/a").unsigned_header("user-agent", "rclone/v1.60.1").send();
    assert_eq!(ask("HEAD").await.header(name), Some("XUFAKrxLKna5cZ2REBfFkg=="));
    assert_eq!(ask("GET").await.header(name), None);
    assert_eq!(ask("HEAD").await.header("x-amz-meta-mtime"), None);
}

#[tokio::test]
async fn a_copy_keeps_the_attributes_that_came_through_http() {
    use oncekv_service::{Request, Response, Service};
    use oncekv_types::{Change, Key, Value, Write};
    let (server, key) = (Server::open().await, |name| Key::user(name).unwrap());
    let (value, attributes) = (Value::new("text".into()), [("author".into(), "ada".into())].into());
    let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
    server.store.call(Request::Write(Write::new(key("docs/a"), put, Default::default()))).await.unwrap();
    assert_eq!(server.request("PUT", "/docs/b").header("x-amz-copy-source", "docs/a").send().await.outcome(), "200");
    let found = server.store.call(Request::Get { key: key("docs/b"), value: false }).await;
    assert!(matches!(&found, Ok(Response::Found { item, .. }) if item.attributes.contains_key("author")), "{found:?}");
}

#[tokio::test]
async fn a_copy_of_an_edited_value_drops_what_rclone_noted_of_its_earlier_bytes() {
    use oncekv_service::{Request, Service};
    use oncekv_types::{Change, Key, Value, Write};
    let (server, names) = (Server::open().await, ["x-amz-meta-mtime", "x-amz-meta-md5chksum"]);
    let (value, attributes) = (Value::new("edited".into()), names.map(|name| (name.into(), "old".into())).into());
    let put = Change::Put { value, attributes, modified_unix_ms: None, guard: None };
    server
        .store
        .call(Request::Write(Write::new(Key::user("docs/edited").unwrap(), put, Default::default())))
        .await
        .unwrap();
    server.request("PUT", "/docs/uploaded").header(names[0], "old").header(names[1], "old").send().await;
    for (source, kept) in [("docs/edited", None), ("docs/uploaded", Some("old"))] {
        server.request("PUT", "/docs/copy").header("x-amz-copy-source", source).send().await;
        let copy = server.get("/docs/copy").await;
        assert_eq!(names.map(|name| copy.header(name)), [kept; 2], "from {source}");
    }
}

#[tokio::test]
async fn a_batch_of_deletes_judges_no_entry_by_the_etag_of_another() {
    let server = Server::open().await;
    let etag = server.put("/docs/a", "text").await.header("etag").unwrap().to_owned();
    let entries = ["\"other\"", &etag].map(|etag| format!("<Object><Key>a</Key><ETag>{etag}</ETag></Object>")).concat();
    let answer =
        server.request("POST", "/docs?delete=").call("one").body(format!("<Delete>{entries}</Delete>")).send().await;
    assert_eq!(answer.outcome(), "400 InvalidRequest", "{}", answer.body);
    assert_eq!(server.get("/docs/a").await.body, "text");
}

#[tokio::test]
async fn an_encoded_slash_is_part_of_the_name_that_is_renamed() {
    let server = Server::open().await;
    for (source, moved) in [("%2Fa", "/a"), ("docs/%2Fa", "/a"), ("/a", "a"), ("/docs/a", "a")] {
        server.put("/docs/a", "a").await;
        server.put("/docs//a", "/a").await;
        let rename = server.request("PUT", "/docs/new?renameObject=").header("x-amz-rename-source", source);
        assert_eq!(rename.send().await.outcome(), "200");
        assert_eq!(server.get("/docs/new").await.body, moved);
    }
}

#[tokio::test]
async fn the_versions_of_a_bucket_s_own_key_fill_no_page_and_keep_no_bucket() {
    use oncekv_service::{Request, Service};
    use oncekv_types::{Change, Key, Write};
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    for change in [
        Change::Put { value: Default::default(), attributes: Default::default(), modified_unix_ms: None, guard: None },
        Change::Delete,
    ] {
        let write = Write::new(Key::user("docs/").unwrap(), change, Default::default());
        server.store.call(Request::Write(write)).await.unwrap();
    }
    // Those versions are stored between these two.
    let names = ["%00", "a"];
    for name in names {
        server.put(&format!("/docs/{name}"), "").await;
    }
    for name in names {
        let page = server.get("/docs?encoding-type=url&max-keys=2&versions=").await;
        assert_eq!((page.element("Key"), page.element("NextKeyMarker").unwrap_or(name)), (Some(name), name));
        server
            .request("DELETE", &format!("/docs/{name}?versionId={}", page.element("VersionId").unwrap()))
            .send()
            .await;
    }
    assert_eq!(server.request("DELETE", "/docs").send().await.outcome(), "204");
}

#[tokio::test]
async fn a_bucket_may_be_made_in_any_region() {
    let server = Server::open().await;
    let body =
        "<CreateBucketConfiguration><LocationConstraint>eu-west-1</LocationConstraint></CreateBucketConfiguration>";
    assert_eq!(server.request("PUT", "/irish").body(body).send().await.outcome(), "200");
    server.put("/irish/a", "kept").await;
}
