//! Saves that don't wait for their leader's disk.

use crate::{
    elections, fill, members, members_of,
    scans::{PAGE, everything},
    tell, version,
};
use oncekv_service::{Request, Response};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use oncekv_types::{Key, Version};

/// Too short for a hand-over.
const STALL_MS: u64 = 100;

/// The put has been answered, and the leader's disk still stalls.
fn put_past_the_leader(cluster: &mut Cluster, via: usize, leader: usize) -> Version {
    cluster.machines[leader].stalled_until = cluster.now + ms(STALL_MS);
    let stored = version(cluster.put(via, "k", 20_000));
    assert!(cluster.now + ms(STALL_MS / 2) < cluster.machines[leader].stalled_until, "it has waited for the disk");
    stored
}

#[test]
fn a_put_and_its_readers_do_not_wait_for_the_leader_s_disk() {
    tell(Shape::default(), |cluster| {
        let nodes @ [leader, ..] = members(cluster, "k");
        let elected = elections(cluster);
        for via in nodes {
            let stored = put_past_the_leader(cluster, via, leader);
            nodes.into_iter().for_each(|node| assert_eq!(version(cluster.get(node, "k")), stored));
            assert!(cluster.now < cluster.machines[leader].stalled_until);
            cluster.sleep(secs(1));
        }
        assert_eq!(elections(cluster), elected);
    });
}

#[test]
fn a_put_waits_for_the_leader_s_disk_beside_one_follower() {
    tell(Shape::default(), |cluster| {
        let (nodes, until) = (members(cluster, "k"), cluster.now + ms(STALL_MS));
        nodes[..2].iter().for_each(|&node| cluster.machines[node].stalled_until = until);
        version(cluster.put(nodes[0], "k", 20_000));
        assert!(cluster.now >= until);
    });
}

#[test]
fn such_a_put_outlasts_its_leader_s_crash_and_a_follower_s_disk() {
    tell(Shape::default(), |cluster| {
        let [leader, follower, _] = members(cluster, "k");
        let image = cluster.image(follower);
        let stored = put_past_the_leader(cluster, leader, leader);
        cluster.kill(leader);
        cluster.swap_disk(follower, Some(image));
        cluster.end_faults();
        cluster.wait_until_healthy();
        cluster.nodes().for_each(|node| assert_eq!(version(cluster.get(node, "k")), stored));
    });
}

#[test]
fn a_scan_of_several_ranges_ends_though_a_leader_s_disk_is_always_late() {
    let mut shape = Shape::default();
    shape.settings.range_max_keys = 20;
    tell(shape, |cluster| {
        fill(cluster, 0, 0..60, 100);
        cluster.sleep(secs(5));
        let [leader, ..] = members_of(cluster, &Key::user(&Load::key(0)).unwrap());
        cluster.machines[leader].disk_time = ms(20)..ms(25);
        let (began, scan) = (cluster.now, Request::Scan { scan: everything(), page: PAGE });
        let mut scans = Vec::new();
        for round in 0..100 {
            let write = cluster.write(&Load::key(0), Some(100));
            cluster.submit(leader, Request::Write(write));
            scans.extend((round == 20).then(|| cluster.submit(leader, scan.clone())));
            cluster.sleep(ms(4));
        }
        assert!(matches!(cluster.answer(scans[0]), Some(Ok(Response::Page(_)))), "after {:?}", cluster.now - began);
    });
}
