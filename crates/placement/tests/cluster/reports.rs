use crate::model::{Cluster, Costs, Layout, MIB, Traffic};
use oncekv_types::{Health, NodeId, RouteTable};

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
