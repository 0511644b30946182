use crate::{
    model::{Cluster, Layout, MIB, Traffic},
    repair::{filled, fullest_percent},
};
use oncekv_placement::RepairMarks;
use oncekv_service::Health;
use oncekv_types::{NodeId, REPLICAS};
use std::time::Duration;

/// A repair here takes minutes.
fn slow_layout() -> Layout {
    Layout { zones: 3, copy_bytes_per_s: 4 * MIB, ..Layout::new(15, 600) }
}

fn has_three_votes(cluster: &Cluster) -> bool {
    let votes = cluster.ranges.values().map(|it| it.route.range.voters().filter(|node| cluster.nodes[node].up).count());
    votes.min() == Some(REPLICAS)
}

fn lose_n1(cluster: &mut Cluster) {
    cluster.stop(|info| info.name == "n1");
    cluster.run_until(15, has_three_votes);
}

#[test]
fn every_range_has_three_votes_long_before_three_copies_and_the_zone_shares_them_evenly() {
    let mut cluster = filled(slow_layout(), 30);
    let lost_bytes = cluster.nodes[&NodeId::of("n1")].bytes;
    lose_n1(&mut cluster);
    cluster.run(3);
    let status = cluster.status();
    assert!(status.health == Health::Degraded && status.repair_bytes > lost_bytes / 2, "{status:?}");
    assert!(status.nodes.iter().all(|node| node.safe_to_stop));
    let zone = Vec::from_iter(status.nodes.iter().filter(|node| node.up && node.zone == "z1"));
    let all: u64 = status.nodes.iter().filter_map(|node| node.stand_ins).sum();
    assert!(zone.iter().all(|node| node.stand_ins.unwrap().abs_diff(all / zone.len() as u64) <= 2), "{zone:?}");
    cluster.run_until(600, |cluster| cluster.status().health == Health::Healthy);
    assert!(cluster.is_protected(3));
}

#[test]
fn under_load_stand_ins_come_at_once_and_their_nodes_lead_less() {
    let mut cluster = Layout { zones: 3, repair_after: Duration::from_secs(600), ..Layout::new(12, 240) }.build();
    cluster.traffic = Some(Traffic::uniform(20 * MIB));
    cluster.run(60);
    cluster.stop(|info| info.name == "n1");
    cluster.run(50);
    cluster.suspend();
    cluster.run_until(8, has_three_votes);
    cluster.run(10);
    let nodes = cluster.status().nodes;
    let leaders = |in_zone| nodes.iter().filter(move |it| it.up && (it.zone == "z1") == in_zone).map(|it| it.leaders);
    assert!(leaders(true).max() < leaders(false).min(), "{}", cluster.summary());
}

#[test]
fn a_node_that_returns_during_its_repair_keeps_the_replicas_that_were_not_yet_rebuilt() {
    let mut cluster = filled(slow_layout(), 30);
    let before = cluster.nodes[&NodeId::of("n1")].replicas;
    lose_n1(&mut cluster);
    cluster.node(NodeId::of("n1")).up = true;
    cluster.run_until(10, |cluster| cluster.ranges.values().all(|it| !it.route.range.has_stand_in()));
    assert!(cluster.is_protected(3) && cluster.nodes[&NodeId::of("n1")].replicas > before / 4 * 3);
}

#[test]
fn a_pause_holds_back_the_values_of_the_stand_ins_that_are_there() {
    let mut cluster = filled(slow_layout(), 30);
    lose_n1(&mut cluster);
    cluster.coordinator.set_repair_marks(RepairMarks { is_paused: true, ..RepairMarks::default() });
    cluster.run(1);
    let begun = cluster.costs.moves;
    cluster.run(100);
    assert!(cluster.costs.moves == begun && has_three_votes(&cluster) && !cluster.is_protected(1));
}

#[test]
fn a_lost_zone_gets_no_stand_ins() {
    let mut cluster = filled(slow_layout(), 30);
    cluster.stop(|info| info.zone == "z1");
    cluster.run(5);
    cluster.suspend();
    cluster.run(30);
    assert_eq!(cluster.costs.stand_ins, 0);
}

#[test]
fn stand_ins_leave_a_node_that_is_drained_or_has_lost_its_room_before_they_are_filled() {
    let mut cluster = filled(slow_layout(), 30);
    lose_n1(&mut cluster);
    let (drained, cramped) = (NodeId::of("n4"), NodeId::of("n7"));
    cluster.draining.push(drained);
    cluster.add_nodes(0);
    cluster.node(cramped).capacity_bytes = cluster.nodes[&cramped].bytes * 100 / 75;
    cluster.run(10);
    assert_eq!(cluster.ranges.values().map(|it| &it.route).find(|it| it.range.is_stand_in(drained)), None);
    assert!(has_three_votes(&cluster));
    cluster.run_until(3000, |cluster| {
        assert!(fullest_percent(cluster) <= 85);
        cluster.is_protected(1)
    });
}

/// A fourth node stands in for all of a dead one, and has yet to be filled with most of it.
fn with_one_spare() -> (Cluster, NodeId) {
    let mut cluster = filled(Layout { copy_bytes_per_s: 4 * MIB, ..Layout::new(3, 10) }, 30);
    cluster.stop(|info| info.name == "n1");
    cluster.run(4);
    let spare = cluster.add_nodes(1)[0];
    cluster.run_until(15, has_three_votes);
    (cluster, spare)
}

#[test]
fn a_stand_in_needs_room_only_for_the_values_that_it_lacks() {
    let (mut cluster, spare) = with_one_spare();
    cluster.node(spare).overwritten_percent = 99;
    cluster.node(spare).capacity_bytes = cluster.nodes[&NodeId::of("n0")].bytes * 100 / 83;
    cluster.run_until(600, |cluster| cluster.is_protected(1));
}

#[test]
fn the_status_asks_for_room_if_the_only_stand_in_has_lost_its_own() {
    let (mut cluster, spare) = with_one_spare();
    cluster.node(spare).capacity_bytes = cluster.nodes[&NodeId::of("n0")].bytes / 2;
    cluster.run(300);
    assert!(cluster.status().repair_holds.no_room, "{}", cluster.summary());
}
