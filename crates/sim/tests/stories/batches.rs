//! Batches, in one range and across ranges.

mod borrowing;
mod copies;
mod faults;
mod missed;
mod old_keys;
mod saves;
mod stale_halves;

use crate::{fill, members, spoil, tell, version};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{
    Action, Batch, BatchId, BatchOutcome, Condition, DeleteSpan, Error, Key, Operation, Page, PageSize, Scan, Space,
    Span, Write,
};
use oncekv_wire::{Message, Op};

const KEYS: usize = 96;

pub fn key(name: &str) -> Key {
    Key::new(Space::User, name)
}

pub fn batch(operations: Vec<Operation>) -> Request {
    Request::Batch(Batch::new(operations).into())
}

fn keyed(operations: Vec<Operation>, digest: u64) -> Request {
    Request::Batch(Batch { idempotency_key: Some("once".into()), digest, ..Batch::new(operations) }.into())
}

fn put(cluster: &mut Cluster, name: &str, size_bytes: usize) -> Operation {
    let write = cluster.write(name, Some(size_bytes));
    cluster.batched(write)
}

/// A move of the value that `from` has now.
pub fn rename(cluster: &mut Cluster, from: &str, to: &str) -> Operation {
    let via = cluster.any_node();
    let Ok(Response::Found { item, value: Some(value) }) = cluster.get(via, from) else { panic!("{from} is absent") };
    cluster.transfer(Action::Move, &key(from), (item.version, value.bytes()), &key(to))
}

#[track_caller]
pub fn applied(answer: Answer) -> BatchId {
    let Ok(Response::Batched(BatchOutcome::Applied(id))) = answer else { panic!("the batch got {answer:?}") };
    id
}

pub fn saved_bytes(cluster: &Cluster) -> u64 {
    cluster.nodes().map(|node| cluster.metrics(node).disk.saved_bytes_total).sum()
}

/// On six nodes and a dozen ranges or more, which then stay as they are.
fn tell_on_many_ranges(story: impl Fn(&mut Cluster)) {
    tell(Shape { nodes: 6, founders: 6, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..KEYS, 8000);
        cluster.sleep(secs(30));
        cluster.script.orders = Some(Vec::new());
        cluster.sleep(secs(5));
        story(cluster);
        cluster.set_load(None);
        cluster.script = Default::default();
    });
}

/// Two keys with different leaders. The second is the greater, and so the home of a batch of both.
fn far_apart(cluster: &mut Cluster) -> [String; 2] {
    let home = Load::key(KEYS - 1);
    let leader = members(cluster, &home)[0];
    [(0..KEYS).map(Load::key).find(|other| members(cluster, other)[0] != leader).unwrap(), home]
}

#[test]
fn a_batch_in_one_range_takes_one_round_of_syncs_and_writes_each_value_once() {
    tell(Shape { disk_time: ms(20)..ms(21), ..Shape::default() }, |cluster| {
        fill(cluster, 0, 0..4, 9000);
        cluster.sleep(secs(5));
        let operations = Vec::from_iter((0..20).map(|number| put(cluster, &Load::key(number), 9000)));
        let (began, saved_before) = (cluster.now, saved_bytes(cluster));
        let id = applied(cluster.call(0, batch(operations)));
        assert!(cluster.now - began < ms(39), "it took {:?}", cluster.now - began);
        cluster.sleep(secs(1));
        assert_eq!(saved_bytes(cluster) - saved_before, 3 * 20 * 9000);
        assert_eq!(version(cluster.get(1, &Load::key(7))), id.version(7));
    });
}

