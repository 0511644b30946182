//! A node misses moves between ranges, and the other replicas are lost.
//!
//! The check of linearizability passes over keys that begin with `front-`.

use super::{applied, batch, key};
use crate::{
    members,
    reshaping::{carries, order, range_of},
    tell, version,
};
use oncekv_replication::Command;
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Dice, Shape, ms, secs};
use oncekv_types::{Action, Change, Condition, Fingerprint, Keep, Key, Operation, Patch, Source, Value, Write};
use oncekv_wire::{Message, Op, RowKind};
use std::collections::BTreeSet;

const NAMES: usize = 40;

fn name(number: usize) -> String {
    format!("front-{number:02}")
}

/// The ranges then stay as they are.
fn tell_on_ranges(nodes: usize, keeps_log: bool, story: impl Fn(&mut Cluster)) {
    tell_with(nodes, keeps_log, |_| {}, story);
}

fn tell_with(nodes: usize, keeps_log: bool, adjust: impl Fn(&mut Shape), story: impl Fn(&mut Cluster)) {
    let mut shape = Shape::default();
    shape.suit_missed_moves(&mut Dice::new(0));
    adjust(&mut shape);
    shape.settings.retained_log_bytes = if keeps_log { 64 << 20 } else { 0 };
    tell(Shape { nodes, founders: nodes, ..shape }, |cluster| {
        (0..NAMES).for_each(|number| _ = version(cluster.put(0, &name(number), 10_000)));
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(5));
        cluster.eventually("not verified", Cluster::verify);
        story(cluster);
        cluster.script = Default::default();
    });
}

fn rename(cluster: &mut Cluster, from: &str, to: &str) {
    let via = cluster.any_node();
    applied(cluster.call(via, move_request(from, to)));
}

fn move_request(from: &str, to: &str) -> Request {
    batch(vec![Operation::new(key(to), Action::Move(Source::new(key(from))))])
}

fn value_of(cluster: &mut Cluster, name: &str) -> Option<Fingerprint> {
    match cluster.insist(Request::Get { key: key(name), value: true }) {
        Response::Found { value, .. } => value.map(|value| value.fingerprint()),
        _ => None,
    }
}

/// Returns a follower of that key's range, which from now on gets nothing of it, and the two other members.
fn leave_behind(cluster: &mut Cluster, name: &str) -> (usize, [usize; 2]) {
    let [leader, other, behind] = members(cluster, name);
    cluster.hold_back(behind, &[key(name)]);
    (behind, [leader, other])
}

/// Returns the keys that the recovery names. It must find a name for each value.
fn lose(cluster: &mut Cluster, nodes: [usize; 2]) -> BTreeSet<Key> {
    let (named, saved) = lose_and_save(cluster, nodes);
    assert_eq!(saved, []);
    named
}

fn lose_and_save(cluster: &mut Cluster, nodes: [usize; 2]) -> (BTreeSet<Key>, Vec<Fingerprint>) {
    cluster.sleep(secs(10));
    nodes.into_iter().for_each(|node| cluster.destroy(node));
    cluster.script = Default::default();
    let (named, saved) = cluster.recover_and_list();
    nodes.into_iter().for_each(|node| cluster.take_over(node));
    (named, saved.iter().map(|(_, value)| value.fingerprint()).collect())
}

#[test]
fn a_value_that_was_moved_to_a_range_in_which_the_survivor_is_behind_gets_its_new_name() {
    tell_on_ranges(3, true, |cluster| {
        let ((behind, others), value) = (leave_behind(cluster, "front-z"), value_of(cluster, &name(0)));
        rename(cluster, &name(0), "front-z");
        cluster.sleep(secs(1));
        cluster.kill(behind);
        cluster.start(behind);
        assert_eq!(lose(cluster, others), [key(&name(0)), key("front-z")].into());
        assert_eq!([value_of(cluster, &name(0)), value_of(cluster, "front-z")], [None, value]);
    });
}

/// The old name's range then has a later record of the same two names.
#[test]
fn a_value_keeps_a_name_though_it_has_returned_to_an_earlier_one_before_its_last_move() {
    for keeps_log in [false, true] {
        tell_on_ranges(3, keeps_log, |cluster| {
            let ([leader, other, behind], value) = (members(cluster, "front-z"), value_of(cluster, &name(0)));
            let (first, between) = (&*name(0), "front-20-between");
            cluster.kill(behind);
            cluster.sleep(secs(3));
            [first, between, first, between, "front-z"].windows(2).for_each(|it| rename(cluster, it[0], it[1]));
            cluster.hold_back(behind, &[key("front-z")]);
            cluster.sleep(secs(5));
            cluster.start(behind);
            lose(cluster, [leader, other]);
            assert!([first, between, "front-z"].map(|name| value_of(cluster, name)).contains(&value));
        });
    }
}

#[test]
fn a_value_keeps_a_name_though_another_has_since_made_the_same_move() {
    repeat_a_move(false);
}

/// No record names its version, so the new name may be a stranger's.
#[test]
fn a_value_whose_move_was_repeated_is_saved_if_its_old_name_is_taken() {
    repeat_a_move(true);
}

