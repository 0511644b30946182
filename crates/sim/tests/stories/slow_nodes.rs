//! Nodes that are up, but slower than the others.

use crate::{fill, tell};
use oncekv_service::{ClusterStatus, Request, Slowness};
use oncekv_sim::{Cluster, Load, Shape, ms, secs};
use std::time::Duration;

const NODES: usize = 6;
const KEYS: usize = 240;
const VALUE_BYTES: usize = 12_000;
/// With what cleanup and the index add, each node writes about this much a second.
const SHARE_BYTES: u64 = 450_000;

fn shape() -> Shape {
    let mut shape = Shape { nodes: NODES, founders: NODES, ..Shape::default() };
    shape.settings.range_max_bytes = 256 << 10;
    shape.settings.storage.backlog_bytes = 256 << 10;
    shape.settings.placement.heavy_load_bytes_per_s = 512 << 10;
    shape
}

fn start_load(cluster: &mut Cluster) {
    fill(cluster, 0, 0..KEYS, VALUE_BYTES);
    cluster.set_load(Some(Load {
        gap: ms(10)..ms(30),
        keys: 0..KEYS,
        write_percent: 90,
        delete_percent: 0,
        scan_percent: 0,
        edit_percent: 0,
        batch_percent: 0,
        value_bytes: VALUE_BYTES..VALUE_BYTES + 1,
    }));
    cluster.sleep(secs(10));
}

fn status(cluster: &mut Cluster) -> ClusterStatus {
    cluster.eventually("no status", |cluster| cluster.status(0).ok_or("placement is silent".into()))
}

fn named(status: &ClusterStatus) -> Vec<(&str, Slowness)> {
    status.nodes.iter().filter_map(|node| Some((&*node.name, node.slow?))).collect()
}

/// Of one put to every tenth key, all at once.
fn slowest_put(cluster: &mut Cluster) -> Duration {
    let began = cluster.now;
    let mut sent = Vec::new();
    for number in (0..KEYS).step_by(10) {
        let write = cluster.write(&Load::key(number), Some(100));
        sent.push(cluster.submit(0, Request::Write(write)));
    }
    for id in sent {
        cluster.wait(id).unwrap();
    }
    cluster.now - began
}

/// The last node has just become slow. `mend` ends that.
fn is_relieved_until_mended(cluster: &mut Cluster, cause: Slowness, mend: fn(&mut Cluster)) {
    let leaders = |status: &ClusterStatus| status.nodes[NODES - 1].leaders;
    cluster.sleep(secs(10));
    let early = status(cluster);
    // It may keep the system range.
    assert!(named(&early) == [("n5", cause)] && leaders(&early) <= 1, "{:?} {}", named(&early), leaders(&early));
    cluster.sleep(secs(30));
    assert_eq!(status(cluster).ranges_at_risk, 0);
    let slowest = slowest_put(cluster);
    assert!(slowest < ms(80), "a put took {slowest:?}");
    for _ in 0..20 {
        cluster.sleep(secs(2));
        let later = status(cluster);
        assert!(named(&later).len() == 1 && leaders(&later) <= 1, "{:?} {}", named(&later), leaders(&later));
    }
    mend(cluster);
    cluster.eventually("it does not get its work back", |cluster| {
        let status = status(cluster);
        let has_share = leaders(&status) * 2 * NODES as u64 >= status.ranges;
        (named(&status).is_empty() && has_share).then_some(()).ok_or(format!("{:?}", named(&status)))
    });
    cluster.set_load(None);
}

#[test]
fn a_disk_at_a_third_of_its_share_sheds_what_it_cannot_keep_up_with() {
    tell(shape(), |cluster| {
        start_load(cluster);
        cluster.machines[NODES - 1].cap_disk(Some(SHARE_BYTES / 3));
        is_relieved_until_mended(cluster, Slowness::Disk, |cluster| cluster.machines[NODES - 1].cap_disk(None));
    });
}

#[test]
fn a_disk_whose_syncs_are_late_only_gives_up_its_leaderships() {
    tell(shape(), |cluster| {
        start_load(cluster);
        cluster.machines[NODES - 1].disk_time = ms(80)..ms(100);
        is_relieved_until_mended(cluster, Slowness::Disk, |cluster| {
            assert!(status(cluster).nodes[NODES - 1].replicas > 5);
            cluster.machines[NODES - 1].disk_time = cluster.shape.disk_time.clone();
        });
    });
}

#[test]
fn a_node_that_is_100_ms_late_gives_up_its_leaderships() {
    tell(shape(), |cluster| {
        start_load(cluster);
        for to in cluster.nodes() {
            cluster.conditions(NODES - 1, to).delay = ms(100)..ms(101);
        }
        is_relieved_until_mended(cluster, Slowness::Late, |cluster| {
            for to in cluster.nodes() {
                *cluster.conditions(NODES - 1, to) = cluster.shape.conditions.clone();
            }
        });
    });
}

#[test]
fn a_cluster_that_is_evenly_saturated_names_nobody() {
    for percent in [70, 100] {
        tell(shape(), |cluster| {
            start_load(cluster);
            for machine in &mut cluster.machines {
                machine.cap_disk(Some(SHARE_BYTES * percent / 100));
            }
            for _ in 0..20 {
                cluster.sleep(secs(1));
                assert_eq!(named(&status(cluster)), []);
            }
            cluster.set_load(None);
        });
    }
}

#[test]
fn a_node_that_catches_up_after_a_restart_is_not_slow() {
    tell(shape(), |cluster| {
        start_load(cluster);
        cluster.kill(NODES - 1);
        cluster.sleep(secs(15));
        cluster.start(NODES - 1);
        for _ in 0..20 {
            cluster.sleep(secs(1));
            assert_eq!(named(&status(cluster)), []);
        }
        cluster.set_load(None);
    });
}
