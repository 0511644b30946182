//! The messages that nodes send each other. Any may be lost, repeated or late.
//!
//! A message is a CBOR head, followed by the bytes of the values that it names, so a value is never copied
//! on its way out.

mod batch;
mod call;
mod frame;
mod group;
mod incarnation;
mod intact;
mod queues;
mod rows;

pub use batch::*;
pub use call::*;
pub use frame::*;
pub use group::*;
pub use incarnation::*;
pub use intact::{IntactPart, Suspects};
use minicbor::{CborLen, Decode, Encode};
use oncekv_service::{Request, Response};
use oncekv_types::{BootId, Change, ClusterTime, Epoch, NodeId, Route, ScanEntry, Unique, Value};
pub use queues::{DiskQueue, Party, PartyKind};
pub use rows::{RawRow, RowKind};

/// Each pair of nodes has one ordered connection for each lane, each way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode, CborLen)]
#[cbor(index_only)]
pub enum Lane {
    /// Small messages that never wait behind a value.
    #[n(0)]
    Control,
    /// Entries. The receiver stops reading it while its disk is behind.
    #[n(1)]
    Log,
    /// Forwarded requests, catch-up, and their answers.
    #[n(2)]
    Request,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Control, Self::Log, Self::Request];
}

/// What a node says of itself when it is pinged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Vitals {
    #[n(0)]
    pub boot: BootId,
    #[n(1)]
    pub epoch: Epoch,
    /// How much new puts may take on its disk.
    #[n(2)]
    pub spare_bytes: u64,
    #[n(3)]
    pub stalled: bool,
    /// Lately, entries have come faster than its disk takes them.
    #[n(4)]
    pub backlogged: bool,
    #[n(5)]
    pub stopping: bool,
    /// It has handed over all that it can, and is about to end.
    #[n(6)]
    pub leaving: bool,
    #[n(7)]
    pub short_index: Option<ShortIndex>,
    /// Its time of day.
    #[n(8)]
    pub unix_ms: Option<u64>,
    /// How many nodes it can't reach, though a peer can, and one more if most of its links are lossy. `None` for none.
    #[n(9)]
    pub broken_links: Option<u16>,
    /// It is copying a range in which it has a vote, so its disk has no time to spare.
    #[cbor(n(10), default, skip_if = "oncekv_types::format::is_default")]
    pub is_behind: bool,
    /// What its index could grow by, beyond what it has promised to entries.
    #[n(11)]
    pub row_room_bytes: Option<u64>,
    /// For how long it knows that some node has always been running.
    #[n(12)]
    pub cluster_uptime_ms: Option<u64>,
    /// The one that has lasted for that long.
    #[n(15)]
    pub run: Option<Run>,
    #[n(13)]
    pub trusted_time: Option<TrustedTime>,
    /// How many ticks this run has had. It tells two nodes which of them has heard the later pong.
    #[n(14)]
    pub tick: Option<u64>,
    /// Format 6. What markers and copies may add to its merged index.
    #[n(16)]
    pub growth_room_bytes: Option<u64>,
    /// Format 7.
    #[n(17)]
    pub presence: Option<oncekv_types::PresenceId>,
    /// Format 7. One of its drives is away or lost.
    #[n(18)]
    pub lacks_drive: Option<bool>,
    /// Some leader has committed entries that it has yet to take, and that its room doesn't show.
    #[n(19)]
    pub lacks_entries: Option<bool>,
}

/// The cluster's life since its disks may last have gone back to copies: since all its nodes were down, or an admin vouched for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Run {
    /// A random number.
    #[n(0)]
    pub id: u16,
    /// When the node that was vouched for had started, or zero. Of two runs, the one with the later counts, and then the longer.
    #[n(1)]
    pub vouched_at: ClusterTime,
}

