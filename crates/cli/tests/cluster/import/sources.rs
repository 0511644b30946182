//! Sources that answer as other stores do. Each is a cluster behind a relay.

use super::{delete, import, is_locked, make_bucket, put, s3, set_versioning, shown};
use crate::{
    harness::Cluster,
    relay::{Relay, Verdict},
    restored_histories::sites,
};
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The source, the target, and the relay before the source.
fn relayed() -> (Cluster, Cluster, Relay) {
    let [source, target] = sites();
    make_bucket(&source);
    let relay = Relay::to(source.node(1).s3_port());
    (source, target, relay)
}

/// Edits the answer to each request whose first line passes.
fn edit(relay: &Relay, passes: impl Fn(&str) -> bool + Send + Sync + 'static, edit: fn(String) -> String) {
    relay.set(move |line| if passes(line) { Verdict::Edit(Box::new(edit)) } else { Verdict::Pass });
}

/// Without each stretch from `start` to the next `end`.
fn without(mut text: String, start: &str, end: &str) -> String {
    while let Some(at) = text.find(start) {
        text.drain(at..at + text[at..].find(end).unwrap() + end.len());
    }
    text
}

fn without_b(listing: String) -> String {
    let pieces = listing.split_inclusive("</Version>").flat_map(|it| it.split_inclusive("</Contents>"));
    let keep = |piece: &str| match piece.rfind("<Version>").or(piece.rfind("<Contents>")) {
        Some(at) if piece[at..].contains("<Key>b</Key>") => piece[..at].to_owned(),
        _ => piece.to_owned(),
    };
    pieces.map(keep).collect()
}

#[test]
fn an_object_that_the_listing_of_versions_skips_is_copied_and_the_bucket_stays_locked() {
    let (source, target, relay) = relayed();
    set_versioning(&source, "Enabled");
    ["a", "b", "b", "bb"].iter().for_each(|name| put(&source, name, "1"));
    edit(&relay, |line| line.contains("?versions=") && !line.contains("prefix="), without_b);
    assert_eq!(import(&target, &relay.url, "--standby").json()["skipped"], 1);
    assert_eq!(shown(&target), shown(&source));
    // Now only the bucket here has its name.
    delete(&source, "b");
    let before = shown(&target);
    edit(
        &relay,
        |line| line.contains("?versions=") && !line.contains("prefix="),
        |text| without(without_b(text), "<DeleteMarker>", "</DeleteMarker>"),
    );
    import(&target, &relay.url, "--overwrite").fails_with("listing skipped 1 object");
    assert_eq!((shown(&target).len(), shown(&target), is_locked(&target)), (before.len() + 1, shown(&source), true));
}

