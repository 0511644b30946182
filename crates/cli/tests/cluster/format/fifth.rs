//! What a sample holds from format 5 on: rules, kept versions, expiry, batches, shared blobs, stamps, tombstones, a mirror's
//! values, a restore's note, the new kinds of access keys, and paused repair.
//!
//! One node leaves no open batch, stand-in or retired folder. Golden bytes pin those.

use super::{draft, noise, objects::HOUR, save_twice, third::TIMES};
use crate::{
    harness::Cluster,
    http::{Node, kv},
};
use oncekv_api::copy::{StoredNotes, take_record};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::{Value, json};

const EXPIRES: (&str, &str) = ("oncekv-expires", "2999-01-02T03:04:05.000Z");
const BUCKET_SETTINGS: [(&str, &str); 2] = [
    ("versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
    (
        "lifecycle",
        "<LifecycleConfiguration><Rule><Filter><Prefix>tmp/</Prefix></Filter><Status>Enabled</Status>\
         <Expiration><Days>36500</Days></Expiration></Rule></LifecycleConfiguration>",
    ),
];

fn rule() -> Value {
    json!({ "history": { "for": "36500d" }, "expire": "36500d" })
}

fn shared() -> Vec<u8> {
    noise().take(6000).collect()
}

pub fn values() -> Vec<(String, Vec<u8>)> {
    let of = |time| {
        let kept = format!("kept/{time}/draft");
        let copies = ["batch/copy", "batch/moved", "z/copy"].map(|key| (format!("{key}/{time}"), shared()));
        let texts = ["batch/put", "brief", "expiring", "mirrored", "restored"].map(|name| format!("{name}/{time}"));
        let others = [(kept.clone(), draft(&kept, "second")), (format!("versioned-{time}/a"), "2".into())];
        copies.into_iter().chain(texts.map(|key| (key, "text".into()))).chain(others)
    };
    TIMES.into_iter().flat_map(of).collect()
}

/// Call it while the node asks for credentials.
pub fn write_access_key(cluster: &Cluster) {
    cluster.run("key create fifth --role owner --bulk --expires 36500d --token-file admin.key").text();
}

pub fn check_access_key(cluster: &Cluster) {
    let listed = cluster.run("key list --json --token-file admin.key").json();
    let key = listed["keys"].as_array().unwrap().iter().find(|key| key["name"] == "fifth").unwrap();
    assert!(key["role"] == "owner" && key["bulk"] == true && key["expires_unix_ms"].is_u64(), "{key}");
}

/// A purge ends earlier points, so this comes first.
pub fn write_purged(cluster: &Cluster) {
    cluster.node(1).put("account/a", "secret");
    cluster.run("rm account/a").text();
    cluster.run("purge --prefix account/").text();
    cluster.run("repair pause").text();
}

/// The sample has split by the later time, so that batch spans ranges.
fn send_batch(node: Node, time: &str) -> Value {
    let lines = [
        json!({ "copy": format!("batch/copy/{time}"), "to": format!("z/copy/{time}") }),
        json!({ "move": format!("batch/source/{time}"), "to": format!("batch/moved/{time}") }),
        json!({ "put": format!("batch/put/{time}"), "size": 4 }),
    ];
    let body = lines.map(|line| format!("{line}\n")).concat() + "text\n";
    let answer = node.send("POST", "/v1/batch", &[("Idempotency-Key", "batch")], body.as_bytes());
    assert_eq!(answer.status, 200, "{}", answer.text());
    answer.json()
}

/// Puts the bucket's setting if there is a body, and otherwise gets it.
pub fn bucket_setting(node: Node, time: &str, setting: &'static str, body: Option<&str>) -> String {
    let (s3, name) = (Node { port: node.s3_port() }, format!("versioned-{time}"));
    let endpoint = format!("http://127.0.0.1:{}", s3.port);
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, name, "us-east-1").unwrap();
    let credentials = Credentials::new(Node::OPEN.0, Node::OPEN.1);
    let (mut put, mut get) = (bucket.create_bucket(&credentials), bucket.get_object(Some(&credentials), ""));
    put.query_mut().insert(setting, "");
    get.query_mut().insert(setting, "");
    let (method, url) = if body.is_some() { ("PUT", put.sign(HOUR)) } else { ("GET", get.sign(HOUR)) };
    let answer = s3.send(method, &url.as_str()[endpoint.len()..], &[], body.unwrap_or_default().as_bytes());
    assert_eq!(answer.status, 200, "{}", answer.text());
    answer.text().into()
}

fn write_versions(cluster: &Cluster, time: &str) {
    let (node, prefix) = (cluster.node(1), format!("kept/{time}/"));
    assert_eq!(node.send("PUT", &format!("/v1/rules/{prefix}"), &[], rule().to_string().as_bytes()).status, 200);
    save_twice(&node, &format!("{prefix}draft"));
    let [_, destroyed, _] = ["1", "2", "3"].map(|value| node.put(&format!("{prefix}gone"), value).replace('"', ""));
    cluster.run(&format!("rm {prefix}gone --version {destroyed}")).text();
    cluster.run(&format!("rm {prefix}gone")).text();

    assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/versioned-{time}"), &[], b"").status, 200);
    for (setting, body) in BUCKET_SETTINGS {
        bucket_setting(node, time, setting, Some(body));
    }
    for value in [b"1", b"2"] {
        assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/versioned-{time}/a"), &[], value).status, 200);
    }
}

