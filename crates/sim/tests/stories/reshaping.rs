//! Splits, merges and moves that are caught at their worst moment. Random runs found each of these.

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

#[test]
fn an_entry_that_only_a_learner_has_keeps_nobody_from_standing_after_a_reboot() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        prepare(cluster);
        let voters @ [leader, one, other] = members(cluster, LOW);
        let learner = cluster.nodes().find(|node| !voters.contains(node)).unwrap();
        // While a voter that stays seems to lack a value, the move gets no further.
        let Descriptor { id, members: before, .. } = range_of(cluster, LOW);
        let lacking = before.iter().find(|member| member.node == cluster.id(other)).unwrap().replica;
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Group(GroupMessage { range, from, body: Body::HeartbeatReply { state, .. }, .. }) = message
                && (*range, *from) == (id, lacking)
            {
                *state = FollowerState::Repairing;
            }
        }));
        version(cluster.put(leader, LOW, 3000));
        cluster.sleep(secs(1));
        let addition = movement(cluster, Some((learner, Epoch::default())), Some(one));
        order(cluster, addition, |cluster| range_of(cluster, LOW).members.len() == 4);
        cluster.sleep(secs(2));
        version(cluster.put(leader, LOW, 3000));
        cluster.sleep(secs(1));

        assert!(!range_of(cluster, LOW).member(cluster.id(learner)).unwrap().role.votes());
        let saved = cluster.metrics(learner).disk.saved_bytes_total;
        [one, other].into_iter().for_each(|to| cluster.set_cut(leader, to, Some(Cut::Drop)));
        cluster.machines[leader].stalled_until = cluster.now + secs(10);
        let write = cluster.write(LOW, Some(40_000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(100));
        assert!(cluster.metrics(learner).disk.saved_bytes_total > saved);
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.script.alter = None;
        cluster.end_faults();
        time_to_write(cluster, one, LOW);
    });
}

#[test]
fn an_entry_of_a_dropped_replica_is_not_replayed_into_its_successor() {
    tell(Shape { nodes: 4, ..Shape::default() }, |cluster| {
        let range = prepare(cluster);
        let [leader, _, node] = members(cluster, LOW);
        let born = range.member(cluster.id(node)).unwrap().born;
        // Only one of four voters can be removed.
        let spare = cluster.nodes().find(|&it| range.member(cluster.id(it)).is_none()).unwrap();
        let fourth = movement(cluster, Some((spare, Epoch::default())), None);
        order(cluster, fourth, |cluster| {
            let range = range_of(cluster, LOW);
            range.is_settled() && range.members.len() == 4
        });
        let slow =
            move |at, job: &Job| if at == node && matches!(job, Job::Write(_)) { secs(12) } else { Duration::ZERO };
        cluster.script.drag = Some(Box::new(slow));
        // Its copy begins, and gets no further.
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::ListItems { .. }, .. })));
        let until = cluster.now + ms(12_100);
        version(cluster.put(leader, &Load::key(1), 100));

        let (removal, before) = (movement(cluster, None, Some(node)), cluster.metrics(node).replicas);
        order(cluster, removal, |cluster| cluster.metrics(node).replicas < before);
        let addition = movement(cluster, Some((node, born)), None);
        order(cluster, addition, |cluster| cluster.metrics(node).replicas == before);
        // A node checkpoints when it hears of a new peer.
        cluster.sleep(secs(2));
        cluster.join();
        cluster.sleep(until - cluster.now);
        cluster.kill(node);
    });
}

/// It stays suspended while its disk is taken for stalled, and gets entries all the same.
fn suspend(cluster: &mut Cluster, leader: usize, node: usize) -> Epoch {
    let suspended = cluster.id(node);
    let born = range_of(cluster, LOW).member(suspended).unwrap().born;
    cluster.script.alter = Some(Box::new(move |to, message| {
        if let Message::Pong { vitals, .. } = message {
            vitals.stalled |= to == leader && vitals.epoch == born;
        }
    }));
    let suspension = movement(cluster, None, Some(node));
    order(cluster, suspension, |cluster| range_of(cluster, LOW).suspended().any(|it| it == suspended));
    born
}

