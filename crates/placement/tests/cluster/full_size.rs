//! 120 nodes in three zones, with 600 replicas each. A second of the model stands for about twenty.

use crate::model::{Costs, Layout, MIB};
use oncekv_types::NodeId;

#[test]
fn a_repair_keeps_most_of_its_zone_copying_and_peers_then_fall_back_to_32() {
    let layout = Layout { zones: 3, copy_bytes_per_s: 4 * MIB, send_bytes_per_s: 16 * MIB, ..Layout::new(120, 24_000) };
    let mut cluster = layout.build();
    cluster.settle(3000);
    let lost_bytes = cluster.nodes[&NodeId::of("n7")].bytes;
    cluster.stop(|info| info.name == "n7");
    cluster.run(cluster.settings().repair_after.as_secs());
    let seconds = cluster.run_until(3000, |cluster| cluster.is_protected(3));
    let nodes_worth = lost_bytes / cluster.layout.copy_bytes_per_s / seconds;
    assert!(nodes_worth >= 30 && cluster.peers().1 > 32, "{nodes_worth} of 39: {}", cluster.summary());

    cluster.costs = Costs::default();
    cluster.settle(3000);
    assert!(cluster.peers().1 <= 32 && cluster.costs.moved_bytes <= lost_bytes / 5, "{}", cluster.summary());
    assert!(cluster.is_protected(3) && cluster.bytes_spread() <= 0.1);
}
