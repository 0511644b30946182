use crate::model::{Cluster, Costs, Layout, MIB};
use oncekv_service::Health;
use oncekv_types::NodeId;

/// Doubles a settled cluster, and returns the bytes moved over the bytes that had to.
fn double(cluster: &mut Cluster) -> f64 {
    cluster.settle(300);
    cluster.costs = Costs::default();
    let necessary = cluster.nodes.values().map(|node| node.bytes).sum::<u64>() / 2;
    cluster.add_nodes(cluster.nodes.len());
    cluster.settle(900);
    cluster.costs.moved_bytes as f64 / necessary as f64
}

#[test]
fn six_nodes_grow_to_twelve_and_move_little_more_than_they_must() {
    for seed in 0..20 {
        let mut cluster = Layout { seed, ..Layout::new(6, 1 + seed * seed) }.build();
        let moved = double(&mut cluster);
        assert!(moved <= 1.2 && cluster.bytes_spread() <= 0.1, "seed {seed} moved {moved}: {}", cluster.summary());
        assert_eq!(cluster.status().health, Health::Healthy);
    }
}

#[test]
fn a_large_cluster_doubles_and_keeps_its_zones_and_few_peers() {
    let mut cluster = Layout { zones: 3, ..Layout::new(90, 3000) }.build();
    let moved = double(&mut cluster);
    assert!(moved <= 1.2 && cluster.bytes_spread() <= 0.1 && cluster.is_protected(3), "{moved}");
    assert!(cluster.leader_spread() <= 0.25);
    assert!(cluster.peers().1 <= 2 * cluster.settings().peers, "{:?}", cluster.peers());
}

#[test]
fn bytes_follow_capacity() {
    let mut cluster = Layout::new(8, 400).build();
    cluster.nodes.values_mut().take(2).for_each(|node| node.capacity_bytes *= 2);
    cluster.settle(300);
    assert!(cluster.bytes_spread() <= 0.1, "{}", cluster.summary());
}

#[test]
fn zones_of_unequal_size_each_keep_one_copy_and_even_out_within() {
    let mut cluster = Layout { zones: 3, ..Layout::new(6, 200) }.build();
    cluster.add_nodes(1);
    cluster.settle(300);
    assert!(cluster.is_protected(3));
    let copy: u64 = cluster.ranges.values().map(|range| range.bytes).sum();
    for node in cluster.nodes.values() {
        let share = copy / if node.info.zone == "z0" { 3 } else { 2 };
        assert!(node.bytes.abs_diff(share) <= share / 10, "{} has {} of {share}", node.info.name, node.bytes);
    }
}

#[test]
fn nodes_on_one_host_share_its_copy() {
    let mut cluster = Layout { nodes_per_host: 3, ..Layout::new(9, 300) }.build();
    let moved = double(&mut cluster);
    assert!(moved <= 1.2 && cluster.bytes_spread() <= 0.1, "{moved}");
}

#[test]
fn a_second_disk_of_the_only_host_gets_its_share() {
    let mut cluster = Layout { nodes_per_host: 2, ..Layout::new(1, 100) }.build();
    double(&mut cluster);
    assert!(cluster.bytes_spread() <= 0.1, "{}", cluster.summary());
}

#[test]
fn a_full_node_sheds_and_takes_nothing() {
    let mut cluster = Layout::new(6, 200).build();
    cluster.settle(100);
    let node = cluster.node(NodeId::of("n0"));
    node.capacity_bytes = node.bytes;
    cluster.settle(300);
    assert!(cluster.nodes[&NodeId::of("n0")].bytes < cluster.nodes[&NodeId::of("n0")].capacity_bytes / 2);

    cluster.nodes.values_mut().for_each(|node| node.capacity_bytes = node.bytes);
    cluster.run(3);
    cluster.costs = Costs::default();
    cluster.stop(|info| info.name == "n1");
    cluster.run(60);
    assert_eq!(cluster.costs.moves, 0);
}

#[test]
fn a_full_node_sheds_ranges_that_wait_to_merge() {
    for seed in 0..10 {
        let (mut cluster, id) = (Layout { seed, ..Layout::new(6, 60) }.build(), NodeId::of("n0"));
        cluster.settle(100);
        // Its ranges are the larger of their pairs, and no neighbour can move to it.
        cluster.node(id).recovering = 1;
        for range in cluster.ranges.values_mut().skip(1) {
            range.bytes = if range.route.range.nodes().any(|node| node == id) { MIB / 50 } else { MIB / 100 };
        }
        cluster.run(10);
        (cluster.node(id).capacity_bytes, cluster.node(id).recovering) = (1000, 0);
        cluster.run_until(30, |cluster| cluster.nodes[&id].bytes == 0);
    }
}

#[test]
fn leaders_return_to_a_node_within_seconds_once_it_has_recovered() {
    let (mut cluster, id) = (Layout::new(3, 300).build(), NodeId::of("n2"));
    cluster.stop(|info| info.name == "n2");
    cluster.run(20);
    (cluster.node(id).up, cluster.node(id).recovering) = (true, 1);
    cluster.run(10);
    assert_eq!(cluster.status().nodes[2].leaders, 0);
    cluster.node(id).recovering = 0;
    cluster.run_until(5, |cluster| cluster.leader_spread() <= 0.1);
    assert_eq!(cluster.costs.moves, 0);
}

#[test]
fn emptied_ranges_merge_and_full_ones_stay() {
    for nodes in [3, 12] {
        let mut cluster = Layout { zones: 3, ..Layout::new(nodes, 200) }.build();
        cluster.run(60);
        assert_eq!(cluster.costs.merges, 0);
        cluster.ranges.values_mut().skip(101).for_each(|range| range.bytes = MIB / 100);
        cluster.run_until(120, |cluster| cluster.ranges.len() == 102);
        cluster.settle(100);
        assert!(cluster.is_protected(3) && cluster.bytes_spread() <= 0.1);
        assert_eq!((cluster.status().ranges, cluster.status().health), (102, Health::Healthy));
    }
}

#[test]
fn balance_does_not_undo_a_slow_move_that_was_made_for_a_merge() {
    for seed in 0..20 {
        let layout = Layout { seed, range_bytes: MIB / 2, copy_bytes_per_s: 2000, ..Layout::new(4, 6) };
        let mut cluster = layout.build();
        cluster.run(3000);
        let moves = cluster.costs.moves;
        cluster.run(1000);
        assert_eq!(cluster.costs.moves, moves, "seed {seed}: {}", cluster.summary());
    }
}