/// The second value's record replaces the first one's, and leads to a name that the survivor has.
fn repeat_a_move(takes_old_name: bool) {
    tell_on_ranges(3, false, |cluster| {
        let ([leader, other, behind], value) = (members(cluster, "front-z"), value_of(cluster, &name(0)));
        let (first, between) = (&*name(0), "front-20-between");
        cluster.kill(behind);
        cluster.sleep(secs(3));
        for names in [[first, between, "front-z"], [&name(1), first, between]] {
            names.windows(2).for_each(|it| rename(cluster, it[0], it[1]));
        }
        if takes_old_name {
            version(cluster.put(leader, first, 100));
        }
        cluster.hold_back(behind, &[key("front-z")]);
        cluster.sleep(secs(5));
        cluster.start(behind);
        let (named, saved) = lose_and_save(cluster, [leader, other]);
        assert!(named.contains(&key("front-z")));
        let is_kept = if takes_old_name { saved.contains(&value.unwrap()) } else { value_of(cluster, first) == value };
        assert!(is_kept, "the value is lost");
    });
}

/// The survivor's replica of the old name's range is then empty, and its keys include the move's delete marker.
#[test]
fn a_value_gets_its_old_name_back_under_a_history_rule_though_the_survivor_has_missed_a_split() {
    tell_on_ranges(3, true, |cluster| {
        let (from, to) = ("front-00-z", "front-z");
        cluster.keep_versions(&[("front-0", Keep::default())]);
        [from, to].into_iter().for_each(|name| _ = version(cluster.put(0, name, 100)));
        cluster.sleep(secs(1));
        let ([leader, other, behind], value) = (leave_behind_at(cluster, from, to), value_of(cluster, from));
        rename(cluster, from, to);
        cluster.sleep(secs(1));
        cluster.hold_back(behind, &[key(from), key(to)]);
        let parent = range_of(cluster, from).id;
        (0..10).for_each(|number| _ = version(cluster.put(leader, &format!("front-00-{number}"), 10_000)));
        cluster
            .eventually("no split", |cluster| (range_of(cluster, from).id != parent).then_some(()).ok_or("yet".into()));
        lose(cluster, [leader, other]);
        assert_eq!(value_of(cluster, from), value);
    });
}

/// The cluster's time spreads only with pings. So the survivor's last entry there has a later stamp than the move, which followed it.
#[test]
fn a_moved_value_gets_its_new_name_though_the_clock_of_that_range_s_leader_is_ahead() {
    [500, 5000].into_iter().for_each(|lead_ms| move_beside_a_fast_clock(lead_ms, "front-y"));
}

#[test]
fn a_moved_value_gets_its_old_name_if_the_value_that_it_has_replaced_has_a_later_stamp() {
    move_beside_a_fast_clock(5000, "front-z");
}

/// The survivor has a put of the `last` key, and nothing after it.
fn move_beside_a_fast_clock(lead_ms: u64, last: &str) {
    tell_on_ranges(3, true, |cluster| {
        let [ahead, ..] = members(cluster, "front-z");
        let from = (0..NAMES).map(name).find(|it| members(cluster, it)[0] != ahead).expect("several nodes lead");
        // A larger one would split the new name's range.
        version(cluster.put(ahead, &from, 2000));
        let (other, value) = (members(cluster, &from)[0], value_of(cluster, &from));
        cluster.script.alter = Some(Box::new(move |node, message| {
            if let Message::Ping { time: Some(time), .. } | Message::Pong { time: Some(time), .. } = message {
                time.0 = if node == ahead { time.0 + lead_ms } else { time.0 - lead_ms };
            }
        }));
        cluster.sleep(secs(2));
        let stamp_of = |cluster: &mut Cluster, name: &str| match cluster.get(other, name) {
            Ok(Response::Found { item, .. }) => item.stamp(),
            answer => panic!("{name} has {answer:?}"),
        };
        version(cluster.put(ahead, last, 100));
        let before = stamp_of(cluster, last);
        cluster.sleep(ms(50));
        cluster.hold_back(3 - ahead - other, &[key("front-z")]);
        rename(cluster, &from, "front-z");
        version(cluster.put(other, &format!("{from}-later"), 100));
        assert!(before > stamp_of(cluster, &format!("{from}-later")), "the clocks agree");
        assert_eq!(lose(cluster, [ahead, other]), [key(&from), key("front-z")].into());
        assert_eq!(value_of(cluster, if last == "front-z" { &from } else { "front-z" }), value);
    });
}

