//! Saves that build on a value which one member lacks, since that lags or is down.

use crate::{members, tell, time_to_write, version};
use bytes::Bytes;
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::{Format, Item};
use oncekv_wire::{Lane, Message, Op};
use std::{cell::Cell, num::NonZeroUsize, rc::Rc};

const SIZE_BYTES: usize = 40_000;

/// Counts the checks that leaders ask for, and loses the messages to each node that `is_lost` picks.
pub fn count_checks(cluster: &mut Cluster, is_lost: impl Fn(usize, &Message) -> bool + 'static) -> Rc<Cell<u32>> {
    let checks = Rc::new(Cell::new(0));
    let counted = checks.clone();
    cluster.script.censor = Some(Box::new(move |_, to, message| {
        counted.update(|count| count + u32::from(matches!(message, Message::Call { op: Op::CheckBases(..), .. })));
        is_lost(to, message)
    }));
    checks
}

/// It gets no entries, whether or not it is up.
fn hold_back(cluster: &mut Cluster, node: usize, is_down: bool) {
    count_checks(cluster, move |to, message| to == node && message.lane() == Lane::Log);
    if is_down {
        cluster.kill(node);
    }
}

#[track_caller]
fn read(cluster: &mut Cluster, node: usize) -> (Item, Bytes) {
    match cluster.get(node, "k") {
        Ok(Response::Found { item, value: Some(value) }) => (item, value.bytes().clone()),
        other => panic!("it gave {other:?}"),
    }
}

/// Returns the blob that it is stored as.
fn begin_draft(cluster: &mut Cluster, node: usize) -> Bytes {
    let write = cluster.save_draft("k", Some(SIZE_BYTES));
    let blob = oncekv_codec::compress(write.change.body().unwrap()).blob;
    version(cluster.call(node, Request::Write(write)));
    blob.bytes().clone()
}

#[derive(Clone, Copy, Debug)]
enum Save {
    Put,
    Edit,
}

/// Each with whether the third member is down, or only lags.
const CASES: [(Save, bool); 4] = [(Save::Put, false), (Save::Put, true), (Save::Edit, false), (Save::Edit, true)];

/// Returns whether it is stored as a delta or a tail, and the text.
fn save(cluster: &mut Cluster, node: usize, how: Save) -> (bool, Bytes) {
    let write = match how {
        Save::Put => cluster.save_draft("k", None),
        Save::Edit => {
            let (item, text) = read(cluster, node);
            cluster.edit("k", item.version, &text, 100).0
        }
    };
    version(cluster.call(node, Request::Write(write)));
    let (item, text) = read(cluster, node);
    (item.keeps_earlier(), text)
}

#[test]
fn saves_stay_small_while_a_member_lags_or_is_down_and_need_no_check_once_it_has_caught_up() {
    for (how, is_down) in CASES {
        tell(Shape::default(), |cluster| {
            let [leader, follower, behind] = members(cluster, "k");
            cluster.script.orders = Some(Vec::new());
            hold_back(cluster, behind, is_down);
            begin_draft(cluster, leader);
            for node in [leader, follower, leader, follower] {
                assert!(save(cluster, node, how).0, "{how:?} was stored whole");
            }
            let checks = count_checks(cluster, |_, _| false);
            cluster.start(behind);
            cluster.sleep(secs(5));
            assert!(save(cluster, leader, how).0);
            assert_eq!(checks.get(), 0);
        });
    }
}

#[test]
fn in_format_7_no_member_is_asked_for_a_check_and_such_saves_are_whole() {
    let mut shape = Shape::default();
    shape.settings.release.newest_format = Format::SEVENTH;
    tell(shape, |cluster| {
        let ([leader, follower, away], checks) = (members(cluster, "k"), count_checks(cluster, |_, _| false));
        cluster.kill(away);
        begin_draft(cluster, leader);
        assert!(!save(cluster, follower, Save::Put).0 && !save(cluster, leader, Save::Edit).0);
        assert_eq!(checks.get(), 0);
    });
}

