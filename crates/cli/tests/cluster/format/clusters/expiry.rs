//! From format 6 on, the logs have the delete of a value that has expired under suspension.

use super::super::fifth::{bucket_setting, history};
use crate::{
    harness::until,
    http::{Node, kv},
};

const SUSPENDED: &str = "versioned-suspended/a";

pub fn write(node: Node) {
    assert_eq!(node.s3(Node::OPEN, "PUT", "/versioned-suspended", &[], b"").status, 200);
    let set = |status| {
        let body = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        bucket_setting(node, "suspended", "versioning", Some(&body))
    };
    set("Enabled");
    node.put(SUSPENDED, "kept");
    set("Suspended");
    assert_eq!(node.send("PUT", &kv(SUSPENDED), &[("Oncekv-Expires", "1s")], b"expires").status, 200);
    until("it has expired", || node.get(&kv(SUSPENDED)).status == 404);
}

pub fn check(node: Node) {
    assert_eq!(history(node, SUSPENDED), [None, Some("kept".into())]);
}
