//! A disk that a move has left with its witness isn't in doubt, and an excused voter hasn't heard of its successor.
//!
//! A disk that has moved goes on without a voter only after a wait. So by then both of those have had a long absence,
//! and time appears here only as that fact.

use super::{Disk, Role};
use crate::{
    Bounds, Changes, Flaw,
    members::{Set, only},
};

impl Disk {
    /// What is left on the machine that it moves away from. That is still in its epoch.
    pub fn left_behind(&self, bounds: &Bounds) -> Self {
        // A sole voter that has moved gains no other until after the same wait.
        let was_away_for_long = bounds.excuses > 0 || bounds.changes == Changes::Grow;
        let is_unaware = !was_away_for_long || bounds.flaw == Some(Flaw::TrustOldWitness);
        let role = if is_unaware { Role::Follower } else { Role::Returning { heard: only(self.replica) } };
        Self { role, is_old: false, ..self.copy() }
    }

    /// The members that it would go on without, if they were excused.
    pub fn unheard(&self, bounds: &Bounds) -> Set {
        self.members(bounds).all & !only(self.replica) & !self.inquiry().map_or(0, |inquiry| inquiry.heard())
    }

    pub fn note_long_absence(&mut self) {
        self.has_stayed = false;
    }

    /// A sole voter asks every node.
    fn audience(&self, bounds: &Bounds) -> Set {
        let members = self.members(bounds);
        if members.has_quorum(only(self.replica)) { bounds.everyone() } else { members.voters() }
    }

    pub fn may_ask_for_successor(&self, other: &Self, bounds: &Bounds) -> bool {
        let is_unheard = matches!(self.role, Role::Returning { heard } if heard & only(other.replica) == 0);
        is_unheard && self.audience(bounds) & only(other.replica) != 0 && other.role != Role::Ended
    }

    pub fn ask_for_successor(&mut self, other: &Self, bounds: &Bounds) {
        let Role::Returning { heard } = self.role else { panic!("only a returning disk asks: {self:?}") };
        let (own, heard) = (self.incarnations[self.replica], heard | only(other.replica));
        let is_enough = (other.has_stayed && self.members(bounds).votes(other.replica))
            || bounds.flaw == Some(Flaw::AnyVoterConfirms);
        // A voter that is in a later generation shows that, and the disk would then ask that one's voters.
        let is_outdated = other.generation() > self.generation();
        self.role = if own.join(other.incarnations[self.replica]) != own {
            Role::Ended
        } else if !is_outdated && (is_enough || self.audience(bounds) & !heard == 0) {
            Role::Follower
        } else {
            Role::Returning { heard: if is_outdated { heard & !only(other.replica) } else { heard } }
        };
    }
}
