//! Journals that are damaged, or disks that are empty, on several nodes.

mod proofs;

use crate::{members, tell, time_to_write, version};
use oncekv_service::Response;
use oncekv_sim::{Cluster, Damage, Media, Shape, secs};
use oncekv_storage::disk::{BLOCK_BYTES, FileId, Job, Region, Run};
use oncekv_types::{Error, Version};

fn lose_journal(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.machines[node].media().damage(&mut cluster.dice, Damage::RemoveJournal);
}

#[test]
fn a_put_that_only_two_lost_journals_had_is_never_said_to_be_absent() {
    tell(Shape::default(), |cluster| {
        let [leader, one, other] = members(cluster, "k");
        cluster.kill(other);
        version(cluster.put(leader, "k", 500));
        lose_journal(cluster, leader);
        lose_journal(cluster, one);
        // The second time the nodes have to remember it.
        for _ in 0..2 {
            for node in cluster.nodes() {
                cluster.cut_power(node);
                cluster.start(node);
            }
            cluster.sleep(secs(10));
            assert_eq!(cluster.get(other, "k"), Err(Error::Unavailable));
        }
        for rescue in cluster.preview_recovery().unwrap() {
            assert_eq!(cluster.call(other, rescue.request()), Ok(Response::Done));
        }
        // The checks at the end would miss the lost put.
        time_to_write(cluster, other, "k");
    });
}

/// The machine loses power as soon as the put is acknowledged, and the block with its entry becomes zeros.
#[test]
fn the_last_put_of_a_lone_node_is_never_said_to_be_absent() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::default() }, |cluster| {
        cluster.sleep(secs(35));
        version(cluster.put(0, "the last", 500));
        cluster.cut_power(0);
        let mut media = cluster.machines[0].media();
        let at = media.journal_blocks().iter().position(|block| block.windows(8).any(|it| it == b"the last")).unwrap();
        let region = Region { file: FileId::Journal, offset_bytes: at as u64 * BLOCK_BYTES, len_bytes: BLOCK_BYTES };
        media.perform(Job::Write(vec![Run { region, parts: Vec::new() }]));
        drop(media);

        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(cluster.get(0, "the last"), Err(Error::Unavailable));
        for rescue in cluster.preview_recovery().unwrap() {
            assert_eq!(cluster.call(0, rescue.request()), Ok(Response::Done));
        }
        time_to_write(cluster, 0, "the last");
    });
}

#[test]
fn journals_that_are_lost_one_at_a_time_cost_nothing() {
    tell(Shape::default(), |cluster| {
        for node in cluster.nodes() {
            version(cluster.put(node, &format!("k{node}"), 500));
            lose_journal(cluster, node);
            cluster.start(node);
            cluster.wait_until_healthy();
        }
    });
}

/// C is down while A and B commit a put. Both then start on empty disks. Returns the put's version, and A's real disk.
fn empty_two_disks(cluster: &mut Cluster, [a, b, c]: [usize; 3]) -> (Version, Media) {
    version(cluster.put(a, "k", 500));
    cluster.sleep(secs(1));
    cluster.kill(c);
    let written = version(cluster.put(a, "k", 500));
    let real = cluster.swap_disk(a, None);
    cluster.swap_disk(b, None);
    cluster.cut_power(c);
    // The second time the nodes have to remember it.
    for _ in 0..2 {
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        for node in cluster.nodes() {
            assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable));
        }
        cluster.cut_power(a);
        cluster.kill(b);
    }
    (written, real)
}

#[test]
fn two_empty_disks_make_no_majority_and_one_real_disk_ends_the_wait() {
    tell(Shape::default(), |cluster| {
        let nodes @ [a, _, c] = members(cluster, "k");
        let (written, real) = empty_two_disks(cluster, nodes);
        cluster.swap_disk(a, Some(real));
        cluster.end_faults();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(c, "k")), written);
    });
}

