//! Repeated writes, after `recover` has merged copies that each lack some receipts.

use super::{KEYS, items, load, lose_a_third_each, lose_and_merge_on, lose_and_merge_on_n0, recover, ruin, uncached};
use crate::{members, members_of, route, tell, time_to_write, version};
use oncekv_replication::{Command, Proposal};
use oncekv_service::{Answer, Health, Order, Request, Response, Setback, Setbacks};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Condition, DeleteSpan, Error, Key, Limit, Outcome, ReceiptOptions, Space, Span, Version, Write};
use oncekv_wire::{Body, GroupMessage, Message};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

const LOST: Error = Error::Overloaded(Limit::LostOutcomes);

fn keyed(write: Write) -> Request {
    Request::Write(Write { idempotency_key: Some("once".into()), ..write })
}

/// The leader's clock may be a little slow.
fn await_end_of_caveat(cluster: &mut Cluster) {
    cluster.sleep(cluster.shape.settings.receipt_life + secs(15));
}

fn all_receipts() -> LostSpan {
    LostSpan { start: "r".into(), end: "s".into() }
}

#[test]
fn a_merge_keeps_the_receipts_that_only_other_copies_have() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        let before = cluster.image(2);
        let write = keyed(cluster.write("k", Some(9000)));
        let first = version(cluster.call(0, write.clone()));
        let second = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(3));
        (0..2).for_each(|node| cluster.stop(node));
        cluster.sleep(secs(5));
        cluster.swap_disk(2, Some(before));
        lose_a_third_each(cluster, KEYS);
        for mut rescue in cluster.preview_recovery().unwrap() {
            rescue.node = "n2".into();
            cluster.call(0, rescue.request()).unwrap();
        }
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.call(0, write)), first);
        assert_eq!(version(cluster.get(0, "k")), second);
    });
}

#[test]
fn a_conditional_write_that_was_replayed_beside_lost_rows_keeps_its_receipt() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        load(cluster);
        let key = format!("{}/log", Load::key(0));
        let write = keyed(Write { condition: Condition::absent(), ..cluster.write(&key, Some(3000)) });
        let first = version(cluster.call(0, write.clone()));
        let span = items(0..1);
        ruin(cluster, 0, LostSpan { start: [&span.start[..], b"!"].concat().into(), ..span });
        cluster.sleep(secs(5));
        recover(cluster);
        assert_eq!(version(cluster.call(0, write)), first);
    });
}

/// A restart then replays the last entry, where it would otherwise leave it to the recovery. No block may die meanwhile,
/// as that brings on a checkpoint.
pub fn have_the_commit_noted(cluster: &mut Cluster) {
    for key in ["one", "other"] {
        cluster.sleep(ms(50));
        version(cluster.put(0, key, 100));
    }
}

/// Node 0 loses the key's row, and so takes it to be absent.
#[test]
fn a_wrong_guess_gives_way_to_the_refusal_that_another_copy_has() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        let key = Load::key(1);
        let (before, write) = (version(cluster.get(0, &key)), cluster.write(&key, Some(100)));
        let write = keyed(Write { condition: Condition::absent(), ..write });
        let refusal = cluster.call(0, write.clone());
        have_the_commit_noted(cluster);
        lose_and_merge_on_n0(cluster, [items(0..8), items(8..16), items(16..24)]);
        assert_eq!(version(cluster.get(0, &key)), before);
        cluster.delete(0, &key).unwrap();
        assert_eq!(cluster.call(0, write), refusal);
    });
}

/// The replay dates the put as a new key's. The other copy has dated it after the key's earlier value.
#[test]
fn a_right_guess_with_another_date_does_not_give_way_to_a_lagging_copy() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 55_000);
        cluster.sleep(secs(1));
        let key = Load::key(1);
        version(cluster.put(0, &key, 100));
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
        cluster.sleep(secs(40));
        cluster.kill(2);
        time_to_write(cluster, 0, "third");
        let condition = Condition::version(version(cluster.put(0, &key, 100)));
        let write = keyed(Write { condition, ..cluster.write(&key, Some(100)) });
        let last = version(cluster.call(0, write));
        have_the_commit_noted(cluster);
        let answers = lose_and_merge_on(cluster, 0, [items(0..8), items(8..16), items(16..24)]);
        assert_eq!(version(cluster.get(0, &key)), last);
        assert_eq!(answers, [Response::Done]);
    });
}

