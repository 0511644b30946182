//! Plain Raft for one replica. This is the only module that names the `raft` crate.
//!
//! Invariant: Raft's configuration is that of the descriptor whenever the replica is whole.

mod configuration;
mod convert;
mod log;
mod memory;
mod progress;
mod relay;

use crate::Ballot;
use bytes::Bytes;
use memory::MemoryLog;
use oncekv_types::{Descriptor, Member, NodeId, Position, ReplicaId, Term};
use oncekv_wire::Body;
use raft::{
    INVALID_ID, Raft, RaftState, StateRole,
    eraftpb::{HardState, Message, MessageType},
};
use std::collections::BTreeMap;

/// A message's receiver, the term to send it in, and its contents.
pub type Outgoing = (ReplicaId, Term, Body);

pub struct Consensus {
    raft: Raft<MemoryLog>,
    range: Descriptor,
    node: NodeId,
    applied: Position,
    /// Where replicas are, including any that the descriptor doesn't have yet.
    addresses: BTreeMap<ReplicaId, NodeId>,
    /// Messages that are not Raft's own.
    said: Vec<Outgoing>,
}

impl Consensus {
    /// `entries` follow `applied`, and are durable.
    pub fn new(
        range: Descriptor,
        node: NodeId,
        ballot: &Ballot,
        applied: Position,
        entries: impl IntoIterator<Item = (Position, Bytes)>,
    ) -> Self {
        let raft = new_raft(&range, ballot.replica, ballot.term, ballot.vote, applied, entries);
        let addresses = range.members.iter().map(|member| (member.replica, member.node)).collect();
        Self { raft, range, node, applied, addresses, said: Vec::new() }
    }

    pub fn range(&self) -> &Descriptor {
        &self.range
    }

    /// For a change of bounds, or while the replica is not whole.
    pub fn set_range(&mut self, range: Descriptor) {
        self.addresses.extend(range.members.iter().map(|member| (member.replica, member.node)));
        self.range = range;
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    pub fn replica(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
    }

    /// The members on other nodes.
    pub fn others(&self) -> Vec<Member> {
        self.range.members.iter().copied().filter(|member| member.node != self.node).collect()
    }

    pub fn address(&self, replica: ReplicaId) -> Option<NodeId> {
        self.addresses.get(&replica).copied()
    }

    pub fn note_address(&mut self, replica: ReplicaId, node: NodeId) {
        self.addresses.insert(replica, node);
    }

    /// Whether its own descriptor makes it a voter.
    pub fn votes(&self) -> bool {
        self.range.member(self.node).is_some_and(|me| me.replica == self.replica() && me.role.votes())
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn vote(&self) -> u64 {
        self.raft.vote
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    pub fn is_pre_candidate(&self) -> bool {
        self.raft.state == StateRole::PreCandidate
    }

    pub fn is_follower(&self) -> bool {
        self.raft.state == StateRole::Follower
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        (self.raft.leader_id != INVALID_ID).then_some(ReplicaId(self.raft.leader_id))
    }

    pub fn forget_leader(&mut self) {
        self.raft.leader_id = INVALID_ID;
    }

    /// Stops leading or standing, and stays in its term.
    pub fn step_down(&mut self) {
        if !self.is_follower() {
            self.raft.become_follower(self.term().0, INVALID_ID);
        }
    }

    /// Moves on to `term` if that is later, and gives no vote in the term that it is then in.
    pub fn abstain(&mut self, term: Term) {
        self.raft.become_follower(term.max(self.term()).0, INVALID_ID);
        self.raft.vote = self.raft.id;
    }

    /// Begins with a pre-vote.
    pub fn campaign(&mut self) {
        self.raft.step(Message { msg_type: MessageType::MsgHup, ..Message::default() }).expect("it is a local message");
    }

    pub fn step(&mut self, from: ReplicaId, term: Term, body: Body) {
        if let Some(message) = convert::to_raft(from.0, self.raft.id, term, body) {
            self.raft.step(message).expect("Raft refuses only proposals");
        }
    }

    pub fn say(&mut self, to: ReplicaId, body: Body) {
        self.say_in_term(to, self.term(), body);
    }

    pub fn say_in_term(&mut self, to: ReplicaId, term: Term, body: Body) {
        self.said.push((to, term, body));
    }

    pub fn has_messages(&self) -> bool {
        !self.said.is_empty() || !self.raft.msgs.is_empty()
    }

    pub fn take_messages(&mut self) -> Vec<Outgoing> {
        let (mut messages, mut made) = (Vec::new(), std::mem::take(&mut self.raft.msgs));
        for mut message in made.drain(..) {
            let to = ReplicaId(message.to);
            let term = Term(message.term);
            // A probe is sent again and again, so it goes without entries and their values.
            if self.is_probing(to) {
                message.entries.clear();
            }
            messages.extend(convert::from_raft(message).map(|body| (to, term, body)));
        }
        made.shrink_to(4);
        self.raft.msgs = made;
        messages.append(&mut self.said);
        messages
    }
}

fn new_raft(
    range: &Descriptor,
    replica: ReplicaId,
    term: Term,
    vote: u64,
    applied: Position,
    entries: impl IntoIterator<Item = (Position, Bytes)>,
) -> Raft<MemoryLog> {
    let hard_state = HardState { term: term.0, vote, commit: applied.index.0, ..HardState::default() };
    let mut log = MemoryLog::new(RaftState::new(hard_state, configuration::conf_state(range)), applied);
    entries.into_iter().for_each(|(position, command)| log.append(position, command));
    let config = raft::Config {
        id: replica.0,
        applied: applied.index.0,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: 64 << 10,
        max_inflight_msgs: 128,
        ..raft::Config::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).expect("the configuration is valid")
}
