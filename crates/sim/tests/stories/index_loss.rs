//! An index that loses more than its parity covers.

use crate::{fill, members, tell, time_to_write, version};
use bytes::Bytes;
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_storage::disk::{Job, LostSpan};
use oncekv_types::{
    Condition, Error, Health, Key, LogIndex, Outcome, Position, Request, Response, Setback, Setbacks, Space, Version,
    Write,
};
use oncekv_wire::{Body, GroupMessage, Message, Op, Reply};
use std::ops::Range;

const KEYS: usize = 48;

/// The rows of these keys' items.
pub fn items(keys: Range<usize>) -> LostSpan {
    let row = |number| [b"k", Key::new(Space::User, &Load::key(number)).raw()].concat().into();
    LostSpan { start: row(keys.start), end: row(keys.end) }
}

/// Writes every key twice, so that the index has a past. A restart makes a checkpoint of each round.
fn load(cluster: &mut Cluster) {
    for _ in 0..2 {
        fill(cluster, 0, 0..KEYS, 9000);
        cluster.sleep(secs(6));
        for node in cluster.nodes() {
            cluster.kill(node);
            cluster.start(node);
        }
        cluster.wait_until_healthy();
    }
    cluster.sleep(secs(10));
}

fn ruin(cluster: &mut Cluster, node: usize, span: LostSpan) {
    cluster.kill(node);
    cluster.machines[node].media().ruin_index(span);
    cluster.start(node);
}

fn recover(cluster: &mut Cluster) {
    cluster.eventually("not recovered", |cluster| {
        for rescue in cluster.preview_recovery()? {
            assert!(rescue.merged, "nothing is kept of {:?}", rescue.range);
            cluster.call(0, rescue.request()).map_err(|error| error.to_string())?;
        }
        cluster.scan_all(0)
    });
}

#[test]
fn only_the_values_whose_rows_were_lost_are_fetched() {
    for (span, most_values) in [(items(8..12), 4), (LostSpan { start: "s".into(), ..LostSpan::all() }, 0)] {
        tell(Shape::default(), |cluster| {
            load(cluster);
            ruin(cluster, 1, span.clone());
            cluster.sleep(secs(5));
            cluster.wait_until_healthy();
            let listed_bytes = 200 * KEYS as u64;
            assert!(cluster.metrics(1).catch_up_bytes_total <= most_values * 9000 + listed_bytes);
        });
    }
}

#[test]
fn one_intact_replica_of_each_range_is_enough() {
    tell(Shape::tiny(), |cluster| {
        load(cluster);
        ruin(cluster, 0, items(0..2));
        ruin(cluster, 1, LostSpan::all());
        ruin(cluster, 2, items(KEYS - 2..KEYS));
        cluster.sleep(secs(5));
        assert_eq!(cluster.wait_until_healthy().keys, KEYS as u64);
    });
}

#[test]
fn a_range_with_every_replica_damaged_serves_nothing_until_its_remains_are_merged() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        (0..3).for_each(|node| ruin(cluster, node, items(node * 16..node * 16 + 16)));
        cluster.sleep(secs(10));
        (0..3).for_each(|node| assert_eq!(cluster.get(node, &Load::key(node * 16)), Err(Error::Unavailable)));
        recover(cluster);
        // The check of the history shows that each has its latest value.
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

/// Once the keys are in the indexes, each of the three nodes loses the rows of another third.
fn lose_a_third_each(cluster: &mut Cluster, keys: usize) {
    cluster.sleep(secs(40));
    let third = keys / 3;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.machines[node].media().lose_rows(items(node * third..(node + 1) * third));
    }
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
}

/// Returns how many keys that took.
fn fill_the_disks(cluster: &mut Cluster) -> usize {
    (0..).take_while(|&number| cluster.put(0, &Load::key(number), 30_000).is_ok()).count()
}

fn small_disks() -> Shape {
    let mut shape = Shape::tiny();
    (shape.settings.range_max_bytes, shape.settings.placement.heavy_load_bytes_per_s) = (1 << 30, 1 << 40);
    shape.settings.storage.capacity_bytes = 2 << 20;
    shape
}

