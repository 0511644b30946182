//! What a sample holds from format 6 on: the stamps that a full stop skips, a put whose life counts from another date than its
//! own, a moved delta, and versions that a purge has put on one base.
//!
//! What `fifth` writes has rules' numbers and a purged folder too. One node leaves no contacts, so golden bytes pin those.

use super::{ONE_NODE, draft, fifth::history, save_as_delta, save_twice, third::TIMES};
use crate::{
    harness::{Cluster, until},
    http::kv,
};

const EDITED: &str = "sixth/edited";
const EDITS: [&str; 3] = ["third", "second", "first"];

pub fn values() -> Vec<(String, Vec<u8>)> {
    let of = |time| {
        let moved = (format!("sixth/moved/{time}"), draft(&format!("sixth/source/{time}"), "second"));
        [(format!("sixth/dated/{time}"), "text".into()), moved]
    };
    let others = [(EDITED.into(), draft(EDITED, EDITS[0])), ("sixth/resumed".into(), "text".into())];
    TIMES.into_iter().flat_map(of).chain(others).collect()
}

/// The versions that are left have lost their base.
pub fn write_purged(cluster: &Cluster) {
    let node = cluster.node(1);
    cluster.run(&format!("rule set {EDITED} --history")).text();
    save_as_delta(&node, EDITED, &draft(EDITED, "destroyed"), &draft(EDITED, EDITS[2]));
    node.put(EDITED, draft(EDITED, EDITS[1]));
    node.put(EDITED, draft(EDITED, EDITS[0]));
    for _ in EDITS.len()..history(node, EDITED).len() {
        crate::versions::destroy(cluster, EDITED, EDITS.len());
    }
    assert_ne!(cluster.run(&format!("purge --prefix {EDITED} --json")).json()["rewritten"], 0);
}

pub fn write_across_a_full_stop(cluster: &mut Cluster) {
    let point = cluster.node(1).get("/v1/scan?prefix=sixth/resumed").lines().pop().unwrap()["point"].take();
    cluster.write("data/notes/point.sixth", point.as_str().unwrap());
    cluster.stop();
    cluster.try_start(ONE_NODE).unwrap();
    until("it serves", || cluster.node(1).get("/v1/scan?prefix=").status == 200);
    cluster.node(1).put("sixth/resumed", "text");
}

pub fn write(cluster: &Cluster, time: &str) {
    let (node, dated) = (cluster.node(1), format!("sixth/dated/{time}"));
    cluster.run(&format!("rule set {dated} --expire 36500d")).text();
    assert_eq!(node.send("PUT", &kv(&dated), &[("Oncekv-Modified", "2001-01-01T00:00:00.000Z")], b"text").status, 200);
    cluster.write(&format!("data/notes/{time}.sixth"), node.get(&kv(&dated)).header("oncekv-attributes"));
    save_twice(&node, &format!("sixth/source/{time}"));
    cluster.run(&format!("mv sixth/source/{time} sixth/moved/{time}")).text();
}

pub fn check(cluster: &Cluster) {
    let (node, point) = (cluster.node(1), cluster.read("data/notes/point.sixth"));
    assert_eq!(history(node, EDITED), EDITS.map(|line| Some(draft(EDITED, line))));
    assert_eq!(node.get(&format!("/v1/scan?prefix=sixth/resumed&since={point}")).lines()[0]["key"], "sixth/resumed");
    for time in TIMES {
        let attributes = cluster.read(&format!("data/notes/{time}.sixth"));
        assert!(attributes.starts_with("oncekv-put-unix-ms="), "{attributes}");
        assert_eq!(node.get(&kv(&format!("sixth/dated/{time}"))).header("oncekv-attributes"), attributes);
    }
}
