//! The cases in which a range waits for a dead member by design, and an operator vouches for the other disks, or starts an empty
//! node under its name.
//!
//! In any other case, the cluster has to get over a death unaided.

use crate::{Cluster, ms, secs};
use oncekv_placement::rescue;
use oncekv_service::{ClusterStatus, Request, Response};
use oncekv_types::{NodeId, REPLICAS};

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
        let awaited = Vec::from_iter(
            self.nodes().filter(|&it| self.machines[it].destroyed && self.why_awaited(self.id(it)).is_some()),
        );
        let has_hosts_enough = self.machines.iter().filter(|machine| !machine.destroyed).count() >= REPLICAS;
        if !awaited.is_empty() && has_hosts_enough && self.dice.chance(50) {
            self.coverage.hit("operator: vouched");
            self.vouch(&awaited);
            self.sleep(secs(10));
        }
        self.take_over_the_awaited();
        self.make_room_for_repair();
        // A node that has just started may have told the others of another dead one, which they then name and wait for.
        if !awaited.is_empty() {
            self.take_over_the_awaited();
        }
    }

    fn take_over_the_awaited(&mut self) {
        for node in self.nodes() {
            if let Some(reason) = self.machines[node].destroyed.then(|| self.why_awaited(self.id(node))).flatten() {
                self.coverage.hit(reason);
                self.take_over(node);
            }
        }
    }

    /// If the status says that a repair has nowhere to go, does as it advises: calls off the drains, or else adds a node.
    fn make_room_for_repair(&mut self) {
        let deadline = self.now + secs(30);
        while self.now < deadline && self.healthy_status().is_err() {
            let via = self.any_node();
            if let Some(status) = self.status(via).filter(ClusterStatus::repair_needs_drained_nodes) {
                let drained = Vec::from_iter(status.nodes.iter().filter(|node| node.up && node.draining));
                if drained.is_empty() && status.repair_holds.no_room {
                    self.coverage.hit("operator: a node added for a repair");
                    self.join();
                    return;
                }
                for node in drained {
                    self.coverage.hit("operator: a drain called off for a repair");
                    self.set_draining(self.number(NodeId::of(&node.name)), false);
                }
            }
            self.sleep(secs(4));
        }
    }

    /// As `oncekv node vouch` does.
    pub fn vouch(&mut self, absent: &[usize]) {
        let absent = Vec::from_iter(absent.iter().map(|&node| self.id(node)));
        for has_waited in [None, Some(true)] {
            let up = Vec::from_iter(self.nodes().filter(|&node| self.machines[node].is_up()));
            let tell =
                |node| self.submit(node, Request::Vouch { node: self.id(node), absent: absent.clone(), has_waited });
            let calls = Vec::from_iter(up.into_iter().map(tell));
            self.run_until(secs(1), |cluster| calls.iter().all(|&id| cluster.answer(id).is_some()));
            if has_waited.is_some() || !calls.iter().any(|&id| matches!(self.answer(id), Some(Ok(Response::HasMoved))))
            {
                return;
            }
            self.coverage.hit("operator: a vouch waited for a disk that had moved");
            // A node's clock may be 3% slow.
            self.sleep(rescue::WAIT.mul_f64(1.04));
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
