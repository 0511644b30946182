//! Finds out whether a line is overloaded, how fast it then moves, and how long its callers wait.

use std::time::Duration;

/// Each tick.
const FADE: f64 = 0.8;
/// A line is overloaded once it has stood this many ticks longer than it has been clear. A shorter burst is just served.
const OVERLOADED_FROM_TICKS: u32 = 5;
const MOST_TICKS: u32 = 10;
/// Callers count as impatient once one in so many leaves before its answer.
const LEAVERS_ONE_IN: f64 = 16.0;
/// An overloaded line takes what it can finish in this time, so that the backlog of a stall is served.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
/// Once it has had to refuse, a long line only adds delay. At 60% load, one of this length is gone in 2.5 s.
const LATER_PATIENCE: Duration = Duration::from_secs(1);
/// A shorter line would leave the disk idle between batches.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pressure {
    ticks: u32,
    /// In this tick.
    begun_bytes: u64,
    refuses: bool,
    /// In this overload.
    has_refused: bool,
    /// The bytes that began in ticks in which the line stood, and how many those were. Both fade.
    standing: (f64, f64),
    /// These fade too.
    callers: f64,
    leavers: f64,
    leavers_waited: Duration,
    /// Half of what callers have lately waited before they left. It is kept for as long as the overload lasts.
    patience: Option<Duration>,
}

impl Pressure {
    pub fn on_begun(&mut self, bytes: u64) {
        self.begun_bytes += bytes;
    }

    pub fn on_refused(&mut self) {
        (self.refuses, self.has_refused) = (true, true);
    }

    /// A write has ended. `left_after` says how long it had taken, if its caller had left by then.
    pub fn on_ended(&mut self, left_after: Option<Duration>) {
        self.callers += 1.0;
        self.leavers += f64::from(left_after.is_some());
        self.leavers_waited += left_after.unwrap_or_default();
    }

    /// `stands` says that writes wait for room. A line that doesn't move shows a stall, and no overload.
    pub fn on_tick(&mut self, stands: bool, moves: bool) {
        let begun_bytes = std::mem::take(&mut self.begun_bytes) as f64;
        if !std::mem::take(&mut self.refuses) && !stands {
            self.ticks = self.ticks.saturating_sub(1);
        } else if moves {
            self.ticks = MOST_TICKS.min(self.ticks + 1);
            self.standing = (self.standing.0 * FADE + begun_bytes, self.standing.1 * FADE + 1.0);
        }
        if self.ticks == 0 {
            (self.standing, self.patience, self.has_refused) = Default::default();
        } else if self.leavers >= 1.0 && self.leavers * LEAVERS_ONE_IN > self.callers {
            self.patience = Some(self.leavers_waited.div_f64(2.0 * self.leavers).max(LEAST_PATIENCE));
        }
        (self.callers, self.leavers) = (self.callers * FADE, self.leavers * FADE);
        self.leavers_waited = self.leavers_waited.mul_f64(FADE);
    }

    /// What the line moves in that time, if it is overloaded.
    pub fn bytes_in(&self, time: Duration) -> Option<u64> {
        let (bytes, ticks) = self.standing;
        (self.ticks >= OVERLOADED_FROM_TICKS).then(|| (bytes / ticks * time.div_duration_f64(crate::TICK)) as u64)
    }

    /// For callers of whom nothing is known.
    pub fn usual_patience(&self) -> Duration {
        if self.has_refused { LATER_PATIENCE } else { FIRST_PATIENCE }
    }

    /// In this overload.
    pub fn has_refused(&self) -> bool {
        self.has_refused
    }

    pub fn patience(&self) -> Option<Duration> {
        self.patience
    }
}
