//! Bounds the writes that are under way, to what has lately been answered in half a second.
//!
//! A write that has been proposed or forwarded can't be taken back. Behind slow followers or links it would time out
//! with its outcome unknown, where one that still waits can be refused.

use oncekv_types::Moment;
use std::{ops::RangeInclusive, time::Duration};

/// Each tick.
const FADE: f64 = 0.8;
/// A write that takes longer shows how little its way carries, which is then remembered for [`SLOW_FOR`].
const SLOW_ANSWER: Duration = Duration::from_secs(1);
const SLOW_FOR: Duration = Duration::from_secs(5);
const DWARFED_BY: u64 = 64;
/// A capped disk may answer nothing for two ticks.
const MOVES_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Window {
    writes: u64,
    bytes: u64,
    answered_bytes: f64,
    answered_at: Moment,
    /// What the last slow answer showed to get through in [`SLOW_ANSWER`], and when it came.
    slow: Option<(u64, Moment)>,
}

/// One write's part of a window.
pub struct Slot {
    pub since: Moment,
    bytes: u64,
    /// With those that were under way before it.
    queued_bytes: u64,
}

impl Window {
    /// However little has been answered, it takes the most of `least_bytes`, or as little as the least if answers are slow.
    pub fn is_full(&self, least_bytes: &RangeInclusive<u64>) -> bool {
        let least_bytes =
            self.slow.map_or(u64::MAX, |(bytes, _)| bytes).max(*least_bytes.start()).min(*least_bytes.end());
        self.bytes > least_bytes.max(self.answered_bytes as u64)
    }

    /// Whether a write is so much smaller than their average that holding it back would gain nothing. Each one that is
    /// let in lowers the average, so together they add only a little.
    pub fn dwarfs(&self, bytes: u64) -> bool {
        bytes * self.writes * DWARFED_BY < self.bytes
    }

    pub fn moves(&self, now: Moment) -> bool {
        now - self.answered_at < MOVES_FOR
    }

    pub fn begin(&mut self, bytes: u64, now: Moment) -> Slot {
        (self.writes, self.bytes) = (self.writes + 1, self.bytes + bytes);
        Slot { since: now, bytes, queued_bytes: self.bytes }
    }

    pub fn on_answer(&mut self, slot: Slot, now: Moment) {
        let took = now - slot.since;
        if took > SLOW_ANSWER {
            self.slow = Some(((slot.queued_bytes as f64 * SLOW_ANSWER.div_duration_f64(took)) as u64, now));
        }
        (self.answered_bytes, self.answered_at) = (self.answered_bytes + slot.bytes as f64, now);
        self.give_up(slot);
    }

    pub fn give_up(&mut self, slot: Slot) {
        (self.writes, self.bytes) = (self.writes - 1, self.bytes - slot.bytes);
    }

    pub fn on_tick(&mut self, now: Moment) {
        self.answered_bytes *= FADE;
        self.slow.take_if(|(_, at)| now - *at > SLOW_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_grows_with_what_is_answered_and_fades_with_time() {
        let (mut window, now, least_bytes) = (Window::default(), Moment::default(), &(100..=100));
        let first = window.begin(1000, now);
        assert!(window.is_full(least_bytes));
        assert!(window.dwarfs(10) && !window.dwarfs(100));
        window.on_answer(first, now);
        let second = window.begin(900, now);
        assert!(!window.is_full(least_bytes));
        window.on_tick(now);
        assert!(window.is_full(least_bytes));
        window.give_up(second);
        assert!(!window.is_full(least_bytes));
    }
}
