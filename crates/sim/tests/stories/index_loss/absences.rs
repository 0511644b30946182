//! What was deleted or destroyed stays so when `recover` merges copies, if any of them can tell. Node 2 lags.

use super::{items, load, lose_and_merge_on, receipts::have_the_commit_noted, uncached};
use crate::{
    members, time_to_write, version,
    versions::{erase, history},
};
use oncekv_service::{Request, Response, Setback, Setbacks};
use oncekv_sim::{Cluster, Load, secs};
use oncekv_storage::disk::LostSpan;
use oncekv_types::{Condition, Keep, Key, Outcome, Version, VersionId, Write};

/// The story gets a key, and the node to merge on. `tell` would object to the older values that some are left with.
fn with_each_merger(keeps_versions: bool, story: impl Fn(&mut Cluster, &str, usize)) {
    for merger in 0..3 {
        let mut shape = uncached();
        (shape.settings.repair_after, shape.settings.keep_changes) = (secs(600), secs(100));
        let cluster = &mut Cluster::new(merger as u64, shape);
        cluster.wait_until_healthy();
        load(cluster);
        if keeps_versions {
            cluster.keep_versions(&[("", Keep::default())]);
        }
        story(cluster, &format!("{}/draft", Load::key(1)), merger);
        cluster.wait_until_healthy();
        cluster.eventually("not verified", Cluster::verify);
        cluster.audit();
    }
}

fn save_thrice_and_lose_n2(cluster: &mut Cluster, key: &str) -> [Version; 3] {
    let saves = [(); 3].map(|()| version(cluster.put(0, key, 9000)));
    cluster.sleep(secs(40));
    cluster.kill(2);
    time_to_write(cluster, 0, "third");
    saves
}

/// Node 1 keeps the key's rows.
fn merge_beside_intact_rows(cluster: &mut Cluster, merger: usize) {
    cluster.sleep(secs(40));
    assert_eq!(lose_and_merge_on(cluster, merger, [items(0..8), items(8..16), items(16..24)]), [Response::Done]);
}

/// Only node 2 does.
fn merge_beside_lost_rows(cluster: &mut Cluster, merger: usize) -> Vec<Response> {
    cluster.sleep(secs(40));
    lose_and_merge_on(cluster, merger, [items(0..8), items(0..8), items(16..24)])
}

fn naming(key: &str, setback: Setback) -> [Response; 1] {
    [Response::Setbacks(Setbacks { keys: vec![(Key::user(key).unwrap(), setback)], more: 0 })]
}

fn listed(cluster: &mut Cluster, key: &str) -> Vec<Version> {
    cluster.wait_until_healthy();
    history(cluster, key).into_iter().map(|(version, _)| version).collect()
}

#[test]
fn a_key_stays_deleted_if_only_its_tombstone_is_left() {
    with_each_merger(false, |cluster, key, merger| {
        save_thrice_and_lose_n2(cluster, key);
        cluster.delete(0, key).unwrap();
        assert_eq!(merge_beside_lost_rows(cluster, merger), [Response::Done]);
        assert_eq!(cluster.get(0, key), Ok(Response::Absent));
    });
}

#[test]
fn a_key_stays_deleted_though_its_tombstone_has_expired() {
    with_each_merger(false, |cluster, key, merger| {
        save_thrice_and_lose_n2(cluster, key);
        cluster.delete(0, key).unwrap();
        cluster.sleep(secs(300));
        merge_beside_intact_rows(cluster, merger);
        assert_eq!(cluster.get(0, key), Ok(Response::Absent));
    });
}

/// Node 0 replays the delete on the key's earlier row, for which its condition holds.
#[test]
fn the_tombstone_of_a_wrong_guess_takes_no_value_away() {
    with_each_merger(false, |cluster, key, merger| {
        let first = version(cluster.put(0, key, 100));
        cluster.sleep(secs(40));
        let earlier = cluster.image(0);
        let last = version(cluster.put(0, key, 100));
        cluster.sleep(secs(40));
        let delete = Write { condition: Condition::version(first), ..cluster.write(key, None) };
        cluster.call(0, Request::Write(delete)).unwrap();
        have_the_commit_noted(cluster);
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.machines[0].media().revert_rows(items(0..8), &earlier);
        let answers = lose_and_merge_on(cluster, merger, [items(24..32), items(8..16), items(16..24)]);
        assert_eq!(version(cluster.get(0, key)), last);
        assert_eq!(answers, naming(key, Setback::Older), "the guess has left no tombstone");
    });
}

#[test]
fn a_row_that_an_earlier_salvage_lost_is_not_taken_for_deleted() {
    with_each_merger(false, |cluster, key, merger| {
        let last = version(cluster.put(0, key, 9000));
        cluster.sleep(secs(40));
        super::lose_a_third_each(cluster, 24);
        lose_and_merge_on(cluster, merger, [items(24..30), items(30..36), items(36..42)]);
        assert_eq!(version(cluster.get(0, key)), last);
    });
}

#[test]
fn a_destroyed_version_stays_destroyed() {
    for destroyed in [0, 2] {
        with_each_merger(true, |cluster, key, merger| {
            let mut saves = Vec::from(save_thrice_and_lose_n2(cluster, key));
            erase(cluster, key, saves.remove(destroyed)).unwrap();
            merge_beside_intact_rows(cluster, merger);
            assert_eq!(listed(cluster, key), saves);
        });
    }
}

