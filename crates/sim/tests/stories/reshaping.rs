//! Splits, merges and moves that are caught at their worst moment. Random runs found each of these.

mod members;
mod recovery;

use crate::{fill, members, members_of, route, tell, time_to_write, version};
use oncekv_replication::{Command, Proposal};
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Cut, Damage, Load, Media, Script, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Descriptor, Epoch, Key, RangeId, Space, Span};
use oncekv_wire::{Body, FollowerState, GroupMessage, Message, Op, Reply};
use std::{cell::Cell, rc::Rc, time::Duration};

pub const LOW: &str = "000/0";
pub const HIGH: &str = "z";

pub fn range_of(cluster: &mut Cluster, key: &str) -> Descriptor {
    route(cluster, &Key::new(Space::User, key)).range
}

fn concerns(message: &Message, wanted: RangeId) -> bool {
    matches!(message, Message::Group(GroupMessage { range, .. }) if *range == wanted) || asks_to_copy(message, wanted)
}

fn asks_to_copy(message: &Message, wanted: RangeId) -> bool {
    matches!(message, Message::Call { op: Op::OpenSource { range, .. }, .. } if *range == wanted)
}

pub fn carries(message: &Message, wanted: fn(&Command) -> bool) -> bool {
    let Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) = message else { return false };
    entries.iter().filter_map(|entry| Proposal::decode(&entry.command)).any(|proposal| wanted(&proposal.command))
}

/// Repeats the order until `done`. Placement's own orders stay off afterwards.
pub fn order(cluster: &mut Cluster, order: Order, mut done: impl FnMut(&mut Cluster) -> bool) {
    cluster.script.orders = Some(vec![order.clone()]);
    let deadline = cluster.now + secs(20);
    while !done(cluster) {
        assert!(cluster.now < deadline, "{order:?} had no effect");
        cluster.sleep(ms(5));
    }
    cluster.script.orders = Some(Vec::new());
}

/// Returns the users' range, with a leader that doesn't run placement: a node's orders to itself pass no network.
pub fn prepare(cluster: &mut Cluster) -> Descriptor {
    fill(cluster, 0, 0..8, 3000);
    cluster.eventually("one leader", |cluster| {
        let [coordinator, ..] = members_of(cluster, &Key::default());
        if members(cluster, LOW)[0] != coordinator {
            return Ok(());
        }
        cluster.kill(coordinator);
        cluster.start(coordinator);
        cluster.wait_until_healthy();
        Err("it leads both ranges".into())
    });
    cluster.script.orders = Some(Vec::new());
    range_of(cluster, LOW)
}

fn halve(range: &Descriptor) -> Order {
    Order::Halve { range: range.id, generation: range.generation }
}

/// Splits the users' range, and returns the order that merges it again, and the upper half.
pub fn split(cluster: &mut Cluster) -> (Order, RangeId) {
    let whole = prepare(cluster);
    order(cluster, halve(&whole), |cluster| range_of(cluster, HIGH).id != whole.id);
    cluster.wait_until_healthy();
    let (lower, right) = (range_of(cluster, LOW), range_of(cluster, HIGH));
    (Order::Merge { range: lower.id, generation: lower.generation, right: right.clone() }, right.id)
}

/// Censors by `lost`, and tells whether a command has been sent.
fn censor_and_watch(
    cluster: &mut Cluster,
    watched: fn(&Command) -> bool,
    lost: impl Fn(usize, usize, &Message) -> bool + 'static,
) -> Rc<Cell<bool>> {
    let seen = Rc::new(Cell::new(false));
    let shared = seen.clone();
    cluster.script.censor = Some(Box::new(move |from, to, message| {
        shared.set(shared.get() || carries(message, watched));
        lost(from, to, message)
    }));
    seen
}

#[test]
fn a_replica_without_the_upper_range_acknowledges_no_merge_and_so_no_write_is_stranded() {
    tell(Shape::default(), |cluster| {
        let (merge, upper) = split(cluster);
        let ([leader, one, other], [upper_leader, ..]) = (members(cluster, LOW), members(cluster, HIGH));
        let (lacking, absent) = if one == upper_leader { (other, one) } else { (one, other) };
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sent = censor_and_watch(cluster, absorbs, move |from, to, message| {
            ([from, to].contains(&lacking) && concerns(message, upper)) || (to == absent && carries(message, absorbs))
        });
        order(cluster, merge, |_| sent.get());
        cluster.isolate(absent, Cut::Drop);
        assert!(cluster.put(leader, LOW, 3000).is_err());
        cluster.swap_disk(leader, None);
    });
}

