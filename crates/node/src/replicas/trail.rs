//! Follows one value through the records of [moves](super::moves).
//!
//! A record names the version that it has moved. None names the value's if that was saved anew first, or if a later move between
//! the same two names has replaced the record. The later move may be another value's.
//!
//! Invariant: a trail has a record for each pair of names between which the value has moved. Once no record names its version,
//! those are all that can be reached from there, and that are recent enough.

use oncekv_types::{Item, Move, Stamp, Version};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Trail {
    ahead: Vec<Move>,
    /// By the versions that they gave. A value may go between the same two names again.
    passed: BTreeSet<Version>,
    /// Since when the value had the last version that is known, once it may have been moved as another.
    uncertain_since: Option<Stamp>,
}

impl Trail {
    /// Of the value that this has moved.
    pub fn from_move(moved: Move) -> Self {
        Self { passed: [moved.to.version].into(), ahead: vec![moved], uncertain_since: None }
    }

    /// Of an item's value. The records are those of its key.
    pub fn from_item(item: &Item, records: Vec<Move>) -> Self {
        let mut trail = Self::default();
        trail.add(item.version, item.stamp(), records);
        trail
    }

    /// Whether all its moves so far have been of that very value, unchanged.
    pub fn is_certain(&self) -> bool {
        self.uncertain_since.is_none()
    }

    /// Takes the records of the move's new name. Returns whether the value is known to have left that.
    pub fn go_on(&mut self, moved: &Move, records: Vec<Move>) -> bool {
        self.add(moved.to.version, moved.to.began, records)
    }

    fn add(&mut self, version: Version, since: Stamp, mut records: Vec<Move>) -> bool {
        let is_named = self.is_certain() && records.iter().any(|moved| moved.version == version);
        let since = self.uncertain_since.unwrap_or(since);
        records.retain(|moved| if is_named { moved.version == version } else { moved.stamp >= since });
        if !is_named && !records.is_empty() {
            self.uncertain_since = Some(since);
        }
        self.ahead.extend(records.into_iter().filter(|moved| self.passed.insert(moved.to.version)));
        is_named
    }

    /// A move that has not been looked at yet.
    pub fn pop(&mut self) -> Option<Move> {
        self.ahead.pop()
    }
}