/// Leaves two voters and a retired member, or a suspended one. The leader's last two puts are damaged, and one other has
/// the first.
fn damage_a_tail(voter_is_ahead: bool, is_retired: bool) {
    tell(Shape::default(), |cluster| {
        prepare(cluster);
        let [leader, heir, retired] = members(cluster, LOW);
        let (ahead, behind) = if voter_is_ahead { (heir, retired) } else { (retired, heir) };
        // Only a voter that is replaced retires. So the heir leaves first, and comes back in that one's place.
        let born = suspend(cluster, leader, if is_retired { heir } else { retired });
        if is_retired {
            let removal = movement(cluster, None, Some(heir));
            order(cluster, removal, |cluster| range_of(cluster, LOW).members.len() == 2);
            cluster.script.alter = None;
            cluster.sleep(secs(1));
        }
        // The removal stays uncommitted.
        let removes = |command: &Command| matches!(command, Command::Reconfigure { members, .. } if members.len() == 2);
        let sent = Rc::new(Cell::new(false));
        let shared = sent.clone();
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            shared.set(shared.get() || carries(message, removes));
            shared.get() && (from == ahead || to == behind) && matches!(message, Message::Group(_))
        }));
        let removal = movement(cluster, is_retired.then_some((heir, born)), Some(retired));
        order(cluster, removal, |_| sent.get());
        for _ in 0..2 {
            let write = cluster.write(LOW, Some(9000));
            cluster.submit(leader, Request::Write(write));
            cluster.sleep(ms(50));
            cluster.set_cut(leader, ahead, Some(Cut::Drop));
        }
        cluster.kill(leader);
        for _ in 0..20 {
            cluster.machines[leader].media().damage(&mut cluster.dice, Damage::FlipValueBits);
        }
        cluster.end_faults();
        // So the leader always meets the damage first in what it sends the retired member.
        cluster.conditions(leader, heir).delay = ms(40)..ms(50);
        time_to_write(cluster, heir, LOW);
    });
}

#[test]
fn of_two_voters_one_is_elected_whatever_a_third_member_has_of_a_damaged_tail() {
    for is_retired in [true, false] {
        damage_a_tail(true, is_retired);
        damage_a_tail(false, is_retired);
    }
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

/// Gives up all nodes but one, forces every range on that, and overwrites both keys.
fn recover_on(cluster: &mut Cluster, survivor: usize) -> Vec<usize> {
    let lost: Vec<_> = cluster.nodes().filter(|&node| node != survivor).collect();
    lost.iter().for_each(|&node| cluster.give_up(node));
    cluster.sleep(secs(5));
    for rescue in cluster.preview_recovery().unwrap() {
        assert_eq!(cluster.call(survivor, rescue.request()), Ok(Response::Done));
    }
    for key in [LOW, HIGH] {
        version(cluster.put(survivor, key, 100));
    }
    lost
}

/// The history's check finds any stale answer.
fn resurrect_and_read(cluster: &mut Cluster, nodes: &[usize], key: &str) {
    nodes.iter().for_each(|&node| cluster.resurrect(node));
    for _ in 0..200 {
        cluster.sleep(ms(10));
        for &node in nodes {
            cluster.submit(node, Request::Get { key: Key::new(Space::User, key), value: true });
        }
    }
    cluster.sleep(secs(10));
    cluster.check_history();
    cluster.script = Default::default();
}

#[test]
fn a_range_that_was_given_up_during_a_merge_serves_nothing_while_it_waits_to_be_absorbed() {
    tell(Shape::default(), |cluster| {
        let (merge, upper) = split(cluster);
        version(cluster.put(0, HIGH, 100));
        // The call to freeze must cross the network to be lost.
        let [leader, survivor, _] = members(cluster, LOW);
        let lead = Order::Lead { range: upper, to: cluster.id(survivor) };
        if members(cluster, HIGH)[0] == leader {
            order(cluster, lead, |cluster| members(cluster, HIGH)[0] != leader);
        }
        let asked = Rc::new(Cell::new(false));
        let shared = asked.clone();
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            let freezes = matches!(message, Message::Call { op: Op::Freeze { .. }, .. });
            shared.set(shared.get() || freezes);
            freezes
        }));
        order(cluster, merge, |_| asked.get());
        // With this entry, the logs record that the one before it has committed.
        version(cluster.put(leader, LOW, 100));
        cluster.sleep(secs(5));
        let lost = recover_on(cluster, survivor);

        // They hear of the upper range's end at once, and of the lower one's only later.
        let lower = range_of(cluster, LOW).id;
        let is_lost = lost.clone();
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Return { result: Ok(Reply::Routes(routes)), .. } = message {
                routes.retain(|route| route.range.id != lower);
            }
        }));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let stays_absorbing = matches!(message, Message::Group(GroupMessage { range, .. }) if *range != upper);
            stays_absorbing || (from == survivor && is_lost.contains(&to) && !gives_routes(message))
        }));
        resurrect_and_read(cluster, &lost, HIGH);

        // By hiding its end, this story has revived the lower range.
        cluster.script = Script { has_two_histories: true, ..Script::default() };
        cluster.sleep(secs(20));
        assert!(lost.iter().any(|&node| cluster.machines[node].destroyed));
        lost.into_iter().for_each(|node| cluster.take_over(node));
        cluster.sleep(secs(5));
        cluster.recover_and_accept();
    });
}