#[test]
fn a_merge_on_a_full_disk_takes_the_room_of_the_values_whose_rows_were_lost() {
    tell(small_disks(), |cluster| {
        let keys = fill_the_disks(cluster);
        lose_a_third_each(cluster, keys);
        recover(cluster);
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_merge_without_room_for_what_the_others_have_is_refused_and_loses_nothing() {
    tell(small_disks(), |cluster| {
        let keys = fill_the_disks(cluster);
        lose_a_third_each(cluster, keys);
        let reserve_bytes = cluster.shape.settings.storage.log_reserve_bytes;
        let restart_with_reserve = |cluster: &mut Cluster, reserve_bytes| {
            for node in cluster.nodes() {
                cluster.kill(node);
                cluster.machines[node].settings.storage.log_reserve_bytes = reserve_bytes;
                cluster.start(node);
            }
            cluster.sleep(secs(10));
        };
        restart_with_reserve(cluster, 8 << 20);
        let rescues = cluster.preview_recovery().unwrap();
        assert_eq!(cluster.call(0, rescues[0].request()), Err(Error::NoSpace));
        restart_with_reserve(cluster, reserve_bytes);
        recover(cluster);
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn so_is_one_on_a_disk_that_is_too_small() {
    let mut shape = small_disks();
    shape.settings.repair_after = secs(600);
    tell(shape, |cluster| {
        // Node 0 misses the puts, and comes back with a disk that can't hold them.
        cluster.kill(0);
        time_to_write(cluster, 1, &Load::key(0));
        let keys = (0..).take_while(|&number| cluster.put(1, &Load::key(number), 30_000).is_ok()).count();
        cluster.machines[0].settings.storage.capacity_bytes /= 2;
        lose_a_third_each(cluster, keys);
        let merge_on_n0 = |cluster: &mut Cluster| {
            let mut rescue = cluster.preview_recovery().unwrap().into_iter().find(|rescue| rescue.merged).unwrap();
            rescue.node = "n0".into();
            cluster.call(0, rescue.request())
        };
        assert_eq!(merge_on_n0(cluster), Err(Error::NoSpace));
        cluster.kill(0);
        cluster.machines[0].settings.storage.capacity_bytes *= 4;
        cluster.start(0);
        cluster.sleep(secs(10));
        assert_eq!(merge_on_n0(cluster), Ok(Response::Done));
        (0..keys).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_merge_is_refused_if_a_member_has_gone_down_since_the_preview() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        lose_a_third_each(cluster, KEYS);
        let rescue = cluster.preview_recovery().unwrap().into_iter().find(|rescue| rescue.merged).unwrap();
        let holder = cluster.number(oncekv_types::NodeId::of(&rescue.node));
        let others = [(holder + 1) % 3, (holder + 2) % 3];
        others.into_iter().for_each(|node| cluster.kill(node));
        cluster.sleep(secs(2));
        assert_eq!(cluster.call(holder, rescue.request()), Err(Error::Unavailable));
        others.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(5));
        recover(cluster);
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_slow_merge_that_is_asked_for_again_keeps_the_later_values() {
    for lagging in 0..3 {
        tell(Shape::default(), |cluster| {
            load(cluster);
            cluster.kill(lagging);
            fill(cluster, (lagging + 1) % 3, 0..KEYS, 200_000);
            lose_a_third_each(cluster, KEYS);
            let rescues = cluster.preview_recovery().unwrap();
            cluster.script.drag = Some(Box::new(|_, job| secs(if matches!(job, Job::Read(_)) { 1 } else { 0 })));
            // As a client does whose request has timed out.
            for _ in 0..20 {
                cluster.submit(0, rescues[0].request());
                cluster.sleep(ms(700));
            }
            cluster.script.drag = None;
            recover(cluster);
            // The check of the history shows that each has its latest value.
            (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
        });
    }
}

#[test]
fn a_merge_applies_the_last_write_behind_a_change_of_members() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        let key = Load::key(KEYS - 1);
        let [leader, follower, away] = members(cluster, &key);
        // The follower takes what follows as if it all came before any of it was committed.
        cluster.script.alter = Some(Box::new(move |to, message| match message {
            _ if to != follower => {}
            Message::Group(GroupMessage { body: Body::Append { commit, .. }, .. }) => *commit = LogIndex(0),
            Message::Group(GroupMessage { body: Body::Heartbeat { commit, .. }, .. }) => *commit = Position::default(),
            _ => {}
        }));
        cluster.kill(away);
        // It is suspended meanwhile, which raises the generation.
        cluster.sleep(secs(60));
        version(cluster.put(leader, &key, 9000));
        cluster.sleep(secs(40));
        let last = version(cluster.put(leader, &key, 9000));
        for (node, lost) in [(leader, 0..8), (follower, 8..16)] {
            cluster.kill(node);
            cluster.machines[node].media().lose_rows(items(lost));
        }
        cluster.script.alter = None;
        [leader, follower].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10));
        for rescue in cluster.preview_recovery_at(leader).unwrap() {
            cluster.call(leader, rescue.request()).unwrap();
        }
        assert_eq!(version(cluster.get(leader, &key)), last);
    });
}

#[test]
fn a_merge_keeps_the_later_value_though_the_clocks_went_back() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        cluster.kill(2);
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = -3_600_000);
        fill(cluster, 0, 0..KEYS, 9000);
        cluster.sleep(secs(3));
        (0..3).for_each(|node| ruin(cluster, node, items(node * 16..node * 16 + 16)));
        cluster.sleep(secs(10));
        recover(cluster);
        // The check of the history shows that each has its latest value.
        (0..KEYS).for_each(|number| _ = version(cluster.get(0, &Load::key(number))));
    });
}

