//! A disk moves to another machine, and later returns as it was at the move, to the machine that has kept its witness.

use crate::{time_to_write, version};
use oncekv_placement::rescue;
use oncekv_sim::{Cluster, Cut, Shape, secs};
use oncekv_types::{Error, Version};

const MOVED: usize = 0;
const JUDGE: usize = 1;
const ABSENT: usize = 2;

fn tell(story: impl Fn(&mut Cluster)) {
    let mut shape = Shape::default();
    // The word of a member that has lost its vote would count for nothing anyway.
    shape.settings.suspend_after = secs(600);
    crate::tell(shape, |cluster| {
        version(cluster.put(MOVED, "k", 9000));
        cluster.sleep(secs(3));
        story(cluster);
    });
}

/// Returns a put that only the judge has. The other two are up.
fn return_after_a_vouch(cluster: &mut Cluster) -> Version {
    cluster.kill(ABSENT);
    let go_back = cluster.move_away(MOVED);
    cluster.start(MOVED);
    cluster.sleep(secs(5));
    cluster.vouch(&[ABSENT]);
    assert!(time_to_write(cluster, JUDGE, "k") < secs(3));
    cluster.sleep(secs(1));
    let written = version(cluster.put(JUDGE, "k", 9000));
    cluster.kill(JUDGE);
    go_back(cluster);
    [MOVED, ABSENT].into_iter().for_each(|node| cluster.start(node));
    written
}

fn waits_for_the_judge(cluster: &mut Cluster, written: Version) {
    cluster.sleep(secs(5));
    assert_eq!(cluster.get(MOVED, "k"), Err(Error::Unavailable));
    cluster.start(JUDGE);
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(MOVED, "k")), written);
}

#[test]
fn a_disk_with_an_old_witness_makes_no_majority_with_a_voter_that_was_excused() {
    tell(|cluster| {
        let written = return_after_a_vouch(cluster);
        waits_for_the_judge(cluster, written);
    });
}

/// The judge tells the excused voter that its ranges still exist, and is gone before it has told it anything else.
#[test]
fn a_disk_with_an_old_witness_does_not_take_the_word_of_an_excused_voter_that_takes_part_again() {
    tell(|cluster| {
        let written = return_after_a_vouch(cluster);
        cluster.kill(MOVED);
        cluster.script.censor = Some(Box::new(|_, _, message| matches!(message, oncekv_wire::Message::Group(_))));
        cluster.start(JUDGE);
        cluster.sleep(secs(5));
        cluster.kill(JUDGE);
        cluster.script.censor = None;
        cluster.start(MOVED);
        waits_for_the_judge(cluster, written);
    });
}

#[test]
fn a_node_that_was_stopped_for_long_serves_with_one_that_has_only_restarted_meanwhile() {
    tell(|cluster| {
        [0, 1].into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(10));
        cluster.kill(2);
        cluster.start(2);
        cluster.sleep(rescue::WAIT);
        cluster.start(0);
        assert!(time_to_write(cluster, 0, "k") < secs(4));
        cluster.start(1);
    });
}

#[test]
fn a_vouch_waits_for_a_disk_that_has_moved_until_that_has_served_again() {
    tell(|cluster| {
        let time_to_vouch = |cluster: &mut Cluster| {
            cluster.cut_power(MOVED);
            cluster.start(MOVED);
            cluster.sleep(secs(3));
            let began = cluster.now;
            cluster.vouch(&[ABSENT]);
            time_to_write(cluster, MOVED, "k");
            cluster.now - began
        };
        cluster.kill(ABSENT);
        drop(cluster.move_away(MOVED));
        cluster.start(MOVED);
        assert!(time_to_vouch(cluster) > rescue::WAIT);
        cluster.start(ABSENT);
        cluster.wait_until_healthy();
        cluster.sleep(secs(2));
        cluster.kill(ABSENT);
        assert!(time_to_vouch(cluster) < secs(5));
        cluster.start(ABSENT);
    });
}

#[test]
fn a_sole_voter_with_an_old_witness_serves_nothing_once_its_range_has_gained_voters() {
    tell(|cluster| {
        crate::recover_on_n0_alone(cluster);
        cluster.sleep(secs(3));
        let go_back = cluster.move_away(MOVED);
        cluster.start(MOVED);
        [JUDGE, ABSENT].into_iter().for_each(|node| cluster.take_over(node));
        cluster.wait_until_healthy();
        let written = version(cluster.put(JUDGE, "k", 9000));
        go_back(cluster);
        cluster.isolate(MOVED, Cut::Drop);
        cluster.start(MOVED);
        cluster.sleep(secs(5));
        assert_eq!(cluster.get(MOVED, "k"), Err(Error::Unavailable));
        cluster.heal_network();
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(MOVED, "k")), written);
    });
}
