//! How a replica gets what the log can't give it: a whole range's difference, or single values.

mod catch_up;
mod force;
mod pace;
mod repair;
mod salvage;
pub mod source;

use crate::core::Core;
pub use force::force;
use oncekv_types::{Moment, NodeId, RangeId, Unique};
pub use repair::{lend, read_or_fetch, repair_forever};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Recovery {
    /// Replicas that are copying the difference.
    catching_up: BTreeSet<RangeId>,
    /// Replicas, by their shape, that wait for a checkpoint.
    pub sealing: BTreeMap<RangeId, (Unique, u64)>,
    /// Those of them that an operator has forced. They write and say nothing yet, so a crash leaves no trace of them.
    pub forced: BTreeSet<RangeId>,
    /// Ranges whose next replica starts in doubt.
    pub distrusted: BTreeSet<RangeId>,
    /// Nodes that keep values of ranges that they have left, and until when to ask them too for a missing one.
    pub former_members: BTreeMap<NodeId, Moment>,
    /// Snapshots that other nodes are comparing themselves with.
    sources: BTreeMap<Unique, source::Source>,
    pace: pace::Pace,
}

impl Core {
    pub fn tick_recovery(&mut self) {
        self.recovery.sources.retain(|_, source| self.now.moment < source.expires);
        self.recovery.former_members.retain(|_, until| self.now.moment < *until);
        self.tick_pace();
    }
}

impl Recovery {
    /// The entries after this one are what a follower will need once it has caught up.
    pub fn needed_after(&self, range: RangeId) -> Option<u64> {
        self.sources.values().filter(|source| source.range == range).map(|source| source.index).min()
    }
}