#[test]
fn a_thousand_moves_in_one_range_write_no_value_whatever_their_forms() {
    tell(Shape::default(), |cluster| {
        for number in 0..1000 {
            let name = format!("old/{number}");
            let writes =
                [cluster.save_draft(&name, Some(6000)), cluster.save_draft(&name, None), cluster.append(&name, 20)];
            writes
                .into_iter()
                .take(1 + number % 3)
                .for_each(|write| _ = version(cluster.call(0, Request::Write(write))));
        }
        let moves = Vec::from_iter((0..1000).map(|it| rename(cluster, &format!("old/{it}"), &format!("new/{it}"))));
        let saved_before = saved_bytes(cluster);
        applied(cluster.call(0, batch(moves)));
        cluster.sleep(secs(1));
        assert_eq!(saved_bytes(cluster), saved_before);
        cluster.nodes().for_each(|node| cluster.cut_power(node));
        cluster.nodes().for_each(|node| cluster.start(node));
        let entries = cluster.eventually("no scan", |cluster| cluster.scan_all(0));
        assert!(entries.len() == 1000 && entries.iter().all(|entry| entry.key().name().starts_with("new/")));
    });
}

#[test]
fn a_batch_whose_keys_fill_several_entries_is_still_atomic() {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    tell(shape, |cluster| {
        let name = |folder, number| format!("{folder}/{number:0900}");
        let puts = Vec::from_iter((0..40).map(|number| put(cluster, &name("a", number), 2000)));
        applied(cluster.call(0, batch(puts)));
        let moves = Vec::from_iter((0..40).map(|number| rename(cluster, &name("a", number), &name("b", number))));
        let sent = cluster.submit(0, batch(moves));
        while cluster.answer(sent).is_none() {
            assert_eq!(cluster.scan_all(1).unwrap().len(), 40);
        }
        applied(cluster.wait(sent));
    });
}

#[test]
fn a_scan_keeps_a_value_that_is_moved_out_of_its_span_and_then_deleted() {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    tell(shape, |cluster| {
        ["a/1", "a/2"].iter().for_each(|name| _ = version(cluster.put(0, name, 9000)));
        let scan = Scan::of(Span::prefix(key("a/")));
        let page = PageSize { entries: 1, values: true, room_bytes: u32::MAX };
        let Ok(Response::Page(Page { cursor: Some(cursor), .. })) = cluster.call(0, Request::Scan { scan, page })
        else {
            panic!("there is no second page")
        };
        let moved = rename(cluster, "a/2", "b/2");
        applied(cluster.call(0, batch(vec![moved])));
        cluster.delete(0, "b/2").unwrap();
        for _ in 0..100 {
            version(cluster.put(0, "c", 9000));
            cluster.sleep(ms(100));
        }
        let second = cluster.call(0, Request::NextPage { cursor, page });
        assert!(matches!(&second, Ok(Response::Page(page)) if page.entries.len() == 1), "{second:?}");
    });
}

#[test]
fn a_follower_that_lacks_a_value_does_not_make_the_majority_for_its_move() {
    let mut shape = Shape::default();
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        let [leader, lacking, away] = members(cluster, "a");
        version(cluster.put(leader, "a", 9000));
        let moved = rename(cluster, "a", "b");
        cluster.sleep(secs(1));
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
        spoil(cluster, leader, "a", &[lacking]);
        cluster.verify().unwrap_err();
        cluster.kill(away);
        let sent = cluster.submit(leader, batch(vec![moved]));
        cluster.sleep(secs(1));
        assert!(!matches!(cluster.answer(sent), Some(Ok(_))));
        cluster.script.censor = None;
    });
}

#[test]
fn a_follower_that_copies_only_the_changes_fetches_no_value_that_has_just_moved() {
    let mut shape = Shape::default();
    shape.settings.retained_log_bytes = 0;
    tell(shape, |cluster| {
        let [leader, away, _] = members(cluster, "z");
        version(cluster.put(leader, "z", 90_000));
        cluster.sleep(secs(5));
        cluster.kill(away);
        let moved = rename(cluster, "z", "a");
        applied(cluster.call(leader, batch(vec![moved])));
        fill(cluster, leader, 0..300, 10);
        cluster.sleep(secs(10));
        cluster.start(away);
        cluster.wait_until_healthy();
        assert!((1..90_000).contains(&cluster.metrics(away).catch_up_bytes_total));
    });
}

