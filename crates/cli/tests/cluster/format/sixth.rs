//! What a sample holds from format 6 on: the stamps that a full stop skips, a put whose life counts from another date than its
//! own, a moved delta, versions that a purge has put on one base, and a note of late commits.
//!
//! What `fifth` writes has rules' numbers and a purged folder too. One node leaves no contacts, so golden bytes pin those.

use super::{ONE_NODE, draft, fifth::history, save_as_delta, save_twice, third::TIMES};
use crate::{
    harness::{Cluster, until},
    http::kv,
};
use rustix::process::{Signal, kill_process};
use std::{thread, time::Duration};

const EDITED: &str = "sixth/edited";
const EDITS: [&str; 3] = ["third", "second", "first"];
const LATE_KEYS: usize = 8;

fn late_key(number: usize) -> String {
    format!("sixth/overdue/{number}")
}

pub fn values() -> Vec<(String, Vec<u8>)> {
    let of = |time| {
        let moved = (format!("sixth/moved/{time}"), draft(&format!("sixth/source/{time}"), "second"));
        [(format!("sixth/dated/{time}"), "text".into()), moved]
    };
    let others = [(EDITED.into(), draft(EDITED, EDITS[0])), ("sixth/resumed".into(), "text".into())];
    let late = (0..LATE_KEYS).map(|number| (late_key(number), "last".into()));
    TIMES.into_iter().flat_map(of).chain(others).chain(late).collect()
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

/// The node is paused while overwrites under a rule are in its log.
pub fn commit_late(cluster: &Cluster) {
    let node = cluster.node(1);
    cluster.run("rule set sixth/overdue/ --history").text();
    let pause = || {
        kill_process(cluster.pid(1), Signal::STOP).unwrap();
        thread::sleep(Duration::from_millis(2500));
        kill_process(cluster.pid(1), Signal::CONT).unwrap();
    };
    thread::scope(|scope| {
        for number in 0..LATE_KEYS {
            scope.spawn(move || {
                for round in 0..20 {
                    node.send("PUT", &kv(&late_key(number)), &[], b"earlier");
                    if number == 0 && round % 8 == 4 {
                        pause();
                    }
                }
            });
        }
    });
    (0..LATE_KEYS).for_each(|number| _ = node.put(&late_key(number), "last"));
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
