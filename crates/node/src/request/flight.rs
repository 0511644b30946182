//! Bounds the writes that a node has proposed and not yet answered, to what it has lately answered in half a second.
//!
//! A proposal can't be taken back. Behind slow followers or links it would time out with its outcome unknown, where a
//! write that still waits for admission can be refused.

use oncekv_types::{Moment, Version};
use std::{collections::BTreeMap, time::Duration};

/// Each tick.
const FADE: f64 = 0.8;
/// A range that can't commit must not hold up the others for long.
const COUNTS_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Flight {
    open: BTreeMap<Version, (Moment, u64)>,
    open_bytes: u64,
    answered_bytes: f64,
}

impl Flight {
    pub fn is_full(&self, least_bytes: u64) -> bool {
        self.open_bytes > least_bytes.max(self.answered_bytes as u64)
    }

    pub fn begin(&mut self, version: Version, bytes: u64, now: Moment) {
        self.open.insert(version, (now, bytes));
        self.open_bytes += bytes;
    }

    pub fn end(&mut self, version: Version) {
        if let Some((_, bytes)) = self.open.remove(&version) {
            self.open_bytes -= bytes;
            self.answered_bytes += bytes as f64;
        }
    }

    pub fn tick(&mut self, now: Moment) {
        self.answered_bytes *= FADE;
        let old = self.open.extract_if(.., |_, (since, _)| now - *since > COUNTS_FOR);
        self.open_bytes -= old.map(|(_, (_, bytes))| bytes).sum::<u64>();
    }
}
