//! An import gives a bucket all that S3 shows of its source's, and takes nothing from it unasked. The source is another cluster.

mod rules;
mod sources;

use crate::{
    harness::{Cluster, Ran, awkward_keys, until},
    http::{Answer, Node, exchange},
    relay::{Relay, Verdict},
    restored_histories::{back_up, kill_command_after, sites},
    versions::destroy,
};
use oncekv_api::encode;
use oncekv_s3::elsewhere::Signer;
use oncekv_types::MAX_VALUE_BYTES;
use serde_json::{Value, json};
use std::{
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use ureq::http::Request;

/// The path begins within the bucket `docs`.
pub fn try_s3(site: &Cluster, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
    let (port, path, (key_id, secret)) = (site.node(1).s3_port(), format!("/docs{path}"), Node::OPEN);
    let request = Request::builder().method(method).uri(format!("http://127.0.0.1:{port}{path}"));
    let (mut head, ()) = request.body(()).unwrap().into_parts();
    head.headers.extend(
        headers.iter().map(|(name, text)| (name.parse::<ureq::http::HeaderName>().unwrap(), text.parse().unwrap())),
    );
    let signer = Signer { key_id: key_id.into(), secret: secret.into(), session_token: None, region: "any".into() };
    signer.sign(&mut head, body).unwrap();
    let headers = Vec::from_iter(head.headers.iter().map(|(name, text)| (name.as_str(), text.to_str().unwrap())));
    exchange(port, method, &path, &headers, body)
}

#[track_caller]
fn s3(site: &Cluster, method: &str, path: &str, headers: &[(&str, &str)], body: impl AsRef<[u8]>) -> Answer {
    let answer = try_s3(site, method, path, headers, body.as_ref());
    assert!(answer.status < 300, "{method} {path}: {} {}", answer.status, answer.text());
    answer
}

fn put(site: &Cluster, name: &str, value: &str) {
    s3(site, "PUT", &format!("/{}", encode(name)), &[], value);
}

fn delete(site: &Cluster, name: &str) {
    s3(site, "DELETE", &format!("/{}", encode(name)), &[], "");
}

fn put_in_parts(site: &Cluster, name: &str, sizes: &[usize]) {
    let begun = s3(site, "POST", &format!("/{name}?uploads="), &[("x-amz-tagging", "in=parts")], "");
    let id = begun.text().split_once("<UploadId>").unwrap().1.split_once('<').unwrap().0;
    let parts = String::from_iter(sizes.iter().zip(1u8..).map(|(&size, number)| {
        let part = s3(site, "PUT", &format!("/{name}?partNumber={number}&uploadId={id}"), &[], vec![number; size]);
        format!("<Part><PartNumber>{number}</PartNumber><ETag>{}</ETag></Part>", part.header("etag"))
    }));
    let list = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
    s3(site, "POST", &format!("/{name}?uploadId={id}"), &[], list);
}

fn set_versioning(site: &Cluster, status: &str) {
    let body = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
    s3(site, "PUT", "?versioning=", &[], body);
}

fn make_bucket(site: &Cluster) {
    s3(site, "PUT", "", &[], "");
}

/// Each key's versions, the newest first, as S3 gives them. Their ids differ between sites.
fn shown(site: &Cluster) -> Vec<Value> {
    let mut lines = site.node(1).get("/v1/scan?prefix=docs/&versions=true&modified_given=true").lines();
    lines.pop();
    let show = |line: Value| {
        let (key, id) = (line["key"].as_str().unwrap(), line["id"].as_str());
        let (is_null, is_current) = (id.is_none_or(|id| id.starts_with(oncekv_api::NULL_ID)), line["order"].is_null());
        let mut shown = json!([key, line["modified"].as_str().unwrap()[..19], is_null, is_current]);
        if line["deleted"] != true {
            let path = format!("{}?versionId={}", encode(&key[4..]), line["version"].as_str().unwrap());
            let got = s3(site, "GET", &path, &[], "");
            let headers = ["etag", "last-modified", "content-type", "content-encoding", "x-amz-meta-by"];
            let (tags, part) = (s3(site, "GET", &format!("{path}&tagging="), &[], ""), format!("{path}&partNumber=1"));
            let part = s3(site, "HEAD", &part, &[], "");
            let part = ["content-length", "x-amz-mp-parts-count"].map(|name| part.header(name));
            shown =
                json!([shown, oncekv_types::checksum(&got.body), headers.map(|it| got.header(it)), tags.text(), part]);
        }
        shown
    };
    lines.into_iter().map(show).collect()
}

fn command(target: &Cluster, from: &str, words: &str) -> Command {
    let mut command = target.command(&format!("import s3://docs --from {from} --json {words}"));
    command.env("AWS_ACCESS_KEY_ID", Node::OPEN.0).env("AWS_SECRET_ACCESS_KEY", Node::OPEN.1);
    command
}

pub fn import(target: &Cluster, from: &str, words: &str) -> Ran {
    command(target, from, words).output().unwrap().into()
}

fn url(site: &Cluster) -> String {
    format!("http://127.0.0.1:{}", site.node(1).s3_port())
}

fn is_locked(site: &Cluster) -> bool {
    site.node(1).get("/v1/status").json()["copies"]["docs/"].is_string()
}

#[test]
fn a_bucket_arrives_with_its_versions_dates_tags_and_etags_and_then_takes_writes() {
    let ([source], target) = (sites(), Cluster::start(""));
    make_bucket(&source);
    put(&source, "null", "from before versioning");
    set_versioning(&source, "Enabled");
    for name in awkward_keys().iter().filter(|name| name.len() < 1000).map(|it| &**it).chain(["null", "a/../b", "b"]) {
        put(&source, name, name);
        // All in one second, so that the dates don't tell the order.
        delete(&source, name);
        put(&source, name, "");
    }
    delete(&source, "b");
    let headers =
        [("content-encoding", "gzip"), ("x-amz-meta-by", "a  b"), ("x-amz-tagging", "a=+1+&b%26=%C3%A9%3C&c=")];
    s3(&source, "PUT", "/described", &headers, "no gzip");
    put_in_parts(&source, "parts", &[7]);
    put_in_parts(&source, "parts", &[5 << 20, 1]);
    put_in_parts(&source, "parts", &[6 << 20, 5 << 20, 7 << 20, 3]);
    put(&source, "large", &"x".repeat(MAX_VALUE_BYTES + 1));
    // So that no date is that of the import.
    thread::sleep(Duration::from_secs(1));

    let report = import(&target, &url(&source), "").json();
    assert_eq!((&report["without_md5"], &report["present"]), (&json!(0), &json!(0)));
    let before = shown(&source);
    assert_eq!(shown(&target), before);
    let again = import(&target, &url(&source), "--verify").json();
    assert_eq!((&again["versions"], &again["present"]), (&json!(0), &json!(before.len())));

    put(&target, "parts", "new");
    let after = shown(&target);
    let added = after.iter().position(|it| it[0][0] == "docs/parts").unwrap();
    assert_eq!((&after[..added], &after[added + 2..]), (&before[..added], &before[added + 1..]));
    target.run("verify").text();
}

#[test]
fn a_repeat_adds_what_is_new_and_gives_up_nothing_without_overwrite() {
    let [source, target] = sites();
    let import = |words| import(&target, &url(&source), words);
    make_bucket(&source);
    ["gone", "replaced", "same"].iter().for_each(|name| put(&source, name, "1"));
    import("--standby").text();
    assert_eq!(try_s3(&target, "PUT", "/own", &[], b"").status / 100, 4);
    let first = shown(&target);
    delete(&source, "gone");
    put(&source, "replaced", "2");
    import("--standby").fails_with("left out 2 objects");
    assert_eq!(shown(&target), first);
    assert_eq!(import("--standby --overwrite").json()["removed"], 2);
    assert_eq!(shown(&target), shown(&source));

    set_versioning(&source, "Enabled");
    ["replaced", "replaced", "new"].iter().for_each(|name| put(&source, name, "3"));
    delete(&source, "same");
    let report = import("").json();
    assert_eq!(["versions", "markers", "present"].map(|it| &report[it]), [3, 1, 2]);
    assert_eq!(shown(&target), shown(&source));

    // A value and a marker go from the top, and tags change, which no listing shows.
    let second = shown(&target);
    ["docs/replaced", "docs/same"].iter().for_each(|key| destroy(&source, key, 0));
    s3(
        &source,
        "PUT",
        "/new?tagging=",
        &[],
        "<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>",
    );
    import("--verify").fails_with("left out 3 objects");
    assert_eq!((shown(&target), is_locked(&target)), (second, true));
    import("--verify --overwrite").text();
    assert_eq!((shown(&target), is_locked(&target)), (shown(&source), false));
}

#[test]
fn a_bucket_with_other_objects_is_neither_changed_nor_locked() {
    let [source, other, target] = sites();
    [&source, &other].into_iter().for_each(make_bucket);
    put(&source, "a", "theirs");
    import(&target, &url(&source), "").text();
    import(&target, &url(&other), "--overwrite").fails_with("not from this source");
    // It has no backup of them.
    let restore = format!("restore {} --prefix docs/ --standby --overwrite", back_up(&other, "empty.tar"));
    target.run(&restore).fails_with("--yes");
    put(&target, "a", "ours");
    let before = shown(&target);
    import(&target, &url(&source), "--overwrite").fails_with("has changed since");
    assert_eq!((shown(&target), is_locked(&target)), (before, false));

    import(&target, &url(&source), "--into others --standby").text();
    assert_eq!(target.run("get others/a").text(), "theirs");
    import(&target, &url(&other), "--into others --overwrite").fails_with("locked as a copy");
    import(&target, &url(&source), "--into No").fails_with("no bucket here may be named");
    import(&target, &source.endpoint(), "--into more").fails_with("nothing was imported");
    let denied = command(&target, &url(&source), "--into more").env("AWS_SECRET_ACCESS_KEY", "wrong").output();
    Ran::from(denied.unwrap()).fails_with("SignatureDoesNotMatch");
}

#[test]
fn only_an_owner_of_the_bucket_may_import() {
    let ([source], (target, admin)) = (sites(), Cluster::secured("--nodes 1"));
    make_bucket(&source);
    put(&source, "a", "1");
    for (role, prefix, may) in [("read-write", "docs/", false), ("owner", "docs/a", false), ("owner", "docs/", true)] {
        let key = target.run(&format!("key create app --role {role} --prefix {prefix} --json --token-file {admin}"));
        target.write("token", key.json()["token"].as_str().unwrap());
        let ran = import(&target, &url(&source), "--token-file token");
        if may { _ = ran.text() } else { ran.fails_with("an owner's access key") }
    }
}

#[test]
fn no_date_holds_for_another_value_than_its_own() {
    let [source, target] = sites();
    let date = |site, name| s3(site, "HEAD", name, &[], "").header("last-modified").to_owned();
    let holds = |name, date: &str| try_s3(&target, "GET", name, &[("if-unmodified-since", date)], b"").status == 200;
    make_bucket(&source);
    put(&source, "once", "1");
    until("two values have had one date", || {
        put(&source, "twice", "1");
        let first = date(&source, "/twice");
        put(&source, "twice", "2");
        date(&source, "/twice") == first
    });
    // No date holds that is within three seconds of the import.
    thread::sleep(Duration::from_secs(5));
    import(&target, &url(&source), "").text();
    assert!(holds("/once", &date(&source, "/once")) && !holds("/twice", &date(&source, "/twice")));
    put(&source, "once", "it came too late");
    assert!(!holds("/once", &date(&source, "/once")));
}

#[test]
fn an_object_that_fails_its_check_is_left_out_with_all_its_versions() {
    let [source, target] = sites();
    make_bucket(&source);
    set_versioning(&source, "Enabled");
    let wrong = format!("s3-etag={}", "0".repeat(32));
    for (name, size) in [("small", 1), ("empty", 0), ("large", MAX_VALUE_BYTES + 1)] {
        // It is staged before the next is read.
        put(&source, name, &"x".repeat(5 << 20));
        let headers = [("oncekv-attributes", &*wrong), ("oncekv-restore", "true")];
        assert_eq!(source.node(1).send("PUT", &format!("/v1/kv/docs/{name}"), &headers, &vec![0; size]).status, 200);
    }
    source.node(1).put("docs/has-no-md5", "1");
    let ran = import(&target, &url(&source), "");
    assert_eq!((ran.ok, ran.err.matches("don't match its ETag").count()), (false, 3), "{}", ran.err);
    assert_eq!((shown(&target).len(), target.run("get docs/has-no-md5").text()), (1, "1"));
    let report: Value = serde_json::from_slice(&ran.out).unwrap();
    assert_eq!(["versions", "without_md5", "new_etags"].map(|it| &report[it]), [1, 1, 1]);
    let report = import(&target, &url(&source), "--no-md5").json();
    assert_eq!(["without_md5", "new_etags"].map(|it| &report[it]), [6, 6]);
    let [mut here, mut there] = [&target, &source].map(shown);
    assert!(here.iter().all(|it| it[2][0].as_str().unwrap().ends_with("-1\"")), "an ETag passes for an MD5: {here:?}");
    here.iter_mut().chain(&mut there).for_each(|it| it[2][0] = Value::Null);
    assert_eq!(here[3..], there[3..]);
}

#[test]
fn a_source_that_hides_its_tags_is_not_taken_for_one_that_has_none() {
    let [source, target] = sites();
    make_bucket(&source);
    put(&source, "a", "1");
    let relay = Relay::to(source.node(1).s3_port());
    let answer_tags = |status| {
        relay.set(move |line| if line.contains("tagging") { Verdict::Answer(status, json!({})) } else { Verdict::Pass })
    };
    answer_tags(403);
    import(&target, &relay.url, "").fails_with("for its tags");
    answer_tags(501);
    import(&target, &relay.url, "").text();
    assert_eq!(shown(&target), shown(&source));
}

#[test]
fn it_goes_on_where_it_was_killed_and_outlasts_failures_of_its_source() {
    let [source, target] = sites();
    make_bucket(&source);
    set_versioning(&source, "Enabled");
    // They take two pages, and one key's lie on both.
    let (node, names) = (source.node(1), ["a", "b", "c", "d"]);
    thread::scope(|scope| {
        for name in names {
            let put =
                move |number: u32| node.s3(Node::OPEN, "PUT", &format!("/docs/{name}"), &[], &number.to_be_bytes());
            scope.spawn(move || (0..260).for_each(|number| assert_eq!(put(number).status, 200)));
        }
    });
    put(&source, "large", &"x".repeat(MAX_VALUE_BYTES + 1));
    let (relay, gets) = (Relay::to(node.s3_port()), Arc::new(AtomicUsize::new(0)));
    let seen = gets.clone();
    relay.set(move |line| match line.starts_with("GET /docs/a").then(|| seen.fetch_add(1, Relaxed)) {
        // The first round ends with this key.
        Some(0) => Verdict::PauseAfter(0, Box::new(|| thread::sleep(Duration::from_millis(1100)))),
        None if line.starts_with("GET /docs/") => Verdict::Answer(503, json!({})),
        _ => Verdict::Pass,
    });
    let mut killed = command(&target, &relay.url, "--jobs 1").spawn().unwrap();
    until("a round has been installed", || node_has(&target, "docs/a"));
    killed.kill().and(killed.wait()).unwrap();
    assert!(is_locked(&target) && !node_has(&target, "docs/b"));

    let requests = AtomicUsize::new(0);
    let large = AtomicUsize::new(0);
    relay.set(move |line| match requests.fetch_add(1, Relaxed) {
        _ if line.starts_with("GET /docs/a") => Verdict::Answer(403, json!({})),
        _ if line.starts_with("GET /docs/large") && large.fetch_add(1, Relaxed) < 2 => Verdict::CutAfter(9 << 20),
        0 | 9 => Verdict::Answer(503, json!({})),
        2 | 20 => Verdict::CutAfter(100),
        _ => Verdict::Pass,
    });
    let report = import(&target, &relay.url, "--standby").json();
    assert_eq!(["present", "versions"].map(|it| &report[it]), [260, 3 * 260 + 1]);
    relay.set(|_| Verdict::Pass);
    assert_eq!(import(&target, &relay.url, "").json()["versions"], 0);
    let rows = |site: &Cluster| {
        let lines = site.node(1).get("/v1/scan?prefix=docs/&versions=true&attributes=true").lines();
        Vec::from_iter(lines.iter().map(|line| json!([line["key"], line["attributes"]["s3-etag"]])))
    };
    assert_eq!((rows(&target), is_locked(&target)), (rows(&source), false));
}

fn node_has(site: &Cluster, key: &str) -> bool {
    site.node(1).get(&crate::http::kv(key)).status == 200
}

#[test]
fn one_that_is_killed_at_any_request_leaves_a_key_as_it_was_or_as_it_is_to_be() {
    let ([source], (relay, target)) = (sites(), Relay::with_cluster());
    make_bucket(&source);
    set_versioning(&source, "Enabled");
    for changes in 0.. {
        let before = shown(&target);
        put(&source, "a", &changes.to_string());
        (changes % 2 == 0).then(|| delete(&source, "a"));
        let has_ended = kill_command_after(&relay, command(&target, &url(&source), ""), changes);
        let (left, after) = (shown(&target), shown(&source));
        assert!(left == after || (left == before && !has_ended), "after {changes} requests: {left:?}");
        import(&target, &url(&source), "").text();
        assert_eq!((shown(&target), is_locked(&target)), (after, false));
        if has_ended {
            return assert!(changes > 5);
        }
    }
}
