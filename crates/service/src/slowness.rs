//! How long a node keeps others waiting, and why placement counts it as slow.

use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// As the node has timed them in the last moments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct Delays {
    /// A ping to its median peer, and how late its own loop runs. So it also rises when processor time is short.
    #[n(0)]
    pub round_trip_us: u64,
    /// The time that the log's current batch takes, averaged over time. An idle disk counts as zero.
    #[n(1)]
    pub sync_us: u64,
    /// The quickest batch of the last three seconds. Zero if there was none, or if entries were queueing for the disk.
    #[n(2)]
    pub least_sync_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Slowness {
    /// Its disk takes far longer than the others', and not because it does more.
    #[n(0)]
    Disk,
    /// It answers late: its links or its processors are slow.
    #[n(1)]
    Late,
    /// Its replicas fall behind, though it does less than the others.
    #[n(2)]
    Behind,
}