#[test]
fn a_lone_node_serves_the_ranges_that_were_spared_and_keeps_its_last_writes() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        load(cluster);
        let last = version(cluster.put(0, &Load::key(1), 3000));
        // No key is in the span, but the node can't know that.
        let span = items(0..1);
        ruin(cluster, 0, LostSpan { start: [&span.start[..], b"!"].concat().into(), ..span });
        cluster.sleep(secs(5));
        assert_eq!(cluster.get(0, &Load::key(0)), Err(Error::Unavailable));
        assert!(matches!(cluster.get(0, &Load::key(KEYS - 1)), Ok(Response::Found { .. })));
        recover(cluster);
        assert_eq!(version(cluster.get(0, &Load::key(1))), last);
    });
}

#[test]
fn a_lone_node_writes_over_no_value_whose_row_was_lost() {
    tell(Shape { nodes: 1, founders: 1, ..Shape::tiny() }, |cluster| {
        load(cluster);
        let start_of = |cluster: &mut Cluster, number| match cluster.get(0, &Load::key(number)) {
            Ok(Response::Found { value: Some(value), .. }) => value.bytes().slice(..64),
            other => panic!("{other:?}"),
        };
        let values = Vec::from_iter((0..8).map(|number| start_of(cluster, number)));
        let on_disk = |cluster: &Cluster| values.iter().filter(|it| cluster.machines[0].media().holds(it)).count();
        let before = on_disk(cluster);
        assert!(before > 0);
        cluster.kill(0);
        cluster.machines[0].media().lose_rows(items(0..8));
        for _ in 0..3 {
            cluster.start(0);
            cluster.sleep(secs(10));
            fill(cluster, 0, KEYS - 4..KEYS, 9000);
            cluster.sleep(secs(10));
            cluster.kill(0);
        }
        assert_eq!(on_disk(cluster), before);
        cluster.start(0);
        cluster.sleep(secs(5));
        for rescue in cluster.preview_recovery().unwrap() {
            cluster.call(0, rescue.request()).unwrap();
        }
        cluster.wait_until_healthy();
        fill(cluster, 0, 0..8, 9000);
    });
}

