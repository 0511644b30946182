//! Keeps Raft's sets of voters and learners in step with the descriptor's roles.

use super::Consensus;
use crate::{Command, Proposal};
use oncekv_types::{Descriptor, Member, ReplicaId, Role};
use raft::{
    GetEntriesContext,
    eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Entry},
};

pub fn conf_state(range: &Descriptor) -> ConfState {
    let ids = |wanted: fn(Role) -> bool| {
        range.members.iter().filter(|member| wanted(member.role)).map(|member| member.replica.0).collect()
    };
    let old_half = ids(|role| matches!(role, Role::Voter | Role::Outgoing));
    ConfState {
        voters: ids(Role::stays),
        learners: ids(|role| !role.votes()),
        voters_outgoing: if range.is_joint() { old_half } else { Vec::new() },
        learners_next: ids(|role| role == Role::Outgoing),
        ..ConfState::default()
    }
}

impl Consensus {
    /// Applies a committed [`Command::Reconfigure`].
    pub fn reconfigure(&mut self, members: Vec<Member>) {
        let old = &self.range;
        let new = Descriptor { generation: old.generation.next(), members, ..old.clone() };
        let single = |change_type, member: &Member| ConfChangeSingle {
            change_type,
            node_id: member.replica.0,
            ..Default::default()
        };
        let changed = new.members.iter().filter_map(|member| match member.role {
            Role::Incoming => Some(single(ConfChangeType::AddNode, member)),
            Role::Outgoing => Some(single(ConfChangeType::AddLearnerNode, member)),
            _ => old.member(member.node).is_none().then(|| single(ConfChangeType::AddLearnerNode, member)),
        });
        let removed = old.members.iter().filter(|member| new.member(member.node).is_none());
        let changes: Vec<_> = changed.chain(removed.map(|member| single(ConfChangeType::RemoveNode, member))).collect();
        // Only a member's mark has changed. The library would take no changes for the end of a joint configuration.
        if changes.is_empty() && !old.is_joint() {
            return self.set_range(new);
        }
        let transition = if new.is_joint() { ConfChangeTransition::Explicit } else { ConfChangeTransition::Auto };
        let applied = self.raft.apply_conf_change(&ConfChangeV2 {
            transition,
            changes: changes.into(),
            ..ConfChangeV2::default()
        });
        applied.unwrap_or_else(|error| panic!("{old:?} can't become {new:?}: {error}"));
        self.set_range(new);
    }

    /// For a leader: whether it has yet to apply a change of members, or an entry of an earlier term.
    pub fn has_pending_change(&self) -> bool {
        self.raft.has_pending_conf()
    }

    /// The replicas that would gain or lose their vote by an entry that is in the log, but not applied.
    pub fn changing_voters(&self) -> Vec<ReplicaId> {
        let unapplied = self.raft.raft_log.entries(self.applied.index.next().0, None, GetEntriesContext::empty(false));
        let members = |entry: Entry| match Proposal::decode(&entry.data)?.command {
            Command::Reconfigure { members, .. } => Some(members),
            _ => None,
        };
        let members = unapplied.expect("only applied entries are trimmed").into_iter().filter_map(members).flatten();
        members.filter(|it| matches!(it.role, Role::Incoming | Role::Outgoing)).map(|it| it.replica).collect()
    }
}
