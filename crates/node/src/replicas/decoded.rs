//! The writes among a replica's unapplied entries, as they were decoded or encoded on their way into the log.
//!
//! It only saves decoding them again, to ship and to apply them. Whatever it lacks is decoded from its entry.

use oncekv_replication::Proposal;
use oncekv_types::Position;
use std::{borrow::Cow, collections::VecDeque};

/// In the log's order.
#[derive(Default)]
pub struct Decoded(VecDeque<(Position, Proposal)>);

impl Decoded {
    /// Call for each entry that enters the log. It replaces those from its index on.
    pub fn note(&mut self, position: Position, proposal: Option<Proposal>) {
        while self.0.pop_back_if(|(old, _)| old.index >= position.index).is_some() {}
        self.0.extend(proposal.map(|proposal| (position, proposal)));
    }

    /// As [`Proposal::decode`].
    pub fn get(&self, position: Position, command: &[u8]) -> Option<Cow<'_, Proposal>> {
        match self.0.get(self.0.partition_point(|(other, _)| other.index < position.index)) {
            Some((found, proposal)) if *found == position => Some(Cow::Borrowed(proposal)),
            _ => Proposal::decode(command).map(Cow::Owned),
        }
    }

    /// The same, for the entry that is being applied.
    pub fn take(&mut self, position: Position, command: &[u8]) -> Option<Proposal> {
        while self.0.pop_front_if(|(skipped, _)| skipped.index < position.index).is_some() {}
        match self.0.pop_front_if(|(found, _)| *found == position) {
            Some((_, proposal)) => Some(proposal),
            None => Proposal::decode(command),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_replication::Command;
    use oncekv_types::{Format, LogIndex, Term, Unique};

    #[test]
    fn an_entry_that_was_overwritten_is_never_given_for_its_successor() {
        let at = |term, index| Position { term: Term(term), index: LogIndex(index) };
        let proposal =
            |serial| Proposal { command: Command::Barrier, id: Unique { serial, ..Unique::default() }, time: None };
        let (mut decoded, in_log) = (Decoded::default(), proposal(9).encode(Format::NEWEST));
        (1..=4).for_each(|index| decoded.note(at(1, index), Some(proposal(index))));
        assert_eq!(decoded.get(at(1, 3), &in_log).as_deref(), Some(&proposal(3)));
        assert_eq!(decoded.get(at(2, 3), &in_log).as_deref(), Some(&proposal(9)));
        decoded.note(at(1, 3), None);
        let taken = [2, 3, 4].map(|index| decoded.take(at(1, index), &in_log));
        assert_eq!(taken, [2, 9, 9].map(|serial| Some(proposal(serial))));
    }
}
