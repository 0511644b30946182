//! Lets a node lead less as it nears the limit of its processors, long before it counts as [slow](crate::pace).
//!
//! Like machines differ, and so does one machine from minute to minute. With equal shares, the weakest fills its queues
//! while the others have time to spare. Its pings wait in those queues, so leaderships leave until they are near the median.

use oncekv_types::Moment;
use std::time::Duration;

/// A node is strained while its pings take this many times the median, and this much more.
const LATE_TIMES: f64 = 1.5;
const LATE_BY_US: f64 = 4000.0;
/// A leadership's cost changes by these factors in a second. It falls slowly, since the queues come back with the load.
const RISE: f64 = 1.15;
const FALL: f64 = 0.98;
const MOST_COST: f64 = 8.0;
/// One late report after a silence must not count for all of it.
const LONGEST_STEP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Strain {
    cost: f64,
    noted: Moment,
}

impl Default for Strain {
    fn default() -> Self {
        Self { cost: 1.0, noted: Moment::default() }
    }
}

impl Strain {
    /// What a leadership weighs on this node, where it weighs one on most.
    pub fn cost(&self) -> f64 {
        self.cost
    }

    pub fn note(&mut self, now: Moment, own_us: u64, median_us: u64) {
        let step = LONGEST_STEP.min(now - std::mem::replace(&mut self.noted, now));
        let lateness = own_us as f64 / (LATE_TIMES * median_us as f64 + LATE_BY_US);
        let factor = if lateness > 1.0 { RISE.powf(lateness.min(2.0)) } else { FALL };
        self.cost = (self.cost * factor.powf(step.as_secs_f64())).clamp(1.0, MOST_COST);
    }
}
