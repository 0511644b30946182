//! Keeps the log under a disk's cap on operations.
//!
//! A capped disk answers at once until the cap is spent, and then stalls for the rest of a slice of time. So batches
//! would stay small, and spend on their headers and syncs what the blobs need. Instead each operation takes its share
//! of a second here, and the next batch waits until those before it are paid for.

use oncekv_types::Moment;
use std::time::Duration;

/// What was not used can be made up for this long, and what was overspent is owed for this long.
const MOST_CREDIT: Duration = Duration::from_millis(10);
const MOST_DEBT: Duration = Duration::from_millis(50);
/// Beyond this, headers and syncs are too small a part of the operations to be worth a longer wait.
const MOST_SPACING: Duration = Duration::from_millis(6);

#[derive(Default)]
pub struct Pace {
    paid_at: Moment,
    operations_total: u64,
}

impl Pace {
    /// `operations_total` have been begun since the start.
    pub fn spend(&mut self, now: Moment, operations_total: u64, most_per_s: Option<f64>) {
        let operations = operations_total - std::mem::replace(&mut self.operations_total, operations_total);
        if let Some(most_per_s) = most_per_s.filter(|_| operations > 0) {
            let cost = Duration::from_secs_f64(operations as f64 / most_per_s);
            self.paid_at = (self.paid_at.max(now) + cost).min(now + MOST_DEBT + MOST_CREDIT);
        }
    }

    /// How long after `began`, when the last batch did, the next may.
    pub fn spacing(&self, began: Moment) -> Duration {
        (self.paid_at - began).saturating_sub(MOST_CREDIT).min(MOST_SPACING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The operations a second of batches that begin as soon as they may, and at most every millisecond.
    fn spent(operations_a_batch: u64, most_per_s: Option<f64>) -> u64 {
        let (mut pace, mut now, mut total) = (Pace::default(), Moment::default(), 0);
        while now - Moment::default() < Duration::from_secs(10) {
            total += operations_a_batch;
            pace.spend(now, total, most_per_s);
            now = now + pace.spacing(now).max(Duration::from_millis(1));
        }
        total / 10
    }

    #[test]
    fn batches_of_any_cost_keep_to_it_unless_they_would_wait_too_long() {
        assert_eq!([2, 4, 12].map(|operations| spent(operations, Some(2700.0)) / 100), [20, 27, 27]);
        assert_eq!([spent(30, Some(2700.0)) / 100, spent(4, None) / 100], [50, 40]);
    }
}
