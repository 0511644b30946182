//! What a front end can ask of any node, and what it gets back.

use crate::{
    Attributes, ClusterStatus, Cursor, DeleteSpan, Descriptor, Error, Format, Item, Key, NameHash, NodeId, NodeInfo,
    NodeMetrics, Page, PageSize, Permit, Position, PurgeProgress, Route, Scan, Span, Step, TableCopy, TableReport,
    Tally, Unique, Value, Version,
};
use crate::{Condition, FirstWrite, LogIndex, Misfit, Point, ReceiptOptions};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Change {
    #[n(0)]
    Put {
        #[n(0)]
        value: Value,
        #[n(1)]
        attributes: Attributes,
        /// For a value that is being restored. Any other gets the leader's time.
        #[n(2)]
        modified_unix_ms: Option<crate::GivenDate>,
        #[n(3)]
        guard: Option<Box<Guard>>,
    },
    #[n(1)]
    Delete,
    #[n(2)]
    Patch(#[n(0)] crate::Patch),
    /// Format 5. It only leaves a receipt, and so settles a call that was refused before it came to write.
    #[n(3)]
    Nothing,
    /// Format 5. How nodes pass on a [`Request::Batch`]. Front ends leave it alone.
    #[n(4)]
    Batch(#[n(0)] Box<crate::Batch>),
}

impl Change {
    /// The bytes that its client sent.
    pub fn body(&self) -> Option<&Value> {
        match self {
            Self::Put { value, .. } => Some(value),
            Self::Patch(patch) => Some(&patch.edits),
            Self::Delete | Self::Nothing | Self::Batch(_) => None,
        }
    }

    /// Of its body, or of all of a batch's.
    pub fn body_bytes(&self) -> Option<u64> {
        if let Self::Batch(batch) = self { Some(batch.body_bytes()) } else { self.body().map(Value::size_bytes) }
    }

    /// Tells apart bodies that have one fingerprint, as all records of one size do that end with their own CRC.
    pub fn digest(&self) -> Option<u64> {
        match self {
            Self::Put { guard: Some(guard), .. } => guard.digest,
            Self::Batch(batch) => Some(batch.digest),
            _ => self.body().map(|body| crate::hash_bytes(0, body.bytes())),
        }
    }

    /// What a receipt keeps of its body. A patch's differs from that of a put of the same bytes.
    pub fn fingerprint(&self) -> Option<crate::Fingerprint> {
        if let Self::Batch(_) = self {
            return Some(crate::BATCH_BODY);
        }
        let sent = self.body()?.fingerprint();
        Some(if let Self::Patch(_) = self { crate::Fingerprint { checksum: !sent.checksum, ..sent } } else { sent })
    }
}

/// Has a put refused unless another key holds this value. Once that has changed, and the put's own key has then had a
/// [`Request::Flush`], the put has either taken effect or never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Guard {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub fingerprint: crate::Fingerprint,
    /// The put's [`Change::digest`], since its value is only a manifest of the bytes that its client sent.
    #[n(2)]
    pub digest: Option<u64>,
}

pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Write {
    #[n(0)]
    pub key: Key,
    #[n(1)]
    pub change: Change,
    #[n(2)]
    pub condition: Condition,
    /// For five minutes or more, another write to this key with the same text gets this one's outcome.
    #[n(3)]
    pub idempotency_key: Option<String>,
    /// The leader refuses the write if its own copy of the table voids this, or if it has no copy.
    #[n(4)]
    pub permit: Option<Permit>,
    #[n(5)]
    pub options: Option<Box<ReceiptOptions>>,
    /// With this, a plain put or delete need leave no receipt. Release 0.4.0 ignores it, and leaves one.
    #[n(6)]
    pub brief: Option<crate::Brief>,
}

impl Write {
    /// With no idempotency key.
    pub fn new(key: Key, change: Change, condition: Condition) -> Self {
        Self { key, change, condition, idempotency_key: None, permit: None, options: None, brief: None }
    }

    /// The oldest format that has all of it.
    pub fn format(&self) -> Format {
        let is_new = self.options.is_some()
            || matches!(self.change, Change::Nothing | Change::Batch(_))
            || self.condition.is_of_format_5();
        if is_new { Format::FIFTH } else { Format::FOURTH }
    }
}

/// How a committed write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Outcome {
    #[n(0)]
    Stored {
        #[n(0)]
        version: Version,
        #[n(1)]
        modified_unix_ms: u64,
    },
    #[n(1)]
    Deleted,
    #[n(2)]
    ConditionFailed {
        #[n(0)]
        current: Option<Version>,
    },
    /// The idempotency key was first used for another body or request. Nothing changed.
    #[n(3)]
    IdempotencyMismatch,
    /// Only for a patch. Nothing changed.
    #[n(4)]
    Misfit(#[n(0)] Misfit),
    /// Only for [`Change::Nothing`].
    #[n(5)]
    Unchanged,
    /// Only for [`Change::Batch`].
    #[n(6)]
    Batch(#[n(0)] crate::BatchOutcome),
}

impl Outcome {
    pub fn took_effect(&self) -> bool {
        matches!(self, Self::Stored { .. } | Self::Deleted | Self::Batch(crate::BatchOutcome::Applied(_)))
    }
}

/// Some bytes of a value whose size is not known yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct ByteRange {
    /// `None` for the value's last bytes.
    #[n(0)]
    pub start: Option<u64>,
    #[n(1)]
    pub len_bytes: u64,
}

impl ByteRange {
    /// From `first` to `last`, both included, or with no `last`, to the value's end.
    pub fn between(first: u64, last: Option<u64>) -> Self {
        Self {
            start: Some(first),
            len_bytes: last.map_or(u64::MAX, |last| last.saturating_add(1)).saturating_sub(first),
        }
    }

    /// Those of them that a value of this size has.
    pub fn within(self, size_bytes: u64) -> std::ops::Range<u64> {
        let start = self.start.unwrap_or(size_bytes.saturating_sub(self.len_bytes)).min(size_bytes);
        start..size_bytes.min(start.saturating_add(self.len_bytes))
    }
}

/// Each variant names its [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Request {
    /// `Written`.
    #[n(0)]
    Write(#[n(0)] Write),
    /// Format 5. `Batched`. It must have passed its [check](crate::Batch::check).
    #[n(90)]
    Batch(#[n(0)] Box<crate::Batch>),
    /// `Found` or `Absent`.
    #[n(1)]
    Get {
        #[n(0)]
        key: Key,
        #[n(1)]
        value: bool,
    },
    /// `Page`. A scan with more pages stays open until it is closed, or unused for a minute.
    #[n(2)]
    Scan {
        #[n(0)]
        scan: Scan,
        #[n(1)]
        page: PageSize,
    },
    /// As `Scan`. From format 5, its last page has a point. With `since`, it gives only the keys that have changed.
    #[n(80)]
    ScanChanges {
        #[n(0)]
        scan: Scan,
        /// From a scan of the same span.
        #[n(1)]
        since: Option<Point>,
        #[n(2)]
        page: PageSize,
    },
    /// Format 5. `Changed` as soon as a scan since the point is likely to give something, or else `Done` after a few seconds.
    /// Neither proves anything. It is never sent to another node.
    #[n(81)]
    AwaitChange {
        #[n(0)]
        span: Span,
        #[n(1)]
        since: Point,
    },
    /// `Page`.
    #[n(3)]
    NextPage {
        #[n(0)]
        cursor: Cursor,
        #[n(1)]
        page: PageSize,
    },
    /// `Done`.
    #[n(4)]
    CloseScan(#[n(0)] Cursor),
    /// `Page`, with no values and no cursor: the scan's first entries, as many as asked for unless the span has fewer.
    #[n(40)]
    List {
        #[n(0)]
        scan: Scan,
        #[n(1)]
        entries: u32,
        /// If the entries would take more memory, fewer may be given, and then a cursor that is no longer open.
        #[n(2)]
        room_bytes: Option<u32>,
    },
    /// `Status`, from a fresh round of reports. Without placement, it is what this node knows.
    #[n(5)]
    Status,
    /// `Routes`: those that this node knows within the span, and every node that it knows.
    #[n(6)]
    Routes(#[n(0)] Span),
    /// `Metrics` of this node.
    #[n(7)]
    Metrics,
    /// `CheckStarted`. Has each replica of the range that holds `span.start` read its part of the span.
    #[n(8)]
    StartCheck(#[n(0)] Span),
    /// `Check`: how far one replica is with that.
    #[n(9)]
    PollCheck {
        #[n(0)]
        node: NodeId,
        /// The default names no check, and asks only about the node's files. Nodes before 0.4.0 answer `ScanGone`.
        #[n(1)]
        check: Unique,
        /// The first of a series of checks. A node checks its files once for the series, or else for each check.
        #[n(2)]
        series: Option<Unique>,
    },
    /// `Replicas`: those on one node.
    #[n(10)]
    Replicas {
        #[n(0)]
        node: NodeId,
    },
    /// `Done` or `Setbacks`. **May lose data.** Makes the node's replica of the range its only voter, or an empty range if the
    /// node has no copy. The new descriptor is later than `range`.
    #[n(11)]
    ForceRange {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        range: Descriptor,
        /// The nodes on which the operator counts. It is refused unless all of them answer, and done once each has a
        /// durable note of it. With none, the members that are up stand in.
        #[n(2)]
        survivors: Option<Vec<NodeId>>,
    },
    /// As `Get`, with the value only if it fits. So the caller can set memory aside before it is read.
    #[n(12)]
    GetWithin {
        #[n(0)]
        key: Key,
        #[n(1)]
        room_bytes: u32,
        /// A node may then give just these bytes. It has, if the value that it gives is shorter than the item's.
        #[n(2)]
        range: Option<ByteRange>,
        /// How nodes pass on a [`Request::Receipt`] in format 4. Front ends leave it out.
        #[n(3)]
        receipt: Option<String>,
    },
    /// `Done`. **Can't be undone.** Has the cluster move to this format, which every node's release must have.
    #[n(20)]
    RequireFormat(#[n(0)] Format),
    /// Format 5. `Done`. An operator vouches that this node's disk is current, and that `recover` has not gone on with the
    /// `absent` nodes. So for a short while its replicas don't wait for those that are down.
    #[n(60)]
    Vouch {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        absent: Vec<NodeId>,
    },
    /// `Table`. Replaces this node's copy of the table, which it keeps in memory only. It may judge permits by that copy
    /// until this moment of [`Service::now`]. It is never sent to another node.
    #[n(30)]
    ShareTable(
        #[n(0)] Box<TableCopy>,
        #[cbor(skip)]
        #[serde(skip)]
        crate::Moment,
    ),
    /// `Table`, or `Absent` if that node has no copy. `own` is the serial of the asker's.
    #[n(31)]
    Table {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        table: NameHash,
        #[n(2)]
        own: Option<u64>,
    },
    /// `Step`.
    #[n(50)]
    DeleteSpan(#[n(0)] DeleteSpan),
    /// `Step`. Stores the span's first deltas again, whole, so that they need no earlier value. Clients see no change.
    #[n(51)]
    DropBases(#[n(0)] Span),
    /// `Purge`. Has the node erase from its files all that was dead when it first got this `purge`.
    #[n(52)]
    Purge {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        purge: u64,
    },
    /// `Done`, once every write to the key that its leader had proposed is decided, and no [`Guard`] that was read
    /// earlier still counts.
    #[n(53)]
    Flush(#[n(0)] Key),
    /// `DirtyBundles`, from where the last page ended. It is never sent to another node.
    #[n(70)]
    DirtyBundles(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// `Done`, at once. Tries to erase these flags, unless they have been renewed. It is never sent to another node.
    #[n(71)]
    CleanBundles(#[n(0)] Vec<crate::DirtyBundle>),
    /// `Receipt`, as of now, or `Done` if there is none.
    #[n(54)]
    Receipt {
        #[n(0)]
        key: Key,
        #[n(1)]
        idempotency_key: String,
    },
}

impl Request {
    /// A check of no keys. `CheckStarted` then says that all is decided that the key's range had proposed before the call.
    pub fn barrier(key: Key) -> Self {
        Self::StartCheck(Span { start: key.clone(), end: key })
    }

    /// Whether a client could see a difference afterwards.
    pub fn may_change(&self) -> bool {
        match self {
            Self::Write(_)
            | Self::Batch(_)
            | Self::DeleteSpan(_)
            | Self::ForceRange { .. }
            | Self::RequireFormat(_) => true,
            Self::Get { .. }
            | Self::GetWithin { .. }
            | Self::Scan { .. }
            | Self::ScanChanges { .. }
            | Self::AwaitChange { .. }
            | Self::List { .. }
            | Self::NextPage { .. }
            | Self::CloseScan(_)
            | Self::Status
            | Self::Routes(_)
            | Self::Metrics
            | Self::StartCheck(_)
            | Self::PollCheck { .. }
            | Self::Replicas { .. }
            | Self::ShareTable(..)
            | Self::Table { .. }
            | Self::DropBases(_)
            | Self::Purge { .. }
            | Self::Vouch { .. }
            | Self::DirtyBundles(_)
            | Self::CleanBundles(_)
            | Self::Receipt { .. }
            | Self::Flush(_) => false,
        }
    }

    /// What its client is told if it was passed on, and no answer came.
    pub fn if_unanswered(&self) -> Error {
        if self.may_change() { Error::OutcomeUnknown } else { Error::Unavailable }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Response {
    #[n(0)]
    Done,
    #[n(1)]
    Written(#[n(0)] Outcome),
    #[n(2)]
    Found {
        #[n(0)]
        item: Item,
        #[n(1)]
        value: Option<Value>,
    },
    #[n(3)]
    Absent,
    #[n(4)]
    Page(#[n(0)] Page),
    #[n(80)]
    Changed,
    #[n(5)]
    Status(#[n(0)] Box<ClusterStatus>),
    #[n(6)]
    Routes {
        #[n(0)]
        routes: Vec<Route>,
        #[n(1)]
        nodes: Vec<NodeInfo>,
    },
    #[n(7)]
    Metrics(#[n(0)] Box<NodeMetrics>),
    #[n(8)]
    CheckStarted {
        #[n(0)]
        check: Unique,
        #[n(1)]
        range: Descriptor,
    },
    #[n(9)]
    Check(#[n(0)] CheckProgress),
    #[n(10)]
    Replicas(#[n(0)] Vec<ReplicaState>),
    /// Only for a request that names its survivors.
    #[n(11)]
    Setbacks(#[n(0)] Setbacks),
    #[n(30)]
    Table(#[n(0)] TableReport),
    #[n(50)]
    Step(#[n(0)] Step),
    #[n(51)]
    Purge(#[n(0)] PurgeProgress),
    #[n(70)]
    DirtyBundles(#[n(0)] crate::DirtyBundles),
    #[n(60)]
    Receipt(#[n(0)] FirstWrite),
    #[n(90)]
    Batched(#[n(0)] crate::BatchOutcome),
}

/// What a forced recovery knows that it has done to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Setback {
    /// No copy of its value was left.
    #[n(0)]
    Removed,
    /// A later write of it is known, and could not be kept.
    #[n(1)]
    Older,
    /// Its copies differed, and had only their times of day to order them.
    #[n(2)]
    Guessed,
    /// Format 5. It is in a batch that was under way, and that may now be applied to only some of its keys.
    #[n(3)]
    Torn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Setbacks {
    /// The first of them.
    #[n(0)]
    pub keys: Vec<(Key, Setback)>,
    /// How many more the node's log names.
    #[n(1)]
    pub more: u64,
}

/// One replica's reading of a span at one log index. Replicas agree if they finish with equal digests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct CheckProgress {
    #[n(0)]
    pub finished: bool,
    #[n(1)]
    pub read: Tally,
    #[n(2)]
    pub digest: u64,
    /// Values that this replica could not read. Their repair has been started.
    #[n(3)]
    pub damaged: u64,
    /// Set while the node checks the files that a restart needs, and rises as that gets on.
    #[n(4)]
    pub file_steps: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct ReplicaState {
    #[n(0)]
    pub range: Descriptor,
    /// The end of its log.
    #[n(1)]
    pub last: Position,
    /// False if it holds no consistent copy of the range.
    #[n(2)]
    pub whole: bool,
    #[n(3)]
    pub tally: Tally,
    /// The index of the last entry that it has applied.
    #[n(4)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied: Option<LogIndex>,
    /// Set if its node's folder was written off, and has not been accepted since.
    #[n(5)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub was_written_off: Option<bool>,
    /// What the entries after `applied` may write or delete. Release 0.4.0 doesn't say.
    #[n(6)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unapplied: Option<Vec<Span>>,
}

pub type Answer = Result<Response, Error>;

/// A node as its front ends see it. Every call is answered within nine seconds.
pub trait Service: Send + Sync + 'static {
    fn call(&self, request: Request) -> std::pin::Pin<Box<dyn Future<Output = Answer> + Send>>;

    /// Drawn at random when the cluster was founded. A real node knows it before it answers any call.
    fn cluster_id(&self) -> Option<u128> {
        None
    }

    /// The node's own clock.
    fn now(&self) -> crate::Moment {
        crate::Moment::default()
    }

    /// For a client's request. A write that still waits is refused once its caller has departed, or has dropped the call
    /// after naming a departure. One that has begun goes on.
    fn call_for(
        &self,
        _: crate::Arrival,
        _: Option<crate::Departure>,
        request: Request,
    ) -> std::pin::Pin<Box<dyn Future<Output = Answer> + Send>> {
        self.call(request)
    }
}
