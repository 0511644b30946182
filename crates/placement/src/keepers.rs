//! The *keepers* are the nodes that have a replica of any range. They are the quorum for ranges that lose every member.
//!
//! No member of such a range hears that `recover` has given it up. So `recover` tells a quarter of the keepers, and
//! members that have all been away ask over three quarters. One that is asked has then been told.
//!
//! A keeper that was cut off still counts itself as one after its replicas have been rebuilt elsewhere, and `recover`
//! would believe it. So the others go on counting it too, until it has answered again or been forgotten.

use oncekv_types::{Descriptor, Key, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub struct Keepers {
    pub nodes: BTreeSet<NodeId>,
    /// Whether members are known for all keys. If not, the caller adds the nodes that may have the rest.
    pub complete: bool,
    /// For present and former keepers: [`Self::least_told`] as it was when each last answered.
    pub last_known: BTreeMap<NodeId, usize>,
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
        Self { nodes, complete: complete && *end == Key::END, last_known: BTreeMap::new() }
    }

    /// How many `recover` has to tell.
    pub fn least_told(&self) -> usize {
        self.nodes.len().div_ceil(4)
    }

    /// Whether its replicas have all been rebuilt elsewhere, and it may not know that.
    pub fn is_former(&self, node: NodeId) -> bool {
        self.last_known.contains_key(&node) && !self.nodes.contains(&node)
    }

    pub fn present_and_former(&self) -> BTreeSet<NodeId> {
        self.nodes.iter().chain(self.last_known.keys()).copied().collect()
    }

    /// Whether those that have not `answered` are too few to have gone through a recovery by themselves.
    pub fn is_heard(&self, answered: impl Fn(NodeId) -> bool) -> bool {
        let silent = Vec::from_iter(self.present_and_former().into_iter().filter(|&node| !answered(node)));
        silent.iter().all(|node| {
            let as_keeper = self.nodes.contains(node).then(|| self.least_told());
            as_keeper.iter().chain(self.last_known.get(node)).all(|&enough| silent.len() < enough)
        })
    }
}
