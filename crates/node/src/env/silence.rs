//! Suspects a peer of being dead, long before it counts as down. No answer depends on this.
//!
//! A peer that has just missed a ping is *quiet*, and requests look for another. A wrong guess costs a few messages.
//!
//! It is *overdue* once it has been quiet for far longer than any recent delay, and its followers then replace it. There a wrong
//! guess costs an election, and so makes this node more patient for a while.

/// After a ping. TCP sends a lost packet again after two.
const LEAST_PATIENCE_TICKS: u64 = 3;
/// A delay counts for at least this long, and at most twice as long.
const MEMORY_TICKS: u64 = 300;

/// The longest delays in this stretch of time, and in the one before.
#[derive(Clone, Copy, Default)]
pub struct Delays {
    stretch: u64,
    longest_ticks: [u64; 2],
}

impl Delays {
    fn as_of(self, tick: u64) -> Self {
        let stretch = tick / MEMORY_TICKS;
        match stretch - self.stretch {
            0 => self,
            1 => Self { stretch, longest_ticks: [0, self.longest_ticks[0]] },
            _ => Self { stretch, longest_ticks: [0, 0] },
        }
    }

    /// One that was long enough for a node to count as down was an outage, and says nothing of how busy a machine is.
    pub fn note(&mut self, tick: u64, delay_ticks: u64) {
        if delay_ticks < super::peers::DOWN_AFTER_TICKS {
            *self = self.as_of(tick);
            self.longest_ticks[0] = self.longest_ticks[0].max(delay_ticks);
        }
    }

    fn patience_ticks(self, tick: u64) -> u64 {
        let [latest, earlier] = self.as_of(tick).longest_ticks;
        LEAST_PATIENCE_TICKS.max(3 * latest.max(earlier))
    }
}

/// One peer's.
#[derive(Default)]
pub struct Silence {
    /// The tick of the first ping since anything came from it.
    pinged_at: Option<u64>,
    delays: Delays,
}

impl Silence {
    pub fn on_ping(&mut self, tick: u64) {
        self.pinged_at.get_or_insert(tick);
    }

    /// Any message will do, since a busy node's pong may wait behind others.
    pub fn on_message(&mut self, tick: u64) {
        if let Some(pinged_at) = self.pinged_at.take() {
            self.delays.note(tick, tick - pinged_at);
        }
    }

    /// The time that it takes to come back is no delay.
    pub fn on_link_down(&mut self) {
        self.pinged_at = None;
    }

    pub fn is_quiet(&self, tick: u64) -> bool {
        self.pinged_at.is_some_and(|at| tick - at >= LEAST_PATIENCE_TICKS)
    }

    /// `own` has how late this node's ticks have come. What holds it up may hold up its peers too.
    pub fn is_overdue(&self, tick: u64, own: Delays) -> bool {
        self.pinged_at.is_some_and(|at| tick - at >= self.delays.patience_ticks(tick).max(own.patience_ticks(tick)))
    }
}
