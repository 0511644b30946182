//! Notices a drive that keeps going away, though never for long enough to be lost.

use oncekv_types::Moment;
use std::time::Duration;

/// Fewer may be an operator's doing.
const FEWEST: u32 = 4;

/// The ends of its mounts, since it last stayed for as long as an absent drive is waited for.
#[derive(Default)]
pub struct Lapses {
    count: u32,
    first_at: Moment,
    mounted_at: Option<Moment>,
    are_too_many: bool,
}

impl Lapses {
    /// Call it at each look. `has_changed` is whether the drive has another mount than at the last, or none.
    pub fn note(&mut self, has_changed: bool, is_mounted: bool, patience: Option<Duration>, now: Moment) {
        let has_passed = |since: Moment| patience.is_some_and(|patience| now - since >= patience);
        if self.mounted_at.is_some_and(has_passed) {
            (self.count, self.are_too_many) = (0, false);
        }
        if has_changed && std::mem::replace(&mut self.mounted_at, is_mounted.then_some(now)).is_some() {
            self.first_at = if self.count == 0 { now } else { self.first_at };
            self.count += 1;
            self.are_too_many |= self.count >= FEWEST && has_passed(self.first_at);
        }
    }

    /// The drive then counts as lost even while it is there. It is still read, since it may have a value's last copy.
    pub fn are_too_many(&self) -> bool {
        self.are_too_many
    }
}
