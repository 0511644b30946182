//! Nor does the date of a value that was undone hold for the one before it. Such runs don't end with the usual checks.

use super::*;
use crate::{
    batches::{applied, batch},
    recover_on_n0_alone,
    reshaping::{HIGH, LOW, movement, order, range_of, split},
    time_to_write,
};
use oncekv_types::{Action, Batch, BatchOutcome, Change, Epoch, Operation, era};
use oncekv_wire::{Op, Reply};
use std::cell::Cell;

fn since(unix_s: u64) -> Condition {
    Condition { unmodified_since_unix_s: Some(unix_s), ..Condition::default() }
}

/// No read, put, delete or batch of `k` passes with this date.
fn assert_fails(cluster: &mut Cluster, unix_s: u64) {
    let item = read(cluster, 0);
    assert!(!item.is_unmodified_since(unix_s), "a read passes for {item:?}");
    let put = cluster.write("k", Some(100));
    for change in [put.change.clone(), Change::Delete, Change::Erase(item.id())] {
        let answer = cluster.call(0, Request::Write(Write::new(put.key.clone(), change, since(unix_s))));
        assert!(matches!(answer, Ok(Response::Written(Outcome::ConditionFailed { .. }))), "{answer:?}");
    }
    let operations = vec![Operation { key: put.key, condition: since(unix_s), action: Action::Delete }];
    let answer = cluster.call(0, Request::Batch(Batch { operations, ..Batch::default() }.into()));
    assert!(matches!(answer, Ok(Response::Batched(BatchOutcome::ConditionFailed { .. }))), "{answer:?}");
}

/// Its own date holds, and so does the present one.
fn assert_others_pass(cluster: &mut Cluster) {
    let item = read(cluster, 0);
    assert!(item.is_unmodified_since(second(&item)));
    cluster.sleep(secs(20));
    let Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) = cluster.put(0, "other", 10) else { panic!() };
    let put = Write { condition: since(modified_unix_ms / 1000), ..cluster.write("k", Some(100)) };
    version(cluster.call(0, Request::Write(put)));
}

fn put_long_ago() -> Cluster {
    let mut cluster = Cluster::new(0, Shape::default());
    cluster.wait_until_healthy();
    version(cluster.put(0, "k", 100));
    cluster.sleep(secs(20));
    version(cluster.put(0, "l", 100));
    cluster.sleep(secs(1));
    cluster
}

/// Returns the lost value's date.
fn lose_a_put(cluster: &mut Cluster) -> u64 {
    cluster.kill(0);
    time_to_write(cluster, 1, "k");
    let lost = read(cluster, 1);
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(0);
    recover_on_n0_alone(cluster);
    assert_ne!(read(cluster, 0).version, lost.version);
    second(&lost)
}

#[test]
fn the_date_of_a_value_that_a_recovery_has_undone_does_not_hold_for_the_one_before() {
    let cluster = &mut put_long_ago();
    let lost = lose_a_put(cluster);
    assert_fails(cluster, lost);
    assert_others_pass(cluster);
}

#[test]
fn the_date_of_an_undone_value_does_not_hold_after_a_merge_with_a_sound_range_and_a_purge() {
    let cluster = &mut put_long_ago();
    split(cluster);
    cluster.join();
    cluster.sleep(secs(5));
    let away = movement(cluster, Some((3, Epoch::default())), Some(2));
    let leaver = cluster.id(2);
    order(cluster, away, |cluster| range_of(cluster, LOW).member(leaver).is_none());
    let lost = lose_a_put(cluster);
    assert_eq!([LOW, "k"].map(|key| era(range_of(cluster, key).generation)), [0, 1]);
    cluster.script.orders = None;
    [1, 2].into_iter().for_each(|node| cluster.take_over(node));
    cluster.eventually("not merged", |cluster| {
        (cluster.wait_until_healthy().ranges == 2).then_some(()).ok_or("there are more ranges".into())
    });
    cluster.sleep(secs(5));
    cluster.purge(None);
    assert_fails(cluster, lost);
}

fn go_back_to(cluster: &mut Cluster, images: Vec<oncekv_sim::Media>) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    images.into_iter().enumerate().for_each(|(node, image)| drop(cluster.swap_disk(node, Some(image))));
    cluster.sleep(secs(5));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
}

