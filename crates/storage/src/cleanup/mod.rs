//! Cleanup, in stages. Each step is small, and safe to crash in.
//!
//! 1. [`release`]: dead blocks take new values, and a surplus goes back to the file system. Nothing is copied.
//! 2. [`sort`]: the survivors of sparse files ([`vacate`]), and small values that lie scattered ([`walk`]), are
//!    rewritten into key-sorted files. Sorted files that decay are merged with their key neighbours in the same way.
//!
//! Beside them, the [`scrub`] reads everything in turn, so that damage is found before it is needed.

mod release;
mod scrub;
mod sort;
mod vacate;
mod walk;

use crate::{Located, Result, Settings, View};
use oncekv_types::{Key, Moment, Span};
pub use release::Release;
pub use scrub::Scrub;
pub use sort::Sorter;
use std::time::Duration;

/// How hard clients are working the disk.
pub struct Activity {
    bytes: u64,
    measured: Moment,
    /// Smoothed over about a second.
    bytes_per_s: u64,
    last_busy: Moment,
    idle: bool,
}

impl Activity {
    pub fn new(now: Moment) -> Self {
        Self { bytes: 0, measured: now, bytes_per_s: 0, last_busy: now, idle: false }
    }

    pub fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
    }

    pub fn tick(&mut self, now: Moment, settings: &Settings) {
        let elapsed = (now - self.measured).max(Duration::from_millis(1)).as_secs_f64();
        let (latest, weight) = (std::mem::take(&mut self.bytes) as f64 / elapsed, (elapsed * 2.0).min(1.0));
        self.bytes_per_s = (self.bytes_per_s as f64 * (1.0 - weight) + latest * weight) as u64;
        self.measured = now;
        if self.bytes_per_s > settings.idle_bytes_per_s {
            self.last_busy = now;
        }
        self.idle = now - self.last_busy >= settings.idle_after;
    }
}

/// The next values on disk from `next` on, up to about `limit_bytes`. Moves `next` past them, to [`Key::END`] at last.
fn window(view: &View, next: &mut Key, limit_bytes: u64) -> Result<Vec<Located>> {
    const MAX_KEYS: usize = 512;
    let (mut values, mut bytes) = (Vec::new(), 0);
    let span = Span { start: std::mem::replace(next, Key::END), end: Key::END };
    for (seen, row) in view.items(&span).enumerate() {
        let (key, record) = row?;
        if seen == MAX_KEYS || bytes >= limit_bytes {
            *next = key;
            break;
        }
        if !record.needs_repair && record.place.disk_bytes() > 0 {
            bytes += record.place.disk_bytes();
            values.push(record.locate(&key));
        }
    }
    Ok(values)
}

fn disk_bytes<'a>(values: impl IntoIterator<Item = &'a Located>) -> u64 {
    values.into_iter().map(|value| value.place.disk_bytes()).sum()
}
