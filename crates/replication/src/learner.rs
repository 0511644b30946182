//! How long a move may go on once its learner has a copy.
//!
//! The learner then has to get what was written meanwhile, and then what was written during that, and so on. Each round is
//! shorter only if it is quicker than the writes. So if it is *late*, writes wait for it, and at its *deadline* the move is
//! ended. Both times follow from how long its copy took.

/// So many ticks after the copy, and so many times as long as that took.
const LATE: (u64, u64) = (30, 1);
const DEADLINE: (u64, u64) = (200, 5);
/// Writes pass in one tick of so many, so that none waits for a second.
const OPEN_EVERY_TICKS: u64 = 8;

/// The ticks at which one leader first saw it, and first saw it follow the log.
#[derive(Default)]
pub struct Learning {
    began: Option<u64>,
    copied: Option<u64>,
}

impl Learning {
    pub fn on_tick(&mut self, now: u64, has_copy: bool) {
        self.began.get_or_insert(now);
        self.copied = self.copied.or(has_copy.then_some(now));
    }

    fn has_taken(&self, (ticks, times): (u64, u64), now: u64) -> bool {
        self.began.zip(self.copied).is_some_and(|(began, copied)| now >= copied + ticks + times * (copied - began))
    }

    /// While it is behind.
    pub fn throttles_writes(&self, now: u64) -> bool {
        self.has_taken(LATE, now) && !now.is_multiple_of(OPEN_EVERY_TICKS)
    }

    pub fn is_past_deadline(&self, now: u64) -> bool {
        self.has_taken(DEADLINE, now)
    }
}
