//! Short commands that write long rows, on disks that are nearly full.
//!
//! The check of linearizability passes over keys that begin with `front-`.

use crate::{
    batches::{applied, batch, key},
    tell,
};
use oncekv_service::{Answer, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_types::{
    Action, BucketRules, Change, Condition, DeleteSpan, Error, Expire, History, Keep, Key, Operation, Outcome, Patch,
    PrefixRules, Rule, Source, Span, Versioning, Write,
};
use oncekv_wire::{Body, GroupMessage, Message, Op};

const ROWS: usize = 240;

fn shape() -> Shape {
    let mut shape = Shape::tiny();
    let settings = &mut shape.settings;
    (settings.storage.capacity_bytes, settings.storage.memtable_bytes) = (8 << 20, 16 << 20);
    (settings.storage.journal_bytes, settings.range_max_bytes, settings.step_keys) = (1 << 20, 1 << 30, 100);
    (settings.retained_log_bytes, settings.repair_after, settings.message_bytes) = (64 << 20, secs(3600), 64 << 10);
    (settings.placement.heavy_load_bytes_per_s, settings.waiting_bytes) = (1 << 40, 16 << 20);
    shape
}

fn name(folder: &str, number: usize) -> String {
    format!("front-{folder}/{number:03}")
}

fn put_long_rows(cluster: &mut Cluster) {
    put_long_rows_of(cluster, 1);
}

fn put_long_rows_of(cluster: &mut Cluster, size_bytes: usize) {
    (0..ROWS).for_each(|number| put_long_row(cluster, &name("a", number), size_bytes));
}

fn put_long_row(cluster: &mut Cluster, name: &str, size_bytes: usize) {
    let mut write = cluster.write(name, Some(size_bytes));
    let Change::Put { attributes, .. } = &mut write.change else { panic!("it has a value") };
    attributes.insert("note".into(), "n".repeat(8000));
    cluster.call(0, Request::Write(write)).unwrap();
}

/// Returns how many values that took.
fn fill_disks(cluster: &mut Cluster) -> usize {
    cluster.sleep(secs(35));
    (0..).take_while(|&number| cluster.put(0, &Load::key(number), 30_000).is_ok()).count()
}

fn transfers(how: fn(Source) -> Action, from: &str, to: &str, numbers: std::ops::Range<usize>) -> Request {
    let transfer = |number| Operation::new(key(&name(to, number)), how(Source::new(key(&name(from, number)))));
    batch(numbers.map(transfer).collect())
}

fn all_at_once(cluster: &mut Cluster, requests: impl Iterator<Item = Request>) -> Vec<Answer> {
    let sent = Vec::from_iter(requests.map(|request| cluster.submit(0, request)));
    sent.into_iter().map(|id| cluster.wait(id)).collect()
}

#[track_caller]
fn assert_deletes_make_room(cluster: &mut Cluster, stored: usize) {
    cluster.sleep(secs(10));
    assert_eq!(cluster.coverage.times("disk: job refused for lack of space"), 0);
    (0..stored).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
    cluster.eventually("still full", |cluster| cluster.put(0, "new", 5000).map_err(|error| error.to_string()));
    cluster.wait_until_healthy();
}

#[test]
fn a_prefix_delete_that_keeps_long_rows_leaves_room_for_checkpoints() {
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        put_long_rows(cluster);
        let (stored, mut span) = (fill_disks(cluster), Span::prefix(key("front-")));
        while !span.is_empty() {
            let delete = DeleteSpan { span: span.clone(), idempotency_key: "d".into(), permit: None, expiry: None };
            let answer = cluster.call(0, Request::DeleteSpan(delete));
            let Ok(Response::Step(step)) = answer else { panic!("{answer:?}") };
            span.start = step.next;
        }
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn moves_that_keep_long_rows_leave_room_for_checkpoints() {
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        put_long_rows(cluster);
        let stored = fill_disks(cluster);
        assert_eq!(cluster.call(0, transfers(Action::Move, "a", "b", 0..ROWS)), Err(Error::NoSpace));
        let renames = (0..ROWS).step_by(4).map(|first| transfers(Action::Move, "a", "b", first..first + 4));
        assert!(all_at_once(cluster, renames).iter().any(Result::is_ok));
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn erasures_that_bring_back_long_rows_leave_room_for_checkpoints() {
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        put_long_rows(cluster);
        let erasures = Vec::from_iter((0..ROWS).map(|number| {
            let answer = cluster.delete(0, &name("a", number));
            let Ok(Response::Written(Outcome::Marked { id })) = answer else { panic!("{answer:?}") };
            Request::Write(Write::new(key(&name("a", number)), Change::Erase(id), Condition::default()))
        }));
        let stored = fill_disks(cluster);
        assert!(all_at_once(cluster, erasures.into_iter()).iter().any(Result::is_ok));
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn a_follower_that_has_missed_moves_of_long_rows_leaves_room_for_checkpoints() {
    miss_moves(shape());
}

#[test]
fn a_follower_that_copies_moved_long_rows_leaves_room_for_checkpoints() {
    let mut shape = shape();
    shape.settings.retained_log_bytes = 0;
    miss_moves(shape);
}

/// Each version is kept under a new key before its old row goes.
#[test]
fn a_full_follower_copies_the_versions_that_missed_deletes_have_kept() {
    for size_bytes in [8, 1500] {
        let mut shape = shape();
        shape.settings.retained_log_bytes = 0;
        tell(shape, |cluster| {
            cluster.keep_versions(&[("front-", Keep::default())]);
            let names = Vec::from_iter((0..ROWS / 2).map(|number| format!("{:x<1000}", name("a", number))));
            names.iter().for_each(|name| put_long_row(cluster, name, size_bytes));
            let stored = fill_disks(cluster);
            cluster.kill(2);
            cluster.sleep(secs(3));
            assert!(names.iter().filter(|name| cluster.delete(0, name).is_ok()).count() > 30);
            cluster.start(2);
            cluster.sleep(secs(3));
            cluster.eventually("not verified", Cluster::verify);
            assert_deletes_make_room(cluster, stored);
        });
    }
}

/// The small node is away while the long rows are copied, and during `then`. It has no room to catch up.
fn miss_copies(then: impl FnOnce(&mut Cluster)) -> Cluster {
    miss_copies_in(long_rows_on_a_small_node(shape()), then)
}

fn long_rows_on_a_small_node(shape: Shape) -> Cluster {
    let mut shape = Shape { sizes: vec![4, 4, 1], ..shape };
    shape.settings.retained_log_bytes = 0;
    let mut cluster = Cluster::new(0, shape);
    cluster.wait_until_healthy();
    put_long_rows_of(&mut cluster, 5000);
    cluster.eventually("not verified", Cluster::verify);
    cluster
}

fn miss_copies_in(mut cluster: Cluster, then: impl FnOnce(&mut Cluster)) -> Cluster {
    cluster.kill(2);
    cluster.sleep(secs(35));
    // These come first, and so take any room that the originals give up.
    for to in ["0", "1", "2", "3"] {
        for first in (0..ROWS).step_by(8) {
            applied(cluster.call(0, transfers(Action::Copy, "a", to, first..first + 8)));
        }
    }
    then(&mut cluster);
    cluster.start(2);
    cluster.sleep(secs(20));
    assert!(cluster.metrics(2).replicas_recovering > 0, "it had room");
    cluster
}

fn recover_on_the_small_node(cluster: &mut Cluster) {
    [0, 1].into_iter().for_each(|node| cluster.destroy(node));
    cluster.sleep(secs(15));
    for rescue in cluster.eventually("no preview", Cluster::preview_recovery) {
        cluster.call(2, rescue.request()).unwrap();
    }
    cluster.sleep(secs(10));
    // A value that it has retained gets its name by a put, and so waits for room.
    if cluster.settle_strays(2, &[cluster.id(2)]).is_err() {
        for copy in ["0", "1", "2", "3"].into_iter().flat_map(|copy| (0..ROWS).map(move |number| name(copy, number))) {
            cluster.insist(Request::Write(Cluster::write_of(&copy, None)));
        }
        cluster.eventually("no name", |cluster| cluster.settle_strays(2, &[cluster.id(2)]));
    }
}

#[test]
fn a_follower_with_no_room_for_missed_copies_keeps_their_originals_for_a_recovery() {
    let cluster = &mut miss_copies(|_| {});
    recover_on_the_small_node(cluster);
    (0..ROWS).for_each(|number| _ = crate::version(cluster.get(2, &name("a", number))));
}

fn move_long_rows(cluster: &mut Cluster, count: usize) {
    for first in (0..count).step_by(8) {
        applied(cluster.call(0, transfers(Action::Move, "a", "b", first..first + 8)));
    }
}

fn rotate(cluster: &mut Cluster) {
    move_long_rows(cluster, ROWS);
    (0..ROWS).for_each(|number| _ = cluster.put(0, &name("a", number), 3).unwrap());
}

#[test]
fn a_follower_with_no_room_for_missed_rotations_keeps_their_keys_and_values() {
    let cluster = &mut miss_copies(rotate);
    recover_on_the_small_node(cluster);
    for number in 0..ROWS {
        let has_it = |folder: &&str| matches!(cluster.get(2, &name(folder, number)), Ok(Response::Found { item, .. }) if item.stored_bytes() >= 5000);
        assert!(["a", "b", "0", "1", "2", "3"].iter().any(has_it), "value {number} is under no key");
    }
    (0..ROWS).for_each(|number| _ = crate::version(cluster.get(2, &name("a", number))));
}

#[test]
fn a_follower_with_no_room_for_missed_rotations_catches_up_once_keys_are_deleted() {
    let cluster = &mut miss_copies(rotate);
    for folder in ["0", "1", "2", "3"] {
        (0..ROWS).for_each(|number| _ = cluster.delete(0, &name(folder, number)).unwrap());
    }
    cluster.wait_until_healthy();
    cluster.eventually("not verified", Cluster::verify);
}

#[test]
fn a_follower_with_no_room_for_missed_saves_and_renames_catches_up_once_those_keys_are_deleted() {
    let cluster = &mut miss_copies(|cluster| {
        (0..ROWS).for_each(|number| put_long_row(cluster, &name("a", number), 5000));
        move_long_rows(cluster, ROWS);
    });
    // It has room for the copies of one folder only in place of the originals.
    for folder in ["b", "1", "2", "3"] {
        (0..ROWS).for_each(|number| _ = cluster.delete(0, &name(folder, number)).unwrap());
    }
    cluster.wait_until_healthy();
    cluster.eventually("not verified", Cluster::verify);
}

#[test]
fn a_follower_with_no_room_for_missed_moves_keeps_the_versions_that_they_have_kept() {
    let cluster = &mut miss_copies(|cluster| {
        cluster.keep_versions(&[("front-a/", Keep::default())]);
        move_long_rows(cluster, ROWS / 10);
    });
    recover_on_the_small_node(cluster);
    for number in 0..ROWS / 10 {
        let is_found = |folder| matches!(cluster.get(2, &name(folder, number)), Ok(Response::Found { .. }));
        assert!(["a", "b"].into_iter().any(is_found), "a moved value has neither name");
    }
}

/// Gives each of the first long rows the name that `new_name` makes of its number.
fn rename_long_rows(cluster: &mut Cluster, new_name: fn(usize) -> String) {
    for first in (0..ROWS / 4).step_by(4) {
        let rename =
            |number| Operation::new(key(&new_name(number)), Action::Move(Source::new(key(&name("a", number)))));
        applied(cluster.call(0, batch((first..first + 4).map(rename).collect())));
    }
}

#[track_caller]
fn assert_each_has_a_name_after_a_recovery(cluster: &mut Cluster, new_name: fn(usize) -> String) {
    recover_on_the_small_node(cluster);
    let mut has_value =
        |name: String| matches!(cluster.get(2, &name), Ok(Response::Found { item, .. }) if item.stored_bytes() >= 5000);
    let lost = (0..ROWS / 4).filter(|&number| !has_value(name("a", number)) && !has_value(new_name(number)));
    assert_eq!(Vec::from_iter(lost), [0; 0], "these have neither name");
}

#[test]
fn a_follower_with_no_room_for_missed_renames_to_longer_names_keeps_each_value_under_a_name() {
    let longer = |number| format!("{:x<200}", name("b", number));
    assert_each_has_a_name_after_a_recovery(&mut miss_copies(|cluster| rename_long_rows(cluster, longer)), longer);
}

#[test]
fn a_follower_with_no_room_for_missed_edits_and_renames_keeps_each_value_under_a_name() {
    let new_name = |number| name("b", number);
    let cluster = &mut miss_copies(|cluster| {
        for number in 0..ROWS / 4 {
            let patch = Patch::new([b"end 0 100\n", &[b'e'; 100][..]].concat().into(), Vec::new()).unwrap();
            let append = Write::new(key(&name("a", number)), Change::Patch(patch), Condition::default());
            cluster.call(0, Request::Write(append)).unwrap();
        }
        rename_long_rows(cluster, new_name);
    });
    assert_each_has_a_name_after_a_recovery(cluster, new_name);
}

/// No blob shows that the two keys had one value.
#[test]
fn a_follower_with_no_room_for_missed_saves_and_renames_keeps_each_value_under_a_name() {
    let new_name = |number| name("-", number);
    let cluster = &mut miss_copies(|cluster| {
        for number in 0..ROWS / 4 {
            ["0", "1", "2", "3"].into_iter().for_each(|copy| _ = cluster.delete(0, &name(copy, number)).unwrap());
            put_long_row(cluster, &name("a", number), 5000);
        }
        rename_long_rows(cluster, new_name);
    });
    assert_each_has_a_name_after_a_recovery(cluster, new_name);
}

#[test]
fn a_follower_with_no_room_for_missed_moves_between_ranges_keeps_each_value_under_a_name() {
    let (mut shape, new_name) = (shape(), |number| name("-", number));
    shape.settings.range_max_bytes = 512 << 10;
    let mut cluster = long_rows_on_a_small_node(shape);
    cluster.sleep(secs(20));
    let cluster = &mut miss_copies_in(cluster, |_| {});
    let [from, to] = [name("a", 0), new_name(0)].map(|name| crate::route(cluster, &key(&name)).range.id);
    assert_ne!(from, to);
    cluster.kill(2);
    cluster.sleep(secs(35));
    rename_long_rows(cluster, new_name);
    cluster.start(2);
    cluster.sleep(secs(40));
    assert_each_has_a_name_after_a_recovery(cluster, new_name);
}

/// The new names have rows already, so it has room to give them their items. Their values are not to be had from the others.
#[test]
fn a_follower_with_no_room_keeps_values_that_have_replaced_others_though_their_old_names_are_put_again() {
    let (numbers, mut values) = (|| (0..ROWS / 4).step_by(2), Vec::new());
    let value_of = |cluster: &mut Cluster, via, number| match cluster.get(via, &name("a", number)) {
        Ok(Response::Found { item, .. }) => Some(item.fingerprint),
        _ => None,
    };
    let cluster = &mut miss_copies(|cluster| {
        for number in numbers() {
            values.push(value_of(cluster, 0, number));
            ["0", "1", "2", "3"].into_iter().for_each(|copy| _ = cluster.delete(0, &name(copy, number)).unwrap());
            let [from, to] = [number, number + 1].map(|number| key(&name("a", number)));
            applied(cluster.call(0, batch(vec![Operation::new(to, Action::Move(Source::new(from)))])));
            cluster.put(0, &name("a", number), 3).unwrap();
        }
        let has_rotated = |(key, _): &(Key, _)| key.name().starts_with("front-a/");
        cluster.script.censor = Some(Box::new(
            move |_, _, message| matches!(message, Message::Call { op: Op::Fetch(blobs), .. } if blobs.iter().any(has_rotated)),
        ));
    });
    recover_on_the_small_node(cluster);
    for (number, value) in numbers().zip(values) {
        let left = [number, number + 1].map(|number| value_of(cluster, 2, number));
        assert!(value.is_some() && left.contains(&value), "value {number} has neither name");
    }
}

fn miss_moves(shape: Shape) {
    tell(shape, |cluster| {
        put_long_rows(cluster);
        let stored = fill_disks(cluster);
        cluster.kill(2);
        cluster.sleep(secs(3));
        for first in (0..ROWS).step_by(8) {
            applied(cluster.call(0, transfers(Action::Move, "a", "b", first..first + 8)));
            cluster.sleep(secs(1));
        }
        cluster.start(2);
        assert_deletes_make_room(cluster, stored);
    });
}

/// A clause has some tens of bytes, and makes a row of 8 KiB in the memory of each member.
#[test]
fn batches_that_copy_long_rows_wait_for_the_memory_that_those_will_take() {
    let mut shape = shape();
    shape.settings.storage.capacity_bytes = 1 << 30;
    tell(shape, |cluster| {
        put_long_rows(cluster);
        cluster.script.censor = Some(Box::new(|_, _, message| {
            matches!(message, Message::Group(GroupMessage { body: Body::Append { .. }, .. }))
        }));
        cluster.after(secs(5), |cluster| cluster.script.censor = None);
        let answers = all_at_once(cluster, (0..24).map(|to| transfers(Action::Copy, "a", &format!("b{to}"), 0..ROWS)));
        let refused = answers.iter().filter(|it| **it == Err(Error::Overloaded(oncekv_types::Limit::Memory))).count();
        assert!((6..12).contains(&refused), "{answers:?}");
    });
}

fn put_folder(cluster: &mut Cluster) {
    (0..20).for_each(|number| _ = cluster.put(0, &name("0", number), 100_000).unwrap());
}

#[track_caller]
fn assert_an_empty_disk_holds_it_all(cluster: &mut Cluster, answers: &[Answer]) {
    assert!(answers.iter().any(Result::is_ok) && answers.contains(&Err(Error::NoSpace)), "{answers:?}");
    cluster.swap_disk(2, None);
    cluster.start(2);
    cluster.sleep(secs(3));
    cluster.eventually("not verified", Cluster::verify);
}

/// Returns the names of those with long keys.
fn fill_disks_beside_long_keys(cluster: &mut Cluster) -> Vec<String> {
    put_long_rows(cluster);
    let names = Vec::from_iter((0..ROWS).map(|number| format!("{:x<1000}", name("long", number))));
    names.iter().for_each(|name| _ = cluster.put(0, name, 8).unwrap());
    fill_disks(cluster);
    names
}

#[test]
fn markers_leave_the_room_that_an_empty_disk_needs() {
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        let names = fill_disks_beside_long_keys(cluster);
        let answers = Vec::from_iter(names.iter().map(|name| cluster.delete(0, name)));
        let answers = [answers, vec![cluster.put(0, "new", 30_000)]].concat();
        assert_an_empty_disk_holds_it_all(cluster, &answers);
    });
}

/// A full cluster, whose `front-long/` keys have left no room for one more marker.
fn fill_disks_with_markers(cluster: &mut Cluster, other: PrefixRules) {
    let history = Some(History { every_s: None, for_s: None });
    let lasting = PrefixRules { rule: Some(Rule { history, expire: None }), ..PrefixRules::default() };
    cluster.keep_versions(&[("front-long/", Keep::default())]);
    cluster.sleep(secs(1));
    cluster.set_rules(&[("front-long/", lasting), ("front-0/", other)]);
    for number in 0..20 {
        cluster.put(0, &format!("{:x<1000}", name("0", number)), 50_000).unwrap();
    }
    let names = fill_disks_beside_long_keys(cluster);
    let refused = names.iter().filter(|name| {
        cluster.sleep(secs(1) / 20);
        cluster.delete(0, name) == Err(Error::NoSpace)
    });
    assert!(refused.count() > ROWS / 2);
}

#[test]
fn expiry_frees_a_cluster_that_has_no_room_for_markers() {
    for sizes in [vec![], vec![4, 4, 1], vec![1, 4, 4]] {
        tell(Shape { sizes, ..shape() }, |cluster| {
            let history = Some(History { every_s: None, for_s: Some(10) });
            let expire = Some(Expire::new(90, 0));
            fill_disks_with_markers(
                cluster,
                PrefixRules { rule: Some(Rule { history, expire }), ..PrefixRules::default() },
            );
            cluster.sleep(secs(120));
            cluster.put(0, "new", 500_000).unwrap();
            cluster.delete(0, "new").unwrap();
        });
    }
}

#[test]
fn a_delete_that_destroys_a_null_version_needs_no_room_for_its_marker() {
    tell(shape(), |cluster| {
        let bucket = Some(BucketRules { versioning: Some(Versioning::Suspended), ..BucketRules::default() });
        fill_disks_with_markers(cluster, PrefixRules { bucket, ..PrefixRules::default() });
        (0..20).for_each(|number| _ = cluster.delete(0, &format!("{:x<1000}", name("0", number))).unwrap());
    });
}

#[test]
fn a_full_node_among_larger_ones_takes_some_markers_and_no_more_than_it_holds() {
    for sizes in [[1, 4, 4], [4, 1, 4], [4, 4, 1]] {
        tell(Shape { sizes: sizes.into(), ..shape() }, |cluster| {
            cluster.keep_versions(&[("front-", Keep::default())]);
            let names = fill_disks_beside_long_keys(cluster);
            let answers = Vec::from_iter(names.iter().map(|name| cluster.delete(0, name)));
            assert!(answers[..20].iter().all(Result::is_ok), "{answers:?}");
            assert_an_empty_disk_holds_it_all(cluster, &answers);
        });
    }
}

#[test]
fn markers_go_on_as_a_full_node_among_larger_ones_restarts() {
    tell(Shape { sizes: vec![4, 4, 1], ..shape() }, |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        let names = fill_disks_beside_long_keys(cluster);
        cluster.kill(2);
        cluster.sleep(secs(3));
        names[..4].iter().for_each(|name| _ = cluster.delete(0, name).unwrap());
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
    });
}

#[test]
fn a_burst_of_puts_takes_no_more_than_the_smallest_disk_holds() {
    for sizes in [[1, 4, 4], [4, 1, 4], [4, 4, 1]] {
        let mut shape = Shape { sizes: sizes.into(), ..shape() };
        shape.settings.range_max_bytes = 1 << 20;
        tell(shape, |cluster| {
            (0..100).for_each(|number| _ = cluster.put(0, &name(&number.to_string(), 0), 30_000).unwrap());
            cluster.sleep(secs(20));
            let is_refused = |burst: usize| {
                let put = |number: usize| cluster.write(&name(&number.to_string(), burst), Some(20_000));
                let puts = Vec::from_iter((0..400).map(put).map(Request::Write));
                all_at_once(cluster, puts.into_iter()).contains(&Err(Error::NoSpace))
            };
            assert!((1..5).any(is_refused));
            cluster.eventually("not verified", Cluster::verify);
            (0..100).for_each(|number| _ = cluster.delete(0, &name(&number.to_string(), 0)).unwrap());
        });
    }
}

#[test]
fn copies_that_come_at_once_take_no_more_than_an_empty_disk_holds() {
    tell(shape(), |cluster| {
        put_folder(cluster);
        let answers = all_at_once(cluster, (1..8).map(|to| transfers(Action::Copy, "0", &to.to_string(), 0..20)));
        assert_an_empty_disk_holds_it_all(cluster, &answers);
    });
}

#[test]
fn moves_that_keep_versions_take_no_more_than_an_empty_disk_holds() {
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        put_folder(cluster);
        let rename = |from: usize| transfers(Action::Move, &from.to_string(), &(from + 1).to_string(), 0..20);
        let answers = Vec::from_iter((0..6).map(|from| cluster.call(0, rename(from))));
        assert_an_empty_disk_holds_it_all(cluster, &answers);
    });
}

