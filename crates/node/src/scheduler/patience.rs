//! Learns how long an overloaded line's callers wait, from those that leave before their answer.
//!
//! Callers also leave a node that has fallen silent, and that says nothing of the line. They go in one burst, while impatient
//! ones keep going. And once the line is short nobody leaves, right or wrong, so what has been learnt must wear off.

use super::WAIT_AT_MOST;
use std::time::Duration;

/// Each tick.
const FADE: f64 = 0.8;
/// Callers count as impatient once one in so many leaves before its answer.
const LEAVERS_ONE_IN: f64 = 16.0;
/// A shorter line would leave the disk idle between batches.
const LEAST: Duration = Duration::from_millis(250);
/// The first leavers may be a burst for so many ticks. They are believed if more follow within so many.
const BURST_TICKS: u32 = 5;
const FOLLOW_TICKS: u32 = 20;
/// So many ticks after the last leavers, the line may get longer by this factor in each.
const KEPT_TICKS: u32 = 100;
const GROWTH: f64 = 1.03;

#[derive(Default)]
pub struct Patience {
    /// These fade.
    callers: f64,
    leavers: f64,
    leavers_waited: Duration,
    belief: Belief,
}

#[derive(Clone, Copy, Default)]
enum Belief {
    #[default]
    Patient,
    /// Since the first leavers.
    Unsure { ticks: u32 },
    /// Since the last.
    Impatient { ticks: u32, time: Duration },
}

impl Patience {
    /// A write has ended. `left_after` says how long it had taken, if its caller had left by then.
    pub fn on_ended(&mut self, left_after: Option<Duration>) {
        self.callers += 1.0;
        self.leavers += f64::from(left_after.is_some());
        self.leavers_waited += left_after.unwrap_or_default();
    }

    pub fn on_tick(&mut self, is_overloaded: bool) {
        let many_leave = self.leavers >= 1.0 && self.leavers * LEAVERS_ONE_IN > self.callers;
        self.belief = match self.belief {
            _ if !is_overloaded => Belief::Patient,
            Belief::Patient if many_leave => Belief::Unsure { ticks: 0 },
            Belief::Unsure { ticks } if ticks < BURST_TICKS => Belief::Unsure { ticks: ticks + 1 },
            _ if many_leave => {
                Belief::Impatient { ticks: 0, time: self.leavers_waited.div_f64(2.0 * self.leavers).max(LEAST) }
            }
            Belief::Unsure { ticks } if ticks < FOLLOW_TICKS => Belief::Unsure { ticks: ticks + 1 },
            Belief::Impatient { ticks, time } if ticks < KEPT_TICKS => Belief::Impatient { ticks: ticks + 1, time },
            Belief::Impatient { ticks, time } if time < WAIT_AT_MOST => {
                Belief::Impatient { ticks, time: time.mul_f64(GROWTH) }
            }
            _ => Belief::Patient,
        };
        let kept = if matches!(self.belief, Belief::Unsure { ticks } if ticks < BURST_TICKS) { 0.0 } else { FADE };
        (self.callers, self.leavers) = (self.callers * FADE, self.leavers * kept);
        self.leavers_waited = self.leavers_waited.mul_f64(kept);
    }

    /// About half of what callers have lately waited before they left.
    pub fn get(&self) -> Option<Duration> {
        match self.belief {
            Belief::Impatient { time, .. } => Some(time),
            Belief::Patient | Belief::Unsure { .. } => None,
        }
    }
}
