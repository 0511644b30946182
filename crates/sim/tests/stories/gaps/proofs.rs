//! Two old disks make no majority, whatever has happened since they were copied, if any node has heard them since.

use crate::{members, tell, time_to_write, version};
use oncekv_service::Request;
use oncekv_sim::{Cluster, Cut, Media, Shape, ms, secs};
use oncekv_types::{Error, RangeId};
use oncekv_wire::Message;

fn reboot(cluster: &mut Cluster, node: usize) {
    cluster.cut_power(node);
    cluster.start(node);
    cluster.sleep(secs(3));
}

fn stop(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    assert!(cluster.run_until(secs(20), |cluster| !cluster.machines[node].is_up()));
}

/// The third node is down. The two commit a put, and start on their copies. The range must wait for a real disk.
fn expect_refusal(cluster: &mut Cluster, copies: [(usize, Media); 2], third: usize, reboots: bool) {
    let nodes @ [a, _] = [copies[0].0, copies[1].0];
    time_to_write(cluster, a, "k");
    cluster.sleep(secs(1));
    let written = version(cluster.put(a, "k", 500));
    let [real, _] = copies.map(|(node, copy)| cluster.swap_disk(node, Some(copy)));
    nodes.into_iter().filter(|_| reboots).for_each(|node| cluster.cut_power(node));
    // The second time the nodes have to remember it.
    for _ in 0..2 {
        nodes.into_iter().for_each(|node| cluster.kill(node));
        nodes.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(3));
    }
    cluster.start(third);
    cluster.sleep(secs(12));
    assert_eq!(cluster.get(third, "k"), Err(Error::Unavailable));
    cluster.swap_disk(a, Some(real));
    cluster.end_faults();
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(third, "k")), written);
}

fn copy_n0_and_n1(cluster: &mut Cluster) -> [(usize, Media); 2] {
    cluster.sleep(secs(2));
    [0, 1].map(|node| (node, cluster.image(node)))
}

#[test]
fn copies_from_before_the_nodes_had_any_replica_are_proved_old_by_a_witness_or_by_a_peer() {
    for reboots in [false, true] {
        tell(Shape::default(), |cluster| {
            let joiners = [(); 2].map(|()| cluster.join());
            cluster.sleep(secs(2));
            assert!(joiners.iter().all(|&node| cluster.metrics(node).replicas == 0));
            let copies = joiners.map(|node| (node, cluster.image(node)));
            [0, 1].into_iter().for_each(|node| cluster.set_draining(node, true));
            assert!(cluster.run_until(secs(100), |cluster| (0..2).all(|node| cluster.metrics(node).replicas == 0)));
            assert!(members(cluster, "k").contains(&2));
            cluster.sleep(secs(35));
            cluster.kill(2);
            expect_refusal(cluster, copies, 2, reboots);
        });
    }
}

#[test]
fn copies_from_before_many_reboots_are_proved_old() {
    tell(Shape::default(), |cluster| {
        let copies = copy_n0_and_n1(cluster);
        (0..40).for_each(|turn| reboot(cluster, turn % 2));
        stop(cluster, 2);
        expect_refusal(cluster, copies, 2, true);
    });
}

#[test]
fn a_peer_that_never_heard_the_epochs_in_between_proves_copies_old() {
    tell(Shape::default(), |cluster| {
        let copies = copy_n0_and_n1(cluster);
        (0..4).for_each(|turn| reboot(cluster, turn % 2));
        cluster.swap_disk(2, None);
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.wait_until_healthy();
        stop(cluster, 2);
        expect_refusal(cluster, copies, 2, true);
    });
}

#[test]
fn a_peer_that_loses_power_before_its_next_checkpoint_proves_copies_old() {
    tell(Shape::default(), |cluster| {
        let copies = copy_n0_and_n1(cluster);
        version(cluster.put(0, "k", 500));
        cluster.sleep(secs(2));
        cluster.cut_power(2);
        expect_refusal(cluster, copies, 2, true);
    });
}

