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
}

#[derive(Default)]
pub struct Limits {
    /// The time since the start, and the totals at the last few ticks.
    now: Duration,
    history: VecDeque<(Duration, Written)>,
    recent: PerSecond,
    most: PerSecond,
    quickest: Option<Duration>,
    stalled: bool,
    /// A bit for each of the last ticks, the latest lowest.
    stalls: u16,
    /// The disk has run out of operations, with bytes to spare.
    capped_until: Duration,
    given_operations_per_s: Option<f64>,
}

impl Limits {
    pub fn new(operations_per_s: Option<u32>) -> Self {
        Self { given_operations_per_s: operations_per_s.map(f64::from), ..Self::default() }
    }

    pub fn on_batch(&mut self, took: Duration) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        self.stalled |= took > STALL + 2 * quickest;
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
        if !self.is_at_a_limit() {
            return;
        }
        // A disk that has only just run out of bytes, or has just stopped, also has some to spare for a moment.
        let bytes_per_s = self.recent.bytes.max(self.rate_over(2 * RECENT_TICKS).bytes);
        match bytes_per_s / self.most.bytes {
            // What the disk does while it stalls with bytes to spare is its cap on operations.
            ..TO_SPARE if self.has_many_short_writes() => {
                let weight = if self.recent.operations > self.most.operations { 0.3 } else { 0.03 };
                self.most.operations += weight * (self.recent.operations - self.most.operations);
                self.capped_until = self.now + CAP_REMEMBERED_FOR;
            }
            // It has become slower.
            ..TO_SPARE => self.most.bytes *= 0.995,
            _ => {}
        }
    }

    fn rate_over(&self, ticks: usize) -> PerSecond {
        let Some(first) = self.history.len().checked_sub(ticks + 1) else { return PerSecond::default() };
        let ((since, before), (_, now)) = (self.history[first], self.history[first + ticks]);
        let per_s = |now: u64, before: u64| now.saturating_sub(before) as f64 / (self.now - since).as_secs_f64();
        PerSecond { bytes: per_s(now.bytes, before.bytes), operations: per_s(now.operations, before.operations) }
    }

    fn raise_to(&mut self, rate: PerSecond, part: f64) {
        self.most.bytes = self.most.bytes.max(rate.bytes * part);
        self.most.operations = self.most.operations.max(rate.operations * part);
    }

    /// The part of each limit.
    fn used(&self) -> PerSecond {
        let (recent, most) = (self.recent, self.most);
        let most_operations = self.given_operations_per_s.unwrap_or(most.operations);
        PerSecond {
            bytes: recent.bytes / most.bytes.max(1.0),
            operations: recent.operations / most_operations.max(1.0),
        }
    }

    /// A cap stalls the disk in nearly every tick, and a mere hiccup far less often.
    pub fn is_saturated(&self) -> bool {
        (self.stalls & 0b1111).count_ones() >= 3
    }

    /// A burst of other work, or a busy machine, can look like a cap for a moment. So the first time it takes longer.
    pub fn is_at_a_limit(&self) -> bool {
        self.is_saturated() && (self.operations_per_s().is_some() || (self.stalls & 0xfff).count_ones() >= 10)
    }

    /// Whether operations are about as near their limit as bytes are, or nearer.
    pub fn may_lack_operations(&self) -> bool {
        self.has_many_short_writes() && self.used().operations > self.used().bytes - 0.03
    }

    pub fn has_many_short_writes(&self) -> bool {
        let many = self.recent.operations > FEWEST_OPERATIONS || self.given_operations_per_s.is_some();
        many && self.recent.bytes < LONG_WRITE_BYTES * self.recent.operations
    }

    pub fn lacks_bytes(&self) -> bool {
        self.used().bytes >= NEARLY_ALL
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.most.bytes
    }

    /// `None` unless the disk has lately run out of them.
    pub fn operations_per_s(&self) -> Option<f64> {
        self.given_operations_per_s.or((self.now < self.capped_until).then_some(self.most.operations))
    }

    /// The part of those that is being used, or zero.
    pub fn operations_used(&self) -> f64 {
        self.operations_per_s().map_or(0.0, |_| self.used().operations)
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
