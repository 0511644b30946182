//! Spreads the tables' writes over time. A capped disk would stall for a table that came at once, and the log with it.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// Each piece is synced, which costs about 2% of this.
const PIECE_BYTES: usize = 1 << 20;
/// A pace that has been lifted holds nothing up for longer.
const LONGEST_PIECE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Pace(Mutex<State>);

#[derive(Default)]
struct State {
    bytes_per_s: Option<u64>,
    /// When the pieces so far have had their time.
    free_at: Option<Instant>,
}

impl Pace {
    pub fn set(&self, bytes_per_s: Option<u64>) {
        self.0.lock().bytes_per_s = bytes_per_s;
    }

    /// How much of `left_bytes` to write next, and how long to wait first.
    pub fn take(&self, left_bytes: usize, now: Instant) -> (usize, Duration) {
        let mut state = self.0.lock();
        let Some(bytes_per_s) = state.bytes_per_s else { return (left_bytes, Duration::ZERO) };
        let (bytes, at) = (left_bytes.min(PIECE_BYTES), state.free_at.map_or(now, |at| at.max(now)));
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
        state.free_at = Some(at + time.min(LONGEST_PIECE));
        (bytes, at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_take_turns_until_the_pace_is_lifted() {
        let (pace, now) = (Pace::default(), Instant::now());
        pace.set(Some(20 << 20));
        let taken = [3 << 20, 1 << 19, 2 << 20].map(|left_bytes| pace.take(left_bytes, now));
        assert_eq!(taken.map(|(bytes, rest)| (bytes >> 10, rest.as_millis())), [(1024, 0), (512, 50), (1024, 75)]);
        pace.set(None);
        assert_eq!(pace.take(3 << 20, now), (3 << 20, Duration::ZERO));
    }
}
