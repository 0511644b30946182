//! Messages between the replicas of one range.

use crate::{Incarnation, Incarnations};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{Descriptor, Position, RangeId, ReplicaId, Unique, Value};
use oncekv_types::{LogIndex, Term, format};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct GroupMessage {
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub from: ReplicaId,
    #[n(2)]
    pub to: ReplicaId,
    #[n(3)]
    pub term: Term,
    /// The sender's, on messages that may be the first that the receiver hears of the range.
    #[cbor(n(4), decode_with = "format::strict")]
    pub descriptor: Option<Box<Descriptor>>,
    #[n(5)]
    pub body: Body,
    /// All that the sender knows, its own included.
    #[n(6)]
    pub incarnations: Incarnations,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Entry {
    #[n(0)]
    pub term: Term,
    #[cbor(n(1), with = "format::bytes")]
    pub command: Bytes,
    /// A committed put comes without its value if that has since been overwritten.
    #[n(2)]
    pub value: Option<Value>,
    /// The value is left out because the receiver forwarded it, and said that it would keep it.
    #[n(3)]
    pub kept: bool,
    /// Format 7. The value is left out, and its key's has since been moved. The receiver may need the one that this replaces.
    #[n(4)]
    pub moved: Option<Box<oncekv_types::Move>>,
}

/// The term of an append that comes from no leader: see [`Body::AskRelay`].
pub const RELAY_TERM: Term = Term(0);

/// How far a follower can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum FollowerState {
    /// Its disk may have gone back in time, and it has not yet heard what it may have forgotten.
    #[n(0)]
    InDoubt,
    /// It votes, but takes no entries until it has copied the difference.
    #[n(1)]
    CatchingUp,
    /// It takes entries, but some of its values wait for repair.
    #[n(2)]
    Repairing,
    #[n(3)]
    Sound,
    /// Format 5. It takes entries, as a [stand-in](oncekv_types::StandIn) that has yet to store the older values.
    #[n(10)]
    StandingIn,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Body {
    #[n(0)]
    Append {
        #[n(0)]
        after: Position,
        #[n(1)]
        commit: LogIndex,
        #[n(2)]
        entries: Vec<Entry>,
    },
    /// With `rejected`, `index` is the refused append's, and the position is where the logs may agree.
    #[n(1)]
    Appended {
        #[n(0)]
        index: LogIndex,
        #[n(1)]
        rejected: Option<Position>,
    },
    /// `trimmed` is the last entry that the leader can no longer send.
    #[n(2)]
    Heartbeat {
        #[n(0)]
        commit: Position,
        #[n(1)]
        trimmed: Position,
    },
    /// `lacks` is the heartbeat's commit index, if the log doesn't hold that entry. `commit` is the latest that it knows of.
    #[n(3)]
    HeartbeatReply {
        #[n(0)]
        state: FollowerState,
        #[n(1)]
        applied: LogIndex,
        #[n(2)]
        lacks: Option<LogIndex>,
        #[n(3)]
        commit: Position,
    },
    #[n(4)]
    Vote {
        #[n(0)]
        pre: bool,
        #[n(1)]
        handover: bool,
        #[n(2)]
        last: Position,
        #[n(3)]
        commit: Position,
    },
    #[n(5)]
    Voted {
        #[n(0)]
        pre: bool,
        #[n(1)]
        granted: bool,
        #[n(2)]
        commit: Position,
    },
    #[n(6)]
    TakeOver,
    #[n(7)]
    Resign,
    /// From a replica in doubt.
    #[n(8)]
    Inquire {
        #[n(0)]
        round: Unique,
    },
    /// Sent once the log, the term and the asker's incarnation are durable.
    #[n(9)]
    InquireReply {
        #[n(0)]
        round: Unique,
        #[n(1)]
        log: LogState,
    },
    /// The replica that was asked has been dropped.
    #[n(10)]
    Gone,
    /// A message was refused, as the incarnation that sent it has ended.
    #[n(11)]
    Fenced,
    /// From a replica that is below its floor and has no leader. One that can't lead, as it is not whole, answers with
    /// its entries after this one, in an append of [`RELAY_TERM`].
    #[n(12)]
    AskRelay {
        #[n(0)]
        after: Position,
    },
}

/// What a member tells a replica in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct LogState {
    #[n(0)]
    pub last: Position,
    #[n(1)]
    pub commit: Position,
    /// The replicas that would gain or lose their vote by an entry that is in the log, but not applied.
    #[n(2)]
    pub changing: Vec<ReplicaId>,
    /// The asker's incarnation before its present one, if the member remembers that.
    #[n(3)]
    pub asker_was: Incarnation,
    /// The member knows that it has lost entries which it had synced, and it has not made up for them yet.
    #[cbor(n(4), default, skip_if = "is_false")]
    pub has_gap: bool,
}

fn is_false(flag: &bool) -> bool {
    !flag
}

impl Body {
    /// Whether it is part of an inquiry, in which a replica takes part whatever its standing.
    pub fn is_inquiry(&self) -> bool {
        matches!(self, Self::Inquire { .. } | Self::InquireReply { .. })
    }

    /// Whether it must arrive behind the entries sent before it.
    pub fn is_ordered(&self) -> bool {
        matches!(self, Self::Append { .. } | Self::Heartbeat { .. })
    }
}
