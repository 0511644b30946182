//! How long a repair or a catch-up has left, going by how fast the bytes that are left have become fewer.
//!
//! Until there is enough to go by, there is no estimate, since a copy takes a moment to reach its speed.

use crate::{Settings, atlas::Nodes};
use oncekv_service::Backlog;
use oncekv_types::Moment;
use std::{collections::VecDeque, time::Duration};

/// An estimate needs this much time and one part in so many of the work, or else a long time and some of it.
const LEAST_TIME: Duration = Duration::from_secs(2);
const LEAST_PART: u64 = 5;
const LONG_TIME: Duration = Duration::from_secs(120);
/// Each range that is done takes all its writes again, where one that waited needed only each key's last. So the rest takes longer
/// than at the present pace: not at all if no key is overwritten, and over twice as long if overwrites take 80% of the disk.
const SLOWING: f64 = 1.4;
/// The last part in so many of the time may show that it has slowed more than that. Beyond this much, it has only stalled.
const LATEST_PART: u32 = 3;
const MOST_SLOWING: f64 = 2.0;
/// What is left is the median of so many ticks, since it is miscounted for a moment as a range splits or gets another leader.
const MEDIAN_OF: usize = 31;

/// What has to be sent for every range to have all its replicas.
fn count_left_bytes(nodes: &Nodes, now: Moment, settings: &Settings) -> u64 {
    let up = || nodes.all.iter().filter(|node| node.is_up(now, settings));
    let Some(backlog) = up().map(|node| node.backlog).sum::<Option<Backlog>>() else { return nodes.lacking_bytes };
    let whole_copies_bytes = nodes.lacking_bytes.saturating_sub(up().map(|node| node.behind.bytes).sum());
    (whole_copies_bytes + backlog.missed_bytes).saturating_sub(backlog.copied_bytes)
}

#[derive(Default)]
pub struct RepairClock {
    counted_bytes: VecDeque<u64>,
    /// When the most was left, and how much.
    peak: (Moment, u64),
    /// The ticks since then, and the nodes that were sending copies in each, added up.
    senders: (u64, u64),
    /// What was left at each tick of the latest part of the time since the peak.
    lately: VecDeque<(Moment, u64)>,
    seconds_left: Option<u64>,
}

impl RepairClock {
    /// `waiting` says that some of what is left can't be copied yet.
    pub fn tick(&mut self, now: Moment, nodes: &Nodes, settings: &Settings, waiting: bool) {
        let counted_bytes = count_left_bytes(nodes, now, settings);
        if waiting || counted_bytes == 0 {
            return *self = Self::default();
        }
        self.counted_bytes.push_front(counted_bytes);
        self.counted_bytes.truncate(MEDIAN_OF);
        if self.counted_bytes.len() < MEDIAN_OF {
            return;
        }
        let left_bytes = *Vec::from(self.counted_bytes.clone()).select_nth_unstable(MEDIAN_OF / 2).1;
        if left_bytes >= self.peak.1 {
            (self.peak, self.senders) = ((now, left_bytes), (0, 0));
        }
        let sending = nodes.all.iter().filter(|node| node.sending.count > 0);
        self.senders = (self.senders.0 + 1, self.senders.1 + sending.clone().count() as u64);
        // It lasts at least as long as the leader with the most to send needs.
        let is_any_behind = nodes.all.iter().any(|node| node.backlog.is_some_and(|it| it.missed_bytes > 0));
        let longest_bytes = sending.map(|node| node.owed_bytes).max().filter(|_| !is_any_behind).unwrap_or(0);
        let unevenness = (longest_bytes / self.senders.0 * self.senders.1) as f64 / nodes.lacking_bytes.max(1) as f64;
        let as_if_bytes = (left_bytes as f64 * unevenness.max(1.0)) as u64;
        let taken = self.time_at_expected_pace(now, left_bytes);
        self.seconds_left = time_left(taken, self.peak.1 - left_bytes, as_if_bytes);
    }

    /// What the work so far would have taken at the pace that is expected for the rest.
    fn time_at_expected_pace(&mut self, now: Moment, left_bytes: u64) -> Duration {
        let taken = now - self.peak.0;
        self.lately.push_back((now, left_bytes));
        while self.lately.pop_front_if(|(at, _)| now - *at > taken / LATEST_PART).is_some() {}
        let (since, then_bytes) = self.lately[0];
        let done_part = then_bytes.saturating_sub(left_bytes).max(1) as f64 / (self.peak.1 - left_bytes).max(1) as f64;
        let seconds = (now - since).as_secs_f64() / done_part;
        taken.mul_f64(SLOWING).max(Duration::from_secs_f64(seconds.min(MOST_SLOWING * taken.as_secs_f64())))
    }

    pub fn seconds_left(&self) -> Option<u64> {
        self.seconds_left
    }
}

/// In seconds, if there is enough to go by.
pub fn time_left(taken: Duration, done_bytes: u64, left_bytes: u64) -> Option<u64> {
    let is_telling = taken >= LONG_TIME || (taken >= LEAST_TIME && done_bytes * LEAST_PART >= done_bytes + left_bytes);
    (is_telling && done_bytes > 0).then(|| (taken.as_secs_f64() * left_bytes as f64 / done_bytes as f64).ceil() as u64)
}
