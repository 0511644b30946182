//! Kept versions on their way to other replicas.

use super::{autosave, erase, history, key, tell_keeping_all};
use crate::{fill, recover_on_n0_alone, spoil, time_to_write, version};
use oncekv_service::{Request, Response, Setback, Setbacks};
use oncekv_sim::{Cluster, Shape, secs};
use oncekv_types::VersionId;
use oncekv_wire::{Message, Op};

pub fn with_a_short_log() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (1000, secs(600));
    (shape.settings.step_keys, shape.settings.storage.cache_bytes) = (7, 0);
    shape
}

#[test]
fn a_replaced_disk_fetches_and_stores_each_base_once() {
    tell_keeping_all(with_a_short_log(), |cluster| {
        autosave(cluster, "draft", 150);
        cluster.cut_power(2);
        cluster.swap_disk(2, None);
        cluster.start(2);
        cluster.sleep(secs(3));
        let stored_bytes = cluster.wait_until_healthy().stored_bytes;
        cluster.eventually("not verified", Cluster::verify);
        let fetched_bytes = cluster.metrics(2).catch_up_bytes_total;
        // The listing counts too.
        assert!(
            (stored_bytes..stored_bytes + 150 * 200).contains(&fetched_bytes),
            "{fetched_bytes} for {stored_bytes}"
        );
    });
}

/// The follower has the last intact copy, as the key's current value.
#[test]
fn a_follower_that_catches_up_keeps_the_blob_of_a_value_that_has_been_replaced() {
    for changed_keys_bytes in [0, 1 << 20] {
        let mut shape = with_a_short_log();
        shape.settings.changed_keys_bytes = changed_keys_bytes;
        tell_keeping_all(shape, |cluster| {
            let first = version(cluster.put(0, "k", 9000));
            cluster.sleep(secs(30));
            cluster.kill(2);
            time_to_write(cluster, 0, "other");
            spoil(cluster, 0, "k", &[0, 1]);
            let later = autosave(cluster, "k", 30);
            erase(cluster, "k", later[3].0).unwrap();
            cluster.sleep(secs(10));
            cluster.start(2);
            cluster.sleep(secs(10));
            assert_eq!(
                version(cluster.call(0, Request::Get { key: key("k").at(VersionId::Named(first)), value: true })),
                first
            );
        });
    }
}

#[test]
fn a_follower_that_has_missed_one_save_compares_only_the_new_part_of_the_history() {
    tell_keeping_all(with_a_short_log(), |cluster| {
        autosave(cluster, "draft", 150);
        cluster.sleep(secs(20));
        fill(cluster, 0, 0..20, 8);
        cluster.sleep(secs(1));
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        version(cluster.put(0, "draft", 100));
        fill(cluster, 0, 0..20, 8);
        cluster.sleep(secs(10));
        cluster.start(2);
        cluster.sleep(secs(3));
        cluster.eventually("not verified", Cluster::verify);
        let bytes = cluster.metrics(2).catch_up_bytes_total;
        // The other keys take 6,000 of them, and the whole history would take 25,000 more.
        assert!((1..8000).contains(&bytes), "{bytes}");
    });
}

#[test]
fn a_base_that_is_damaged_on_two_nodes_is_repaired_for_all_its_versions() {
    tell_keeping_all(with_a_short_log(), |cluster| {
        let saves = autosave(cluster, "3", 10);
        cluster.sleep(secs(1));
        for node in [0, 1] {
            assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, &saves[0].1) > 0);
        }
        cluster.eventually("not verified", Cluster::verify);
        cluster.kill(2);
        time_to_write(cluster, 0, "other");
        assert_eq!(history(cluster, "3"), saves);
    });
}

#[test]
fn recover_keeps_the_history_that_its_one_survivor_has() {
    tell_keeping_all(Shape::default(), |cluster| {
        let mut saves = autosave(cluster, "draft", 30);
        cluster.sleep(secs(2));
        recover_on_n0_alone(cluster);
        saves.extend(autosave(cluster, "draft", 3));
        assert_eq!(history(cluster, "draft"), saves);
        (0..2).for_each(|_| _ = cluster.join());
    });
}

#[test]
fn recover_names_a_key_that_has_lost_a_kept_version_and_lists_the_others() {
    tell_keeping_all(with_a_short_log(), |cluster| {
        let first = cluster.write("k", Some(9000));
        let bytes = first.change.body().unwrap().bytes().clone();
        let lost = version(cluster.call(0, Request::Write(first)));
        let left = [(); 2].map(|()| version(cluster.put(0, "k", 9000)));
        cluster.sleep(secs(30));
        assert!(cluster.machines[0].media().damage_value(&mut cluster.dice, &bytes) > 0);
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
        cluster.call(0, Request::Get { key: key("k").at(VersionId::Named(lost)), value: true }).ok();
        let keys = vec![(key("k"), Setback::LostVersion)];
        assert_eq!(recover_on_n0_alone(cluster), [Response::Done, Response::Setbacks(Setbacks { keys, more: 0 })]);
        assert_eq!(Vec::from_iter(history(cluster, "k").into_iter().map(|it| it.0)), left);
        (0..2).for_each(|_| _ = cluster.join());
    });
}
