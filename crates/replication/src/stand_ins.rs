//! A *stand-in* copies only the keys, and then votes in an absent member's place. Its mark in the descriptor goes once it
//! has fetched the values too.
//!
//! Invariant: every committed value is on the disks of two members, but for what faults have taken. A commit puts it there,
//! since a stand-in stores new values as any voter does. A majority no longer implies a copy, though, and a node that is
//! no member may be erased at any time. So while a range has a stand-in, [`Group::may_go`] decides who may leave it.
//! `model/values.rs` has the history that needs each rule.

use crate::{Group, Step, Surroundings};
use oncekv_types::{Epoch, Member, NodeId, REPLICAS, Role, StandIn};
use oncekv_wire::FollowerState;

impl Group {
    /// The range must be settled.
    pub fn add_stand_in(&self, node: NodeId, born: Epoch) -> Option<Step> {
        self.add_learner(node, born, None, Some(StandIn::Waiting))
    }

    pub fn begin_fill(&self, node: NodeId) -> Option<Step> {
        let is_waiting = self.range().member(node)?.stand_in == Some(StandIn::Waiting);
        is_waiting.then(|| self.with_mark(node, Some(StandIn::Fetching)))
    }

    /// A voter that is away is suspended first. Beside it, a fourth would make each of the others vital.
    pub(crate) fn has_seat_for_stand_in(&self, around: &impl Surroundings) -> bool {
        self.range().voters().count() < REPLICAS || self.range().voters().all(|node| around.is_able(node))
    }

    /// Takes the mark off one that has the values.
    pub(crate) fn end_standing_in(&self, around: &impl Surroundings) -> Option<Step> {
        let has_values = |member: &&Member| {
            member.role == Role::Voter
                && matches!(self.state_of(member.node, around), Some(FollowerState::Sound | FollowerState::Repairing))
        };
        self.range().stand_ins().find(has_values).map(|full| self.with_mark(full.node, None))
    }

    /// Only a stand-in may, and only once the leader and another voter lack no value. The leader must be one of the two,
    /// since otherwise a follower that has just said so may since have got entries without their values.
    pub(crate) fn may_go(&self, node: NodeId, around: &impl Surroundings) -> bool {
        let range = self.range();
        let lacks_nothing = |&voter: &NodeId| self.state_of(voter, around) == Some(FollowerState::Sound);
        let copies = Vec::from_iter(range.full_voters().filter(lacks_nothing));
        !range.has_stand_in() || (range.is_stand_in(node) && copies.len() >= 2 && copies.contains(&self.node()))
    }

    fn with_mark(&self, node: NodeId, stand_in: Option<StandIn>) -> Step {
        let mark = |&member: &Member| if member.node == node { Member { stand_in, ..member } } else { member };
        self.step_to(self.range().members.iter().map(mark).collect())
    }
}
