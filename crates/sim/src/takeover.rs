//! The cases in which a range waits for a dead member by design, and an operator starts an empty node under its name.
//!
//! In any other case, the cluster has to get over a death unaided.

use crate::{Cluster, ms, secs};
use oncekv_types::NodeId;

impl Cluster {
    pub fn replace_the_awaited(&mut self) {
        if !self.machines.iter().any(|machine| machine.destroyed) {
            return;
        }
        self.set_load(None);
        let deadline = self.now + secs(30);
        while self.now < deadline {
            if self.healthy_status().is_ok() {
                return self.coverage.hit("node: death repaired unaided");
            }
            self.sleep(ms(300));
        }
        for node in self.nodes() {
            if let Some(reason) = self.machines[node].destroyed.then(|| self.why_awaited(self.id(node))).flatten() {
                self.coverage.hit(reason);
                self.take_over(node);
            }
        }
    }

    fn why_awaited(&self, dead: NodeId) -> Option<&'static str> {
        let nodes = || self.machines.iter().flat_map(|machine| &machine.process).map(|process| &process.node);
        let awaited = nodes().flat_map(|node| node.awaited()).filter(|member| member.node == dead);
        let needs_it =
            |node: &oncekv_node::Node| node.routes().iter().any(|route| !route.range.has_quorum(|voter| voter != dead));
        match awaited.map(|member| member.role.votes()).max() {
            Some(true) => Some("operator: dead voter, and a reboot"),
            _ if nodes().any(needs_it) => Some("operator: dead voter of only two"),
            Some(false) => Some("operator: dead non-voter, and a reboot"),
            None if nodes().any(|node| node.awaited_keepers().contains(&dead)) => {
                Some("operator: dead keeper, and a reboot of all members")
            }
            None => None,
        }
    }
}
