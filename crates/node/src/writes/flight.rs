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

#[derive(Default)]
pub struct Flight {
    open: FxHashMap<Version, (Moment, u64)>,
    backlog: Backlog,
    answered_bytes: f64,
}

impl Flight {
    pub fn is_full(&self, least_bytes: u64) -> bool {
        self.backlog.bytes() > least_bytes.max(self.answered_bytes as u64)
    }

    pub fn dwarfs(&self, bytes: u64) -> bool {
        self.backlog.dwarfs(bytes)
    }

    pub fn begin(&mut self, version: Version, bytes: u64, now: Moment) {
        self.open.insert(version, (now, bytes));
        self.backlog.add(bytes);
    }

    pub fn end(&mut self, version: Version) {
        if let Some((_, bytes)) = self.open.remove(&version) {
            self.backlog.remove(bytes);
            self.answered_bytes += bytes as f64;
        }
    }

    /// Writes older than `counts_for` no longer hold others up.
    pub fn tick(&mut self, now: Moment, counts_for: Duration) {
        self.answered_bytes *= FADE;
        for (_, (_, bytes)) in self.open.extract_if(|_, (since, _)| now - *since > counts_for) {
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
