//! Listings that go on beside deletes, and lists in headers.

use crate::client::{Answer, Server};
use oncekv_service::{Request, Service};
use oncekv_types::{Action, Batch, Change, Condition, Key, Operation, Source, Write};
use std::time::Duration;

/// More than one call to a node passes over.
async fn with_many_deleted_logs() -> Server {
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    for batch in 0..41 {
        let delete =
            |number| Operation::new(Key::user(&format!("docs/logs/{batch}-{number}")).unwrap(), Action::Delete);
        server.store.call(Request::Batch(Batch::new((0..1000).map(delete).collect()).into())).await.unwrap();
    }
    server
}

/// Makes the change once the listing has made so many calls, and holds up the next meanwhile.
async fn list_beside(server: &Server, query: &str, calls: u32, change: impl AsyncFnOnce()) -> Answer {
    const CALL: Duration = Duration::from_millis(400);
    server.store.delay(CALL);
    let before = server.store.calls_for_listings();
    let page = tokio::spawn(server.request("GET", &format!("/docs?{query}")).send());
    while server.store.calls_for_listings() < before + u64::from(calls) && !page.is_finished() {
        tokio::time::sleep(CALL / 40).await;
    }
    tokio::time::sleep(CALL / 8).await;
    server.store.delay(Duration::ZERO);
    change().await;
    page.await.unwrap()
}

async fn rename(server: &Server, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| Key::user(name).unwrap());
    let batch = Batch::new(vec![Operation::new(to, Action::Move(Source::new(from)))]);
    server.store.call(Request::Batch(batch.into())).await.unwrap();
}

#[tokio::test]
async fn a_page_behind_many_deleted_objects_has_one_that_is_renamed_meanwhile() {
    let server = with_many_deleted_logs().await;
    server.put("/docs/logs/z", "text").await;
    for query in ["prefix=logs%2F", "list-type=2&prefix=logs%2F"] {
        for calls in 1..4 {
            let page =
                list_beside(&server, query, calls, async || rename(&server, "docs/logs/z", "docs/logs/-").await).await;
            assert_eq!(page.body.matches("<Key>").count(), 1, "after {calls} calls: {}", page.body);
            rename(&server, "docs/logs/-", "docs/logs/z").await;
        }
    }
}

#[tokio::test]
async fn a_page_of_uploads_has_one_of_two_that_overlap_in_time() {
    let server = Server::open().await;
    let begin = async |name: &str| {
        let answer = server.request("POST", &format!("/docs/{name}?uploads=")).send().await;
        format!("/docs/{name}?uploadId={}", answer.element("UploadId").unwrap())
    };
    let first = begin("a/1").await;
    let change = async || {
        begin("b/1").await;
        assert_eq!(server.request("DELETE", &first).send().await.outcome(), "204");
    };
    let page = list_beside(&server, "delimiter=%2F&uploads=", 1, change).await;
    assert!(page.body.contains("<CommonPrefixes>"), "{}", page.body);
}

#[tokio::test]
async fn a_page_of_uploads_has_each_folder_once_however_many_uploads_it_has() {
    let server = Server::open().await;
    for name in [["a/1"; 20], ["b"; 20], ["c/1"; 20]].concat() {
        server.request("POST", &format!("/docs/{name}?uploads=")).send().await;
    }
    let page = server.get("/docs?delimiter=%2F&uploads=").await;
    let counts = ["<Prefix>a/<", "<Key>b<", "<Prefix>c/<"].map(|text| page.body.matches(text).count());
    assert_eq!((counts, page.element("IsTruncated")), ([1, 20, 1], Some("false")));
}

/// The name and the id of each version on the page, and the query for the next.
fn versions_of(page: &Answer) -> (Vec<(String, String)>, Option<String>) {
    let text =
        |entry: &str, tag| entry.split_once(&format!("<{tag}>")).unwrap().1.split_once('<').unwrap().0.to_owned();
    let versions = page.body.split("<Version>").skip(1).map(|entry| (text(entry, "Key"), text(entry, "VersionId")));
    let next = page.element("NextKeyMarker").zip(page.element("NextVersionIdMarker"));
    (versions.collect(), next.map(|(key, id)| format!("key-marker={key}&MOST&version-id-marker={id}")))
}

async fn all_versions(server: &Server, first_query: &str, most: usize) -> Vec<(String, String)> {
    let (mut all, mut next) = (Vec::new(), Some(first_query.to_owned()));
    while let Some(query) = next {
        let query = query.replace("MOST", &format!("max-keys={most}"));
        let page = server.get(&format!("/docs?encoding-type=url&{query}&versions=")).await;
        assert_eq!(page.outcome(), "200", "{query}");
        let versions;
        (versions, next) = versions_of(&page);
        all.extend(versions);
    }
    all
}

