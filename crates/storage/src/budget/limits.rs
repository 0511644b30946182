//! Learns how many bytes and operations the disk can write a second, and which of the two is running out.
//!
//! A disk doesn't tell its limits, and a capped one answers at once until the cap is spent, and then stalls. So each
//! limit is taken to be the most that the disk has been seen to do. When it keeps stalling, the cause is whichever of
//! the two is nearer its limit.

use crate::jobs::Written;
use std::{collections::VecDeque, fmt, time::Duration};

/// A batch has stalled if it takes this much longer than twice the quickest.
const STALL: Duration = Duration::from_millis(20);
const RECENT_TICKS: usize = 5;
/// A cap lets a tick's worth through at once, so a limit is what has been kept up for much longer.
const SUSTAINED_TICKS: usize = 25;
/// So many of the last 32 ticks prove a cap on operations. Short holes come by fits, and so do their stalls.
const STARVED_TICKS: u32 = 4;
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(30);
const CAP_REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// No disk that we expect runs out of operations with fewer a second, or with longer writes.
const FEWEST_OPERATIONS: f64 = 500.0;
const LONG_WRITE_BYTES: f64 = 64_000.0;
/// From this part of their limit on, bytes may be what the disk is short of.
const NEARLY_ALL: f64 = 0.95;
/// Under this part, they are not.
const TO_SPARE: f64 = 0.85;

#[derive(Clone, Copy, Debug, Default)]
struct PerSecond {
    bytes: f64,
    operations: f64,
    index_bytes: f64,
}

#[derive(Default)]
pub struct Promptness {
    quickest: Option<Duration>,
}

impl Promptness {
    /// By how much a job that took so long has stalled.
    pub fn excess(&mut self, took: Duration) -> Duration {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        took.saturating_sub(STALL + 2 * quickest)
    }
}

#[derive(Default)]
pub struct Limits {
    /// The time since the start, and the totals at the last few ticks.
    now: Duration,
    history: VecDeque<(Duration, Written)>,
    recent: PerSecond,
    most: PerSecond,
    promptness: Promptness,
    stalled: bool,
    /// A bit for each of the last ticks, the latest lowest.
    stalls: u16,
    /// The same for the stalls that came with short writes, and with bytes to spare.
    starvings: u32,
    stalls_matter_until: Duration,
    /// The disk has run out of operations, with bytes to spare.
    capped_until: Duration,
    given_operations_per_s: Option<f64>,
}

impl Limits {
    pub fn new(operations_per_s: Option<u32>) -> Self {
        Self { given_operations_per_s: operations_per_s.map(f64::from), ..Self::default() }
    }

    /// Returns by how much it has stalled.
    pub fn on_batch(&mut self, took: Duration) -> Duration {
        let excess = self.promptness.excess(took);
        self.stalled |= !excess.is_zero();
        excess
    }

    pub fn tick(&mut self, elapsed: Duration, written: Written) {
        self.now += elapsed;
        self.history.push_back((self.now, written));
        if self.history.len() > SUSTAINED_TICKS + 1 {
            self.history.pop_front();
        }
        self.stalls = self.stalls << 1 | u16::from(std::mem::take(&mut self.stalled));
        self.recent = self.rate_over(RECENT_TICKS);
        self.raise_to(self.rate_over(SUSTAINED_TICKS), 1.0);
        self.raise_to(self.recent, 0.8);
        let stalled = self.stalls & 1 == 1;
        if stalled {
            self.stalls_matter_until = self.now + STALL_REMEMBERED_FOR;
        }
        // A disk that has only just run out of bytes, or has just stopped, also has some to spare for a moment.
        let bytes_per_s = self.recent.bytes.max(self.rate_over(2 * RECENT_TICKS).bytes).max(self.rate_over(2).bytes);
        let has_bytes_to_spare = bytes_per_s < TO_SPARE * self.most.bytes;
        let is_starved = stalled && has_bytes_to_spare && self.has_many_short_writes();
        self.starvings = self.starvings << 1 | u32::from(is_starved);
        if !self.is_at_a_limit() || !has_bytes_to_spare {
            return;
        }
        if self.has_many_short_writes() {
            // What the disk does while it stalls with bytes to spare is its cap on operations.
            let weight = if self.recent.operations > self.most.operations { 0.3 } else { 0.03 };
            self.most.operations += weight * (self.recent.operations - self.most.operations);
            self.capped_until = self.now + CAP_REMEMBERED_FOR;
        } else {
            // It has become slower.
            self.most.bytes *= 0.995;
        }
    }

