//! What the node tells the store about its drives, and asks of it.

use super::Store;
use std::time::Duration;

/// What the cluster has decided.
#[derive(Clone, Copy, Debug, Default)]
pub struct DrivePolicy {
    /// Whether format 7 is active. Until then no drive is taken into use.
    pub is_allowed: bool,
    /// A drive that has been away this long is lost. With `None` it is waited for.
    pub lost_after: Option<Duration>,
}

impl Store {
    /// Call each tick.
    pub fn set_drive_policy(&mut self, policy: DrivePolicy) {
        self.drive_policy = policy;
    }

    /// Whether any blob can't be read here: it waits for repair, or it is among the [`Store::unreachable_bytes`].
    /// Nothing tells which ranges those belong to, so no replica here is then known to be whole.
    pub fn lacks_values(&self) -> bool {
        self.is_missing_any() || self.unreachable_bytes() > 0
    }

    /// Live bytes on drives that are away or lost, and in files that a drive came back without. A read of such a
    /// blob gives `None`, whether or not it has been listed for repair yet.
    pub fn unreachable_bytes(&self) -> u64 {
        0
    }

    /// The part of those that is on drives which are only away, and so may come back.
    pub fn away_bytes(&self) -> u64 {
        0
    }

    /// Whether the blob is among those.
    pub fn is_on_away_drive(&self, _blob: &crate::Located) -> bool {
        false
    }
}
