//! What operators are told about the cluster and its nodes.

use crate::{Health, NodeMetrics, Outage, RequestSample, Slowness};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::format;
use serde::{Deserialize, Serialize};

/// Byte counts of the cluster are logical: they count one copy.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct ClusterStatus {
    #[n(0)]
    pub health: Health,
    /// False if placement could not be reached, so that this is only what one node knows.
    #[n(1)]
    pub complete: bool,
    #[n(2)]
    pub ranges: u64,
    /// Ranges that take writes, but are short of a replica.
    #[n(3)]
    pub ranges_at_risk: u64,
    #[n(4)]
    pub ranges_unavailable: u64,
    /// Ranges whose members are being changed.
    #[n(5)]
    pub ranges_moving: u64,
    #[n(6)]
    pub keys: u64,
    #[n(7)]
    pub live_bytes: u64,
    /// Still to be copied before no range is at risk.
    #[n(8)]
    pub repair_bytes: u64,
    /// Absent until the repair has gone far enough to tell.
    #[n(9)]
    pub repair_seconds_left: Option<u64>,
    #[n(10)]
    pub nodes: Vec<NodeStatus>,
    /// Ranges that serve reads, but have a full member, or a majority of stalled ones.
    #[n(11)]
    pub ranges_refusing_puts: u64,
    /// Which keys the unavailable ranges hold, in key order. At most a thousand stretches are listed.
    #[n(12)]
    pub unavailable: Vec<Outage>,
    /// Until the replicas of a node that is down are rebuilt elsewhere, if they can be.
    #[n(13)]
    pub repair_starts_in_seconds: Option<u64>,
    /// The last ten minutes, the oldest first, as far as placement has run on one node for so long.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[n(14)]
    pub history: Vec<RequestSample>,
    /// What the live bytes come to after compression.
    #[n(15)]
    pub stored_bytes: u64,
    /// Ranges that the loss of one zone would stop, though the cluster has three.
    #[n(16)]
    pub ranges_in_too_few_zones: Option<u64>,
    /// Unavailable ranges whose size is unknown, and that all counts of keys and bytes leave out. Absent if there are none.
    #[n(17)]
    pub ranges_uncounted: Option<u64>,
    /// See [`Reason::Unconfirmed`](crate::Reason::Unconfirmed).
    #[n(18)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_unconfirmed: Option<bool>,
    /// The nodes that are up, and whose earlier folders could still come back. Absent if there are none.
    #[n(30)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retiring: Option<Vec<String>>,
    #[serde(default)]
    #[cbor(n(40), default, skip_if = "crate::RepairHolds::is_empty")]
    pub repair_holds: crate::RepairHolds,
    /// The source of each prefix that is a copy. The front end adds them.
    #[serde(skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    #[cbor(skip)]
    pub copies: std::collections::BTreeMap<String, String>,
    /// Those of them that a mirror keeps.
    #[serde(skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    #[cbor(skip)]
    pub mirrors: std::collections::BTreeMap<String, MirrorStatus>,
    /// How many access keys, and buckets' policies or CORS rules, are held since `recover`. The front end adds it, unless none is.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[cbor(skip)]
    pub held_grants: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorStatus {
    /// `None` until the first copy is whole, or while that can't be read.
    pub lag_seconds: Option<f64>,
    pub has_diverged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct NodeStatus {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub host: String,
    #[n(2)]
    pub zone: String,
    #[n(3)]
    pub http_url: String,
    #[n(4)]
    pub up: bool,
    #[n(5)]
    pub silent_seconds: u64,
    #[n(6)]
    pub draining: bool,
    /// Whether every range would keep a caught-up majority without this node.
    #[n(7)]
    pub safe_to_stop: bool,
    /// With the `possible_replicas`, so that only a node which is known to have none shows none.
    #[n(8)]
    pub replicas: u64,
    #[n(9)]
    pub leaders: u64,
    #[n(10)]
    pub live_bytes: u64,
    #[n(11)]
    pub used_bytes: u64,
    /// As last reported.
    #[n(12)]
    pub metrics: NodeMetrics,
    /// What the live bytes come to after compression.
    #[n(13)]
    pub stored_bytes: u64,
    /// Why placement keeps work away from it, if it does.
    #[cbor(n(14), decode_with = "format::strict")]
    pub slow: Option<Slowness>,
    /// Copies that were on their way to it when it went down. `replicas` leaves them out. Absent if there are none.
    #[n(15)]
    pub copies_cut_short: Option<u64>,
    /// How many of its replicas are [stand-ins](oncekv_types::StandIn). Its bytes leave those out. Absent if there are none.
    #[n(20)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stand_ins: Option<u64>,
    /// Set while it leads nothing, because it has failed again and again.
    #[n(21)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flapping: Option<bool>,
    /// As `safe_to_stop`, if the other nodes of its host stop too. Absent from release 0.6.0.
    #[n(16)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host_safe_to_stop: Option<bool>,
    /// The same for its zone.
    #[n(17)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone_safe_to_stop: Option<bool>,
    /// If it is down: how many unavailable ranges are not known to name it, and may. Absent if there are none.
    #[n(18)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub possible_replicas: Option<u64>,
    /// As last reported. The front end adds them, from the metrics.
    #[cbor(skip)]
    pub drives: Vec<oncekv_types::DriveMetrics>,
}

impl NodeStatus {
    /// Whether any range still names it.
    pub fn is_member(&self) -> bool {
        self.replicas > 0 || self.copies_cut_short.is_some()
    }
}

impl ClusterStatus {
    /// How many values are known to have no intact copy on the nodes that are up.
    pub fn unreadable_values(&self) -> u64 {
        self.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.unreadable_values).sum()
    }

    /// How many ranges refuse new writes that have an idempotency key, after `recover`.
    pub fn ranges_with_lost_outcomes(&self) -> u64 {
        self.nodes.iter().filter(|node| node.up).filter_map(|node| node.metrics.ranges_with_lost_outcomes).sum()
    }

    pub fn has_undone_rules(&self) -> bool {
        self.nodes.iter().any(|node| node.up && node.metrics.has_undone_rules.is_some())
    }
}
