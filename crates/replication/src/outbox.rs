//! The order in which a group's work reaches the disk and the network.
//!
//! Invariant: no message leaves before what it claims is synced.

use crate::{Ballot, consensus::Consensus};
use bytes::Bytes;
use oncekv_types::{Descriptor, LogIndex, Lsn, NodeId, Position};
use oncekv_wire::{Body, GroupMessage};
use std::collections::VecDeque;

/// A record for the node's log.
pub enum Durable {
    Ballot(Box<Ballot>),
    Entry { position: Position, commit: LogIndex, command: Bytes },
}

#[derive(Default)]
pub struct Outbox {
    /// The last one that was written.
    ballot: Ballot,
    ballot_lsn: Lsn,
    /// Of the last record of either kind.
    last_lsn: Lsn,
    synced: Lsn,
    unsynced: VecDeque<(Lsn, Position)>,
    /// Messages, each with the record that it waits for.
    held: Vec<(Lsn, NodeId, GroupMessage)>,
}

impl Outbox {
    pub fn new(stored: Ballot) -> Self {
        Self { ballot: stored, ..Self::default() }
    }

    pub fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    /// Hands the ballot, if there is a new one, and the new entries to `write`. Messages made so far wait for them,
    /// and no longer. Those that may be the first that their receiver hears of the range carry `range`.
    pub fn persist(
        &mut self,
        raft: &mut Consensus,
        ballot: Option<Ballot>,
        range: Option<&Descriptor>,
        mut write: impl FnMut(Durable) -> Lsn,
    ) {
        if let Some(ballot) = ballot {
            self.ballot_lsn = write(Durable::Ballot(Box::new(ballot.clone())));
            self.last_lsn = self.ballot_lsn;
            self.ballot = ballot;
        }
        let entries = raft.take_new_entries();
        if let Some((first, _)) = entries.first() {
            // Entries that have been overwritten must not count as synced, even if the same ones return later.
            while self.unsynced.pop_back_if(|(_, position)| position.index >= first.index).is_some() {}
        }
        for (position, command) in entries {
            self.last_lsn = write(Durable::Entry { position, commit: raft.committed().min(position.index), command });
            self.unsynced.push_back((self.last_lsn, position));
        }
        for (to, term, body) in raft.take_messages() {
            let Some(node) = raft.address(to) else { continue };
            let range = range.unwrap_or(raft.range());
            let lsn = if claims_entries(&body) { self.last_lsn } else { self.ballot_lsn };
            let descriptor = introduces(&body).then(|| Box::new(range.clone()));
            let from = raft.replica();
            let incarnations = self.ballot.incarnations.clone();
            let message = GroupMessage { range: range.id, from, to, term, descriptor, body, incarnations };
            self.held.push((lsn, node, message));
        }
    }

    /// Returns the last entry that this has made durable.
    pub fn on_synced(&mut self, synced: Lsn) -> Option<Position> {
        self.synced = synced;
        std::iter::from_fn(|| self.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced)).last().map(|(_, entry)| entry)
    }

    pub fn is_synced(&self) -> bool {
        self.last_lsn <= self.synced
    }

    pub fn has_unsynced_entries(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// The messages that may leave now.
    pub fn take_messages(&mut self) -> Vec<(NodeId, GroupMessage)> {
        let free = self.held.extract_if(.., |(lsn, ..)| *lsn <= self.synced);
        let mut messages = Vec::from_iter(free.map(|(_, node, message)| (node, message)));
        messages.dedup_by(|(_, later), (_, earlier)| absorb(earlier, later));
        debug_assert!(
            !messages.iter().any(|(_, it)| self.acknowledges_unsynced(it)),
            "{messages:?} leave before their sync"
        );
        messages
    }

    /// One of an earlier term is about entries that may have been overwritten since.
    fn acknowledges_unsynced(&self, message: &GroupMessage) -> bool {
        let Body::Appended { index, rejected: None } = message.body else { return false };
        message.term == self.ballot.term && self.unsynced.front().is_some_and(|(_, first)| first.index <= index)
    }
}

/// One sync often covers several appends, and then their last acknowledgement says all that the others do.
fn absorb(earlier: &mut GroupMessage, later: &GroupMessage) -> bool {
    let is_alike = (earlier.to, earlier.term, &earlier.incarnations) == (later.to, later.term, &later.incarnations);
    match (&mut earlier.body, &later.body) {
        (Body::Appended { index, rejected: None }, Body::Appended { index: next, rejected: None })
            if is_alike && *index <= *next =>
        {
            *index = *next;
            true
        }
        _ => false,
    }
}

/// A leader's own write runs beside replication, and a heartbeat's reply claims only what is synced already.
fn claims_entries(body: &Body) -> bool {
    !body.is_ordered()
        && !matches!(body, Body::HeartbeatReply { lacks: None, .. } | Body::TakeOver | Body::Resign | Body::Fenced)
}

fn introduces(body: &Body) -> bool {
    matches!(body, Body::Heartbeat { .. } | Body::Vote { .. } | Body::Inquire { .. } | Body::InquireReply { .. })
}
