//! The voters that may lack a base which was checked (`writes/spread.rs`) without this replica's knowledge.
//!
//! That may have happened before its process started, before it copied the range, or while the range had other members or bounds.
//! Or its node has had to forget the check.

use super::{Replica, Replicas};
use oncekv_types::{Generation, LogIndex, NodeId, RangeId, Unique};

#[derive(Default)]
pub struct Unproven {
    /// What the replica was like when the rest was set.
    stage: Option<(Generation, Unique, bool)>,
    /// Its last entry then, and the voters that have yet to show that they have it.
    index: LogIndex,
    voters: Vec<NodeId>,
}

impl Replica {
    fn stage(&self) -> Option<(Generation, Unique, bool)> {
        Some((self.range().generation, self.shape(), self.is_live()))
    }

    fn doubt_voters(&mut self, index: LogIndex) {
        self.unproven.index = index;
        self.unproven.voters = self.range().voters().filter(|&node| node != self.group.node()).collect();
    }

    /// Call each tick. A leader has all that was committed, which spares its successor the checks after a failover.
    pub(super) fn prove_voters(&mut self) {
        if self.unproven.stage != self.stage() {
            self.unproven.stage = self.stage();
            self.doubt_voters(self.group.last().index);
        }
        let (group, Unproven { index, voters, .. }) = (&self.group, &mut self.unproven);
        voters.retain(
            |&node| if group.is_leader() { group.matched(node) < *index } else { group.leader() != Some(node) },
        );
    }

    /// An index by which all such bases were written, unless every voter is known to have reached it.
    pub fn unknown_checks_until(&self) -> Option<LogIndex> {
        match self.unproven.stage == self.stage() {
            true => (!self.unproven.voters.is_empty()).then_some(self.unproven.index),
            false => Some(self.group.applied().index),
        }
    }
}

impl Replicas {
    /// The base was written by that index.
    pub fn note_forgotten_check(&mut self, range: RangeId, by: LogIndex) {
        self.get_mut(range).into_iter().filter(|own| own.unproven.index < by).for_each(|own| own.doubt_voters(by));
    }
}
