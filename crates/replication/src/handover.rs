//! How a leader stops leading: it hands over to a member that keeps up, or resigns and lets the others stand.

use crate::{Group, Surroundings};
use oncekv_types::NodeId;
use oncekv_wire::Body;
use raft::{
    INVALID_ID,
    eraftpb::{Message, MessageType},
};

const HANDOVER_TICKS: u64 = 10;

impl Group {
    /// The members that could take over now.
    fn heirs(&self, around: &impl Surroundings) -> impl Iterator<Item = NodeId> {
        let staying = self.range.members.iter().filter(|member| member.role.stays());
        staying.map(|member| member.node).filter(|&node| node != self.node && self.keeps_up(node, around))
    }

    /// The member, among those that are `willing`, that would best take over.
    pub fn successor(&self, around: &impl Surroundings, willing: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.heirs(around).filter(|&node| willing(node)).max_by_key(|&node| (self.matched(node), self.ticket(node)))
    }

    pub fn hand_over(&mut self, to: NodeId, around: &impl Surroundings) {
        let Some(member) = self.range.member(to) else { return };
        if self.takes_proposals() && self.heirs(around).any(|heir| heir == to) {
            self.handover_until = around.tick() + HANDOVER_TICKS;
            let message =
                Message { msg_type: MessageType::MsgTransferLeader, from: member.replica.0, ..Message::default() };
            self.raft.step(message).expect("it is a local message");
        }
    }

    /// Stops leading or standing, and lets the others go first.
    pub fn resign(&mut self) {
        if self.is_leader() {
            self.led_term = self.term();
            self.announce_resignation();
        }
        if self.raft.state != raft::StateRole::Follower {
            self.raft.become_follower(self.term(), INVALID_ID);
        }
    }

    pub(crate) fn announce_resignation(&mut self) {
        let term = self.led_term;
        self.others().into_iter().for_each(|(replica, _)| self.said.push((replica, term, Body::Resign)));
    }

    /// Like [`Group::resign`], and it won't stand again for `ticks`.
    pub fn stand_aside(&mut self, around: &impl Surroundings, ticks: u64) {
        self.resign();
        self.aside_until = around.tick() + ticks;
    }
}