#[test]
fn a_failed_condition_in_any_range_changes_nothing_and_a_repeat_gets_the_same_answer() {
    tell_on_many_ranges(|cluster| {
        let [other, home] = far_apart(cluster);
        let [current, at_home] = [&other, &home].map(|name| version(cluster.get(0, name)));
        let operations =
            vec![put(cluster, &home, 3000), Operation { condition: Condition::absent(), ..put(cluster, &other, 3000) }];
        let failed = BatchOutcome::ConditionFailed { operation: 1, is_source: false, current: Some(current) };
        assert_eq!(cluster.call(0, keyed(operations.clone(), 1)), Ok(Response::Batched(failed)));
        cluster.delete(0, &other).unwrap();
        assert_eq!(cluster.call(1, keyed(operations.clone(), 1)), Ok(Response::Batched(failed)));
        assert_eq!(cluster.call(2, keyed(operations, 2)), Ok(Response::Batched(BatchOutcome::IdempotencyMismatch)));
        assert_eq!(version(cluster.get(0, &home)), at_home);
    });
}

#[test]
fn a_guard_that_fails_leaves_no_receipt() {
    tell_on_many_ranges(|cluster| {
        let record = Key::new(Space::Internal, "record");
        let write = |cluster: &mut Cluster, size_bytes| {
            let write = Write { key: record.clone(), ..cluster.write("", size_bytes) };
            cluster.call(0, Request::Write(write)).unwrap();
        };
        write(cluster, Some(20));
        let Request::Batch(mut batch) = keyed(vec![put(cluster, "z", 3000)], 1) else { unreachable!() };
        batch.guards.push((record.clone(), Condition::absent()));
        assert_eq!(cluster.call(0, Request::Batch(batch.clone())), Ok(Response::Batched(BatchOutcome::GuardFailed)));
        write(cluster, None);
        applied(cluster.call(0, Request::Batch(batch)));
    });
}

#[test]
fn batches_that_all_edit_the_same_keys_of_several_ranges_all_succeed() {
    tell_on_many_ranges(|cluster| {
        let names = [0, 30, 60, 90].map(Load::key);
        let sent = Vec::from_iter((0..24).map(|number| {
            let appends = [0, 1, 2].map(|at| cluster.append(&names[(number + at) % 4], 20));
            let operations = appends.map(|append| cluster.batched(append));
            cluster.submit(number % 6, batch(operations.into()))
        }));
        sent.into_iter().for_each(|id| _ = applied(cluster.wait(id)));
    });
}

#[test]
fn a_put_waits_for_one_batch_though_many_queue_for_its_key() {
    tell_on_many_ranges(|cluster| {
        let names = far_apart(cluster);
        // Small, so that all the batches fit the scheduler's memory.
        names.iter().for_each(|name| _ = version(cluster.put(0, name, 100)));
        for number in 0..60 {
            let appends = names.each_ref().map(|name| cluster.append(name, 20));
            let operations = appends.map(|append| cluster.batched(append));
            cluster.submit(number % 6, batch(operations.into()));
        }
        for _ in 0..10 {
            let pause = cluster.dice.spread(ms(1)..ms(20));
            cluster.sleep(pause);
            let began = cluster.now;
            let answer = cluster.put(0, &names[0], 100);
            assert!(answer.is_ok() && cluster.now - began < ms(80), "{answer:?} took {:?}", cluster.now - began);
        }
    });
}

#[test]
fn a_prefix_delete_gets_past_batches_that_always_have_its_key_locked() {
    tell_on_many_ranges(|cluster| {
        let names = far_apart(cluster);
        for number in 0..600 {
            let puts = names.each_ref().map(|name| put(cluster, name, 100));
            cluster.after(ms(5 * number), |cluster| _ = cluster.submit(0, batch(puts.into())));
        }
        cluster.sleep(ms(100));
        let (began, span) = (cluster.now, Span::prefix(key(&names[0])));
        let delete = DeleteSpan { span, idempotency_key: "d".into(), permit: None, expiry: None };
        cluster.call(0, Request::DeleteSpan(delete)).unwrap();
        assert!(cluster.now - began < secs(1), "it took {:?}", cluster.now - began);
        cluster.sleep(secs(5));
    });
}

