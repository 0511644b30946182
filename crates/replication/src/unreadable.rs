//! The rule for an entry whose value is damaged before it is known to be committed.
//!
//! A replica can't hand such an entry on, so nobody is made to wait for it. If it is committed, another member has it
//! and can lead. If every other member says that it lacks it, it was never committed, and this replica disowns it: it
//! votes as if its log ended just before, until a new leader overwrites the rest.

use crate::Group;
use oncekv_types::Position;

#[derive(Clone, Copy)]
pub struct Unreadable {
    position: Position,
    disowned: bool,
}

impl Group {
    pub fn note_unreadable(&mut self, index: u64) {
        self.unreadable = self.position(index).map(|position| Unreadable { position, disowned: false });
        self.review = None;
    }

    /// Under a leader, the entry may have spread since the members were asked.
    pub(crate) fn reconsider_unreadable(&mut self) {
        self.unreadable().into_iter().for_each(|position| self.note_unreadable(position.index));
    }

    /// Takes the best log of all the other members, reported since this replica last had or was a leader.
    pub(crate) fn disown_unreadable(&mut self, best: Position) {
        self.unreadable = self.unreadable().map(|position| Unreadable { position, disowned: best < position });
    }

    pub(crate) fn has_disowned(&self) -> bool {
        self.unreadable().is_some() && self.unreadable.is_some_and(|unreadable| unreadable.disowned)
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
