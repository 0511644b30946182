//! The rule for an entry whose value is damaged before it is known to be committed.
//!
//! A replica can't hand such an entry on, so nobody is made to wait for it. It asks the other members for the ends of
//! their logs, twice over. What only this replica has was never committed, so it then gives way: it votes for a candidate that has
//! the best of those logs, and all that comes before the entry. Once one of them has all of that, and none has the
//! entry, it also stands no more, until a new leader has overwritten it.

use crate::consensus::Consensus;
use oncekv_types::Position;

#[derive(Default)]
pub struct Unreadable {
    position: Option<Position>,
    /// The best log of the other members, reported since this replica last had or was a leader.
    best_elsewhere: Option<Position>,
}

impl Unreadable {
    pub fn at(position: Option<Position>) -> Self {
        Self { position, best_elsewhere: None }
    }

    /// `None` once it is known to be committed, or has been overwritten.
    pub fn entry(&self, raft: &Consensus) -> Option<Position> {
        self.position.filter(|&it| it.index > raft.committed() && raft.position(it.index) == Some(it))
    }

    /// The end of the log that it can hand on.
    pub fn last_readable(&self, raft: &Consensus) -> Position {
        self.entry(raft).and_then(|lost| raft.position(lost.index.previous())).unwrap_or(raft.last())
    }

    pub fn note_best_elsewhere(&mut self, best: Position, raft: &Consensus) {
        *self = Self { position: self.entry(raft), best_elsewhere: Some(best) };
    }

    fn best_elsewhere(&self, raft: &Consensus) -> Option<Position> {
        self.entry(raft).and(self.best_elsewhere)
    }

    /// Whether it would vote for a candidate whose log ends here, even if its own is longer.
    pub fn gives_way_to(&self, last: Position, raft: &Consensus) -> bool {
        self.best_elsewhere(raft).is_some_and(|best| last >= best.max(self.last_readable(raft)))
    }

    /// Whether another member has all that comes before the entry, and none has the entry.
    pub fn is_disowned(&self, raft: &Consensus) -> bool {
        self.best_elsewhere(raft).is_some_and(|best| best >= self.last_readable(raft) && Some(best) < self.position)
    }
}