/// On such disks a batch keeps its lock for over a tick, so each delete that meets one bars the next.
#[test]
fn prefix_deletes_and_batches_that_never_pause_all_succeed() {
    tell_on_many_ranges(|cluster| {
        let names = far_apart(cluster);
        cluster.script.drag = Some(Box::new(|_, _| ms(40)));
        let (end, mut open) = (cluster.now + secs(7), [None; 8]);
        while cluster.now < end {
            for (client, open) in open.iter_mut().enumerate() {
                if let Some(id) = *open {
                    let Some(answer) = cluster.answer(id) else { continue };
                    assert!(answer.is_ok(), "client {client} got {answer:?}");
                }
                let request = if client < 2 {
                    batch(names.each_ref().map(|name| put(cluster, name, 100)).into())
                } else {
                    let (span, idempotency_key) = (Span::prefix(key(&names[0])), format!("{client} {:?}", cluster.now));
                    Request::DeleteSpan(DeleteSpan { span, idempotency_key, permit: None, expiry: None })
                };
                *open = Some(cluster.submit(0, request));
            }
            cluster.sleep(ms(1));
        }
    });
}

#[test]
fn scans_of_all_ranges_succeed_under_a_stream_of_batches() {
    tell_on_many_ranges(|cluster| {
        let (gap, value_bytes) = (ms(2)..ms(10), 8..2000);
        cluster.set_load(Some(Load { gap, keys: 0..KEYS, batch_percent: 100, value_bytes, ..Load::default() }));
        for _ in 0..10 {
            cluster.sleep(ms(100));
            cluster.scan_all(0).unwrap();
        }
    });
}

#[test]
fn a_scan_since_now_gives_no_key_under_a_stream_of_batches() {
    tell_on_many_ranges(|cluster| {
        let (gap, value_bytes) = (ms(2)..ms(10), 8..2000);
        cluster.set_load(Some(Load { gap, keys: 0..KEYS, batch_percent: 100, value_bytes, ..Load::default() }));
        for _ in 0..20 {
            cluster.sleep(ms(20));
            let scan = Scan::of(Span::prefix(key("")));
            let page = PageSize { entries: 100, values: false, room_bytes: u32::MAX };
            let answer = cluster.call(0, Request::ScanChanges { scan, since: Some(oncekv_types::Point::NOW), page });
            assert!(matches!(&answer, Ok(Response::Page(page)) if page.entries.is_empty()), "{answer:?}");
        }
    });
}

#[test]
fn a_full_disk_refuses_a_batch_of_puts_whole_and_takes_moves_and_deletes() {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    tell(shape, |cluster| {
        let count = (0..).find(|&number| cluster.put(0, &Load::key(number), 60_000) == Err(Error::NoSpace)).unwrap();
        let puts = vec![put(cluster, "x", 100), put(cluster, "y", 200_000)];
        assert_eq!(cluster.call(0, batch(puts)), Err(Error::NoSpace));
        assert_eq!(cluster.get(0, "x"), Ok(Response::Absent));
        let moved = rename(cluster, &Load::key(0), "x");
        applied(cluster.call(0, batch(vec![moved])));
        let deletes = (1..count).map(|number| Operation::new(key(&Load::key(number)), Action::Delete));
        applied(cluster.call(0, batch(deletes.collect())));
    });
}

#[test]
fn no_move_takes_a_base_to_a_key_that_a_purge_has_passed() {
    tell(Shape::default(), |cluster| {
        let keeps_earlier = |answer| matches!(answer, Ok(Response::Found { item, .. }) if item.keeps_earlier());
        for new_bytes in [Some(20_000), None] {
            let draft = cluster.save_draft("z", new_bytes);
            version(cluster.call(0, Request::Write(draft)));
        }
        assert!(keeps_earlier(cluster.get(0, "z")));
        cluster.call(0, Request::DropBases(Span { start: key("a"), end: key("m") })).unwrap();
        let moved = rename(cluster, "z", "b");
        applied(cluster.call(0, batch(vec![moved])));
        assert!(!keeps_earlier(cluster.get(0, "b")));
    });
}
