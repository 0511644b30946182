//! What a sample holds from format 2 on: buckets, S3 objects, uploads, large values and access keys.
//!
//! What the node makes up, such as secrets, is kept beside its folder in `notes/`.

use super::{BUCKETS, ONE_NODE, value};
use crate::{
    harness::{Cluster, until},
    http::{Node, kv},
};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::CreateMultipartUpload};
use serde_json::{Value, json};
use std::time::Duration;

pub const HOUR: Duration = Duration::from_secs(3600);
const HEADERS: [(&str, &str); 2] = [("content-type", "image/png"), ("x-amz-meta-owner", "ada")];
const PART_BYTES: usize = 9 << 20;

/// The keys under a bucket's name, with their values.
pub fn values(bucket: &str) -> [(String, Vec<u8>); 3] {
    [("object", 30_000), ("parts", 2 * PART_BYTES + 5), ("pieces", (17 << 20) + 1)].map(|(name, size)| {
        let key = format!("{bucket}/{name}");
        (key.clone(), value(2, &key, size))
    })
}

/// A multipart upload to the object `parts`.
struct Upload {
    bucket: Bucket,
    credentials: Credentials,
    id: String,
}

impl Upload {
    fn begin(node: Node, bucket: &str) -> Self {
        let endpoint = format!("http://127.0.0.1:{}", node.s3_port()).parse().unwrap();
        let bucket = Bucket::new(endpoint, UrlStyle::Path, bucket.to_owned(), "us-east-1").unwrap();
        let credentials = Credentials::new(Node::OPEN.0, Node::OPEN.1);
        let url = bucket.create_multipart_upload(Some(&credentials), "parts").sign(HOUR);
        let answer = agent().post(url.as_str()).send_empty().unwrap().into_body().read_to_string().unwrap();
        let id = CreateMultipartUpload::parse_response(&answer).unwrap().upload_id().into();
        Self { bucket, credentials, id }
    }

    /// Returns the `ETag`.
    fn send_part(&self, number: u16, part: &[u8]) -> String {
        let url = self.bucket.upload_part(Some(&self.credentials), "parts", number, &self.id).sign(HOUR);
        agent().put(url.as_str()).send(part).unwrap().headers()["etag"].to_str().unwrap().into()
    }

    fn complete(&self, etags: &[String]) {
        let etags = etags.iter().map(String::as_str);
        let action = self.bucket.complete_multipart_upload(Some(&self.credentials), "parts", &self.id, etags);
        let url = action.sign(HOUR);
        agent().post(url.as_str()).send(action.body().unwrap()).unwrap().into_body().read_to_string().unwrap();
    }
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().new_agent()
}

fn etag(node: Node, key: &str) -> String {
    node.s3(Node::OPEN, "GET", &format!("/{key}"), &[], b"").header("etag").into()
}

pub fn write(cluster: &Cluster, bucket: &str) {
    let node = cluster.node(1);
    let [object, parts, pieces] = values(bucket);
    assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/{bucket}"), &[], b"").status, 200);
    assert_eq!(node.s3(Node::OPEN, "PUT", &format!("/{}", object.0), &HEADERS, &object.1).status, 200);
    let upload = Upload::begin(node, bucket);
    let etags = (1..).zip(parts.1.chunks(PART_BYTES)).map(|(number, part)| upload.send_part(number, part));
    upload.complete(&Vec::from_iter(etags));
    node.put(&pieces.0, &pieces.1);

    let etags = json!({ &object.0: etag(node, &object.0), &parts.0: etag(node, &parts.0) });
    cluster.write(&format!("data/notes/{bucket}.etags"), etags.to_string());
}

pub fn require_credentials(cluster: &mut Cluster) {
    cluster.stop();
    cluster.run("secrets . localhost").text();
    cluster.try_start(&format!("{ONE_NODE} --set auth.admin_key={}", cluster.path("admin.key").display())).unwrap();
}

/// Makes a key for each bucket, and one that it revokes. Afterwards the node asks for no credentials again.
pub fn write_access_keys(cluster: &mut Cluster) {
    let open_settings = cluster.read("data/n1.toml");
    require_credentials(cluster);
    for bucket in BUCKETS {
        let admin = |line: String| cluster.run(&format!("{line} --json --token-file admin.key")).json();
        let create = || admin(format!("key create {bucket} --role read-write --prefix {bucket}/"));
        let keys = json!({ "kept": create(), "revoked": create() });
        admin(format!("key revoke {}", keys["revoked"]["key"]["id"].as_str().unwrap()));
        cluster.write(&format!("data/notes/{bucket}.keys"), keys.to_string());
    }
    super::fifth::write_access_key(cluster);
    cluster.stop();
    cluster.write("data/n1.toml", open_settings);
    cluster.try_start(ONE_NODE).unwrap();
}

/// Restarts the node with credentials required, and reads the objects with the sample's keys.
pub fn check(cluster: &mut Cluster) {
    require_credentials(cluster);
    let node = cluster.node(1);
    for bucket in BUCKETS {
        let note = |kind| cluster.read(&format!("data/notes/{bucket}.{kind}")).parse::<Value>().unwrap();
        let keys = note("keys");
        let status = |access: &str, key: &str| {
            let bearer = format!("Bearer {}", keys[access]["token"].as_str().unwrap());
            node.send("GET", &kv(key), &[("Authorization", &bearer)], b"").status
        };
        let [object, parts, _] = values(bucket);
        until("the key works", || status("kept", &object.0) == 200);
        assert_eq!([status("kept", "once"), status("revoked", &object.0)], [403, 401]);

        let access = (keys["kept"]["key"]["id"].as_str().unwrap(), keys["kept"]["secret"].as_str().unwrap());
        let get = |key: &str| node.s3(access, "GET", &format!("/{key}"), &[], b"");
        for (name, text) in HEADERS {
            assert_eq!(get(&object.0).header(name), text);
        }
        for (key, value) in [object, parts] {
            let answer = get(&key);
            assert!(answer.body == value, "{key} has changed");
            assert_eq!(answer.header("etag"), note("etags")[&key]);
        }
    }
}
