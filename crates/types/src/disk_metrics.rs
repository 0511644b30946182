//! The figures of one node's disk. They are here, and not with the node's other metrics, because storage fills them in.

use crate::{DriveState, MAX_VALUE_BYTES};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[serde(default)]
pub struct DiskMetrics {
    #[n(0)]
    pub capacity_bytes: u64,
    /// What the node's files take on the file system.
    #[n(1)]
    pub used_bytes: u64,
    /// What new values can still take, inside the node's files or outside.
    #[n(2)]
    pub available_bytes: u64,
    /// Puts are refused.
    #[n(3)]
    pub full: bool,
    /// A sync has been under way for too long.
    #[n(4)]
    pub stalled: bool,
    #[n(5)]
    pub files: u64,
    #[n(6)]
    pub sorted_files: u64,
    #[n(7)]
    pub index_bytes: u64,
    /// Values that are damaged or absent here, and wait for repair.
    #[n(8)]
    pub missing_values: u64,
    #[n(9)]
    pub damaged_values_total: u64,
    /// Bytes of values that entered the log, after compression.
    #[n(10)]
    pub saved_bytes_total: u64,
    /// Bytes written to the log and the index, and by cleanup and catch-up, with padding.
    #[n(11)]
    pub written_bytes_total: u64,
    #[n(12)]
    pub rewritten_bytes_total: u64,
    #[n(13)]
    pub scrubbed_bytes_total: u64,
    #[n(14)]
    pub freed_bytes_total: u64,
    #[n(15)]
    pub freed_pieces_total: u64,
    #[n(16)]
    pub batches_total: u64,
    #[n(17)]
    pub checkpoints_total: u64,
    /// Set if its file system can hardly make another file, whatever its free space.
    #[n(18)]
    pub lacks_inodes: Option<bool>,
    /// How often it has ended scans, to get the space of overwritten values back. Absent if never.
    #[n(21)]
    pub scans_ended_for_space_total: Option<u64>,
    /// Set while its checkpoints fail, so that no delete frees anything. This much more room ends that.
    #[n(22)]
    pub lacking_bytes: Option<u64>,
    /// Set if its keys would take this much more than its disk has, once each had its own copy of what they share.
    #[n(23)]
    pub overcommitted_bytes: Option<u64>,
    /// Set if it has drives. Its capacity, and what is used and available, then count them too: each drive that is not lost
    /// with the share that live values may fill, and with its live bytes as used. Format 7.
    #[n(24)]
    pub tiers: Option<Box<crate::Tiers>>,
    /// Set while the disk or a drive has yet to pass a check that a status asked for over a second ago.
    #[n(25)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub is_probe_overdue: Option<bool>,
}

impl DiskMetrics {
    /// Whether it has values on a drive that can't give them.
    pub fn has_unreachable_values(&self) -> bool {
        self.tiers.as_ref().is_some_and(|tiers| tiers.unreachable_bytes > 0)
    }

    /// Whether it doesn't know the keys of some of those. Its node is then no whole copy of any range.
    pub fn has_unlisted_values(&self) -> bool {
        self.tiers.as_ref().is_some_and(|tiers| tiers.unreachable_bytes > tiers.listed_bytes)
    }

    /// If it has unreachable values: `Away` while any such drive is waited for, and otherwise `Lost`.
    pub fn worst_drive(&self) -> Option<DriveState> {
        let waits = self.drives().iter().any(|drive| drive.state == DriveState::Away && drive.live_bytes > 0);
        self.has_unreachable_values().then_some(if waits { DriveState::Away } else { DriveState::Lost })
    }

    /// Whether it is full, or so nearly that the larger puts don't fit.
    pub fn refuses_puts(&self) -> bool {
        self.full || self.available_bytes < (self.capacity_bytes / 32).min(MAX_VALUE_BYTES as u64)
    }
}
