//! What one node can ask of another. Values are named by key and version, never by place.

use crate::{RawRow, RowKind, rows::named_rows};
use bytes::Bytes;
use minicbor::{CborLen, Decode, Encode};
use oncekv_service::{Report, Request, Response, Update};
use oncekv_types::{
    AsOf, BootId, Descriptor, Error, Fingerprint, Folders, Generation, Item, Key, Outcome, PageSize, Position, RangeId,
    ReplicaId, Route, ScanEntry, Span, Step, Tally, Unique, Value, Version, Write,
};
use oncekv_types::{Form, LogIndex, RangeStamps, Stamp, Stamps, Term, format};
use std::collections::BTreeMap;

/// Each variant names its [`Reply`].
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Op {
    /// `Client`. Served by the callee itself, or refused.
    #[n(0)]
    Client(#[n(0)] Request),
    /// `Client`. Proposed at most once, and only by this run of the callee while it leads in `term`.
    /// With `kept`, the caller needs the entry but not its value.
    #[n(1)]
    Write {
        #[n(0)]
        callee: BootId,
        #[n(1)]
        range: RangeId,
        #[n(2)]
        term: Term,
        #[n(3)]
        version: Version,
        #[n(4)]
        write: Write,
        #[n(5)]
        kept: bool,
        /// Since the client's request arrived.
        #[n(6)]
        waited_ms: u32,
        /// It is not proposed later.
        #[n(7)]
        expiry: Option<oncekv_types::ClusterTime>,
        /// How much longer its caller will wait. Format 5.
        #[n(8)]
        patience_ms: Option<u32>,
        /// Format 5.
        #[n(9)]
        is_bulk: Option<bool>,
        /// Format 5. The write's put has a blob in place of its value.
        #[cbor(n(10), decode_with = "format::strict")]
        encoding: Option<Box<Encoding>>,
    },
    /// Format 5. `Encoded`, or [`Refusal::NeedsValue`]. Asks a follower for the stored form of a put's value.
    #[n(120)]
    Encode {
        #[n(0)]
        key: Key,
        #[n(1)]
        version: Version,
        #[n(2)]
        value: Value,
    },
    /// Format 7. `Done` once the callee has the blob on its disk, and keeps it for an entry that is about to be proposed.
    #[n(158)]
    WriteAhead {
        #[n(0)]
        version: Version,
        #[n(1)]
        blob: Value,
        #[n(2)]
        sent: oncekv_types::ClusterTime,
    },
    /// Always refused, with the routes that the callee knows.
    #[n(2)]
    Locate(#[n(0)] Key),
    /// `ReadState`: the callee's part in confirming a read.
    #[n(3)]
    ReadState(#[n(0)] RangeId),
    /// `Values`, each `None` unless it is the key's current version at the callee, and intact. Or `ValuesAtHand`.
    #[n(4)]
    Fetch(#[n(0)] Vec<(Key, Version)>),
    /// Format 7. The same, but it gives none if more reads than this wait for a drive that has one of them.
    #[n(210)]
    FetchUnlessBusy(#[n(0)] Vec<(Key, Version)>, #[n(1)] u32),
    /// Format 8. `Client(Done)`, if the callee has just read these blobs of the key from its disk, and found them intact.
    #[n(220)]
    CheckBases(#[n(0)] Key, #[n(1)] Vec<Version>),
    /// `Part`. Takes a snapshot of all that the callee leads within the span, and puts off those ranges' commits.
    #[n(5)]
    OpenPart {
        #[n(0)]
        span: Span,
        /// When the hold lapses, if nothing has ended it.
        #[n(1)]
        hold_us: u64,
    },
    /// `Confirmed`, if none of the part's ranges has committed anything since its snapshot. Ends the hold. From format 5 on,
    /// the part then shows these of its batches as applied.
    #[n(6)]
    ConfirmPart(#[n(0)] Unique, #[n(1)] Option<Vec<oncekv_types::BatchId>>),
    /// `PartPage`.
    #[n(7)]
    ReadPart {
        #[n(0)]
        part: Unique,
        #[n(1)]
        span: Span,
        #[n(2)]
        folders: Option<Folders>,
        #[n(3)]
        size: PageSize,
        /// The client has had nothing yet, so this page can be refused at no cost to it.
        #[n(4)]
        is_first: bool,
        /// Format 5. The span's parts. It asks only for the keys that have changed with a greater stamp.
        #[n(5)]
        since: Option<Vec<(Span, Stamp)>>,
        /// Format 5. As [`oncekv_types::Scan::versions`].
        #[n(6)]
        versions: Option<bool>,
        /// Format 7. As [`oncekv_types::Scan::keys`].
        #[n(7)]
        keys: Option<Span>,
    },
    /// `Client(Done)`, once each range that the callee leads within the span has this stamp, or has just logged an entry.
    /// Format 5.
    #[n(80)]
    RaiseStamps {
        #[n(0)]
        span: Span,
        #[n(1)]
        least: Stamp,
    },
    /// `Client`, as for [`Request::AwaitChange`]. Refused unless, or once no longer, the callee leads all of `led`. Format 5.
    #[n(81)]
    AwaitChange {
        #[n(0)]
        wait: Unique,
        #[n(1)]
        span: Span,
        /// Parts of the span, each within one range, with the stamp after which a change counts.
        #[n(2)]
        led: Vec<(Span, Stamp)>,
    },
    /// `Client(Done)`. The caller of that `AwaitChange` needs no answer any more. Format 5.
    #[n(82)]
    EndWait(#[n(0)] Unique),
    /// `Client(Done)`.
    #[n(8)]
    KeepPart(#[n(0)] Unique),
    /// `Client(Done)`.
    #[n(9)]
    ClosePart(#[n(0)] Unique),
    /// `Spans`: what `OpenPart` would cover now.
    #[n(40)]
    Leads(#[n(0)] Span),
    /// `ReadStates`, for those of the ranges that the callee can speak for.
    #[n(41)]
    ReadStates(#[n(0)] Vec<RangeId>),
    /// `Source`. The leader takes a snapshot, at `least_index` or later, for a replica to compare itself with.
    #[n(10)]
    OpenSource {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        replica: ReplicaId,
        #[n(2)]
        least_index: LogIndex,
        #[n(3)]
        since: Option<Basis>,
    },
    /// `Items`, or `Changes` if the source lists only those.
    #[n(11)]
    ListItems {
        #[n(0)]
        source: Unique,
        #[n(1)]
        from: Key,
        /// Asks for `Items` in any case, up to here.
        #[n(2)]
        end: Option<Key>,
        /// Format 5. Those may then be only the ones with a greater stamp.
        #[n(3)]
        after: Option<Stamp>,
    },
    /// `Rows`. The last page of receipts closes the source.
    #[n(12)]
    ListRows {
        #[n(0)]
        source: Unique,
        #[cbor(n(1), with = "format::bytes")]
        from: Bytes,
        /// Asks for only those that were made after `since`, as the source's [`Outline`] has offered.
        #[n(2)]
        new_only: Option<bool>,
        /// Receipts, unless it says.
        #[cbor(n(3), decode_with = "format::strict")]
        kind: Option<RowKind>,
    },
    /// `Client(Done)`. To the leader of a range that its lower neighbour wants to absorb.
    #[n(13)]
    Freeze {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
    },
    /// `Update`.
    #[n(14)]
    Report(#[n(0)] Box<Report>),
    /// `Client(Done)`, once the callee has reported to the caller.
    #[n(15)]
    ReportNow,
    /// `Client(Done)` if the callee holds the span, as of this generation or later, and lacks no value in it. From a
    /// former member, which keeps and lends its own values until then. `Lacking` if it lacks only values of other spans.
    #[n(16)]
    ConfirmValues {
        #[n(0)]
        span: Span,
        #[n(1)]
        generation: Generation,
    },
    /// Format 5. `Client(Done)`, once a checkpoint has the blobs of these items, which one committed entry has staged.
    #[n(96)]
    Secure(#[n(0)] Vec<(Key, Version)>),
    /// `Routes`: those that the callee knows for these keys, where they are later than the given generations.
    #[n(17)]
    LaterRoutes(#[n(0)] Vec<(Key, Generation)>),
    /// `Report`, of all that the callee leads. For a status while placement can't be reached.
    #[n(18)]
    Describe,
    /// `Items`: the first that the callee has in the span, with their values intact. They may be out of date.
    #[n(19)]
    ListRemains(#[n(0)] Span),
    /// `Unapplied`: the first of the callee's entries that follow both this index and what it has applied. Format 5.
    #[n(21)]
    ListUnapplied {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        after: LogIndex,
    },
    /// `Contacts`. Format 6. It may have a node's question about its disk, for when no ping gets through.
    #[n(140)]
    Contacts(#[n(0)] Option<(oncekv_types::NodeId, crate::Progress)>),
    /// `Incarnations`, of those of these ranges that the callee has a replica of. Format 7.
    #[n(170)]
    Incarnations(#[n(0)] Vec<RangeId>),
    /// `Serial`: of the last change of the rules that the callee has heard of, among those below this serial. Format 6.
    #[n(23)]
    LastRulesChange(#[n(0)] u64),
    /// `Rows`: each is a key of the span whose value the callee has kept, after its index lost the row. Format 6.
    #[n(22)]
    ListUnlisted {
        #[n(0)]
        span: Span,
        #[cbor(n(1), with = "format::bytes")]
        from: Bytes,
    },
    /// `Rows`: the callee's in the span, whether or not its replica is whole.
    #[n(20)]
    ListRemainingRows {
        #[n(0)]
        span: Span,
        #[cbor(n(1), with = "format::bytes")]
        from: Bytes,
        /// Receipts, unless it says.
        #[cbor(n(2), decode_with = "format::strict")]
        kind: Option<RowKind>,
    },
    /// `Verdict`. Format 5.
    #[n(70)]
    Fate(#[n(0)] Sought),
    /// `Verdict`. Format 6. For the leader, of an attempt with this expiry that a peer was to pass on. It is void unless it has arrived.
    #[n(73)]
    Bar(#[n(0)] Sought, #[n(1)] oncekv_types::ClusterTime),
    /// `Client(Done)`, once the callee has stored that these folders may never come back. Needs format 5.
    #[n(60)]
    StoreForgotten(#[n(0)] oncekv_types::ForgottenFolders),
    /// Not answered. The caller of this `Write` has left, so it should be refused unless it has begun. Format 5.
    #[n(71)]
    Withdraw(#[n(0)] Version),
    /// Not answered. The caller is [backlogged](crate::Vitals::backlogged), as its next pong will say. Format 5.
    #[n(72)]
    Backlogged,
    /// `Prepared` or `Conflict`. Proposed at most once, and only by this run of the callee. Format 5.
    #[n(90)]
    Prepare {
        #[n(0)]
        callee: BootId,
        #[n(1)]
        prepare: Box<crate::Prepare>,
    },
    /// `Ruling`, from the leader of the batch's home. Format 5.
    #[n(91)]
    Ruling {
        #[n(0)]
        holder: crate::Holder,
        /// If so, the answer is `Open` only while the batch is still being run.
        #[n(1)]
        is_final: bool,
    },
    /// `Client(Step)`, once the key's range has no intents of the batch, which must have ended so. Format 5.
    #[n(92)]
    Resolve {
        #[n(0)]
        batch: oncekv_types::BatchId,
        #[n(1)]
        is_committed: bool,
        #[n(2)]
        key: Key,
        /// Format 8. It goes into the entries.
        #[n(3)]
        had_by: Option<oncekv_types::Stamp>,
    },
    /// `Keys`, of the callee's open batches that may have a decision or intents in the span. Format 5.
    #[n(93)]
    OpenBatches(#[n(0)] Span),
    /// `Whereabouts`, from a replica that may answer for the key. Format 7.
    #[n(97)]
    Whereabouts(#[n(0)] oncekv_types::Destination),
    /// `Moves`: the callee's records of those into the span, from `first` on, whatever their ranges. Format 7.
    #[n(98)]
    MovesInto {
        #[n(0)]
        span: Span,
        #[n(1)]
        first: oncekv_types::MoveName,
    },
    /// `Stopped`, once the callee's replica takes no more part, even after a restart. The caller is about to force the range. Format 8.
    #[n(180)]
    StopReplica(#[n(0)] RangeId),
    /// `Client(Done)` if the callee, which has stopped this replica, is not forcing its range, and has not done so. Format 8.
    #[n(181)]
    MayResume(#[n(0)] Box<Descriptor>),
    /// `Laggards`, from the leader of the key's range. Format 8.
    #[n(182)]
    Laggards(#[n(0)] Key),
    /// `Rows`: the callee's notes of batches that have ended, and have a part in the span. Format 8.
    #[n(183)]
    ListEndedBatches {
        #[n(0)]
        span: Span,
        #[cbor(n(1), with = "format::bytes")]
        from: Bytes,
    },
}

impl Op {
    /// The run that alone may serve it, for one that must not be served twice.
    pub fn callee_mut(&mut self) -> Option<&mut BootId> {
        if let Self::Write { callee, .. } | Self::Prepare { callee, .. } = self { Some(callee) } else { None }
    }

    /// Whether it serves a client's request, and it doesn't matter who asks.
    ///
    /// Reads of the cluster's own records give leases, whose holders are known by their calls. So those go directly.
    pub fn may_be_passed_on(&self) -> bool {
        use Request::*;
        let first_read = match self {
            Self::Client(Get { key, .. } | GetWithin { key, .. } | GetStored { key, .. } | Receipt { key, .. }) => key,
            Self::Client(Scan { scan, .. } | ScanChanges { scan, .. } | List { scan, .. }) => &scan.span.start,
            Self::Leads(span) | Self::OpenPart { span, .. } => &span.start,
            Self::Client(NextPage { .. } | CloseScan(_) | DeleteSpan(_) | Routes(_))
            | Self::Contacts(_)
            | Self::Write { .. }
            | Self::Withdraw(_)
            | Self::Bar(..)
            | Self::Prepare { .. }
            | Self::Ruling { .. }
            | Self::Resolve { .. }
            | Self::ConfirmPart(..)
            | Self::ReadPart { .. }
            | Self::KeepPart(_)
            | Self::ClosePart(_)
            | Self::RaiseStamps { .. }
            | Self::AwaitChange { .. }
            | Self::EndWait(_) => return true,
            _ => return false,
        };
        !Span::system().contains(first_read)
    }
}

/// The members of a range that may lack something that it had committed before they were asked for.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Laggards {
    #[n(0)]
    pub nodes: Vec<oncekv_types::NodeId>,
    /// The range's.
    #[n(1)]
    pub span: Span,
    /// A replica that has reached this has all of that.
    #[n(2)]
    pub stamp: Stamp,
}

/// An attempt at a write, whose leader has not said how it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Sought {
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub version: Version,
    /// An entry that had been applied before the attempt was made.
    #[n(3)]
    pub after: Option<LogIndex>,
    /// The leader's run, and a [tick](crate::Vitals::tick) that it had reached before the attempt was made.
    #[n(4)]
    pub after_tick: Option<Unique>,
    /// Its entry, if the leader has committed that. From format 7.
    #[n(5)]
    pub commit: Option<Position>,
}

/// What one node knows of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Verdict {
    #[n(0)]
    Written(#[n(0)] Outcome),
    /// It did nothing, and never will.
    #[n(1)]
    Void,
    /// Its term has not ended there, so ask again.
    #[n(2)]
    Open,
    #[n(3)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Reply {
    #[n(0)]
    Client(#[n(0)] Response),
    #[n(1)]
    ReadState(#[n(0)] ReadState),
    #[n(2)]
    Values(#[n(0)] Vec<Option<Value>>),
    /// Format 7. The same, but that some of the others are on a drive that can't be read just now.
    #[n(190)]
    ValuesAtHand(#[n(0)] Vec<Option<Value>>),
    #[n(120)]
    Encoded {
        #[n(0)]
        blob: Value,
        #[n(1)]
        form: Form,
    },
    /// Format 5. The names of blobs that may have been moved.
    #[n(95)]
    Lacking(#[n(0)] std::collections::BTreeSet<Version>),
    /// With the ranges that make up the spans. Release 0.4.0 leaves those out.
    #[n(3)]
    Part(
        #[n(0)] Unique,
        #[n(1)] Vec<Span>,
        #[n(2)] Option<Vec<RangeStamps>>,
        #[n(3)] Option<std::collections::BTreeSet<crate::Holder>>,
    ),
    #[n(40)]
    Spans(#[n(0)] Vec<Span>),
    #[n(41)]
    ReadStates(#[n(0)] Vec<(RangeId, ReadState)>),
    #[n(42)]
    Confirmed {
        #[n(0)]
        writes_waited: bool,
    },
    /// `next` is `None` at the span's end.
    #[n(4)]
    PartPage {
        #[n(0)]
        entries: Vec<ScanEntry>,
        #[n(1)]
        next: Option<Key>,
    },
    #[n(5)]
    Source {
        #[n(0)]
        source: Unique,
        #[n(1)]
        state: Box<RangeState>,
        /// If so, it lists only the keys that were written after `since`.
        #[n(2)]
        changes_only: Option<Outline>,
        /// It covers every value that was deleted from the range.
        #[n(3)]
        deleted: Option<DeletedDates>,
    },
    /// A key with no item has been deleted.
    #[n(50)]
    Changes {
        #[n(0)]
        changes: Vec<(Key, Option<Item>)>,
        #[n(1)]
        next: Option<Key>,
    },
    #[n(6)]
    Items {
        #[n(0)]
        items: Vec<(Key, Item)>,
        #[n(1)]
        next: Option<Key>,
        /// For [`Op::ListRemains`]: one for each item.
        #[n(2)]
        as_of: Option<Vec<Option<AsOf>>>,
        /// For [`Op::ListRemains`]: the items in the same stretch whose values the callee lacks.
        #[cbor(n(3), decode_with = "format::strict")]
        unreadable: Option<Vec<(Key, Item, Option<AsOf>)>>,
        /// For [`Op::ListRemains`]: as in [`Reply::Source`].
        #[n(4)]
        deleted: Option<DeletedDates>,
        /// For [`Op::ListRemains`]: those of the callee's replicas in the span.
        #[n(5)]
        intact: Option<Vec<crate::IntactPart>>,
    },
    #[n(7)]
    Rows {
        #[cbor(n(0), with = "named_rows")]
        rows: Vec<(Bytes, RawRow)>,
        #[cbor(n(1), with = "format::optional_bytes")]
        next: Option<Bytes>,
    },
    /// Without their values.
    #[n(11)]
    Unapplied {
        #[n(0)]
        after: LogIndex,
        #[n(1)]
        entries: Vec<crate::Entry>,
    },
    #[n(8)]
    Update(#[n(0)] Box<Update>),
    #[n(9)]
    Routes(#[n(0)] Vec<Route>),
    #[n(10)]
    Report(#[n(0)] Box<Report>),
    #[n(140)]
    Contacts {
        /// When the callee last heard each of its peers. Only release 0.6.0 gives or reads this and the next.
        #[n(0)]
        heard: BTreeMap<oncekv_types::NodeId, oncekv_types::ClusterTime>,
        /// Its process, unless that has had a long pause.
        #[n(1)]
        unpaused_boot: Option<BootId>,
        #[n(2)]
        judgement: Option<crate::Judgement>,
    },
    #[n(170)]
    Incarnations {
        /// The callee's.
        #[n(0)]
        presence: Option<oncekv_types::PresenceId>,
        #[n(1)]
        known: BTreeMap<RangeId, crate::Incarnations>,
    },
    #[n(70)]
    Verdict(#[n(0)] Verdict),
    /// `Applied` says that the keys are locked. From format 8, it comes with a stamp that their range has had since.
    #[n(90)]
    Prepared(#[n(0)] oncekv_types::BatchOutcome, #[n(1)] Option<oncekv_types::Stamp>),
    /// Another batch has locked one of the keys, or it has changed since it was read.
    #[n(91)]
    Conflict,
    #[n(92)]
    Ruling(#[n(0)] crate::Ruling),
    #[n(93)]
    Keys(#[n(0)] Vec<Key>),
    #[n(97)]
    Whereabouts {
        /// Of the key's item, if it has one or is about to.
        #[n(0)]
        stamp: Option<Stamp>,
        /// Where the next move from that key has led.
        #[n(1)]
        next: Option<oncekv_types::Destination>,
    },
    /// After the last page, `next` has the old name [`Key::END`].
    #[n(98)]
    Moves {
        #[n(0)]
        moves: Vec<oncekv_types::Move>,
        #[n(1)]
        next: oncekv_types::MoveName,
    },
    /// Format 8.
    #[n(182)]
    Laggards(#[n(0)] Laggards),
    /// Format 8. The end of its log, if it is complete.
    #[n(180)]
    Stopped(#[n(0)] Position),
    /// Format 6.
    #[n(23)]
    Serial(#[n(0)] u64),
    /// Format 6. A call that was [passed on](crate::Message::PassOn) got no answer, and may have been served.
    #[n(130)]
    Lost,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Refusal {
    /// Nothing was done, and another node or a later try may do better.
    #[n(0)]
    Elsewhere(#[cbor(n(0), decode_with = "format::strict")] Option<Box<Route>>),
    #[n(1)]
    Failed(#[n(0)] Error),
    /// Format 5. Nothing was done, and the leader must be sent the value as it came.
    #[n(120)]
    NeedsValue,
}

/// What a leader must know of a value that it gets only the blob of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Encoding {
    #[n(0)]
    pub fingerprint: Fingerprint,
    #[n(1)]
    pub form: Form,
    /// For the receipt of a write that has an idempotency key.
    #[n(2)]
    pub digest: Option<u64>,
}

/// What a replica that may vote knew at some moment after a read began.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ReadState {
    #[n(0)]
    pub replica: ReplicaId,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub generation: Generation,
    /// From a leader that has committed in its term.
    #[n(3)]
    pub commit: Option<Position>,
    #[n(4)]
    pub incarnations: crate::Incarnations,
}

/// A range's replicated state, apart from its keys' rows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct RangeState {
    #[n(0)]
    pub range: Descriptor,
    #[n(1)]
    pub applied: Position,
    #[n(2)]
    pub merge: Merge,
    /// Format 5.
    #[cbor(n(3), default, skip_if = "format::is_default")]
    pub stamps: Stamps,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Merge {
    #[default]
    #[n(0)]
    None,
    /// It will absorb this neighbour, unless that changes before it is frozen.
    #[n(1)]
    Absorbing(#[n(0)] Descriptor),
    /// It has served nothing since this entry, and never will again.
    #[n(2)]
    Frozen(#[n(0)] Position),
}

/// The first committed outcome under an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Receipt {
    /// `None` for a delete.
    #[n(0)]
    pub body: Option<Fingerprint>,
    #[n(1)]
    pub outcome: Outcome,
    /// The next round of ageing removes it.
    #[n(2)]
    pub aged: bool,
    /// For a step in deleting a span.
    #[n(3)]
    pub step: Option<Step>,
    /// Only a forced recovery reads it, since releases before 0.4.0 keep none.
    #[n(4)]
    pub origin: Option<Origin>,
    /// Format 4.
    #[n(5)]
    pub digest: Option<u64>,
    /// Format 5, as are those below. From the write's options.
    #[n(6)]
    pub request: Option<u64>,
    #[n(7)]
    pub answer: Option<String>,
    /// So many rounds of ageing pass over it before one marks it.
    #[n(8)]
    pub spare_lives: Option<u8>,
}

impl Receipt {
    /// Of a write with no body.
    pub fn new(outcome: Outcome) -> Self {
        let (body, step, origin, digest, request, answer, spare_lives) = Default::default();
        Self { body, outcome, aged: false, step, origin, digest, request, answer, spare_lives }
    }

    pub fn first_write(&self) -> oncekv_types::FirstWrite {
        let Self { body, outcome, digest, request, .. } = *self;
        oncekv_types::FirstWrite { body, outcome, digest, request, answer: self.answer.clone() }
    }
}

/// The entry that made a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Origin {
    #[n(0)]
    pub as_of: AsOf,
    /// It was replayed on an index that had lost rows, so its first outcome may have been another.
    #[n(1)]
    pub is_guess: bool,
}

/// What a replica needs to know beside the keys that were written.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Outline {
    /// Any key in these may have been deleted.
    #[n(0)]
    pub deleted: Vec<Span>,
    /// Of the whole range.
    #[n(1)]
    pub tally: Tally,
    #[n(2)]
    pub is_estimated: bool,
    /// If true, no receipt has changed or gone, and the source can list only the new ones.
    #[n(3)]
    pub has_new_receipts_only: Option<bool>,
}

/// A node has the right item for each of some keys, unless an entry after this one has written the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Basis {
    /// The range that has the keys now, or one that it has split off from.
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub applied: Position,
}

/// Format 4. What a node hands on of the dates of deleted values, to its next start or to a copy of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct DeletedDates {
    /// No delete, and no other deleted value, is dated later. It is 0 before the first.
    #[n(0)]
    pub latest_unix_ms: u64,
    /// Those that were ahead of its clock, by the checksum of the key.
    #[n(1)]
    pub ahead: BTreeMap<u64, u64>,
}