/// Node 2 misses the write, and the others lose its row. `tell` would find the older value that is left.
#[test]
fn a_merge_names_a_key_whose_last_put_has_left_only_its_receipt() {
    for merger in 0..3 {
        let cluster = &mut Cluster::new(merger as u64, uncached());
        cluster.wait_until_healthy();
        load(cluster);
        cluster.kill(2);
        time_to_write(cluster, 0, "third");
        let key = Load::key(1);
        let write = keyed(cluster.write(&key, Some(100)));
        cluster.call(0, write).unwrap();
        have_the_commit_noted(cluster);
        cluster.sleep(secs(40));
        let answers = lose_and_merge_on(cluster, merger, [items(0..8), items(0..8), items(16..24)]);
        let keys = vec![(Key::user(&key).unwrap(), Setback::Older)];
        assert_eq!(answers, [Response::Setbacks(Setbacks { keys, more: 0 })]);
        version(cluster.get(0, &key));
    }
}

#[test]
fn a_merge_does_not_apply_a_repeated_delete_whose_receipt_only_others_have() {
    for is_replayed in [false, true] {
        tell(uncached(), |cluster| {
            load(cluster);
            let delete = keyed(cluster.write("k", None));
            cluster.call(0, delete.clone()).unwrap();
            let later = version(cluster.put(0, "k", 9000));
            cluster.sleep(secs(3));
            cluster.eventually("not verified", Cluster::verify);
            cluster.sleep(secs(40));
            cluster.call(0, delete).unwrap();
            cluster.sleep(ms(50));
            if is_replayed {
                have_the_commit_noted(cluster);
            }
            lose_and_merge_on_n0(cluster, [all_receipts(), items(8..16), items(16..24)]);
            assert_eq!(version(cluster.get(0, "k")), later);
            await_end_of_caveat(cluster);
        });
    }
}

#[test]
fn a_merge_does_not_apply_a_repeated_put_that_a_restart_has_replayed_without_its_receipt() {
    tell(uncached(), |cluster| {
        load(cluster);
        let put = keyed(cluster.write("k", Some(100)));
        let first = version(cluster.call(0, put.clone()));
        let later = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
        cluster.sleep(secs(40));
        cluster.call(0, put.clone()).unwrap();
        have_the_commit_noted(cluster);
        lose_and_merge_on_n0(cluster, [all_receipts(), items(8..16), items(16..24)]);
        assert_eq!(version(cluster.get(0, "k")), later);
        assert_eq!(version(cluster.call(0, put)), first);
        await_end_of_caveat(cluster);
    });
}

/// Node 0 may instead have been away, and have lost other rows.
#[test]
fn a_write_that_may_repeat_one_whose_receipt_every_copy_has_lost_is_refused_until_that_would_have_expired() {
    for was_away in [false, true] {
        let mut shape = uncached();
        shape.settings.repair_after = secs(600);
        tell(shape, |cluster| {
            load(cluster);
            if was_away {
                cluster.kill(0);
                time_to_write(cluster, 1, "other");
            }
            let put = keyed(cluster.write("k", Some(100)));
            version(cluster.call(1, put.clone()));
            let later = version(cluster.put(1, "k", 9000));
            cluster.sleep(secs(40));
            let own = if was_away { items(0..8) } else { all_receipts() };
            lose_and_merge_on_n0(cluster, [own, all_receipts(), all_receipts()]);
            cluster.sleep(secs(30));
            cluster.kill(0);
            time_to_write(cluster, 1, "other");
            assert_eq!(cluster.call(1, put), Err(LOST));
            assert_eq!(version(cluster.get(1, "k")), later);
            cluster.start(0);
            await_end_of_caveat(cluster);
            let new = keyed(cluster.write("new", Some(100)));
            version(cluster.call(1, new));
        });
    }
}

/// Returns a keyed put that has been applied, and then overwritten with this version. Both are in the indexes.
fn put_and_overwrite(cluster: &mut Cluster, key: &str) -> (Request, Version) {
    let put = keyed(cluster.write(key, Some(100)));
    version(cluster.call(0, put.clone()));
    let later = version(cluster.put(0, key, 9000));
    cluster.sleep(secs(40));
    (put, later)
}