#[test]
fn a_follower_that_missed_a_merge_gets_what_the_upper_range_s_log_wrote() {
    for retained_log_bytes in [0, 2000] {
        let mut shape = Shape::default();
        (shape.settings.retained_log_bytes, shape.settings.repair_after) = (retained_log_bytes, secs(600));
        tell(shape, |cluster| {
            let (merge, upper) = split(cluster);
            let ([leader, ..], [coordinator, ..]) = (members(cluster, LOW), members_of(cluster, &Key::default()));
            let away = cluster.nodes().find(|node| ![leader, coordinator].contains(node)).unwrap();
            cluster.kill(away);
            cluster.sleep(secs(2));
            time_to_write(cluster, leader, HIGH);
            (0..40).for_each(|_| fill(cluster, leader, 0..1, 100));
            order(cluster, merge, |cluster| range_of(cluster, HIGH).id != upper);
            cluster.sleep(secs(1));
            cluster.start(away);
            cluster.wait_until_healthy();
            cluster.verify().unwrap();
        });
    }
}

#[test]
fn splits_that_were_proposed_together_outlive_their_leader_and_reach_a_follower_that_missed_them() {
    for retained_log_bytes in [0, 1 << 20] {
        let mut shape = Shape::default();
        (shape.settings.retained_log_bytes, shape.settings.repair_after) = (retained_log_bytes, secs(600));
        tell(shape, |cluster| {
            let whole = prepare(cluster);
            let [leader, other, deaf] = members(cluster, LOW);
            cluster.set_load(Some(Load { gap: ms(2)..ms(5), keys: 0..64, value_bytes: 8..100, ..Load::default() }));
            cluster.sleep(secs(2));
            let splits = |command: &Command| matches!(command, Command::Split { .. });
            let is_lost = move |_, to, message: &Message| to == deaf && carries(message, splits);
            censor_and_watch(cluster, splits, is_lost);
            let split = Order::Split { range: whole.id, generation: whole.generation, parts: Some(4) };
            order(cluster, split, |cluster| range_of(cluster, HIGH).id != whole.id);
            cluster.kill(leader);
            cluster.script.censor = None;
            time_to_write(cluster, other, HIGH);
            cluster.start(leader);
            cluster.set_load(None);
            assert!(cluster.wait_until_healthy().ranges > 3, "it split only once");
            cluster.verify().unwrap();
        });
    }
}

#[test]
fn a_move_can_be_given_up_and_made_again() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let whole = prepare(cluster);
        let [leader, leaving, _] = members(cluster, LOW);
        let stranger = cluster.nodes().map(|node| cluster.id(node)).find(|&id| whole.member(id).is_none()).unwrap();
        let (range, add, remove) = (whole.id, Some((stranger, Epoch::default())), Some(cluster.id(leaving)));
        cluster.script.censor = Some(Box::new(move |_, _, message| asks_to_copy(message, range)));
        let begin = |generation| Order::Move { range, generation, add, remove };
        order(cluster, begin(whole.generation), |cluster| range_of(cluster, LOW).is_learner(stranger));
        let generation = range_of(cluster, LOW).generation;
        let give_up = Order::Move { range, generation, add: None, remove: Some(stranger) };
        order(cluster, give_up, |cluster| range_of(cluster, LOW).members == whole.members);
        cluster.script.censor = None;
        version(cluster.put(leader, LOW, 3000));
        let generation = range_of(cluster, LOW).generation;
        order(cluster, begin(generation), |cluster| range_of(cluster, LOW).voters().any(|node| node == stranger));
        cluster.wait_until_healthy();
        cluster.verify().unwrap();
    });
}