#[test]
fn an_object_that_no_listing_has_is_deleted_only_if_the_source_says_that_it_is_gone() {
    let (source, target, relay) = relayed();
    ["a", "b"].iter().for_each(|name| put(&source, name, "1"));
    import(&target, &relay.url, "--standby").text();
    edit(&relay, |line| line.contains("?list-type="), without_b);
    import(&target, &relay.url, "--overwrite").fails_with("the source has it, but");
    assert_eq!(shown(&target), shown(&source));
    delete(&source, "b");
    assert_eq!(import(&target, &relay.url, "--overwrite").json()["removed"], 1);
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn a_deleted_object_with_a_folder_s_name_goes_though_the_source_still_answers_for_the_folder() {
    let (source, target, relay) = relayed();
    ["d/", "d/x"].iter().for_each(|name| put(&source, name, ""));
    import(&target, &relay.url, "--standby").text();
    delete(&source, "d/");
    let folder = |_| "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n".into();
    edit(&relay, |line| line.starts_with("HEAD /docs/d/ "), folder);
    import(&target, &relay.url, "--overwrite").text();
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn a_destroyed_object_goes_though_the_source_answers_for_the_folder_that_has_its_name_now() {
    let (source, target, relay) = relayed();
    put(&source, "a", "1");
    import(&target, &relay.url, "--standby").text();
    delete(&source, "a");
    put(&source, "a/b", "1");
    let folder = |_| "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\netag: \"\"\r\n\r\n".into();
    edit(&relay, |line| line.starts_with("HEAD /docs/a "), folder);
    import(&target, &relay.url, "--overwrite").fails_with("the source has it, but");
    edit(&relay, |line| line.starts_with("HEAD /docs/a ") || line.starts_with("HEAD /docs/a/ "), folder);
    import(&target, &relay.url, "--overwrite").text();
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn a_page_that_has_an_error_or_no_end_is_asked_for_again() {
    let breaks: [fn(String) -> String; 2] = [
        |text| without(without_b(text), "<IsTruncated>", "</IsTruncated>"),
        |text| {
            without_b(text)
                .replace("</ListBucketResult>", "<Error><Code>InternalError</Code></Error></ListBucketResult>")
        },
    ];
    for broken in breaks {
        let ((source, target, relay), is_first) = (relayed(), AtomicBool::new(true));
        ["a", "b"].iter().for_each(|name| put(&source, name, "1"));
        edit(&relay, move |line| line.contains("?list-type=") && is_first.swap(false, Relaxed), broken);
        import(&target, &relay.url, "").text();
        assert_eq!(shown(&target), shown(&source));
    }
}

#[test]
fn tags_arrive_though_no_get_counts_them_and_an_object_with_none_needs_no_tag_set() {
    let (source, target, relay) = relayed();
    put(&source, "bare", "1");
    ["/c", "/d"].iter().for_each(|name| _ = s3(&source, "PUT", name, &[("x-amz-tagging", "keep=7y")], "1"));
    relay.set(|line| match line.starts_with("GET /docs/bare?tagging") {
        true => Verdict::Edit(Box::new(|text| {
            let (head, _) = text.split_once("\r\n\r\n").unwrap();
            head.replace("200 OK", "404 Not Found") + "\r\n\r\n<Error><Code>NoSuchTagSet</Code></Error>"
        })),
        false => Verdict::Edit(Box::new(|text| without(text, "x-amz-tagging-count", "\r\n"))),
    });
    import(&target, &relay.url, "--jobs 1").text();
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn the_last_import_brings_tags_that_have_changed_since_the_first() {
    let (source, target, relay) = relayed();
    s3(&source, "PUT", "/a", &[("x-amz-tagging", "keep=1y")], "1");
    put(&source, "empty", "");
    import(&target, &relay.url, "--standby").text();
    s3(
        &source,
        "PUT",
        "/a?tagging=",
        &[],
        "<Tagging><TagSet><Tag><Key>keep</Key><Value>7y</Value></Tag></TagSet></Tagging>",
    );
    import(&target, &relay.url, "").fails_with("its tags or headers differ");
    assert_eq!(import(&target, &relay.url, "--overwrite").json()["versions"], 1);
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn an_object_at_which_the_source_always_fails_is_left_out_and_the_others_arrive() {
    let (source, target, relay) = relayed();
    ["a", "b"].iter().for_each(|name| put(&source, name, "1"));
    relay.set(|line| if line.starts_with("GET /docs/a") { Verdict::Answer(500, json!({})) } else { Verdict::Pass });
    import(&target, &relay.url, "").fails_with("left out 1 object");
    assert_eq!(shown(&target), shown(&source)[1..]);
}

#[test]
fn an_object_arrives_that_is_listed_with_no_etag_or_is_unpacked_at_first() {
    let ((source, target, relay), is_first) = (relayed(), AtomicBool::new(true));
    put(&source, "empty", "");
    s3(&source, "PUT", "/packed", &[("content-encoding", "gzip")], "short");
    relay.set(move |line| match line.starts_with("GET /docs/packed ") && is_first.swap(false, Relaxed) {
        true => Verdict::Edit(Box::new(|text| without(text, "content-encoding", "\r\n").replace("short", "unpacked"))),
        false => Verdict::Edit(Box::new(|text| without(text, "<ETag>", "</ETag>"))),
    });
    import(&target, &relay.url, "").text();
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn an_etag_that_only_looks_like_an_md5_is_replaced() {
    let (source, target, relay) = relayed();
    put(&source, "a", "1");
    edit(
        &relay,
        |line| line.starts_with("GET /docs/a "),
        |text| text.replacen("\r\n", "\r\nx-amz-server-side-encryption: aws:kms\r\n", 1),
    );
    assert_eq!(import(&target, &relay.url, "").json()["new_etags"], 1);
    assert!(s3(&target, "HEAD", "/a", &[], "").header("etag").ends_with("-1\""));
}
