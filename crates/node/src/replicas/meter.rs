//! A range's recent traffic, for placement. Every replica meters writes, so a new leader knows them at once.
//!
//! Rates are averaged over a few hundred requests, so that noise moves no data. A change that chance can't explain
//! cuts the average short, so a new load shows within a second.

use oncekv_types::Key;
use std::collections::VecDeque;

const RECENT_KEYS: usize = 64;
/// Fewer say too little about where the traffic is.
const KEYS_TO_SPLIT: usize = 12;
/// The average covers about this many requests, within these seconds.
const WINDOW_REQUESTS: f64 = 1000.0;
const WINDOW_SECONDS: (f64, f64) = (3.0, 30.0);
/// A count that is this many standard deviations from the average is a change.
const SURPRISE: f64 = 4.0;
/// So is a silence in which this many requests were expected, or which lasts this long.
const SILENCE_REQUESTS: f64 = 7.0;
const SILENCE_SECONDS: f64 = 8.0;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub write_bytes: f64,
    pub writes: f64,
    pub reads: f64,
}

impl Traffic {
    fn requests(self) -> f64 {
        self.writes + self.reads
    }

    fn times(self, factor: f64) -> Self {
        Self { write_bytes: self.write_bytes * factor, writes: self.writes * factor, reads: self.reads * factor }
    }

    fn plus(self, other: Self) -> Self {
        let Self { write_bytes, writes, reads } = other;
        Self { write_bytes: self.write_bytes + write_bytes, writes: self.writes + writes, reads: self.reads + reads }
    }
}

#[derive(Default)]
pub struct Meter {
    per_second: Traffic,
    /// How much time `per_second` stands for.
    averaged_seconds: f64,
    /// What is not in the average yet.
    fresh: Traffic,
    fresh_seconds: f64,
    silent_seconds: f64,
    was_whole: bool,
    recent: VecDeque<Key>,
}

impl Meter {
    pub fn per_second(&self) -> Traffic {
        self.per_second
    }

    pub fn note_write(&mut self, key: &Key, bytes: u64) {
        self.fresh.write_bytes += bytes as f64;
        self.fresh.writes += 1.0;
        self.note_key(key);
    }

    pub fn note_read(&mut self, key: &Key) {
        self.fresh.reads += 1.0;
        self.note_key(key);
    }

    fn note_key(&mut self, key: &Key) {
        self.recent.truncate(RECENT_KEYS - 1);
        self.recent.push_front(key.clone());
    }

    /// Call once a second. A replica that is copying applies the writes of that whole time just afterwards.
    pub fn roll(&mut self, whole: bool) {
        self.fresh_seconds += 1.0;
        if !(std::mem::replace(&mut self.was_whole, whole) && whole) {
            return;
        }
        let (fresh, seconds) = (std::mem::take(&mut self.fresh), std::mem::take(&mut self.fresh_seconds));
        let (rate, count) = (self.per_second.requests(), fresh.requests());
        self.silent_seconds = if count == 0.0 { self.silent_seconds + seconds } else { 0.0 };
        let stopped = self.silent_seconds >= SILENCE_SECONDS || rate * self.silent_seconds > SILENCE_REQUESTS;
        let expected = rate * seconds;
        let changed = (count - expected).abs() > SURPRISE * expected.max(1.0).sqrt();
        let past_seconds = if changed || stopped {
            0.0
        } else {
            self.averaged_seconds.min((WINDOW_REQUESTS / rate).clamp(WINDOW_SECONDS.0, WINDOW_SECONDS.1))
        };
        self.averaged_seconds = past_seconds + seconds;
        self.per_second = self.per_second.times(past_seconds).plus(fresh).times(1.0 / self.averaged_seconds);
    }

    /// Gives the keys from `at` on their part of the traffic, going by the recent keys.
    pub fn split(&mut self, at: &Key) -> Self {
        let (upper, lower): (VecDeque<_>, _) = self.recent.drain(..).partition(|key| key >= at);
        let part = (upper.len() + 1) as f64 / (upper.len() + lower.len() + 2) as f64;
        // The estimate is worth no more than the keys that it rests on.
        let worth_seconds = (lower.len() + upper.len()) as f64 / self.per_second.requests().max(1.0);
        self.averaged_seconds = self.averaged_seconds.min(worth_seconds.max(1.0));
        let side = |recent, part| Self {
            per_second: self.per_second.times(part),
            fresh: self.fresh.times(part),
            recent,
            ..*self
        };
        let upper = side(upper, part);
        *self = side(lower, 1.0 - part);
        upper
    }

    /// Where to split so that each side gets about half of the requests. `None` if one key gets nearly all.
    pub fn middle(&self) -> Option<Key> {
        if self.recent.len() < KEYS_TO_SPLIT || self.silent_seconds > 1.0 {
            return None;
        }
        let mut keys: Vec<_> = self.recent.iter().collect();
        keys.sort_unstable();
        let central = &keys[keys.len() / 8..keys.len() - keys.len() / 8];
        let gaps = (0..).zip(central.windows(2)).filter(|(_, pair)| pair[0] != pair[1]);
        let (_, pair) = gaps.min_by_key(|(at, _)| usize::abs_diff(2 * at + 2, central.len()))?;
        Some(boundary(pair[0], pair[1]))
    }
}

/// The shortest key above `below`, and at most `above`. Between two folders, it keeps each in one piece.
pub fn boundary(below: &Key, above: &Key) -> Key {
    let shared = below.raw().iter().zip(above.raw()).take_while(|(a, b)| a == b).count();
    let rest_of_character = above.raw()[shared + 1..].iter().take_while(|&&byte| byte & 0xc0 == 0x80).count();
    Key::from_raw(&above.raw()[..shared + 1 + rest_of_character])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u64) -> Key {
        Key::user(&format!("{number:03}")).unwrap()
    }

    /// Returns the writes a second after these seconds.
    fn feed(meter: &mut Meter, counts: impl IntoIterator<Item = u64>) -> f64 {
        for count in counts {
            (0..count).for_each(|number| meter.note_write(&key(number), 1));
            meter.roll(true);
        }
        meter.per_second.writes
    }

    #[test]
    fn noise_is_averaged_and_a_change_shows_at_once() {
        let meter = &mut Meter::default();
        assert_eq!(feed(meter, [0; 40]), 0.0);
        assert_eq!(feed(meter, [200]), 200.0);
        assert!((feed(meter, [2, 6].repeat(20)) - 4.0).abs() < 0.2);
        assert_eq!(feed(meter, [0; 5]), 0.0);
    }

    #[test]
    fn the_writes_that_follow_a_copy_are_spread_over_its_time() {
        let meter = &mut Meter::default();
        (0..8).for_each(|_| meter.roll(false));
        assert_eq!(feed(meter, [90, 10]), 10.0);
    }

    #[test]
    fn a_split_halves_the_traffic_unless_one_key_has_it_all() {
        let meter = &mut Meter::default();
        feed(meter, [40, 40]);
        let upper = meter.split(&meter.middle().unwrap());
        assert!((upper.per_second.writes - 20.0).abs() < 1.0 && (meter.per_second.writes - 20.0).abs() < 1.0);
        feed(meter, [1; 64]);
        assert_eq!(meter.middle(), None);
    }
}
