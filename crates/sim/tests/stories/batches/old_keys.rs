//! Nodes that have missed a move, and so have its value under the old key.

use super::{applied, batch, key, rename};
use crate::{fill, members, route, tell, time_to_write, version};
use oncekv_service::{Order, Request, Response};
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::{Action, Error};
use oncekv_wire::{Message, Op, Reply};
use std::{cell::Cell, rc::Rc};

fn hand_over_the_last_copy(is_split: bool) {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, holder, absent] = members(cluster, "!");
        cluster.kill(absent);
        version(cluster.put(leader, "!", 9000));
        cluster.sleep(secs(1));
        let Ok(Response::Found { item, value: Some(value) }) = cluster.get(leader, "!") else { panic!("it is gone") };
        version(cluster.put(leader, "other", 10));
        cluster.kill(holder);
        cluster.start(absent);
        cluster.sleep(secs(20));
        assert!(route(cluster, &key("!")).range.member(cluster.id(holder)).is_none());
        crate::spoil_on_all_members(cluster, "!");

        let moved = cluster.transfer(Action::Move, &key("!"), (item.version, value.bytes()), &key("z"));
        let id = applied(cluster.call(leader, batch(vec![moved])));
        time_to_write(cluster, leader, "other");
        fill(cluster, leader, 0..if is_split { 40 } else { 0 }, 9000);
        cluster.sleep(secs(5));
        assert_eq!(route(cluster, &key("!")).range.span.contains(&key("z")), !is_split);
        assert_eq!(cluster.get(leader, "z"), Err(Error::Unreadable));

        cluster.script.orders = Some(Vec::new());
        cluster.start(holder);
        cluster.sleep(secs(20));
        assert_eq!(version(cluster.get(leader, "z")), id.version(0));
        cluster.script.orders = None;
    });
}

#[test]
fn a_former_member_hands_over_the_last_copy_of_a_value_that_has_been_moved() {
    hand_over_the_last_copy(false);
}

#[test]
fn a_former_member_keeps_the_last_copy_of_a_moved_value_though_a_split_has_parted_its_two_keys() {
    hand_over_the_last_copy(true);
}

fn with_no_log() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.changed_keys_bytes) = (0, 0);
    (shape.settings.repair_after, shape.settings.storage.cache_bytes) = (secs(600), 0);
    shape
}

/// The second member is then down. It has the value's only intact copy, and `has_applied` its entry or not.
fn move_the_last_copy(cluster: &mut Cluster, from: &str, to: &str, has_applied: bool) -> [usize; 3] {
    let [leader, holder, absent] = members(cluster, from);
    cluster.kill(absent);
    let put = cluster.write(from, Some(9000));
    let bytes = put.change.body().unwrap().bytes().clone();
    let written = version(cluster.call(leader, Request::Write(put)));
    if has_applied {
        cluster.sleep(secs(1));
        version(cluster.put(leader, "other", 10));
    }
    cluster.kill(holder);
    assert!(cluster.machines[leader].media().damage_value(&mut cluster.dice, &bytes) > 0);
    cluster.start(absent);
    cluster.sleep(secs(10));
    let moved = cluster.transfer(Action::Move, &key(from), (written, &bytes), &key(to));
    applied(cluster.call(leader, batch(vec![moved])));
    cluster.sleep(secs(10));
    [leader, holder, absent]
}

/// A split has parted the two keys. For a while, the holder gets no listing of the new key's range, or no word of it.
fn keep_a_spare_across_a_split(hears_of_range: bool) {
    let mut shape = with_no_log();
    shape.settings.range_max_bytes = 250_000;
    for (from, to) in [("!", "z"), ("z", "!")] {
        tell(shape.clone(), |cluster| {
            let [leader, holder, _] = move_the_last_copy(cluster, from, to, false);
            fill(cluster, leader, 0..40, 9000);
            cluster.sleep(secs(10));
            cluster.script.orders = Some(Vec::new());
            let late = route(cluster, &key(to)).range;
            assert!(!late.span.contains(&key(from)));
            cluster.script.censor = Some(Box::new(move |sender, receiver, message| match message {
                Message::Call { op: Op::Fetch(_), .. } => receiver == holder,
                Message::Call { op: Op::ListItems { from, .. }, .. } => sender == holder && late.span.contains(from),
                Message::Group(message) => receiver == holder && message.range == late.id && !hears_of_range,
                _ => false,
            }));
            cluster.start(holder);
            cluster.sleep(secs(10));
            cluster.script = Default::default();
            cluster.sleep(secs(20));
            version(cluster.get(leader, to));
        });
    }
}

#[test]
fn a_follower_keeps_the_last_copy_of_a_moved_value_while_it_copies_the_range_of_the_new_key() {
    keep_a_spare_across_a_split(true);
}

#[test]
fn a_follower_keeps_the_last_copy_of_a_moved_value_until_it_hears_from_the_range_of_the_new_key() {
    keep_a_spare_across_a_split(false);
}

#[test]
fn a_former_member_that_never_applied_a_put_keeps_its_last_copy_after_a_move_and_a_split() {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, holder, _] = move_the_last_copy(cluster, "!", "z", false);
        fill(cluster, leader, 0..40, 9000);
        cluster.sleep(secs(5));
        let old = route(cluster, &key("!")).range;
        assert!(old.member(cluster.id(holder)).is_none() && !old.span.contains(&key("z")));
        cluster.script.orders = Some(Vec::new());
        cluster.script.censor =
            Some(Box::new(move |_, to, it| to == holder && matches!(it, Message::Call { op: Op::Fetch(_), .. })));
        cluster.start(holder);
        cluster.sleep(secs(10));
        cluster.script.censor = None;
        cluster.sleep(secs(20));
        version(cluster.get(leader, "z"));
        cluster.script.orders = None;
    });
}

