//! The versions that the latest batches have brought to this node's replicas.
//!
//! They stand in for [`had_by`](oncekv_types::Destination::had_by) where the record of a move lacks it, as in format 7. A restart
//! forgets those that its checkpoint has.

use oncekv_types::Version;
use rustc_hash::FxHashSet;

/// It keeps up to twice as many.
const KEPT: usize = 50_000;

#[derive(Default)]
pub struct Arrivals([FxHashSet<Version>; 2]);

impl Arrivals {
    pub(super) fn note(&mut self, version: Version) {
        if self.0[0].len() >= KEPT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(version);
    }

    pub(super) fn has(&self, version: Version) -> bool {
        self.0.iter().any(|set| set.contains(&version))
    }
}
