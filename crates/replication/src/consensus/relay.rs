//! Hands entries from one follower to another, which Raft itself never does.
//!
//! The best log may be on a replica that is not whole, and so can't lead, while no other may lead without it. A log
//! takes such entries only if it then ends later, by term and then by index. So it is still the start of some leader's log,
//! and that leader had every entry of the old log that can commit. It acknowledges nothing new.

use super::{Consensus, memory::raft_entry};
use bytes::Bytes;
use oncekv_types::{LogIndex, Position, ReplicaId};
use oncekv_wire::{Body, Entry, RELAY_TERM};

impl Consensus {
    /// For a log that ends at `last`. Does nothing unless its own ends later, and goes back far enough.
    pub fn relay(&mut self, to: ReplicaId, last: Position) {
        let held = (self.trimmed().index.0..=last.index.min(self.last().index).0).map(LogIndex);
        let mut held = held.filter_map(|index| self.position(index)).take_while(|it| it.term <= last.term).peekable();
        let Some(&first) = held.peek().filter(|_| self.last() > last) else { return };
        // Only up to an entry of that last term are the two logs sure to match.
        let after = held.filter(|it| it.term == last.term).last().unwrap_or(first);
        let later = after.index.following().map_while(|index| self.entry(index));
        let entry = |(at, command): (Position, &Bytes)| Entry {
            term: at.term,
            command: command.clone(),
            value: None,
            kept: false,
            moved: None,
        };
        let entries = later.map(entry).collect();
        self.say_in_term(to, RELAY_TERM, Body::Append { after, commit: self.committed(), entries });
    }

    /// Does nothing unless they follow an entry of its log, and end later than that does.
    pub fn take_relayed(&mut self, mut after: Position, commit: LogIndex, entries: Vec<Entry>) {
        let numbered = entries.into_iter().zip(after.index.following());
        let mut entries = numbered.map(|(it, index)| (Position { term: it.term, index }, it.command)).peekable();
        // It may have trimmed these.
        while let Some((position, _)) = entries.next_if(|(it, _)| it.index <= self.committed()) {
            after = position;
        }
        let entries = Vec::from_iter(entries);
        let Some(&(last, _)) = entries.last() else { return };
        let fits = self.raft.raft_log.match_term(after.index.0, after.term.0) && last > self.last();
        if !fits || !(self.is_follower() || self.is_pre_candidate()) {
            return;
        }
        self.step_down();
        if last.term > self.term() {
            self.abstain(last.term);
        }
        let entries = Vec::from_iter(entries.into_iter().map(|(position, command)| raft_entry(position, command)));
        self.raft
            .raft_log
            .maybe_append(after.index.0, after.term.0, commit.0, &entries)
            .expect("its log has that entry");
    }
}
