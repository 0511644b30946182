//! Learns how many bytes and operations the disk can write a second, and which of the two has run out.
//!
//! A disk doesn't tell its limits, and a capped one answers at once until the cap is spent, and then stalls. So each
//! limit is taken to be the most that the disk has been seen to do. When it stalls, the cause is whichever of the two
//! is nearer its limit.

use crate::jobs::Written;
use std::{collections::VecDeque, time::Duration};

/// A batch has stalled if it takes this much longer than twice the quickest.
const STALL: Duration = Duration::from_millis(12);
/// Rates are taken over this many ticks. A cap lets a tick's worth through at once.
const TICKS: usize = 5;
/// The slowest disk that we expect does this many a second, and gives one for about this many bytes.
const FEWEST_OPERATIONS: f64 = 500.0;
const LONG_WRITE_BYTES: f64 = 64_000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shortage {
    #[default]
    None,
    Bytes,
    Operations,
}

#[derive(Clone, Copy, Debug, Default)]
struct PerSecond {
    bytes: f64,
    operations: f64,
}

#[derive(Default)]
pub struct Limits {
    /// The totals at the last few ticks, by the time since the start.
    history: VecDeque<(Duration, Written)>,
    recent: PerSecond,
    most: PerSecond,
    quickest: Option<Duration>,
    stalled: bool,
    shortage: Shortage,
}

impl Limits {
    pub fn on_batch(&mut self, took: Duration) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        self.stalled |= took > STALL + 2 * quickest;
    }

    pub fn tick(&mut self, elapsed: Duration, written: Written) {
        let at = self.history.back().map_or(Duration::ZERO, |&(at, _)| at + elapsed);
        self.history.push_back((at, written));
        if self.history.len() > TICKS {
            let (since, before) = self.history.pop_front().expect("it is not empty");
            let per_second = |now: u64, before: u64| now.saturating_sub(before) as f64 / (at - since).as_secs_f64();
            self.recent = PerSecond {
                bytes: per_second(written.bytes, before.bytes),
                operations: per_second(written.operations, before.operations),
            };
        }
        let (recent, most) = (self.recent, &mut self.most);
        (most.bytes, most.operations) = (most.bytes.max(recent.bytes), most.operations.max(recent.operations));
        self.shortage = if std::mem::take(&mut self.stalled) { self.explain_stall() } else { Shortage::None };
    }

    fn explain_stall(&mut self) -> Shortage {
        let (recent, most) = (self.recent, &mut self.most);
        let (bytes, operations) = (recent.bytes / most.bytes, recent.operations / most.operations);
        // Neither explains it, so the disk may have become slower.
        if bytes.max(operations) < 0.8 {
            (most.bytes, most.operations) = (most.bytes * 0.99, most.operations * 0.99);
        }
        let many_short = recent.operations > FEWEST_OPERATIONS && recent.bytes < LONG_WRITE_BYTES * recent.operations;
        // With both at their most, the way to find out is to spend fewer operations.
        if many_short && operations > bytes - 0.03 { Shortage::Operations } else { Shortage::Bytes }
    }

    /// As of the last tick.
    pub fn shortage(&self) -> Shortage {
        self.shortage
    }

    pub fn bytes_per_s(&self) -> f64 {
        self.most.bytes
    }

    /// The disk has been worked flat out. That may have met a peer that hangs, so once can't undo what is known.
    pub fn end_trial(&mut self) {
        self.most.bytes = self.recent.bytes.max(self.most.bytes / 2.0);
    }
}
