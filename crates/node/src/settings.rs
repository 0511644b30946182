//! A node's limits. The defaults follow from its disk's capacity alone.

use oncekv_types::{Key, NodeInfo, Space, Value};
use std::{num::NonZeroUsize, time::Duration};

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Settings {
    pub info: NodeInfo,
    pub release: oncekv_types::Release,
    /// The cluster's founders, if they are known.
    pub founders: Option<Vec<oncekv_types::NodeId>>,
    /// Whether the folder was in format 1 or 2 until this start. Releases 0.1.0 and 0.2.0 left no mark of a `forget`, and
    /// told every empty node of all founders, even of forgotten ones.
    pub follows_unmarked_forgets: bool,
    /// The folder was written off, and its cluster has not accepted it since.
    pub was_written_off: bool,
    /// The operator has given no other node's address, so only the disk says that there are any.
    pub names_no_peer: bool,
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
    pub compression: Compression,
    /// Memory for the bases of deltas, on the leader, until [`crate::Event::RoomForBases`] says otherwise.
    pub base_cache_bytes: u64,
    /// Memory for applied entries, without their values. A follower that is further behind copies the difference.
    pub retained_log_bytes: u64,
    /// They may take twice that while a follower copies, and this much once that has proved too little for it.
    pub outrun_log_bytes: u64,
    /// Memory for the keys of older entries, while a member lacks them. Beyond it, the member compares every key.
    pub changed_keys_bytes: u64,
    /// Writes are refused while this much waits to be proposed.
    pub waiting_bytes: u64,
    /// Of how many of the latest entries it can tell other nodes how they ended.
    pub remembered_fates: usize,
    /// How many of the bases that it has checked it remembers, in about 100 bytes each.
    pub remembered_checks: NonZeroUsize,
    /// The values in one message, unless a single one is larger.
    pub message_bytes: u64,
    /// A batch that moves or copies this much between ranges on the same nodes takes a checkpoint, and writes no value.
    pub borrow_from_bytes: u64,
    /// The keys in one step of catch-up, or of any other walk that sends them.
    pub step_keys: usize,
    /// An idempotency key is remembered for at least this long, and at most about twice as long.
    pub receipt_life: Duration,
    /// A deleted key's tombstone stays this long, unless an index needs its room or a purge erases it.
    pub keep_changes: Duration,
    /// A scan is closed once it has been unused for this long.
    pub scan_life: Duration,
}

/// Which of the puts that this node leads it may store in a smaller form. Every node reads every form.
#[derive(Clone, Debug)]
pub struct Compression {
    /// Keys that begin with one of these are stored as they come. The empty prefix turns compression off.
    pub except: Vec<String>,
    /// Whether an overwrite may be stored as its difference from an earlier value.
    pub deltas: bool,
}

impl Default for Compression {
    fn default() -> Self {
        Self { except: Vec::new(), deltas: true }
    }
}

impl Compression {
    /// Whether to try.
    pub(crate) fn suits(&self, key: &Key, value: &Value) -> bool {
        self.covers(key) && value.sampled().unwrap_or_else(|| oncekv_codec::looks_compressible(value.bytes()))
    }

    /// Whether the key's value may be stored with the help of an earlier one.
    pub(crate) fn keeps_earlier(&self, key: &Key) -> bool {
        self.deltas && self.covers(key)
    }

    /// Whether a value that doesn't compress keeps a sketch. A front end's own keys are never overwritten.
    pub(crate) fn sketches(&self, key: &Key, value: &Value) -> bool {
        value.size_bytes() >= oncekv_codec::LEAST_SKETCHED_BYTES
            && key.raw().first() == Some(&(Space::User as u8))
            && self.keeps_earlier(key)
    }

    /// Whether any form that suits one key suits the other.
    pub(crate) fn treats_alike(&self, one: &Key, other: &Key) -> bool {
        self.covers(one) == self.covers(other)
    }

    /// The cluster's own records are always plain, so that the loop can read them.
    pub(crate) fn covers(&self, key: &Key) -> bool {
        let Some((&space, name)) = key.raw().split_first() else { return false };
        // A front end's own keys may hold a piece of any user's value.
        let is_excepted = |prefix: &String| space == Space::Internal as u8 || name.starts_with(prefix.as_bytes());
        space != Space::System as u8 && !self.except.iter().any(is_excepted)
    }
}

impl Settings {
    pub fn new(info: NodeInfo, capacity_bytes: u64) -> Self {
        let range_max_bytes = (capacity_bytes / 64).clamp(MIB, 32 << 30);
        let (range_max_keys, repair_after) = (1_000_000, Duration::from_secs(600));
        Self {
            info,
            release: oncekv_types::Release::this(),
            founders: None,
            follows_unmarked_forgets: false,
            was_written_off: false,
            names_no_peer: false,
            storage: oncekv_storage::Settings::new(capacity_bytes),
            range_max_bytes,
            range_max_keys,
            suspend_after: Duration::from_secs(50),
            repair_after,
            placement: oncekv_placement::Settings::new(range_max_bytes, range_max_keys, repair_after),
            compression: Compression::default(),
            base_cache_bytes: if capacity_bytes > 1 << 40 { 512 * MIB } else { 56 * MIB },
            retained_log_bytes: (capacity_bytes / 512).clamp(4 * MIB, 64 * MIB),
            outrun_log_bytes: 128 * MIB,
            changed_keys_bytes: (capacity_bytes / 256).clamp(8 * MIB, 128 * MIB),
            waiting_bytes: 128 * MIB,
            remembered_fates: 50_000,
            remembered_checks: NonZeroUsize::new(100_000).expect("it is not zero"),
            message_bytes: MIB,
            borrow_from_bytes: MIB,
            step_keys: 1000,
            receipt_life: oncekv_types::timeouts::RECEIPT_LASTS,
            keep_changes: Duration::from_secs(24 * 3600),
            scan_life: Duration::from_secs(62),
        }
    }
}
