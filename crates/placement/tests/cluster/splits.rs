//! No move keeps a range from splitting, and no split keeps it from ever moving.

use crate::model::{Cluster, Layout, MIB, Traffic};
use oncekv_types::{NodeId, RouteTable};

/// No copy ever ends.
fn stuck_cluster() -> Cluster {
    Layout { copy_bytes_per_s: 10, range_bytes: MIB, ..Layout::new(9, 12) }.build()
}

fn await_move(cluster: &mut Cluster) {
    cluster.run_until(60, |cluster| cluster.ranges.values().any(|range| !range.route.range.is_settled()));
}

fn drain(cluster: &mut Cluster) {
    cluster.draining.push(NodeId::of("n1"));
    cluster.publish_roster();
}

#[track_caller]
fn assert_load_splits_all(cluster: &mut Cluster) {
    cluster.traffic = Some(Traffic::uniform(100 * MIB));
    cluster.run(30);
    let loads = || cluster.ranges.values().map(|range| range.load);
    assert!(loads().fold(0.0, f64::max) < loads().sum::<f64>() / 24.0, "{}", cluster.summary());
}

#[test]
fn a_move_that_does_not_end_keeps_no_busy_range_from_splitting() {
    let mut cluster = stuck_cluster();
    cluster.add_nodes(3);
    await_move(&mut cluster);
    assert_load_splits_all(&mut cluster);
}

#[test]
fn a_move_of_an_earlier_coordinator_keeps_no_busy_range_from_splitting() {
    let mut cluster = stuck_cluster();
    cluster.add_nodes(3);
    await_move(&mut cluster);
    cluster.replace_coordinator(&RouteTable::default());
    assert_load_splits_all(&mut cluster);
}

#[test]
fn a_drain_keeps_no_busy_range_from_splitting() {
    let mut cluster = stuck_cluster();
    cluster.add_nodes(4);
    drain(&mut cluster);
    await_move(&mut cluster);
    assert_load_splits_all(&mut cluster);
}

#[test]
fn a_range_that_outgrows_its_limit_while_it_moves_is_split() {
    let mut cluster = stuck_cluster();
    drain(&mut cluster);
    cluster.run(10);
    let moving = cluster.ranges.values_mut().find(|range| range.bytes > 0 && !range.route.range.is_settled());
    moving.expect("the drain has begun").bytes = cluster.layout.range_max_bytes * 7 / 4;
    cluster.run_until(20, |cluster| cluster.ranges.values().all(|range| range.bytes <= cluster.layout.range_max_bytes));
}

#[test]
fn a_drain_ends_though_its_range_is_always_due_a_split_that_never_comes() {
    let layout = Layout { copy_bytes_per_s: MIB, range_bytes: 60 * MIB, refuses_splits: true, ..Layout::new(3, 1) };
    let mut cluster = layout.build();
    cluster.add_nodes(9);
    cluster.traffic = Some(Traffic::uniform(100 * MIB));
    drain(&mut cluster);
    cluster.run_until(200, |cluster| cluster.nodes[&NodeId::of("n1")].replicas == 0);
}

/// On real machines, its followers fell far behind in the 10 s that a move otherwise gets.
#[test]
fn a_moving_range_that_gets_the_load_of_three_nodes_splits_at_once() {
    let mut cluster = Layout { copy_bytes_per_s: 10, range_bytes: MIB, ..Layout::new(3, 1) }.build();
    cluster.add_nodes(7);
    drain(&mut cluster);
    cluster.run_until(10, |cluster| cluster.ranges.values().any(|it| it.bytes > 0 && !it.route.range.is_settled()));
    cluster.traffic = Some(Traffic::uniform(100 * MIB));
    cluster.run_until(5, |cluster| cluster.costs.splits > 0);
}
