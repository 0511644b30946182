//! Under a steady load, placement comes to rest, though nodes have hitches.

use crate::model::{Cluster, Costs, Layout, MIB, Traffic};
use oncekv_types::NodeId;

const NODE_LOAD: u64 = 10 * MIB;

/// Each node holds what it writes in about a minute, and its loop is two thirds full.
fn busy_cluster(nodes: usize) -> Cluster {
    let mut cluster = Layout { zones: 3, range_bytes: 32 * MIB, ..Layout::new(nodes, 8 * nodes as u64) }.build();
    cluster.traffic = Some(Traffic::uniform(NODE_LOAD));
    steal_from(&mut cluster, &[]);
    cluster.run(120);
    cluster.costs = Costs::default();
    cluster
}

/// Those nodes lose over half of their processors, and the others get theirs back.
fn steal_from(cluster: &mut Cluster, victims: &[usize]) {
    for node in cluster.nodes.values_mut() {
        let is_victim = victims.iter().any(|number| node.info.name == format!("n{number}"));
        node.loop_load = Some(NODE_LOAD as f64 * if is_victim { 0.8 } else { 2.0 });
    }
}

fn leaders_on(cluster: &Cluster, name: &str) -> usize {
    cluster.ranges.values().filter(|range| range.route.leader == Some(NodeId::of(name))).count()
}

#[test]
fn a_short_strain_moves_leaders_and_no_replica() {
    let mut cluster = busy_cluster(12);
    let replicas = |cluster: &Cluster| cluster.nodes[&NodeId::of("n1")].replicas;
    let (before, held) = (leaders_on(&cluster, "n1"), replicas(&cluster));
    steal_from(&mut cluster, &[1]);
    cluster.run(20);
    assert!(leaders_on(&cluster, "n1") <= before / 3, "{}", cluster.summary());
    steal_from(&mut cluster, &[]);
    cluster.run(5);
    assert!(replicas(&cluster) >= held, "{}", cluster.summary());
    cluster.run(150);
    assert!(leaders_on(&cluster, "n1") >= before * 2 / 3, "{}", cluster.summary());
}

#[test]
fn strain_that_wanders_among_the_nodes_costs_under_two_percent_of_any_minute_s_writes() {
    let mut cluster = busy_cluster(48);
    for minute in 0..10 {
        steal_from(&mut cluster, &Vec::from_iter((0..6).map(|victim| (victim * 8 + minute / 2) % 48)));
        cluster.costs = Costs::default();
        cluster.run(60);
        assert!(cluster.costs.moved_bytes < cluster.costs.written_bytes / 50, "{minute}: {}", cluster.summary());
    }
}

#[test]
fn short_stalls_move_hardly_any_replica() {
    let mut cluster = busy_cluster(12);
    for second in 0..120 {
        cluster.stall(NodeId::of(&format!("n{}", second % 12)));
        cluster.run(1);
    }
    // The noise in the load alone moves as many.
    assert!(cluster.costs.moves <= 4, "{}", cluster.summary());
}

#[test]
fn a_node_whose_disk_keeps_stalling_is_handed_no_range_until_that_ends() {
    let mut cluster = busy_cluster(12);
    let (stalling, before) = (NodeId::of("n1"), leaders_on(&cluster, "n1"));
    for stalls in 1..=20 {
        cluster.stall(stalling);
        cluster.run(4);
        if stalls == 2 {
            cluster.costs = Costs::default();
        }
        assert!(stalls == 1 || leaders_on(&cluster, "n1") <= 1, "{}", cluster.summary());
    }
    let Costs { hand_overs, refused_hand_overs, .. } = cluster.costs;
    assert!(hand_overs + refused_hand_overs <= before as u64, "{}", cluster.summary());
    cluster.run(20);
    assert!(leaders_on(&cluster, "n1") >= before * 2 / 3, "{}", cluster.summary());
}
