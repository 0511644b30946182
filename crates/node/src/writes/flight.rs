//! Bounds the writes that are under way, to what has lately been answered in half a second.
//!
//! A write that has been proposed or forwarded can't be taken back. Behind slow followers or links it would time out
//! with its outcome unknown, where one that still waits can be refused.

use super::backlog::Backlog;
use oncekv_types::{Moment, Version};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Each tick.
const FADE: f64 = 0.8;
/// A write that takes longer shows how little its way carries, which is then remembered for [`SLOW_FOR`].
const SLOW_ANSWER: Duration = Duration::from_secs(1);
const SLOW_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Flight {
    open: FxHashMap<Version, Open>,
    backlog: Backlog,
    answered_bytes: f64,
    /// What the last slow answer showed to get through in [`SLOW_ANSWER`], and when it came.
    slow: Option<(u64, Moment)>,
}

struct Open {
    since: Moment,
    bytes: u64,
    /// With those that were under way before it.
    queued_bytes: u64,
}

impl Flight {
    pub fn is_full(&self, least_bytes: u64) -> bool {
        self.backlog.bytes() > least_bytes.max(self.answered_bytes as u64)
    }

    pub fn dwarfs(&self, bytes: u64) -> bool {
        self.backlog.dwarfs(bytes)
    }

    pub fn begin(&mut self, version: Version, bytes: u64, now: Moment) {
        self.backlog.add(bytes);
        self.open.insert(version, Open { since: now, bytes, queued_bytes: self.backlog.bytes() });
    }

    /// As [`Self::end`], and takes note if the answer was slow.
    pub fn end_timed(&mut self, version: Version, now: Moment) {
        if let Some(open) = self.open.get(&version).filter(|open| now - open.since > SLOW_ANSWER) {
            self.slow = Some(((open.queued_bytes as f64 * SLOW_ANSWER.div_duration_f64(now - open.since)) as u64, now));
        }
        self.end(version);
    }

    /// The most that would be answered without being slow, if answers have lately been so.
    pub fn prompt_bytes(&self) -> Option<u64> {
        self.slow.map(|(bytes, _)| bytes)
    }

    pub fn end(&mut self, version: Version) {
        if let Some(Open { bytes, .. }) = self.open.remove(&version) {
            self.backlog.remove(bytes);
            self.answered_bytes += bytes as f64;
        }
    }

    /// Writes older than `counts_for` no longer hold others up.
    pub fn tick(&mut self, now: Moment, counts_for: Duration) {
        self.answered_bytes *= FADE;
        self.slow.take_if(|(_, at)| now - *at > SLOW_FOR);
        for (_, Open { bytes, .. }) in self.open.extract_if(|_, open| now - open.since > counts_for) {
            self.backlog.remove(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_grows_with_what_is_answered_and_fades_with_time() {
        let (mut flight, now) = (Flight::default(), Moment::default());
        let version = |serial| Version { serial, ..Version::default() };
        flight.begin(version(1), 1000, now);
        assert!(flight.is_full(100));
        assert!(flight.dwarfs(10) && !flight.dwarfs(100));
        flight.end(version(1));
        flight.begin(version(2), 900, now);
        assert!(!flight.is_full(100));
        flight.tick(now, Duration::from_secs(1));
        assert!(flight.is_full(100));
        flight.tick(now + Duration::from_secs(2), Duration::from_secs(1));
        assert!(!flight.is_full(100), "a write that is never answered holds others up only for a while");
    }
}
