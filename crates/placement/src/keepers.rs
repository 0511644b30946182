//! The quorums that keep ranges which `recover` has given up from serving again, though none of their members hears of it.
//!
//! `recover` needs a quarter of the *keepers*, the nodes that have a replica of any range. Members that have all been away
//! wait until the nodes that are silent are too few for that. A node that has been cut off goes by the cluster as it last
//! knew it, so each has a quarter of its own. Every node counts until it is forgotten. See `journal/given-up-nodes.md`.

use oncekv_types::{Descriptor, Key, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Keepers {
    pub nodes: BTreeSet<NodeId>,
    /// Whether members are known for all keys.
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

    /// How many `recover` needs.
    pub fn quarter(&self) -> usize {
        self.nodes.len().div_ceil(4)
    }
}

/// For each node, [`Keepers::quarter`] as it was when that node last heard from placement.
pub type Quarters = BTreeMap<NodeId, usize>;

/// Whether the `silent` nodes are too few to have gone through a recovery by themselves. One whose quarter is unknown
/// might have done so alone.
pub fn are_too_few(silent: &[NodeId], quarters: &Quarters) -> bool {
    silent.iter().all(|node| quarters.get(node).is_some_and(|&quarter| silent.len() < quarter))
}