#[test]
fn a_recovery_ends_the_wait_of_two_empty_disks() {
    tell(Shape::default(), |cluster| {
        let nodes @ [.., c] = members(cluster, "k");
        let (written, _) = empty_two_disks(cluster, nodes);
        cluster.end_faults();
        cluster.sleep(secs(5));
        cluster.recover_and_accept();
        assert_ne!(version(cluster.get(c, "k")), written);
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Proof {
    Witness,
    /// The machines reboot, and C has heard later batches of the copies' epochs.
    LaterBatch,
    /// The machines also rebooted after they were copied.
    LaterEpoch,
}

/// C is down while A and B commit a put. Both then start on old copies. Returns the put's version, and A's real disk.
fn put_back_two_old_disks(cluster: &mut Cluster, [a, b, c]: [usize; 3], proof: Proof) -> (Version, Media) {
    version(cluster.put(a, "k", 500));
    cluster.sleep(secs(1));
    let copies = [a, b].map(|node| (node, cluster.image(node)));
    if proof == Proof::LaterEpoch {
        for node in [a, b] {
            cluster.cut_power(node);
            cluster.start(node);
            cluster.wait_until_healthy();
        }
    }
    if proof != Proof::Witness {
        version(cluster.put(a, "k", 500));
        // C stores what it has heard with its next checkpoint.
        cluster.sleep(secs(35));
    }
    cluster.cut_power(c);
    let written = version(cluster.put(a, "k", 500));
    // A witness of the copy's own checkpoint would show the loss as damage to the journal.
    cluster.sleep(secs(35));
    let [real, _] = copies.map(|(node, copy)| cluster.swap_disk(node, Some(copy)));
    if proof != Proof::Witness {
        // A start at which C is not there to be asked changes nothing.
        for _ in 0..2 {
            [a, b].into_iter().for_each(|node| cluster.cut_power(node));
            [a, b].into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(secs(40));
        }
        // A is found out first.
        cluster.script.censor = Some(Box::new(move |from, to, _| (from, to) == (c, b)));
        cluster.start(c);
        cluster.sleep(secs(5));
        cluster.script.censor = None;
    }
    // The second time the nodes have to remember it.
    for _ in 0..2 {
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        for node in cluster.nodes() {
            assert_eq!(cluster.get(node, "k"), Err(Error::Unavailable), "{proof:?}");
        }
        cluster.kill(a);
        cluster.cut_power(b);
    }
    (written, real)
}

#[test]
fn two_disks_that_are_proved_old_make_no_majority_and_one_real_disk_ends_the_wait() {
    for proof in [Proof::Witness, Proof::LaterBatch, Proof::LaterEpoch] {
        tell(Shape::default(), |cluster| {
            let nodes @ [a, _, c] = members(cluster, "k");
            let (written, real) = put_back_two_old_disks(cluster, nodes, proof);
            cluster.swap_disk(a, Some(real));
            cluster.end_faults();
            cluster.wait_until_healthy();
            assert_eq!(version(cluster.get(c, "k")), written);
        });
    }
}

#[test]
fn a_recovery_ends_the_wait_of_two_disks_that_are_proved_old() {
    tell(Shape::default(), |cluster| {
        let nodes @ [.., c] = members(cluster, "k");
        let (written, _) = put_back_two_old_disks(cluster, nodes, Proof::LaterBatch);
        cluster.end_faults();
        cluster.sleep(secs(5));
        cluster.recover_and_accept();
        assert_ne!(version(cluster.get(c, "k")), written);
    });
}

#[test]
fn old_disks_that_have_caught_up_one_at_a_time_are_not_taken_for_old_after_a_power_cut() {
    tell(Shape::default(), |cluster| {
        for node in cluster.nodes() {
            let copy = cluster.image(node);
            (0..100).for_each(|_| _ = version(cluster.put(node, "k", 500)));
            cluster.sleep(secs(1));
            cluster.swap_disk(node, Some(copy));
            cluster.cut_power(node);
            cluster.start(node);
            cluster.wait_until_healthy();
        }
        cluster.sleep(secs(1));
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
    });
}

/// The first machine keeps its witness, so only its peers know that the copy has gone on from its epoch.
#[test]
fn a_folder_that_has_caught_up_after_its_copy_ran_is_not_taken_for_old_at_its_next_reboot() {
    tell(Shape::default(), |cluster| {
        let [a, b, c] = members(cluster, "k");
        cluster.sleep(secs(1));
        cluster.kill(b);
        let (copy, elsewhere) = (cluster.image(b), cluster.displace(b));
        cluster.swap_disk(elsewhere, Some(copy));
        cluster.start(elsewhere);
        cluster.sleep(secs(5));
        cluster.kill(elsewhere);
        cluster.displace(elsewhere);
        cluster.start(b);
        cluster.sleep(secs(5));
        cluster.wait_until_healthy();
        let written = version(cluster.put(a, "k", 500));

        cluster.cut_power(b);
        cluster.swap_disk(c, None);
        [b, c].into_iter().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(c, "k")), written);
    });
}
