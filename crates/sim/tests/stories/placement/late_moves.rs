//! Every move ends, or is given up.

use crate::{fill, members, route, tell};
use oncekv_service::{Order, Request};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Descriptor, Epoch, Key, Space};
use oncekv_wire::{Body, FollowerState, GroupMessage, Message};
use std::time::Duration;

const DISK_BYTES_PER_S: u64 = 4 << 20;

fn range(cluster: &mut Cluster) -> Descriptor {
    route(cluster, &Key::new(Space::User, "k")).range
}

/// Returns the follower that is to stay, the one that is to leave, and a new node.
fn cast(cluster: &mut Cluster) -> [usize; 3] {
    cluster.script.orders = Some(Vec::new());
    fill(cluster, 0, 0..16, 40_000);
    let ([_, stays, leaves], new) = (members(cluster, "k"), cluster.join());
    cluster.sleep(secs(3));
    [stays, leaves, new]
}

fn order(cluster: &mut Cluster, add: Option<usize>, remove: Option<usize>) {
    let (add, remove) = (add.map(|it| (cluster.id(it), Epoch::default())), remove.map(|it| cluster.id(it)));
    let before = range(cluster);
    cluster.script.orders = Some(vec![Order::Move { range: before.id, generation: before.generation, add, remove }]);
}

fn begin_move(cluster: &mut Cluster, leaves: usize, new: usize) {
    order(cluster, Some(new), Some(leaves));
}

/// From now on the member tells its leader this of itself.
fn claim(cluster: &mut Cluster, node: usize, claimed: FollowerState) {
    let replica = range(cluster).member(cluster.id(node)).unwrap().replica;
    cluster.script.alter = Some(Box::new(move |_, message| {
        if let Message::Group(GroupMessage { from, body: Body::HeartbeatReply { state, .. }, .. }) = message
            && *from == replica
        {
            *state = claimed;
        }
    }));
    cluster.set_load(Some(Load { write_percent: 100, ..Load::default() }));
    cluster.sleep(secs(1));
}

#[track_caller]
fn assert_three_voters(cluster: &mut Cluster, suspended: Option<usize>) {
    let range = range(cluster);
    assert!(range.is_settled() && range.voters().count() == 3, "{range:?}");
    assert!(range.suspended().eq(suspended.map(|node| cluster.id(node))), "{range:?}");
}

/// The member keeps its copy with no vote for as long as another lacks something.
fn assert_stays_until_all_are_sound(cluster: &mut Cluster, node: usize) {
    assert_three_voters(cluster, Some(node));
    order(cluster, None, Some(node));
    cluster.sleep(secs(3));
    assert_three_voters(cluster, Some(node));
    cluster.script.alter = None;
    cluster.sleep(secs(2));
    order(cluster, None, Some(node));
    cluster.sleep(secs(3));
    assert_three_voters(cluster, None);
    cluster.set_load(None);
}

/// Sixteen callers put as fast as the voters' disks take it, while the learner's has this part of their speed.
/// Returns the range after that time, and whether the new node has replaced the old.
fn move_under_load(cluster: &mut Cluster, percent: u64, time: Duration) -> (Descriptor, bool) {
    let [_, leaves, new] = cast(cluster);
    begin_move(cluster, leaves, new);
    cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S)));
    cluster.machines[new].cap_disk(Some(DISK_BYTES_PER_S * percent / 100));
    let (end, mut open, mut sent) = (cluster.now + time, Vec::new(), 0);
    while cluster.now < end {
        open.retain(|&id| cluster.answer(id).is_none());
        while open.len() < 16 {
            sent += 1;
            let write = cluster.write(&Load::key(sent), Some(40_000));
            open.push(cluster.submit(0, Request::Write(write)));
        }
        cluster.sleep(ms(2));
    }
    let after = range(cluster);
    cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(None));
    let has_moved = after.member(cluster.id(new)).is_some() && after.member(cluster.id(leaves)).is_none();
    (after, has_moved)
}

fn roomy() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.storage.capacity_bytes, shape.settings.range_max_bytes) = (2 << 30, 1 << 30);
    shape
}

#[test]
fn writes_wait_for_a_learner_that_is_somewhat_slower_than_the_voters() {
    tell(roomy(), |cluster| {
        let (range, has_moved) = move_under_load(cluster, 70, secs(20));
        assert!(has_moved, "{range:?}");
    });
}

