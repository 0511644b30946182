//! What goes into a node, and what comes out.

use crate::Footing;
use minicbor::{CborLen, Decode, Encode};
use oncekv_service::{Answer, Request};
use oncekv_storage::disk::{Done, Job, JobId, Work};
use oncekv_types::{Arrival, BootId, ForgottenFolders, Format, Formats, Moment, NodeId, NodeInfo};
use oncekv_wire::{Lane, Message};
use std::time::Duration;

/// How often a node expects [`Event::Tick`].
pub const TICK: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub moment: Moment,
    pub unix_ms: u64,
}

/// The nodes that founded a cluster, each with the run in which it confirmed that it had never been in one.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Genesis {
    #[n(0)]
    pub founders: Vec<(NodeInfo, BootId)>,
}

/// A reading of a machine's monotonic clock, which outlives a process.
#[derive(Clone, Copy, Debug, Encode, Decode, CborLen)]
pub struct MachineTime {
    /// Names the machine's boot.
    #[n(0)]
    pub boot: u64,
    #[n(1)]
    pub uptime_ms: u64,
}

impl MachineTime {
    pub(crate) fn after(self, time: Duration) -> Self {
        Self { uptime_ms: self.uptime_ms + time.as_millis() as u64, ..self }
    }

    pub(crate) fn ms_since(self, earlier: Self) -> Option<u64> {
        self.uptime_ms.checked_sub(earlier.uptime_ms).filter(|_| self.boot == earlier.boot)
    }
}

#[derive(Clone, Debug)]
pub struct Start {
    /// At the run's moment zero, if the machine tells.
    pub machine_time: Option<MachineTime>,
    /// Stands for the place of the witness. It stays the same through a reboot, and changes if the disk moves elsewhere.
    pub machine: u64,
    /// Random, and not zero. It also seeds the node's own randomness.
    pub boot: BootId,
    /// Any members that the node has heard of.
    pub known: Vec<NodeInfo>,
    /// Used only if the disk is empty, and the genesis names this run.
    pub genesis: Option<Genesis>,
    /// As last stored, or as the member that admitted the node had them.
    pub formats: Formats,
    /// As last stored.
    pub forgotten: ForgottenFolders,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkId(pub u64);

#[derive(Debug)]
pub enum Event {
    Request {
        id: RequestId,
        /// Its `sent_after` is what [`Node::back_at`](crate::Node::back_at) gave at some time before the client sent it.
        arrival: Arrival,
        request: Request,
    },
    /// The request's caller no longer waits. It is answered all the same.
    Left(RequestId),
    Message {
        from: NodeId,
        message: Message,
    },
    /// Messages with this many [`Message::counted_bytes`] in all have left for the network, or were dropped.
    Drained {
        peer: NodeId,
        lane: Lane,
        bytes: u64,
    },
    /// A connection to or from the peer broke, or was refused.
    LinkDown(NodeId),
    /// The link to the peer has begun or ceased to lose packets.
    LinkLoss {
        peer: NodeId,
        is_lossy: bool,
    },
    /// A peer has introduced itself.
    Met(NodeInfo),
    /// The latest figures from around the node, which it passes on in its own.
    FrontEnds(oncekv_service::FrontEndMetrics),
    Disk {
        id: JobId,
        done: Done,
    },
    /// Answers [`Effect::StoreFormats`].
    FormatsStored(Formats),
    /// The active format in a peer's greeting. It comes before any message of that peer.
    FormatHeard(Format),
    /// The host has stored these, and passes on nothing more from them. It answers [`Effect::StoreForgotten`], or comes
    /// before any message of a peer whose greeting named them.
    ForgottenStored(ForgottenFolders),
    /// The work of an [`Effect::Compute`] has run.
    Computed(WorkId),
    /// What the bases of deltas may take from now on.
    RoomForBases {
        bytes: u64,
    },
    /// The process has lately had more memory than it should, and more than the bases could make up for.
    MemoryIsShort,
    Tick,
    /// Begins a clean stop: the node hands over its ranges, and finishes its requests.
    Stop,
}

#[derive(Debug)]
pub enum Effect {
    Reply {
        id: RequestId,
        answer: Answer,
    },
    /// May be lost.
    Send {
        to: NodeId,
        message: Message,
    },
    Disk {
        id: JobId,
        job: Job,
    },
    /// Work on bytes, for any core. It never waits.
    Compute {
        id: WorkId,
        work: Work,
    },
    /// A node's address, before the first message to it and when it changes.
    Meet(NodeInfo),
    /// The node has been forgotten, so no empty one may be told of it.
    Forget(NodeId),
    /// It has changed since [`Node::footing`](crate::Node::footing), or the last of these.
    Footing(Footing),
    /// To be made durable, for the next [`Start`]. If the release lacks the required format, the node must end.
    StoreFormats(Formats),
    /// To be added to those that are durable, for the next [`Start`].
    StoreForgotten(ForgottenFolders),
    /// The node has met another history of one of its ranges. It must end, and not start again by itself. The text says why.
    Forked(String),
    /// The clean stop is finished.
    Stopped,
}
