//! A leader's part: new entries, how far each follower has got, and handing over.

use super::{Consensus, memory::raft_entry};
use crate::Proposal;
use bytes::Bytes;
use oncekv_types::{LogIndex, NodeId, Position, ReplicaId};
use raft::{
    ProgressState,
    eraftpb::{Message, MessageType},
};

impl Consensus {
    /// Whether it leads, and is not handing over.
    pub fn takes_proposals(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_none()
    }

    pub fn propose(&mut self, commands: Vec<Bytes>) {
        assert!(self.takes_proposals(), "range {} takes no proposals here", self.range.id);
        let reconfigures = commands.iter().any(|command| Proposal::reconfigures(command));
        let mut entries: Vec<_> =
            commands.into_iter().map(|command| raft_entry(Position::default(), command)).collect();
        assert!(self.raft.append_entry(&mut entries), "no limit is set on uncommitted entries");
        if reconfigures {
            self.raft.pending_conf_index = self.last().index.0;
        }
        self.raft.bcast_append();
    }

    pub fn announce_commit(&mut self) {
        if self.is_leader() {
            self.raft.bcast_append();
        }
    }

    /// The last index that the member is known to hold.
    pub fn matched(&self, node: NodeId) -> LogIndex {
        let progress = self.range.member(node).and_then(|member| self.raft.prs().get(member.replica.0));
        LogIndex(progress.map_or(0, |progress| progress.matched))
    }

    /// The same, or `None` unless this replica leads that one.
    pub fn matched_by(&self, replica: ReplicaId) -> Option<LogIndex> {
        self.raft.prs().get(replica.0).filter(|_| self.is_leader()).map(|progress| LogIndex(progress.matched))
    }

    pub fn is_probing(&self, replica: ReplicaId) -> bool {
        self.raft.prs().get(replica.0).is_some_and(|progress| progress.state == ProgressState::Probe)
    }

    /// Sends the follower only empty appends, until it acknowledges one.
    pub fn probe(&mut self, replica: ReplicaId) {
        if let Some(progress) = self.raft.mut_prs().get_mut(replica.0) {
            progress.become_probe();
        }
    }

    /// Like [`Consensus::probe`], and nothing that the follower has acknowledged counts any more.
    pub fn probe_afresh(&mut self, replica: ReplicaId) {
        let last = self.last().index;
        if let Some(progress) = self.raft.mut_prs().get_mut(replica.0) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last.next().0;
        }
    }

    /// Raft leaves probing only for an acknowledgement that is news, and an empty append brings none.
    pub fn end_probe(&mut self, replica: ReplicaId) {
        if self.is_probing(replica) {
            self.raft.mut_prs().get_mut(replica.0).expect("it is being probed").become_replicate();
            self.raft.send_append(replica.0);
        }
    }

    pub fn begin_handover(&mut self, to: ReplicaId) {
        let message = Message { msg_type: MessageType::MsgTransferLeader, from: to.0, ..Message::default() };
        self.raft.step(message).expect("it is a local message");
    }

    pub fn hands_over_to(&self, replica: ReplicaId) -> bool {
        self.raft.lead_transferee == Some(replica.0)
    }

    pub fn abort_handover(&mut self) {
        self.raft.abort_leader_transfer();
    }
}