#[test]
fn an_entry_that_only_an_incomplete_replica_has_is_handed_to_one_that_can_lead() {
    tell(Shape::default(), |cluster| {
        load(cluster);
        let [leader, holder, other] = members(cluster, "k");
        cluster.isolate(other, Cut::Drop);
        cluster.machines[leader].stalled_until = cluster.now + secs(10);
        let write = cluster.write("k", Some(40_000));
        cluster.submit(leader, Request::Write(write));
        cluster.sleep(ms(100));
        cluster.cut_power(leader);
        cluster.kill(holder);
        cluster.machines[holder].media().ruin_index(items(8..12));
        cluster.machines[holder].media().salvage_index(&mut cluster.dice);
        cluster.end_faults();
        assert!(time_to_write(cluster, other, "later") < secs(10));
        version(cluster.get(other, "k"));
    });
}

/// The three copies each lack other rows, and not those of `k`.
fn lose_other_rows_and_merge(cluster: &mut Cluster) -> Vec<Response> {
    lose_a_third_each(cluster, KEYS);
    let rescues = cluster.preview_recovery().unwrap();
    rescues.iter().map(|rescue| cluster.call(0, rescue.request()).unwrap()).collect()
}

/// Node 2 is down from before `change`, and the other two then find the value's blob damaged.
fn change_and_spoil(cluster: &mut Cluster, change: impl Fn(&mut Cluster, Version, &Bytes) -> Bytes) {
    load(cluster);
    let write = cluster.write("k", Some(50_000));
    let text = write.change.body().unwrap().bytes().clone();
    let first = version(cluster.call(0, Request::Write(write)));
    cluster.sleep(secs(3));
    cluster.eventually("not verified", Cluster::verify);
    cluster.kill(2);
    let blob = change(cluster, first, &text);
    cluster.sleep(secs(3));
    for node in [0, 1] {
        assert!(cluster.machines[node].media().damage_value(&mut cluster.dice, &blob) > 0);
    }
    [0, 1].into_iter().for_each(|node| assert!(cluster.get(node, "k").is_err()));
    // Their checkpoints take in the change, and the damage.
    for node in [0, 1] {
        cluster.stop(node);
        cluster.sleep(secs(5));
    }
}

fn uncached() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.storage.cache_bytes, shape.settings.suspend_after) = (0, secs(600));
    shape
}

#[test]
fn a_merge_joins_the_edits_of_one_copy_to_the_blob_of_another() {
    tell(uncached(), |cluster| {
        change_and_spoil(cluster, |cluster, first, text| {
            let (write, _) = cluster.edit("k", first, text, 100);
            version(cluster.call(0, Request::Write(write)));
            text.clone()
        });
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Done]);
        // The check of the history shows that it has the edit.
        version(cluster.get(0, "k"));
    });
}

#[test]
fn a_merge_names_a_key_whose_last_value_no_copy_can_read() {
    for seed in 0..4 {
        let cluster = &mut Cluster::new(seed, uncached());
        cluster.wait_until_healthy();
        change_and_spoil(cluster, |cluster, _, _| {
            let write = cluster.write("k", Some(50_000));
            let text = write.change.body().unwrap().bytes().clone();
            version(cluster.call(0, Request::Write(write)));
            text
        });
        let keys = vec![(Key::user("k").unwrap(), Setback::Older)];
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Setbacks(Setbacks { keys, more: 0 })]);
        version(cluster.get(0, "k"));
    }
}

#[test]
fn a_merge_names_the_keys_that_it_had_to_order_by_the_time_of_day() {
    tell(uncached(), |cluster| {
        load(cluster);
        version(cluster.put(0, "k", 9000));
        cluster.eventually("not verified", Cluster::verify);
        cluster.kill(2);
        version(cluster.put(0, "k", 9000));
        // As rows that release 0.2.0 wrote.
        cluster.script.alter = Some(Box::new(|_, message| {
            if let Message::Return { result: Ok(Reply::Items { as_of, .. }), .. } = message {
                *as_of = None;
            }
        }));
        let keys = vec![(Key::user("k").unwrap(), Setback::Guessed)];
        assert_eq!(lose_other_rows_and_merge(cluster), [Response::Setbacks(Setbacks { keys, more: 0 })]);
    });
}