#[test]
fn a_batch_of_many_entries_that_can_never_fit_is_refused_at_once() {
    tell(shape(), |cluster| {
        put_long_rows(cluster);
        let stored = fill_disks(cluster);
        (stored - 40..stored).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        cluster.sleep(secs(10));
        let (began, copies) = (
            cluster.now,
            (0..ROWS).map(|number| {
                Operation::new(
                    key(&format!("{:x<500}", name("b", number))),
                    Action::Copy(Source::new(key(&name("a", number)))),
                )
            }),
        );
        assert_eq!(cluster.call(0, batch(copies.collect())), Err(Error::NoSpace));
        assert!(cluster.now - began < secs(1) / 10, "it took {:?}", cluster.now - began);
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn long_rows_leave_the_room_that_an_empty_disk_needs_for_shared_values() {
    tell(shape(), |cluster| {
        put_long_rows(cluster);
        put_folder(cluster);
        let copy = |to: usize| transfers(Action::Copy, "0", &to.to_string(), to % 20..to % 20 + 1);
        assert_eq!((1..).find_map(|to| cluster.call(0, copy(to)).err()), Some(Error::NoSpace));
        let copy = |first| transfers(Action::Copy, "a", "b", first..first + 2);
        let answers = Vec::from_iter((0..ROWS).step_by(2).map(|first| cluster.call(0, copy(first))));
        assert_an_empty_disk_holds_it_all(cluster, &answers);
        (1..20).for_each(|to| _ = cluster.delete(0, &name(&to.to_string(), to)).unwrap());
    });
}

#[test]
fn an_empty_disk_that_fetches_the_values_of_long_rows_leaves_room_for_checkpoints() {
    tell(shape(), |cluster| {
        put_long_rows_of(cluster, 1500);
        let stored = fill_disks(cluster);
        cluster.swap_disk(2, None);
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn deleting_the_copies_of_long_rows_leaves_room_for_checkpoints() {
    tell(shape(), |cluster| {
        put_long_rows_of(cluster, 1500);
        for first in (0..200).step_by(4) {
            cluster.insist(transfers(Action::Copy, "a", "b", first..first + 4));
        }
        let stored = fill_disks(cluster);
        let span = Span::prefix(key("front-b/"));
        cluster.insist(Request::DeleteSpan(DeleteSpan {
            span,
            idempotency_key: "d".into(),
            permit: None,
            expiry: None,
        }));
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn a_batch_whose_room_has_gone_with_a_restart_still_unlocks_its_keys() {
    use oncekv_replication::{Command, Proposal};
    tell(shape(), |cluster| {
        put_long_rows(cluster);
        let [leader, others @ ..] = crate::members(cluster, "front-");
        cluster.script.censor = Some(Box::new(|_, _, message| {
            let Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) = message else { return false };
            entries
                .iter()
                .filter_map(|it| Proposal::decode(&it.command))
                .any(|it| matches!(it.command, Command::Resolve(_)))
        }));
        applied(cluster.call(0, transfers(Action::Move, "a", "b", 0..ROWS / 2)));
        for node in cluster.nodes() {
            cluster.kill(node);
            let mut media = cluster.machines[node].media();
            media.room_bytes = media.used_bytes() + if node == leader { 4 << 20 } else { 400 << 10 };
        }
        cluster.script.censor = None;
        others.into_iter().for_each(|node| cluster.start(node));
        (0..ROWS / 2).for_each(|it| _ = cluster.insist(Request::Write(Cluster::write_of(&name("b", it), None))));
    });
}

/// Seed 9509609.
#[test]
fn a_full_node_catches_up_on_moves_that_replace_long_rows_with_markers() {
    let mut shape = shape();
    shape.settings.retained_log_bytes = 0;
    tell(shape, |cluster| {
        put_long_rows(cluster);
        cluster.keep_versions(&[("front-", Keep { is_suspended: true, ..Keep::default() })]);
        let [.., away] = crate::members(cluster, "front-");
        let stored = fill_disks(cluster);
        cluster.sleep(secs(5));
        cluster.kill(away);
        cluster.sleep(secs(5));
        for number in 0..ROWS {
            cluster.insist(transfers(Action::Move, "a", "b", number..number + 1));
        }
        cluster.start(away);
        cluster.eventually("not caught up", Cluster::verify);
        assert_deletes_make_room(cluster, stored);
    });
}

#[test]
fn puts_take_none_of_the_room_of_batches_that_wait_through_a_restart() {
    use crate::reshaping::{order, prepare, range_of};
    const COPIES: usize = 160;
    let mut shape = shape();
    shape.settings.storage.capacity_bytes = 16 << 20;
    tell(shape, |cluster| {
        put_long_rows(cluster);
        let whole = prepare(cluster);
        // They put the middle beyond the keys that are copied.
        (0..60).for_each(|number| put_long_row(cluster, &name("b", number), 9000));
        let halve = oncekv_service::Order::Halve { range: whole.id, generation: whole.generation };
        order(cluster, halve, |cluster| range_of(cluster, "front-z").id != whole.id);
        cluster.wait_until_healthy();
        assert_eq!(range_of(cluster, &name("a", COPIES)).id, whole.id);
        let [leader, other, last] = crate::members(cluster, &name("0", 0));
        crate::elect(cluster, "front-z", other);
        cluster.script.censor = Some(Box::new(|_, _, message| {
            matches!(message, Message::Call { op: Op::Resolve { .. } | Op::Ruling { .. }, .. })
        }));
        for first in (0..COPIES).step_by(8) {
            let copy = |it| Operation::new(key(&name("0", it)), Action::Copy(Source::new(key(&name("a", it)))));
            let home = cluster.batched(Cluster::write_of(&name("z", first), None));
            cluster.sleep(secs(1));
            applied(cluster.call(other, batch((first..first + 8).map(copy).chain([home]).collect())));
        }
        cluster.kill(last);
        cluster.start(last);
        // The others' promises lapse meanwhile.
        cluster.sleep(secs(35));
        let stored = (0..).take_while(|&number| cluster.put(other, &name("x", number), 30_000).is_ok()).count();
        cluster.script.censor = None;
        for name in (0..COPIES).map(|it| name("0", it)) {
            cluster.eventually("still locked", |cluster| cluster.get(leader, &name).map_err(|error| error.to_string()));
        }
        (0..stored).for_each(|number| _ = cluster.insist(Request::Write(Cluster::write_of(&name("x", number), None))));
        cluster.script.orders = None;
    });
}
