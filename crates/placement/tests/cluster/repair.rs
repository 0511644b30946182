use crate::model::{Cluster, Costs, Layout, MIB, Traffic};
use oncekv_placement::RepairMarks;
use oncekv_service::{Health, RepairHolds};
use oncekv_types::{NodeId, RouteTable};

#[test]
fn a_dead_node_is_rebuilt_ten_times_faster_than_one_peer_could() {
    let mut cluster = Layout::new(120, 8000).build();
    cluster.settle(300);
    cluster.costs = Costs::default();
    let lost_bytes = cluster.nodes[&NodeId::of("n7")].bytes;
    cluster.stop(|info| info.name == "n7");
    cluster.run(6);
    let status = cluster.status();
    assert_eq!((cluster.costs.moves, status.health, status.repair_bytes), (0, Health::Degraded, lost_bytes));
    assert_eq!((status.repair_starts_in_seconds, status.repair_seconds_left), (Some(1), None));
    cluster.run(4);

    let seconds = 2 + cluster.run_until(100, |cluster| cluster.is_protected(1));
    let one_peer_seconds = lost_bytes / cluster.layout.copy_bytes_per_s;
    assert!(seconds * 10 <= one_peer_seconds, "{seconds} s against {one_peer_seconds} s");
    cluster.settle(60);
    assert!(cluster.costs.moved_bytes <= lost_bytes * 12 / 10, "{}", cluster.summary());
    assert_eq!(cluster.status().health, Health::Healthy);
}

#[test]
fn a_lost_zone_is_rebuilt_in_the_others_once_that_is_approved_and_refilled_when_it_returns() {
    let mut cluster = Layout { zones: 3, ..Layout::new(90, 3000) }.build();
    cluster.settle(300);
    cluster.stop(|info| info.zone == "z1");
    approve(&mut cluster, "z1");
    cluster.run(4);
    assert!(cluster.coordinator.spent_approvals().is_empty());
    cluster.run_until(300, |cluster| cluster.is_protected(2));
    cluster.settle(300);
    assert_eq!(cluster.coordinator.spent_approvals(), ["z1"]);
    assert!(cluster.bytes_spread() <= 0.1);

    cluster.nodes.values_mut().for_each(|node| node.up = true);
    cluster.settle(900);
    assert!(cluster.is_protected(3) && cluster.bytes_spread() <= 0.1);
}

fn approve(cluster: &mut Cluster, zone: &str) {
    cluster.coordinator.set_repair_marks(RepairMarks { is_paused: false, approved_zones: [zone.into()].into() });
}

/// At rest, with disks that are about this full.
pub fn filled(layout: Layout, percent: u64) -> Cluster {
    let mut cluster = layout.build();
    cluster.settle(300);
    let mean_bytes = cluster.nodes.values().map(|node| node.bytes).sum::<u64>() / cluster.nodes.len() as u64;
    cluster.nodes.values_mut().for_each(|node| node.capacity_bytes = mean_bytes * 100 / percent);
    cluster.settle(300);
    cluster.costs = Costs::default();
    cluster
}

pub fn fullest_percent(cluster: &Cluster) -> u64 {
    cluster.nodes.values().filter(|node| node.up).map(|node| node.bytes * 100 / node.capacity_bytes).max().unwrap()
}

#[test]
fn a_lost_zone_waits_and_nothing_moves_though_its_nodes_return_one_by_one() {
    let mut cluster = filled(Layout { zones: 3, ..Layout::new(15, 600) }, 30);
    cluster.stop(|info| info.zone == "z1");
    cluster.run(100);
    let status = cluster.status();
    assert_eq!(status.repair_holds, RepairHolds { lost_zones: vec!["z1".into()], ..RepairHolds::default() });
    assert_eq!((status.repair_starts_in_seconds, status.repair_seconds_left), (None, None));
    while let Some(node) = cluster.nodes.values_mut().find(|node| !node.up) {
        node.up = true;
        cluster.run(2);
    }
    cluster.run_until(60, |cluster| cluster.status().health == Health::Healthy);
    assert_eq!(cluster.costs.moves, 0);
}

#[test]
fn a_node_that_does_not_return_with_its_zone_is_rebuilt() {
    let mut cluster = filled(Layout { zones: 3, ..Layout::new(15, 600) }, 30);
    cluster.stop(|info| info.zone == "z1");
    cluster.run(30);
    cluster.nodes.values_mut().filter(|node| !node.up).skip(1).for_each(|node| node.up = true);
    cluster.run_until(200, |cluster| cluster.is_protected(3));
}

#[test]
fn a_repair_stops_where_it_would_fill_a_disk_past_85_percent() {
    let mut cluster = filled(Layout { zones: 3, ..Layout::new(9, 600) }, 73);
    cluster.stop(|info| info.zone == "z1");
    approve(&mut cluster, "z1");
    cluster.run(400);
    let status = cluster.status();
    // Three of those percent are kept for the log's free blocks.
    assert!((80..=82).contains(&fullest_percent(&cluster)), "{}%", fullest_percent(&cluster));
    assert!(status.repair_holds.no_room && status.repair_seconds_left.is_none(), "{:?}", status.repair_holds);
}

#[test]
fn free_blocks_inside_files_count_as_room_for_a_node_s_repair_but_not_for_a_zone_s() {
    let with_holes = |percent| filled(Layout { zones: 3, hole_percent: 12, ..Layout::new(30, 1500) }, percent);
    let mut cluster = with_holes(60);
    cluster.stop(|info| info.zone == "z1");
    approve(&mut cluster, "z1");
    cluster.run(200);
    assert!((71..=73).contains(&fullest_percent(&cluster)), "{}%", fullest_percent(&cluster));

    let mut cluster = with_holes(73);
    cluster.stop(|info| info.name == "n1");
    cluster.run_until(200, |cluster| cluster.is_protected(3));
}

