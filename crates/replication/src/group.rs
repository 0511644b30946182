//! A group's state, and the order in which its work reaches the disk and the network.

use crate::{convert, doubt::Doubt, leader::Follower, members, memory::MemoryLog, unreadable::Unreadable};
use bytes::Bytes;
use oncekv_storage::log::Lsn;
use oncekv_types::{BootId, Descriptor, Epoch, NodeId, Position, ReplicaId, Route};
use oncekv_wire::{Body, GroupMessage, Sight};
use raft::{INVALID_ID, ProgressState, Raft, RaftState, StateRole, eraftpb::HardState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// What a group needs to know of its node.
pub trait Surroundings {
    /// Counts tenths of a second in which the node ran.
    fn tick(&self) -> u64;
    fn boot(&self) -> BootId;
    fn epoch(&self) -> Epoch;
    /// Whether the node answers pings. This node does.
    fn is_up(&self, node: NodeId) -> bool;
    /// Whether it is up, and its disk has not stalled.
    fn is_able(&self, node: NodeId) -> bool;
}

/// What a replica must never forget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub replica: ReplicaId,
    pub term: u64,
    pub vote: u64,
    /// It supports no candidate whose log ends before this, itself included.
    pub floor: Position,
    /// The latest entry that a peer has reported as committed. The floor is never below it.
    pub proven: Position,
    /// It is in doubt unless its node is still in this epoch.
    pub cleared: Epoch,
}

/// A record for the node's log.
pub enum Durable {
    Ballot(Ballot),
    Entry { position: Position, commit: u64, command: Bytes },
}

pub struct Group {
    pub(crate) raft: Raft<MemoryLog>,
    pub(crate) range: Descriptor,
    pub(crate) node: NodeId,
    pub(crate) applied: Position,
    /// Its term and vote are those last written. Raft has the current ones.
    pub(crate) ballot: Ballot,
    written_ballot: Ballot,
    pub(crate) doubt: Option<Doubt>,
    /// Asks again, to see whether the floor is still needed.
    pub(crate) review: Option<Doubt>,
    pub(crate) unreadable: Option<Unreadable>,
    /// While false, it only votes.
    pub(crate) whole: bool,
    /// Where replicas are, including any that the descriptor doesn't have yet.
    pub(crate) addresses: BTreeMap<ReplicaId, NodeId>,
    pub(crate) followers: BTreeMap<ReplicaId, Follower>,
    pub(crate) campaign_at: Option<u64>,
    /// The last term that it led in, and the last whose leader is known to have stopped leading.
    pub(crate) led_term: u64,
    pub(crate) vacant_term: u64,
    /// It has followed a leader or been one, and has not been asked to take over since.
    pub(crate) was_led: bool,
    pub(crate) failovers: u64,
    pub(crate) aside_until: u64,
    pub(crate) heard_leader_at: u64,
    pub(crate) handover_until: u64,
    pub(crate) said: Vec<(ReplicaId, u64, Body)>,
    pub(crate) last_lsn: Lsn,
    ballot_lsn: Lsn,
    pub(crate) unsynced: VecDeque<(Lsn, Position)>,
    held: VecDeque<(Lsn, NodeId, GroupMessage)>,
    pub(crate) synced: Lsn,
}

impl Group {
    /// `entries` follow `applied`, and are durable. `ballot` need be only if `stored`.
    pub fn new(
        range: Descriptor,
        node: NodeId,
        (ballot, stored): (Ballot, bool),
        (applied, commit): (Position, u64),
        entries: impl IntoIterator<Item = (Position, Bytes)>,
        epoch: Epoch,
    ) -> Self {
        let hard_state =
            HardState { term: ballot.term, vote: ballot.vote, commit: applied.index, ..HardState::default() };
        let mut raft = new_raft(&range, ballot.replica, hard_state, applied, entries);
        let commit = commit.min(raft.raft_log.last_index());
        raft.raft_log.commit_to(commit);
        Self {
            raft,
            node,
            applied,
            ballot,
            written_ballot: if stored { ballot } else { Ballot::default() },
            doubt: (ballot.cleared != epoch).then(|| Doubt::new(range.clone())),
            review: None,
            unreadable: None,
            whole: false,
            addresses: range.members.iter().map(|member| (member.replica, member.node)).collect(),
            range,
            followers: BTreeMap::new(),
            campaign_at: None,
            led_term: 0,
            vacant_term: 0,
            was_led: false,
            failovers: 0,
            aside_until: 0,
            heard_leader_at: 0,
            handover_until: 0,
            said: Vec::new(),
            last_lsn: Lsn::default(),
            ballot_lsn: Lsn::default(),
            unsynced: VecDeque::new(),
            held: VecDeque::new(),
            synced: Lsn::default(),
        }
    }

