//! Followers that fall behind the trimmed log.

use crate::{failovers, fill, members, tell, time_to_write, version};
use oncekv_service::{Health, Request, Response};
use oncekv_sim::{Cluster, Cut, Load, Shape, ms, secs};
use oncekv_storage::disk::Job;
use oncekv_types::{Change, DeleteSpan, Key, Space, Span, Write};
use oncekv_wire::{Body, GroupMessage, Message, Reply};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

#[test]
fn a_follower_that_missed_one_percent_is_sent_little_more_than_that() {
    const KEYS: usize = 1000;
    const SIZE_BYTES: usize = 20_000;
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        fill(cluster, leader, 0..KEYS, SIZE_BYTES);
        cluster.sleep(secs(1));
        cluster.kill(follower);
        for _ in 0..100 {
            fill(cluster, leader, 500..500 + KEYS / 100, SIZE_BYTES);
        }
        cluster.delete(leader, &Load::key(7)).unwrap();
        cluster.sleep(secs(10));

        let before = cluster.received_bytes(follower);
        cluster.start(follower);
        cluster.wait_until_healthy();
        let (received, changed) = (cluster.received_bytes(follower) - before, (KEYS / 100 * SIZE_BYTES) as u64);
        let listing = KEYS as u64 * 100;
        assert!((changed..changed * 13 / 10 + listing).contains(&received), "{received} bytes, for {changed} changed");
    });
}

#[test]
fn catch_up_over_a_slow_link_converges_under_load_and_through_crashes_on_both_sides() {
    let mut shape = Shape::default();
    (shape.settings.message_bytes, shape.settings.storage.checkpoint_dead_bytes) = (32 << 10, 256 << 10);
    tell(shape, |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        cluster.kill(follower);
        fill(cluster, leader, 0..400, 10_000);
        cluster.nodes().for_each(|from| cluster.conditions(from, follower).bytes_per_s = 400_000);
        cluster.set_load(Some(Load { keys: 0..400, ..Load::default() }));
        for victim in [leader, follower] {
            cluster.start(follower);
            cluster.sleep(secs(5));
            cluster.kill(victim);
            cluster.start(victim);
        }
        cluster.wait_until_healthy();
        let fetched = cluster.metrics(follower).catch_up_bytes_total;
        assert!(fetched < 400 * 10_000 * 2 / 3, "it started over, and fetched {fetched} bytes");
    });
}

#[test]
fn a_leader_s_disk_stays_bounded_however_long_a_follower_is_away() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        cluster.kill(follower);
        let capacity_bytes = cluster.shape.settings.storage.capacity_bytes as usize;
        for _ in 0..2 * capacity_bytes / (8 << 20) {
            fill(cluster, leader, 0..8, 1 << 20);
        }
    });
}

#[test]
fn a_slow_follower_does_not_slow_its_group() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        cluster.machines[follower].disk_time = ms(300)..ms(900);
        cluster.conditions(leader, follower).bytes_per_s = 200_000;
        let began = cluster.now;
        for number in 0..200 {
            version(cluster.put(leader, &Load::key(number % 10), 200_000));
        }
        assert!(cluster.now - began < secs(5), "it took {:?}", cluster.now - began);
        assert!(time_to_write(cluster, leader, "k") < ms(100));
    });
}

/// A hundred ranges or so, all on the same three nodes.
fn many_ranges() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.range_max_keys, shape.settings.repair_after) = (1, secs(600));
    shape
}

#[test]
fn what_waits_on_a_throttled_link_does_not_grow_with_the_number_of_ranges() {
    const BYTES_PER_S: u64 = 1_000_000;
    let mut shape = many_ranges();
    shape.settings.storage.capacity_bytes = 1 << 30;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..100, 100);
        cluster.sleep(secs(20));
        assert!(cluster.wait_until_healthy().ranges >= 100);
        let (began, before) = (cluster.now, cluster.received_bytes(2));
        [0, 1].into_iter().for_each(|from| cluster.conditions(from, 2).bytes_per_s = BYTES_PER_S);
        for number in 0..100 {
            let [leader, ..] = members(cluster, &Load::key(number));
            version(cluster.put(leader, &Load::key(number), 2 << 20));
            let carried = 2 * BYTES_PER_S * (cluster.now - began).as_millis() as u64 / 1000;
            let waiting = (cluster.received_bytes(2) - before).saturating_sub(carried);
            assert!(waiting < 2 * (6 << 20), "{waiting} bytes wait on two links");
        }
    });
}