fn lose_all_receipts_and_merge(cluster: &mut Cluster) {
    lose_and_merge_on_n0(cluster, [all_receipts(), all_receipts(), all_receipts()]);
}

#[test]
fn the_status_shows_that_a_merged_range_refuses_keyed_writes() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        lose_all_receipts_and_merge(cluster);
        cluster.sleep(secs(30));
        let put = keyed(cluster.write("k", Some(100)));
        assert_eq!(cluster.call(0, put.clone()), Err(LOST));
        let status = cluster.status(0).unwrap();
        assert_ne!(status.health, Health::Healthy, "the status hides it");
        assert!(status.ranges_with_lost_outcomes() > 0);
        await_end_of_caveat(cluster);
        assert_eq!(cluster.status(0).unwrap().health, Health::Healthy);
        version(cluster.call(0, put));
    });
}

#[test]
fn a_late_write_is_refused_for_as_long_as_a_long_receipt_would_have_lasted() {
    tell(uncached(), |cluster| {
        load(cluster);
        let with = |options: ReceiptOptions, write| keyed(Write { options: Some(options.into()), ..write });
        let put = cluster.write("k", Some(100));
        version(cluster.call(0, with(ReceiptOptions { lasts_long: true, ..Default::default() }, put.clone())));
        let later = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(40));
        lose_all_receipts_and_merge(cluster);
        let late = |write| with(ReceiptOptions { is_late: true, ..Default::default() }, write);
        for name in ["first", "second"] {
            await_end_of_caveat(cluster);
            assert_eq!(cluster.call(0, late(put.clone())), Err(LOST), "it has applied twice");
            let timely = keyed(cluster.write(name, Some(100)));
            version(cluster.call(0, timely));
        }
        assert_eq!(version(cluster.get(0, "k")), later);
        await_end_of_caveat(cluster);
        let new = late(cluster.write("new", Some(100)));
        version(cluster.call(0, new));
    });
}

#[test]
fn clocks_that_jump_ahead_do_not_end_that_refusal() {
    tell(uncached(), |cluster| {
        load(cluster);
        let (put, _) = put_and_overwrite(cluster, "k");
        lose_all_receipts_and_merge(cluster);
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 3_600_000);
        cluster.sleep(secs(30));
        assert_eq!(cluster.call(0, put), Err(LOST), "it has applied twice");
        await_end_of_caveat(cluster);
    });
}

#[test]
fn the_older_caveat_of_a_neighbour_does_not_end_a_refusal_for_lost_outcomes() {
    let receipts = |start: &str, end: &str| {
        let row = |name| [b"r", Key::user(name).unwrap().raw()].concat().into();
        [(); 3].map(|()| LostSpan { start: row(start), end: row(end) })
    };
    let range_of = |cluster: &mut Cluster, name: &str| route(cluster, &Key::user(name).unwrap()).range;
    let mut shape = uncached();
    shape.settings.range_max_keys = KEYS as u64 - 8;
    tell(shape, |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        lose_and_merge_on_n0(cluster, receipts("k", "l"));
        await_end_of_caveat(cluster);

        let low = Load::key(0);
        let (put, _) = put_and_overwrite(cluster, &low);
        lose_and_merge_on_n0(cluster, receipts(&low, &format!("{low}!")));
        cluster.sleep(secs(20));
        let (lower, right) = (range_of(cluster, &low), range_of(cluster, "k"));
        assert!(lower.span.end == right.span.start && lower.voters().count() == 3);
        cluster.script.orders = Some(vec![Order::Merge { range: lower.id, generation: lower.generation, right }]);
        // A node's orders to itself pass no network.
        while let [leader, ..] = members(cluster, &low)
            && members_of(cluster, &Key::default())[0] == leader
        {
            cluster.kill(leader);
            cluster.sleep(secs(3));
            cluster.start(leader);
            cluster.sleep(secs(3));
        }
        cluster.sleep(secs(10));
        assert_eq!(cluster.call(0, put), Err(LOST), "it has applied twice");
        cluster.script.orders = None;
        await_end_of_caveat(cluster);
    });
}

#[test]
fn a_range_that_is_merged_long_after_the_damage_refuses_nothing() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        cluster.nodes().for_each(|node| ruin(cluster, node, all_receipts()));
        cluster.sleep(cluster.shape.settings.receipt_life + secs(30));
        recover(cluster);
        let put = keyed(cluster.write("k", Some(100)));
        version(cluster.call(0, put));
    });
}

