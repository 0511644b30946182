//! Infers from the peers' silence that a whole zone is lost: at least two of its nodes are missed, and none answers.

use super::Peers;
use oncekv_replication::Surroundings;
use oncekv_types::NodeId;
use std::collections::BTreeSet;

impl Peers {
    /// It has two nodes of a missed peer's zone pinged, for as long as none there answers.
    pub(super) fn find_lost_zones(&mut self) {
        let missed = Vec::from_iter(self.silences().map(|(node, _)| node));
        let needed = missed.iter().map(|node| &self.all[node]).filter(|peer| self.tick < peer.needed_until);
        let zones = BTreeSet::from_iter(needed.map(|peer| peer.info.zone.clone()));
        self.in_lost_zone.clear();
        for zone in zones.into_iter().filter(|zone| !zone.is_empty()) {
            let nodes = Vec::from_iter(self.iter().filter(|(_, info)| info.zone == zone).map(|(node, _)| node));
            if nodes.iter().all(|&node| !self.is_up(node)) {
                nodes.iter().take(2).for_each(|&node| self.probe(node));
                if nodes.iter().filter(|node| missed.contains(node)).count() >= 2 {
                    self.in_lost_zone.extend(nodes);
                }
            }
        }
    }

    /// Whether several nodes of its zone are silent, and none answers.
    pub fn is_in_lost_zone(&self, node: NodeId) -> bool {
        self.in_lost_zone.contains(&node)
    }
}