#[test]
fn slow_reads_for_a_follower_s_catch_up_hold_up_no_write_and_cause_no_election() {
    let mut shape = many_ranges();
    shape.settings.storage.cache_bytes = 0;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..12, 100);
        cluster.sleep(secs(10));
        cluster.kill(2);
        cluster.sleep(secs(2));
        fill(cluster, 0, 0..12, 2 << 20);
        cluster.script.orders = Some(Vec::new());
        cluster.script.drag = Some(Box::new(|_, job| ms(if matches!(job, Job::Read(_)) { 2000 } else { 0 })));
        cluster.start(2);
        let before = failovers(cluster);
        while cluster.received_bytes(2) < 11 * (2 << 20) {
            assert!(time_to_write(cluster, 0, &Load::key(11)) < ms(100));
            cluster.sleep(ms(200));
        }
        assert_eq!(failovers(cluster), before);
    });
}

/// Kills a follower of many keys, and then overwrites 20 and deletes one, until the log has forgotten all but the last
/// overwrites. Returns the follower.
fn miss_changes(cluster: &mut Cluster, keys: usize) -> usize {
    let [leader, follower, _] = members(cluster, "k");
    fill(cluster, leader, 0..keys, 100);
    cluster.sleep(secs(11));
    cluster.kill(follower);
    cluster.sleep(secs(2));
    cluster.delete(leader, &Load::key(7)).unwrap();
    fill(cluster, leader, 50..60, 100);
    (0..20).for_each(|_| fill(cluster, leader, 90..100, 100));
    cluster.sleep(secs(1));
    follower
}

/// The bytes that the node is sent in order to catch up.
fn bring_back(cluster: &mut Cluster, node: usize) -> u64 {
    cluster.start(node);
    cluster.wait_until_healthy();
    cluster.metrics(node).catch_up_bytes_total
}

fn short_log() -> Shape {
    let mut shape = Shape::default();
    (shape.settings.retained_log_bytes, shape.settings.step_keys) = (8 << 10, 5);
    shape.settings.repair_after = secs(600);
    shape
}

/// For each of the 21 changes, a value and a listing.
const CHANGES_BYTES: u64 = 21 * (100 + 200);

#[test]
fn catch_up_costs_what_changed_however_many_keys_did_not() {
    for keys in [100, 1000] {
        tell(short_log(), |cluster| {
            let follower = miss_changes(cluster, keys);
            let bytes = bring_back(cluster, follower);
            assert!((2000..CHANGES_BYTES).contains(&bytes), "{bytes} bytes with {keys} keys");
        });
    }
}

#[test]
fn a_follower_catches_up_though_more_is_written_during_each_copy_than_the_log_keeps() {
    let mut shape = short_log();
    (shape.settings.retained_log_bytes, shape.conditions.delay) = (1 << 10, ms(10)..ms(20));
    tell(shape, |cluster| {
        let [_, follower, _] = members(cluster, "k");
        cluster.set_load(Some(Load { gap: ms(10)..ms(20), keys: 0..50, write_percent: 100, ..Load::default() }));
        cluster.sleep(secs(2));
        cluster.swap_disk(follower, None);
        cluster.start(follower);
        cluster.sleep(secs(15));
        assert_eq!(cluster.status(follower).map(|status| status.health), Some(Health::Healthy));
    });
}

#[test]
fn a_later_leader_knows_what_changed_too() {
    tell(short_log(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        let follower = miss_changes(cluster, 300);
        cluster.isolate(leader, Cut::Drop);
        cluster.start(follower);
        time_to_write(cluster, follower, "k");
        let bytes = cluster.metrics(follower).catch_up_bytes_total;
        assert!((2000..CHANGES_BYTES).contains(&bytes), "{bytes} bytes");
    });
}

#[test]
fn a_copy_of_changes_that_is_cut_short_goes_on_without_listing_every_key() {
    tell(short_log(), |cluster| {
        let follower = miss_changes(cluster, 300);
        let mut pages = 0;
        cluster.script.censor = Some(Box::new(move |_, _, message| {
            let is_page = matches!(message, Message::Return { result: Ok(Reply::Changes { .. }), .. });
            pages += usize::from(is_page);
            is_page && pages == 3
        }));
        let bytes = bring_back(cluster, follower);
        assert!((2000..2 * CHANGES_BYTES).contains(&bytes), "{bytes} bytes");
    });
}

