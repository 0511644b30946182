//! Followers that fall behind the trimmed log.

use crate::{fill, members, tell, time_to_write, version};
use oncekv_sim::{Load, Shape, ms, secs};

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
