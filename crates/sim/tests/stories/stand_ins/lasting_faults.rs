//! A fault that never ends, beside a move or a stand-in. With a spare host, the range gets three working voters, and a drain ends.

use super::{VALUE_BYTES, allow_fetches, block_fetches, lose_a_member, range, repairing_after, shape};
use crate::{fill, members, members_of, tell, time_to_write};
use oncekv_service::Order;
use oncekv_sim::{Cluster, Cut, Shape, ms, secs};
use oncekv_types::{Epoch, Key};

/// Returns the range's members. The last one doesn't run placement.
fn settled(cluster: &mut Cluster) -> [usize; 3] {
    fill(cluster, 0, 0..16, VALUE_BYTES);
    cluster.sleep(secs(5));
    cluster.wait_until_healthy();
    let ([coordinator, ..], mut all) = (members_of(cluster, &Key::default()), members(cluster, "k"));
    all.sort_by_key(|&node| node != coordinator);
    all
}

/// Returns the learner, whose fetches are blocked.
fn begin_drain(cluster: &mut Cluster, node: usize) -> usize {
    block_fetches(cluster);
    cluster.set_draining(node, true);
    cluster.eventually("no move", |cluster| {
        cluster.sleep(ms(100));
        let range = range(cluster);
        range.nodes().find(|&it| range.is_learner(it)).map(|it| cluster.number(it)).ok_or(format!("{range:?}"))
    })
}

/// A call that goes through a stalled node may fail.
fn drain(cluster: &mut Cluster, via: usize, node: usize) {
    cluster.eventually("no drain", |cluster| {
        cluster.set_draining(node, true);
        cluster.status(via).filter(|status| status.nodes[node].draining).ok_or("it isn't marked".into())
    });
}

fn fill_disk(cluster: &mut Cluster, node: usize) {
    let mut media = cluster.machines[node].media();
    media.room_bytes = media.used_bytes() + (1 << 20);
}

fn part(cluster: &mut Cluster, one: usize, other: usize) {
    [(one, other), (other, one)].into_iter().for_each(|(from, to)| cluster.set_cut(from, to, Some(Cut::Drop)));
}

fn assert_replaced(cluster: &mut Cluster, nodes: &[usize]) {
    let range = range(cluster);
    assert!(nodes.iter().all(|&node| range.member(cluster.id(node)).is_none()), "{range:?}");
    assert_eq!(range.full_voters().count(), 3, "{range:?}");
}

#[test]
fn a_range_that_loses_a_member_during_a_move_serves_through_a_second_failure() {
    tell(shape(), |cluster| {
        let [second, drained, first] = settled(cluster);
        begin_drain(cluster, drained);
        cluster.kill(first);
        allow_fetches(cluster);
        cluster.sleep(secs(65));
        cluster.kill(second);
        assert_eq!(range(cluster).voters().count(), 3);
        let voter = range(cluster).voters().map(|it| cluster.number(it)).find(|&it| it != second).unwrap();
        assert!(time_to_write(cluster, voter, "k") < secs(5));
    });
}

#[test]
fn a_member_that_only_its_fellows_cannot_reach_gets_a_stand_in() {
    tell(shape(), |cluster| {
        settled(cluster);
        // Placement has to run on a node that the member still reaches.
        let [a, b, cut_off] = cluster.eventually("placement runs on a member", |cluster| {
            let ([coordinator, ..], all) = (members_of(cluster, &Key::default()), members(cluster, "k"));
            if !all.contains(&coordinator) {
                return Ok(all);
            }
            cluster.set_draining(coordinator, true);
            cluster.sleep(secs(5));
            cluster.set_draining(coordinator, false);
            Err(format!("n{coordinator} is one"))
        });
        [a, b].into_iter().for_each(|other| part(cluster, cut_off, other));
        cluster.sleep(secs(65));
        assert!(cluster.routes(a).iter().any(|route| route.range.has_stand_in()));
        cluster.kill(b);
        assert!(time_to_write(cluster, a, "k") < secs(5));
    });
}

/// The spare node comes late. Otherwise the member would leave as a slow one, before it has a stand-in.
#[test]
fn a_stalled_member_is_replaced_once_it_is_drained_or_its_repair_is_due() {
    for (shape, is_drained) in [(shape(), true), (repairing_after(70), false)] {
        tell(Shape { nodes: 3, ..shape }, |cluster| {
            let [a, _, stalled] = settled(cluster);
            cluster.machines[stalled].stalled_until = secs(3600);
            time_to_write(cluster, a, "k");
            cluster.sleep(secs(55));
            cluster.join();
            cluster.sleep(secs(10));
            assert!(range(cluster).has_stand_in());
            if is_drained {
                drain(cluster, a, stalled);
            }
            cluster.sleep(secs(30));
            assert_replaced(cluster, &[stalled]);
        });
    }
}