/// The key's values, the newest first. A delete marker has none.
pub fn history(node: Node, key: &str) -> Vec<Option<Vec<u8>>> {
    let lines = node.get(&format!("/v1/scan?versions=true&prefix={key}")).lines();
    let read = |version| Some(node.get(&format!("{}?version={version}", kv(key)))).filter(|it| it.status == 200);
    lines.iter().filter_map(|line| line["version"].as_str()).map(|version| Some(read(version)?.body)).collect()
}

fn check_versions(node: Node, time: &str) {
    assert_eq!(node.get(&format!("/v1/rules/kept/{time}/")).json(), rule());
    let key = format!("kept/{time}/draft");
    assert!(history(node, &key).starts_with(&["second", "first"].map(|line| Some(draft(&key, line)))));
    assert_eq!(history(node, &format!("kept/{time}/gone")), [None, Some("3".into()), Some("1".into())]);
    assert_eq!(history(node, &format!("versioned-{time}/a")), [Some("2".into()), Some("1".into())]);
    assert!(bucket_setting(node, time, "versioning", None).contains("<Status>Enabled</Status>"));
    assert!(bucket_setting(node, time, "lifecycle", None).contains("<Days>36500</Days>"));
}

/// Mirrors one key from another cluster, and restores one. Returns the first one's version.
fn write_from_elsewhere(cluster: &Cluster, time: &str) -> String {
    let (source, target) = (Cluster::start("--nodes 1"), format!("http://127.0.0.1:{}", cluster.port));
    let [version, _] = ["mirrored", "restored"].map(|name| source.node(1).put(&format!("{name}/{time}"), "text"));
    source.run(&format!("mirror mirrored/{time} --once --to {target}")).text();
    source.run(&format!("backup restored/{time} full.tar")).text();
    cluster.run(&format!("restore {}", source.path("full.tar").display())).text();
    cluster
        .write(&format!("data/notes/{time}.tar"), source.run(&format!("backup restored/{time} --since full.tar")).out);
    version
}

pub fn write(cluster: &Cluster, time: &str) {
    let (node, mirrored) = (cluster.node(1), write_from_elsewhere(cluster, time));
    write_versions(cluster, time);
    for key in ["copy", "source"] {
        node.put(&format!("batch/{key}/{time}"), shared());
    }
    let point = node.get("/v1/scan?prefix=batch/").lines().pop().unwrap()["point"].take();
    let notes = json!({ "mirrored": mirrored, "point": point, "batch": send_batch(node, time) });
    cluster.write(&format!("data/notes/{time}.fifth"), notes.to_string());

    let attempt = format!("first {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_millis());
    let brief = [("Idempotency-Key", "brief"), ("Oncekv-Attempt", &attempt)];
    for (name, headers) in [("brief", &brief[..]), ("expiring", &[EXPIRES])] {
        assert_eq!(node.send("PUT", &kv(&format!("{name}/{time}")), headers, b"text").status, 200);
    }
}

fn check_mirror(cluster: &Cluster, prefix: &str, format: u16) {
    if format >= 7 {
        let mirror = cluster.run(&format!("mirror {prefix} --status --json --to {}", cluster.endpoint()));
        assert!(mirror.json()["lag_seconds"].is_number(), "the first copy was whole");
    } else {
        let path = format!("/v1/copy/notes?prefix={prefix}");
        let mut body = crate::http::exchange(cluster.node(1).port, "GET", &path, &[], b"").body.into();
        let notes: StoredNotes = take_record(&mut body, usize::MAX).unwrap();
        assert!(notes.earlier_source.is_some(), "a new mirror would not know of the earlier one");
    }
}

/// The repeats must change nothing, so the values are compared after this.
pub fn check(cluster: &Cluster, format: u16) {
    let node = cluster.node(1);
    for time in TIMES {
        let notes: Value = cluster.read(&format!("data/notes/{time}.fifth")).parse().unwrap();
        check_versions(node, time);
        assert_eq!(send_batch(node, time), notes["batch"]);
        let changes = node.get(&format!("/v1/scan?prefix=batch/&since={}", notes["point"].as_str().unwrap())).lines();
        assert!(changes.contains(&json!({ "key": format!("batch/source/{time}"), "deleted": true })), "{changes:?}");
        assert!(changes.iter().any(|line| line["key"] == format!("batch/moved/{time}")), "{changes:?}");
        assert_eq!(node.get(&kv(&format!("expiring/{time}"))).header(EXPIRES.0), EXPIRES.1);
        assert_eq!(node.get(&kv(&format!("mirrored/{time}"))).header("etag"), notes["mirrored"]);
        check_mirror(cluster, &format!("mirrored/{time}"), format);
        // It is a backup of changes, which only the note of the earlier restore lets in.
        cluster.run(&format!("restore data/notes/{time}.tar --overwrite")).text();
    }
    cluster.until_status("repair is paused", |status| status["repair_holds"]["paused"] == true);
}
