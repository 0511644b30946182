//! What the latest batches across ranges have brought to this node's replicas.
//!
//! A node applies each range at its own pace, and after a restart one after another. So it may come to one part of a batch when
//! later writes have replaced all that the other left. It would then take that other part for missed.

use oncekv_types::{BatchId, Descriptor, Unique, Version, checksum};
use rustc_hash::FxHashSet;

/// It keeps up to twice as many.
const KEPT: usize = 50_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Arrival {
    Part(u64, Unique),
    Version(Version),
}

impl Arrival {
    /// All of the range's part of the batch. A forced recovery gives a range another id, and leaves its start.
    pub fn part(range: &Descriptor, batch: BatchId) -> Self {
        Self::Part(checksum(range.span.start.raw()), batch.0)
    }
}

#[derive(Default)]
pub struct Arrivals([FxHashSet<Arrival>; 2]);

impl Arrivals {
    pub(super) fn note(&mut self, arrival: Arrival) {
        if self.0[0].len() >= KEPT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(arrival);
    }

    pub fn has(&self, arrival: Arrival) -> bool {
        self.0.iter().any(|set| set.contains(&arrival))
    }
}
