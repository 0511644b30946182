//! Nodes, and what operators are told about them.

use crate::{Key, NodeId, Space};
use serde::{Deserialize, Serialize};

/// How a node describes itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    /// `HOST:PORT`.
    pub peer_address: String,
    /// `http://HOST:PORT`, or `https`.
    pub http_url: String,
    /// A range's replicas never share a host.
    pub host: String,
    /// Empty if there are no zones.
    pub zone: String,
}

impl NodeInfo {
    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }
}

/// Placement keeps each node's [`NodeInfo`] under this key. Deleting it forgets a node that is down and empty.
pub fn node_key(name: &str) -> Key {
    Key::new(Space::System, &format!("node/{name}"))
}

/// While this key exists, placement moves every replica off the node.
pub fn drain_key(name: &str) -> Key {
    Key::new(Space::System, &format!("drain/{name}"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every range has a leader, and all its replicas are caught up and may vote.
    Healthy,
    Degraded,
    /// Some range has no leader, or no majority.
    Unavailable,
}

/// Byte counts of the cluster are logical: they count one copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub health: Health,
    /// False if placement could not be reached, so that this is only what one node knows.
    pub complete: bool,
    pub ranges: u64,
    /// Ranges that take writes, but are short of a replica.
    pub ranges_at_risk: u64,
    pub ranges_unavailable: u64,
    /// Ranges whose members are being changed.
    pub ranges_moving: u64,
    pub keys: u64,
    pub live_bytes: u64,
    /// Still to be copied before no range is at risk.
    pub repair_bytes: u64,
    pub repair_seconds_left: Option<u64>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub host: String,
    pub zone: String,
    pub http_url: String,
    pub up: bool,
    pub silent_seconds: u64,
    pub draining: bool,
    /// Whether every range would keep a caught-up majority without this node.
    pub safe_to_stop: bool,
    pub replicas: u64,
    pub leaders: u64,
    pub live_bytes: u64,
    pub used_bytes: u64,
    /// As last reported.
    pub metrics: NodeMetrics,
}

/// One node's own figures. Totals count from the start of its process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// Whether it can reach a leader, and is not stopping.
    pub ready: bool,
    /// Lately, entries have come faster than its disk takes them.
    pub backlogged: bool,
    pub replicas: u64,
    /// Replicas that are copying their range, or may not vote yet.
    pub replicas_recovering: u64,
    pub leaders: u64,
    /// Times that a replica here has stood, in a new range too, and whether or not anyone supported it.
    pub elections_total: u64,
    /// Elections that a replica here has won to replace a leader that had not handed over to it.
    pub failovers_total: u64,
    /// Bytes of keys, versions and values received to catch up or to repair.
    pub catch_up_bytes_total: u64,
    pub open_scans: u64,
    pub disk: DiskMetrics,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskMetrics {
    pub capacity_bytes: u64,
    /// What the node's files take on the file system.
    pub used_bytes: u64,
    /// What new values can still take, inside the node's files or outside.
    pub available_bytes: u64,
    /// Puts are refused.
    pub full: bool,
    /// A sync has been under way for too long.
    pub stalled: bool,
    pub files: u64,
    pub sorted_files: u64,
    pub index_bytes: u64,
    /// Values that are damaged or absent here, and wait for repair.
    pub missing_values: u64,
    pub damaged_values_total: u64,
    /// Bytes of values that entered the log.
    pub saved_bytes_total: u64,
    /// Bytes written to the log and by cleanup and catch-up, with padding. The index is not counted.
    pub written_bytes_total: u64,
    pub rewritten_bytes_total: u64,
    pub scrubbed_bytes_total: u64,
    pub freed_bytes_total: u64,
    pub freed_pieces_total: u64,
    pub batches_total: u64,
    pub checkpoints_total: u64,
}