#[test]
fn a_frozen_replica_that_falls_behind_does_not_copy() {
    let mut shape = Shape::default();
    shape.settings.retained_log_bytes = 0;
    tell(shape, |cluster| {
        let (merge, upper) = split(cluster);
        let [upper_leader, behind, _] = members(cluster, HIGH);
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sent = censor_and_watch(cluster, absorbs, move |_, _, message| carries(message, absorbs));
        order(cluster, merge, |_| sent.get());
        censor_and_watch(cluster, absorbs, move |from, to, message| {
            carries(message, absorbs) || ([from, to].contains(&behind) && concerns(message, upper))
        });
        cluster.kill(upper_leader);
        cluster.start(upper_leader);
        cluster.sleep(secs(4));

        censor_and_watch(cluster, absorbs, move |_, _, message| {
            assert!(!asks_to_copy(message, upper), "the merge may be counting on that replica");
            carries(message, absorbs)
        });
        cluster.sleep(secs(4));
    });
}

#[test]
fn a_split_that_only_a_lost_disk_knew_to_be_committed_is_finished() {
    let mut shape = Shape::default();
    shape.settings.retained_log_bytes = 0;
    tell(shape, |cluster| {
        let whole = prepare(cluster);
        let (parent, [leader, unaware, copier]) = (whole.id, members(cluster, LOW));
        let mut has_split = false;
        cluster.script.censor = Some(Box::new(move |_, to, message| {
            let splits = carries(message, |command| matches!(command, Command::Split { .. }));
            let lost = to == unaware && has_split && concerns(message, parent);
            has_split |= to == unaware && splits;
            // The third replica begins to copy the lower half, and gets no further.
            let stalls =
                matches!(message, Message::Call { op: Op::ListItems { from, .. }, .. } if *from == whole.span.start);
            lost || stalls || (to == copier && splits)
        }));
        let whole = range_of(cluster, LOW);
        order(cluster, halve(&whole), |cluster| cluster.metrics(leader).replicas == 3);
        cluster.sleep(secs(5));
        version(cluster.put(leader, HIGH, 3000));

        cluster.swap_disk(leader, None);
        cluster.script.censor = Some(Box::new(move |_, _, message| asks_to_copy(message, parent)));
        cluster.start(leader);
        cluster.sleep(secs(5));
        cluster.end_faults();
        time_to_write(cluster, unaware, LOW);
    });
}

/// One follower has a split in its log, and never hears that it has committed. The other copies the lower half, and then
/// leads it. The only replica of the upper half has reached nobody when its disk is lost.
fn lose_the_only_disk_that_has_split(copies_in_a_later_term: bool) {
    let mut shape = Shape::default();
    shape.settings.retained_log_bytes = 0;
    tell(shape, |cluster| {
        let whole = prepare(cluster);
        let (parent, [leader, unaware, copier]) = (whole.id, members(cluster, LOW));
        let stored = version(cluster.put(leader, HIGH, 3000));
        cluster.sleep(secs(1));
        let may_copy = Rc::new(Cell::new(false));
        let (shared, mut has_split) = (may_copy.clone(), false);
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let splits = carries(message, |command| matches!(command, Command::Split { .. }));
            // It hears no votes, so it could only put off the others' election.
            let stands = matches!(message, Message::Group(GroupMessage { body: Body::Vote { .. }, .. }));
            let lost = (to == unaware || (from == unaware && stands)) && has_split && concerns(message, parent);
            let tells_of_upper = match message {
                Message::Group(GroupMessage { range, .. }) => ![RangeId::SYSTEM, parent].contains(range),
                Message::Call { op: Op::Report(_), .. } | Message::Route(_) => true,
                Message::Return { result, .. } => matches!(result, Err(_) | Ok(Reply::Update(_))),
                _ => false,
            };
            has_split |= to == unaware && splits;
            let is_early = !shared.get() && asks_to_copy(message, parent);
            lost || is_early || (to == copier && splits) || (from == leader && has_split && tells_of_upper)
        }));
        order(cluster, halve(&whole), |cluster| cluster.metrics(leader).replicas == 3);
        let restart = |cluster: &mut Cluster, node| {
            cluster.kill(node);
            cluster.start(node);
            cluster.sleep(secs(5));
        };
        if copies_in_a_later_term {
            // Only a checkpoint keeps the commit through the restart.
            cluster.sleep(secs(35));
            restart(cluster, leader);
        }
        may_copy.set(true);
        time_to_write(cluster, leader, LOW);
        cluster.sleep(secs(5));
        cluster.swap_disk(leader, None);
        // It forgets all routes but those that it has stored.
        restart(cluster, copier);
        assert_eq!(cluster.metrics(unaware).replicas, 2);

        cluster.script = Default::default();
        let found = cluster.eventually("the upper half serves", |cluster| {
            cluster.get(unaware, HIGH).map_err(|error| error.to_string())
        });
        assert!(matches!(found, Response::Found { ref item, .. } if item.version == stored), "{found:?}");
    });
}

