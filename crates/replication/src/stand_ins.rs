//! A *stand-in* copies only the keys, and then votes in an absent member's place. Its mark in the descriptor goes once it
//! has fetched the values too.
//!
//! It stores new values as any voter does. But a majority then no longer implies a copy of the older ones, so only
//! stand-ins [leave](crate::leaving) a range that has one.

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

    fn with_mark(&self, node: NodeId, stand_in: Option<StandIn>) -> Step {
        let mark = |&member: &Member| if member.node == node { Member { stand_in, ..member } } else { member };
        self.step_to(self.range().members.iter().map(mark).collect())
    }
}
