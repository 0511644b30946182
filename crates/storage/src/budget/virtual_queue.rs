//! How long the disk's queue would be if the disk worked evenly, at about the speed that it can keep up.
//!
//! The real queue is no use as a warning. A capped disk has none until its cap is spent, and then holds every job
//! until the next slice of time. This one fills first, so whoever heeds it keeps the real one empty. See
//! `journal/rations.md`.

use oncekv_types::Moment;
use std::{collections::VecDeque, time::Duration};

const LONGEST_QUEUE: Duration = Duration::from_millis(500);
/// A cap lets a few ticks' worth through at once, so what a disk does is measured over many.
const MEASURED_TICKS: usize = 20;
/// The disk is saturated once it has worked on a backlog for so many ticks. One large value makes a shorter one.
const SATURATED_FROM: usize = 4;
/// A few writers make no backlog. They show its speed by being late with this much under way, for so many ticks in a row.
const HEAVY_BYTES: u64 = 256 << 10;
const HEAVY_TICKS: u32 = 12;
/// A cap makes the disk late in so many of the last eight ticks, and a hiccup in fewer.
const LATE_FROM: u32 = 2;
/// While the disk is late, the speed moves towards this part of what the disk does, by up to [`STEP`] in a tick.
const MARGIN: f64 = 0.96;
const STEP: f64 = 0.02;
/// While it is all used and the disk is prompt, it rises by this part, times the square of the ticks since that began.
const PROBE: f64 = 0.000_01;
/// It gets no further ahead of what the disk has done.
const MOST_AHEAD: f64 = 1.2;
/// A busy machine makes a disk late too. So the speed stays above this part of the most that the disk has done.
const LEAST_PART: f64 = 0.7;
/// That falls by this part in each tick of saturation, since a disk can become slower.
const MOST_FADES_BY: f64 = 0.005;
/// The first speed rests on a few ticks, in which the disk may still have idled. So until it has been measured in full, it is at
/// least this part of what the disk has done in so many.
const FIRST_PART: f64 = 0.8;
const FIRST_TICKS: usize = 5;

#[derive(Default)]
pub struct VirtualQueue {
    /// `None` until the disk has been saturated.
    bytes_per_s: Option<f64>,
    most_bytes_per_s: f64,
    empty_at: Moment,
    bytes_total: u64,
    /// How much of that had been done at the last ticks. What has only begun grows faster than the disk works, while a backlog forms.
    history: VecDeque<(Moment, u64)>,
    late_until: Moment,
    /// A bit for each of the last ticks, this one lowest.
    late_ticks: u8,
    heavy_ticks: u16,
    busy_ticks: u16,
    backlogged_ticks: usize,
    probing_ticks: u32,
    ticks_with_speed: usize,
}

impl VirtualQueue {
    /// Jobs of `bytes_total` have been begun since the start.
    pub fn fill(&mut self, now: Moment, bytes_total: u64) {
        let bytes = bytes_total.saturating_sub(self.bytes_total);
        self.bytes_total += bytes;
        self.lengthen(now, self.time_for(bytes));
    }

    /// A job has ended, and took `excess` longer than a small one should. The disk had `load_bytes` to do when it began,
    /// its own included.
    pub fn on_done(&mut self, now: Moment, load_bytes: u64, excess: Duration) {
        // Jobs overlap, so several may have waited for the same stall.
        let late = excess.saturating_sub(self.time_for(load_bytes)).min(now - self.late_until);
        if !late.is_zero() {
            (self.late_until, self.late_ticks) = (now, self.late_ticks | 1);
            self.heavy_ticks |= u16::from(load_bytes >= HEAVY_BYTES);
            self.lengthen(now, late);
        }
    }

    /// `is_backlogged` says that more waits for the disk than it is given at a time. Nobody knows how much.
    pub fn tick(&mut self, now: Moment, done_bytes_total: u64, is_backlogged: bool) {
        let elapsed = self.history.back().map_or(Duration::ZERO, |&(last, _)| now - last);
        // Jobs that are running are half done, on average.
        self.history.push_back((now, done_bytes_total.midpoint(self.bytes_total)));
        self.history.drain(..self.history.len().saturating_sub(MEASURED_TICKS + 1));
        // A disk that has stopped shows nothing of its speed.
        let moves = self.done_bytes_per_s(SATURATED_FROM - 2) > 0.0;
        self.backlogged_ticks = if is_backlogged && moves { self.backlogged_ticks + 1 } else { 0 };
        let (is_saturated, done) = (self.backlogged_ticks >= SATURATED_FROM, self.done_bytes_per_s(MEASURED_TICKS));
        // The ticks before the backlog may have been idle.
        let done = if is_saturated { self.done_bytes_per_s(self.backlogged_ticks.min(MEASURED_TICKS)) } else { done };
        if is_saturated {
            self.late_ticks |= 1;
            self.lengthen(now, elapsed);
        }
        self.most_bytes_per_s *= 1.0 - MOST_FADES_BY * f64::from(is_saturated);
        self.most_bytes_per_s = self.most_bytes_per_s.max(self.done_bytes_per_s(MEASURED_TICKS));
        self.busy_ticks = self.busy_ticks << 1 | u16::from(self.empty_at > now);
        let shown =
            (self.heavy_ticks.trailing_ones() >= HEAVY_TICKS).then(|| self.done_bytes_per_s(HEAVY_TICKS as usize - 1));
        if let Some(speed) = self.bytes_per_s.or(is_saturated.then_some(done)).or(shown) {
            self.ticks_with_speed += 1;
            let is_first = self.ticks_with_speed < MEASURED_TICKS;
            let speed = if is_first { speed.max(FIRST_PART * self.done_bytes_per_s(FIRST_TICKS)) } else { speed };
            self.bytes_per_s = Some(self.next_speed(now, speed, done).max(LEAST_PART * self.most_bytes_per_s));
        }
        (self.late_ticks, self.heavy_ticks) = (self.late_ticks << 1, self.heavy_ticks << 1);
    }

