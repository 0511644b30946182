//! When a repair waits, and how full it may make a disk.

use crate::{DiskMetrics, Key, Space};

/// A repair fills no disk past this, so that cleanup keeps room to work, and clients to write.
pub const REPAIR_FILLS_PERCENT: u64 = 85;
/// What it leaves free even where that rule gives way: one part in so many.
const LEAST_SPARE_PARTS: u64 = 32;

/// While this key exists, no repair begins. Format 5.
pub fn repair_paused_key() -> Key {
    Key::new(Space::System, "repair/paused")
}

/// While this key exists, the replicas of that lost zone may be rebuilt. Placement deletes it once the zone is not lost. Format 5.
pub fn zone_repair_key(zone: &str) -> Key {
    Key::new(Space::System, &format!("repair/zone/{zone}"))
}

impl DiskMetrics {
    /// What a repair leaves free on this disk. It may get as full as the `others` that have the same data all are, or a
    /// cluster of three that is past the limit could never replace a machine.
    pub fn repair_spare_bytes<'a>(&self, others: impl Iterator<Item = &'a Self>) -> u64 {
        let free = |disk: &Self| disk.available_bytes as f64 / disk.capacity_bytes.max(1) as f64;
        let as_others =
            others.map(free).reduce(f64::max).map_or(u64::MAX, |it| (it * self.capacity_bytes as f64) as u64);
        let usual = u128::from(self.capacity_bytes) * u128::from(100 - REPAIR_FILLS_PERCENT) / 100;
        self.least_spare_bytes().max(as_others.min(usual as u64))
    }

    /// What any copy leaves free.
    pub fn least_spare_bytes(&self) -> u64 {
        self.capacity_bytes / LEAST_SPARE_PARTS
    }
}
