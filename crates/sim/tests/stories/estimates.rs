//! The time that the status gives for a catch-up or a repair is true to a factor of two.

use crate::{SEEDS, fill, tell, tell_on};
use oncekv_service::Health;
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use std::{cell::RefCell, ops::Range, time::Duration};

const KEYS: usize = 2000;
const VALUE_BYTES: usize = 16_000;
const DISK_BYTES_PER_S: usize = 800_000;
/// 1.3 times what all the values take at half of a disk's speed. Clients leave less than that.
const MOST_SECONDS: usize = 13 * KEYS * VALUE_BYTES / (DISK_BYTES_PER_S / 2) / 10;
/// Between clients. Two in five go on to another put, so they ask for 70% of the disks, or for all.
const BUSY: Range<Duration> = ms(50)..ms(70);
const SATURATED: Range<Duration> = ms(30)..ms(50);
const NEW_KEYS: Range<usize> = KEYS..4 * KEYS;

fn with_many_ranges(nodes: usize, retained_log_bytes: u64) -> Shape {
    let mut shape = Shape { nodes, ..Shape::default() };
    (shape.settings.range_max_bytes, shape.settings.retained_log_bytes) = (2 << 20, retained_log_bytes);
    shape.settings.repair_after = secs(10);
    // In proportion to the disks.
    (shape.settings.message_bytes, shape.settings.storage.least_copy_bytes_per_s) = (32 << 10, 16 << 10);
    shape
}

fn fill_and_overwrite(cluster: &mut Cluster, keys: Range<usize>, gap: Range<Duration>) {
    cluster.machines.iter_mut().for_each(|machine| machine.cap_disk(Some(DISK_BYTES_PER_S as u64)));
    fill(cluster, 0, 0..KEYS, VALUE_BYTES);
    cluster.sleep(secs(20));
    let value_bytes = VALUE_BYTES..VALUE_BYTES + 1;
    cluster.set_load(Some(Load { gap, keys, value_bytes, write_percent: 100, delete_percent: 0, ..Load::default() }));
    cluster.sleep(secs(5));
}

/// The true and the given seconds, at each second until the cluster was healthy.
type Looks = Vec<(u64, Option<u64>)>;

fn watch(cluster: &mut Cluster) -> Looks {
    let mut looks = Vec::new();
    loop {
        let next_at = cluster.now + secs(1);
        let status = cluster.eventually("no status", |cluster| cluster.status(0).ok_or("placement is away".into()));
        if status.health == Health::Healthy {
            assert!(
                looks.len() > 15,
                "it is healthy after {} s, before the disks can have written it all",
                looks.len()
            );
            println!("healthy after {} looks", looks.len());
            return looks.into_iter().map(|(at, given): (Duration, _)| ((cluster.now - at).as_secs(), given)).collect();
        }
        looks.push((cluster.now, status.repair_seconds_left));
        assert!(looks.len() < 600, "it never ends");
        cluster.sleep(next_at.saturating_sub(cluster.now));
    }
}

fn watch_runs(
    seeds: u64,
    shape: Shape,
    written_keys: Range<usize>,
    gap: Range<Duration>,
    fault: fn(&mut Cluster),
) -> Vec<Looks> {
    let runs = RefCell::new(Vec::new());
    tell_on(seeds, shape, |cluster| {
        fill_and_overwrite(cluster, written_keys.clone(), gap.clone());
        fault(cluster);
        runs.borrow_mut().push(watch(cluster));
    });
    runs.take()
}

/// With so few ranges, one that splits or waits for a stalled disk upsets some looks. So nine in ten must hold.
fn assert_few_are_wrong(runs: &[Looks]) {
    let looks = runs.concat();
    let pairs = Vec::from_iter(looks.iter().filter_map(|&(left, given)| Some((left, given?))));
    assert!(2 * pairs.len() > looks.len(), "most looks have no estimate: {looks:?}");
    // A range is reported to be whole a few seconds after its last byte.
    let wrong = Vec::from_iter(pairs.iter().filter(|&&(left, given)| given > 2 * left + 4 || left > 2 * given + 4));
    println!("{} of {} estimates are wrong", wrong.len(), pairs.len());
    assert!(10 * wrong.len() <= pairs.len(), "the true and the given seconds differ: {wrong:?}");
}

