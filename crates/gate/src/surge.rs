//! Finds out whether an upload would wait too long for the store, so that it can be refused as it arrives.
//!
//! A fixed crowd of clients makes a line that stands, and a surge makes one that grows. Only the second is refused.

use std::time::Duration;
use tokio::time::Instant;

/// A capped disk works in slices of 100 ms.
const MEASURED_FROM: Duration = Duration::from_millis(120);
/// What has been measured for this long counts for half.
const HALVED_AFTER: Duration = Duration::from_secs(4);
/// A store that has answered nothing for longer has stalled, which is no overload.
const MOVES_FOR: Duration = Duration::from_millis(300);
/// From an upload's arrival to its answer. Many callers give up after 2 s.
const TIMELY: Duration = Duration::from_millis(1100);
/// A larger body's client expects it to take longer.
const TIMELY_PER_MB: Duration = Duration::from_millis(500);
/// The store may refuse an upload too, and that should not come late.
const SHORT_WAIT: Duration = Duration::from_millis(40);
/// A crowd's line varies by less than one part in so many, as its clients come and go.
const VARIES_BY: usize = 6;

/// The uploads that a new one would come after.
pub(crate) struct Ahead {
    pub waiting_bytes: usize,
    /// Of those that are with the store.
    pub queued_bytes: usize,
    /// The longest that the store has lately kept one.
    pub slowest: Duration,
}

/// It lasts for as long as uploads wait for the store.
pub(crate) struct Surge {
    since: Instant,
    answered_bytes: usize,
    answered_at: Instant,
    /// How long the line may get, since it was that long when it first proved too long. Zero once it has outgrown that.
    crowd_bytes: Option<usize>,
}

impl Surge {
    pub fn new(now: Instant) -> Self {
        Self { since: now, answered_bytes: 0, answered_at: now, crowd_bytes: None }
    }

    pub fn on_answer(&mut self, bytes: usize, now: Instant) {
        (self.answered_bytes, self.answered_at) = (self.answered_bytes + bytes, now);
        if now - self.since > HALVED_AFTER {
            (self.since, self.answered_bytes) = (now - (now - self.since) / 2, self.answered_bytes / 2);
        }
    }

    pub fn refuses(&mut self, bytes: usize, ahead: Ahead, now: Instant) -> bool {
        let (measured, ahead_bytes) = (now - self.since, ahead.waiting_bytes + ahead.queued_bytes);
        if measured < MEASURED_FROM || self.answered_bytes == 0 || now - self.answered_at >= MOVES_FOR {
            return false;
        }
        let time_for = |bytes| measured.mul_f64(bytes as f64 / self.answered_bytes as f64);
        let wait = time_for(ahead.waiting_bytes);
        // The store's refusals are quick, so its mean time says too little.
        let answered_in = wait + time_for(ahead.queued_bytes).max(ahead.slowest);
        if wait < SHORT_WAIT || answered_in < TIMELY + TIMELY_PER_MB.mul_f64(bytes as f64 / 1e6) {
            return false;
        }
        let has_grown = ahead_bytes > *self.crowd_bytes.get_or_insert(ahead_bytes + ahead_bytes / VARIES_BY);
        if has_grown {
            self.crowd_bytes = Some(0);
        }
        has_grown
    }
}
