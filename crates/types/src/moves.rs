//! The record that a move leaves under its old name. Format 7.

use crate::{Key, Span, Stamp, Version, checksum};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Where a move takes a value.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Destination {
    #[n(0)]
    pub key: Key,
    /// The value's, under that key.
    #[n(1)]
    pub version: Version,
    /// The time at which the move began. A later stamp on that key is of the move, or of what followed it.
    #[n(2)]
    pub began: Stamp,
    /// Format 8, in a record. A replica of that key's range which has reached this stamp has had the value, or has its intent.
    #[n(3)]
    pub had_by: Option<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Move {
    #[n(0)]
    pub from: Key,
    /// The value's, under its old name.
    #[n(1)]
    pub version: Version,
    /// Of the entry that took the value from there. The new name's range had committed its part by then.
    #[n(2)]
    pub stamp: Stamp,
    #[n(3)]
    pub to: Destination,
}

/// A range has one record for each such pair: that of the last move.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct MoveName {
    #[n(0)]
    pub from: Key,
    #[n(1)]
    pub to: Key,
}

impl Move {
    pub fn name(&self) -> MoveName {
        MoveName { from: self.from.clone(), to: self.to.key.clone() }
    }
}

/// Chooses moves by their new names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct MoveTargets {
    #[n(0)]
    pub spans: Vec<Span>,
    /// Of single keys.
    #[n(1)]
    pub checksums: BTreeSet<u64>,
}

impl MoveTargets {
    pub fn of<'a>(keys: impl IntoIterator<Item = &'a Key>) -> Self {
        Self { spans: Vec::new(), checksums: keys.into_iter().map(|key| checksum(key.raw())).collect() }
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.spans.iter().any(|span| span.contains(key)) || self.checksums.contains(&checksum(key.raw()))
    }
}
