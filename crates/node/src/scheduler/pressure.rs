//! Finds out whether a line is overloaded, how fast it then moves, and how long it may get.
//!
//! A fixed crowd keeps a line overloaded for good. So nothing that shortens the line lasts just because the overload does.

use super::patience::Patience;
use std::time::Duration;

/// Each tick.
const FADE: f64 = 0.8;
/// A line is overloaded once it has stood this many ticks longer than it has been clear. A shorter burst is just served.
const OVERLOADED_FROM_TICKS: u32 = 5;
const MOST_TICKS: u32 = 10;
/// An overloaded line takes what it can finish in this time, so that the backlog of a stall is served.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
/// Once it has had to refuse, a long line only adds delay. At 60% load, one of this length is gone in 2.5 s.
const LATER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a refusal is remembered.
const REFUSED_TICKS: u32 = 20;

#[derive(Default)]
pub struct Pressure {
    ticks: u32,
    /// In this tick.
    begun_bytes: u64,
    refuses: bool,
    /// How much longer the last refusal of this overload is remembered.
    refused_ticks: u32,
    /// The bytes that began in ticks in which the line stood, and how many those were. Both fade.
    standing: (f64, f64),
    patience: Patience,
}

impl Pressure {
    pub fn on_begun(&mut self, bytes: u64) {
        self.begun_bytes += bytes;
    }

    pub fn on_refused(&mut self) {
        (self.refuses, self.refused_ticks) = (true, REFUSED_TICKS);
    }

    /// A write has ended. `left_after` says how long it had taken, if its caller had left by then.
    pub fn on_ended(&mut self, left_after: Option<Duration>) {
        self.patience.on_ended(left_after);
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
        self.refused_ticks = self.refused_ticks.saturating_sub(1);
        if self.ticks == 0 {
            (self.standing, self.refused_ticks) = Default::default();
        }
        self.patience.on_tick(self.ticks > 0);
    }

    /// What the line moves in that time, if it is overloaded.
    pub fn bytes_in(&self, time: Duration) -> Option<u64> {
        let (bytes, ticks) = self.standing;
        (self.ticks >= OVERLOADED_FROM_TICKS).then(|| (bytes / ticks * time.div_duration_f64(crate::TICK)) as u64)
    }

    /// For callers of whom nothing is known.
    pub fn usual_patience(&self) -> Duration {
        if self.has_refused() { LATER_PATIENCE } else { FIRST_PATIENCE }
    }

    /// Lately, in this overload.
    pub fn has_refused(&self) -> bool {
        self.refused_ticks > 0
    }

    pub fn patience(&self) -> Option<Duration> {
        self.patience.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_stands_for_good_forgets_a_refusal() {
        let mut pressure = Pressure::default();
        pressure.on_refused();
        let patience = [1, REFUSED_TICKS].map(|ticks| {
            (0..ticks).for_each(|_| pressure.on_tick(true, true));
            pressure.usual_patience()
        });
        assert_eq!(patience, [LATER_PATIENCE, FIRST_PATIENCE]);
    }
}