/// Whichever copy is merged first, an older value that is intact must not cost the key its edit. That may
/// be in a tail or in a delta.
#[test]
fn a_merge_keeps_its_own_edits_until_it_has_seen_every_copy() {
    let image = |cluster: &mut Cluster, node| {
        cluster.sleep(secs(40));
        cluster.image(node)
    };
    for (oldest, unedited, until_folded) in [(1, 2, false), (2, 1, false), (1, 2, true), (2, 1, true)] {
        tell(uncached(), |cluster| {
            load(cluster);
            version(cluster.put(0, "k", 9000));
            let with_another_blob = image(cluster, oldest);
            let write = cluster.write("k", Some(50_000));
            let text = write.change.body().unwrap().bytes().clone();
            let second = version(cluster.call(0, Request::Write(write)));
            let without_the_edit = image(cluster, unedited);
            let (mut edited, mut edited_text) = (second, text.clone());
            loop {
                let write;
                (write, edited_text) = cluster.edit("k", edited, &edited_text, 100);
                edited = version(cluster.call(0, Request::Write(write)));
                let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it can't be read") };
                if !until_folded || item.tail.is_none() {
                    assert!(item.blobs().any(|blob| blob.version == second), "it has been stored whole");
                    break;
                }
            }
            cluster.sleep(secs(3));
            assert!(cluster.machines[0].media().damage_value(&mut cluster.dice, &text) > 0);
            cluster.script.censor =
                Some(Box::new(|_, _, message| matches!(message, Message::Call { op: Op::Fetch(_), .. })));
            cluster.get(0, "k").ok();
            cluster.stop(0);
            cluster.sleep(secs(5));
            cluster.swap_disk(oldest, Some(with_another_blob));
            cluster.swap_disk(unedited, Some(without_the_edit));
            cluster.script.censor = None;
            assert_eq!(lose_other_rows_and_merge(cluster), [Response::Done]);
            assert_eq!(version(cluster.get(0, "k")), edited);
        });
    }
}

#[test]
fn a_merge_keeps_the_receipts_that_only_other_copies_have() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        let before = cluster.image(2);
        let write = Write { idempotency_key: Some("once".into()), ..cluster.write("k", Some(9000)) };
        let first = version(cluster.call(0, Request::Write(write.clone())));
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
        assert_eq!(version(cluster.call(0, Request::Write(write))), first);
        assert_eq!(version(cluster.get(0, "k")), second);
    });
}

fn keyed(write: Write) -> Request {
    Request::Write(Write { idempotency_key: Some("once".into()), ..write })
}

fn all_receipts() -> LostSpan {
    LostSpan { start: "r".into(), end: "s".into() }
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

fn lose_and_merge_on_n0(cluster: &mut Cluster, losses: [LostSpan; 3]) {
    for (node, lost) in losses.into_iter().enumerate() {
        cluster.kill(node);
        cluster.machines[node].media().lose_rows(lost);
    }
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10));
    for mut rescue in cluster.preview_recovery().unwrap() {
        rescue.node = "n0".into();
        cluster.call(0, rescue.request()).unwrap();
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
fn a_merge_brings_the_date_of_a_deleted_value_that_only_other_copies_have_seen() {
    tell(uncached(), |cluster| {
        load(cluster);
        cluster.sleep(secs(40));
        cluster.kill(0);
        time_to_write(cluster, 1, "other");
        // That is too little to be overruled.
        [1, 2].into_iter().for_each(|node| cluster.machines[node].wall_skew_ms = 55_000);
        cluster.sleep(secs(1));
        version(cluster.put(1, "k", 100));
        let Ok(Response::Found { item, .. }) = cluster.get(1, "k") else { panic!("it is absent") };
        let seen = item.modified_unix_ms / 1000;
        cluster.delete(1, "k").unwrap();
        [1, 2].into_iter().for_each(|node| cluster.stop(node));
        assert!(cluster.run_until(secs(20), |cluster| cluster.machines.iter().all(|machine| !machine.is_up())));
        cluster.machines.iter_mut().for_each(|machine| machine.wall_skew_ms = 0);
        lose_and_merge_on_n0(cluster, [items(0..8), items(8..16), items(16..24)]);
        version(cluster.put(0, "k", 100));
        let Ok(Response::Found { item, .. }) = cluster.get(0, "k") else { panic!("it is absent") };
        assert!(!item.is_unmodified_since(seen), "{seen} {item:?}");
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