/// The check that only it has logged, as a preview asks for, has a later stamp than the move and the batch, which the others have committed.
#[test]
fn a_moved_value_gets_its_new_name_though_the_survivor_has_logged_an_entry_as_a_deposed_leader() {
    for restarts in [false, true] {
        tell_on_ranges(3, true, |cluster| {
            let [deposed, one, other] = members(cluster, "front-z");
            let (range, value) = (range_of(cluster, "front-z").id, value_of(cluster, &name(0)));
            cluster.script.censor = Some(Box::new(move |sender, receiver, _| sender == deposed || receiver == deposed));
            cluster.sleep(secs(6));
            applied(cluster.call(one, move_request(&name(0), "front-z")));
            let puts = ["front-0", "front-y"].map(|name| super::put(cluster, name, 100));
            applied(cluster.call(one, batch(puts.into())));
            cluster.sleep(secs(2));
            let last_entry = |cluster: &mut Cluster| {
                let request = Request::Replicas { node: cluster.id(deposed) };
                let Ok(Response::Replicas(states)) = cluster.call(deposed, request) else { panic!("no replicas") };
                states.iter().find(|it| it.range.id == range).expect("it has that").last
            };
            let before = last_entry(cluster);
            cluster.call(deposed, Request::StartCheck(oncekv_types::Span::only(&key("front-z")))).unwrap_err();
            assert!(last_entry(cluster) > before, "it has logged nothing");
            // It catches up on all other ranges.
            cluster.script.censor = Some(Box::new(move |sender, receiver, message| match message {
                Message::Group(it) => it.range == range && receiver == deposed,
                Message::Call { op: Op::OpenSource { range: copied, .. }, .. } => sender == deposed && *copied == range,
                _ => false,
            }));
            cluster.sleep(secs(5));
            assert_eq!(cluster.retained(deposed), 1);
            [one, other].into_iter().for_each(|node| cluster.kill(node));
            if restarts {
                cluster.kill(deposed);
                cluster.start(deposed);
            }
            let named = lose(cluster, [one, other]);
            assert_eq!([value_of(cluster, &name(0)), value_of(cluster, "front-z")], [None, value]);
            assert_eq!(named, [&name(0), "front-z", "front-0", "front-y"].map(key).into());
        });
    }
}

/// The home has erased its decision, so the survivor's intent ends as if the move had failed.
#[test]
fn a_moved_value_gets_its_new_name_though_the_survivor_has_missed_only_the_resolution() {
    leave_an_intent(|to, behind| to == behind);
}

#[test]
fn a_moved_value_has_only_its_new_name_if_its_intent_commits_after_the_recovery() {
    leave_an_intent(|_, _| true);
}

/// The old name is the greater, and so the home.
fn leave_an_intent(misses_resolution: fn(usize, usize) -> bool) {
    tell_on_ranges(3, true, |cluster| {
        let (from, to) = (name(NAMES - 1), "front-0");
        let ([leader, other, behind], value) = (members(cluster, to), value_of(cluster, &from));
        cluster.script.censor = Some(Box::new(move |sender, receiver, message| match message {
            Message::Call { op: Op::OpenSource { .. }, .. } => sender == behind,
            _ => misses_resolution(receiver, behind) && carries(message, |it| matches!(it, Command::Resolve(_))),
        }));
        rename(cluster, &from, to);
        cluster.sleep(secs(1));
        assert_eq!(cluster.retained(behind), 1);
        assert!(lose(cluster, [leader, other]).contains(&key(to)));
        cluster.sleep(secs(10));
        assert_eq!([value_of(cluster, &from), value_of(cluster, to)], [None, value]);
    });
}

/// The new name's range is the lower, and so is forced first.
#[test]
fn a_value_whose_acknowledged_move_the_survivor_has_only_logged_gets_its_new_name() {
    tell_on_ranges(3, true, |cluster| {
        let (from, to) = (name(NAMES - 1), "front-0");
        let ([leader, other, behind], value) = (leave_behind_at(cluster, &from, to), value_of(cluster, &from));
        cluster.cut_off_after_a_move(behind);
        applied(cluster.call(leader, move_request(&from, to)));
        assert_eq!(cluster.retained(behind), 0);
        assert!(lose(cluster, [leader, other]).contains(&key(to)));
        cluster.sleep(secs(10));
        assert_eq!([value_of(cluster, &from), value_of(cluster, to)], [None, value]);
    });
}

/// Returns the members of the old name's range, with its leader first. The last leads neither range, and gets nothing of the new name's.
fn leave_behind_at(cluster: &mut Cluster, from: &str, to: &str) -> [usize; 3] {
    let [leader, mut other, mut behind] = members(cluster, from);
    if members(cluster, to)[0] == behind {
        (other, behind) = (behind, other);
    }
    cluster.hold_back(behind, &[key(to)]);
    [leader, other, behind]
}

#[test]
fn a_value_whose_move_the_survivor_has_only_logged_gets_its_new_name() {
    only_log_a_move(None);
}

#[test]
fn a_value_whose_move_the_survivor_has_only_logged_gets_its_new_name_though_the_old_one_is_taken_again() {
    only_log_a_move(Some("another"));
}

/// The new name's range is the lower, and so is forced first.
fn only_log_a_move(next_value: Option<&'static str>) {
    tell_on_ranges(3, true, |cluster| {
        let (from, to) = (name(NAMES - 1), "front-0");
        let ([leader, other, behind], value) = (leave_behind_at(cluster, &from, to), value_of(cluster, &from));
        // From the move on, the leader hears no acknowledgement.
        let (mut holds_back, mut has_moved) = (cluster.script.censor.take().expect("it was just set"), false);
        cluster.script.censor = Some(Box::new(move |sender, receiver, message| {
            has_moved |= receiver == behind && oncekv_sim::has_move(message);
            (has_moved && receiver == leader && matches!(message, Message::Group(_)))
                || holds_back(sender, receiver, message)
        }));
        cluster.submit(leader, move_request(&from, to));
        cluster.sleep(ms(150));
        if let Some(next) = next_value {
            cluster.submit(leader, Request::Write(Cluster::write_of(&from, Some(next.into()))));
        }
        cluster.sleep(ms(100));
        [leader, other].into_iter().for_each(|node| cluster.kill(node));
        assert_eq!(cluster.retained(behind), 0);
        assert!(lose(cluster, [leader, other]).contains(&key(to)));
        cluster.sleep(secs(10));
        let next = next_value.map(|next| Value::new(next.into()).fingerprint());
        assert_eq!([value_of(cluster, &from), value_of(cluster, to)], [next, value]);
    });
}

