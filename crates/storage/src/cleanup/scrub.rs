//! Reads every value in turn, at a set pace. Reading is enough: it checks the value, and marks damage for repair.

use crate::{Result, Store, disk::JobId};
use oncekv_types::{Key, Moment};
use std::time::Duration;

pub struct Scrub {
    /// Kept across restarts, so that the last keys get their turn too.
    pub next: Key,
    pub reading: Option<JobId>,
    not_before: Moment,
}

impl Scrub {
    pub fn new(next: Key, now: Moment) -> Self {
        Self { next, reading: None, not_before: now }
    }
}

impl Store {
    pub(crate) fn scrub_some(&mut self) -> Result<()> {
        if self.scrub.reading.is_some() || self.now < self.scrub.not_before || self.settings.scrub_bytes_per_s == 0 {
            return Ok(());
        }
        let bytes_per_s = self.settings.scrub_bytes_per_s;
        let values = super::window(self.index.view(), &mut self.scrub.next, bytes_per_s / 8)?;
        let bytes = super::disk_bytes(&values);
        self.metrics.scrubbed_bytes_total += bytes;
        self.scrub.not_before = self.now + Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
        if self.scrub.next == Key::END {
            self.scrub.next = Key::default();
            self.scrub.not_before = self.now + self.settings.scrub_rest;
        }
        self.scrub.reading = self.read_for_cleanup(values);
        Ok(())
    }
}
