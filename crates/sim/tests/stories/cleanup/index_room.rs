//! Loads that grow the index, on disks that have no room for that.

use crate::{
    batches::{batch, key},
    fill,
    index_loss::items,
    members, route, tell, version,
};
use oncekv_service::{Answer, Order, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{
    Action, Change, Condition, DeleteSpan, Error, Keep, Key, Limit, Operation, Outcome, PageSize, Scan, Source, Space,
    Span, Version, VersionId, Write,
};
use oncekv_wire::{Message, Op};
use std::time::Duration;

const KIB: u64 = 1 << 10;
const RESERVE_BYTES: u64 = 512 * KIB;
const SMALL_BYTES: u64 = 1536 * KIB;
const ONE_KEY: PageSize = PageSize { entries: 1, values: false, room_bytes: 0 };

fn shape() -> Shape {
    let mut shape = Shape::tiny();
    shape.settings.storage.index_reserve_bytes = RESERVE_BYTES;
    (shape.settings.range_max_bytes, shape.settings.step_keys) = (1 << 30, 20);
    shape
}

/// The node must be down.
fn shrink_disk(cluster: &mut Cluster, node: usize) {
    cluster.machines[node].settings.storage.capacity_bytes = SMALL_BYTES;
    cluster.machines[node].restore_room();
}

fn restart_all(cluster: &mut Cluster) {
    cluster.nodes().for_each(|node| cluster.kill(node));
    cluster.nodes().for_each(|node| cluster.start(node));
}

#[track_caller]
fn assert_room_for_checkpoints(cluster: &Cluster, node: usize) {
    let media = cluster.machines[node].media();
    let free_bytes = media.room_bytes.saturating_sub(media.used_bytes());
    assert!(free_bytes > RESERVE_BYTES / 8, "n{node} has {free_bytes} bytes left");
}

fn keyed_delete(cluster: &mut Cluster, key: &str) -> Answer {
    let write = Write { idempotency_key: Some("once".into()), ..cluster.write(key, None) };
    cluster.call(0, Request::Write(write))
}

fn await_put(cluster: &mut Cluster) {
    cluster.eventually("still full", |cluster| cluster.put(0, "new", 5000).map_err(|error| error.to_string()));
}

/// Returns its node, which is a follower, and how many keys have been stored.
fn fill_a_small_disk(cluster: &mut Cluster, name: fn(usize) -> String) -> (usize, usize) {
    let small = members(cluster, "a")[2];
    cluster.kill(small);
    shrink_disk(cluster, small);
    cluster.start(small);
    cluster.wait_until_healthy();
    let stored = (0..).take_while(|&number| cluster.put(0, &name(number), 20_000).is_ok()).count();
    (small, stored)
}

#[test]
fn a_short_index_takes_no_delete_that_would_keep_a_version_but_takes_erasures() {
    // The check of linearizability has no model of an erasure, and passes over such keys.
    let name = |number| format!("front-{number:03}");
    tell(shape(), |cluster| {
        cluster.keep_versions(&[("front-", Keep::default())]);
        let (small, stored) = fill_a_small_disk(cluster, name);
        let versions = Vec::from_iter((0..stored).map(|number| version(cluster.get(0, &name(number)))));
        // After the first refusal, a merge may still end the shortage.
        let mut is_refused = |number: usize| keyed_delete(cluster, &format!("gone/{number:0900}")).is_err();
        assert!((0..2000).any(|number| is_refused(2 * number) && is_refused(2 * number + 1)));

        let [alone, batched] = [0, 1].map(|number| cluster.write(&name(number), None));
        let span = Span::prefix(key(&name(2)));
        let prefix = DeleteSpan { span, idempotency_key: "d".into(), permit: None, expiry: None };
        for delete in [Request::Write(alone), batch(vec![cluster.batched(batched)])] {
            assert_eq!(cluster.call(0, delete.clone()), Err(Error::Overloaded(Limit::Space)), "{delete:?}");
        }
        cluster.call(0, Request::DeleteSpan(prefix)).unwrap_err();
        assert_eq!([0, 1, 2].map(|number| version(cluster.get(0, &name(number)))), versions[..3]);
        assert_room_for_checkpoints(cluster, small);

        for (number, version) in versions.into_iter().enumerate() {
            let erase = Change::Erase(VersionId::Named(version));
            let answer = cluster.call(0, Request::Write(Write::new(key(&name(number)), erase, Condition::default())));
            assert_eq!(answer, Ok(Response::Written(Outcome::Erased { was_marker: false })));
        }
        await_put(cluster);
    });
}

/// One disk is smaller than the others, so the leader can't go by its own.
#[test]
fn the_receipts_of_deletes_leave_a_full_disk_able_to_delete_and_to_start() {
    tell(shape(), |cluster| {
        let (small, stored) = fill_a_small_disk(cluster, Load::key);

        let absent = |number| format!("gone/{number:0900}");
        let refusal = Err(Error::Overloaded(Limit::Space));
        assert!((0..2000).any(|number| keyed_delete(cluster, &absent(number)) == refusal), "none was put off");
        cluster.sleep(secs(5));
        assert_room_for_checkpoints(cluster, small);

        restart_all(cluster);
        cluster.eventually("no read", |cluster| cluster.get(small, &Load::key(0)).map_err(|error| error.to_string()));
        (0..stored).for_each(|number| _ = keyed_delete(cluster, &Load::key(number)).unwrap());
        await_put(cluster);
    });
}

/// An anonymous receipt shares no prefix with its neighbours, so in a real table it may take more room than the named one.
#[test]
fn a_purge_rewrites_no_receipt_while_an_index_is_short_of_room() {
    tell(shape(), |cluster| {
        let (small, stored) = fill_a_small_disk(cluster, Load::key);
        assert!((0..2000).any(|number| keyed_delete(cluster, &format!("gone/{number:0900}")).is_err()));

        let name = format!("gone/{:0900}", 0);
        let start = cluster.write(&name, None).key;
        let span = Span { end: start.successor(), start };
        assert_eq!(cluster.call(0, Request::DropBases(span.clone())), Err(Error::NoSpace));
        assert_room_for_checkpoints(cluster, small);

        (0..stored).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        await_put(cluster);
        assert!(matches!(cluster.call(0, Request::DropBases(span)), Ok(Response::Step(_))));
    });
}

#[test]
fn a_purge_erases_the_old_name_in_a_receipt_though_a_short_index_has_dropped_the_record_of_its_move() {
    tell(shape(), |cluster| {
        let (from, to) = ("front-inbox/diagnosis", "front-account/note");
        let put = Write { idempotency_key: Some("once".into()), ..Cluster::write_of(from, Some("text".into())) };
        version(cluster.call(0, Request::Write(put)));
        cluster.call(0, batch(vec![Operation::new(key(to), Action::Move(Source::new(key(from))))])).unwrap();
        let (_, stored) = fill_a_small_disk(cluster, Load::key);
        assert!((0..2000).any(|number| keyed_delete(cluster, &format!("gone/{number:0900}")).is_err()));
        cluster.sleep(secs(5));
        (0..stored).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        await_put(cluster);
        assert_eq!(cluster.purge(Some(key("front-account/"))).problems, []);
        assert_eq!(cluster.holders(b"diagnosis"), [0; 0]);
    });
}

/// A real merge takes as much room again as the tables that are kept.
#[test]
fn a_copy_that_waits_for_a_merge_keeps_no_tables_that_were_replaced() {
    let mut shape = shape();
    shape.settings.step_keys = 1000;
    tell(shape, |cluster| {
        cluster.swap_disk(2, None);
        shrink_disk(cluster, 2);
        cluster.sleep(secs(3));
        (0..400).for_each(|number| put_long_row(cluster, number));
        cluster.start(2);
        let mut watched = std::collections::VecDeque::new();
        for _ in 0..100 {
            cluster.sleep(ms(100));
            watched.push_back((cluster.metrics(2).disk.checkpoints_total, cluster.machines[2].media().watch_tables()));
            if let Some((checkpoints, is_kept)) = (watched.len() > 5).then(|| watched.pop_front()).flatten() {
                assert!(watched[0].0 <= checkpoints || !is_kept(), "replaced tables are still kept");
            }
        }
        (0..400).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        await_put(cluster);
    });
}

#[test]
fn a_leader_keeps_no_replaced_tables_for_a_follower_that_died_in_its_copy() {
    tell(splits_by_size(), |cluster| {
        let [leader, _, follower] = members(cluster, "a");
        cluster.script.orders = Some(Vec::new());
        cluster.script.censor =
            Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::ListItems { .. }, .. })));
        let mut watched = Vec::new();
        cluster.swap_disk(follower, None);
        cluster.start(follower);
        for _ in 0..30 {
            cluster.sleep(ms(100));
            watched.push(cluster.machines[leader].media().watch_tables());
        }
        cluster.kill(follower);
        version(cluster.put(leader, "a", 10));
        cluster.sleep(secs(35));
        assert!(watched.iter().any(|is_kept| is_kept()), "the copy had no snapshot");

        cluster.machines[leader].media().replaced_bytes = cluster.shape.settings.storage.capacity_bytes;
        cluster.sleep(secs(3));
        assert!(!watched.iter().any(|is_kept| is_kept()));
        cluster.machines[leader].media().replaced_bytes = 0;
        cluster.script = Default::default();
    });
}

