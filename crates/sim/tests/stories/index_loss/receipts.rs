//! Repeated writes, after `recover` has merged copies that each lack some receipts.

use super::{KEYS, items, load, lose_a_third_each, lose_and_merge_on_n0, recover, ruin, uncached};
use crate::{tell, time_to_write, version};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Condition, Error, Health, Outcome, Request, Response, Write};

fn keyed(write: Write) -> Request {
    Request::Write(Write { idempotency_key: Some("once".into()), ..write })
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
fn have_the_commit_noted(cluster: &mut Cluster) {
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
        });
    }
}

#[test]
fn nor_a_repeated_put_that_a_restart_has_replayed_without_its_receipt() {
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
            cluster.wait_until_healthy();
            cluster.kill(0);
            time_to_write(cluster, 1, "other");
            assert_eq!(cluster.call(1, put), Err(Error::Unavailable));
            assert_eq!(version(cluster.get(1, "k")), later);
            cluster.start(0);
            cluster.sleep(cluster.shape.settings.receipt_life);
            let new = keyed(cluster.write("new", Some(100)));
            version(cluster.call(1, new));
        });
    }
}

/// A known issue: see `journal/bugs/healthy-while-repeats-are-refused.md`.
#[test]
#[should_panic(expected = "the status hides it")]
fn the_status_shows_that_a_merged_range_refuses_keyed_writes() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        lose_and_merge_on_n0(cluster, [all_receipts(), all_receipts(), all_receipts()]);
        cluster.sleep(secs(30));
        let put = keyed(cluster.write("k", Some(100)));
        assert_eq!(cluster.call(0, put), Err(Error::Unavailable));
        assert_ne!(cluster.status(0).unwrap().health, Health::Healthy, "the status hides it");
    });
}

/// A known issue. The repeat is in the logs already, and no copy can tell it from a first attempt.
#[test]
#[should_panic(expected = "it has applied twice")]
fn a_repeat_from_just_before_every_copy_lost_its_receipt_does_not_apply() {
    tell(uncached(), |cluster| {
        load(cluster);
        let put = keyed(cluster.write("k", Some(100)));
        version(cluster.call(0, put.clone()));
        let later = version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(40));
        cluster.call(0, put).unwrap();
        lose_and_merge_on_n0(cluster, [all_receipts(), all_receipts(), all_receipts()]);
        assert_eq!(version(cluster.get(0, "k")), later, "it has applied twice");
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
