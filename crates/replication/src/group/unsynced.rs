//! Commits entries that the followers have synced, and the leader has not.
//!
//! The leader may then crash and lose them, so its answer to an inquiry no longer covers every commit. Another voter's does:
//! that one had the entry before it answered, or else its acknowledgement brought the leader the asker's new incarnation,
//! which takes back the asker's own. A replica that gives way takes no new incarnation, and asks twice instead.

use super::Group;
use crate::Proposal;
use bytes::Bytes;
use oncekv_types::{LogIndex, NodeId, Position};

impl Group {
    /// Whether it leads, and the others make a majority that has an uncommitted entry which its own disk lacks.
    pub fn could_commit_unsynced(&self) -> bool {
        let next = self.committed().max(self.persisted()).next();
        self.is_leader() && self.followers.have_majority(&self.raft, next)
    }

    /// Whether it leads, and has committed entries that it can't apply yet.
    pub fn has_unsynced_commits(&self) -> bool {
        self.is_leader() && self.committed() > self.persisted()
    }

    /// Commits what the others make a majority for, up to the first entry that is a change of members or no `is_write`. Every
    /// member must know the rule, as from format 7.
    pub fn commit_unsynced(&mut self, is_write: impl Fn(Position, &Bytes) -> bool) {
        let has_applied_all = self.applied().term == self.term() && self.applied().index == self.raft.synced_commit();
        if !(self.could_commit_unsynced() && has_applied_all) {
            return;
        }
        let may_commit = |&(position, command): &(Position, &Bytes)| {
            self.followers.have_majority(&self.raft, position.index)
                && !Proposal::reconfigures(command)
                && is_write(position, command)
        };
        if let Some((last, _)) = self.uncommitted().take_while(may_commit).last() {
            let is_holder = |node| self.holders(last.index).any(|it| it == node && it != self.node());
            assert!(self.range().has_quorum(is_holder), "it commits what no majority has synced: {self:?}");
            self.raft.commit_to(last);
            self.unsynced_commit = last;
        }
    }

    /// The followers that have acknowledged this entry.
    pub fn holders(&self, index: LogIndex) -> impl Iterator<Item = NodeId> {
        self.range().nodes().filter(move |&node| self.followers.has_acknowledged(&self.raft, node, index))
    }
}
