//! Tells what lasts from what passes.

use oncekv_types::Moment;
use std::time::Duration;

/// Since when something has been so without a break.
#[derive(Clone, Copy, Default)]
pub struct Streak(Option<Moment>);

impl Streak {
    pub fn note(&mut self, now: Moment, holds: bool) {
        self.0 = holds.then(|| self.0.unwrap_or(now));
    }

    pub fn has_lasted(self, now: Moment, time: Duration) -> bool {
        self.0.is_some_and(|since| now - since >= time)
    }

    pub fn holds(self) -> bool {
        self.0.is_some()
    }
}
