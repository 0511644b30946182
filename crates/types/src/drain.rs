//! Whether a drain could ever finish. The server refuses one that can't, and the command's preview says the same.

use crate::{ClusterStatus, NodeStatus, REPLICAS};
use bytesize::ByteSize;
use std::collections::BTreeSet;

/// Where a node's replicas would go.
pub struct DrainTargets {
    pub nodes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoRoomToDrain {
    #[error("without {node}, {REPLICAS} replicas would have too few hosts ({hosts}); add a node first")]
    Hosts { node: String, hosts: usize },
    #[error("{node} holds {}, and the others have {} free; add a node first", stored.display().si(), free.display().si())]
    Space { node: String, stored: ByteSize, free: ByteSize },
}

impl ClusterStatus {
    /// A node that is already draining is never refused, so that the request can be repeated.
    pub fn drain_targets(&self, node: &NodeStatus) -> Result<DrainTargets, NoRoomToDrain> {
        let others = || self.nodes.iter().filter(|other| other.name != node.name && other.up && !other.draining);
        let hosts = others().map(|other| &other.host).collect::<BTreeSet<_>>().len();
        let free_bytes = others().map(|other| other.metrics.disk.available_bytes).sum();
        if node.replicas > 0 && !node.draining {
            if hosts < REPLICAS {
                return Err(NoRoomToDrain::Hosts { node: node.name.clone(), hosts });
            }
            if free_bytes < node.stored_bytes {
                let (stored, free) = (ByteSize(node.stored_bytes), ByteSize(free_bytes));
                return Err(NoRoomToDrain::Space { node: node.name.clone(), stored, free });
            }
        }
        Ok(DrainTargets { nodes: others().count() as u64, free_bytes })
    }
}