#[test]
fn a_cluster_of_three_that_is_past_that_limit_can_replace_a_machine() {
    let mut cluster = filled(Layout::new(3, 100), 88);
    let capacity_bytes = cluster.nodes[&NodeId::of("n0")].capacity_bytes;
    cluster.stop(|info| info.name == "n1");
    let new = cluster.add_nodes(1)[0];
    cluster.node(new).capacity_bytes = capacity_bytes;
    cluster.run_until(400, |cluster| cluster.is_protected(1));
}

#[test]
fn a_paused_repair_begins_as_it_is_resumed() {
    let mut cluster = filled(Layout::new(6, 100), 30);
    cluster.coordinator.set_repair_marks(RepairMarks { is_paused: true, ..RepairMarks::default() });
    cluster.stop(|info| info.name == "n1");
    cluster.run(100);
    assert!(cluster.costs.moves == 0 && cluster.status().repair_holds.paused);
    cluster.coordinator.set_repair_marks(RepairMarks::default());
    cluster.run_until(3, |cluster| cluster.costs.moves > 0);
}

#[test]
fn a_repair_leaves_a_drained_node_alone_until_the_drain_is_called_off() {
    let (mut cluster, drained) = (Layout::new(4, 50).build(), NodeId::of("n3"));
    cluster.draining.push(drained);
    cluster.add_nodes(0);
    cluster.settle(100);
    cluster.stop(|info| info.name == "n1");
    cluster.run(60);
    assert_eq!(cluster.nodes[&drained].replicas, 0);
    cluster.draining.clear();
    cluster.add_nodes(0);
    cluster.run_until(100, |cluster| cluster.is_protected(1));
}

#[test]
fn hot_ranges_move_while_a_long_repair_goes_on() {
    let layout = Layout { range_bytes: 256 * MIB, range_max_bytes: 256 * MIB, ..Layout::new(12, 4000) };
    let mut cluster = Layout { capacity_bytes: 1 << 40, ..layout }.build();
    cluster.settle(3000);
    cluster.stop(|info| info.name == "n1");
    cluster.run(15);
    cluster.traffic = Some(Traffic::hot_folder(100 * MIB, 0.5));
    cluster.run(90);
    let efficiency = cluster.traffic.as_ref().unwrap().efficiency;
    // Relief ends once no node is 35% above its share.
    assert!(!cluster.is_protected(1) && efficiency >= 0.6, "{}", cluster.summary());
}

#[test]
fn a_dead_member_stays_until_there_is_a_node_to_replace_it() {
    let mut cluster = Layout::new(3, 20).build();
    cluster.stop(|info| info.name == "n1");
    cluster.run(60);
    assert_eq!((cluster.costs.moves, cluster.status().ranges_at_risk), (0, 21));
    cluster.add_nodes(1);
    cluster.run_until(60, |cluster| cluster.status().health == Health::Healthy);
}

#[test]
fn one_node_grows_to_three_copies() {
    let mut cluster = Layout::new(1, 10).build();
    for copies in 1..=3 {
        cluster.settle(60);
        assert!(cluster.ranges.values().all(|range| range.route.range.voters().count() == copies));
        assert_eq!(cluster.status().health, Health::Healthy);
        cluster.add_nodes(1);
    }
}

#[test]
fn a_drained_node_hands_its_data_straight_to_its_replacement() {
    let (mut cluster, old) = (Layout::new(6, 200).build(), NodeId::of("n0"));
    cluster.settle(100);
    cluster.costs = Costs::default();
    let bytes = cluster.nodes[&old].bytes;
    cluster.draining.push(old);
    cluster.add_nodes(1);
    cluster.settle(300);
    assert_eq!(cluster.nodes[&old].replicas, 0);
    assert!(cluster.costs.moved_bytes <= bytes * 12 / 10 && cluster.bytes_spread() <= 0.1, "{}", cluster.summary());
}

#[test]
fn a_repair_takes_about_as_long_as_each_estimate_says() {
    for (nodes, ranges, range_bytes) in [(6, 400, 64 * MIB), (40, 1000, 1024 * MIB), (5, 3000, 2 * MIB)] {
        let layout = Layout { range_bytes, range_max_bytes: range_bytes, ..Layout::new(nodes, ranges) };
        let mut cluster = Layout { capacity_bytes: 1 << 40, ..layout }.build();
        cluster.settle(3000);
        cluster.stop(|info| info.name == "n1");
        let mut estimates = Vec::new();
        while !cluster.is_protected(1) {
            estimates.push(cluster.status().repair_seconds_left);
            cluster.run(1);
        }
        assert!(estimates.iter().flatten().count() * 2 > estimates.len(), "{estimates:?}");
        for (left, estimate) in (1..).zip(estimates.iter().rev()) {
            let holds = |estimate| estimate <= 2 * left + 10 && left <= 2 * estimate + 10;
            assert!(estimate.is_none_or(holds), "with {left} s left: {estimates:?}");
        }
    }
}

#[test]
fn a_new_coordinator_carries_on_a_repair_without_waiting_anew() {
    let mut cluster = Layout::new(6, 400).build();
    cluster.settle(300);
    cluster.stop(|info| info.name == "n1");
    cluster.run(15);
    let mut routes = RouteTable::default();
    cluster.ranges.values().for_each(|range| drop(routes.learn(&range.route)));
    cluster.replace_coordinator(&routes);
    cluster.run(4);
    cluster.costs = Costs::default();
    cluster.run(cluster.settings().repair_after.as_secs() - 5);
    assert!(cluster.costs.moves > 0 && cluster.status().repair_starts_in_seconds.is_none(), "{}", cluster.summary());
}
