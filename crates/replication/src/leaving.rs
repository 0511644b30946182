//! The rule for when a member may leave its range, dead or not. A learner always may.
//!
//! Invariant: every committed value is on the disks of two members, but for what faults have taken. A commit puts it there,
//! and a node that is no member may be erased at any time. A vote implies no copy, since a voter may be a stand-in, have no
//! room, or have met damage. So a member leaves only once two others lack no value. A value that is lost keeps it for as long
//! as its key has that value. `model/values.rs` has the history that needs each rule.

use crate::{Group, Surroundings};
use oncekv_types::NodeId;
use oncekv_wire::FollowerState;

impl Group {
    pub(crate) fn may_go(&self, node: NodeId, around: &impl Surroundings) -> bool {
        !self.is_wanted(node, around)
            && self.has_copies_beside(node, |voter| self.state_of(voter, around) == Some(FollowerState::Sound))
    }

    /// Whether it may once the others have answered this leader, and have its latest entries.
    pub(crate) fn may_soon_go(&self, node: NodeId, around: &impl Surroundings) -> bool {
        !self.is_wanted(node, around) && self.has_copies_beside(node, |voter| self.lacks_nothing(voter, around))
    }

    /// A working replica is not given up while a voter lacks something, though two copies would be safe. One that is only
    /// behind is not waited for: on an overloaded node it might never catch up.
    pub(crate) fn is_wanted(&self, node: NodeId, around: &impl Surroundings) -> bool {
        let is_working = self.keeps_up(node, around) && !self.range().is_stand_in(node);
        is_working && !self.range().voters().all(|voter| voter == node || self.lacks_nothing(voter, around))
    }

    fn lacks_nothing(&self, voter: NodeId, around: &impl Surroundings) -> bool {
        around.is_able(voter) && self.last_state_of(voter).is_none_or(|state| state == FollowerState::Sound)
    }

    /// The leader must be one of them, since otherwise a follower that has just said so may since have got entries without
    /// their values. A leader that is to go hands over first, and its successor asks again.
    fn has_copies_beside(&self, node: NodeId, is_copy: impl Fn(NodeId) -> bool) -> bool {
        let range = self.range();
        let staying = range.voters().chain(range.suspended()).filter(|&other| other != node).count();
        let copies = range.full_voters().filter(|&voter| voter != node && is_copy(voter)).count();
        (range.is_stand_in(node) || !range.has_stand_in())
            && copies >= staying.min(2)
            && is_copy(self.node())
            && !range.is_stand_in(self.node())
    }
}