/// The time of day by which things expire, which has followed no leap of the clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct TrustedTime {
    #[n(0)]
    pub unix_ms: u64,
    /// For how long running nodes have kept it. Of two, the one that was kept for longer counts.
    #[n(1)]
    pub kept_ms: u64,
    /// It stood still through a reboot, and no node has gone by it since.
    #[cbor(n(2), default)]
    pub has_missed_outage: bool,
    #[cbor(n(3), default)]
    pub lag: LagCauses,
}

/// Why a [`TrustedTime`] is behind most clocks, since an admin last accepted those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct LagCauses {
    /// It has stood still through a reboot. The clocks may have missed that outage too, and be set right in the next.
    #[n(0)]
    pub has_rebooted: bool,
    /// The least lag since the first such reboot, less `leap_ms`. No deadline counts from that time.
    #[n(1)]
    pub outage_ms: u64,
    /// Until that reboot, the clocks may have been this slow: it is how far their latest time has been ahead.
    #[n(2)]
    pub leap_ms: u64,
    /// The lag after the last reboot, or zero once there has been other news of the clocks.
    #[n(3)]
    pub missed_ms: u64,
}

/// How far a node's disk has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Progress {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub batch: u64,
    /// The epoch that came before. Without it this is a question, from a disk that may be an old copy.
    #[n(2)]
    pub parent: Option<Epoch>,
    /// Format 6. Of two epochs of one folder or its copies, the one that settled later has the greater number.
    #[n(3)]
    pub number: Option<u64>,
}

/// What a node has heard of a peer's disk, beyond the [`Progress`] that this has just told of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Judgement {
    #[n(0)]
    pub epoch: Epoch,
    /// The last batch of that epoch, if it is a later one.
    #[n(1)]
    pub later_batch: Option<u64>,
    #[n(2)]
    pub has_later_epoch: bool,
    /// Format 6. The greatest [number](Progress::number) of that folder's other epochs.
    #[n(3)]
    pub number: Option<u64>,
    /// Format 6. The last that it has heard of that folder.
    #[n(4)]
    pub latest: Option<Progress>,
}

