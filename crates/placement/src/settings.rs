//! Placement's thresholds and time constants.

use std::time::Duration;

/// Load is counted in bytes a second: the bytes written, and a fixed charge for each request.
#[derive(Clone, Debug)]
pub struct Settings {
    pub range_max_bytes: u64,
    pub range_max_keys: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    /// How long a node may be silent before it counts as down.
    pub down_after: Duration,
    /// How long a new coordinator waits for every node's report before it gives orders without some.
    pub patience: Duration,
    /// An order that has shown no effect after this long counts as lost.
    pub order_timeout: Duration,
    /// How long a range's load figures take to mean something, after it splits.
    pub load_settles_after: Duration,
    /// How long a node's load is averaged over, before data is moved because of it.
    pub load_window: Duration,
    /// How long a leader stays before balance may replace it.
    pub leader_rest: Duration,
    /// How long balance won't return a range to a node that it left.
    pub move_rest: Duration,
    /// How long two neighbours must have been cold, and unsplit, before they merge.
    pub merge_after: Duration,
    /// While the whole cluster's load is below this, nothing splits or moves because of load.
    pub heavy_load_bytes_per_s: u64,
    /// How far a node's bytes may be from its share, as a fraction of the share.
    pub bytes_tolerance: f64,
    /// How far a node's load may be from its share, as a fraction of the share.
    pub load_tolerance: f64,
    /// How many copies a node sends, and how many it receives, at once for repair. For anything else it is one.
    pub repair_copies: u64,
    /// Up to eight copies count as one, while together they are smaller than this.
    pub small_copies_bytes: u64,
    /// How many other nodes a node should share ranges with.
    pub peers: usize,
}

impl Settings {
    pub fn new(range_max_bytes: u64, range_max_keys: u64, repair_after: Duration) -> Self {
        Self {
            range_max_bytes,
            range_max_keys,
            repair_after,
            down_after: Duration::from_secs(3),
            patience: Duration::from_secs(5),
            order_timeout: Duration::from_secs(3),
            load_settles_after: Duration::from_secs(1),
            load_window: Duration::from_secs(10),
            leader_rest: Duration::from_secs(2),
            move_rest: Duration::from_secs(60),
            merge_after: Duration::from_secs(30),
            heavy_load_bytes_per_s: 1 << 20,
            bytes_tolerance: 0.06,
            load_tolerance: 0.07,
            repair_copies: 2,
            small_copies_bytes: 16 << 20,
            peers: 32,
        }
    }

    /// Too few bytes to be worth balancing.
    pub(crate) fn trifle_bytes(&self) -> u64 {
        (self.range_max_bytes / 16).clamp(1, 1 << 20)
    }

    /// Too little load to be worth a range of its own.
    pub(crate) fn trifle_load(&self) -> u64 {
        (self.heavy_load_bytes_per_s / 8).max(1)
    }
}
