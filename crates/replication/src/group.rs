//! A group's state, and what the node may ask of it.

use crate::{convert, doubt::Doubt, leader::Follower, members, memory::MemoryLog, unreadable::Unreadable};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::log::Lsn;
use oncekv_types::{BootId, Descriptor, Epoch, NodeId, Position, ReplicaId, Route};
use oncekv_wire::{Body, GroupMessage, Sight};
use raft::{Raft, RaftState, StateRole, eraftpb::HardState};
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Ballot {
    #[n(0)]
    pub replica: ReplicaId,
    #[n(1)]
    pub term: u64,
    #[n(2)]
    pub vote: u64,
    /// It supports no candidate whose log ends before this, itself included.
    #[n(3)]
    pub floor: Position,
    /// The latest entry that a peer has reported as committed. The floor is never below it.
    #[n(4)]
    pub proven: Position,
    /// It is in doubt unless its node is still in this epoch.
    #[n(5)]
    pub cleared: Epoch,
}

pub struct Group {
    pub(crate) raft: Raft<MemoryLog>,
    pub(crate) range: Descriptor,
    pub(crate) node: NodeId,
    pub(crate) applied: Position,
    /// Its term and vote are those last written. Raft has the current ones.
    pub(crate) ballot: Ballot,
    pub(crate) written_ballot: Ballot,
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
    /// These three are ticks.
    pub(crate) aside_until: u64,
    pub(crate) heard_leader_at: u64,
    pub(crate) handover_until: u64,
    /// Messages of our own, each with its term, that wait for [`Group::persist`].
    pub(crate) said: Vec<(ReplicaId, u64, Body)>,
    pub(crate) last_lsn: Lsn,
    pub(crate) ballot_lsn: Lsn,
    pub(crate) unsynced: VecDeque<(Lsn, Position)>,
    /// Messages that wait for a record to be synced.
    pub(crate) held: VecDeque<(Lsn, NodeId, GroupMessage)>,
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

    /// Whether its own descriptor makes it a voter.
    pub(crate) fn votes(&self) -> bool {
        self.range.member(self.node).is_some_and(|me| me.replica == self.replica() && me.role.votes())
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
}

pub(crate) fn new_raft(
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
