//! The log: what is synced, what is committed, what has been applied, and what is forgotten.

use super::{Consensus, new_raft};
use bytes::Bytes;
use oncekv_types::{Descriptor, LogIndex, Position, Term};
use raft::INVALID_ID;

impl Consensus {
    pub fn applied(&self) -> Position {
        self.applied
    }

    pub fn commit(&self) -> Position {
        let (index, term) = self.raft.raft_log.commit_info();
        Position { term: Term(term), index: LogIndex(index) }
    }

    pub fn committed(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed)
    }

    /// The last index that this replica's own disk has.
    pub fn persisted(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.persisted)
    }

    /// The last entry that is both committed and synced.
    pub fn synced_commit(&self) -> LogIndex {
        self.committed().min(self.persisted())
    }

    pub fn last(&self) -> Position {
        Position { term: Term(self.raft.raft_log.last_term()), index: LogIndex(self.raft.raft_log.last_index()) }
    }

    /// The last entry that it can no longer send.
    pub fn trimmed(&self) -> Position {
        self.raft.store().trimmed()
    }

    pub fn position(&self, index: LogIndex) -> Option<Position> {
        self.raft.raft_log.term(index.0).ok().map(|term| Position { term: Term(term), index })
    }

    /// Only entries that [`Consensus::take_new_entries`] has given out.
    pub fn entry(&self, index: LogIndex) -> Option<(Position, &Bytes)> {
        self.raft.store().get(index)
    }

    /// Of any entry up to the last, even one that has only just been proposed or received.
    pub fn command(&self, index: LogIndex) -> Option<&Bytes> {
        let new = &self.raft.raft_log.unstable;
        match index.0.checked_sub(new.offset) {
            Some(at) => new.entries.get(at as usize).map(|entry| &entry.data),
            None => self.entry(index).map(|(_, command)| command),
        }
    }

    /// Does nothing unless the log holds that very entry.
    pub fn commit_to(&mut self, position: Position) {
        self.raft.raft_log.maybe_commit(position.index.0, position.term.0);
    }

    /// For a commit index that was stored along with the entries.
    pub fn restore_commit(&mut self, index: LogIndex) {
        let index = index.min(self.last().index);
        self.raft.raft_log.commit_to(index.0);
    }

    /// Whether it leads, and has committed an entry of its own term. Only then is its commit index the range's.
    pub fn has_current_commit(&self) -> bool {
        self.is_leader() && self.raft.commit_to_current_term()
    }

    pub fn has_new_entries(&self) -> bool {
        !self.raft.raft_log.unstable_entries().is_empty()
    }

    /// The entries that have to be written. They replace any from the first one's index on.
    pub fn take_new_entries(&mut self) -> Vec<(Position, Bytes)> {
        let unstable = self.raft.raft_log.unstable_entries().iter();
        let entries: Vec<_> = unstable
            .map(|entry| (Position { term: Term(entry.term), index: LogIndex(entry.index) }, entry.data.clone()))
            .collect();
        for (position, command) in &entries {
            assert!(position.index > self.applied.index, "{position:?} overwrites applied {:?}", self.applied);
            self.raft.mut_store().append(*position, command.clone());
        }
        if let Some((last, _)) = entries.last() {
            self.raft.raft_log.stable_entries(last.index.0, last.term.0);
        }
        entries
    }

    pub fn on_persisted(&mut self, position: Position) {
        self.raft.on_persist_entries(position.index.0, position.term.0);
    }

    /// The next entry that is both committed and synced. From then on it counts as applied.
    pub fn take_committed(&mut self) -> Option<(Position, Bytes)> {
        if self.applied.index >= self.synced_commit() {
            return None;
        }
        let (position, command) = self.entry(self.applied.index.next()).expect("a synced entry is in memory");
        let command = command.clone();
        self.applied = position;
        self.raft.commit_apply(position.index.0);
        Some((position, command))
    }

    pub fn retained_bytes(&self) -> u64 {
        self.raft.store().bytes()
    }

    pub fn trim(&mut self, index: LogIndex, keep_bytes: u64) -> Vec<(Position, Bytes)> {
        let index = index.min(self.applied.index);
        self.raft.mut_store().trim(index, keep_bytes)
    }

    /// Goes on from a snapshot of the range as of `applied`. Returns the last index of the entries that it dropped.
    pub fn restart_from(&mut self, range: Descriptor, applied: Position) -> LogIndex {
        // Entries after the snapshot may have been acknowledged, so they stay if they belong to the same history.
        let agrees = self.raft.raft_log.match_term(applied.index.0, applied.term.0);
        let kept = applied.index.following().map_while(|index| self.entry(index).filter(|_| agrees));
        let same_term = self.term() >= applied.term;
        let (term, vote) = if same_term { (self.term(), self.vote()) } else { (applied.term, INVALID_ID) };
        let kept = kept.map(|(position, command)| (position, command.clone()));
        let mut raft = new_raft(&range, self.replica(), term, vote, applied, kept);
        if same_term && !self.is_leader() {
            raft.leader_id = self.raft.leader_id;
        }
        self.raft = raft;
        self.applied = applied;
        self.set_range(range);
        if agrees { applied.index } else { LogIndex::MAX }
    }
}
