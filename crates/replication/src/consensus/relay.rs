//! Hands entries from one follower to another, which Raft itself never does.
//!
//! The best log may be on a replica that is not whole, and so can't lead, while no other may lead without it. A log
//! that is only lengthened with such entries is still the start of some leader's log, and acknowledges nothing new.

use super::{Consensus, memory::raft_entry};
use bytes::Bytes;
use oncekv_types::{LogIndex, Position, ReplicaId};
use oncekv_wire::{Body, Entry, RELAY_TERM};

impl Consensus {
    /// Does nothing unless its log holds that very entry, and more.
    pub fn relay(&mut self, to: ReplicaId, after: Position) {
        let later = after.index.following().map_while(|index| self.entry(index));
        let entry = |(at, command): (Position, &Bytes)| Entry {
            term: at.term,
            command: command.clone(),
            value: None,
            kept: false,
        };
        let entries: Vec<_> = later.map(entry).collect();
        if self.position(after.index) == Some(after) && !entries.is_empty() {
            self.say_in_term(to, RELAY_TERM, Body::Append { after, commit: self.committed(), entries });
        }
    }

    /// Does nothing unless its log ends just before them.
    pub fn take_relayed(&mut self, after: Position, commit: LogIndex, entries: Vec<Entry>) {
        let fits = (self.is_follower() || self.is_pre_candidate()) && after == self.last();
        let Some(term) = entries.last().map(|last| last.term).filter(|_| fits) else { return };
        if self.is_pre_candidate() {
            self.step_down();
        }
        if term > self.term() {
            self.abstain(term);
        }
        let numbered = entries.into_iter().zip(after.index.following());
        let entries: Vec<_> =
            numbered.map(|(it, index)| raft_entry(Position { term: it.term, index }, it.command)).collect();
        self.raft.raft_log.maybe_append(after.index.0, after.term.0, commit.0, &entries).expect("its log ends there");
    }
}
