//! Nor does the date of a value that was undone hold for the one before it. Such runs don't end with the usual checks.

use super::*;
use crate::{
    recover_on_n0_alone,
    reshaping::{LOW, movement, order, range_of, split},
    time_to_write,
};
use oncekv_types::{Action, Batch, BatchOutcome, Change, Epoch, Operation, era};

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

/// Returns the lost value's date.
fn put_all_disks_back(cluster: &mut Cluster) -> u64 {
    let images = Vec::from_iter(cluster.nodes().map(|node| cluster.image(node)));
    version(cluster.put(0, "k", 100));
    let lost = read(cluster, 0);
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    images.into_iter().enumerate().for_each(|(node, image)| drop(cluster.swap_disk(node, Some(image))));
    cluster.sleep(secs(5));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.wait_until_healthy();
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

/// An open bug: see `journal/bugs/date-passes-after-recover.md`.
#[test]
#[should_panic(expected = "a read passes")]
fn a_date_that_a_value_shares_with_one_that_a_rollback_has_undone_does_not_hold() {
    let cluster = &mut put_just_now();
    let kept = second(&read(cluster, 0));
    assert_eq!(put_all_disks_back(cluster), kept);
    assert_fails(cluster, kept);
}
