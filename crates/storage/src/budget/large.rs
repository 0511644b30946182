//! How a large blob keeps out of the way of small ones: in what pieces it is written, and at what pace a burst of them begins.

use crate::Settings;
use std::{collections::VecDeque, time::Duration};

/// What a piece should take of the disk, beyond its sync.
const PIECE_TIME: Duration = Duration::from_millis(4);
/// The quickest of so many large writes counts. The others may have waited behind more, or for a cap, which pieces don't help.
const WRITES_KEPT: usize = 8;
/// A burst gets what small saves leave of this part of the disk, and at least that part.
const BUSY_PART: f64 = 0.9;
const LEAST_PART: f64 = 0.2;
/// For a disk that has had no large write yet.
const FIRST_BYTES_PER_S: u64 = 50 << 20;

#[derive(Default)]
pub struct Large {
    /// In bytes a second, the latest first.
    speeds: VecDeque<u64>,
}

impl Large {
    /// A write took this much longer than its quickest batch.
    pub fn on_write(&mut self, bytes: u64, took: Duration, settings: &Settings) {
        if bytes >= settings.least_piece_bytes {
            self.speeds.truncate(WRITES_KEPT - 1);
            self.speeds.push_front((bytes as f64 / took.as_secs_f64()) as u64);
        }
    }

    /// How fast the disk takes one write. `None` before the first.
    pub fn bytes_per_s(&self) -> Option<u64> {
        self.speeds.iter().copied().max()
    }

    pub fn piece_bytes(&self, settings: &Settings) -> u64 {
        let in_time = self.bytes_per_s().unwrap_or(0) as f64 * PIECE_TIME.as_secs_f64();
        settings.least_piece_bytes.max(in_time as u64)
    }

    /// For so many bytes of a burst. `lasting` is the speed that the disk keeps up, if it has shown that.
    pub fn spacing(&self, bytes: u64, lasting: Option<u64>, small_bytes_per_s: u64) -> Duration {
        let speed = lasting.into_iter().chain(self.bytes_per_s()).min().unwrap_or(FIRST_BYTES_PER_S);
        let spare = (BUSY_PART * speed as f64 - small_bytes_per_s as f64).max(LEAST_PART * speed as f64);
        Duration::from_secs_f64(bytes as f64 / spare.max(1.0))
    }
}
