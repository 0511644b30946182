//! Placement on nodes whose disks are far behind.

use crate::{members_of, tell};
use oncekv_sim::{Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Key, RangeId};
use oncekv_wire::{Body, GroupMessage, Message};

/// A vote takes a write at each end, and each may wait for the one before it.
#[test]
fn placement_gets_a_new_leader_though_a_vote_takes_seconds() {
    for write_ms in [400, 700, 1000] {
        tell(Shape::default(), |cluster| {
            let [leader, ..] = members_of(cluster, &Key::default());
            cluster.set_load(Some(Load { write_percent: 100, ..Load::default() }));
            let is_write = |job: &Job| matches!(job, Job::Write(_) | Job::HashAndWrite(_));
            cluster.script.drag = Some(Box::new(move |_, job| if is_write(job) { ms(write_ms) } else { ms(0) }));
            cluster.sleep(secs(3));
            cluster.kill(leader);
            let began = cluster.now;
            while cluster.status((leader + 1) % 3).is_none() {
                assert!(cluster.now - began < secs(20), "nobody runs placement, with writes of {write_ms} ms");
                cluster.sleep(ms(100));
            }
            cluster.script.drag = None;
            cluster.set_load(None);
        });
    }
}

#[test]
fn a_new_leader_runs_placement_while_its_first_entry_waits_behind_other_ranges() {
    tell(Shape::default(), |cluster| {
        cluster.sleep(secs(5));
        let [leader, other, _] = members_of(cluster, &Key::default());
        cluster.script.censor = Some(Box::new(|_, _, message| {
            matches!(message, Message::Group(GroupMessage { range: RangeId::SYSTEM, body: Body::Append { .. }, .. }))
        }));
        cluster.kill(leader);
        cluster.sleep(secs(3));
        assert!(cluster.status(other).is_some(), "nobody runs placement");
    });
}
