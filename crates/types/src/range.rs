//! Ranges: which keys they hold, and on which nodes.

use crate::{Epoch, Generation, NodeId, RangeId, ReplicaId, Span};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// How many voters a range has, in a cluster with that many hosts.
pub const REPLICAS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Role {
    #[n(0)]
    Voter,
    /// Copying the range. Once it has caught up it becomes a voter, in place of the given node if there is one.
    #[n(1)]
    Learner {
        #[n(0)]
        replaces: Option<NodeId>,
    },
    /// A voter in the new half of a joint configuration only.
    #[n(2)]
    Incoming,
    /// A voter in the old half of a joint configuration only.
    #[n(3)]
    Outgoing,
    /// A former voter, about to be removed.
    #[n(4)]
    Retired,
    /// A voter that has been silent for long. It keeps its copy, and gets its vote back once it answers.
    #[n(5)]
    Suspended,
}

impl Role {
    pub fn votes(self) -> bool {
        matches!(self, Self::Voter | Self::Incoming | Self::Outgoing)
    }

    /// Whether it votes, and still will once the change under way has ended.
    pub fn stays(self) -> bool {
        matches!(self, Self::Voter | Self::Incoming)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Member {
    #[n(0)]
    pub node: NodeId,
    #[n(1)]
    pub replica: ReplicaId,
    #[n(2)]
    pub role: Role,
    /// The node's epoch before this replica existed. A node still in that epoch can't have forgotten the replica.
    #[n(3)]
    pub born: Epoch,
    /// Format 5. While it is set, the member counts as a vote, and not as a copy.
    #[cbor(n(4), decode_with = "crate::format::strict")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<StandIn>,
}

/// A member that has copied only the keys, so as to vote in an absent one's place. It stores each new value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum StandIn {
    /// The absent member may yet return, or other ranges are repaired first.
    #[n(0)]
    Waiting,
    /// It fetches the older values, and is then a member like any other.
    #[n(1)]
    Fetching,
}

/// A range's bounds and members, as of some applied entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Descriptor {
    #[n(0)]
    pub id: RangeId,
    /// A range keeps its start for life: it splits off its upper part, and absorbs its upper neighbour.
    #[n(1)]
    pub span: Span,
    /// Rises with every split, merge and change of members. Of two descriptors that share a key, the one with the
    /// higher generation is the later.
    #[n(2)]
    pub generation: Generation,
    #[n(3)]
    pub members: Vec<Member>,
    /// Format 6. When `recover` gave up the ranges that had these keys in the era before. None of those should have a later stamp.
    #[n(4)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_at: Option<crate::Stamp>,
}

impl Descriptor {
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.node == node)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().map(|member| member.node)
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter(|member| member.role.votes()).map(|member| member.node)
    }

    pub fn suspended(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter(|member| member.role == Role::Suspended).map(|member| member.node)
    }

    /// Whether no change of members is under way.
    pub fn is_settled(&self) -> bool {
        self.members.iter().all(|member| matches!(member.role, Role::Voter | Role::Suspended))
    }

    /// The voters that are no stand-ins.
    pub fn full_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters().filter(|&node| !self.is_stand_in(node))
    }

    pub fn stand_ins(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.stand_in.is_some())
    }

    pub fn has_stand_in(&self) -> bool {
        self.stand_ins().next().is_some()
    }

    pub fn is_stand_in(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.stand_in.is_some())
    }

    pub fn is_learner(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| matches!(member.role, Role::Learner { .. }))
    }

    /// Whether it takes a majority of the old voters and one of the new.
    pub fn is_joint(&self) -> bool {
        self.members.iter().any(|member| matches!(member.role, Role::Incoming | Role::Outgoing))
    }

    /// Whether the nodes that `agrees` picks are a majority, of both halves if the configuration is joint.
    pub fn has_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let has_majority = |half| {
            let voters = self.members.iter().filter(|member| member.role == Role::Voter || member.role == half);
            voters.clone().filter(|member| agrees(member.node)).count() * 2 > voters.count()
        };
        let is_joint = || self.members.iter().any(|member| matches!(member.role, Role::Incoming | Role::Outgoing));
        has_majority(Role::Incoming) && (!is_joint() || has_majority(Role::Outgoing))
    }
}

/// A range's live keys, and the bytes of their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Tally {
    #[n(0)]
    pub keys: u64,
    #[n(1)]
    pub bytes: u64,
    /// What the values take once compressed, with the bases of deltas.
    #[n(2)]
    pub stored_bytes: u64,
    /// Those of the keys that are in [`crate::Space::Internal`], such as the pieces of large values.
    #[n(3)]
    pub internal_keys: u64,
}

impl Tally {
    /// The keys that clients can name, unless this is the system range.
    pub fn visible_keys(&self) -> u64 {
        self.keys.saturating_sub(self.internal_keys)
    }
}