#[test]
fn a_copy_of_changes_goes_on_under_a_leader_that_had_not_heard_of_the_last_commit() {
    tell(short_log(), |cluster| {
        let [leader, _, other] = members(cluster, "k");
        let follower = miss_changes(cluster, 300);
        let mut has_put = false;
        cluster.script.censor = Some(Box::new(move |from, to, message| match message {
            _ if from != leader => false,
            Message::Return { result: Ok(Reply::Changes { .. }), .. } => true,
            Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) if to == other && !has_put => {
                has_put = entries.iter().any(|entry| entry.value.is_some());
                false
            }
            _ => to == other && has_put,
        }));
        version(cluster.put(leader, "k", 100));
        cluster.start(follower);
        cluster.sleep(ms(800));
        cluster.kill(leader);
        cluster.script.censor = None;
        assert!(time_to_write(cluster, follower, "k") < secs(10));
    });
}

#[test]
fn with_more_changes_than_memory_allows_a_follower_compares_every_key() {
    let mut shape = short_log();
    shape.settings.changed_keys_bytes = 1000;
    tell(shape, |cluster| {
        let follower = miss_changes(cluster, 300);
        assert!(bring_back(cluster, follower) > 300 * 50);
    });
}

#[test]
fn ranges_that_split_off_while_a_follower_was_away_cost_it_what_changed_too() {
    let mut shape = short_log();
    shape.settings.range_max_keys = 300;
    tell(shape, |cluster| {
        let [leader, ..] = members(cluster, "k");
        let follower = miss_changes(cluster, 300);
        fill(cluster, leader, 280..290, 100);
        fill(cluster, leader, 300..302, 100);
        cluster.sleep(secs(3));
        assert!(cluster.routes(leader).len() > 2, "the range should have split");
        fill(cluster, leader, 290..300, 100);
        let bytes = bring_back(cluster, follower);
        assert!((4000..2 * CHANGES_BYTES).contains(&bytes), "{bytes} bytes");
    });
}

#[test]
fn a_follower_that_missed_the_deletion_of_a_span_drops_its_keys() {
    // The history can't tell which keys a span had, so these are kept out of it.
    let key = |name: &str| Key::new(Space::Internal, name);
    let put = |cluster: &mut Cluster, node, name: &str| {
        let write = Write { key: key(name), ..cluster.write("", Some(100)) };
        version(cluster.call(node, Request::Write(write)));
    };
    let delete = |cluster: &mut Cluster, node, prefix: &str| {
        let delete =
            DeleteSpan { span: Span::prefix(key(prefix)), idempotency_key: prefix.into(), permit: None, expiry: None };
        cluster.call(node, Request::DeleteSpan(delete)).unwrap();
    };
    tell(short_log(), |cluster| {
        let [leader, ..] = members(cluster, "k");
        ["a", "b1", "b2", "b3", "c"].into_iter().for_each(|name| put(cluster, leader, name));
        let follower = miss_changes(cluster, 300);
        delete(cluster, leader, "b");
        put(cluster, leader, "b2");
        // A repeat does nothing.
        delete(cluster, leader, "b");
        assert!(bring_back(cluster, follower) < 2 * CHANGES_BYTES);
        cluster.verify().unwrap();
        delete(cluster, leader, "");
    });
}

#[test]
fn a_value_that_takes_long_on_the_link_arrives() {
    for (size_bytes, bytes_per_s, within) in [(3 << 20, 160_000, secs(30)), (1 << 20, 30_000, secs(150))] {
        tell(Shape::default(), |cluster| {
            let [leader, follower, other] = members(cluster, "k");
            version(cluster.put(leader, "k", size_bytes));
            cluster.sleep(secs(5));
            cluster.swap_disk(follower, None);
            [leader, other].into_iter().for_each(|from| cluster.conditions(from, follower).bytes_per_s = bytes_per_s);
            cluster.start(follower);
            let has_it = |cluster: &Cluster| cluster.metrics(follower).catch_up_bytes_total >= size_bytes as u64;
            assert!(cluster.run_until(within, has_it));
        });
    }
}

