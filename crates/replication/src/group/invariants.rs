//! What holds of a group between any two calls. It is checked before anything is written or sent.

use super::Group;

impl Group {
    pub(super) fn assert_invariants(&self) {
        let applied = self.applied().index;
        assert!(self.trimmed().index <= applied, "it has forgotten entries that it has not applied: {self:?}");
        assert!(applied <= self.committed(), "it has applied an entry that is not committed: {self:?}");
        assert!(applied <= self.raft.persisted(), "it has applied an entry that is not synced: {self:?}");
        assert!(self.committed() <= self.last().index, "its commit index is past its log: {self:?}");
        assert!(self.raft.persisted() <= self.last().index, "it counts an overwritten entry as synced: {self:?}");
        assert!(self.trust.proven() <= self.trust.floor(), "its floor is below a committed entry: {self:?}");
        assert!(self.outbox.ballot().term <= self.term(), "its term has fallen: {self:?}");
        if !self.raft.is_follower() {
            assert!(!self.is_in_doubt(), "it leads or stands while in doubt: {self:?}");
            assert!(self.whole, "it leads or stands although it is not whole: {self:?}");
        }
        if self.has_unsynced_commits() {
            assert!(self.raft.commit() == self.unsynced_commit, "it has committed what its disk lacks: {self:?}");
            assert!(self.applied().term == self.term(), "it has committed an inherited entry unsynced: {self:?}");
        }
    }
}
