//! Leaders whose followers have no room for a put.

use crate::{fill, members, tell};
use oncekv_sim::{Load, Shape, ms, secs};
use oncekv_types::Request;
use oncekv_wire::{Body, Message};

/// Its first entry takes longer than a tick to commit, and its log has been stuck since before the election.
#[test]
fn a_new_leader_gets_time_to_commit_beside_full_disks() {
    let mut shape = Shape::tiny();
    shape.settings.range_max_bytes = 1 << 30;
    shape.conditions.delay = ms(60)..ms(70);
    tell(shape, |cluster| {
        fill(cluster, 0, 0..8, 16_000);
        let [leader, ..] = members(cluster, &Load::key(0));
        cluster.eventually("not full", |cluster| {
            for node in cluster.nodes() {
                let mut media = cluster.machines[node].media();
                media.room_bytes = media.used_bytes() + (100 << 10);
            }
            cluster.sleep(secs(3));
            let roomy = cluster.nodes().find(|&node| cluster.metrics(node).disk.available_bytes > 0);
            roomy.map_or(Ok(()), |node| Err(format!("n{node} has room")))
        });

        cluster.script.censor = Some(Box::new(
            |_, _, message| matches!(message, Message::Group(it) if matches!(it.body, Body::Appended { .. } | Body::Voted { .. })),
        ));
        let delete = cluster.write(&Load::key(0), None);
        cluster.submit(leader, Request::Write(delete));
        cluster.sleep(secs(6));
        cluster.script.censor = None;
        cluster.sleep(secs(5));
        cluster.delete(leader, &Load::key(1)).unwrap();
        cluster.machines.iter().for_each(|machine| machine.restore_room());
    });
}