#[test]
fn a_value_gets_its_new_name_though_its_move_is_only_logged_by_a_survivor_that_lacks_that_range() {
    tell_on_ranges(4, true, |cluster| {
        // The old name is the greater. Two members of its range, with both leaders, are in the other's too.
        let all = Vec::from_iter((0..NAMES).map(|number| (name(number), members(cluster, &name(number)))));
        let mut pairs =
            all.iter().flat_map(|from| all.iter().take_while(move |to| *to != from).map(move |to| (from, to)));
        let outsider = |own: &[usize; 3], other: &[usize; 3]| own[1..].iter().copied().find(|it| !other.contains(it));
        let (from, to, sources, survivor, behind) = pairs
            .find_map(|((from, sources), (to, targets))| {
                Some((from, format!("{to}-new"), sources, outsider(sources, targets)?, outsider(targets, sources)?))
            })
            .expect("some ranges lie so");
        let (to, lost) = (to.as_str(), Vec::from_iter(sources.iter().copied().filter(|&node| node != survivor)));
        let value = value_of(cluster, from);
        cluster.hold_back(behind, &[key(to)]);
        cluster.cut_off_after_a_move(survivor);
        applied(cluster.call(lost[0], move_request(from, to)));
        assert!(lose(cluster, [lost[0], lost[1]]).contains(&key(to)));
        assert_eq!(value_of(cluster, to), value);
    });
}

/// The old names' range is the lower, and so is forced first.
#[test]
fn of_two_values_that_were_moved_to_one_name_the_later_gets_that_and_the_other_its_old_name() {
    tell_on_ranges(3, true, |cluster| {
        let (behind, others) = leave_behind(cluster, "front-z");
        let [first, second] = [0, 1].map(|number| value_of(cluster, &name(number)));
        rename(cluster, &name(0), "front-z");
        rename(cluster, "front-z", "front-zz");
        rename(cluster, &name(1), "front-z");
        cluster.sleep(secs(3));
        assert_eq!(cluster.retained(behind), 2);
        lose(cluster, others);
        assert_eq!([&name(0), &name(1), "front-z"].map(|name| value_of(cluster, name)), [first, None, second]);
    });
}

#[test]
fn a_moved_value_gets_its_old_name_if_a_put_that_the_survivor_has_only_logged_takes_the_new_one() {
    tell_on_ranges(3, true, |cluster| {
        let ([leader, other, behind], value) = (members(cluster, "front-z"), value_of(cluster, &name(0)));
        let (range, mut has_logged) = (range_of(cluster, "front-z").id, false);
        cluster.script.censor = Some(Box::new(move |sender, receiver, message| match message {
            Message::Group(it) if receiver == behind && it.range == range => {
                let logs_put = has_logged || carries(message, |it| matches!(it, Command::Write(_)));
                std::mem::replace(&mut has_logged, logs_put)
            }
            Message::Call { op: Op::OpenSource { .. }, .. } => sender == behind,
            _ => false,
        }));
        version(cluster.put(leader, "front-z", 100));
        applied(cluster.call(leader, move_request(&name(0), "front-z")));
        lose(cluster, [leader, other]);
        assert_eq!(value_of(cluster, &name(0)), value);
    });
}

#[test]
fn a_value_keeps_a_name_though_the_survivor_has_a_later_put_of_a_name_that_it_has_passed_through() {
    for keeps_log in [false, true] {
        tell_on_ranges(3, keeps_log, |cluster| {
            let ([leader, other, behind], value) = (members(cluster, "front-z"), value_of(cluster, &name(0)));
            let (between, last) = ("front-20-between", range_of(cluster, "front-z").id);
            cluster.kill(behind);
            cluster.sleep(secs(3));
            rename(cluster, &name(0), between);
            rename(cluster, between, "front-z");
            version(cluster.put(leader, between, 100));
            cluster.sleep(secs(5));
            // A copy of the middle range gets its items, and none of its other rows.
            let (middle, mut has_listed_items) = (range_of(cluster, between).id, false);
            let mut is_copying = false;
            cluster.script.censor = Some(Box::new(move |sender, receiver, message| match message {
                Message::Group(it) => receiver == behind && it.range == last && carries(message, |_| true),
                Message::Call { op: Op::OpenSource { range, .. }, .. } if sender == behind => {
                    is_copying |= *range == middle;
                    *range == last
                }
                Message::Call { op: Op::ListRows { kind, .. }, .. } if sender == behind => {
                    has_listed_items |= is_copying && *kind != RowKind::Move.named();
                    has_listed_items
                }
                _ => false,
            }));
            cluster.start(behind);
            lose(cluster, [leader, other]);
            assert!([&name(0), between, "front-z"].map(|name| value_of(cluster, name)).contains(&value));
        });
    }
}