/// The listing takes several times as long as a scan's snapshot would be left.
#[test]
fn a_slow_copy_ends_though_replaced_tables_keep_puts_out() {
    tell(shape(), |cluster| {
        cluster.script.orders = Some(Vec::new());
        fill(cluster, 0, 0..1000, 10);
        let [leader, _, follower] = members(cluster, &Load::key(0));
        cluster.swap_disk(follower, None);
        cluster.sleep(secs(35));
        while cluster.metrics(leader).disk.available_bytes > 0 {
            cluster.machines[leader].media().replaced_bytes += RESERVE_BYTES / 8;
            cluster.sleep(ms(200));
        }
        cluster.conditions(leader, follower).delay = ms(200)..ms(201);
        cluster.start(follower);
        cluster.sleep(secs(40));
        let replicas = cluster.call(follower, Request::Replicas { node: cluster.id(follower) });
        let Ok(Response::Replicas(replicas)) = replicas else { panic!("{replicas:?}") };
        assert!(replicas.iter().any(|it| it.whole && it.tally.keys >= 1000), "{replicas:?}");
        cluster.machines[leader].media().replaced_bytes = 0;
        cluster.script = Default::default();
    });
}

fn put_long_row(cluster: &mut Cluster, number: usize) {
    let mut write = cluster.write(&Load::key(number), Some(1));
    let Change::Put { attributes, .. } = &mut write.change else { panic!("it has a value") };
    attributes.insert("note".into(), "n".repeat(4000));
    cluster.call(0, Request::Write(write)).unwrap();
}

