//! Whether a drain could ever finish. The server refuses one that can't, and the command's preview says the same.

use crate::{ClusterStatus, NodeStatus};
use bytesize::ByteSize;
use oncekv_types::REPLICAS;
use std::collections::{BTreeMap, BTreeSet};

/// A move that is no repair leaves one part in this many of its target's disk free.
pub const MOVE_SPARE_PARTS: u64 = 10;

/// Where a node's replicas would go.
pub struct DrainTargets {
    pub nodes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoomToDrain {
    #[error("without {node}, {REPLICAS} replicas would have too few hosts ({hosts}); add a node first")]
    Hosts { node: String, hosts: usize },
    #[error(
        "without {node}, {} need a new place, and the hosts that may take them have room for {}; add a node first",
        needed.display().si(),
        room.display().si()
    )]
    Space { node: String, needed: ByteSize, room: ByteSize },
}

impl ClusterStatus {
    /// A node that is already draining is never refused, so that the request can be repeated.
    pub fn drain_targets(&self, node: &NodeStatus) -> Result<DrainTargets, NoRoomToDrain> {
        if !node.draining {
            self.check_room_without(node)?;
        }
        let free_bytes = self.takers(node).map(|other| other.metrics.disk.available_bytes).sum();
        Ok(DrainTargets { nodes: self.takers(node).count() as u64, free_bytes })
    }

    /// Fails if its replicas can't all move, along with those of the nodes that are draining already.
    pub fn check_room_without(&self, node: &NodeStatus) -> Result<(), NoRoomToDrain> {
        if node.replicas == 0 {
            return Ok(());
        }
        let hosts = self.takers(node).map(|other| &other.host).collect::<BTreeSet<_>>().len();
        if hosts < REPLICAS {
            return Err(NoRoomToDrain::Hosts { node: node.name.clone(), hosts });
        }
        let spare_bytes = |taker: &NodeStatus| match node.up {
            true => taker.metrics.disk.capacity_bytes / MOVE_SPARE_PARTS,
            false => {
                let others = self.takers(node).filter(|other| other.name != taker.name);
                taker.metrics.disk.repair_spare_bytes(others.map(|other| &other.metrics.disk))
            }
        };
        let mut by_host = BTreeMap::<_, (u64, u64)>::new();
        for other in self.stayers(node) {
            let ((held, free), disk) = (by_host.entry(&other.host).or_default(), &other.metrics.disk);
            *held += other.stored_bytes;
            *free += if other.up { disk.available_bytes.saturating_sub(spare_bytes(other)) } else { 0 };
        }
        // A host takes no more than one copy of everything, however much it has free.
        let (mut needed, mut room) = (self.stored_bytes * REPLICAS as u64, 0);
        for (held, free) in by_host.into_values() {
            needed = needed.saturating_sub(held.min(self.stored_bytes));
            room += free.min(self.stored_bytes.saturating_sub(held));
        }
        match room < needed {
            true => {
                Err(NoRoomToDrain::Space { node: node.name.clone(), needed: ByteSize(needed), room: ByteSize(room) })
            }
            false => Ok(()),
        }
    }

    fn stayers(&self, leaver: &NodeStatus) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(|other| other.name != leaver.name && !other.draining)
    }

    fn takers(&self, leaver: &NodeStatus) -> impl Iterator<Item = &NodeStatus> {
        self.stayers(leaver).filter(|other| other.up)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 120 bytes of data. Each node has a host of its own, and holds and has free as given.
    fn cluster(nodes: &[(u64, u64)]) -> ClusterStatus {
        let node = |(number, &(stored_bytes, free_bytes)): (usize, _)| {
            let name = format!("n{number}");
            let mut node =
                NodeStatus { host: name.clone(), name, up: true, replicas: 1, stored_bytes, ..Default::default() };
            (node.metrics.disk.available_bytes, node.metrics.disk.capacity_bytes) =
                (free_bytes, stored_bytes + free_bytes);
            node
        };
        ClusterStatus { stored_bytes: 120, nodes: nodes.iter().enumerate().map(node).collect(), ..Default::default() }
    }

    fn may_drain_first(status: &ClusterStatus) -> bool {
        status.drain_targets(&status.nodes[0]).is_ok()
    }

    #[test]
    fn room_on_a_host_that_has_the_range_already_is_no_room() {
        assert!(!may_drain_first(&cluster(&[(110, 290), (110, 290), (110, 290), (30, 66)])));
        assert!(may_drain_first(&cluster(&[(110, 290), (110, 290), (110, 290), (30, 370)])));
    }

    #[test]
    fn a_move_leaves_a_tenth_of_a_disk_free_and_a_repair_15_percent() {
        for (up, least_free_bytes) in [(true, 133), (false, 141)] {
            for free_bytes in [least_free_bytes - 1, least_free_bytes] {
                let mut status = cluster(&[(120, 280), (120, 280), (120, 280), (0, free_bytes)]);
                status.nodes[0].up = up;
                assert_eq!(may_drain_first(&status), free_bytes == least_free_bytes, "{up}, {free_bytes}");
            }
        }
    }

    #[test]
    fn a_drain_that_is_under_way_keeps_its_room() {
        let mut status = cluster(&[(120, 0), (120, 0), (120, 0), (0, 400), (0, 70), (0, 30)]);
        assert!(may_drain_first(&status));
        status.nodes[1].draining = true;
        assert!(!may_drain_first(&status));
    }
}
