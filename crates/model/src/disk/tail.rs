//! A leader's entries that it has sent, and not yet synced. A crash takes them.
//!
//! No other replica needs such a tail here. All that those say waits for their syncs, so a crash looks like a lost message.

use super::{Disk, Entry, Role};
use crate::Bounds;

impl Disk {
    pub fn may_stall(&self) -> bool {
        self.stalled_at.is_none() && matches!(self.role, Role::Leader { .. } | Role::Candidate { .. })
    }

    /// What it appends from now on is not synced.
    pub fn stall(&mut self) {
        self.stalled_at = Some(self.log.len());
    }

    pub fn has_tail(&self) -> bool {
        self.synced() < self.log.len()
    }

    pub(super) fn synced(&self) -> usize {
        self.stalled_at.unwrap_or(self.log.len())
    }

    pub fn sync(&mut self, bounds: &Bounds) {
        if let (Some(_), &Role::Leader { matched }) = (self.stalled_at.take(), &self.role) {
            self.advance_commit(matched, bounds);
        }
    }

    /// It starts again with its witness, and so is not in doubt.
    pub fn crash(&mut self) {
        self.drop_tail();
        (self.review, self.unreadable, self.relay) = Default::default();
        if self.takes_part() {
            self.role = Role::Follower;
        }
    }

    pub(super) fn drop_tail(&mut self) {
        self.log.truncate(self.synced());
        (self.commit, self.stalled_at) = (self.commit.min(self.log.len()), None);
    }

    /// Whether the followers alone may commit so many entries.
    pub(super) fn may_commit_unsynced(&self, length: usize) -> bool {
        self.log[self.commit..length].iter().all(|(_, entry)| matches!(entry, Entry::Write(_)))
    }
}
