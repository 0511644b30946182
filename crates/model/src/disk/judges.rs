//! A disk that has rebooted counts as having a gap, until every node of the cluster has judged it.

use super::{Disk, Role};
use crate::{Bounds, Flaw};

impl Disk {
    /// What a copy of it has. That has to reboot before it acts.
    pub fn copy(&self) -> Self {
        let (previous, review, unreadable, relay, feat) = Default::default();
        let mut copy =
            Self { role: Role::Follower, is_old: true, previous, review, unreadable, relay, feat, ..self.clone() };
        copy.drop_tail();
        copy
    }

    pub fn awaits_judges(&self, bounds: &Bounds) -> bool {
        self.awaits_judges && (self.is_in_doubt() || bounds.flaw != Some(Flaw::JudgeOnlyInDoubt))
    }

    /// The last of them answers.
    pub fn hear_judges(&mut self) {
        self.awaits_judges = false;
        self.has_gap |= std::mem::take(&mut self.is_old);
    }

    pub(super) fn may_have_gap(&self, bounds: &Bounds) -> bool {
        self.has_gap || (self.awaits_judges(bounds) && bounds.flaw != Some(Flaw::AskOnlyMembers))
    }
}
