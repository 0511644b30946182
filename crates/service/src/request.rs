//! What a front end can ask of any node, and what it gets back.

use crate::{ClusterStatus, NodeMetrics};
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    ByteRange, Cursor, DeleteSpan, Descriptor, Error, FirstWrite, Format, Item, Key, LogIndex, NameHash, NodeId,
    NodeInfo, Outcome, Page, PageSize, Point, Position, PurgeProgress, Route, Scan, Span, Step, TableCopy, TableReport,
    Tally, Unique, Value, Write,
};
use serde::{Deserialize, Serialize};

/// Each variant names its [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Request {
    /// `Written`.
    #[n(0)]
    Write(#[n(0)] Write),
    /// Format 5. `Batched`. It must have passed its [check](oncekv_types::Batch::check).
    #[n(90)]
    Batch(#[n(0)] Box<oncekv_types::Batch>),
    /// `Found` or `Absent`. From format 5, the key may [select a version](Key::at).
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
    /// Format 7.
    #[n(82)]
    Cut(#[n(0)] oncekv_types::CutRequest),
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
    /// Format 7. `Done`. **May apply entries that never committed.** A node of release 0.7.0 applies its log of a lost range up to
    /// the last write there. It comes before any range is forced.
    #[n(141)]
    ApplyLog {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        range: oncekv_types::RangeId,
    },
    /// For a node that has given its [`ReplicaState::format`], and for any from format 8 on. Each step names its answer.
    #[n(180)]
    Strays {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        step: crate::StrayStep,
    },
    /// `Done` once it is known that no node keeps a large stray with any of these names, or with any name if there are none.
    /// It asks others only after a forced recovery, and from format 8. It is never passed on.
    #[n(181)]
    RuleOutStrays(#[n(0)] Vec<Key>),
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
        // Number 3 is taken: format 4 had a field there.
    },
    /// `Done`. **Can't be undone.** Has the cluster move to this format, which every node's release must have.
    #[n(20)]
    RequireFormat(#[n(0)] Format),
    /// Format 5. `Done`. An operator vouches that this node's disk is current, and that `recover` has not gone on with the
    /// `absent` nodes. So for a short while its replicas don't wait for those that are down. Or `HasMoved`.
    #[n(60)]
    Vouch {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        absent: Vec<NodeId>,
        /// Format 7. Every node that is down has been stopped for as long as `recover` waits.
        #[n(2)]
        #[serde(skip_serializing_if = "Option::is_none")]
        has_waited: Option<bool>,
    },
    /// Format 6. `Done`, once every node that is up has stored that this one is forgotten. The system range must say so already.
    #[n(140)]
    SpreadForget(#[n(0)] NodeId),
    /// `Table`. Replaces this node's copy of the table, which it keeps in memory only. It may judge permits by that copy
    /// until this moment of [`Service::now`]. It is never sent to another node.
    #[n(30)]
    ShareTable(
        #[n(0)] Box<TableCopy>,
        #[cbor(skip)]
        #[serde(skip)]
        oncekv_types::Moment,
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
    /// Format 6. `PurgeStep`. The same. Unless the purge covers the span, it is only for bases that other keys may have had.
    #[n(55)]
    PurgeStep {
        #[n(0)]
        span: Span,
        #[n(1)]
        is_covered: bool,
        /// It also erases the names that deletes and moves have left up to then, and so answers `Step`. Release 0.6.0 ignores it.
        #[n(2)]
        #[serde(default, skip_serializing_if = "Option::is_none")]
        names_up_to: Option<oncekv_types::Stamp>,
        /// It leaves the records of moves from a covered span, since they lead to names that are still to be erased. Release 0.7.0 ignores it.
        #[cbor(n(3), default, skip_if = "is_unset")]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        keeps_moves: bool,
    },
    /// Format 7. `Moves`: the first of those to these targets, from `first` on and with old names before `end`.
    #[n(56)]
    ListMoves {
        #[n(0)]
        first: oncekv_types::MoveName,
        #[n(1)]
        end: Key,
        #[n(2)]
        targets: oncekv_types::MoveTargets,
    },
    /// Format 7. `Step`, with how many of these it has done. It erases their records, and what their old names have left.
    #[n(57)]
    EraseMoves(#[n(0)] Vec<oncekv_types::MoveName>),
    /// Format 5. `Step`. Has the span's first range note that its leaders need this change of the rules.
    #[n(100)]
    NoteRules {
        #[n(0)]
        span: Span,
        #[n(1)]
        serial: u64,
    },
    /// `Done` or `ClocksLeapt`. An admin says that most nodes' clocks are right, so expiry makes up for outages. Before format 6 it is sent to no other node.
    #[n(101)]
    AcceptClocks,
    /// `Done`. The same, but expiry follows their leap too.
    #[n(102)]
    AcceptLeap,
    /// `Purge`. Has the node erase from its files all that was dead when it first got this `purge`.
    #[n(52)]
    Purge {
        #[n(0)]
        node: NodeId,
        #[n(1)]
        purge: u64,
        /// Only the keys that begin with this are meant. Release 0.4.0 takes all.
        #[n(2)]
        prefix: Option<Key>,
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
    CleanBundles(#[n(0)] Vec<oncekv_types::DirtyBundle>),
    /// Format 5. `Unavailable`. A node of release 0.7.0 passes it on for the mirror of 0.6.0.
    #[n(110)]
    GetStored {
        #[n(0)]
        key: Key,
        #[n(1)]
        room_bytes: u32,
        /// Otherwise the item is changed so that it keeps no earlier value.
        #[n(2)]
        has_base: bool,
    },
    /// Format 5. `Step`. For the keys that it passes, no mirror's change takes effect whose ticket was taken before.
    #[n(111)]
    FenceMirrors(#[n(0)] Span),
    /// Format 5. `Bound`. If a range begins at this key, and none of its keys does, it is split at its first.
    #[n(112)]
    TrimRange(#[n(0)] Key),
    /// Format 5. `Done`, at once. For some seconds, placement tries to have the range that begins there absorbed.
    #[n(113)]
    AbsorbRange(#[n(0)] Key),
    /// Format 7. `Installed`. It may be repeated.
    #[n(114)]
    Install(#[n(0)] Box<oncekv_types::Install>),
    /// Format 7. `Step`. The ranges that it passes may lack writes from that time until now.
    #[n(119)]
    NoteBlind {
        #[n(0)]
        span: Span,
        #[n(1)]
        known_unix_ms: u64,
    },
    /// `Copies`, by the leader of the span's first range. Before format 7 there are none, and the asked node says so.
    #[n(142)]
    Copies(#[n(0)] Span),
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
    /// The values that it puts.
    pub fn new_values(&mut self) -> impl Iterator<Item = &mut oncekv_types::Value> {
        use oncekv_types::{Action, Change};
        let (single, operations) = match self {
            Self::Write(Write { change: Change::Put { value, .. }, .. }) => (Some(value), &mut [][..]),
            Self::Write(Write { change: Change::Batch(batch), .. }) | Self::Batch(batch) => {
                (None, &mut batch.operations[..])
            }
            _ => (None, &mut [][..]),
        };
        single.into_iter().chain(operations.iter_mut().filter_map(|operation| match &mut operation.action {
            Action::Put { value, .. } => Some(value),
            _ => None,
        }))
    }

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
            | Self::Install(_)
            | Self::ApplyLog { .. }
            | Self::Strays { .. }
            | Self::ForceRange { .. }
            | Self::AcceptClocks
            | Self::AcceptLeap
            | Self::RequireFormat(_) => true,
            Self::Get { .. }
            | Self::GetWithin { .. }
            | Self::GetStored { .. }
            | Self::FenceMirrors(_)
            | Self::NoteBlind { .. }
            | Self::Copies(_)
            | Self::TrimRange(_)
            | Self::AbsorbRange(_)
            | Self::Scan { .. }
            | Self::ScanChanges { .. }
            | Self::AwaitChange { .. }
            | Self::Cut(_)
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
            | Self::PurgeStep { .. }
            | Self::ListMoves { .. }
            | Self::EraseMoves(_)
            | Self::NoteRules { .. }
            | Self::Purge { .. }
            | Self::Vouch { .. }
            | Self::SpreadForget(_)
            | Self::DirtyBundles(_)
            | Self::RuleOutStrays(_)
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
    #[n(82)]
    #[serde(skip)]
    Cut(#[n(0)] Box<oncekv_types::CutView>),
    /// Things still expire this many seconds late.
    #[n(102)]
    ClocksLeapt(#[n(0)] u64),
    /// Format 7. The node's disk has come from another machine, so it takes only a vouch that `has_waited`.
    #[n(170)]
    HasMoved,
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
    #[n(180)]
    Strays(#[n(0)] crate::Strays),
    #[n(30)]
    Table(#[n(0)] TableReport),
    #[n(50)]
    Step(#[n(0)] Step),
    #[n(51)]
    Purge(#[n(0)] PurgeProgress),
    #[n(52)]
    PurgeStep(#[n(0)] Step, #[n(1)] oncekv_types::VersionsLeft),
    #[n(56)]
    Moves {
        #[n(0)]
        names: Vec<oncekv_types::MoveName>,
        #[n(1)]
        next: oncekv_types::MoveName,
        /// The range has keys of the targets' spans, and values may have come there from other keys.
        #[n(2)]
        has_taken_values: bool,
        /// A move from the range may lack its record, and have left names up to then.
        #[n(3)]
        unrecorded_up_to: Option<oncekv_types::Stamp>,
        /// Some of the values that it has taken may have come from a mirror or a restore. Release 0.7.0 doesn't say.
        #[cbor(n(4), default, skip_if = "is_unset")]
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_installed_values: bool,
    },
    #[n(70)]
    DirtyBundles(#[n(0)] oncekv_types::DirtyBundles),
    #[n(60)]
    Receipt(#[n(0)] FirstWrite),
    #[n(90)]
    Batched(#[n(0)] oncekv_types::BatchOutcome),
    #[n(110)]
    Bound(#[n(0)] oncekv_types::Bound),
    #[n(114)]
    Installed(#[n(0)] oncekv_types::Installed),
    #[n(142)]
    Copies(#[n(0)] KnownCopies),
}

/// Format 7. What a leader's rules say of copies. They have every change that its range has noted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct KnownCopies {
    /// The rules are no older than this.
    #[n(0)]
    pub serial: u64,
    #[n(1)]
    pub prefixes: Vec<String>,
    /// Each promotion raises it.
    #[n(2)]
    pub serial_offset: u64,
    /// Where the range ends.
    #[n(3)]
    pub next: Key,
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
    /// Format 5. No copy was left of one of its kept versions.
    #[n(9)]
    #[serde(rename = "lost_version")]
    LostVersion,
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
    /// Format 7. Set while its node has values on a drive that is not up.
    #[n(7)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worst_drive: Option<oncekv_types::DriveState>,
    /// Format 7. Release 0.7.0 sets it if those entries may bear on a moved value that its node retains, or is about to.
    #[n(8)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub must_apply_log: Option<bool>,
    /// The one that is active on its node. Release 0.7.0 doesn't say.
    #[n(9)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<Format>,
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
    fn now(&self) -> oncekv_types::Moment {
        oncekv_types::Moment::default()
    }

    /// For a client's request. A write that still waits is refused once its caller has departed, or has dropped the call
    /// after naming a departure. One that has begun goes on.
    fn call_for(
        &self,
        _: oncekv_types::Arrival,
        _: Option<oncekv_types::Departure>,
        request: Request,
    ) -> std::pin::Pin<Box<dyn Future<Output = Answer> + Send>> {
        self.call(request)
    }
}

/// In a variant, the derived code passes a field by a second reference.
fn is_unset(flag: &bool) -> bool {
    !flag
}