/// A node's index has so little room left that nothing lasting may be added to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct ShortIndex {
    /// For a moment it has no room for deletes either.
    #[n(0)]
    pub awaits_merge: bool,
    /// Set if a merge or its drives are likely to end the shortage. Nothing should then be given up for room.
    #[n(1)]
    pub is_passing: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Message {
    #[n(0)]
    Ping {
        #[n(0)]
        id: Unique,
        #[n(1)]
        time: Option<ClusterTime>,
        /// The nodes that the sender needs, and pings in vain.
        #[n(2)]
        missed: Option<Vec<NodeId>>,
        /// Set if the sender has no replica.
        #[n(3)]
        is_empty: Option<bool>,
        /// From format 5 on.
        #[n(4)]
        progress: Option<Progress>,
    },
    #[n(1)]
    Pong {
        #[n(0)]
        id: Unique,
        #[n(1)]
        vitals: Vitals,
        #[n(2)]
        time: Option<ClusterTime>,
        /// Where the sender's time last leapt to.
        #[n(3)]
        leapt_to: Option<ClusterTime>,
        /// The nodes that answer the sender, of those that miss the receiver or are missed by it.
        #[n(4)]
        reached: Option<Vec<NodeId>>,
        /// The peers that the sender has found silent or stalled, each with the ticks for which it has been.
        #[n(5)]
        absences: Option<Vec<(NodeId, u64)>>,
        /// For a ping with [`Progress`], if that is a question or lags what the sender has heard.
        #[n(6)]
        judgement: Option<Judgement>,
    },
    #[n(2)]
    Group(#[n(0)] GroupMessage),
    #[n(3)]
    Call {
        #[n(0)]
        id: Unique,
        #[n(1)]
        op: Op,
    },
    #[n(4)]
    Return {
        #[n(0)]
        id: Unique,
        #[n(1)]
        result: Result<Reply, Refusal>,
    },
    /// Tells a node that acts on an old descriptor of a later one.
    #[n(5)]
    Route(#[n(0)] Route),
    /// From format 5 on.
    #[n(20)]
    DiskQueue(#[n(0)] DiskQueue),
    /// Format 6. The receiver makes this call in the sender's place, and returns the answer. A `callee` in it names the receiver's run.
    #[n(30)]
    PassOn {
        #[n(0)]
        id: Unique,
        #[n(1)]
        to: NodeId,
        #[n(2)]
        op: Op,
    },
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Group(message) if message.body.is_ordered() => Lane::Log,
            Self::Ping { .. } | Self::Pong { .. } | Self::Group(_) | Self::Route(_) | Self::DiskQueue(_) => {
                Lane::Control
            }
            Self::Call { op: Op::ReadState(_) | Op::ReadStates(_) | Op::Locate(_), .. } => Lane::Control,
            Self::Call { op: Op::Fate(_) | Op::Bar(..) | Op::Withdraw(_) | Op::Backlogged, .. }
            | Self::Return { result: Ok(Reply::Verdict(_)), .. } => Lane::Control,
            // Writes wait while their bases are checked, while a scan's cut is made, and while a batch has locked their keys.
            Self::Call { op: Op::CheckBases(..), .. } => Lane::Control,
            Self::Call { op: Op::Ruling { .. } | Op::Resolve { .. }, .. }
            | Self::Return { result: Ok(Reply::Ruling(_) | Reply::Prepared(..) | Reply::Conflict), .. } => {
                Lane::Control
            }
            Self::Call { op: Op::Leads(_) | Op::OpenPart { .. } | Op::ConfirmPart(..) | Op::ClosePart(_), .. }
            | Self::Return {
                result: Ok(Reply::Spans(_) | Reply::Part(..) | Reply::Confirmed { .. } | Reply::ReadStates(_)),
                ..
            } => Lane::Control,
            Self::Return {
                result:
                    Ok(Reply::ReadState(_) | Reply::Client(Response::Written(_) | Response::Done | Response::Changed)),
                ..
            } => Lane::Control,
            // These renew leases, which must not run out behind forwarded values.
            Self::Call { op: Op::Client(Request::Table { .. }), .. } => Lane::Control,
            Self::Return { result: Ok(Reply::Client(Response::Table(report))), .. } if report.copy.is_none() => {
                Lane::Control
            }
            Self::Call { .. } | Self::PassOn { .. } | Self::Return { .. } => Lane::Request,
        }
    }

    /// Whether its receiver will answer, if it runs. A ping is left out.
    pub fn asks_for_answer(&self) -> bool {
        match self {
            Self::Call { op, .. } => !matches!(op, Op::Withdraw(_) | Op::Backlogged),
            Self::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) => !entries.is_empty(),
            Self::Group(GroupMessage { body: Body::TakeOver, .. }) | Self::PassOn { .. } => true,
            _ => false,
        }
    }

    /// Roughly its size on the wire.
    pub fn weight_bytes(&self) -> u64 {
        /// What an append or its acknowledgement takes beside its entries, and an entry beside its command and value.
        const HEAD_BYTES: u64 = 80;
        const ENTRY_BYTES: u64 = 20;
        if let Self::Group(GroupMessage { body, .. }) = self {
            let weight =
                |it: &Entry| ENTRY_BYTES + it.command.len() as u64 + it.value.as_ref().map_or(0, Value::size_bytes);
            match body {
                Body::Append { entries, .. } => return HEAD_BYTES + entries.iter().map(weight).sum::<u64>(),
                Body::Appended { .. } => return HEAD_BYTES,
                _ => {}
            }
        }
        let head_bytes = minicbor::len(self);
        self.values().into_iter().map(Value::size_bytes).sum::<u64>() + head_bytes as u64
    }

    /// What its sender counts against itself until it has left: entries, and bulky answers to reads.
    pub fn counted_bytes(&self) -> Option<u64> {
        match self {
            Self::Return { result: Ok(reply), .. } => reply.bulk_bytes(),
            _ => (self.lane() == Lane::Log).then(|| self.weight_bytes()),
        }
    }

    /// Those that follow its head, in order.
    pub fn values(&self) -> Vec<&Value> {
        values!(self, iter, as_ref)
    }

    fn values_mut(&mut self) -> Vec<&mut Value> {
        values!(self, iter_mut, as_mut)
    }
}