#[test]
fn no_zone_may_stop_while_a_drain_may_give_it_a_second_replica() {
    tell(Shape { nodes: 6, founders: 6, zones: 3, ..Shape::default() }, |cluster| {
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        let may_stop = |cluster: &mut Cluster| {
            let nodes = cluster.status(0).unwrap().nodes;
            let zone = nodes[0].zone.clone();
            nodes.iter().filter(|node| node.zone == zone).all(|node| node.zone_safe_to_stop == Some(true))
        };
        assert!(may_stop(cluster));
        let zone_of = |node: usize| cluster.machines[node].settings.info.zone.clone();
        let drained = Vec::from_iter(cluster.nodes().filter(|&node| zone_of(node) == zone_of(1)));
        drained.iter().for_each(|&node| cluster.set_draining(node, true));
        cluster.sleep(secs(2));
        assert!(!may_stop(cluster));
        drained.iter().for_each(|&node| cluster.set_draining(node, false));
    });
}

#[test]
fn no_write_waits_for_a_learner_on_a_slow_node() {
    tell(roomy(), |cluster| {
        let [_, leaves, new] = cast(cluster);
        begin_move(cluster, leaves, new);
        cluster.machines[new].cap_disk(Some(DISK_BYTES_PER_S / 8));
        let (leader, began, mut slowest) = (members(cluster, "k")[0], cluster.now, ms(0));
        let mut open = Vec::new();
        for number in 0..1000 {
            let write = cluster.write(&Load::key(number % 4), Some(40_000));
            open.push((cluster.submit(leader, Request::Write(write)), cluster.now));
            cluster.sleep(ms(20));
            open.retain(|&(id, _)| cluster.answer(id).is_none());
            let waits = open.iter().filter(|(_, at)| *at > began + secs(12)).map(|(_, at)| cluster.now - *at);
            slowest = waits.fold(slowest, Duration::max);
        }
        assert!(range(cluster).is_learner(cluster.id(new)), "{:?}", range(cluster));
        assert!(slowest < ms(200), "{slowest:?}");
        cluster.machines[new].cap_disk(None);
    });
}

#[test]
fn a_learner_that_never_comes_near_is_given_up() {
    tell(Shape::default(), |cluster| {
        let [_, leaves, new] = cast(cluster);
        cluster.set_load(Some(Load { write_percent: 100, ..Load::default() }));
        cluster.script.drag = Some(Box::new(move |node, _| if node == new { ms(200) } else { ms(0) }));
        // It copies the range, and then gets no entry.
        let is_append = |message: &GroupMessage| matches!(message.body, Body::Append { .. });
        cluster.script.censor =
            Some(Box::new(move |_, to, message| to == new && matches!(message, Message::Group(it) if is_append(it))));
        begin_move(cluster, leaves, new);
        cluster.sleep(secs(10));
        assert!(range(cluster).is_learner(cluster.id(new)), "{:?}", range(cluster));
        cluster.sleep(secs(40));
        let after = range(cluster);
        assert!(after.is_settled() && after.member(cluster.id(leaves)).is_some(), "{after:?}");
        cluster.set_load(None);
        cluster.script.drag = None;
    });
}

#[test]
fn a_late_move_ends_with_three_voters_if_a_member_that_stays_lacks_something() {
    for state in [FollowerState::CatchingUp, FollowerState::Repairing] {
        tell(Shape::default(), |cluster| {
            let [stays, leaves, new] = cast(cluster);
            claim(cluster, stays, state);
            begin_move(cluster, leaves, new);
            cluster.sleep(secs(10));
            assert!(range(cluster).is_learner(cluster.id(new)), "{:?}", range(cluster));
            cluster.sleep(secs(30));
            assert_stays_until_all_are_sound(cluster, leaves);
        });
    }
}

/// Returns the member that lacks values, and the one that is suspended.
fn shed_a_fourth_vote(cluster: &mut Cluster) -> [usize; 2] {
    let [stays, leaves, new] = cast(cluster);
    claim(cluster, stays, FollowerState::Repairing);
    order(cluster, Some(new), None);
    cluster.sleep(secs(8));
    assert_eq!(range(cluster).voters().count(), 4);
    order(cluster, None, Some(leaves));
    cluster.sleep(secs(3));
    [stays, leaves]
}

#[test]
fn a_fourth_voter_that_must_keep_its_copy_still_loses_its_vote() {
    tell(Shape::default(), |cluster| {
        let [_, leaves] = shed_a_fourth_vote(cluster);
        assert_stays_until_all_are_sound(cluster, leaves);
    });
}

#[test]
fn a_member_that_was_kept_for_its_copy_takes_the_vote_of_one_that_is_to_go() {
    tell(Shape::default(), |cluster| {
        let [stays, _] = shed_a_fourth_vote(cluster);
        order(cluster, None, Some(stays));
        cluster.sleep(secs(3));
        assert_three_voters(cluster, None);
        assert!(range(cluster).member(cluster.id(stays)).is_none());
        cluster.set_load(None);
        cluster.script.alter = None;
    });
}