/// The damage comes after the first check, and the caches still have the base.
fn save_after_damage(meanwhile: fn(&mut Cluster, [usize; 2])) {
    let mut shape = Shape::default();
    shape.settings.remembered_checks = NonZeroUsize::MIN;
    for ((how, is_down), harms_leader) in CASES.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        tell(shape.clone(), |cluster| {
            let [leader, follower, away] = members(cluster, "k");
            // So that the leader has no reason to check any base but the new one.
            cluster.sleep(secs(1));
            hold_back(cluster, away, is_down);
            let base = begin_draft(cluster, leader);
            assert!(save(cluster, leader, how).0);
            meanwhile(cluster, [leader, follower]);
            let [damaged, intact] = if harms_leader { [leader, follower] } else { [follower, leader] };
            cluster.sleep(secs(1));
            assert!(cluster.machines[damaged].media().damage_value(&mut cluster.dice, &base) > 0);
            let (_, text) = save(cluster, intact, how);
            [damaged, intact].into_iter().for_each(|node| cluster.kill(node));
            cluster.script.censor = None;
            [damaged, away].into_iter().for_each(|node| cluster.start(node));
            time_to_write(cluster, away, "other");
            assert!(read(cluster, away).1 == text);
        });
    }
}

#[test]
fn a_later_save_on_a_base_that_has_been_damaged_since_its_check_is_served_without_the_intact_copy() {
    save_after_damage(|_, _| {});
}

#[test]
fn a_save_on_a_checked_and_damaged_base_is_served_though_the_lead_has_changed_hands() {
    save_after_damage(|cluster, [leader, follower]| {
        cluster.stop(leader);
        cluster.sleep(secs(5));
        cluster.start(leader);
        time_to_write(cluster, follower, "other");
    });
}

#[test]
fn a_save_on_a_checked_and_damaged_base_is_served_though_both_checkers_have_restarted() {
    save_after_damage(|cluster, nodes| {
        nodes.into_iter().for_each(|node| cluster.kill(node));
        nodes.into_iter().for_each(|node| cluster.start(node));
        time_to_write(cluster, nodes[0], "other");
    });
}

#[test]
fn a_save_on_a_checked_and_damaged_base_is_served_though_another_check_has_taken_its_place_in_memory() {
    save_after_damage(|cluster, [leader, _]| {
        for new_bytes in [Some(SIZE_BYTES), None] {
            let write = cluster.save_draft("l", new_bytes);
            version(cluster.call(leader, Request::Write(write)));
        }
    });
}

#[test]
fn after_a_failover_a_save_on_a_base_that_all_have_needs_no_check() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        begin_draft(cluster, leader);
        assert!(save(cluster, leader, Save::Put).0);
        cluster.sleep(secs(1));
        cluster.kill(leader);
        time_to_write(cluster, follower, "other");
        cluster.sleep(secs(1));
        let checks = count_checks(cluster, |_, _| false);
        assert!(save(cluster, follower, Save::Put).0);
        assert_eq!(checks.get(), 0);
    });
}

#[test]
fn a_large_batch_of_edits_applies_beside_a_dead_node() {
    let mut shape = Shape::default();
    shape.conditions.delay = oncekv_sim::ms(20)..oncekv_sim::ms(21);
    tell(shape, |cluster| {
        let [leader, _, dead] = members(cluster, "k");
        cluster.script.orders = Some(Vec::new());
        cluster.kill(dead);
        time_to_write(cluster, leader, "k");
        let mut operations = Vec::new();
        for name in (0..300).map(|number| format!("front-{number}")) {
            let write = cluster.save_draft(&name, Some(4000));
            let text = write.change.body().unwrap().bytes().clone();
            let saved = version(cluster.call(leader, Request::Write(write)));
            let edit = cluster.edit(&name, saved, &text, 20).0;
            operations.push(cluster.batched(edit));
        }
        crate::batches::applied(cluster.call(leader, crate::batches::batch(operations)));
    });
}