#[test]
fn a_merge_of_copies_is_refused_before_their_rows_fill_the_disk() {
    merge_onto_a_small_disk(500, |cluster| (0..500).for_each(|number| put_long_row(cluster, number)));
}

#[test]
fn a_merge_of_copies_is_refused_before_their_receipts_fill_the_disk() {
    merge_onto_a_small_disk(0, |cluster| {
        (0..2000).for_each(|number| _ = keyed_delete(cluster, &format!("gone/{number:0900}")).unwrap());
    });
}

fn merge_onto_a_small_disk(keys: u64, grow: fn(&mut Cluster)) {
    let mut shape = shape();
    (shape.settings.repair_after, shape.settings.placement.heavy_load_bytes_per_s) = (secs(600), 1 << 40);
    (shape.settings.step_keys, shape.settings.storage.capacity_bytes) = (1000, 16 << 20);
    tell(shape, |cluster| {
        cluster.kill(2);
        shrink_disk(cluster, 2);
        cluster.sleep(secs(3));
        grow(cluster);
        cluster.sleep(secs(40));
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.machines[node].media().lose_rows(items(node..node + 1));
        }
        restart_all(cluster);
        cluster.sleep(secs(10));
        let merge_on_n2 = |cluster: &mut Cluster| {
            let mut rescue = cluster.preview_recovery().unwrap().into_iter().find(|rescue| rescue.merged).unwrap();
            rescue.node = "n2".into();
            cluster.call(0, rescue.request())
        };
        assert_eq!(merge_on_n2(cluster), Err(Error::NoSpace));
        cluster.sleep(secs(5));
        assert_eq!(cluster.coverage.times("disk: job refused for lack of space"), 0);
        assert_room_for_checkpoints(cluster, 2);

        cluster.kill(2);
        cluster.machines[2].settings.storage.capacity_bytes = cluster.shape.settings.storage.capacity_bytes;
        cluster.machines[2].restore_room();
        cluster.start(2);
        cluster.sleep(secs(10));
        assert_eq!(merge_on_n2(cluster), Ok(Response::Done));
        assert_eq!(cluster.wait_until_healthy().keys, keys);
    });
}