fn gives_routes(message: &Message) -> bool {
    matches!(message, Message::Return { result: Ok(Reply::Routes(_)), .. })
}

#[test]
fn a_range_that_was_given_up_serves_nothing_though_a_later_split_displaces_its_heir_s_route() {
    tell(Shape::default(), |cluster| {
        prepare(cluster);
        let [_, survivor, _] = members(cluster, LOW);
        let lost = recover_on(cluster, survivor);
        let heir = route(cluster, &Key::new(Space::User, LOW));
        let mut upper = heir.clone();
        upper.range.id = RangeId(!heir.range.id.0);
        upper.range.span.start = Key::new(Space::User, HIGH);
        upper.range.generation = upper.range.generation.next();
        upper.range.members.clear();

        // As if they heard of the upper half of a split first, and then from a node that has missed the split.
        let mut untold = lost.clone();
        cluster.script.alter = Some(Box::new(move |node, message| {
            if untold.contains(&node) && matches!(message, Message::Ping { .. }) {
                untold.retain(|&other| other != node);
                *message = Message::Route(upper.clone());
            }
        }));
        cluster.script.censor = Some(Box::new(move |from, to, message| {
            let asks = matches!(message, Message::Call { op: Op::LaterRoutes(_), .. });
            [from, to].contains(&survivor) && !asks && !gives_routes(message)
        }));
        lost.iter().for_each(|&node| cluster.conditions(survivor, node).delay = ms(200)..ms(300));
        resurrect_and_read(cluster, &lost, LOW);
        // That split never was, and a node keeps routes only in memory.
        lost.iter().for_each(|&node| cluster.kill(node));
        lost.iter().for_each(|&node| cluster.start(node));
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

/// A frozen range takes no entry, so its log never looks stuck, and the suspended member never gets its vote back.
#[test]
fn a_frozen_range_can_be_recovered_on_a_member_whose_leader_has_no_majority() {
    let mut shape = Shape::default();
    shape.settings.suspend_after = secs(3);
    tell(shape, |cluster| {
        split(cluster);
        let [coordinator, ..] = members_of(cluster, &Key::default());
        let suspended = members(cluster, HIGH)[1..].iter().copied().find(|&node| node != coordinator).unwrap();
        cluster.isolate(suspended, Cut::Drop);
        cluster.sleep(secs(8));
        let (lower, right) = (range_of(cluster, LOW), range_of(cluster, HIGH));
        let leader = route(cluster, &right.span.start).leader.unwrap();
        let leader = cluster.number(leader);
        let lost = cluster.nodes().find(|node| ![leader, suspended].contains(node)).unwrap();
        let absorbs = |command: &Command| matches!(command, Command::Absorb { .. });
        let sent = censor_and_watch(cluster, absorbs, move |_, _, message| carries(message, absorbs));
        let merge = Order::Merge { range: lower.id, generation: lower.generation, right: right.clone() };
        order(cluster, merge, |_| sent.get());
        cluster.destroy(lost);
        cluster.script = Script::default();
        cluster.heal_network();
        cluster.sleep(secs(10));

        let survivors = Some(vec![cluster.id(leader), cluster.id(suspended)]);
        let force = Request::ForceRange { node: cluster.id(suspended), range: right, survivors };
        assert!(cluster.call(suspended, force).is_ok(), "it takes the range to be serving");
        cluster.join();
        cluster.recover_and_accept();
    });
}
