//! When to stand for election, and whom to listen to.
//!
//! Voters stand one after another, in an order that differs from range to range, so votes are seldom split and
//! new leaders spread over the nodes.

use crate::{Group, Surroundings};
use oncekv_types::{NodeId, Position, ReplicaId};
use oncekv_wire::Body;
use raft::{
    INVALID_ID, StateRole,
    eraftpb::{Message, MessageType},
};
use rand::{Rng, RngExt};

/// Between one voter's turn and the next one's.
const TURN_TICKS: u64 = 3;
/// A vote takes a sync at each end, and a busy disk makes each wait.
const VOTE_TICKS: u64 = 8;
/// Until it has a successor, a former leader says again that it has stopped. The first time may have been lost.
const REMIND_TICKS: u64 = 5;
/// A leader's node can be up while its group has forgotten this follower. Beats come several times as often.
const SILENCE_TICKS: u64 = 300;

impl Group {
    /// Call ten times a second. Returns true if it stood for election.
    pub fn tick(&mut self, around: &impl Surroundings, may_stand: bool, rng: &mut impl Rng) -> bool {
        let now = around.tick();
        if self.is_in_doubt() {
            self.inquire(around);
            return false;
        }
        self.review_floor(around);
        if self.is_leader() {
            self.tick_leader(around);
        }
        if self.is_leader() || self.has_able_leader(around) {
            self.led_term = if self.is_leader() { self.term() } else { 0 };
            self.campaign_at = None;
            return false;
        }
        if self.led_term > self.vacant_term && now.is_multiple_of(REMIND_TICKS) {
            self.announce_resignation();
        }
        let turn = self.turn(around);
        if now < *self.campaign_at.get_or_insert(now + turn * TURN_TICKS) || !may_stand || !self.stand(around) {
            return false;
        }
        self.campaign_at = Some(now + 2 + rng.random_range(0..2 * TURN_TICKS));
        true
    }

    /// Stands now, if it may and could win.
    pub fn stand(&mut self, around: &impl Surroundings) -> bool {
        let can_win = around.tick() >= self.aside_until
            && self.is_eligible()
            && self.is_synced()
            && self.range.has_quorum(|node| around.is_up(node));
        if can_win {
            self.raft
                .step(Message { msg_type: MessageType::MsgHup, ..Message::default() })
                .expect("it is a local message");
            self.campaign_at = Some(around.tick() + TURN_TICKS);
            self.start_leading();
        }
        can_win
    }

    /// The elections that it has won since the last call, to replace a leader that had not handed over to it.
    pub fn take_failovers(&mut self) -> u64 {
        std::mem::take(&mut self.failovers)
    }

    fn is_eligible(&self) -> bool {
        self.votes()
            && !self.has_disowned()
            && self.whole
            && !self.is_in_doubt()
            && self.applied.index == self.committed()
            && self.last() >= self.ballot.floor
    }

    /// Orders the nodes, differently for each range.
    pub(crate) fn ticket(&self, node: NodeId) -> u64 {
        (node.0 ^ self.range.id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    /// How many voters that are able go before this one.
    fn turn(&self, around: &impl Surroundings) -> u64 {
        let own = self.ticket(self.node);
        self.range.voters().filter(|&node| around.is_able(node) && self.ticket(node) < own).count() as u64
    }

    pub fn has_able_leader(&self, around: &impl Surroundings) -> bool {
        match self.leader() {
            Some(_) if self.is_leader() => around.is_able(self.node) && self.has_working_quorum(around),
            Some(leader) => around.is_able(leader) && around.tick() < self.heard_leader_at + SILENCE_TICKS,
            None => false,
        }
    }

    /// The node has restarted, so it leads nothing, and nothing is known of its replica.
    pub fn on_restart(&mut self, node: NodeId) {
        if self.leader() == Some(node) {
            self.raft.leader_id = INVALID_ID;
        }
        if let Some(member) = self.range.member(node) {
            self.followers.remove(&member.replica);
        }
        self.on_down(node);
    }

    pub(crate) fn on_election(&mut self, from: ReplicaId, term: u64, mut body: Body, around: &impl Surroundings) {
        let now = around.tick();
        if body == Body::Resign {
            self.vacant_term = self.vacant_term.max(term);
        }
        if self.raft.leader_id == from.0 && term >= self.term() && matches!(body, Body::Vote { .. }) {
            self.raft.leader_id = INVALID_ID;
        }
        if let (false, Body::Vote { commit, .. } | Body::Voted { commit, .. }) = (self.whole, &mut body) {
            *commit = Position::default();
        }
        if let Body::Vote { last, .. } = &mut body
            && self.gives_way_to(*last)
        {
            *last = self.last().max(*last);
        }
        match body {
            Body::Vote { pre: true, .. } if self.has_able_leader(around) => return self.beat_soon(from),
            Body::Vote { last, .. } if last < self.ballot.floor => return,
            Body::Vote { pre, last, .. } if term > self.term() && last >= self.last() => {
                // Of two that stand at once with equal logs, one has to give way.
                if pre && self.raft.state == StateRole::PreCandidate {
                    if last == self.last() && from > self.replica() {
                        return;
                    }
                    self.raft.become_follower(self.term(), INVALID_ID);
                }
                self.campaign_at = Some(now + VOTE_TICKS + self.turn(around));
            }
            Body::Vote { pre: true, .. } if self.raft.state == StateRole::Follower => self.campaign_at = Some(now),
            Body::TakeOver if !self.is_eligible() || !self.is_synced() => return,
            Body::TakeOver if term == self.term() => self.was_led = false,
            _ => {}
        }
        let was_candidate = self.raft.state == StateRole::Candidate;
        self.step(from, term, body);
        if was_candidate && self.is_leader() {
            self.failovers += u64::from(std::mem::replace(&mut self.was_led, true));
        }
        if self.raft.state == StateRole::Candidate && !was_candidate {
            self.campaign_at = Some(now + VOTE_TICKS + self.turn(around) * TURN_TICKS);
        }
        self.start_leading();
    }
}
