//! A range's recent traffic, for placement. Every replica meters writes, so a new leader knows them at once.
//!
//! Rates are averaged over a few hundred requests, so that noise moves no data. A change that chance can't explain
//! cuts the average short, so a new load shows within a second, and a surge within a tick.

use crate::TICK;
use oncekv_types::Key;
use std::{collections::VecDeque, time::Duration};

/// It remembers the keys of this long, but no fewer and no more than these.
const RECENT_SECONDS: f64 = 0.25;
const RECENT_KEYS: (usize, usize) = (64, 1024);
/// Fewer say too little about where the traffic is.
const KEYS_TO_SPLIT: usize = 12;
const KEYS_PER_PART: usize = 6;
/// A surge is this many requests within a second, if that is this many times the range's peak. The peak fades by this
/// much each second, so what has queued up in a stall is no surge.
const SURGE_REQUESTS: f64 = 300.0;
const SURGE_TIMES: f64 = 3.0;
const PEAK_FADE: f64 = 0.9;
/// A shorter time says too little of a rate.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(500);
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
    fresh_time: Duration,
    /// The part of that since its first request.
    busy_time: Duration,
    peak_requests: f64,
    silent_seconds: f64,
    was_whole: bool,
    recent: VecDeque<Key>,
}

impl Meter {
    /// A replica that has just been copied, and may lead already, has no average yet.
    pub fn per_second(&self) -> Traffic {
        match self.averaged_seconds == 0.0 {
            true => self.fresh.times(1.0 / self.fresh_time.max(SHORTEST_SAMPLE).as_secs_f64()),
            false => self.per_second,
        }
    }

    pub fn note_write(&mut self, key: &Key, bytes: u64) {
        self.fresh.write_bytes += bytes as f64;
        self.fresh.writes += 1.0;
        self.note_key(key);
    }

    /// A scan may begin at any bytes. Those that are no key must not become a range's bound. One that begins after a key counts for that key.
    pub fn note_read(&mut self, start: &Key) {
        self.fresh.reads += 1.0;
        if start.could_be_stored() {
            let zeros = start.raw().iter().skip(1).rev().take_while(|&&byte| byte == 0).count();
            match zeros {
                0 => self.note_key(start),
                _ => self.note_key(&Key::from_raw(&start.raw()[..start.raw().len() - zeros])),
            }
        }
    }

    fn note_key(&mut self, key: &Key) {
        let wanted = (self.per_second.requests() * RECENT_SECONDS).max(self.fresh.requests().min(SURGE_REQUESTS));
        self.recent.truncate((wanted as usize).clamp(RECENT_KEYS.0, RECENT_KEYS.1) - 1);
        self.recent.push_front(key.clone());
    }

    pub fn forget_keys(&mut self) {
        self.recent.clear();
    }

    /// Call it each tick. Returns whether traffic has surged, so that placement should hear at once.
    pub fn tick(&mut self) -> bool {
        self.fresh_time += TICK;
        if self.fresh.requests() > 0.0 {
            self.busy_time += TICK;
        }
        let is_timely = self.averaged_seconds > 0.0 && self.fresh_time < Duration::from_secs(1) + SHORTEST_SAMPLE;
        let surges = is_timely && self.fresh.requests() >= SURGE_REQUESTS.max(SURGE_TIMES * self.peak_requests);
        if surges {
            self.take_fresh(self.busy_time);
        }
        surges
    }

    /// Call it once a second. A replica that is copying applies the writes of that whole time just afterwards.
    pub fn roll(&mut self, whole: bool) {
        if std::mem::replace(&mut self.was_whole, whole) && whole && self.fresh_time >= SHORTEST_SAMPLE {
            self.take_fresh(self.fresh_time);
        }
    }

    fn take_fresh(&mut self, time: Duration) {
        let (fresh, seconds) = (std::mem::take(&mut self.fresh), time.as_secs_f64());
        (self.fresh_time, self.busy_time) = Default::default();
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
        self.peak_requests = self.per_second.requests().max(self.peak_requests * PEAK_FADE);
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
            peak_requests: self.peak_requests * part,
            recent,
            ..*self
        };
        let upper = side(upper, part);
        *self = side(lower, 1.0 - part);
        upper
    }

    pub fn is_splittable(&self) -> bool {
        !self.cuts(2).is_empty()
    }

    /// Where to split, in rising order, so that up to `parts` parts get about equal shares of the requests. Nowhere if
    /// one key gets nearly all.
    pub fn cuts(&self, parts: usize) -> Vec<Key> {
        if self.recent.len() < KEYS_TO_SPLIT || self.silent_seconds > 1.0 {
            return Vec::new();
        }
        let mut keys: Vec<_> = self.recent.iter().collect();
        keys.sort_unstable();
        let (count, parts) = (keys.len(), parts.clamp(2, keys.len() / KEYS_PER_PART));
        // A cut may leave its place by three quarters of a part, to get past a hot key.
        let leeway = count * 3 / (4 * parts);
        let cut = |part: usize| {
            let place = count * part / parts;
            let gaps = (place + 1 - leeway..place + leeway).filter(|&at| keys[at - 1] != keys[at]);
            gaps.min_by_key(|at| at.abs_diff(place))
        };
        let mut cuts: Vec<_> = (1..parts).filter_map(cut).collect();
        cuts.dedup();
        cuts.into_iter().map(|at| boundary(keys[at - 1], keys[at])).collect()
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

    fn pass_second(meter: &mut Meter, whole: bool) {
        (0..10).for_each(|_| assert!(!meter.tick()));
        meter.roll(whole);
    }

    /// Returns the writes a second after these seconds.
    fn feed(meter: &mut Meter, counts: impl IntoIterator<Item = u64>) -> f64 {
        for count in counts {
            (0..count).for_each(|number| meter.note_write(&key(number), 1));
            pass_second(meter, true);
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
        (0..8).for_each(|_| pass_second(meter, false));
        assert_eq!(feed(meter, [90, 10]), 10.0);
    }

    #[test]
    fn a_split_halves_the_traffic_unless_one_key_has_it_all() {
        let meter = &mut Meter::default();
        feed(meter, [40, 40]);
        let upper = meter.split(&meter.cuts(2)[0]);
        assert!((upper.per_second.writes - 20.0).abs() < 1.0 && (meter.per_second.writes - 20.0).abs() < 1.0);
        feed(meter, [1; 64]);
        assert_eq!(meter.cuts(2), []);
    }

    #[test]
    fn a_surge_shows_in_one_tick_and_can_be_cut_into_many() {
        let meter = &mut Meter::default();
        feed(meter, [0, 3]);
        let burst = |meter: &mut Meter| (0..300).for_each(|number| meter.note_write(&key(number), 1));
        burst(meter);
        assert!(meter.tick());
        assert_eq!(meter.per_second().writes, 3000.0);
        assert_eq!(meter.cuts(3), ["1", "2"].map(|name| Key::user(name).unwrap()));
        assert_eq!(meter.cuts(1000).len(), 300 / KEYS_PER_PART - 1);
        assert_eq!(feed(meter, [0, 0]), 0.0);
        burst(meter);
        assert!(!meter.tick(), "that was only a stall");
    }
}
