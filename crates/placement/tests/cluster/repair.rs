use crate::model::{Costs, Layout, MIB};
use oncekv_types::{Health, NodeId};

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
fn a_lost_zone_is_rebuilt_in_the_others_and_refilled_when_it_returns() {
    let mut cluster = Layout { zones: 3, ..Layout::new(90, 3000) }.build();
    cluster.settle(300);
    cluster.stop(|info| info.zone == "z1");
    cluster.run_until(300, |cluster| cluster.is_protected(2));
    cluster.settle(300);
    assert!(cluster.bytes_spread() <= 0.1);

    cluster.nodes.values_mut().for_each(|node| node.up = true);
    cluster.settle(900);
    assert!(cluster.is_protected(3) && cluster.bytes_spread() <= 0.1);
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
