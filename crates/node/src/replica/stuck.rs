//! What a leader does when its entries don't commit, though it can reach a majority.

use crate::core::Core;
use oncekv_replication::{Command, Proposal, Surroundings};
use oncekv_types::RangeId;
use std::time::Duration;

/// How long it waits before it looks for other proof that a split has committed.
const SPLIT_PATIENCE: Duration = Duration::from_secs(1);
/// How long a leader waits for followers with full disks to take an entry.
const FULL_PATIENCE: Duration = Duration::from_secs(2);

impl Core {
    /// Returns true if it has stopped leading.
    pub(super) fn unstick(&mut self, range: RangeId) -> bool {
        let now = self.now.moment;
        let replica = self.replicas.get_mut(&range).expect("it was just ticked");
        if self.peers.own.stalled && replica.range().has_quorum(|node| self.peers.is_able(node)) {
            // Its entries can't commit, and each one that it sends puts off the others' election.
            replica.group.resign();
            self.dirty.insert(range);
            return true;
        }
        if replica.stuck_for(now) > SPLIT_PATIENCE {
            // If a split's new range exists, the split is committed. Followers that hold that range can't copy this
            // one as it was before, and so can't help to commit it again.
            let has_happened = |command: &[u8]| match Proposal::decode(command).map(|proposal| proposal.command) {
                Some(Command::Split { at, right, .. }) => {
                    self.routes.find(&at).is_some_and(|route| route.range.id == right)
                }
                _ => false,
            };
            let split = replica.group.uncommitted().find(|(_, command)| has_happened(command)).map(|(at, _)| at);
            split.into_iter().for_each(|position| replica.group.adopt_commit(position));
        }
        let is_full = |node| self.peers.vitals(node).is_some_and(|vitals| vitals.spare_bytes == 0);
        if replica.stuck_for(now) > FULL_PATIENCE
            && replica.range().voters().any(|node| node != self.id && is_full(node))
        {
            // Under another leader, the entry that they have no room for is dropped, and deletes get through.
            replica.group.stand_aside(&self.peers, 20);
            replica.progress.1 = now;
            self.dirty.insert(range);
            return true;
        }
        false
    }
}
