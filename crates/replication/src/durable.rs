//! The order in which a group's work reaches the disk and the network.
//!
//! Invariant: no message leaves before what it claims is synced.

use crate::{Ballot, Group, convert, doubt::Doubt};
use bytes::Bytes;
use oncekv_storage::log::Lsn;
use oncekv_types::{NodeId, Position, ReplicaId};
use oncekv_wire::{Body, GroupMessage};
use raft::ProgressState;
use std::collections::VecDeque;

/// A record for the node's log.
pub enum Durable {
    Ballot(Ballot),
    Entry { position: Position, commit: u64, command: Bytes },
}

impl Group {
    /// Whether [`Group::persist`] has anything to do.
    pub fn has_news(&self) -> bool {
        !(self.said.is_empty() && self.raft.msgs.is_empty() && self.raft.raft_log.unstable_entries().is_empty())
            || self.ballot() != self.written_ballot
    }

    /// Hands new records to `write`. Messages made so far wait for them, and no longer.
    pub fn persist(&mut self, mut write: impl FnMut(Durable) -> Lsn) {
        self.ballot = self.ballot();
        if self.ballot != self.written_ballot {
            self.written_ballot = self.ballot;
            self.ballot_lsn = write(Durable::Ballot(self.ballot));
            self.last_lsn = self.ballot_lsn;
        }
        let (entries, committed) = (self.raft.raft_log.unstable_entries().to_vec(), self.committed());
        if let Some(first) = entries.first() {
            // Entries that have been overwritten must not count as synced, even if the same ones return later.
            self.unsynced.retain(|(_, position)| position.index < first.index);
            let last = self.last();
            for entry in entries {
                let position = Position { term: entry.term, index: entry.index };
                self.raft.mut_store().append(position, entry.data.clone());
                self.last_lsn =
                    write(Durable::Entry { position, commit: committed.min(entry.index), command: entry.data });
                self.unsynced.push_back((self.last_lsn, position));
            }
            self.raft.raft_log.stable_entries(last.index, last.term);
        }

        let mut said = Vec::new();
        for message in std::mem::take(&mut self.raft.msgs) {
            let (to, term) = (ReplicaId(message.to), message.term);
            said.extend(convert::from_raft(message).map(|body| (to, term, body)));
        }
        said.append(&mut self.said);
        said.into_iter().for_each(|(to, term, body)| self.hold(to, term, body));
    }

    fn hold(&mut self, to: ReplicaId, term: u64, mut body: Body) {
        let Some(&node) = self.addresses.get(&to) else { return };
        // A probe is sent again and again, so it goes without entries and their values.
        if let Body::Append { entries, .. } = &mut body
            && self.raft.prs().get(to.0).is_some_and(|progress| progress.state == ProgressState::Probe)
        {
            entries.clear();
        }
        let introduces =
            matches!(body, Body::Beat { .. } | Body::Vote { .. } | Body::Inquire { .. } | Body::Testify { .. });
        let newest = self.doubt.as_ref().map_or(&self.range, Doubt::range);
        let descriptor = introduces.then(|| Box::new(newest.clone()));
        // A leader's own write runs beside replication, and a beat's reply claims only what has been applied.
        let early =
            body.is_ordered() || matches!(body, Body::BeatReply { lacks: None, .. } | Body::TakeOver | Body::Resign);
        let lsn = if early { self.ballot_lsn } else { self.last_lsn };
        let message = GroupMessage { range: self.range.id, from: self.replica(), to, term, descriptor, body };
        self.held.push_back((lsn, node, message));
    }

    /// Takes note of what the node's log has synced.
    pub fn on_synced(&mut self, synced: Lsn) {
        self.synced = synced;
        let done = std::iter::from_fn(|| self.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced)).last();
        if let Some((_, position)) = done {
            self.raft.on_persist_entries(position.index, position.term);
            self.count_held_acks();
        }
    }

    /// Whether everything that it has written is durable.
    pub fn is_synced(&self) -> bool {
        self.last_lsn <= self.synced && self.raft.raft_log.unstable_entries().is_empty()
    }

    /// The messages that may leave now.
    pub fn take_messages(&mut self) -> Vec<(NodeId, GroupMessage)> {
        let (ready, waiting) =
            std::mem::take(&mut self.held).into_iter().partition::<VecDeque<_>, _>(|held| held.0 <= self.synced);
        self.held = waiting;
        ready.into_iter().map(|(_, node, message)| (node, message)).collect()
    }
}
