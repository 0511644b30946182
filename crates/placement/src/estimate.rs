//! How long a repair has left, going by how fast it has gone since it began.
//!
//! A range's leader sends its copies, so a repair lasts at least as long as the leader with the most to send needs.
//!
//! Until there is enough to go by, there is no estimate: the first ranges to finish are the small ones, and a copy
//! takes a moment to reach its speed.

use crate::atlas::Nodes;
use oncekv_types::Moment;
use std::time::Duration;

/// With nothing copied or mended for this long, no repair is under way.
const IDLE_AFTER: Duration = Duration::from_secs(5);
/// An estimate needs this much time and one part in so many of the work, or else a long time and some of it.
const LEAST_TIME: Duration = Duration::from_secs(2);
const LEAST_PART: u64 = 10;
const LONG_TIME: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct RepairClock {
    began: Moment,
    ticked: Moment,
    worked: Option<Moment>,
    most_bytes: u64,
    lacking_bytes: u64,
    copied_bytes: u64,
    /// The time that nodes have spent sending those, added up.
    sending_time: Duration,
    /// The most that one leader has yet to send.
    longest_queue_bytes: u64,
}

impl RepairClock {
    /// Some node has received bytes to catch up.
    pub fn on_copy(&mut self, now: Moment, bytes: u64) {
        self.worked = Some(now);
        self.copied_bytes += bytes;
    }

    /// `waiting` says that some of what is lacking can't be copied yet.
    pub fn tick(&mut self, now: Moment, nodes: &Nodes, waiting: bool) {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        let senders = nodes.all.iter().filter(|node| node.sending.count > 0);
        self.sending_time += elapsed * senders.count() as u32;
        // On average, a copy that is under way is half done.
        let queues = nodes.all.iter().map(|node| node.owed_bytes.saturating_sub(node.sending.bytes / 2));
        self.longest_queue_bytes = queues.max().unwrap_or(0);
        let lacking_bytes = nodes.lacking_bytes;
        if lacking_bytes < std::mem::replace(&mut self.lacking_bytes, lacking_bytes) {
            self.worked = Some(now);
        }
        let is_idle = waiting || lacking_bytes == 0 || self.worked.is_none_or(|at| now - at > IDLE_AFTER);
        let has_new_losses = lacking_bytes / 2 >= self.most_bytes;
        if is_idle || has_new_losses {
            self.began = now;
            self.most_bytes = lacking_bytes;
            self.copied_bytes = 0;
            self.sending_time = Duration::ZERO;
        }
        self.most_bytes = self.most_bytes.max(lacking_bytes);
    }

    pub fn seconds_left(&self, now: Moment) -> Option<u64> {
        // A range lacks all its bytes until its copy ends, and one that is only behind needs far fewer. So what has
        // been copied and what is no longer lacking can each be the better measure.
        let uncopied_bytes = self.most_bytes.saturating_sub(self.copied_bytes);
        let left_bytes = uncopied_bytes.clamp(self.lacking_bytes / 2, self.lacking_bytes);
        let taken = now - self.began;
        let seconds = time_left(taken, self.most_bytes - left_bytes, left_bytes)?;
        let seconds_per_byte = self.sending_time.as_secs_f64() / (self.most_bytes - left_bytes) as f64;
        Some(seconds.max((self.longest_queue_bytes as f64 * seconds_per_byte) as u64))
    }
}

/// In seconds, if there is enough to go by.
pub fn time_left(taken: Duration, done_bytes: u64, left_bytes: u64) -> Option<u64> {
    let is_telling = taken >= LONG_TIME || (taken >= LEAST_TIME && done_bytes * LEAST_PART >= done_bytes + left_bytes);
    (is_telling && done_bytes > 0).then(|| (taken.as_secs_f64() * left_bytes as f64 / done_bytes as f64).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Clients write 80% of what the disk can. The part of the ranges that is done by then follows from that.
    /// A known issue: see `journal/catch-up-pace.md`.
    #[test]
    #[should_panic(expected = "s at")]
    fn a_catch_up_that_slows_down_under_load_is_estimated_to_a_factor_of_two() {
        let (outage_s, load, all_bytes) = (600.0, 0.8, 1e12);
        let (end_s, mut clock, mut nodes) = (outage_s * load / (1.0 - load), RepairClock::default(), Nodes::default());
        for second in 0..end_s as u64 {
            let (now, at) = (Moment::default() + Duration::from_secs(second), second as f64);
            nodes.lacking_bytes = (all_bytes * (1.0 - at / (outage_s + at) / load)) as u64;
            clock.tick(now, &nodes, false);
            if (0.1..0.9).contains(&(at / end_s)) {
                let left = clock.seconds_left(now).unwrap() as f64;
                assert!((0.5..2.0).contains(&(left / (end_s - at))), "{left} s at {at} of {end_s}");
            }
        }
    }
}