/// Puts so many versions of each, and gives them in S3's order. The key `docs/` gets some too.
async fn put_versions(server: &Server, names: &[&str], counts: &[usize]) -> Vec<(String, String)> {
    server.set_versioning("Enabled").await;
    for _ in 0..3 {
        let delete = Write::new(Key::user("docs/").unwrap(), Change::Delete, Condition::default());
        server.store.call(Request::Write(delete)).await.unwrap();
    }
    let mut all = Vec::new();
    for (name, &count) in names.iter().zip(counts).rev() {
        for _ in 0..count {
            let answer = server.put(&format!("/docs/{name}"), "").await;
            all.insert(0, (name.to_string(), answer.header("x-amz-version-id").unwrap().to_owned()));
        }
    }
    all
}

const WITH_ZERO_BYTES: [&str; 8] = ["%00", "k", "k%00", "k%00%00", "k%00x", "k%00x%00y", "k%00y", "kx"];

#[tokio::test]
async fn versions_are_listed_key_by_key_from_any_marker_though_keys_go_on_from_others_with_a_zero_byte() {
    for counts in [[2, 4, 2, 1, 3, 2, 2, 2], [0, 1, 0, 3, 0, 3, 0, 1], [1, 2, 1, 1, 4, 1, 1, 0]] {
        let server = Server::open().await;
        let all = put_versions(&server, &WITH_ZERO_BYTES, &counts).await;
        for most in [1, 2, 3, 5, 1000] {
            assert_eq!(all_versions(&server, "MOST", most).await, all, "in pages of {most}");
            for (place, marker) in WITH_ZERO_BYTES.iter().enumerate() {
                let later = &all[counts[..=place].iter().sum()..];
                let listed = all_versions(&server, &format!("key-marker={marker}&MOST"), most).await;
                assert_eq!(listed, later, "after {marker}, in pages of {most}");
            }
        }
    }
}

#[tokio::test]
async fn a_version_is_listed_though_the_one_before_it_is_deleted_between_two_calls_of_its_page() {
    const CALL: Duration = Duration::from_millis(400);
    let server = Server::open().await;
    server.set_versioning("Enabled").await;
    for calls in 0..3 {
        let put =
            async || server.put(&format!("/docs/{calls}"), "").await.header("x-amz-version-id").unwrap().to_owned();
        let (older, newer) = (put().await, put().await);
        server.store.delay(CALL);
        let page = format!("/docs?versions=&key-marker={calls}&version-id-marker={newer}");
        let page = tokio::spawn(server.request("GET", &page).send());
        tokio::time::sleep(CALL * calls + CALL / 2).await;
        server.store.delay(Duration::ZERO);
        assert_eq!(server.request("DELETE", &format!("/docs/{calls}?versionId={newer}")).send().await.outcome(), "204");
        assert_eq!(page.await.unwrap().element("VersionId"), Some(&*older), "after {calls} calls");
    }
}

#[tokio::test]
async fn the_attributes_that_are_asked_for_may_have_a_line_each() {
    let (server, name) = (Server::open().await, "x-amz-object-attributes");
    server.put("/docs/a", "hello").await;
    let (signed, _) = server.request("GET", "/docs/a?attributes=").header(name, "ETag,ObjectSize").sign();
    let answer = signed.header(name, "ETag").unsigned_header(name, "ObjectSize").send_as_it_is().await;
    assert!(answer.element("ObjectSize") == Some("5") && answer.element("ETag").is_some(), "{answer:?}");
}

#[tokio::test]
async fn a_listing_that_runs_out_of_time_goes_on_by_its_token_and_tells_pyarrow_nothing_false() {
    let server = with_many_deleted_logs().await;
    server.put("/docs/logs/today", "text").await;

    server.store.delay(Duration::from_secs(6));
    let list = server.request("GET", "/docs?delimiter=%2F&list-type=2&max-keys=1&prefix=logs%2F");
    let from = |agent| list.clone().unsigned_header("user-agent", agent).send();
    let recovery = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        server.store.delay(Duration::ZERO);
    };
    let (pyarrow, other, ()) = tokio::join!(from("aws-sdk-cpp/1.11"), from("Botocore/1"), recovery);
    assert_eq!((other.element("KeyCount"), other.element("IsTruncated")), (Some("0"), Some("true")), "{}", other.body);
    assert_eq!((pyarrow.element("Key"), pyarrow.header("transfer-encoding")), (Some("logs/today"), Some("chunked")));

    let token = other.element("NextContinuationToken").unwrap();
    let next = server.get(&format!("/docs?continuation-token={token}&list-type=2&prefix=logs%2F")).await;
    assert_eq!(next.element("Key"), Some("logs/today"));
}

#[tokio::test]
async fn a_question_for_a_folder_that_fails_late_gets_no_whole_answer() {
    let server = Server::open().await;
    server.store.delay(Duration::from_millis(2400));
    server.store.fail_span(
        oncekv_types::Span::prefix(oncekv_types::Key::user("docs/").unwrap()),
        oncekv_types::Error::Unavailable,
    );
    let list = server.request("GET", "/docs?list-type=2&max-keys=1&prefix=logs%2F");
    let answer = list.unsigned_header("user-agent", "aws-sdk-cpp/1.11").send().await;
    assert!(answer.body.contains("<Cause>"), "{}", answer.body);
}