/// The holder was replaced. As it returns, it is added to the range of the old key alone.
fn rejoin_the_old_key_s_range(has_applied: bool) {
    let mut shape = Shape { nodes: 4, ..Shape::tiny() };
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, holder, _] = move_the_last_copy(cluster, "!", "z", has_applied);
        fill(cluster, leader, 0..40, 9000);
        cluster.sleep(secs(5));
        let (old, leaver) = (route(cluster, &key("!")).range, members(cluster, "!")[2]);
        let (add, remove) = (Some((cluster.id(holder), Default::default())), Some(cluster.id(leaver)));
        cluster.script.orders = Some(vec![Order::Move { range: old.id, generation: old.generation, add, remove }]);
        cluster.script.censor =
            Some(Box::new(move |_, to, it| to == holder && matches!(it, Message::Call { op: Op::Fetch(_), .. })));
        cluster.start(holder);
        cluster.sleep(secs(10));
        cluster.script.censor = None;
        cluster.sleep(secs(20));
        version(cluster.get(leader, "z"));
        cluster.script.orders = None;
    });
}

#[test]
fn a_former_member_that_rejoins_only_the_old_key_s_range_keeps_a_moved_value_s_last_spare() {
    rejoin_the_old_key_s_range(false);
}

#[test]
fn a_former_member_that_rejoins_only_the_old_key_s_range_keeps_a_moved_value_s_last_item() {
    rejoin_the_old_key_s_range(true);
}

/// So many other values have no intact copy meanwhile.
fn keep_a_moved_spare(unreadable: usize) {
    tell(with_no_log(), |cluster| {
        let [leader, holder, absent] = move_the_last_copy(cluster, "a", "b", false);
        let others = Vec::from_iter((0..unreadable).map(|number| format!("a{number}")));
        for name in &others {
            let put = cluster.write(name, Some(9000));
            let bytes = put.change.body().unwrap().bytes().clone();
            version(cluster.call(leader, Request::Write(put)));
            for node in [leader, absent] {
                assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, &bytes) > 0);
            }
        }
        // Or the others might get it from its log first.
        cluster.script.censor =
            Some(Box::new(move |_, to, it| to == holder && matches!(it, Message::Call { op: Op::Fetch(_), .. })));
        cluster.start(holder);
        cluster.sleep(secs(10));
        cluster.script.censor = None;
        others.iter().for_each(|name| _ = cluster.delete(leader, name).unwrap());
        cluster.sleep(secs(others.len().min(5) as u64));
        version(cluster.get(leader, "b"));
    });
}

#[test]
fn a_follower_that_never_applied_a_put_keeps_the_last_copy_of_its_value_though_that_has_been_moved() {
    keep_a_moved_spare(0);
}

#[test]
fn a_follower_keeps_the_last_copy_of_a_moved_value_while_it_lacks_hundreds_of_others() {
    keep_a_moved_spare(300);
}

#[test]
fn a_follower_that_has_missed_a_move_is_sent_the_range_s_keys_once_and_no_value() {
    tell(with_no_log(), |cluster| {
        fill(cluster, 0, 0..200, 100);
        version(cluster.put(0, "a", 90_000));
        cluster.sleep(secs(10));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        let (moved, listed) = (rename(cluster, "a", "b"), Rc::new(Cell::new(0)));
        applied(cluster.call(0, batch(vec![moved])));
        cluster.sleep(secs(10));
        let count = listed.clone();
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Return { result: Ok(Reply::Items { items, .. }), .. } = message {
                count.update(|count| count + items.len());
            }
        }));
        cluster.start(2);
        cluster.sleep(secs(10));
        assert!((200..250).contains(&listed.get()), "{listed:?}");
        assert!(cluster.metrics(2).catch_up_bytes_total < 90_000);
    });
}

#[test]
fn a_follower_that_looks_for_moved_values_gives_up_on_a_leader_whose_disk_stalls() {
    let mut shape = with_no_log();
    (shape.settings.range_max_bytes, shape.settings.suspend_after) = (250_000, secs(600));
    tell(shape, |cluster| {
        version(cluster.put(0, "!", 9000));
        cluster.sleep(secs(1));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        let moved = rename(cluster, "!", "z");
        applied(cluster.call(0, batch(vec![moved])));
        fill(cluster, 0, 0..40, 9000);
        cluster.sleep(secs(10));
        let (leader, has_asked) = (members(cluster, "!")[0], Rc::new(Cell::new(false)));
        let note = has_asked.clone();
        cluster.script.orders = Some(Vec::new());
        cluster.script.alter = Some(Box::new(move |_, message| {
            note.update(|has_asked| has_asked || matches!(message, Message::Call { op: Op::ListRemains(_), .. }));
        }));
        cluster.start(2);
        assert!(cluster.run_until(secs(10), |_| has_asked.get()));
        cluster.machines[leader].stalled_until = cluster.now + secs(3600);
        let took = time_to_write(cluster, 1 - leader, "!");
        assert!(took < secs(6), "{took:?}");
        cluster.script = Default::default();
    });
}
