use crate::model::{Cluster, Costs, Layout, MIB, Traffic};
use oncekv_service::{ClusterStatus, Health};
use oncekv_types::{NodeId, RouteTable};

fn knows_the_truth(cluster: &Cluster) -> bool {
    let mut truth = RouteTable::default();
    cluster.ranges.values().for_each(|range| drop(truth.learn(&range.route)));
    let status = cluster.status();
    cluster.nodes.values().all(|node| node.routes.iter().eq(truth.iter()))
        && status.live_bytes == cluster.ranges.values().map(|range| range.bytes).sum::<u64>()
        && (status.ranges, status.health) == (cluster.ranges.len() as u64, Health::Healthy)
}

#[test]
fn every_node_learns_every_route_through_a_bad_network_and_new_coordinators() {
    for seed in 0..5 {
        let mut cluster = Layout { seed, fault_rate: 0.25, keeps_routes: true, ..Layout::new(5, 700) }.build();
        cluster.traffic = Some(Traffic::uniform(100 * MIB));
        cluster.traffic.as_mut().unwrap().grows = true;
        for round in 0..8 {
            let id = NodeId::of(&format!("n{}", round % 5));
            cluster.stop(|info| info.id() == id);
            cluster.run(2);
            cluster.node(id).up = true;
            cluster.run(round);
            let known = cluster.nodes[&id].routes.clone();
            cluster.replace_coordinator(&known);
        }
        cluster.traffic = None;
        cluster.run_until(200, knows_the_truth);
    }
}

#[test]
fn a_settled_cluster_reports_no_ranges() {
    let mut cluster = Layout::new(12, 1000).build();
    cluster.settle(200);
    cluster.costs = Costs::default();
    cluster.run(60);
    assert_eq!(cluster.costs.ranges_reported, 0);
}

#[test]
fn a_new_coordinator_leaves_a_balanced_cluster_alone() {
    let mut cluster = Layout::new(12, 1000).build();
    cluster.settle(200);
    cluster.costs = Costs::default();
    cluster.replace_coordinator(&RouteTable::default());
    assert_ne!(cluster.status().health, Health::Healthy);
    cluster.run(30);
    assert_eq!((cluster.costs.moves, cluster.costs.hand_overs, cluster.status().health), (0, 0, Health::Healthy));
}

#[test]
fn ranges_that_no_leader_has_reported_are_said_to_be_uncounted() {
    let mut cluster = Layout::new(3, 10).build();
    cluster.settle(200);
    let mut known = RouteTable::default();
    cluster.ranges.values().for_each(|range| drop(known.learn(&range.route)));
    assert_eq!(cluster.status().ranges_uncounted, None);
    cluster.stop(|info| info.name != "n0");
    cluster.run(10);
    cluster.replace_coordinator(&known);
    cluster.run(10);
    let status = cluster.status();
    assert!(status.live_bytes == 0 && status.ranges_uncounted >= Some(9), "{status:?}");
}

#[test]
fn copies_on_their_way_to_a_dead_node_are_not_its_replicas() {
    let mut cluster = Layout { range_bytes: 4096 * MIB, ..Layout::new(3, 30) }.build();
    cluster.settle(200);
    let new = cluster.add_nodes(1)[0];
    let of_new = |status: ClusterStatus| status.nodes.into_iter().find(|node| node.name == "n3");
    cluster.run_until(200, |cluster| of_new(cluster.status()).is_some_and(|node| node.replicas > 0));
    let node = of_new(cluster.status_without(new)).unwrap();
    assert!(node.replicas == 0 && node.live_bytes == 0 && node.is_member(), "{node:?}");
}
