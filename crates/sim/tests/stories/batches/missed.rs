//! A node misses moves between ranges, and the other replicas are lost.
//!
//! The check of linearizability passes over keys that begin with `front-`.

use super::{applied, batch, key};
use crate::{members, reshaping::carries, tell, version};
use oncekv_replication::Command;
use oncekv_service::Response;
use oncekv_sim::{Cluster, Dice, Shape, secs};
use oncekv_types::{Action, Fingerprint, Key, Operation, Source};
use oncekv_wire::{Message, Op};
use std::collections::BTreeSet;

const NAMES: usize = 40;

fn name(number: usize) -> String {
    format!("front-{number:02}")
}

/// The ranges then stay as they are.
fn tell_on_ranges(nodes: usize, keeps_log: bool, story: impl Fn(&mut Cluster)) {
    let mut shape = Shape::default();
    shape.suit_missed_moves(&mut Dice::new(0));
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
    applied(cluster.call(via, batch(vec![Operation::new(key(to), Action::Move(Source::new(key(from))))])));
}

fn value_of(cluster: &mut Cluster, name: &str) -> Option<Fingerprint> {
    match cluster.insist(oncekv_service::Request::Get { key: key(name), value: true }) {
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

fn lose(cluster: &mut Cluster, nodes: [usize; 2]) -> BTreeSet<Key> {
    cluster.sleep(secs(10));
    nodes.into_iter().for_each(|node| cluster.destroy(node));
    cluster.script = Default::default();
    let named = cluster.recover_and_list();
    nodes.into_iter().for_each(|node| cluster.take_over(node));
    named
}

#[test]
fn a_value_that_was_moved_to_a_range_in_which_the_survivor_is_behind_gets_its_new_name() {
    tell_on_ranges(3, true, |cluster| {
        let ((behind, others), value) = (leave_behind(cluster, "front-z"), value_of(cluster, &name(0)));
        rename(cluster, &name(0), "front-z");
        cluster.sleep(secs(1));
        cluster.kill(behind);
        cluster.start(behind);
        assert_eq!(lose(cluster, others), [key("front-z")].into());
        assert_eq!([value_of(cluster, &name(0)), value_of(cluster, "front-z")], [None, value]);
    });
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

fn takes_a_name_away(command: &Command) -> bool {
    let Command::Write(write) = command else { return false };
    write.batch().is_some_and(|batch| batch.clauses.iter().any(|clause| clause.moves_to.is_some()))
}

/// The new name's range is the lower, and so is forced before the survivor knows of the move.
#[test]
fn a_value_whose_move_applies_only_after_its_new_range_was_forced_gets_its_old_name_back() {
    tell_on_ranges(3, true, |cluster| {
        let (from, to) = (name(NAMES - 1), "front-0");
        let ([leader, other, behind], value) = (members(cluster, &from), value_of(cluster, &from));
        // It then leads nothing.
        cluster.kill(behind);
        cluster.sleep(secs(3));
        cluster.start(behind);
        cluster.sleep(secs(3));
        cluster.hold_back(behind, &[key(to)]);
        // It logs the entry that takes the old name away, and hears nothing after that.
        let (mut holds_back, mut has_logged) = (cluster.script.censor.take().expect("it was just set"), false);
        cluster.script.censor = Some(Box::new(move |sender, receiver, message| {
            let is_dropped = (receiver == behind && has_logged) || holds_back(sender, receiver, message);
            has_logged |= receiver == behind && !is_dropped && carries(message, takes_a_name_away);
            is_dropped
        }));
        applied(cluster.call(leader, batch(vec![Operation::new(key(to), Action::Move(Source::new(key(&from))))])));
        assert_eq!(cluster.retained(behind), 0);
        let named = lose(cluster, [leader, other]);
        cluster.sleep(secs(10));
        assert_eq!([value_of(cluster, &from), value_of(cluster, to)], [value, None]);
        assert!(named.contains(&key(&from)));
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
        let (behind, others) = leave_behind(cluster, "front-z");
        let is_elsewhere = |name: &String| !members(cluster, name).contains(&behind);
        let from = (0..NAMES).map(name).find(is_elsewhere).expect("no node has all ranges");
        rename(cluster, &from, "front-z");
        assert!(lose(cluster, others).contains(&key("front-z")));
    });
}
