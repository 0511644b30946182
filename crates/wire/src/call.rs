//! What one node can ask of another. Values are named by key and version, never by place.

use bytes::Bytes;
use oncekv_types::{
    BootId, Descriptor, Error, Fingerprint, Folders, Item, Key, Outcome, PageSize, Position, RangeId, ReplicaId,
    Report, Request, Response, Route, ScanEntry, Span, Unique, Update, Value, Version, Write,
};
use serde::{Deserialize, Serialize};

/// Each variant names its [`Reply`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// `Client`. Served by the callee itself, or refused.
    Client(Request),
    /// `Client`. Proposed at most once, and only by this run of the callee while it leads in `term`.
    /// With `kept`, the caller needs the entry but not its value.
    Write { callee: BootId, range: RangeId, term: u64, version: Version, write: Write, kept: bool },
    /// Always refused, with the routes that the callee knows.
    Locate(Key),
    /// `Sight`: the callee's part in confirming a read.
    Sight(RangeId),
    /// `Values`, each `None` unless it is the key's current version at the callee, and intact.
    Fetch(Vec<(Key, Version)>),
    /// `Part`. Takes a snapshot of as much of the span as its first range holds. With `hold`, the callee leads
    /// that range, and briefly holds back writes to the span.
    OpenPart { part: Unique, span: Span, hold: bool },
    /// `Client(Done)` if no write to the part has committed since its snapshot. Ends the hold.
    ConfirmPart(Unique),
    /// `PartPage`.
    ReadPart { part: Unique, from: Key, folders: Option<Folders>, size: PageSize },
    /// `Client(Done)`.
    KeepParts(Vec<Unique>),
    /// `Client(Done)`.
    CloseParts(Vec<Unique>),
    /// `Source`. The leader takes a snapshot, at `least_index` or later, for a replica to compare itself with.
    OpenSource { range: RangeId, replica: ReplicaId, least_index: u64 },
    /// `Items`.
    ListItems { source: Unique, from: Key },
    /// `Receipts`. The last page closes the source.
    ListReceipts { source: Unique, from: Bytes },
    /// `Client(Done)`. To the leader of a range that its lower neighbour wants to absorb.
    Freeze { range: RangeId, generation: u64 },
    /// `Update`.
    Report(Box<Report>),
    /// `Client(Done)`, once the callee has reported to the caller.
    ReportNow,
    /// `Client(Done)` if the callee holds the span, as of this generation or later, and lacks no value in it. From a
    /// former member, which keeps and lends its own values until then.
    Vouch { span: Span, generation: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Client(Response),
    Sight(Sight),
    Values(Vec<Option<Value>>),
    Part(Span),
    /// `next` is `None` at the part's end.
    PartPage {
        entries: Vec<ScanEntry>,
        next: Option<Key>,
    },
    Source(Unique, Box<RangeState>),
    Items {
        items: Vec<(Key, Item)>,
        next: Option<Key>,
    },
    Receipts {
        receipts: Vec<(Bytes, Receipt)>,
        next: Option<Bytes>,
    },
    Update(Box<Update>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refusal {
    /// Nothing was done, and another node or a later try may do better.
    Elsewhere(Option<Box<Route>>),
    Failed(Error),
}

/// What a replica that may vote knew at some moment after a read began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sight {
    pub replica: ReplicaId,
    pub term: u64,
    pub generation: u64,
    /// From a leader that has committed in its term.
    pub commit: Option<Position>,
}

/// A range's replicated state, apart from its keys and receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeState {
    pub range: Descriptor,
    pub applied: Position,
    pub merge: Merge,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Merge {
    #[default]
    None,
    /// It will absorb this neighbour, unless that changes before it is frozen.
    Absorbing(Descriptor),
    /// It has served nothing since this entry, and never will again.
    Frozen(Position),
}

/// The first committed outcome under an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// `None` for a delete.
    pub body: Option<Fingerprint>,
    pub outcome: Outcome,
    /// The next round of ageing removes it.
    pub aged: bool,
}
