//! What a front end can ask of any node, and what it gets back.

use crate::{
    Attributes, ClusterStatus, Cursor, Descriptor, Item, Key, NodeId, NodeInfo, NodeMetrics, Page, PageSize, Position,
    Route, Scan, Span, Tally, Unique, Value, Version,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put { value: Value, attributes: Attributes },
    Delete,
}

/// What must be true of the key, in commit order, for a write to take effect. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub if_match: Option<Versions>,
    pub if_none_match: Option<Versions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versions {
    Any,
    OneOf(Vec<Version>),
}

impl Versions {
    /// An absent key matches nothing.
    pub fn matches(&self, current: Option<Version>) -> bool {
        current.is_some_and(|current| match self {
            Self::Any => true,
            Self::OneOf(versions) => versions.contains(&current),
        })
    }
}

impl Condition {
    pub fn absent() -> Self {
        Self { if_match: None, if_none_match: Some(Versions::Any) }
    }

    pub fn version(version: Version) -> Self {
        Self { if_match: Some(Versions::OneOf(vec![version])), if_none_match: None }
    }

    pub fn holds(&self, current: Option<Version>) -> bool {
        self.if_match.as_ref().is_none_or(|wanted| wanted.matches(current))
            && self.if_none_match.as_ref().is_none_or(|unwanted| !unwanted.matches(current))
    }
}

pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub key: Key,
    pub change: Change,
    pub condition: Condition,
    /// For five minutes or more, another write to this key with the same text gets this one's outcome.
    pub idempotency_key: Option<String>,
}

/// How a committed write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Stored {
        version: Version,
        modified_unix_ms: u64,
    },
    Deleted,
    ConditionFailed {
        current: Option<Version>,
    },
    /// The idempotency key was first used with another body. Nothing changed.
    IdempotencyMismatch,
}

/// Each variant names its [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `Written`.
    Write(Write),
    /// `Found` or `Absent`.
    Get { key: Key, value: bool },
    /// `Page`. A scan with more pages stays open until it is closed, or unused for a minute.
    Scan { scan: Scan, page: PageSize },
    /// `Page`.
    NextPage { cursor: Cursor, page: PageSize },
    /// `Done`.
    CloseScan(Cursor),
    /// `Status`, from a fresh round of reports. Without placement, it is what this node knows.
    Status,
    /// `Routes`: those that this node knows within the span, and every node that it knows.
    Routes(Span),
    /// `Metrics` of this node.
    Metrics,
    /// `CheckStarted`. Has each replica of the range that holds `span.start` read its part of the span.
    StartCheck(Span),
    /// `Check`: how far one replica is with that.
    PollCheck { node: NodeId, check: Unique },
    /// `Replicas`: those on one node.
    Replicas { node: NodeId },
    /// `Done`. **May lose data.** Makes the node's replica of the range its only voter, or an empty range if the
    /// node has no copy. The new descriptor is later than `range`.
    ForceRange { node: NodeId, range: Descriptor },
    /// As `Get`, with the value only if it fits. So the caller can set memory aside before it is read.
    GetWithin { key: Key, room_bytes: u32 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Written(Outcome),
    Found { item: Item, value: Option<Value> },
    Absent,
    Page(Page),
    Status(Box<ClusterStatus>),
    Routes { routes: Vec<Route>, nodes: Vec<NodeInfo> },
    Metrics(Box<NodeMetrics>),
    CheckStarted { check: Unique, range: Descriptor },
    Check(CheckProgress),
    Replicas(Vec<ReplicaState>),
}

/// One replica's reading of a span at one log index. Replicas agree if they finish with equal digests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckProgress {
    pub finished: bool,
    pub read: Tally,
    pub digest: u64,
    /// Values that this replica could not read. Their repair has been started.
    pub damaged: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub range: Descriptor,
    /// The end of its log.
    pub last: Position,
    /// False if it holds no consistent copy of the range.
    pub whole: bool,
    pub tally: Tally,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// Not applied.
    #[error("the store is overloaded; nothing changed, so try again shortly")]
    Overloaded,
    /// Not applied.
    #[error("no majority of the key's replicas can be reached; nothing changed, so try again")]
    Unavailable,
    /// Possibly applied, now or later.
    #[error("the write may or may not have been applied; try again with the same idempotency key")]
    OutcomeUnknown,
    /// Not applied.
    #[error("the store is out of space; nothing changed, and reads and deletes still work")]
    NoSpace,
    #[error("the scan's point in time is gone; start the scan again")]
    ScanGone,
    #[error("no replica that can be reached has an intact copy of the value")]
    Unreadable,
}

pub type Answer = Result<Response, Error>;

/// A node as its front ends see it. Every call is answered within nine seconds.
pub trait Service: Send + Sync + 'static {
    fn call(&self, request: Request) -> std::pin::Pin<Box<dyn Future<Output = Answer> + Send>>;
}