/// The keys are all on the small disk already, and their new attributes would fill it.
fn grow_rows_while_away(cluster: &mut Cluster) {
    const KEYS: usize = 500;
    (0..KEYS).for_each(|number| _ = version(cluster.put(0, &Load::key(number), 1)));
    cluster.sleep(secs(3));
    cluster.kill(2);
    shrink_disk(cluster, 2);
    cluster.sleep(secs(3));
    (0..KEYS).for_each(|number| put_long_row(cluster, number));
    cluster.start(2);
    cluster.sleep(secs(20));
    assert_room_for_checkpoints(cluster, 2);

    (0..KEYS).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
    await_put(cluster);
    cluster.wait_until_healthy();
}

#[test]
fn a_copy_of_rows_that_have_grown_stops_short_of_a_full_disk_and_ends_once_they_are_deleted() {
    tell(shape(), grow_rows_while_away);
}

#[test]
fn a_follower_with_no_room_for_the_rows_in_the_log_still_learns_of_the_deletes_behind_them() {
    let mut shape = shape();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (64 << 20, secs(3600));
    tell(shape, grow_rows_while_away);
}

/// Each value lies in the index, and together they would fill the small disk.
fn outgrow_small_disk(cluster: &mut Cluster, small: usize) {
    const KEYS: usize = 1500;
    let via = (small + 1) % 3;
    shrink_disk(cluster, small);
    cluster.sleep(secs(3));
    (0..KEYS).for_each(|number| _ = version(cluster.put(via, &Load::key(number), 1000)));
    cluster.start(small);
    cluster.sleep(secs(20));
    assert_room_for_checkpoints(cluster, small);

    (0..KEYS).for_each(|number| _ = cluster.delete(via, &Load::key(number)).unwrap());
    await_put(cluster);
    cluster.wait_until_healthy();
}

#[test]
fn a_copy_of_small_values_stops_short_of_a_full_disk_and_ends_once_they_are_deleted() {
    tell(shape(), |cluster| {
        cluster.swap_disk(2, None);
        outgrow_small_disk(cluster, 2);
    });
}

#[test]
fn a_follower_that_gets_small_values_from_the_log_stops_short_of_a_full_disk() {
    let mut shape = shape();
    (shape.settings.retained_log_bytes, shape.settings.repair_after) = (64 << 20, secs(3600));
    tell(shape, |cluster| {
        cluster.kill(2);
        outgrow_small_disk(cluster, 2);
    });
}

fn splits_by_size() -> Shape {
    let mut shape = shape();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (64 * KIB, 1 << 40);
    shape
}

/// n2 has no room to copy the first range, and another member is dead. Returns the third, and the versions of some short rows.
fn partial_copy_beside_a_dead_node(cluster: &mut Cluster, dies: usize) -> (usize, Vec<Version>) {
    (0..8).for_each(|number| _ = version(cluster.put(0, &format!("z{number}"), 12_000)));
    cluster.sleep(secs(5));
    assert!(cluster.routes(0).len() > 2);
    cluster.kill(2);
    shrink_disk(cluster, 2);
    cluster.sleep(secs(3));
    (0..500).for_each(|number| put_long_row(cluster, number));
    let written = Vec::from_iter((0..24).map(|number| version(cluster.put(0, &format!("a{number}"), 10))));
    cluster.start(2);
    cluster.sleep(secs(20));
    let whole = members(cluster, &Load::key(0)).into_iter().filter(|&node| node != 2);
    let dead = Vec::from_iter(whole)[dies];
    cluster.kill(dead);
    cluster.sleep(secs(5));
    (1 - dead, written)
}

