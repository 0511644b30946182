//! Giving way, when an entry's value is damaged before the entry is known to be committed.
//!
//! A leader may still send such an entry, as it may have the value in memory.

use super::{Disk, Position};
use crate::{Bounds, Flaw};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Unreadable {
    entry: Position,
    /// The best log of the other members, reported since this replica last had or was a leader.
    best_elsewhere: Option<Position>,
}

impl Disk {
    /// The entry that follows the first `intact` ones is found to be damaged.
    pub fn spoil(&mut self, intact: usize) {
        self.unreadable = Some(Unreadable { entry: self.position(intact + 1), best_elsewhere: None });
        self.review = None;
    }

    /// Once the entry is committed or overwritten.
    pub(super) fn forget_settled_damage(&mut self) {
        let Some(Unreadable { entry: entry @ (_, length), .. }) = self.unreadable else { return };
        if length <= self.commit || length > self.log.len() || self.position(length) != entry {
            self.unreadable = None;
        }
    }

    /// Under a leader, the entry may have spread since the members were asked.
    pub(super) fn reconsider_damage(&mut self) {
        self.forget_settled_damage();
        if let Some(unreadable) = &mut self.unreadable {
            unreadable.best_elsewhere = None;
            self.review = None;
        }
    }

    pub(super) fn note_best_elsewhere(&mut self, best: Position) {
        if let Some(unreadable) = &mut self.unreadable {
            unreadable.best_elsewhere = Some(best);
        }
    }

    pub(super) fn last_readable(&self) -> Position {
        self.unreadable.map_or(self.last(), |Unreadable { entry: (_, length), .. }| self.position(length - 1))
    }

    pub(super) fn gives_way_to(&self, last: Position, bounds: &Bounds) -> bool {
        let Some(Unreadable { best_elsewhere, .. }) = self.unreadable else { return false };
        let is_best = best_elsewhere.is_some_and(|best| last >= best) || bounds.flaw == Some(Flaw::GiveWayUnasked);
        is_best && last >= self.last_readable()
    }

    pub(super) fn is_disowned(&self) -> bool {
        let Some(Unreadable { entry, best_elsewhere: Some(best) }) = self.unreadable else { return false };
        self.last_readable() <= best && best < entry
    }
}
