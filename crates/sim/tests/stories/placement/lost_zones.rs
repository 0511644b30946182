//! A zone that is lost waits for the operator.

use crate::{fill, time_to_write};
use oncekv_service::{ClusterStatus, Request, Response};
use oncekv_sim::{Cluster, Load, Shape, secs};
use oncekv_types::{Write, zone_repair_key};

const KEYS: usize = 128;
const VALUE_BYTES: usize = 12_000;
const ZONE: [usize; 2] = [1, 4];

fn tell(story: impl Fn(&mut Cluster)) {
    crate::tell(Shape { nodes: 6, zones: 3, ..Shape::tiny() }, |cluster| {
        fill(cluster, 0, 0..KEYS, VALUE_BYTES);
        cluster.sleep(secs(60));
        cluster.wait_until_healthy();
        story(cluster);
    });
}

/// For far longer than `repair.after`. Returns the status.
fn lose_the_zone(cluster: &mut Cluster) -> ClusterStatus {
    ZONE.into_iter().for_each(|node| cluster.cut_power(node));
    cluster.sleep(cluster.shape.settings.repair_after + secs(120));
    let status = cluster.status(0).unwrap();
    assert_eq!(status.repair_holds.lost_zones, [cluster.machines[ZONE[0]].settings.info.zone.clone()]);
    assert_eq!(ZONE.iter().map(|&node| status.nodes[node].replicas).sum::<u64>(), status.ranges);
    status
}

#[test]
fn a_zone_that_returns_fetches_only_what_has_changed() {
    tell(|cluster| {
        lose_the_zone(cluster);
        fill(cluster, 0, 0..KEYS / 8, VALUE_BYTES);
        ZONE.into_iter().for_each(|node| cluster.start(node));
        cluster.wait_until_healthy();
        let fetched_bytes: u64 = ZONE.iter().map(|&node| cluster.metrics(node).catch_up_bytes_total).sum();
        assert!(fetched_bytes < (KEYS / 4 * VALUE_BYTES) as u64, "it has fetched {fetched_bytes} bytes");
    });
}

#[test]
fn a_zone_whose_disks_all_stall_waits_for_the_operator_too() {
    let mut shape = Shape { nodes: 6, zones: 3, ..Shape::tiny() };
    shape.settings.repair_after = secs(20);
    crate::tell(shape, |cluster| {
        fill(cluster, 0, 0..KEYS / 4, VALUE_BYTES);
        // A move that is under way would take a stalled member's place.
        cluster.wait_until_quiet();
        ZONE.into_iter().for_each(|node| cluster.machines[node].stalled_until = secs(3600));
        (0..KEYS / 4).for_each(|key| _ = cluster.put(0, &Load::key(key), VALUE_BYTES));
        cluster.sleep(secs(5));
        // These shrink the ranges, which must not set off moves for balance.
        (0..KEYS / 8).for_each(|key| _ = time_to_write(cluster, 0, &Load::key(key)));
        cluster.sleep(secs(70));
        let status = cluster.status(0).unwrap();
        assert_eq!(ZONE.iter().map(|&node| status.nodes[node].replicas).sum::<u64>(), status.ranges);
        assert_eq!(status.repair_holds.lost_zones.len(), 1);
    });
}

#[test]
fn an_approval_rebuilds_a_lost_zone_and_does_not_hold_for_its_next_loss() {
    tell(|cluster| {
        let key = zone_repair_key(&lose_the_zone(cluster).repair_holds.lost_zones[0]);
        let approval = Write { key: key.clone(), ..cluster.write("", Some(0)) };
        cluster.call(0, Request::Write(approval)).unwrap();
        cluster.eventually("not rebuilt", |cluster| {
            let status = cluster.status(0).ok_or("no status")?;
            (status.ranges_at_risk == 0).then_some(()).ok_or(format!("{status:?}"))
        });
        ZONE.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(120));
        assert_eq!(cluster.call(0, Request::Get { key, value: false }), Ok(Response::Absent));
        lose_the_zone(cluster);
    });
}