fn give_room(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.machines[node].settings.storage.capacity_bytes = cluster.shape.settings.storage.capacity_bytes;
    cluster.machines[node].restore_room();
    cluster.start(node);
}

/// The dead node was the leader, or a follower. The scan takes in other ranges, and so needs a cut.
#[test]
fn a_replica_with_no_room_to_catch_up_still_confirms_reads() {
    for dies in [0, 1] {
        tell(splits_by_size(), |cluster| {
            let (whole, written) = partial_copy_beside_a_dead_node(cluster, dies);
            for (round, via) in [whole, 2].repeat(12).into_iter().enumerate() {
                let (key, stored) = (format!("a{round}"), written[round]);
                assert_eq!(cluster.delete(via, &key), Err(Error::Overloaded(Limit::Followers)));
                assert_eq!(version(cluster.get(via, &key)), stored);
                let (scan, page) = (Scan::of(Span::prefix(Key::new(Space::User, ""))), ONE_KEY);
                assert!(matches!(cluster.call(via, Request::Scan { scan, page }), Ok(Response::Page(_))));
            }
            give_room(cluster, 2);
        });
    }
}

/// In the log it would wait for as long as the third stays dead, and a restart would make it block the keys' reads.
#[test]
fn no_prefix_delete_is_proposed_beside_a_dead_node_and_one_with_no_room() {
    tell(splits_by_size(), |cluster| {
        let (whole, written) = partial_copy_beside_a_dead_node(cluster, 0);
        let span = Span::prefix(Key::new(Space::User, "a"));
        let delete = DeleteSpan { span, idempotency_key: "once".into(), permit: None, expiry: None };
        assert!(cluster.call(whole, Request::DeleteSpan(delete)).is_err());
        cluster.sleep(secs(60));
        give_room(cluster, 2);
        cluster.sleep(secs(20));
        assert_eq!(version(cluster.get(whole, "a0")), written[0]);
    });
}

/// After a restart of its leader, a split that waits in the log would block every read of the range.
#[test]
fn no_split_is_proposed_beside_a_dead_node_and_one_with_no_room() {
    for dies in [0, 1] {
        tell(splits_by_size(), |cluster| {
            let (whole, written) = partial_copy_beside_a_dead_node(cluster, dies);
            let range = route(cluster, &Key::new(Space::User, "a0")).range;
            cluster.script.orders =
                Some(vec![Order::Split { range: range.id, generation: range.generation, parts: None }]);
            for _ in 0..240 {
                version(cluster.get(whole, &format!("a{}", cluster.now.as_micros() % 24)));
                cluster.sleep(ms(40));
            }
            cluster.kill(whole);
            cluster.start(whole);
            cluster.sleep(secs(10));
            assert_eq!(version(cluster.get(whole, "a0")), written[0]);
            cluster.script = Default::default();
            give_room(cluster, 2);
        });
    }
}

#[test]
fn no_change_of_members_is_proposed_beside_a_dead_node_and_one_with_no_room() {
    for dies in [0, 1] {
        tell(splits_by_size(), |cluster| {
            let (whole, written) = partial_copy_beside_a_dead_node(cluster, dies);
            cluster.join();
            cluster.sleep(secs(150));
            cluster.kill(whole);
            cluster.start(whole);
            cluster.sleep(secs(10));
            assert_eq!(cluster.get(whole, "a0").map(|found| version(Ok(found))), Ok(written[0]));
            give_room(cluster, 2);
        });
    }
}

#[test]
fn a_replica_with_no_room_to_catch_up_moves_to_a_spare_node_so_that_its_range_outlives_a_death() {
    tell(shape(), |cluster| {
        cluster.kill(2);
        shrink_disk(cluster, 2);
        cluster.sleep(secs(3));
        (0..500).for_each(|number| put_long_row(cluster, number));
        cluster.start(2);
        cluster.sleep(secs(10));
        cluster.join();
        cluster.sleep(secs(30));
        cluster.kill(0);
        cluster.sleep(secs(5));
        cluster.delete(1, &Load::key(0)).unwrap();
    });
}

