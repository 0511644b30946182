//! The ids of the entries that a leader has applied last, so that it can tell which writes a member may lack.

use oncekv_types::{LogIndex, Unique};
use std::collections::VecDeque;

/// A member that is further behind may lack anything.
const MOST_IDS: usize = 1024;

#[derive(Default)]
pub struct Recent {
    /// Of consecutive entries, from the one at `last_index` back. A new leader's empty entry has none.
    ids: VecDeque<Option<Unique>>,
    last_index: LogIndex,
}

impl Recent {
    pub fn note(&mut self, index: LogIndex, id: Option<Unique>) {
        if index != self.last_index.next() {
            self.ids.clear();
        }
        self.ids.truncate(MOST_IDS - 1);
        self.ids.push_front(id);
        self.last_index = index;
    }

    /// Whether that is known to be the id of no entry after `held`, up to `applied`.
    pub fn excludes(&self, id: Unique, held: LogIndex, applied: LogIndex) -> bool {
        let count = (applied - held) as usize;
        let are_known = self.last_index == applied && count <= self.ids.len();
        count == 0 || (are_known && !self.ids.range(..count).any(|other| *other == Some(id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_that_were_noted_without_a_gap_are_known() {
        let id = |serial| Unique { serial, ..Unique::default() };
        let mut recent = Recent::default();
        for index in [5, 7, 8] {
            recent.note(LogIndex(index), Some(id(index)));
        }
        let excludes = |id, held, applied| recent.excludes(id, LogIndex(held), LogIndex(applied));
        assert!(excludes(id(7), 7, 8) && excludes(id(1), 6, 8) && excludes(id(9), 9, 9));
        assert!(!excludes(id(7), 6, 8), "it is among them");
        assert!(!excludes(id(1), 5, 8), "entry 6 is unknown");
        assert!(!excludes(id(1), 8, 9), "entry 9 is unknown");
    }
}
