//! Why a repair is not going on.

use crate::ClusterStatus;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::REPLICAS;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What keeps the replicas of nodes that are down from being rebuilt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct RepairHolds {
    /// By `oncekv repair pause`.
    #[n(0)]
    pub paused: bool,
    /// Zones that are mostly down, and wait for `oncekv repair resume`.
    #[n(1)]
    pub lost_zones: Vec<String>,
    /// Some range has hosts to go to, but none with room.
    #[n(2)]
    pub no_room: bool,
}

impl RepairHolds {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl ClusterStatus {
    /// Whether a repair has nowhere to go, unless a drain is called off.
    pub fn repair_needs_drained_nodes(&self) -> bool {
        let takers = self.nodes.iter().filter(|node| node.up && !node.draining);
        let has_too_few = takers.map(|node| &node.host).collect::<BTreeSet<_>>().len() < REPLICAS;
        self.ranges_at_risk > 0 && (has_too_few || self.repair_holds.no_room)
    }
}