#[test]
fn a_purge_erases_a_value_s_first_name_though_a_recovery_has_lost_the_record_of_its_next_move() {
    tell_on_ranges(3, true, |cluster| {
        let (first, between) = ("front-00-diagnosis", "front-20-between");
        version(cluster.put(0, first, 100));
        let (_, others) = leave_behind(cluster, between);
        rename(cluster, first, between);
        rename(cluster, between, "front-z/note");
        lose(cluster, others);
        cluster.wait_until_healthy();
        assert_eq!(cluster.purge(Some(key("front-z/"))).problems, []);
        assert_eq!(cluster.holders(b"diagnosis"), [0; 0]);
    });
}

#[test]
fn a_value_that_was_saved_anew_and_moved_while_the_survivor_was_down_gets_its_old_name_back() {
    miss_a_save_and_a_move(false);
}

/// The save then comes without its value.
#[test]
fn a_survivor_that_replays_a_save_and_a_move_from_the_log_keeps_the_value_before() {
    miss_a_save_and_a_move(true);
}

fn miss_a_save_and_a_move(keeps_log: bool) {
    tell_on_ranges(3, keeps_log, |cluster| {
        let ((behind, others), value) = (leave_behind(cluster, "front-z"), value_of(cluster, &name(0)));
        cluster.kill(behind);
        cluster.sleep(secs(3));
        version(cluster.put(others[0], &name(0), 10_000));
        rename(cluster, &name(0), "front-z");
        cluster.sleep(secs(5));
        cluster.start(behind);
        assert_eq!(lose(cluster, others), [key(&name(0)), key("front-z")].into());
        assert_eq!([value_of(cluster, &name(0)), value_of(cluster, "front-z")], [value, None]);
    });
}

#[test]
fn a_node_that_is_behind_frees_a_moved_value_once_that_is_deleted() {
    tell_on_ranges(3, true, |cluster| {
        let (behind, _) = leave_behind(cluster, "front-z");
        rename(cluster, &name(0), "front-z");
        rename(cluster, "front-z", "front-zz");
        cluster.sleep(secs(5));
        assert_eq!(cluster.retained(behind), 1);
        cluster.delete(behind, "front-zz").unwrap();
        cluster.sleep(secs(5));
        assert_eq!(cluster.retained(behind), 0);
    });
}

#[test]
fn a_recovery_names_a_value_that_was_moved_from_a_range_that_the_survivor_does_not_have() {
    tell_on_ranges(6, true, |cluster| {
        // No script reaches the orders that placement gives its own node, and it would replace the member that is behind.
        let [leader, other, _] = members(cluster, "front-z");
        if leader == crate::members_of(cluster, &Key::default())[0] {
            crate::elect(cluster, "front-y", other);
        }
        let (behind, others) = leave_behind(cluster, "front-z");
        let is_elsewhere = |name: &String| !members(cluster, name).contains(&behind);
        let from = (0..NAMES).map(name).find(is_elsewhere).expect("no node has all ranges");
        rename(cluster, &from, "front-z");
        assert!(lose(cluster, others).contains(&key("front-z")));
    });
}

/// Two keys, and the members of the second one's range. Its first member is also in the first key's range if `overlap`, and
/// no other is.
fn in_two_ranges(cluster: &mut Cluster, overlap: bool, is_reversed: bool) -> Option<(String, String, [usize; 3])> {
    let all = Vec::from_iter((0..NAMES).map(|number| (name(number), members(cluster, &name(number)))));
    let mut pairs = all.iter().flat_map(|sound| all.iter().map(move |doomed| (sound, doomed)));
    pairs.find_map(|((sound, keepers), (doomed, members))| {
        let mut members = *members;
        members.sort_by_key(|node| !keepers.contains(node));
        let shared = members.iter().filter(|node| keepers.contains(node)).count();
        (shared == usize::from(overlap) && is_reversed == (doomed < sound))
            .then(|| (sound.clone(), doomed.clone(), members))
    })
}

/// The old name's range needs no recovery. The survivor is down during the story.
fn tell_on_two_ranges(overlap: bool, story: impl Fn(&mut Cluster, [&str; 2], &dyn Fn(&mut Cluster) -> BTreeSet<Key>)) {
    let keep_briefly = |shape: &mut Shape| shape.settings.keep_changes = secs(10);
    tell_with(if overlap { 6 } else { 9 }, false, keep_briefly, |cluster| {
        let (sound, doomed, [survivor, lost @ ..]) =
            in_two_ranges(cluster, overlap, false).expect("some ranges lie so");
        cluster.kill(survivor);
        cluster.sleep(secs(3));
        story(cluster, [&sound, &format!("{doomed}-new")], &|cluster| {
            lost.into_iter().for_each(|node| cluster.kill(node));
            cluster.start(survivor);
            cluster.sleep(secs(1));
            cluster.vouch(&lost);
            lose(cluster, lost)
        });
    });
}

