//! What may end a reader's point. Any other 410 is a wrong answer.

use std::time::Duration;

/// A purge's last steps outlast its command, and an index stays short of room until cleanup has caught up.
const AFTERMATH: Duration = Duration::from_secs(15);
/// A point outlasts fewer.
const FULL_STOPS: usize = 4;

/// Times are the record's.
#[derive(Default)]
pub struct PointRisks {
    until_us: u64,
    full_stops_us: Vec<u64>,
}

impl PointRisks {
    /// A purge begins, or the cluster is being filled.
    pub fn begin(&mut self, _now_us: u64) {
        self.until_us = u64::MAX;
    }

    pub fn end(&mut self, now_us: u64) {
        self.until_us = now_us + AFTERMATH.as_micros() as u64;
    }

    pub fn end_full_stop(&mut self, now_us: u64) {
        self.full_stops_us.push(now_us);
    }

    /// For the point of a scan that was sent then.
    pub fn may_have_ended(&self, sent_us: u64) -> bool {
        sent_us < self.until_us || self.full_stops_us.iter().filter(|&&end_us| sent_us < end_us).count() >= FULL_STOPS
    }
}
