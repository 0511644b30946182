//! Times this node's disk and its pings, so that placement can compare it with the others.

use crate::TICK;
use oncekv_service::Delays;
use oncekv_types::{Moment, NodeId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// How many ticks are remembered.
const TICKS: usize = 30;
/// A peer that has not answered for this long has no say.
const FRESH: Duration = Duration::from_secs(2);
/// How much of an average is the latest tick, and the latest ping.
const TICK_PULL: f64 = 0.2;
const PING_PULL: f64 = 0.4;
/// A longer wait counts as this long, so that one stall is soon forgotten.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

struct Tick {
    number: u64,
    at: Moment,
    quickest_batch: Option<Duration>,
}

struct RoundTrip {
    mean: Duration,
    at: Moment,
}

#[derive(Default)]
pub struct Stopwatch {
    /// The latest last.
    ticks: VecDeque<Tick>,
    round_trips: BTreeMap<NodeId, RoundTrip>,
    synced_at: Moment,
    sync: Duration,
    /// How much too late ticks come. A starved node pings only while it runs, so its pings alone would look quick.
    lateness: Duration,
}

impl Stopwatch {
    /// `backlogged` says that entries queue for the disk, so that its batches are as long as they may be. Returns how late the tick is.
    pub fn on_tick(&mut self, now: Moment, number: u64, backlogged: bool) -> Duration {
        let late = self.ticks.back().map_or(Duration::ZERO, |last| (now - last.at).saturating_sub(TICK));
        self.lateness = self.lateness.mul_f64(1.0 - TICK_PULL) + late.min(LONGEST_WAIT).mul_f64(TICK_PULL);
        if self.ticks.len() == TICKS {
            self.ticks.pop_front();
        }
        self.ticks.push_back(Tick { number, at: now, quickest_batch: backlogged.then_some(Duration::ZERO) });
        self.sync = self.sync.mul_f64(1.0 - TICK_PULL);
        self.round_trips.retain(|_, trip| now - trip.at < FRESH);
        late
    }

    pub fn on_batch(&mut self, now: Moment, began: Moment) {
        let took = (now - began).min(LONGEST_WAIT);
        // Batches overlap, and each stands for the time in which it was the oldest.
        let oldest_for = took.min(now - std::mem::replace(&mut self.synced_at, now));
        self.sync += took.mul_f64(TICK_PULL * oldest_for.div_duration_f64(TICK));
        if let Some(tick) = self.ticks.back_mut() {
            tick.quickest_batch = Some(took.min(tick.quickest_batch.unwrap_or(took)));
        }
    }

    /// The ping was sent at the tick with that number.
    pub fn on_pong(&mut self, now: Moment, from: NodeId, number: u64) {
        let Some(sent) = self.ticks.iter().rfind(|tick| tick.number == number) else { return };
        let trip = self.round_trips.entry(from).or_insert(RoundTrip { mean: Duration::ZERO, at: now });
        trip.mean = trip.mean.mul_f64(1.0 - PING_PULL) + (now - sent.at).mul_f64(PING_PULL);
        trip.at = now;
    }

    /// `open_batch` is how long the oldest unfinished batch has taken so far.
    pub fn read(&self, open_batch: Duration) -> Delays {
        let mut trips: Vec<_> = self.round_trips.values().map(|trip| trip.mean).collect();
        trips.sort_unstable();
        // Of two peers the quicker counts, as the other may be the slow one.
        let round_trip = trips.get(trips.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let least_sync = self.ticks.iter().filter_map(|tick| tick.quickest_batch).min().unwrap_or_default();
        Delays {
            round_trip_us: (round_trip + self.lateness).as_micros() as u64,
            sync_us: self.sync.max(open_batch).as_micros() as u64,
            least_sync_us: least_sync.as_micros() as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_batches_time_and_blames_no_slow_peer_on_this_node() {
        let (mut watch, mut now) = (Stopwatch::default(), Moment::default());
        for number in 0..50 {
            watch.on_tick(now, number, false);
            watch.on_pong(now + Duration::from_millis(2), NodeId(1), number);
            watch.on_pong(now + Duration::from_millis(90), NodeId(2), number);
            watch.on_batch(now + TICK, now);
            now = now + TICK;
        }
        let Delays { round_trip_us, sync_us, least_sync_us } = watch.read(Duration::ZERO);
        assert_eq!([round_trip_us, sync_us, least_sync_us].map(|us| us.div_ceil(1000)), [2, 100, 100]);
        watch.on_tick(now, 50, true);
        assert_eq!(watch.read(Duration::ZERO).least_sync_us, 0);
    }

    #[test]
    fn a_loop_that_seldom_runs_is_late() {
        let mut watch = Stopwatch::default();
        for number in 0..50 {
            watch.on_tick(Moment(2 * TICK * number), number.into(), false);
        }
        assert_eq!(watch.read(Duration::ZERO).round_trip_us.div_ceil(1000), 100);
    }
}