#[test]
fn a_value_that_was_saved_anew_and_moved_gets_its_old_name_back_in_a_range_that_needs_no_recovery() {
    tell_on_two_ranges(true, |cluster, [from, to], lose| {
        let (value, via) = (value_of(cluster, from), cluster.any_node());
        version(cluster.put(via, from, 2000));
        rename(cluster, from, to);
        assert_eq!(lose(cluster), [key(from), key(to)].into());
        assert_eq!([value_of(cluster, from), value_of(cluster, to)], [value, None]);
    });
}

#[test]
fn the_record_of_a_move_neither_expires_nor_is_purged_while_a_member_of_the_old_name_s_range_lacks_it() {
    tell_on_two_ranges(true, |cluster, [from, to], lose| {
        let value = value_of(cluster, from);
        rename(cluster, from, to);
        cluster.sleep(secs(30));
        let (via, span) = (members(cluster, from)[0], oncekv_types::Span::prefix(key(from)));
        let purge = Request::PurgeStep { span, is_covered: true, names_up_to: None, keeps_moves: false };
        assert_eq!(cluster.call(via, purge), Err(oncekv_types::Error::Unavailable));
        lose(cluster);
        assert_eq!(value_of(cluster, to), value);
    });
}

#[test]
fn the_record_of_a_move_stays_while_a_member_of_the_new_name_s_range_lacks_the_move() {
    tell_on_two_ranges(false, |cluster, [from, to], lose| {
        rename(cluster, from, to);
        cluster.sleep(secs(30));
        assert!(lose(cluster).contains(&key(to)));
    });
}

#[test]
fn a_value_whose_names_are_both_taken_outlasts_a_restart_and_a_purge_until_it_is_saved() {
    tell_on_ranges(3, true, |cluster| {
        version(cluster.put(0, "front-z", 100));
        cluster.sleep(secs(1));
        let ((behind, others), value) = (leave_behind(cluster, "front-z"), value_of(cluster, &name(0)));
        rename(cluster, &name(0), "front-z");
        version(cluster.put(behind, &name(0), 100));
        cluster.sleep(secs(5));
        others.into_iter().for_each(|node| cluster.destroy(node));
        cluster.script = Default::default();
        cluster.sleep(secs(5));
        let rescues = cluster.eventually("no preview", Cluster::preview_recovery);
        rescues.iter().for_each(|rescue| _ = cluster.call(behind, rescue.request()).unwrap());
        cluster.accept_losses_of(&rescues);
        others.into_iter().for_each(|node| cluster.take_over(node));
        cluster.wait_until_healthy();
        crate::forced::restart(cluster, behind);
        cluster.wait_until_healthy();
        assert_ne!(cluster.purge(None).problems, []);
        let (_, saved) = cluster.recover_and_list();
        assert_eq!(Vec::from_iter(saved.iter().map(|(_, it)| Some(it.fingerprint()))), [value]);
        assert_eq!(cluster.purge(None).problems, []);
    });
}

#[test]
fn a_purge_erases_an_old_name_from_a_receipt_that_has_outlasted_the_changes() {
    let adjust = |shape: &mut Shape| (shape.settings.keep_changes, shape.settings.receipt_life) = (secs(5), secs(300));
    tell_with(3, true, adjust, |cluster| {
        let (from, to) = ("front-00-diagnosis", "front-z/letter");
        let put = oncekv_types::Write {
            idempotency_key: Some("first".into()),
            ..Cluster::write_of(from, Some("text".into()))
        };
        // Until then, a move may have left no record.
        cluster.sleep(secs(60));
        version(cluster.call(0, Request::Write(put)));
        rename(cluster, from, to);
        cluster.sleep(secs(45));
        cluster.delete(0, to).unwrap();
        assert_eq!(cluster.purge(Some(key("front-z/"))).problems, []);
        assert_eq!(cluster.holders(b"diagnosis"), [0; 0]);
    });
}

/// Either range may be the batch's home.
#[test]
fn a_recovery_names_a_batch_that_had_ended_before_it_was_torn() {
    for is_reversed in [false, true] {
        tell_with(
            6,
            true,
            |_| {},
            |cluster| {
                let (sound, doomed, [survivor, lost @ ..]) =
                    in_two_ranges(cluster, true, is_reversed).expect("some lie so");
                let put_both = |cluster: &mut Cluster, suffix| {
                    let puts = [&sound, &doomed].map(|name| super::put(cluster, &format!("{name}-{suffix}"), 100));
                    applied(cluster.call(lost[0], batch(puts.into())));
                    cluster.sleep(secs(5));
                };
                put_both(cluster, "whole");
                cluster.kill(survivor);
                cluster.sleep(secs(3));
                put_both(cluster, "torn");
                lost.into_iter().for_each(|node| cluster.kill(node));
                cluster.start(survivor);
                cluster.sleep(secs(1));
                cluster.vouch(&lost);
                assert_eq!(lose(cluster, lost), [&sound, &doomed].map(|name| key(&format!("{name}-torn"))).into());
            },
        );
    }
}

#[test]
fn a_recovery_names_no_batch_that_only_a_lost_node_has_missed() {
    tell_on_ranges(3, true, |cluster| {
        cluster.kill(2);
        cluster.sleep(secs(3));
        let puts = ["front-0", "front-z"].map(|name| super::put(cluster, name, 100));
        applied(cluster.call(0, batch(puts.into())));
        assert_eq!(lose(cluster, [1, 2]), [].into());
    });
}

