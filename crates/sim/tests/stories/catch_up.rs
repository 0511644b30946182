//! Followers that fall behind the trimmed log.

use crate::{failovers, fill, members, tell, time_to_write, version};
use oncekv_sim::{Load, Shape, ms, secs};
use oncekv_storage::disk::Job;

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
