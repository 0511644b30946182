//! Decides when the index, the space accounts and the groups' logs become durable together.
//!
//! Replay starts at the last checkpoint, so they also bound the time to restart, and how long a write depends on a
//! journal that nobody reads.

use crate::{Settings, model::Checkpoint};
use oncekv_types::Moment;
use std::time::Duration;

/// How long dead blocks wait for company when little is being written.
const LINGER: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// What a checkpoint would relieve.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub journal_is_half_full: bool,
    /// Since the oldest batch that replay would need was synced.
    pub journal_age: Duration,
    pub index_memory_bytes: u64,
    pub dead_bytes: u64,
    /// What the next puts can have without it.
    pub free_bytes: u64,
    /// What the index may still grow by.
    pub index_room_bytes: u64,
    pub room_is_awaited: bool,
}

#[derive(Default)]
pub struct Checkpoints {
    last: Checkpoint,
    running: Option<Checkpoint>,
    wanted: u64,
    ended: Moment,
    failed: bool,
    total: u64,
}

impl Checkpoints {
    pub fn new(last: Checkpoint) -> Self {
        Self { last, ..Self::default() }
    }

    /// The last one that is durable.
    pub fn last(&self) -> &Checkpoint {
        &self.last
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// The number of the first that will cover every change made so far.
    pub fn covering_now(&self) -> u64 {
        self.last.number + 1 + u64::from(self.running.is_some())
    }

    pub fn request(&mut self) -> u64 {
        // After a failure this is lower than what was promised while that one ran.
        self.wanted = self.wanted.max(self.covering_now());
        self.covering_now()
    }

    pub fn is_due(&self, now: Moment, pressure: Pressure, settings: &Settings) -> bool {
        let (waited, dead_bytes) = (now - self.ended, pressure.dead_bytes);
        if self.running.is_some() || self.failed {
            return self.running.is_none() && waited >= RETRY_AFTER;
        }
        // Near a full disk, dead blocks are the only ones that the next puts can have.
        let needed = pressure.room_is_awaited || dead_bytes > pressure.free_bytes || waited >= LINGER;
        self.wanted > self.last.number
            || pressure.journal_is_half_full
            || pressure.journal_age >= settings.checkpoint_age
            // It must start while there is still plenty of room for it.
            || pressure.index_memory_bytes > settings.memtable_bytes.min(pressure.index_room_bytes / 8)
            || dead_bytes >= settings.checkpoint_dead_bytes
            || (dead_bytes > 0 && needed)
    }

    pub fn start(&mut self, checkpoint: Checkpoint) {
        assert!(self.running.replace(checkpoint).is_none(), "two checkpoints at once");
    }

    pub fn finish(&mut self, now: Moment, durable: bool) {
        let checkpoint = self.running.take().expect("one was started");
        (self.ended, self.failed) = (now, !durable);
        if durable {
            (self.last, self.total) = (checkpoint, self.total + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Pressure = Pressure {
        journal_is_half_full: false,
        journal_age: Duration::ZERO,
        index_memory_bytes: 0,
        dead_bytes: 4096,
        free_bytes: 1 << 30,
        index_room_bytes: 1 << 30,
        room_is_awaited: false,
    };

    #[test]
    fn a_few_dead_blocks_wait_for_company_unless_a_put_waits_for_them() {
        let (checkpoints, settings, start) = (Checkpoints::default(), Settings::new(4 << 30), Moment::default());
        assert!(!checkpoints.is_due(start, CALM, &settings));
        assert!(checkpoints.is_due(start + LINGER, CALM, &settings));
        assert!(checkpoints.is_due(start, Pressure { room_is_awaited: true, ..CALM }, &settings));
    }

    #[test]
    fn a_request_is_met_by_no_checkpoint_that_had_begun_or_that_fails() {
        let (mut checkpoints, settings, now) = (Checkpoints::default(), Settings::new(4 << 30), Moment::default());
        checkpoints.start(Checkpoint { number: 1, ..Checkpoint::default() });
        assert_eq!(checkpoints.request(), 2);
        checkpoints.finish(now, true);
        assert!(checkpoints.is_due(now, CALM, &settings));
        checkpoints.start(Checkpoint { number: 2, ..Checkpoint::default() });
        checkpoints.finish(now, false);
        assert_eq!(checkpoints.last().number, 1);
        assert!(!checkpoints.is_due(now, CALM, &settings) && checkpoints.is_due(now + RETRY_AFTER, CALM, &settings));
    }

    #[test]
    fn a_request_outlives_a_failed_checkpoint_and_a_later_request() {
        let (mut checkpoints, now) = (Checkpoints::default(), Moment::default());
        let first = || Checkpoint { number: 1, ..Checkpoint::default() };
        checkpoints.start(first());
        assert_eq!(checkpoints.request(), 2);
        checkpoints.finish(now, false);
        assert_eq!(checkpoints.request(), 1);
        checkpoints.start(first());
        checkpoints.finish(now, true);
        assert!(checkpoints.is_due(now, CALM, &Settings::new(1 << 30)));
    }
}
