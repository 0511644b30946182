//! Keeps a node that starts with a fast clock from making all the others leap.
//!
//! Until it has heard a peer, its time rests on the time of day alone, so it gives none. If that peer is far behind,
//! either this clock is wrong or that one has stood still. Receipts age only on a majority, and so on some other node too.
//! So if *every* known peer is far behind, none has aged in the time between, and this node may take the latest of their
//! times, unless its disk has a later one. In any other case it keeps its own.
//!
//! For a node that took a head start, since its clock was slow, any lag counts as far.

use oncekv_types::{Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// How long the peers have to answer, once one is far behind or a change is waiting.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Trial {
    hurried_at: Option<Moment>,
    /// How far behind each peer was.
    lags: BTreeMap<NodeId, Duration>,
}

impl Trial {
    pub fn hurry(&mut self, now: Moment) {
        self.hurried_at.get_or_insert(now);
    }

    pub fn has_lapsed(&self, now: Moment) -> bool {
        self.hurried_at.is_some_and(|since| now - since >= PATIENCE)
    }

    /// Returns how far to go back, once all `peers` are known to be behind.
    pub fn note_lag(
        &mut self,
        node: NodeId,
        lag: Duration,
        mut peers: impl Iterator<Item = NodeId>,
    ) -> Option<Duration> {
        self.lags.insert(node, lag);
        self.lags.values().min().copied().filter(|_| peers.all(|peer| self.lags.contains_key(&peer)))
    }
}
