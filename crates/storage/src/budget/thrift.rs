//! How hard to save operations, on a disk that is short of them.
//!
//! Batches are spaced further apart while the disk is at either of its limits. Once it has plainly run out of
//! operations, with bytes to spare, the traffic says how long holes must be for it to keep up. Space is traded for
//! that first: segments are left to get emptier, and short holes to grow. Bytes come last: live stretches are moved, so
//! that holes join.

use super::limits::Limits;
use crate::model::BLOCK;
use std::time::Duration;

const MOST_SPACING: Duration = Duration::from_millis(12);
/// The least that it falls in a tick. It rises twice as fast.
const SPACING_STEP: Duration = Duration::from_micros(120);
/// The most live bytes that are moved for each byte of the holes that they join.
const MOST_MOVED_PART: f64 = 0.55;
/// The part of the disk's operations that clients' holes should take. The rest is for batches, moves and the index.
const PART_FOR_HOLES: f64 = 0.6;

#[derive(Clone, Copy, Debug, Default)]
pub struct Thrift {
    spacing: Duration,
    /// Zero unless the disk's cap on operations is known.
    wanted_hole_bytes: u32,
    /// How much less than the most is moved, because bytes have run short too.
    held_back_part: f64,
}

/// How far to go in joining a segment's holes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Joining {
    /// Until they are this long on average,
    pub hole_bytes: u32,
    /// or until this many live bytes have moved for each of theirs.
    pub moved_part: f64,
}

impl Thrift {
    pub(super) fn tick(&mut self, limits: &Limits, saved_bytes_per_s: u64) {
        // Moves are held back only while the disk stalls, so spacing must not end its stalls while they are made.
        let most_spacing = if self.needs_long_holes() { MOST_SPACING / 2 } else { MOST_SPACING };
        self.spacing = match () {
            () if limits.is_at_a_limit() => (self.spacing + 2 * SPACING_STEP).min(most_spacing),
            () if limits.has_just_stalled() => self.spacing.saturating_sub(SPACING_STEP),
            () => (self.spacing / 4 * 3).saturating_sub(SPACING_STEP),
        };
        let hole_bytes = |operations_per_s| saved_bytes_per_s as f64 / (operations_per_s * PART_FOR_HOLES);
        self.wanted_hole_bytes = limits.operations_per_s().map_or(0.0, hole_bytes) as u32;
        let change = if limits.is_saturated() && limits.lacks_bytes() { 0.01 } else { -0.005 };
        self.held_back_part = (self.held_back_part + change).clamp(0.0, MOST_MOVED_PART);
    }

    /// The least time from one batch to the next. Each costs a header and two syncs.
    pub fn spacing(self) -> Duration {
        self.spacing
    }

    /// No hole is shorter than a block.
    pub fn needs_long_holes(self) -> bool {
        self.wanted_hole_bytes > BLOCK
    }

    /// Shorter holes are left to grow.
    pub fn least_hole_bytes(self) -> u32 {
        self.wanted_hole_bytes.min(6 * BLOCK)
    }

    /// How much of a segment must be free for the log to count on it. The emptier a segment is before it is written
    /// again, the longer its holes are. At the least, a node takes about an eighth more space than its live data.
    pub fn roomy_percent(self) -> u8 {
        if self.needs_long_holes() { 55 } else { 20 }
    }

    pub fn joining(self) -> Option<Joining> {
        let joining = Joining { hole_bytes: self.wanted_hole_bytes, moved_part: MOST_MOVED_PART - self.held_back_part };
        (self.needs_long_holes() && joining.moved_part > 0.0).then_some(joining)
    }
}