    pub fn range(&self) -> &Descriptor {
        &self.range
    }

    pub fn replica(&self) -> ReplicaId {
        self.ballot.replica
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    /// The ballot as it is now.
    pub fn ballot(&self) -> Ballot {
        Ballot { term: self.raft.term, vote: self.raft.vote, ..self.ballot }
    }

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

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<NodeId> {
        // Entries sent before a resignation can arrive after it, and Raft then follows their sender again.
        self.addresses.get(&ReplicaId(self.raft.leader_id)).copied().filter(|_| self.term() > self.vacant_term)
    }

    /// The nodes that it needs to know to be up or down.
    pub fn partners(&self) -> impl Iterator<Item = NodeId> {
        self.range.nodes().chain(self.leader())
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether it holds a durable, consistent copy of the range, and so takes and applies entries.
    pub fn is_whole(&self) -> bool {
        self.whole
    }

    pub fn set_whole(&mut self, whole: bool) {
        if !whole {
            self.resign();
        }
        self.whole = whole;
    }

    /// Whether everything that it has written is durable.
    pub fn is_synced(&self) -> bool {
        self.last_lsn <= self.synced && self.raft.raft_log.unstable_entries().is_empty()
    }

    pub fn route(&self) -> Route {
        // A term without a leader says nothing of where to go, and must not displace one with a leader.
        Route { range: self.range.clone(), term: self.leader().map_or(0, |_| self.term()), leader: self.leader() }
    }

    /// Its part in confirming a read.
    pub fn sight(&self) -> Option<Sight> {
        let commit = (self.is_leader() && self.raft.commit_to_current_term()).then(|| self.commit_position());
        let sight = Sight { replica: self.replica(), term: self.term(), generation: self.range.generation, commit };
        self.doubt.is_none().then_some(sight)
    }

    /// Learns that this entry is committed. Returns whether the log holds it, or has gone past it.
    pub fn learn_commit(&mut self, commit: Position) -> bool {
        if self.whole && !self.is_leader() {
            self.raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        self.committed() >= commit.index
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

    /// For a change of bounds, or while it is not whole. Members change through [`Group::reconfigure`].
    pub fn set_range(&mut self, range: Descriptor) {
        self.addresses.extend(range.members.iter().map(|member| (member.replica, member.node)));
        self.learn_members(&range);
        self.range = range;
    }

    pub(crate) fn step(&mut self, from: ReplicaId, term: u64, body: Body) {
        if let Some(message) = convert::to_raft(from.0, self.replica().0, term, body) {
            self.raft.step(message).expect("Raft refuses only proposals");
        }
    }

    pub(crate) fn say(&mut self, to: ReplicaId, body: Body) {
        self.said.push((to, self.term(), body));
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
            said.extend(
                Some((ReplicaId(message.to), message.term))
                    .zip(convert::from_raft(message))
                    .map(|((to, term), body)| (to, term, body)),
            );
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

    /// The messages that may leave now.
    pub fn take_messages(&mut self) -> Vec<(NodeId, GroupMessage)> {
        let (ready, waiting) =
            std::mem::take(&mut self.held).into_iter().partition::<VecDeque<_>, _>(|held| held.0 <= self.synced);
        self.held = waiting;
        ready.into_iter().map(|(_, node, message)| (node, message)).collect()
    }

    /// Whether [`Group::persist`] has anything to do.
    pub fn has_news(&self) -> bool {
        !(self.said.is_empty() && self.raft.msgs.is_empty() && self.raft.raft_log.unstable_entries().is_empty())
            || self.ballot() != self.written_ballot
    }
}

fn new_raft(
    range: &Descriptor,
    replica: ReplicaId,
    hard_state: HardState,
    applied: Position,
    entries: impl IntoIterator<Item = (Position, Bytes)>,
) -> Raft<MemoryLog> {
    let mut log = MemoryLog::new(RaftState::new(hard_state, members::conf_state(range)), applied);
    entries.into_iter().for_each(|(position, command)| log.append(position, command));
    let config = raft::Config {
        id: replica.0,
        applied: applied.index,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: 64 << 10,
        max_inflight_msgs: 128,
        ..raft::Config::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the configuration is valid")
}
