//! A node's limits. The defaults follow from its disk's capacity alone.

use oncekv_types::NodeInfo;
use std::time::Duration;

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Settings {
    pub info: NodeInfo,
    pub release: oncekv_types::Release,
    pub storage: oncekv_storage::Settings,
    /// A range splits above either of these.
    pub range_max_bytes: u64,
    pub range_max_keys: u64,
    /// How long a node may be silent before it loses its votes, so that the others can reboot without it.
    pub suspend_after: Duration,
    /// How long a node may be silent before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    /// Placement's paces. Its range sizes and `repair_after` are taken from above.
    pub placement: oncekv_placement::Settings,
    /// Memory for applied entries, without their values. A follower that is further behind copies the difference.
    pub retained_log_bytes: u64,
    /// Writes wait for a follower that is this far behind, unless it keeps falling behind.
    pub follower_lag_bytes: u64,
    /// Writes are refused while this much waits to be proposed.
    pub waiting_bytes: u64,
    /// The values in one message, unless a single one is larger.
    pub message_bytes: u64,
    /// The keys in one step of catch-up, or of any other walk that sends them.
    pub step_keys: usize,
    /// An idempotency key is remembered for at least this long, and at most about twice as long.
    pub receipt_life: Duration,
    /// A scan is closed once it has been unused for this long.
    pub scan_life: Duration,
}

impl Settings {
    pub fn new(info: NodeInfo, capacity_bytes: u64) -> Self {
        let range_max_bytes = (capacity_bytes / 64).clamp(MIB, 32 << 30);
        let (range_max_keys, repair_after) = (1_000_000, Duration::from_secs(600));
        Self {
            info,
            release: oncekv_types::Release::this(),
            storage: oncekv_storage::Settings::new(capacity_bytes),
            range_max_bytes,
            range_max_keys,
            suspend_after: Duration::from_secs(50),
            repair_after,
            placement: oncekv_placement::Settings::new(range_max_bytes, range_max_keys, repair_after),
            retained_log_bytes: (capacity_bytes / 512).clamp(4 * MIB, 64 * MIB),
            follower_lag_bytes: 16 * MIB,
            waiting_bytes: 128 * MIB,
            message_bytes: MIB,
            step_keys: 1000,
            receipt_life: Duration::from_secs(310),
            scan_life: Duration::from_secs(62),
        }
    }
}
