use crate::model::{Cluster, Costs, Layout, MIB, Traffic};

fn new_cluster(nodes: usize, disk_bytes_per_s: u64) -> Cluster {
    let layout = Layout::new(3, 1);
    let copy_bytes_per_s = disk_bytes_per_s / 2;
    let mut cluster =
        Layout { range_bytes: 0, range_max_bytes: 32 << 30, capacity_bytes: 2 << 40, copy_bytes_per_s, ..layout }
            .build();
    cluster.add_nodes(nodes - 3);
    cluster.run(3);
    cluster.traffic = Some(Traffic::uniform(disk_bytes_per_s));
    cluster.traffic.as_mut().unwrap().grows = true;
    cluster
}

fn efficiency(cluster: &Cluster) -> f64 {
    cluster.traffic.as_ref().unwrap().efficiency
}

#[test]
fn a_new_cluster_spreads_its_first_load_within_a_minute() {
    for (nodes, disk_mib_per_s) in [(12, 100), (40, 100), (120, 100), (120, 10)] {
        let mut cluster = new_cluster(nodes, disk_mib_per_s * MIB);
        let seconds = cluster.run_until(60, |cluster| efficiency(cluster) >= 0.85);
        println!("{nodes} nodes, {seconds} s: {}", cluster.summary());
        cluster.run(30);
        assert!(efficiency(&cluster) >= 0.9 && cluster.ranges.len() <= nodes * 12, "{}", cluster.summary());
    }
}

#[test]
fn three_nodes_spread_their_leaders_in_seconds_and_move_nothing() {
    let mut cluster = new_cluster(3, 100 * MIB);
    cluster.run_until(6, |cluster| cluster.status().nodes.iter().all(|node| node.leaders > 0));
    cluster.run(20);
    let early = cluster.costs;
    cluster.run(120);
    assert_eq!(cluster.costs.moves, 0);
    assert!(cluster.ranges.len() <= 16 && cluster.costs.hand_overs <= early.hand_overs + 3, "{}", cluster.summary());
}

#[test]
fn uneven_traffic_is_evened_out_and_then_left_alone() {
    for (nodes, capped) in [(12, 2), (40, 4), (120, 12)] {
        let mut cluster = Layout::new(nodes, nodes as u64 * 15).build();
        cluster.traffic = Some(Traffic::zipf(100 * MIB, capped));
        cluster.run(120);
        cluster.costs = Costs::default();
        cluster.run(300);
        let written = nodes as u64 * 100 * MIB * 300;
        assert!(efficiency(&cluster) >= 0.88 && cluster.bytes_spread() <= 0.15);
        assert!(cluster.costs.moved_bytes <= written / 500);
    }
}

#[test]
fn a_light_load_splits_nothing() {
    let mut cluster = new_cluster(12, MIB / 10);
    cluster.traffic.as_mut().unwrap().grows = false;
    cluster.run(60);
    assert_eq!((cluster.costs.splits, cluster.costs.moves), (0, 0));
}

#[test]
fn a_cluster_stays_healthy_while_it_splits_and_spreads() {
    let mut cluster = Layout { fault_rate: 0.0, ..Layout::new(12, 40) }.build();
    cluster.run(3);
    cluster.add_nodes(28);
    cluster.traffic = Some(Traffic::zipf(100 * MIB, 10));
    for _ in 0..60 {
        cluster.run(1);
        let status = cluster.status();
        assert_eq!((status.health, status.ranges_at_risk), (oncekv_service::Health::Healthy, 0));
    }
    assert!(cluster.costs.moves > 100 && cluster.costs.splits > 50 && cluster.costs.hand_overs > 50);
}

#[test]
fn a_weaker_node_leads_only_what_it_can_and_its_share_again_once_it_is_as_strong() {
    let mut cluster = Layout::new(12, 480).build();
    cluster.traffic = Some(Traffic::uniform(100 * MIB));
    let run_with = |cluster: &mut Cluster, first_leads_with_ease, seconds| {
        for node in cluster.nodes.values_mut() {
            node.leads_with_ease = Some(if node.info.name == "n1" { first_leads_with_ease } else { 100 });
        }
        cluster.run(seconds);
        let first = cluster.status().nodes.into_iter().find(|node| node.name == "n1").unwrap();
        assert_eq!(first.slow, None);
        first.leaders
    };
    assert!(run_with(&mut cluster, 100, 30) >= 35);
    assert!((8..=22).contains(&run_with(&mut cluster, 15, 8)), "{}", cluster.summary());
    cluster.costs = Costs::default();
    assert!((8..=22).contains(&run_with(&mut cluster, 15, 120)), "{}", cluster.summary());
    assert!(cluster.costs.hand_overs <= 60, "{}", cluster.summary());
    assert!(run_with(&mut cluster, 100, 90) >= 30, "{}", cluster.summary());
}

/// Runs with n1's pings late by so much, whatever it leads. Returns the load of its replicas, as a part of the mean.
fn share_of_a_late_node(cluster: &mut Cluster, late_ms: u64, seconds: u64) -> f64 {
    for node in cluster.nodes.values_mut() {
        (node.leads_with_ease, node.late_ms) = (Some(1000), if node.info.name == "n1" { late_ms } else { 0 });
    }
    cluster.run(seconds);
    let mean = cluster.nodes.values().map(|node| node.load).sum::<f64>() / cluster.nodes.len() as f64;
    cluster.nodes[&oncekv_types::NodeId::of("n1")].load / mean
}

#[test]
fn hot_replicas_leave_a_node_that_stays_late_and_return_once_it_is_prompt() {
    let mut cluster = Layout { zones: 3, ..Layout::new(12, 120) }.build();
    cluster.traffic = Some(Traffic::uniform(100 * MIB));
    assert!(share_of_a_late_node(&mut cluster, 0, 60) > 0.9);
    assert!(share_of_a_late_node(&mut cluster, 20, 25) > 0.9, "a short strain has moved data");
    assert!(share_of_a_late_node(&mut cluster, 20, 480) < 0.1, "{}", cluster.summary());
    share_of_a_late_node(&mut cluster, 20, 60);
    cluster.costs = Costs::default();
    assert!(share_of_a_late_node(&mut cluster, 20, 120) < 0.1 && cluster.costs.moves == 0, "{}", cluster.summary());
    assert!(cluster.is_protected(3));
    assert!(share_of_a_late_node(&mut cluster, 0, 240) > 0.85, "{}", cluster.summary());
}

#[test]
fn ranges_that_are_large_for_their_load_stay_on_a_late_node() {
    let mut cluster = Layout { zones: 3, ..Layout::new(12, 480) }.build();
    cluster.traffic = Some(Traffic::uniform(MIB));
    assert!(share_of_a_late_node(&mut cluster, 20, 120) > 0.8, "{}", cluster.summary());
}