    fn rate_over(&self, ticks: usize) -> PerSecond {
        let Some(first) = self.history.len().checked_sub(ticks + 1) else { return PerSecond::default() };
        let ((since, before), (_, now)) = (self.history[first], self.history[first + ticks]);
        let per_s = |now: u64, before: u64| now.saturating_sub(before) as f64 / (self.now - since).as_secs_f64();
        PerSecond {
            bytes: per_s(now.bytes, before.bytes),
            operations: per_s(now.operations, before.operations),
            index_bytes: per_s(now.index_bytes, before.index_bytes),
        }
    }

    fn raise_to(&mut self, rate: PerSecond, part: f64) {
        self.most.bytes = self.most.bytes.max(rate.bytes * part);
        self.most.operations = self.most.operations.max(rate.operations * part);
    }

    /// A cap stalls the disk in nearly every tick, and a mere hiccup far less often.
    pub fn is_saturated(&self) -> bool {
        (self.stalls & 0b1111).count_ones() >= 3
    }

    /// A burst of other work, or a busy machine, can look like a cap for a moment. So the first time it takes longer.
    pub fn is_at_a_limit(&self) -> bool {
        let has_lasted = (self.stalls & 0xfff).count_ones() >= 10 || self.starvings.count_ones() >= STARVED_TICKS;
        self.is_saturated() && (self.operations_per_s().is_some() || has_lasted)
    }

    /// In the last few ticks.
    pub fn has_just_stalled(&self) -> bool {
        self.stalls & 0b1111 != 0
    }

    pub fn has_stalled_lately(&self) -> bool {
        self.now < self.stalls_matter_until
    }

    /// What the index has written, on average.
    pub fn index_bytes_per_s(&self) -> f64 {
        self.rate_over(SUSTAINED_TICKS).index_bytes
    }

    fn has_many_short_writes(&self) -> bool {
        let many = self.recent.operations > FEWEST_OPERATIONS || self.given_operations_per_s.is_some();
        many && self.recent.bytes < LONG_WRITE_BYTES * self.recent.operations
    }

    pub fn quickest_batch(&self) -> Duration {
        self.promptness.quickest.unwrap_or_default()
    }

    pub fn lacks_bytes(&self) -> bool {
        self.recent.bytes >= NEARLY_ALL * self.most.bytes.max(1.0)
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.most.bytes
    }

    /// `None` unless the disk has lately run out of them.
    pub fn operations_per_s(&self) -> Option<f64> {
        self.given_operations_per_s.or((self.now < self.capped_until).then_some(self.most.operations))
    }

    /// How many to keep to. Once stalls have ceased it is over the most so far, so that a cap which was set too low rises.
    /// If it was right, that costs one short stall.
    pub fn safe_operations_per_s(&self) -> Option<f64> {
        Some(self.operations_per_s()? * if self.starvings == 0 { 1.35 } else { 0.9 })
    }

    /// The disk has been worked flat out. That may have met a peer that hangs, so once can't undo what is known.
    pub fn end_trial(&mut self) {
        self.most.bytes = self.recent.bytes.max(self.most.bytes / 2.0);
    }
}

impl fmt::Debug for Limits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { recent, most, .. } = self;
        write!(f, "{:.0} of {:.0} bytes and ", recent.bytes, most.bytes)?;
        write!(f, "{:.0} of {:.0} operations a second, stalls {:016b}", recent.operations, most.operations, self.stalls)
    }
}
