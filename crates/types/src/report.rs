//! What nodes tell placement, and what it answers. Any of it may be lost, repeated or reordered.

use crate::{BootId, Descriptor, Epoch, NodeId, NodeInfo, NodeMetrics, RangeId, Route, Tally, Unique};
use serde::{Deserialize, Serialize};

/// A range as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeReport {
    pub route: Route,
    pub tally: Tally,
    pub write_bytes_per_s: u64,
    pub writes_per_s: u64,
    pub reads_per_s: u64,
    /// Members that are down, behind, copying or may not vote.
    pub lagging: Vec<NodeId>,
    /// Whether recent traffic touches several keys.
    pub splittable: bool,
    pub merging: bool,
}

/// For a range's leader, which ignores it if the generation is stale or a change is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The leader drives every step, and hands over first if it is `remove`. If `remove` is down, it goes first.
    Move {
        range: RangeId,
        generation: u64,
        add: Option<(NodeId, Epoch)>,
        remove: Option<NodeId>,
    },
    Lead {
        range: RangeId,
        to: NodeId,
    },
    /// At the median of the keys in recent traffic.
    Split {
        range: RangeId,
        generation: u64,
    },
    /// Both ranges are settled, adjacent and on the same nodes.
    Merge {
        range: RangeId,
        generation: u64,
        right: Descriptor,
    },
    /// Splits in the middle of the range's bytes.
    Halve {
        range: RangeId,
        generation: u64,
    },
}

impl Order {
    pub fn range(&self) -> RangeId {
        let (Self::Move { range, .. }
        | Self::Lead { range, .. }
        | Self::Split { range, .. }
        | Self::Merge { range, .. }
        | Self::Halve { range, .. }) = self;
        *range
    }
}

/// How far a node has read one coordinator's numbered list of routes and nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub coordinator: Unique,
    /// It has every entry from `backlog` up to this number.
    pub news: u64,
    /// It still lacks the entries below this number.
    pub backlog: u64,
}

/// What has changed on a node since a report that placement has acknowledged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub info: NodeInfo,
    pub boot: BootId,
    pub epoch: Epoch,
    /// Rises with each report of this boot.
    pub serial: u64,
    /// The report that the lists build on, and who acknowledged it. Without one, they are complete.
    pub base: Option<(Unique, u64)>,
    pub cursor: Option<FeedCursor>,
    pub metrics: NodeMetrics,
    pub ranges: Vec<RangeReport>,
    /// Ranges of which nothing else changed.
    pub tallies: Vec<(RangeId, Tally)>,
    /// Ranges that it no longer leads.
    pub dropped: Vec<RangeId>,
}

/// Placement's answer to one [`Report`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    pub routes: Vec<Route>,
    pub nodes: Vec<NodeInfo>,
    pub forgotten: Vec<NodeId>,
    pub orders: Vec<Order>,
    /// Ranges are leaving nodes whose load holds up the whole cluster, so copies should not be paced.
    pub hurry: bool,
    /// The boot and serial of the report.
    pub answers: Unique,
    /// False if placement lacks the report's base, and needs complete lists.
    pub accepted: bool,
    pub cursor: FeedCursor,
}