#[test]
fn a_deleted_value_is_listed_only_below_its_marker() {
    with_each_merger(true, |cluster, key, merger| {
        let [first, second, third] = save_thrice_and_lose_n2(cluster, key);
        let Ok(Response::Written(Outcome::Marked { id: VersionId::Named(marker) })) = cluster.delete(0, key) else {
            panic!("it has left no marker")
        };
        cluster.sleep(secs(40));
        let answers = lose_and_merge_on(cluster, merger, [only_the_item(key), only_the_item(key), items(16..24)]);
        assert_eq!(answers, [Response::Done]);
        assert_eq!(listed(cluster, key), [first, second, third, marker]);
    });
}

/// The row of the key's current value, without its history.
fn only_the_item(key: &str) -> LostSpan {
    let row = [b"k", Key::user(key).unwrap().raw()].concat();
    LostSpan { end: [&row[..], &[0]].concat().into(), start: row.into() }
}

#[test]
fn a_value_that_is_current_in_one_copy_and_kept_in_another_is_listed_once_and_named() {
    with_each_merger(true, |cluster, key, merger| {
        let saves = save_thrice_and_lose_n2(cluster, key);
        version(cluster.put(0, key, 9000));
        cluster.sleep(secs(40));
        let answers = lose_and_merge_on(cluster, merger, [only_the_item(key), only_the_item(key), items(16..24)]);
        assert_eq!(listed(cluster, key), saves);
        assert_eq!(answers, naming(key, Setback::Older));
    });
}

/// Only the leader has applied the second put, and it loses the key's history.
#[test]
fn a_version_whose_row_is_lost_is_kept_again_from_a_copy_in_which_it_is_current() {
    with_each_merger(true, |cluster, key, merger| {
        let [leader, followers @ ..] = members(cluster, key);
        let first = version(cluster.put(leader, key, 9000));
        cluster.sleep(secs(40));
        let second = version(cluster.put(leader, key, 9000));
        followers.into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(40));
        let (history, row) = (Key::user(key).unwrap().history(), |key: Key| [b"k", key.raw()].concat().into());
        let mut lost = [items(8..16), items(16..24), items(24..32)];
        lost[leader] = LostSpan { start: row(history.start), end: row(history.end) };
        assert_eq!(lose_and_merge_on(cluster, merger, lost), [Response::Done]);
        assert_eq!(listed(cluster, key), [first, second]);
    });
}

#[test]
fn a_deleted_value_is_kept_from_a_copy_in_which_it_is_current_though_its_marker_is_lost() {
    with_each_merger(true, |cluster, key, merger| {
        let saves = save_thrice_and_lose_n2(cluster, key);
        cluster.delete(0, key).unwrap();
        assert_eq!(merge_beside_lost_rows(cluster, merger), naming(key, Setback::LostVersion));
        assert_eq!((listed(cluster, key), cluster.get(0, key)), (saves.into(), Ok(Response::Absent)));
    });
}

/// The rows of these of the key's versions, counted from the newest.
fn kept_rows(cluster: &mut Cluster, key: &str, [newest, oldest]: [usize; 2]) -> LostSpan {
    let key = Key::user(key).unwrap();
    let listed = cluster.scan_versions(0, key.with_history()).unwrap();
    let row = |key: Key| [b"k", key.raw()].concat().into();
    LostSpan { start: row(listed[newest].1.position(&key)), end: row(listed[oldest].1.position(&key).successor()) }
}

#[test]
fn a_value_that_is_current_in_a_copy_that_is_behind_is_kept_below_the_versions_that_are_left() {
    for later_puts in [0, 3] {
        with_each_merger(true, |cluster, key, merger| {
            save_thrice_and_lose_n2(cluster, key);
            (0..later_puts).for_each(|_| _ = version(cluster.put(0, key, 9000)));
            if later_puts == 0 {
                cluster.delete(0, key).unwrap();
            }
            cluster.sleep(secs(40));
            let (before, lost) = (history(cluster, key), kept_rows(cluster, key, [later_puts.max(1); 2]));
            assert_eq!(lose_and_merge_on(cluster, merger, [lost.clone(), lost, items(16..24)]), [Response::Done]);
            cluster.wait_until_healthy();
            assert!(history(cluster, key) == before);
        });
    }
}

#[test]
fn a_value_of_a_copy_that_is_behind_does_not_stay_above_newer_versions() {
    with_each_merger(true, |cluster, key, merger| {
        let [first, second, third] = save_thrice_and_lose_n2(cluster, key);
        let [fourth, fifth, _] = [(); 3].map(|()| version(cluster.put(0, key, 9000)));
        cluster.sleep(secs(40));
        let answers = lose_and_merge_on(cluster, merger, [only_the_item(key), only_the_item(key), items(16..24)]);
        assert_eq!(listed(cluster, key), [first, second, third, fourth, fifth]);
        assert_eq!((answers, version(cluster.get(0, key))), (naming(key, Setback::Older).into(), fifth));
    });
}

#[test]
fn a_key_stays_deleted_if_only_its_marker_is_left() {
    with_each_merger(true, |cluster, key, merger| {
        save_thrice_and_lose_n2(cluster, key);
        cluster.delete(0, key).unwrap();
        cluster.sleep(secs(300));
        let before = history(cluster, key);
        lose_and_merge_on(cluster, merger, [only_the_item(key), only_the_item(key), items(16..24)]);
        cluster.wait_until_healthy();
        assert_eq!(cluster.get(0, key), Ok(Response::Absent));
        assert!(history(cluster, key) == before);
    });
}