#[test]
fn the_drain_of_a_stalled_node_does_not_wait_for_its_suspension() {
    tell(Shape { nodes: 3, ..shape() }, |cluster| {
        let [a, _, stalled] = settled(cluster);
        cluster.machines[stalled].stalled_until = secs(3600);
        drain(cluster, a, stalled);
        cluster.sleep(secs(10));
        cluster.join();
        cluster.sleep(secs(15));
        assert_replaced(cluster, &[stalled]);
    });
}

#[test]
fn a_member_that_returns_with_no_room_to_catch_up_leaves_its_place_to_its_stand_in() {
    tell(shape(), |cluster| {
        let [a, _, full, _] = lose_a_member(cluster);
        fill(cluster, a, 0..48, VALUE_BYTES);
        fill_disk(cluster, full);
        cluster.start(full);
        cluster.sleep(secs(40));
        assert_replaced(cluster, &[full]);
        cluster.machines[full].restore_room();
    });
}

#[test]
fn a_drain_ends_though_the_disk_that_it_copies_to_stalls() {
    tell(shape(), |cluster| {
        let [.., drained] = settled(cluster);
        let learner = begin_drain(cluster, drained);
        cluster.machines[learner].stalled_until = cluster.now + secs(60);
        allow_fetches(cluster);
        cluster.sleep(secs(55));
        assert_replaced(cluster, &[drained, learner]);
    });
}

#[test]
fn a_drain_ends_though_the_disk_that_it_copies_to_fills() {
    tell(shape(), |cluster| {
        let [.., drained] = settled(cluster);
        let learner = begin_drain(cluster, drained);
        fill_disk(cluster, learner);
        cluster.sleep(secs(3));
        allow_fetches(cluster);
        cluster.sleep(secs(40));
        assert_replaced(cluster, &[drained, learner]);
        cluster.machines[learner].restore_room();
    });
}

#[test]
fn a_drain_ends_though_its_node_is_the_only_member_that_reaches_both_others() {
    tell(shape(), |cluster| {
        let [a, b, drained] = settled(cluster);
        part(cluster, a, b);
        cluster.sleep(secs(10));
        cluster.set_draining(drained, true);
        cluster.sleep(secs(20));
        assert_replaced(cluster, &[drained]);
    });
}

#[test]
fn a_drain_ends_though_its_node_cannot_reach_the_only_spare_one() {
    tell(Shape { nodes: 4, ..shape() }, |cluster| {
        let all @ [.., drained] = settled(cluster);
        let spare = cluster.nodes().find(|node| !all.contains(node)).unwrap();
        part(cluster, drained, spare);
        // It notices the broken link only while it needs that.
        for _ in 0..10 {
            _ = cluster.get(spare, "k");
            cluster.sleep(secs(1));
        }
        drain(cluster, spare, drained);
        cluster.sleep(secs(20));
        assert_replaced(cluster, &[drained]);
    });
}

/// Runs a move until its leader has entered the joint configuration. Returns that, and those that stay, leave and come.
fn enter_joint(cluster: &mut Cluster) -> [usize; 4] {
    settled(cluster);
    let ([leader, stays, leaves], before) = (members(cluster, "k"), range(cluster));
    let newcomer = cluster.nodes().find(|&node| before.member(cluster.id(node)).is_none()).unwrap();
    let (add, remove) = (Some((cluster.id(newcomer), Epoch::default())), Some(cluster.id(leaves)));
    cluster.script.orders = Some(vec![Order::Move { range: before.id, generation: before.generation, add, remove }]);
    await_joint(cluster, leader, true);
    [leader, stays, leaves, newcomer]
}

fn await_joint(cluster: &mut Cluster, node: usize, is_joint: bool) {
    while cluster.routes(node).iter().any(|route| route.range.is_joint()) != is_joint {
        assert!(cluster.now < secs(60), "the move doesn't get that far");
        cluster.sleep(ms(1));
    }
}

#[test]
fn a_leader_that_keeps_only_the_newcomer_in_the_middle_of_a_move_makes_way() {
    tell(shape(), |cluster| {
        let [leader, stays, leaves, _] = enter_joint(cluster);
        [stays, leaves].into_iter().for_each(|other| part(cluster, leader, other));
        assert!(time_to_write(cluster, stays, "k") < secs(10));
    });
}

/// The other two haven't heard that the joint configuration has ended, so they need the retired member's vote.
#[test]
fn a_leader_that_keeps_only_the_retired_member_at_the_end_of_a_move_makes_way() {
    tell(shape(), |cluster| {
        let [leader, stays, _, newcomer] = enter_joint(cluster);
        [stays, newcomer].into_iter().for_each(|other| cluster.conditions(leader, other).delay = ms(20)..ms(21));
        await_joint(cluster, leader, false);
        for other in [stays, newcomer] {
            part(cluster, leader, other);
            cluster.break_connection(leader, other);
        }
        assert!(time_to_write(cluster, stays, "k") < secs(10));
    });
}