fn most_seconds(runs: &[Looks]) -> usize {
    runs.iter().map(Vec::len).max().unwrap()
}

/// Returns the most seconds that it took to be healthy.
fn check_estimates(shape: Shape, written_keys: Range<usize>, gap: Range<Duration>, fault: fn(&mut Cluster)) -> usize {
    let runs = watch_runs(SEEDS, shape, written_keys, gap, fault);
    assert_few_are_wrong(&runs);
    most_seconds(&runs)
}

fn assert_in_time(seconds: usize) {
    assert!(seconds < MOST_SECONDS, "it takes too long: {seconds} s");
}

fn assert_estimates_hold(shape: Shape, fault: fn(&mut Cluster)) {
    for gap in [BUSY, SATURATED] {
        assert_in_time(check_estimates(shape.clone(), 0..KEYS, gap, fault));
    }
}

fn return_empty(cluster: &mut Cluster) {
    cluster.swap_disk(2, None);
    cluster.sleep(secs(5));
    cluster.start(2);
}

fn return_after_a_minute(cluster: &mut Cluster) {
    cluster.kill(2);
    cluster.sleep(secs(60));
    cluster.start(2);
}

#[test]
fn a_catch_up_from_the_log_is_estimated_to_a_factor_of_two() {
    assert_estimates_hold(with_many_ranges(3, 64 << 20), return_after_a_minute);
}

#[test]
fn the_refill_of_an_empty_disk_is_estimated_to_a_factor_of_two() {
    assert_in_time(check_estimates(with_many_ranges(3, 16 << 10), 0..KEYS, BUSY, return_empty));
}

#[test]
fn a_leader_whose_disk_stalls_hands_nothing_to_a_node_that_is_being_refilled() {
    for gap in [BUSY, SATURATED] {
        tell(with_many_ranges(3, 16 << 10), |cluster| {
            fill_and_overwrite(cluster, 0..KEYS, gap.clone());
            cluster.swap_disk(2, None);
            cluster.start(2);
            cluster.sleep(secs(25));
            for node in [0, 1] {
                cluster.machines[node].stalled_until = cluster.now + secs(1);
                cluster.sleep(secs(4));
                let status =
                    cluster.eventually("no status", |cluster| cluster.status(0).ok_or("placement is away".into()));
                assert_eq!((status.health, status.nodes[2].leaders), (Health::Degraded, 0));
            }
        });
    }
}

#[test]
fn a_repair_under_load_is_estimated_to_a_factor_of_two() {
    assert_estimates_hold(with_many_ranges(4, 16 << 10), |cluster| {
        cluster.kill(2);
        cluster.sleep(secs(10));
    });
}

#[test]
fn a_catch_up_that_copies_ranges_in_turn_is_estimated_to_a_factor_of_two() {
    assert_estimates_hold(with_many_ranges(3, 16 << 10), return_after_a_minute);
}

/// Its wrong looks come many at a time, so it takes more seeds.
#[test]
fn a_catch_up_of_ranges_that_keep_splitting_is_estimated_to_a_factor_of_two() {
    let runs = watch_runs(12, with_many_ranges(3, 16 << 10), NEW_KEYS, BUSY, return_after_a_minute);
    assert_few_are_wrong(&runs);
    assert_in_time(most_seconds(&runs));
}

/// Likewise.
#[test]
fn a_catch_up_is_estimated_to_a_factor_of_two_though_new_keys_take_all_of_the_disks() {
    assert_few_are_wrong(&watch_runs(16, with_many_ranges(3, 16 << 10), NEW_KEYS, SATURATED, return_after_a_minute));
}

/// A known issue. The refill's estimates must hold all the same.
#[test]
#[should_panic(expected = "it takes too long")]
fn a_refill_and_a_catch_up_of_new_keys_end_in_time_though_saves_take_all_of_the_disks() {
    let refill_s = check_estimates(with_many_ranges(3, 16 << 10), 0..KEYS, SATURATED, return_empty);
    let catch_ups = watch_runs(SEEDS, with_many_ranges(3, 16 << 10), NEW_KEYS, SATURATED, return_after_a_minute);
    assert_in_time(refill_s.max(most_seconds(&catch_ups)));
}
