//! The recent entries of one group, in memory, as Raft reads them. They hold no values.

use crate::Proposal;
use bytes::Bytes;
use oncekv_types::{LogIndex, Position, Term};
use raft::{
    Error, GetEntriesContext, RaftState, StorageError,
    eraftpb::{Entry, EntryType, Snapshot},
};
use std::collections::VecDeque;

/// What an entry takes in memory, beyond its command.
const OVERHEAD_BYTES: u64 = 96;

pub struct MemoryLog {
    initial: RaftState,
    /// The entry before the first.
    trimmed: Position,
    entries: VecDeque<(Term, Bytes)>,
    bytes: u64,
    /// Every entry from this one on has its term. Raft asks for recent terms several times for each entry.
    latest_term_from: Position,
}

pub fn raft_entry(position: Position, command: Bytes) -> Entry {
    let entry_type =
        if Proposal::reconfigures(&command) { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
    Entry { entry_type, term: position.term.0, index: position.index.0, data: command, ..Entry::default() }
}

impl MemoryLog {
    pub fn new(initial: RaftState, trimmed: Position) -> Self {
        Self { initial, trimmed, entries: VecDeque::new(), bytes: 0, latest_term_from: trimmed }
    }

    pub fn trimmed(&self) -> Position {
        self.trimmed
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, index: LogIndex) -> Option<(Position, &Bytes)> {
        let (term, command) = self.entries.get(index.entries_since(self.trimmed.index.next())? as usize)?;
        Some((Position { term: *term, index }, command))
    }

    /// Replaces the entries from this one's index on.
    pub fn append(&mut self, position: Position, command: Bytes) {
        let kept = (position.index - self.trimmed.index - 1) as usize;
        assert!(kept <= self.entries.len(), "entry {position:?} would leave a gap after {:?}", self.trimmed);
        self.bytes -= self.entries.drain(kept..).map(|(_, old)| weight(&old)).sum::<u64>();
        self.bytes += weight(&command);
        if position.term != self.latest_term_from.term || position.index < self.latest_term_from.index {
            self.latest_term_from = position;
        }
        self.entries.push_back((position.term, command));
    }

    /// Forgets entries up to `index` at most, until no more than `keep_bytes` are left. Returns them.
    pub fn trim(&mut self, index: LogIndex, keep_bytes: u64) -> Vec<(Position, Bytes)> {
        let mut forgotten = Vec::new();
        while self.trimmed.index < index && self.bytes > keep_bytes {
            let (term, command) = self.entries.pop_front().expect("some bytes are left");
            self.bytes -= weight(&command);
            self.trimmed = Position { term, index: self.trimmed.index.next() };
            forgotten.push((self.trimmed, command));
        }
        self.entries.shrink_to(2 * self.entries.len());
        forgotten
    }
}

fn weight(command: &Bytes) -> u64 {
    command.len() as u64 + OVERHEAD_BYTES
}

impl raft::Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if LogIndex(low) <= self.trimmed.index {
            return Err(Error::Store(StorageError::Compacted));
        }
        let mut entries = Vec::new();
        let (mut bytes, max_bytes) = (0, max_size.into().unwrap_or(u64::MAX));
        for index in low..high {
            let (position, command) = self.get(LogIndex(index)).ok_or(Error::Store(StorageError::Unavailable))?;
            bytes += weight(command);
            if bytes > max_bytes && index > low {
                break;
            }
            entries.push(raft_entry(position, command.clone()));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let index = LogIndex(index);
        if (self.latest_term_from.index.max(self.trimmed.index)..=LogIndex(self.last_index()?)).contains(&index) {
            return Ok(self.latest_term_from.term.0);
        }
        match self.get(index) {
            Some((position, _)) => Ok(position.term.0),
            None if index == self.trimmed.index => Ok(self.trimmed.term.0),
            None if index < self.trimmed.index => Err(Error::Store(StorageError::Compacted)),
            None => Err(Error::Store(StorageError::Unavailable)),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.index.next().0)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.index.0 + self.entries.len() as u64)
    }

    /// Never. A follower sees from a heartbeat that it is too far behind, and fetches the difference itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(Error::Store(StorageError::SnapshotTemporarilyUnavailable))
    }
}