fn repeat_just_before_every_copy_loses_its_receipt(shape: Shape) {
    tell(shape, |cluster| {
        load(cluster);
        let (put, later) = put_and_overwrite(cluster, "k");
        cluster.call(0, put).unwrap();
        lose_all_receipts_and_merge(cluster);
        assert_eq!(version(cluster.get(0, "k")), later, "it has applied twice");
        await_end_of_caveat(cluster);
    });
}

#[test]
fn a_repeat_from_just_before_every_copy_lost_its_receipt_does_not_apply() {
    repeat_just_before_every_copy_loses_its_receipt(uncached());
}

/// Sends the request, and repeats it before that can commit. A checkpoint could fall between two such entries. Returns the
/// repeat's answer, and the entries that were sent with an idempotency key.
fn repeat_in_flight(cluster: &mut Cluster, request: Request, has_new_leader: bool) -> (Answer, BTreeSet<Version>) {
    let [leader, follower, _] = members(cluster, "k");
    let (logged, holds_back) = (Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(true)));
    let (seen, is_held_back) = (logged.clone(), holds_back.clone());
    let is_keyed = |proposal: &Proposal| match &proposal.command {
        Command::Write(write) => write.idempotency_key.is_some(),
        command => matches!(command, Command::DeleteSpan(_)),
    };
    cluster.script.censor = Some(Box::new(move |_, _, message| {
        let Message::Group(GroupMessage { body, .. }) = message else { return false };
        if let Body::Append { entries, .. } = body {
            let proposals = entries.iter().filter_map(|entry| Proposal::decode(&entry.command));
            seen.borrow_mut().extend(proposals.filter(is_keyed).map(|proposal| proposal.id));
        }
        is_held_back.get() && matches!(body, Body::Appended { .. })
    }));
    cluster.submit(leader, request.clone());
    cluster.sleep(ms(100));
    if has_new_leader {
        cluster.kill(leader);
    }
    let repeat = cluster.submit(follower, request);
    cluster.sleep(ms(if has_new_leader { 1500 } else { 100 }));
    holds_back.set(false);
    (cluster.wait(repeat), logged.take())
}

#[test]
fn a_repeat_stays_out_of_the_log_while_its_first_write_has_yet_to_apply() {
    for has_new_leader in [false, true] {
        tell(Shape::default(), |cluster| {
            let put = keyed(cluster.write("k", Some(100)));
            let (answer, logged) = repeat_in_flight(cluster, put, has_new_leader);
            assert_eq!(logged, BTreeSet::from([version(answer)]));
        });
    }
}

#[test]
fn a_repeated_step_of_a_prefix_delete_stays_out_of_the_log() {
    tell(Shape::default(), |cluster| {
        let span = Span::prefix(Key::new(Space::Internal, "none/"));
        let delete = DeleteSpan { span, idempotency_key: "once".into(), permit: None, expiry: None };
        let (answer, logged) = repeat_in_flight(cluster, Request::DeleteSpan(delete), false);
        assert_eq!((answer.map(drop), logged.len()), (Ok(()), 1));
    });
}

#[test]
fn a_merge_keeps_the_later_of_two_receipts_under_one_name() {
    let mut shape = uncached();
    (shape.settings.receipt_life, shape.settings.repair_after) = (secs(100), secs(600));
    // The history's check takes an idempotency key to be used only once.
    for seed in 0..4 {
        let cluster = &mut Cluster::new(seed, shape.clone());
        cluster.wait_until_healthy();
        load(cluster);
        let put = keyed(cluster.write("k", Some(9000)));
        version(cluster.call(0, put));
        cluster.sleep(secs(40));
        cluster.kill(0);
        cluster.sleep(secs(250));
        let delete = keyed(cluster.write("k", None));
        let deleted = cluster.call(1, delete.clone());
        assert_eq!(deleted, Ok(Response::Written(Outcome::Deleted)));
        let later = version(cluster.put(1, "k", 9000));
        cluster.sleep(secs(40));
        lose_and_merge_on_n0(cluster, [items(0..8), items(8..16), items(16..24)]);
        assert_eq!(cluster.call(0, delete), deleted);
        assert_eq!(version(cluster.get(0, "k")), later);
    }
}
