//! Finds out whether busy flows are slowing quiet ones, and should give way.
//!
//! Giving way costs a little throughput, and makes a flow wait for its slowest replica. So none does unless writes have
//! been slow, and quiet flows have a good part of them.

use std::time::Duration;

/// A flow is busy while it has this many writes open.
pub const BUSY_FROM: u64 = 3;
/// Each tick.
const FADE: f64 = 0.95;
/// From when it begins.
const SLOW_WRITE: Duration = Duration::from_millis(100);
const SLOW_ONE_IN: f64 = 10.0;
const QUIET_ONE_IN: f64 = 4.0;
/// Once busy flows give way, no write is slow any more. So a contest lasts until none has had to for this many ticks.
const LASTS_TICKS: u32 = 30;

#[derive(Default)]
pub struct Contest {
    /// These three fade.
    writes: f64,
    quiet: f64,
    slow: f64,
    ticks_left: u32,
}

impl Contest {
    pub fn is_on(&self) -> bool {
        self.ticks_left > 0
    }

    pub fn on_answer(&mut self, is_quiet: bool, took: Duration) {
        self.writes += 1.0;
        self.quiet += f64::from(is_quiet);
        self.slow += f64::from(took > SLOW_WRITE);
    }

    pub fn on_tick(&mut self, gives_way: bool) {
        let is_needed = gives_way || self.slow * SLOW_ONE_IN > self.writes;
        self.ticks_left = match self.quiet * QUIET_ONE_IN > self.writes {
            true if is_needed => LASTS_TICKS,
            true => self.ticks_left.saturating_sub(1),
            false => 0,
        };
        for count in [&mut self.writes, &mut self.quiet, &mut self.slow] {
            *count *= FADE;
        }
    }
}