#[test]
fn a_page_of_items_ends_by_their_size_too() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        for number in 0..60 {
            // The history's check has no attributes, and leaves such keys out.
            let mut write =
                Write { key: Key::new(Space::Internal, &Load::key(number)), ..cluster.write("", Some(100)) };
            let Change::Put { attributes, .. } = &mut write.change else { unreachable!() };
            *attributes = (0..1500).map(|name| (name.to_string(), String::new())).collect();
            version(cluster.call(leader, Request::Write(write)));
        }
        let largest = Rc::new(Cell::new(0));
        let seen = largest.clone();
        cluster.script.alter = Some(Box::new(move |_, message| {
            if let Message::Return { result: Ok(Reply::Items { items, .. }), .. } = message {
                seen.set(seen.get().max(items.iter().map(|(_, item)| item.attributes.size_bytes()).sum()));
            }
        }));
        cluster.swap_disk(follower, None);
        bring_back(cluster, follower);
        assert!((1..3 << 20).contains(&largest.get()), "a page took {} bytes", largest.get());
        let span = Span::prefix(Key::new(Space::Internal, ""));
        let delete = DeleteSpan { span, idempotency_key: "all".into(), permit: None, expiry: None };
        cluster.call(leader, Request::DeleteSpan(delete)).unwrap();
    });
}

/// The follower misses the second of two rounds, and with `ages` the end of the first one's receipts.
#[test]
fn a_follower_is_sent_only_the_receipts_that_it_missed_unless_some_have_aged() {
    // With so little memory, the leader can't remember their names.
    for (ages, memory_bytes) in [(false, None), (true, None), (false, Some(3 << 10))] {
        let mut shape = short_log();
        shape.settings.changed_keys_bytes = memory_bytes.unwrap_or(shape.settings.changed_keys_bytes);
        shape.settings.receipt_life = secs(if ages { 40 } else { 335 });
        tell(shape, |cluster| {
            let [leader, follower, _] = members(cluster, "k");
            let round = |cluster: &mut Cluster, name: &str| {
                let put = |number| {
                    let idempotency_key = Some(format!("{name}{number}"));
                    let write = Request::Write(Write { idempotency_key, ..cluster.write("k", Some(100)) });
                    (version(cluster.call(leader, write.clone())), write)
                };
                Vec::from_iter((0..50).map(put))
            };
            let first = round(cluster, "a");
            cluster.sleep(secs(11));
            cluster.kill(follower);
            cluster.sleep(secs(if ages { 80 } else { 2 }));
            let second = round(cluster, "b");
            (0..20).for_each(|_| fill(cluster, leader, 90..100, 100));
            cluster.sleep(secs(1));
            let listed = Rc::new(RefCell::new(BTreeSet::new()));
            let seen = listed.clone();
            cluster.script.alter = Some(Box::new(move |_, message| {
                if let Message::Return { result: Ok(Reply::Rows { rows: receipts, .. }), .. } = message {
                    seen.borrow_mut().extend(receipts.iter().map(|(name, _)| name.clone()));
                }
            }));
            bring_back(cluster, follower);
            // After its restart it may not know that its last entry had committed.
            assert!(matches!(listed.borrow().len(), 50 | 51), "{listed:?}");
            let mut has_receipt = |name: &str| {
                let request = Request::Receipt { key: Key::user("k").unwrap(), idempotency_key: name.into() };
                matches!(cluster.call(follower, request), Ok(Response::Receipt(_)))
            };
            assert_eq!(["a7", "b7"].map(&mut has_receipt), [!ages, true]);
            for (stored, write) in second.into_iter().chain(first.into_iter().filter(|_| !ages)) {
                assert_eq!(version(cluster.call(leader, write)), stored);
            }
            cluster.verify().unwrap();
        });
    }
}

/// The first to stop misses the entry of the leader that follows it, and any puts.
#[test]
fn after_a_clean_stop_of_all_nodes_in_turn_none_compares_every_key() {
    for puts in [0, 5] {
        tell(short_log(), |cluster| {
            let nodes @ [leader, _, last] = members(cluster, "k");
            fill(cluster, leader, 0..1000, 100);
            for node in nodes {
                cluster.stop(node);
                cluster.sleep(secs(5));
                fill(cluster, last, 0..if node == leader { puts } else { 0 }, 100);
            }
            nodes.into_iter().for_each(|node| cluster.start(node));
            cluster.wait_until_healthy();
            assert!(cluster.metrics(leader).catch_up_bytes_total < CHANGES_BYTES, "it has compared every key");
        });
    }
}