    fn done_bytes_per_s(&self, ticks: usize) -> f64 {
        let ends = self.history.iter().nth_back(ticks).zip(self.history.back());
        ends.map_or(0.0, |(first, last)| {
            last.1.saturating_sub(first.1) as f64 / (last.0 - first.0).as_secs_f64().max(0.1)
        })
    }

    fn next_speed(&mut self, now: Moment, speed: f64, done: f64) -> f64 {
        let probing_ticks = std::mem::take(&mut self.probing_ticks);
        if self.busy_ticks.count_ones() < u16::BITS * 3 / 4 {
            // With time to spare, the disk shows nothing of its speed.
            speed
        } else if self.late_ticks.count_ones() >= LATE_FROM {
            (done * MARGIN).max(speed * (1.0 - STEP))
        } else {
            self.probing_ticks = probing_ticks + 1;
            // A real queue of that length would have made it late.
            let speed = if self.empty_at - now > LONGEST_QUEUE / 2 { speed.max(done) } else { speed };
            (speed * (1.0 + PROBE * f64::from(self.probing_ticks).powi(2))).min(speed.max(done * MOST_AHEAD))
        }
    }

    pub fn bytes_per_s(&self) -> Option<u64> {
        self.bytes_per_s.map(|it| it as u64 + 1)
    }

    /// It is never shorter than the real one, which has `running_bytes`. `more_bytes` are about to join both.
    pub fn length(&self, now: Moment, running_bytes: u64, more_bytes: u64) -> Duration {
        LONGEST_QUEUE.min((self.empty_at - now).max(self.time_for(running_bytes)) + self.time_for(more_bytes))
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        self.bytes_per_s().map_or(Duration::ZERO, |per_s| Duration::from_micros(bytes * 1_000_000 / per_s))
    }

    fn lengthen(&mut self, now: Moment, by: Duration) {
        self.empty_at = (self.empty_at.max(now) + by).min(now + LONGEST_QUEUE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    #[derive(Default)]
    struct Bench {
        queue: VirtualQueue,
        now: Moment,
        load_bytes: u64,
    }

    impl Bench {
        fn tick(&mut self, bytes_per_s: u64, late: Duration, is_backlogged: bool) {
            self.now = self.now + TICK;
            self.queue.fill(self.now, self.queue.bytes_total + bytes_per_s / 10);
            self.queue.on_done(self.now, self.load_bytes, late);
            self.queue.tick(self.now, self.queue.bytes_total, is_backlogged);
        }

        fn saturated_at(bytes_per_s: u64) -> Self {
            let mut bench = Self::default();
            (0..30).for_each(|_| bench.tick(bytes_per_s, TICK / 2, true));
            bench
        }

        /// Writers keep to its speed for 20 s. Returns that in MB/s.
        fn follow(&mut self, is_late: impl Fn(u32, u64) -> bool) -> u64 {
            for tick in 0..200 {
                let speed = self.queue.bytes_per_s().unwrap();
                self.tick(speed, TICK / 4 * is_late(tick, speed).into(), false);
            }
            self.queue.bytes_per_s().unwrap() / 1_000_000
        }
    }

    #[test]
    fn a_disk_that_is_late_with_little_to_do_or_has_stopped_gets_no_speed() {
        let mut bench = Bench::default();
        (0..50).for_each(|_| bench.tick(100_000, TICK / 2, false));
        (0..50).for_each(|_| bench.tick(0, Duration::ZERO, true));
        assert_eq!(bench.queue.bytes_per_s(), None);
    }

    #[test]
    fn writers_that_keep_a_disk_late_show_its_speed_without_a_backlog() {
        let mut bench = Bench { load_bytes: 4 << 20, ..Bench::default() };
        (0..30).for_each(|_| bench.tick(100_000_000, TICK, false));
        assert_eq!(bench.queue.bytes_per_s().map(|speed| speed / 1_000_000), Some(96));
    }

    #[test]
    fn the_speed_follows_a_disk_that_has_become_faster_in_spite_of_hiccups() {
        let speed = Bench::saturated_at(10_000_000).follow(|tick, speed| tick % 10 == 0 || speed > 100_000_000);
        assert!((80..=110).contains(&speed), "it is {speed} MB/s");
    }

    #[test]
    fn a_disk_that_is_always_late_keeps_most_of_its_speed() {
        assert_eq!(Bench::saturated_at(100_000_000).follow(|_, _| true), 70);
    }
}
