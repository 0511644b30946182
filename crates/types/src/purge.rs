//! Work that goes through a span of keys in steps, and a node's part in a purge.

use crate::{BootId, ClusterTime, Key, Permit, Span, Unique, checksum, format};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Deletes the first keys of a span, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct DeleteSpan {
    #[n(0)]
    pub span: Span,
    /// For five minutes or more, another request for this span with the same text deletes nothing, and gets this one's
    /// answer. So whoever repeats all the steps from the first takes the same steps.
    #[n(1)]
    pub idempotency_key: String,
    /// As a write's.
    #[n(2)]
    pub permit: Option<Permit>,
    /// No leader proposes it later. The node that takes it from the client sets this.
    #[n(3)]
    pub expiry: Option<ClusterTime>,
}

impl DeleteSpan {
    /// What the node that took it calls it, when it tells the leader that its client has left.
    pub fn attempt(&self) -> Unique {
        Unique { boot: BootId(checksum(&format::encode(self))), serial: 0 }
    }
}

/// One step through a span.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Step {
    /// How many it changed.
    #[n(0)]
    pub keys: u64,
    /// Where the next begins. After the last, that is the span's end.
    #[n(1)]
    pub next: Key,
}

/// The kept versions that a purge has passed. They are not dead, so it leaves them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct VersionsLeft {
    /// Without the markers.
    #[n(0)]
    pub versions: u64,
    /// Those that have no value now, and still have a version or a marker.
    #[n(1)]
    pub deleted_keys: u64,
}

/// Batches move no base for this long after a purge has reached a range. So one that takes longer may have missed some.
pub fn longest_purge(is_of_prefix: bool) -> Duration {
    Duration::from_hours(if is_of_prefix { 6 } else { 6 * 24 })
}

/// The key that the purge of a prefix covers too, since `rm -r ada` deletes both `ada/` and `ada`.
pub fn purged_with(prefix: &str) -> Option<&str> {
    prefix.strip_suffix('/')
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum PurgeProgress {
    /// What it is doing, for an operator.
    #[n(0)]
    UnderWay(#[n(0)] String),
    #[n(1)]
    Finished,
    #[n(2)]
    Failed(#[n(0)] String),
}

/// What a leader has found at a range's first bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Bound {
    #[n(0)]
    Gone,
    /// Some key begins with it.
    #[n(1)]
    InUse,
    #[n(2)]
    Splitting,
    /// Its range has no keys.
    #[n(3)]
    Empty,
}