/// Returns the lost value's date.
fn put_all_disks_back(cluster: &mut Cluster) -> u64 {
    let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
    version(cluster.put(0, "k", 100));
    let lost = read(cluster, 0);
    go_back_to(cluster, images);
    assert_ne!(read(cluster, 0).version, lost.version);
    second(&lost)
}

#[test]
fn the_date_of_a_value_that_a_rollback_has_undone_does_not_hold_for_the_one_before() {
    let cluster = &mut put_long_ago();
    let lost = put_all_disks_back(cluster);
    assert_fails(cluster, lost);
    assert_others_pass(cluster);
}

/// Puts `k` for the first time, early in a second.
fn put_just_now() -> Cluster {
    let mut cluster = Cluster::new(0, Shape::default());
    cluster.wait_until_healthy();
    let Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) = cluster.put(0, "l", 10) else { panic!() };
    cluster.sleep(ms(2050 - modified_unix_ms % 1000));
    version(cluster.put(0, "k", 100));
    cluster.sleep(ms(200));
    cluster
}

#[test]
fn a_date_that_a_value_shares_with_one_that_a_recovery_has_undone_does_not_hold() {
    let cluster = &mut put_just_now();
    let kept = second(&read(cluster, 0));
    assert_eq!(lose_a_put(cluster), kept);
    assert_fails(cluster, kept);
}

#[test]
fn a_date_that_a_value_shares_with_one_that_a_rollback_has_undone_does_not_hold() {
    let cluster = &mut put_just_now();
    let kept = second(&read(cluster, 0));
    assert_eq!(put_all_disks_back(cluster), kept);
    assert_fails(cluster, kept);
    version(cluster.put(0, "other", 10));
    cluster.sleep(secs(10));
    let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
    go_back_to(cluster, images);
    assert_fails(cluster, kept);
}

#[test]
fn the_last_value_of_an_idle_range_keeps_its_date_through_many_stops_of_all() {
    let cluster = &mut put_just_now();
    for _ in 0..20 {
        cluster.sleep(secs(6));
        let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
        go_back_to(cluster, images);
        version(cluster.put(0, "other", 10));
    }
    assert_others_pass(cluster);
}

/// n0's index has no room to mark all of the last writes.
#[test]
fn a_recovery_with_a_short_index_doubts_the_dates_of_all_its_last_writes() {
    let mut shape = Shape { sizes: vec![1, 4, 4], ..Shape::tiny() };
    let storage = &mut shape.settings.storage;
    (storage.capacity_bytes, storage.memtable_bytes, storage.journal_bytes) = (8 << 20, 16 << 20, 1 << 20);
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    let mut cluster = Cluster::new(0, shape);
    cluster.wait_until_healthy();
    version(cluster.put(0, "k", 100));
    let kept = second(&read(&mut cluster, 0));
    for number in 0..240 {
        let mut write = cluster.write(&format!("front-{number}"), Some(5000));
        let Change::Put { attributes, .. } = &mut write.change else { panic!("it has a value") };
        attributes.insert("note".into(), "n".repeat(8000));
        version(cluster.call(0, Request::Write(write)));
    }
    cluster.sleep(ms(100));
    recover_on_n0_alone(&mut cluster);
    assert_fails(&mut cluster, kept);
}

/// A limit: see "Fast clocks that are set back beside a rollback" in `journal/limits.md`.
#[test]
#[should_panic(expected = "a read passes")]
fn an_undone_date_from_a_leap_that_no_disk_knows_of_does_not_hold_for_the_value_before() {
    let cluster = &mut put_long_ago();
    let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 60_000);
    cluster.sleep(secs(2));
    version(cluster.put(0, "k", 100));
    let lost = second(&read(cluster, 0));
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
    go_back_to(cluster, images);
    cluster.sleep(secs(2));
    assert_fails(cluster, lost);
}

/// The range has no write between the start and the correction of the clocks.
#[test]
fn an_undone_date_that_is_ahead_of_the_clocks_does_not_hold_for_the_value_before() {
    let cluster = &mut put_long_ago();
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 60_000);
    cluster.sleep(secs(2));
    let lost = put_all_disks_back(cluster);
    cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
    cluster.sleep(secs(2));
    assert_fails(cluster, lost);
}