#[test]
fn a_follower_applies_a_split_of_its_snapshot_s_term_before_it_copies_the_lower_half() {
    lose_the_only_disk_that_has_split(false);
}

#[test]
fn a_follower_applies_a_split_whose_range_its_leader_knows_before_it_copies_the_lower_half() {
    lose_the_only_disk_that_has_split(true);
}

/// Splits the users' range, and moves the upper half off a follower. Returns that node, and its disk from before.
fn split_and_move(cluster: &mut Cluster) -> (usize, Media) {
    let whole = prepare(cluster);
    let (voters, [coordinator, ..]) = (members(cluster, LOW), members_of(cluster, &Key::default()));
    let late = *voters[1..].iter().find(|&&node| node != coordinator).unwrap();
    let (stranger, late_id) = (cluster.nodes().find(|node| !voters.contains(node)).unwrap(), cluster.id(late));
    let before = cluster.image(late);
    order(cluster, halve(&whole), |cluster| range_of(cluster, HIGH).id != whole.id);
    let Descriptor { id: range, generation, .. } = range_of(cluster, HIGH);
    let (add, remove) = (Some((cluster.id(stranger), Epoch::default())), Some(late_id));
    order(cluster, Order::Move { range, generation, add, remove }, |cluster| {
        range_of(cluster, HIGH).member(late_id).is_none()
    });
    cluster.sleep(secs(5));
    (late, before)
}

fn four_patient_nodes() -> Shape {
    let mut shape = Shape { nodes: 4, ..Shape::default() };
    (shape.settings.suspend_after, shape.settings.repair_after) = (secs(600), secs(600));
    shape
}

#[test]
fn a_late_split_leaves_no_replica_of_a_range_that_the_node_is_known_to_have_left() {
    tell(four_patient_nodes(), |cluster| {
        let (late, before) = split_and_move(cluster);
        let lower = range_of(cluster, LOW).id;
        cluster.swap_disk(late, Some(before));
        // It hears of the last route before it applies the split.
        cluster.script.censor = Some(Box::new(move |_, to, message| to == late && concerns(message, lower)));
        cluster.start(late);
        cluster.sleep(secs(5));
        let replicas = cluster.metrics(late).replicas;
        cluster.script.censor = None;
        cluster.sleep(secs(15));
        assert_eq!(cluster.metrics(late).replicas, replicas);
    });
}

#[test]
fn requests_for_a_range_with_no_leader_keep_no_node_from_finding_the_next_range() {
    tell(four_patient_nodes(), |cluster| {
        let (late, _) = split_and_move(cluster);
        let (lower, [leader, ..]) = (range_of(cluster, LOW).id, members(cluster, LOW));
        // It hears nothing from placement, and so has only the routes of its own replicas.
        let is_update = |message: &Message| matches!(message, Message::Return { result: Ok(Reply::Update(_)), .. });
        cluster.script.censor =
            Some(Box::new(move |_, to, message| concerns(message, lower) || (to == late && is_update(message))));
        [leader, late].into_iter().for_each(|node| cluster.kill(node));
        cluster.start(late);
        cluster.sleep(secs(5));
        let probe = |key| {
            let start = Key::new(Space::User, key);
            Request::StartCheck(Span { end: start.successor(), start })
        };
        let [_, upper] = [LOW, HIGH].map(|key| cluster.submit(late, probe(key)));
        cluster.wait(upper).unwrap();
    });
}

pub fn movement(cluster: &mut Cluster, add: Option<(usize, Epoch)>, remove: Option<usize>) -> Order {
    let Descriptor { id, generation, .. } = range_of(cluster, LOW);
    let (add, remove) = (add.map(|(node, born)| (cluster.id(node), born)), remove.map(|node| cluster.id(node)));
    Order::Move { range: id, generation, add, remove }
}