/// For one of them, the survivor applies the new name's range first, with the delete, and only then the move from the old name.
#[test]
fn a_moved_value_stays_deleted_though_the_survivor_replays_its_move() {
    tell_on_ranges(3, true, |cluster| {
        for (from, to) in [(name(0), "front-z"), (name(NAMES - 1), "front-0")] {
            rename(cluster, &from, to);
            cluster.delete(0, to).unwrap();
        }
        cluster.sleep(secs(1));
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.start(0);
        lose(cluster, [1, 2]);
        assert_eq!([&name(0), "front-z", &name(NAMES - 1), "front-0"].map(|name| value_of(cluster, name)), [None; 4]);
    });
}

/// An edited item has no checksum of its bytes.
#[test]
fn an_edited_value_whose_names_are_both_taken_is_saved() {
    tell_on_ranges(3, true, |cluster| {
        let from = name(0);
        version(cluster.put(0, "front-z", 100));
        let patch = Patch::new(b"end 0 4\nmore".to_vec().into(), Vec::new()).unwrap();
        version(cluster.call(0, Request::Write(Write::new(key(&from), Change::Patch(patch), Condition::default()))));
        cluster.eventually("not verified", Cluster::verify);
        let ([leader, other, behind], value) = (leave_behind_at(cluster, &from, "front-z"), value_of(cluster, &from));
        rename(cluster, &from, "front-z");
        version(cluster.put(leader, &from, 100));
        cluster.sleep(secs(1));
        assert_eq!(cluster.retained(behind), 1);
        assert_eq!(lose_and_save(cluster, [leader, other]).1, [value.unwrap()]);
    });
}

#[test]
fn no_moved_value_comes_back_if_the_survivor_has_caught_up_and_is_killed_soon_after() {
    for (keeps_log, rest) in [(true, secs(3)), (true, ms(0)), (false, ms(0))] {
        tell_on_ranges(3, keeps_log, |cluster| {
            let [leader, other, behind] = members(cluster, "front-z");
            cluster.kill(behind);
            cluster.sleep(secs(3));
            version(cluster.put(leader, &name(0), 100));
            rename(cluster, &name(0), "front-y");
            rename(cluster, &name(1), "front-z");
            // Its old name is the home, and its next move is within one range.
            rename(cluster, &name(NAMES - 1), "front-0");
            rename(cluster, "front-0", "front-0-next");
            ["front-z", "front-0-next"].into_iter().for_each(|name| _ = cluster.delete(leader, name).unwrap());
            cluster.sleep(secs(3));
            // So that only its own disk can tell it what has become of them.
            let asks =
                |message: &Message| matches!(message, Message::Call { op: Op::Whereabouts(_) | Op::Laggards(_), .. });
            cluster.script.censor =
                Some(Box::new(move |sender, _, message| rest.is_zero() && sender == behind && asks(message)));
            cluster.start(behind);
            cluster.wait_until_healthy();
            cluster.eventually("not verified", Cluster::verify);
            cluster.sleep(rest);
            let named = kill_all_and_recover(cluster, behind, [leader, other]);
            let names = [&name(0), &name(1), &name(NAMES - 1), "front-z", "front-0", "front-0-next"];
            assert_eq!((names.map(|name| value_of(cluster, name)), named), ([None; 6], [].into()));
        });
    }
}

/// Returns the keys that the recovery names. It must save no value.
fn kill_all_and_recover(cluster: &mut Cluster, survivor: usize, lost: [usize; 2]) -> BTreeSet<Key> {
    cluster.kill(survivor);
    lost.into_iter().for_each(|node| cluster.destroy(node));
    cluster.script = Default::default();
    cluster.start(survivor);
    let (named, saved) = cluster.recover_and_list();
    lost.into_iter().for_each(|node| cluster.take_over(node));
    assert_eq!(saved, []);
    named
}

/// The checkpoint has the batch and its notes, so no replay brings it again.
#[test]
fn a_recovery_names_no_whole_batch_though_the_survivor_is_killed_just_after_a_checkpoint() {
    tell_on_ranges(3, true, |cluster| {
        let asks = |message: &Message| matches!(message, Message::Call { op: Op::Laggards(_), .. });
        cluster.script.censor = Some(Box::new(move |_, _, message| asks(message)));
        let puts = ["front-0", "front-z"].map(|name| super::put(cluster, name, 100));
        applied(cluster.call(0, batch(puts.into())));
        cluster.sleep(secs(40));
        assert_eq!(kill_all_and_recover(cluster, 0, [1, 2]), [].into());
    });
}

/// The save comes without its value, and with the record of the second move. So the value before it is retained for that move too.
#[test]
fn a_value_keeps_a_name_though_an_earlier_one_of_its_old_name_is_retained_for_the_same_move() {
    tell_on_ranges(3, true, |cluster| {
        let (first, between) = ("front-00-first", &*name(0));
        version(cluster.put(0, first, 2000));
        cluster.eventually("not verified", Cluster::verify);
        let (behind, others) = leave_behind(cluster, "front-z");
        let values = [between, first].map(|name| value_of(cluster, name));
        cluster.kill(behind);
        cluster.sleep(secs(3));
        version(cluster.put(others[0], between, 10_000));
        for (from, to) in [(between, "front-z"), ("front-z", "front-zz"), (first, between), (between, "front-z")] {
            rename(cluster, from, to);
        }
        cluster.sleep(secs(5));
        cluster.start(behind);
        lose(cluster, others);
        assert_eq!([between, "front-z"].map(|name| value_of(cluster, name)), values);
    });
}