/// n0 and n1 commit a put that only the stranger hears of, and reboot onto copies. The stranger is then down.
fn expect_wait_for(cluster: &mut Cluster, copies: [(usize, Media); 2], stranger: usize) {
    time_to_write(cluster, 0, "k");
    let written = version(cluster.put(stranger, "k", 500));
    for _ in 0..6 {
        cluster.submit(stranger, Request::Replicas { node: cluster.id(0) });
        cluster.submit(stranger, Request::Replicas { node: cluster.id(1) });
        cluster.sleep(ms(500));
    }
    stop(cluster, stranger);
    let [real, _] = copies.map(|(node, copy)| cluster.swap_disk(node, Some(copy)));
    (0..2).for_each(|node| cluster.cut_power(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.sleep(secs(8));
    assert_eq!(cluster.get(2, "k"), Err(Error::Unavailable));
    cluster.start(stranger);
    cluster.sleep(secs(8));
    assert_eq!(cluster.get(2, "k"), Err(Error::Unavailable));
    cluster.swap_disk(0, Some(real));
    cluster.end_faults();
    cluster.wait_until_healthy();
    assert_eq!(version(cluster.get(2, "k")), written);
}

fn join_with_no_replica(cluster: &mut Cluster) -> usize {
    let stranger = cluster.join();
    cluster.set_draining(stranger, true);
    cluster.sleep(secs(5));
    assert_eq!(cluster.metrics(stranger).replicas, 0);
    stranger
}

#[test]
fn two_copies_wait_for_the_only_node_that_has_heard_them_since() {
    tell(Shape::default(), |cluster| {
        let stranger = join_with_no_replica(cluster);
        stop(cluster, 2);
        let copies = copy_n0_and_n1(cluster);
        expect_wait_for(cluster, copies, stranger);
    });
}

#[test]
fn two_copies_wait_for_a_node_that_they_know_as_long_silent_if_the_third_has_heard_it_since() {
    tell(Shape::default(), |cluster| {
        let stranger = join_with_no_replica(cluster);
        cluster.kill(stranger);
        cluster.sleep(secs(70));
        (0..2).for_each(|node| cluster.kill(node));
        let copies = copy_n0_and_n1(cluster);
        cluster.start(stranger);
        cluster.sleep(secs(4));
        stop(cluster, 2);
        (0..2).for_each(|node| cluster.start(node));
        expect_wait_for(cluster, copies, stranger);
    });
}

/// The system range's replicas then stay in doubt after a reboot.
fn mute_system_range(cluster: &mut Cluster) {
    let is_its = |_, _, message: &Message| matches!(message, Message::Group(it) if it.range == RangeId::SYSTEM);
    cluster.script.censor = Some(Box::new(is_its));
}

#[test]
fn copies_are_proved_old_though_another_range_on_their_disks_has_been_in_doubt_ever_since() {
    tell(Shape::default(), |cluster| {
        let copies = copy_n0_and_n1(cluster);
        mute_system_range(cluster);
        (0..2).for_each(|node| cluster.cut_power(node));
        (0..2).for_each(|node| cluster.start(node));
        cluster.sleep(secs(5));
        stop(cluster, 2);
        expect_refusal(cluster, copies, 2, true);
    });
}

#[test]
fn two_that_reboot_hear_a_stranger_s_judgement_across_broken_links() {
    tell(Shape::default(), |cluster| {
        let [stranger, _] = [(); 2].map(|()| join_with_no_replica(cluster));
        let written = version(cluster.put(0, "k", 500));
        for node in 0..2 {
            cluster.set_cut(node, stranger, Some(Cut::Drop));
            cluster.set_cut(stranger, node, Some(Cut::Drop));
            cluster.cut_power(node);
        }
        (0..2).for_each(|node| cluster.start(node));
        cluster.sleep(secs(15));
        assert_eq!(version(cluster.get(2, "k")), written);
    });
}

#[test]
fn two_copies_wait_for_a_long_silent_node_that_has_returned_to_them_alone() {
    tell(Shape::default(), |cluster| {
        let stranger = join_with_no_replica(cluster);
        cluster.kill(stranger);
        cluster.sleep(secs(70));
        stop(cluster, 2);
        let copies = copy_n0_and_n1(cluster);
        cluster.start(stranger);
        expect_wait_for(cluster, copies, stranger);
    });
}

/// All are killed just as the copy has caught up, and it then runs alone for a moment.
#[test]
fn a_copy_that_has_caught_up_is_not_outnumbered_by_its_original_after_two_kills() {
    for delay_ms in (0..600).step_by(15) {
        let cluster = &mut Cluster::new(0, Shape::default());
        cluster.wait_until_healthy();
        cluster.sleep(secs(2));
        let copy = cluster.image(0);
        reboot(cluster, 0);
        time_to_write(cluster, 1, "k");
        cluster.sleep(secs(2));
        cluster.swap_disk(0, Some(copy));
        cluster.cut_power(0);
        cluster.start(0);
        cluster.sleep(ms(delay_ms));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.start(0);
        cluster.sleep(ms(500));
        cluster.kill(0);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
    }
}
