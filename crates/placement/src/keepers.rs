//! The *keepers* are the nodes that have a replica of any range. They are the quorum for ranges that lose every member.
//!
//! No member of such a range hears that `recover` has given it up. So `recover` tells a quarter of the keepers, and
//! members that have all been away ask over three quarters. One that is asked has then been told.

use oncekv_types::{Descriptor, Key, NodeId};
use std::collections::BTreeSet;

pub struct Keepers {
    pub nodes: BTreeSet<NodeId>,
    /// Whether members are known for all keys. If not, the caller adds the nodes that may have the rest.
    pub complete: bool,
}

impl Keepers {
    /// `ranges` are in key order.
    pub fn of<'a>(ranges: impl IntoIterator<Item = &'a Descriptor>) -> Self {
        let (mut nodes, mut complete, mut end) = (BTreeSet::new(), true, &Key::default());
        for range in ranges {
            complete &= range.span.start == *end && !range.members.is_empty();
            end = &range.span.end;
            nodes.extend(range.nodes());
        }
        Self { nodes, complete: complete && *end == Key::END }
    }

    /// How many `recover` has to tell.
    pub fn least_told(&self) -> usize {
        self.nodes.len().div_ceil(4)
    }

    /// Whether one of those that `answered` must have been told.
    pub fn is_heard(&self, answered: impl Fn(NodeId) -> bool) -> bool {
        self.nodes.iter().filter(|&&node| !answered(node)).count() < self.least_told()
    }
}
