//! Messages between the replicas of one range.

use bytes::Bytes;
use oncekv_types::{Descriptor, Position, RangeId, ReplicaId, Unique, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMessage {
    pub range: RangeId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    /// The sender's, on messages that may be the first that the receiver hears of the range.
    pub descriptor: Option<Box<Descriptor>>,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    pub command: Bytes,
    /// A committed put comes without its value if that has since been overwritten.
    pub value: Option<Value>,
    /// The value is left out because the receiver forwarded it, and said that it would keep it.
    pub kept: bool,
}

/// How far a replica can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Its disk may have gone back in time, and it has not yet heard from every other member.
    InDoubt,
    /// It votes, but takes no entries until it has copied the difference.
    CatchingUp,
    /// It takes entries, but some of its values wait for repair.
    Repairing,
    Sound,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Append {
        after: Position,
        commit: u64,
        entries: Vec<Entry>,
    },
    /// With `rejected`, `index` is the refused append's, and the position is where the logs may agree.
    Appended {
        index: u64,
        rejected: Option<Position>,
    },
    /// `trimmed` is the last entry that the leader can no longer send.
    Beat {
        commit: Position,
        trimmed: Position,
    },
    /// `lacks` is the beat's commit index, if the log doesn't hold that entry. `commit` is the latest that it knows of.
    BeatReply {
        standing: Standing,
        applied: u64,
        lacks: Option<u64>,
        commit: Position,
    },
    Vote {
        pre: bool,
        handover: bool,
        last: Position,
        commit: Position,
    },
    Voted {
        pre: bool,
        granted: bool,
        commit: Position,
    },
    TakeOver,
    Resign,
    /// From a replica in doubt.
    Inquire {
        round: Unique,
    },
    /// The sender's term and log, sent once they are durable.
    Testify {
        round: Unique,
        last: Position,
        commit: Position,
    },
    /// The replica that was asked has been dropped.
    Gone,
}

impl Body {
    /// Whether it must arrive behind the entries sent before it.
    pub fn is_ordered(&self) -> bool {
        matches!(self, Self::Append { .. } | Self::Beat { .. })
    }
}