/// The old name's range needs no recovery.
#[test]
fn a_moved_value_gets_its_new_name_though_the_survivor_has_yet_to_catch_up_on_its_old_one() {
    tell_with(
        6,
        false,
        |_| {},
        |cluster| {
            let (from, doomed, [survivor, lost @ ..]) =
                in_two_ranges(cluster, true, false).expect("some ranges lie so");
            let (to, value) = (format!("{doomed}-new"), value_of(cluster, &from));
            cluster.kill(survivor);
            cluster.sleep(secs(3));
            rename(cluster, &from, &to);
            cluster.hold_back(survivor, &[key(&from)]);
            lost.into_iter().for_each(|node| cluster.destroy(node));
            cluster.start(survivor);
            cluster.sleep(secs(1));
            cluster.vouch(&lost);
            cluster.sleep(secs(10));
            assert_eq!(cluster.retained(survivor), 0);
            cluster.recover_and_list();
            cluster.script = Default::default();
            lost.into_iter().for_each(|node| cluster.take_over(node));
            assert_eq!([&from, &to].map(|name| value_of(cluster, name)), [None, value]);
        },
    );
}

#[test]
fn a_moved_value_gets_its_new_name_though_the_survivor_was_replaced_in_its_old_one_s_range() {
    let suspend_soon = |shape: &mut Shape| shape.settings.suspend_after = secs(2);
    tell_with(6, false, suspend_soon, |cluster| {
        let (from, doomed, [survivor, lost @ ..]) = in_two_ranges(cluster, true, false).expect("some ranges lie so");
        let (to, value, keepers) = (format!("{doomed}-new"), value_of(cluster, &from), members(cluster, &from));
        // No script reaches the orders that placement gives its own node.
        let coordinator = crate::members_of(cluster, &Key::default())[0];
        let leader = keepers.into_iter().find(|it| ![survivor, coordinator].contains(it)).expect("there are three");
        crate::elect(cluster, &format!("{from}-other"), leader);
        let outsider = cluster.nodes().find(|it| !keepers.contains(it) && !lost.contains(it)).expect("there are six");
        cluster.kill(survivor);
        cluster.sleep(secs(6));
        rename(cluster, &from, &to);
        let (range, leaver) = (range_of(cluster, &from), cluster.id(survivor));
        let (add, remove) = (Some((cluster.id(outsider), Default::default())), Some(leaver));
        let replace = Order::Move { range: range.id, generation: range.generation, add, remove };
        order(cluster, replace, |cluster| range_of(cluster, &from).member(leaver).is_none());
        cluster.sleep(secs(5));
        lost.into_iter().for_each(|node| cluster.kill(node));
        cluster.start(survivor);
        cluster.sleep(secs(1));
        cluster.vouch(&lost);
        lose(cluster, lost);
        assert_eq!([&from, &to].map(|name| value_of(cluster, name)), [None, value]);
    });
}

/// A page has five records. One old name has more, and the one that counts is its last.
#[test]
fn a_copy_holds_only_a_page_of_the_moves_that_it_has_missed() {
    tell_on_ranges(3, false, |cluster| {
        let names = Vec::from_iter((10..30).map(|it| [format!("front-00/{it}"), format!("front-z/{it}")]));
        names.iter().for_each(|[old, _]| _ = version(cluster.put(0, old, 100)));
        let values = Vec::from_iter(names.iter().map(|[old, _]| value_of(cluster, old)));
        let [leader, other, behind] = members(cluster, "front-z");
        cluster.sleep(secs(1));
        cluster.kill(behind);
        cluster.sleep(secs(3));
        names.iter().for_each(|[old, new]| rename(cluster, old, new));
        for number in 0..8 {
            version(cluster.put(leader, &names[7][0], 100));
            rename(cluster, &names[7][0], &format!("front-z/0{number}"));
        }
        cluster.sleep(secs(5));
        cluster.hold_back(behind, &[key("front-z")]);
        let mut held_back = cluster.script.censor.take().unwrap();
        let lists_all = std::rc::Rc::new(std::cell::Cell::new(false));
        let may_end = lists_all.clone();
        cluster.script.censor = Some(Box::new(move |sender, receiver, message| {
            let is_late_page = matches!(message, Message::Call { op: Op::ListRows { from, .. }, .. } if from.windows(4).any(|it| it == b"00/2"));
            (is_late_page && !may_end.get()) || held_back(sender, receiver, message)
        }));
        cluster.start(behind);
        cluster.sleep(secs(10));
        let retained = cluster.retained(behind);
        assert!((5..20).contains(&retained), "{retained} values are retained");
        lists_all.set(true);
        cluster.sleep(secs(20));
        assert_eq!(cluster.retained(behind), 20);
        lose(cluster, [leader, other]);
        assert_eq!(Vec::from_iter(names.iter().map(|[_, new]| value_of(cluster, new))), values);
    });
}