#[test]
fn an_undone_date_that_a_client_gave_ahead_does_not_hold_for_the_value_before() {
    for (ahead_s, is_recovered) in [60, 86_400].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let cluster = &mut put_long_ago();
        let (kept, images) = (read(cluster, 0), Vec::from_iter(cluster.nodes().map(|node| cluster.image(node))));
        let mut put = cluster.write("k", Some(100));
        let Change::Put { modified_unix_ms, .. } = &mut put.change else { unreachable!() };
        *modified_unix_ms = Some(oncekv_types::GivenDate::new(cluster.unix_ms() + 1000 * ahead_s));
        version(cluster.call(0, Request::Write(put)));
        let given = second(&read(cluster, 0));
        // It would inherit a date that is less than 15 minutes ahead.
        version(cluster.put(0, "k", 100));
        let next = second(&read(cluster, 0));
        if is_recovered {
            cluster.nodes().for_each(|node| cluster.cut_power(node));
            cluster.swap_disk(0, images.into_iter().next());
            cluster.start(0);
            recover_on_n0_alone(cluster);
        } else {
            go_back_to(cluster, images);
        }
        assert_eq!(read(cluster, 0).version, kept.version);
        [given, next].into_iter().for_each(|lost| assert_fails(cluster, lost));
    }
}

#[test]
fn an_undone_date_does_not_hold_for_the_value_of_a_batch_that_ends_after_the_rollback() {
    let cluster = &mut put_long_ago();
    split(cluster);
    let home = leaders_apart(cluster)[0];
    let writes = ["000", HIGH].map(|key| cluster.write(key, Some(100)));
    let puts = batch(writes.map(|write| cluster.batched(write)).into());
    let is_prepared = Cell::new(false);
    cluster.script.censor = Some(Box::new(move |_, _, message| {
        is_prepared
            .set(is_prepared.get() || matches!(message, Message::Return { result: Ok(Reply::Prepared(..)), .. }));
        is_prepared.get() && matches!(message, Message::Call { .. })
    }));
    let sent = cluster.submit(home, puts);
    cluster.sleep(ms(100));
    let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
    cluster.script.censor = None;
    let kept = applied(cluster.wait(sent)).version(0);
    cluster.sleep(secs(20));
    let Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) = cluster.put(0, "000", 10) else { panic!() };
    go_back_to(cluster, images);
    let Ok(Response::Found { item, .. }) = cluster.get(0, "000") else { panic!("the batch has committed") };
    assert!(item.version == kept && !item.is_unmodified_since(modified_unix_ms / 1000), "{item:?}");
}

#[test]
fn a_date_that_an_open_batch_shares_with_a_value_that_a_recovery_has_undone_does_not_hold() {
    let cluster = &mut put_long_ago();
    split(cluster);
    let home = leaders_apart(cluster)[0];
    let Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) = cluster.put(0, "l", 10) else { panic!() };
    cluster.sleep(ms(2050 - modified_unix_ms % 1000));
    cluster.script.censor = Some(Box::new(|_, _, message| {
        matches!(message, Message::Call { op: Op::Resolve { .. } | Op::Ruling { .. }, .. })
    }));
    let writes = ["000", HIGH].map(|key| cluster.write(key, Some(100)));
    let puts = batch(writes.map(|write| cluster.batched(write)).into());
    let sent = cluster.submit(home, puts);
    cluster.sleep(ms(100));
    let image = cluster.image(0);
    cluster.script.censor = None;
    let kept = applied(cluster.wait(sent)).version(0);
    let Ok(Response::Written(Outcome::Stored { modified_unix_ms, .. })) = cluster.put(0, "000", 10) else { panic!() };
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.swap_disk(0, Some(image));
    cluster.start(0);
    recover_on_n0_alone(cluster);
    let Ok(Response::Found { item, .. }) = cluster.get(0, "000") else { panic!("the batch has committed") };
    assert_eq!((item.version, second(&item)), (kept, modified_unix_ms / 1000));
    assert!(!item.is_unmodified_since(second(&item)), "a read passes for {item:?}");
}

fn leaders_apart(cluster: &mut Cluster) -> [usize; 2] {
    cluster.eventually("one leader", |cluster| {
        let [home, other] = [HIGH, LOW].map(|key| members(cluster, key)[0]);
        if home == other {
            cluster.kill(home);
            cluster.start(home);
            cluster.wait_until_healthy();
        }
        (home != other).then_some([home, other]).ok_or("it leads both ranges".into())
    })
}