impl Reply {
    /// The memory that the answer to a read takes, unless that is too little to keep track of.
    pub fn bulk_bytes(&self) -> Option<u64> {
        const LEAST_BYTES: u64 = 32 << 10;
        let bytes = match self {
            Self::Client(Response::Found { value: Some(value), .. }) => value.size_bytes(),
            Self::Client(Response::Page(oncekv_types::Page { entries, .. })) | Self::PartPage { entries, .. } => {
                entries.iter().map(ScanEntry::memory_bytes).sum()
            }
            Self::Values(values) | Self::ValuesAtHand(values) => values.iter().flatten().map(Value::size_bytes).sum(),
            _ => 0,
        };
        (bytes >= LEAST_BYTES).then_some(bytes)
    }
}

/// The values that a message names, in order, by reference of either kind.
macro_rules! values {
    ($message:expr, $iter:ident, $deref:ident) => {
        match $message {
            Message::Group(GroupMessage { body: Body::Append { entries, .. }, .. }) => {
                entries.$iter().flat_map(|entry| entry.value.$iter()).collect()
            }
            Message::Call { op: Op::Write { write, .. } | Op::Client(Request::Write(write)), .. }
            | Message::PassOn { op: Op::Write { write, .. }, .. } => match write {
                oncekv_types::Write { change: Change::Put { value, .. }, .. } => vec![value],
                oncekv_types::Write { change: Change::Patch(oncekv_types::Patch { edits, .. }), .. } => vec![edits],
                oncekv_types::Write { change: Change::Mirror(change), .. } => {
                    let oncekv_types::MirrorChange { blob, .. } = change.$deref();
                    vec![blob]
                }
                oncekv_types::Write { change: Change::Stage(stage), .. } => {
                    stage.content.$iter().map(|oncekv_types::Content { blob, .. }| blob).collect()
                }
                oncekv_types::Write { change: Change::Batch(batch), .. } => {
                    use oncekv_types::{Action, Operation, Patch};
                    let values = batch.operations.$iter().filter_map(|Operation { action, .. }| match action {
                        Action::Put { value, .. } | Action::Edit(Patch { edits: value, .. }) => Some(value),
                        Action::Delete | Action::Check | Action::Copy(_) | Action::Move(_) => None,
                    });
                    values.collect()
                }
                _ => Vec::new(),
            },
            Message::Call { op: Op::Encode { value, .. } | Op::WriteAhead { blob: value, .. }, .. } => vec![value],
            Message::Call { op: Op::Prepare { prepare, .. }, .. }
            | Message::PassOn { op: Op::Prepare { prepare, .. }, .. } => {
                prepare.section.values.$iter().map(|NewValue { value, .. }| value).collect()
            }
            Message::Return { result: Ok(reply), .. } => match reply {
                Reply::Client(Response::Found { value, .. }) => value.$iter().collect(),
                Reply::Client(Response::Page(oncekv_types::Page { entries, .. })) | Reply::PartPage { entries, .. } => {
                    let values = entries.$iter().filter_map(|entry| match entry {
                        ScanEntry::Item { value, .. } => value.$iter().next(),
                        ScanEntry::Folder(_) | ScanEntry::Deleted(_) => None,
                    });
                    values.collect()
                }
                Reply::Encoded { blob, .. } => vec![blob],
                Reply::Values(values) | Reply::ValuesAtHand(values) => values.$iter().flatten().collect(),
                _ => Vec::new(),
            },
            _ => Vec::new(),
        }
    };
}
use values;
