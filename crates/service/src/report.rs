//! What nodes tell placement, and what it answers. Any of it may be lost, repeated or reordered.

use crate::NodeMetrics;
use minicbor::{CborLen, Decode, Encode};
use oncekv_types::{
    BootId, Descriptor, Epoch, Formats, Generation, NodeId, NodeInfo, RangeId, Route, Tally, Unique, format,
};

/// A range as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct RangeReport {
    #[n(0)]
    pub route: Route,
    #[n(1)]
    pub tally: Tally,
    #[n(2)]
    pub write_bytes_per_s: u64,
    #[n(3)]
    pub writes_per_s: u64,
    #[n(4)]
    pub reads_per_s: u64,
    /// Members that are down, over 1.5 s behind, copying or may not vote.
    #[n(5)]
    pub lagging: Vec<NodeId>,
    /// Whether recent traffic touches several keys.
    #[n(6)]
    pub splittable: bool,
    #[n(7)]
    pub merging: bool,
}

/// For a range's leader, which ignores it if the generation is stale or a change is under way.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
#[cbor(flat)]
pub enum Order {
    /// The leader drives every step, and hands over first if it is `remove`. If `remove` is dead, it is suspended meanwhile.
    #[n(0)]
    Move {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
        #[n(2)]
        add: Option<(NodeId, Epoch)>,
        #[n(3)]
        remove: Option<NodeId>,
    },
    #[n(1)]
    Lead {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        to: NodeId,
    },
    /// Into parts that get equal shares of the recent traffic.
    #[n(2)]
    Split {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
        /// At most so many. Absent for two.
        #[n(2)]
        parts: Option<u64>,
    },
    /// Both ranges are settled, adjacent and on the same nodes.
    #[n(3)]
    Merge {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
        #[n(2)]
        right: Descriptor,
    },
    /// Splits in the middle of the range's bytes.
    #[n(4)]
    Halve {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
    },
    /// Format 5. Adds the node as a [stand-in](oncekv_types::StandIn).
    #[n(10)]
    StandIn {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
        #[n(2)]
        node: NodeId,
        #[n(3)]
        born: Epoch,
    },
    /// Format 5. Has that stand-in fetch the values.
    #[n(11)]
    Fill {
        #[n(0)]
        range: RangeId,
        #[n(1)]
        generation: Generation,
        #[n(2)]
        node: NodeId,
    },
}

impl Order {
    pub fn range(&self) -> RangeId {
        let (Self::Move { range, .. }
        | Self::Lead { range, .. }
        | Self::Split { range, .. }
        | Self::Merge { range, .. }
        | Self::Halve { range, .. }
        | Self::StandIn { range, .. }
        | Self::Fill { range, .. }) = self;
        *range
    }
}

/// How far a node has read one coordinator's numbered list of routes and nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BulletinCursor {
    #[n(0)]
    pub coordinator: Unique,
    /// It has every entry from `backlog` up to this number.
    #[n(1)]
    pub news: u64,
    /// It still lacks the entries below this number.
    #[n(2)]
    pub backlog: u64,
}

/// What has changed on a node since a report that placement has acknowledged.
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Report {
    #[n(0)]
    pub info: NodeInfo,
    #[n(1)]
    pub boot: BootId,
    #[n(2)]
    pub epoch: Epoch,
    /// Rises with each report of this boot.
    #[n(3)]
    pub serial: u64,
    /// The report that the lists build on, and who acknowledged it. Without one, they are complete.
    #[n(4)]
    pub base: Option<(Unique, u64)>,
    #[n(5)]
    pub cursor: Option<BulletinCursor>,
    #[n(6)]
    pub metrics: NodeMetrics,
    #[n(7)]
    pub ranges: Vec<RangeReport>,
    /// Ranges of which nothing changed but the tally or the load, which is in bytes a second as placement counts them.
    #[n(8)]
    pub tallies: Vec<(RangeId, Tally, u64)>,
    /// Ranges that it no longer leads.
    #[n(9)]
    pub dropped: Vec<RangeId>,
    /// All the ranges that it holds and that have no working leader. Nobody else may ever report them.
    #[cbor(n(10), skip_if = "Vec::is_empty", decode_with = "format::strict")]
    pub unled: Vec<Descriptor>,
    /// `None` from release 0.4.0.
    #[n(11)]
    pub backlog: Option<Backlog>,
    /// The peers that it pings in vain, each with the seconds for which it has done so.
    #[cbor(n(12), skip_if = "Vec::is_empty", decode_with = "format::strict")]
    pub silences: Vec<(NodeId, u64)>,
    /// The size above which it splits a range that it leads. `None` from release 0.5.0.
    #[n(13)]
    pub range_max_bytes: Option<u64>,
}

/// What one node knows of the catch-ups and copies that are under way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Backlog {
    /// What the voters and suspended members that are up still lack.
    #[n(0)]
    pub missed_bytes: u64,
    /// What its own replicas that are still copying or filling already have.
    #[n(1)]
    pub copied_bytes: u64,
}

impl std::iter::Sum for Backlog {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            missed_bytes: sum.missed_bytes + part.missed_bytes,
            copied_bytes: sum.copied_bytes + part.copied_bytes,
        })
    }
}

/// Placement's answer to one [`Report`].
#[derive(Clone, Debug, PartialEq, Encode, Decode, CborLen)]
pub struct Update {
    #[n(0)]
    pub routes: Vec<Route>,
    #[n(1)]
    pub nodes: Vec<NodeInfo>,
    #[n(2)]
    pub forgotten: Vec<NodeId>,
    #[n(3)]
    pub orders: Vec<Order>,
    /// Ranges are leaving nodes whose load holds up the whole cluster, so copies should not be paced.
    #[n(4)]
    pub hurry: bool,
    /// The boot and serial of the report.
    #[n(5)]
    pub answers: Unique,
    /// False if placement lacks the report's base, and needs complete lists.
    #[n(6)]
    pub accepted: bool,
    #[n(7)]
    pub cursor: BulletinCursor,
    #[n(8)]
    pub formats: Formats,
    /// Whether there are more routes or nodes to read, and asking again soon would bring them sooner.
    #[n(9)]
    pub more: bool,
    /// Nodes that are down or stalled, and being drained. Leaders need not wait for them any longer.
    #[n(10)]
    pub given_up: Vec<NodeId>,
    /// Nodes that should get no reads and no leaderships.
    #[cbor(n(11), skip_if = "Vec::is_empty")]
    pub slow: Vec<NodeId>,
    /// Those of them whose replicas are leaving, or that are on trial. Writes need not wait for them.
    #[cbor(n(12), skip_if = "Vec::is_empty")]
    pub outpaced: Vec<NodeId>,
    /// Set while an operator has paused repair. A node then gives up no drive that is away.
    #[n(13)]
    pub is_repair_paused: Option<bool>,
}