/// Another program takes all of n2's file system, and deletes then fill its journal.
fn fill_journal(cluster: &mut Cluster, via: usize) {
    cluster.machines[2].media().room_bytes = 0;
    cluster.machines[2].may_fail = true;
    let mut has_stalled = |number| {
        _ = cluster.delete(via, &Load::key(number));
        cluster.metrics(2).disk.stalled
    };
    assert!((0..2000).any(&mut has_stalled));
}

#[track_caller]
fn assert_prompt_reads(cluster: &mut Cluster, via: usize, stored: Version) {
    for _ in 0..40 {
        cluster.sleep(secs(3));
        let began = cluster.now;
        assert_eq!(version(cluster.get(via, "kept")), stored);
        assert!(cluster.now - began < ms(100), "a get took {:?}", cluster.now - began);
    }
}

#[test]
fn a_node_whose_journal_has_filled_helps_to_replace_a_dead_leader_which_then_serves_reads() {
    tell(Shape::default(), |cluster| {
        let stored = version(cluster.put(0, "kept", 5000));
        fill_journal(cluster, 0);
        cluster.sleep(secs(3));
        let [leader, ..] = members(cluster, "kept");
        cluster.kill(leader);
        assert_prompt_reads(cluster, 1 - leader, stored);
    });
}

#[test]
fn a_leader_beside_a_dead_node_goes_on_serving_reads_once_the_third_s_journal_has_filled() {
    tell(Shape::default(), |cluster| {
        let stored = version(cluster.put(0, "kept", 5000));
        cluster.kill(1);
        cluster.sleep(secs(3));
        fill_journal(cluster, 0);
        assert_prompt_reads(cluster, 0, stored);
    });
}

/// A known issue. Only the one whole replica could store it.
#[test]
#[should_panic(expected = "Overloaded(Followers)")]
fn a_replica_with_no_room_to_catch_up_helps_to_commit_a_delete() {
    tell(splits_by_size(), |cluster| {
        let (whole, _) = partial_copy_beside_a_dead_node(cluster, 0);
        cluster.delete(whole, &Load::key(0)).unwrap();
    });
}

#[test]
fn a_copy_of_receipts_stops_short_of_a_full_disk_and_ends_once_they_have_expired() {
    let mut shape = shape();
    shape.settings.receipt_life = secs(60);
    tell(shape, |cluster| {
        cluster.swap_disk(2, None);
        shrink_disk(cluster, 2);
        cluster.sleep(secs(3));
        (0..8000).for_each(|number| _ = keyed_delete(cluster, &format!("gone/{number:0160}")).unwrap());
        cluster.start(2);
        cluster.sleep(secs(10));
        assert_room_for_checkpoints(cluster, 2);
        cluster.sleep(secs(120));
        await_put(cluster);
    });
}

#[test]
fn receipts_expire_on_time_though_their_range_splits_and_merges() {
    const LIFE: Duration = secs(60);
    let mut shape = Shape::tiny();
    shape.settings.receipt_life = LIFE;
    shape.settings.placement.heavy_load_bytes_per_s = 1 << 40;
    tell(shape, |cluster| {
        let index_bytes = |cluster: &Cluster| cluster.metrics(0).disk.index_bytes;
        (0..100).for_each(|number| _ = keyed_delete(cluster, &format!("z/{number:0900}")).unwrap());
        cluster.sleep(LIFE / 3);
        fill(cluster, 0, 0..8, 10_000);
        cluster.sleep(secs(5));
        assert!(cluster.routes(0).len() > 2 && index_bytes(cluster) > 90_000);
        (0..8).for_each(|number| _ = cluster.delete(0, &Load::key(number)).unwrap());
        cluster.sleep(LIFE / 3);
        assert_eq!(cluster.routes(0).len(), 2);
        cluster.sleep(2 * LIFE + secs(10) - cluster.now);
        cluster.verify().unwrap();
        cluster.sleep(secs(1));
        assert!(index_bytes(cluster) < 20_000, "{} bytes are left", index_bytes(cluster));
    });
}