/// As the pieces of a large value do, they all fall into the part that each split takes away.
#[test]
fn values_with_rising_keys_are_written_once_while_their_range_splits() {
    const VALUE_BYTES: usize = 64 << 10;
    let mut shape = Shape { disk_time: ms(20)..ms(40), ..Shape::default() };
    shape.settings.range_max_bytes = 32 * VALUE_BYTES as u64;
    tell(shape, |cluster| {
        let mut under_way = std::collections::VecDeque::new();
        for number in 0..400 {
            let write = cluster.write(&format!("{number:03}"), Some(VALUE_BYTES));
            under_way.push_back(cluster.submit(0, Request::Write(write)));
            if under_way.len() == 16 {
                version(cluster.wait(under_way.pop_front().unwrap()));
            }
        }
        under_way.into_iter().for_each(|id| _ = version(cluster.wait(id)));
        assert!(cluster.wait_until_healthy().ranges > 6);
        for node in cluster.nodes() {
            let times = cluster.metrics(node).disk.saved_bytes_total as f64 / (400 * VALUE_BYTES) as f64;
            assert!(times < 1.03, "node {node} wrote them {times} times");
        }
    });
}

/// The new range would begin after the replica had parked, and so wait for the stalled node.
#[test]
fn no_split_is_proposed_while_a_member_reboots_beside_a_stalled_disk() {
    tell(Shape::default(), |cluster| {
        let whole = prepare(cluster);
        let [leader, one, other] = members(cluster, LOW);
        let coordinator = members_of(cluster, &Key::default())[0];
        let (stalled, rebooted) = if one == coordinator { (other, one) } else { (one, other) };
        cluster.machines[stalled].stalled_until = cluster.now + secs(600);
        version(cluster.put(leader, LOW, 100));
        cluster.sleep(secs(5));
        cluster.stop(rebooted);
        cluster.script.orders = Some(vec![halve(&whole)]);
        cluster.sleep(secs(6));
        cluster.cut_power(rebooted);
        cluster.start(rebooted);
        cluster.sleep(secs(3));
        assert!(time_to_write(cluster, leader, HIGH) < secs(4));
    });
}

/// The stranger hears of the new range before that has elected its leader.
#[test]
fn a_put_that_meets_a_split_waits_for_no_tick_on_a_node_with_no_replica() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let whole = prepare(cluster);
        let stranger = cluster.nodes().find(|&node| whole.member(cluster.id(node)).is_none()).unwrap();
        version(cluster.put(stranger, HIGH, 100));
        cluster.script.orders = Some(vec![halve(&whole)]);
        for _ in 0..1000 {
            let began = cluster.now;
            version(cluster.put(stranger, HIGH, 100));
            assert!(cluster.now - began < ms(40), "a put took {:?}", cluster.now - began);
        }
        assert_ne!(range_of(cluster, HIGH).id, whole.id);
    });
}

#[test]
fn a_follower_that_cannot_take_a_merge_is_not_sent_it_at_each_round_trip() {
    // What follows the merge takes a second message, which the follower rejects.
    let mut shape = Shape::default();
    shape.settings.message_bytes = 1;
    tell(shape, |cluster| {
        let (merge, upper) = split(cluster);
        let ([leader, one, other], [upper_leader, ..]) = (members(cluster, LOW), members(cluster, HIGH));
        let (lacking, absent) = if one == upper_leader { (other, one) } else { (one, other) };
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sends = Rc::new(Cell::new(0));
        let counted = sends.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            counted.set(counted.get() + u32::from(to == lacking && carries(message, absorbs)));
            ([from, to].contains(&lacking) && concerns(message, upper)) || (to == absent && carries(message, absorbs))
        }));
        order(cluster, merge, |_| sends.get() > 0);
        cluster.isolate(absent, Cut::Drop);
        assert!(cluster.put(leader, LOW, 3000).is_err());
        sends.set(0);
        cluster.sleep(secs(2));
        assert!(sends.get() < 50, "it was sent {} times in two seconds", sends.get());
    });
}
