//! The rule for an entry whose value is damaged before it is known to be committed.
//!
//! A replica can't hand such an entry on, so nobody is made to wait for it. It asks every other member for the end of
//! its log. What only this replica has was never committed, so it then gives way: it votes for a candidate that has the
//! best of those logs, and all that comes before the entry. Once one of them has all of that, and none has the
//! entry, it also stands no more, until a new leader has overwritten it.

use crate::Group;
use oncekv_types::Position;

#[derive(Clone, Copy)]
pub struct Unreadable {
    position: Position,
    /// The best log of all the other members, reported since this replica last had or was a leader.
    best_elsewhere: Option<Position>,
}

impl Group {
    pub fn note_unreadable(&mut self, index: u64) {
        self.unreadable = self.position(index).map(|position| Unreadable { position, best_elsewhere: None });
        self.review = None;
    }

    /// Under a leader, the entry may have spread since the members were asked.
    pub(crate) fn reconsider_unreadable(&mut self) {
        self.unreadable().into_iter().for_each(|position| self.note_unreadable(position.index));
    }

    pub(crate) fn note_best_elsewhere(&mut self, best: Position) {
        self.unreadable = self.unreadable().map(|position| Unreadable { position, best_elsewhere: Some(best) });
    }

    /// Whether it would vote for a candidate whose log ends here, even if its own is longer.
    pub(crate) fn gives_way_to(&self, last: Position) -> bool {
        self.best_elsewhere().is_some_and(|best| last >= best.max(self.last_readable()))
    }

    pub(crate) fn has_disowned(&self) -> bool {
        self.best_elsewhere().is_some_and(|best| best >= self.last_readable() && Some(best) < self.unreadable())
    }

    fn best_elsewhere(&self) -> Option<Position> {
        self.unreadable().and(self.unreadable?.best_elsewhere)
    }

    pub(crate) fn unreadable(&self) -> Option<Position> {
        let position = self.unreadable?.position;
        (position.index > self.committed() && self.position(position.index) == Some(position)).then_some(position)
    }

    pub(crate) fn last_readable(&self) -> Position {
        self.unreadable().and_then(|lost| self.position(lost.index - 1)).unwrap_or(self.last())
    }

    fn position(&self, index: u64) -> Option<Position> {
        self.raft.raft_log.term(index).ok().map(|term| Position { term, index })
    }
}
