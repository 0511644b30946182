//! The one S3 bucket. The model takes its settings for rules, under names that are no key's prefix.

use crate::http::{Answer, Node, exchange};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde_json::Value;
use std::time::Duration;

pub const OBJECTS: &str = "bin/";
pub const VERSIONING: &str = "bin/?versioning";
pub const LIFECYCLE: &str = "bin/?lifecycle";

/// Puts the setting if there is a body, and otherwise gets it.
fn call(node: Node, setting: &str, body: Option<&str>) -> Answer {
    let (endpoint, hour) = (format!("http://127.0.0.1:{}", node.s3_port()), Duration::from_secs(3600));
    let ((name, query), key) = (setting.split_once("/?").unwrap(), Credentials::new(Node::OPEN.0, Node::OPEN.1));
    let bucket = Bucket::new(endpoint.parse().unwrap(), UrlStyle::Path, name.to_owned(), "us-east-1").unwrap();
    let (mut put, mut get) = (bucket.create_bucket(&key), bucket.get_object(Some(&key), ""));
    [put.query_mut(), get.query_mut()].into_iter().for_each(|it| it.insert(query, ""));
    let (method, url) = if body.is_some() { ("PUT", put.sign(hour)) } else { ("GET", get.sign(hour)) };
    exchange(node.s3_port(), method, &url.as_str()[endpoint.len()..], &[], body.unwrap_or_default().as_bytes())
}

/// `value` is the versioning's status, or the days for which the lifecycle keeps a replaced version. Says whether that worked.
pub fn set(node: Node, setting: &str, value: &str) -> bool {
    let body = match setting {
        VERSIONING => format!("<VersioningConfiguration><Status>{value}</Status></VersioningConfiguration>"),
        _ => format!(
            "<LifecycleConfiguration><Rule><ID>r</ID><Filter/><Status>Enabled</Status><NoncurrentVersionExpiration>\
             <NoncurrentDays>{value}</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>"
        ),
    };
    node.s3(Node::OPEN, "PUT", "/bin", &[], b"");
    call(node, setting, Some(&body)).status == 200
}

pub fn settings(node: Node) -> impl Iterator<Item = (String, Value)> {
    [(VERSIONING, "<Status>"), (LIFECYCLE, "<NoncurrentDays>")].into_iter().filter_map(move |(setting, tag)| {
        let answer = call(node, setting, None);
        assert!([200, 404].contains(&answer.status), "{}", answer.text());
        Some((setting.into(), answer.text().split_once(tag)?.1.split_once('<')?.0.into()))
    })
}