#[test]
fn a_node_that_returns_counts_as_catching_up_until_it_has_what_it_missed_and_never_again() {
    tell(Shape::default(), |cluster| {
        let [leader, _, away] = members(cluster, "draft");
        let miss_a_put = |cluster: &mut Cluster| {
            cluster.script.censor = Some(Box::new(move |_, to, message| {
                to == away && matches!(message, Message::Group(GroupMessage { body: Body::Append { .. }, .. }))
            }));
            cluster.put(leader, "draft", 1000).unwrap();
        };
        let seems_ready = |cluster: &Cluster| cluster.metrics(away).ready && !cluster.metrics(away).is_catching_up;
        cluster.kill(away);
        miss_a_put(cluster);
        cluster.start(away);
        cluster.sleep(secs(1));
        assert!(!cluster.run_until(secs(10), seems_ready) && cluster.metrics(away).ready);
        cluster.script.censor = None;
        assert!(cluster.run_until(secs(10), seems_ready));
        miss_a_put(cluster);
        assert!(!cluster.run_until(secs(5), |cluster| !seems_ready(cluster)));
        cluster.script.censor = None;
    });
}

#[test]
fn an_emptied_node_counts_as_catching_up_though_placement_answers_before_any_leader_is_heard() {
    tell(Shape::default(), |cluster| {
        let [leader, _, away] = members(cluster, "draft");
        cluster.put(leader, "draft", 1000).unwrap();
        cluster.swap_disk(away, None);
        cluster.script.censor =
            Some(Box::new(move |_, to, message| to == away && matches!(message, Message::Group(_))));
        cluster.start(away);
        let seems_ready = |cluster: &Cluster| cluster.metrics(away).ready && !cluster.metrics(away).is_catching_up;
        assert!(!cluster.run_until(secs(2), seems_ready) && cluster.metrics(away).ready);
        cluster.script.censor = None;
        assert!(cluster.run_until(secs(10), seems_ready));
        assert_eq!((cluster.metrics(away).replicas, cluster.metrics(away).replicas_recovering), (2, 0));
    });
}

#[test]
fn a_node_that_was_suspended_or_emptied_has_its_vote_and_the_values_once_it_no_longer_counts_as_catching_up() {
    for is_emptied in [false, true] {
        let mut shape = Shape::default();
        shape.settings.retained_log_bytes = 0;
        tell(shape, |cluster| {
            let [leader, other, away] = members(cluster, "draft");
            cluster.kill(away);
            (0..50).for_each(|number| _ = cluster.put(leader, &format!("draft/{number}"), 100_000).unwrap());
            cluster.sleep(secs(70));
            if is_emptied {
                cluster.swap_disk(away, None);
            }
            cluster.start(away);
            cluster.sleep(ms(100));
            assert!(
                cluster.run_until(secs(60), |cluster| cluster.metrics(away).ready
                    && !cluster.metrics(away).is_catching_up)
            );
            assert_eq!((cluster.metrics(away).replicas_recovering, cluster.metrics(away).disk.missing_values), (0, 0));
            // An orchestrator's probe takes longer than that.
            cluster.sleep(secs(1));
            cluster.kill(other);
            assert!(time_to_write(cluster, away, "draft") < secs(5));
            cluster.start(other);
        });
    }
}

#[test]
fn a_node_still_counts_as_catching_up_while_its_last_range_elects_a_leader() {
    tell(Shape::default(), |cluster| {
        let [leader, other, away] = members(cluster, "draft");
        let range = crate::reshaping::range_of(cluster, "draft").id;
        let withhold = |cluster: &mut Cluster, is_withheld: fn(&Body) -> bool| {
            cluster.script.censor = Some(Box::new(move |_, to, message| {
                to == away && matches!(message, Message::Group(it) if it.range == range && is_withheld(&it.body))
            }));
        };
        cluster.kill(away);
        withhold(cluster, |body| matches!(body, Body::Append { .. }));
        cluster.put(leader, "draft", 1000).unwrap();
        cluster.start(away);
        cluster.sleep(secs(5));
        withhold(cluster, |body| matches!(body, Body::Append { .. } | Body::Heartbeat { .. }));
        cluster.kill(leader);
        assert!(!cluster.run_until(secs(2), |cluster| !cluster.metrics(away).is_catching_up));
        assert!(cluster.metrics(away).ready);
        cluster.script.censor = None;
        cluster.start(leader);
        cluster.put(other, "draft", 1000).ok();
    });
}
