//! What a sample holds from format 3 on: sketches, tails of edits, what a purge leaves, and headers in an annex.

use super::{draft, noise, save_as_delta, save_twice};
use crate::{
    harness::{Cluster, until},
    http::{Node, kv},
};
use std::fs;

/// The index has the first, and only the log has the second.
pub const TIMES: [&str; 2] = ["early", "late"];
const PURGED: &str = "draft/purged";
const DELETED: &str = "deleted";
const ANNEXED: &str = "annexed";
const EDITS: (&str, &str) = ("Content-Type", oncekv_api::EDITS);

/// It doesn't compress, and is long enough to get a sketch.
fn photo(caption: &str) -> Vec<u8> {
    caption.bytes().chain(noise()).take(20_000).collect()
}

fn edited(key: &str) -> Vec<u8> {
    [b"Our", &draft(key, "")[5..], b"more"].concat()
}

fn annexed() -> Vec<u8> {
    noise().take(2000).collect()
}

/// Long enough that a header with it had better lie beside its blob.
fn long_attributes() -> String {
    format!("note={}", "annex".repeat(1000))
}

pub fn values() -> Vec<(String, Vec<u8>)> {
    let mut values = vec![(PURGED.into(), draft(PURGED, "second")), (ANNEXED.into(), annexed())];
    for time in TIMES {
        let text = format!("edited/{time}");
        values.push((format!("photo/whole/{time}"), photo("first")));
        values.push((format!("photo/delta/{time}"), photo("other")));
        values.push((text.clone(), edited(&text)));
    }
    values
}

fn put_deleted(node: &Node) -> u16 {
    node.send("PUT", &kv(DELETED), &[("Idempotency-Key", "purged")], b"secret").status
}

fn append(node: &Node, key: &str) -> u16 {
    node.send("PATCH", &kv(key), &[EDITS, ("Idempotency-Key", "append")], b"end 0 4\nmore").status
}

/// Leaves a value that was stored again whole, and a receipt with no key's name.
pub fn write_purged(cluster: &Cluster) {
    let node = cluster.node(1);
    save_twice(&node, PURGED);
    assert_eq!([put_deleted(&node), node.send("DELETE", &kv(DELETED), &[], b"").status], [200, 204]);
    assert_eq!(cluster.run("purge --json").json()["rewritten"], 1);
}

pub fn write(node: &Node, time: &str) {
    node.put(&format!("photo/whole/{time}"), photo("first"));
    save_as_delta(node, &format!("photo/delta/{time}"), &photo("first"), &photo("other"));
    let key = format!("edited/{time}");
    let version = node.put(&key, draft(&key, ""));
    assert_eq!(node.send("PATCH", &kv(&key), &[EDITS, ("If-Match", &version)], b"0 5 3\nOur").status, 200);
    assert_eq!(append(node, &key), 200);
}

/// The first such headers go into the journal, and name the annex. Only a header has a value's attributes.
pub fn write_annexed(cluster: &Cluster) {
    let (attributes, mut fillers) = (long_attributes(), Vec::new());
    until("a header lies in an annex", || {
        // The log's file may have only holes that are too short for this header, and overwrites never use them up.
        let filler = format!("filler/{}", fillers.len());
        cluster.node(1).put(&filler, Vec::from_iter(noise().take(16_000)));
        fillers.push(filler);
        let put = cluster.node(1).send("PUT", &kv(ANNEXED), &[("Oncekv-Attributes", &attributes)], &annexed());
        assert_eq!(put.status, 200);
        let files = fs::read_dir(cluster.path("data/n1")).unwrap().map(|entry| entry.unwrap().path());
        let segments = files.filter(|path| path.extension().is_some_and(|extension| extension == "log"));
        // Cleanup may remove one meanwhile.
        segments.flat_map(fs::read).any(|bytes| memchr::memmem::find(&bytes, b"annexannex").is_some())
    });
    fillers.iter().for_each(|key| assert_eq!(cluster.node(1).send("DELETE", &kv(key), &[], b"").status, 204));
}

/// The repeats must change nothing, so the values are compared after this.
pub fn check(node: &Node) {
    assert_eq!(put_deleted(node), 200);
    for time in TIMES {
        assert_eq!(append(node, &format!("edited/{time}")), 200);
    }
    assert_eq!(node.get(&kv(ANNEXED)).header("oncekv-attributes"), long_attributes());
}
