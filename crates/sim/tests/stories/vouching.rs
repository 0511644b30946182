//! After a power cut from which some machines don't return, the operator vouches for the disks of the others.

use crate::{fill, time_to_write, version};
use oncekv_placement::rescue;
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_types::{Error, RangeId, Version};
use oncekv_wire::{Message, Op};

const KEYS: usize = 40;

fn tell(nodes: usize, zones: usize, story: impl Fn(&mut Cluster, &[Version])) {
    let mut shape = Shape { nodes, zones, ..Shape::tiny() };
    (shape.settings.repair_after, shape.settings.suspend_after) = (secs(600), secs(50));
    crate::tell(shape, |cluster| {
        fill(cluster, 0, 0..KEYS, 9000);
        cluster.sleep(secs(30));
        cluster.wait_until_healthy();
        let versions = Vec::from_iter((0..KEYS).map(|key| version(cluster.put(0, &Load::key(key), 9000))));
        story(cluster, &versions);
    });
}

fn cut_all_power(cluster: &mut Cluster, missing: &[usize]) {
    cluster.nodes().for_each(|node| cluster.cut_power(node));
    cluster.sleep(rescue::WAIT);
    cluster.nodes().filter(|node| !missing.contains(node)).for_each(|node| cluster.start(node));
    cluster.sleep(secs(15));
}

fn waits(cluster: &mut Cluster) -> bool {
    (0..KEYS).any(|key| cluster.get(0, &Load::key(key)) == Err(Error::Unavailable))
}

fn vouch_and_serve(cluster: &mut Cluster, missing: &[usize], versions: &[Version]) {
    cut_all_power(cluster, missing);
    assert!(waits(cluster));
    cluster.vouch(missing);
    cluster.sleep(secs(3));
    for (key, &written) in versions.iter().enumerate() {
        assert_eq!(version(cluster.get(0, &Load::key(key))), written);
        assert!(time_to_write(cluster, 0, &Load::key(key)) < secs(2));
    }
}

#[test]
fn two_of_three_serve_and_the_third_catches_up_when_it_returns() {
    tell(3, 0, |cluster, versions| {
        vouch_and_serve(cluster, &[1], versions);
        let written = version(cluster.put(0, "k", 9000));
        cluster.start(1);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(1, "k")), written);
    });
}

#[test]
fn two_zones_serve_without_the_third() {
    tell(6, 3, |cluster, versions| {
        vouch_and_serve(cluster, &[1, 4], versions);
        [1, 4].into_iter().for_each(|node| cluster.start(node));
    });
}

#[test]
fn a_vouch_does_not_cover_a_later_reboot() {
    tell(3, 0, |cluster, versions| {
        vouch_and_serve(cluster, &[1], versions);
        cluster.cut_power(2);
        cluster.start(2);
        cluster.sleep(secs(5));
        assert!(waits(cluster));
        cluster.start(1);
    });
}

#[test]
fn a_vouch_does_not_cover_a_disk_that_a_peer_knows_to_be_old() {
    tell(3, 0, |cluster, _| {
        let old = cluster.image(2);
        version(cluster.put(0, "k", 9000));
        cluster.sleep(secs(60));
        cut_all_power(cluster, &[1, 2]);
        cluster.swap_disk(2, Some(old));
        cluster.cut_power(2);
        cluster.start(2);
        cluster.vouch(&[1]);
        cluster.sleep(secs(10));
        assert!(waits(cluster));
        cluster.start(1);
    });
}

#[test]
fn a_vouch_does_not_let_an_empty_disk_make_a_majority() {
    tell(3, 0, |cluster, _| {
        cut_all_power(cluster, &[1, 2]);
        cluster.swap_disk(2, None);
        cluster.start(2);
        cluster.sleep(secs(5));
        cluster.vouch(&[1]);
        cluster.sleep(secs(10));
        assert!(waits(cluster));
        cluster.start(1);
    });
}

#[test]
fn a_vouch_does_not_leave_an_absent_trustee_to_vouch_for_a_copy_of_a_parked_disk() {
    tell(3, 0, |cluster, versions| {
        let (third, parked, trustee, key) = (0, 1, 2, Load::key(0));
        cluster.kill(third);
        cluster.sleep(secs(3));
        cluster.stop(parked);
        assert!(cluster.run_until(secs(20), |cluster| !cluster.machines[parked].is_up()));
        cluster.cut_power(parked);
        let copy = cluster.image(parked);
        cluster.kill(trustee);
        [third, parked].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(3));
        cluster.vouch(&[trustee]);
        cluster.sleep(secs(3));
        let latest = cluster.put(third, &key, 9000).map_or(versions[0], |stored| version(Ok(stored)));

        cluster.kill(third);
        cluster.swap_disk(parked, Some(copy));
        cluster.cut_power(parked);
        [parked, trustee].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(5));
        assert_eq!(version(cluster.get(trustee, &key)), latest);
    });
}

/// Node 2 starts on a bare mount point, and helps to commit a put that node 0 misses. Its real disk is then mounted.
#[test]
fn a_vouch_does_not_cover_a_disk_in_whose_place_another_folder_has_run() {
    crate::tell(Shape::default(), |cluster| {
        cluster.sleep(secs(2));
        let real = cluster.swap_disk(2, None);
        // Placement would retire the real disk.
        cluster.script.censor = Some(Box::new(|from, _, message| {
            from == 2 && matches!(message, Message::Call { op: Op::OpenSource { range: RangeId::SYSTEM, .. }, .. })
        }));
        cluster.start(2);
        cluster.sleep(secs(5));
        cluster.kill(0);
        time_to_write(cluster, 1, "k");
        cluster.sleep(secs(1));
        let written = version(cluster.put(1, "k", 9000));
        cluster.swap_disk(2, Some(real));
        [1, 2].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.script.censor = None;
        // The second time it has to remember it.
        for _ in 0..2 {
            [0, 2].into_iter().for_each(|node| cluster.kill(node));
            [0, 2].into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(secs(5));
            cluster.vouch(&[1]);
            cluster.sleep(secs(5));
            assert_eq!(cluster.get(0, "k"), Err(Error::Unavailable));
        }
        cluster.start(1);
        cluster.wait_until_healthy();
        assert_eq!(version(cluster.get(0, "k")), written);
    });
}
