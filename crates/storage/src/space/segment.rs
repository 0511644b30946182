//! What memory holds of each segment, and the sums over them all.

use super::bytes;

/// How much of a segment must be free for the log to count on it, while the disk keeps up.
/// It lets a node take about an eighth more space than its live data.
pub const ROOMY_PERCENT: u8 = 20;

/// All counts are blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Segment {
    pub size: u32,
    pub live: u32,
    pub busy: u32,
    pub free: u32,
    /// Held on the file system.
    pub backed: u32,
    /// Its dead blocks are not written again, and it is removed once it is empty.
    pub retired: bool,
    /// Only key-sorted writes may take its free blocks.
    pub reserved: bool,
}

impl Segment {
    /// Free blocks lie in runs long enough to write to only where there are many of them.
    pub(super) fn is_roomy(&self, percent: u8) -> bool {
        self.emptiness().is_some_and(|emptiness| emptiness >= percent)
    }

    /// How much of it is free for the log, in percent, rounded up. `None` if nothing is.
    pub(super) fn emptiness(&self) -> Option<u8> {
        (self.free > 0 && !self.reserved).then(|| (u64::from(self.free) * 100).div_ceil(self.size.into()) as u8)
    }
}

/// Sums over all segments, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub live: i64,
    pub backed: i64,
    /// Free for the log.
    pub free: i64,
    /// The part of `free` that is in roomy segments.
    pub roomy: i64,
    /// How much of a segment must be free for it to be roomy.
    pub roomy_percent: u8,
}

impl Totals {
    pub(super) fn add(&mut self, segment: &Segment, sign: i64) {
        let free = if segment.reserved { 0 } else { sign * bytes(segment.free) as i64 };
        self.live += sign * bytes(segment.live) as i64;
        self.backed += sign * bytes(segment.backed) as i64;
        self.free += free;
        self.roomy += if segment.is_roomy(self.roomy_percent) { free } else { 0 };
    }
}
