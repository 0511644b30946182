//! A group's log: what is committed, what has been applied, and what is forgotten.

use crate::{Group, group::new_raft};
use bytes::Bytes;
use oncekv_types::{Descriptor, Position};
use raft::{INVALID_ID, eraftpb::HardState};

impl Group {
    pub fn applied(&self) -> Position {
        self.applied
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn last(&self) -> Position {
        Position { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    pub(crate) fn commit_position(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { term, index }
    }

    /// Learns that this entry is committed. Returns whether the log holds it, or has gone past it.
    pub fn learn_commit(&mut self, commit: Position) -> bool {
        if self.whole && !self.is_leader() {
            self.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.committed() >= commit.index
    }

    /// Followers that are catching up take no entry, so the leader may have no other way to learn what they know.
    pub fn adopt_commit(&mut self, commit: Position) {
        if self.is_leader() && commit.index <= self.raft.raft_log.persisted {
            self.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
    }

    /// The entries that are not known to be committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        (self.committed() + 1..).map_while(|index| self.raft.store().get(index))
    }

    /// The commands after the last applied one, up to `index`.
    pub fn unapplied(&self, index: u64) -> impl Iterator<Item = &Bytes> {
        (self.applied.index + 1..=index).map(|index| self.raft.store().get(index).expect("the log holds it").1)
    }

    /// The next entry that is both committed and synced. The caller applies it at once.
    pub fn take_committed(&mut self) -> Option<(Position, Bytes)> {
        let log = &self.raft.raft_log;
        if !self.whole || self.applied.index >= log.committed.min(log.persisted) {
            return None;
        }
        let (position, command) = self.raft.store().get(self.applied.index + 1).expect("a synced entry is in memory");
        let command = command.clone();
        self.applied = position;
        self.raft.commit_apply(position.index);
        Some((position, command))
    }

    pub fn retained_bytes(&self) -> u64 {
        self.raft.store().bytes
    }

    /// Forgets applied entries, up to `index` at most. That frees no value.
    pub fn trim(&mut self, index: u64, keep_bytes: u64) {
        let index = index.min(self.applied.index);
        self.raft.mut_store().trim(index, keep_bytes);
    }

    /// Goes on from a copy of the range as of `applied`. Returns the last index of the entries that it dropped.
    pub fn restart_from(&mut self, range: Descriptor, applied: Position) -> u64 {
        assert!(self.unsynced.is_empty() && applied.index >= self.committed(), "{applied:?} can't replace the log yet");
        // Entries after the copy may have been acknowledged, so they stay if they belong to the same history.
        let agrees = self.raft.raft_log.match_term(applied.index, applied.term);
        let kept = (applied.index + 1..).map_while(|index| self.raft.store().get(index).filter(|_| agrees));
        let vote = if self.term() >= applied.term { self.raft.vote } else { INVALID_ID };
        let hard_state =
            HardState { term: self.term().max(applied.term), vote, commit: applied.index, ..HardState::default() };
        let leader = if hard_state.term == self.term() && !self.is_leader() { self.raft.leader_id } else { INVALID_ID };
        let mut raft =
            new_raft(&range, self.replica(), hard_state, applied, kept.map(|(at, command)| (at, command.clone())));
        raft.leader_id = leader;
        (self.raft, self.applied) = (raft, applied);
        self.set_range(range);
        if agrees { applied.index } else { u64::MAX }
    }
}
