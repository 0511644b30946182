//! What a mirror's target needs in order to take another cluster's changes. All of it begins with format 5.
//!
//! Invariant: a change applies only if its key has not changed since its [`Ticket`] was taken. A worker takes that before it
//! reads the source, so whatever the change replaces was read earlier. No clock and no stamp of the source is trusted.

use crate::{Guard, Item, Stamp, Value, Version, format};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

/// Marks an item that a mirror has stored. It is a digest of the name that the item's base has at the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct Mirrored(#[n(0)] NonZeroU64);

impl Mirrored {
    pub fn with_base(source_base: Version) -> Self {
        Self(NonZeroU64::MIN | xxhash_rust::xxh3::xxh3_64(&format::encode(&source_base)))
    }
}

/// Both stamps are the target's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct Ticket {
    /// What a point had for the key, before the source was read.
    #[n(0)]
    pub seen: Stamp,
    /// An item that no mirror has stored is replaced only if its stamp is no greater.
    #[n(1)]
    pub replaces: Option<Stamp>,
}

/// A node of release 0.7.0 passes one on for the mirror of 0.6.0. A leader of this release refuses it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct MirrorChange {
    /// As the source has it. `None` deletes.
    #[n(0)]
    pub item: Option<Item>,
    /// The item's own blob, or no bytes.
    #[n(1)]
    pub blob: Value,
    #[n(2)]
    pub guard: Option<Box<Guard>>,
    #[n(3)]
    pub ticket: Ticket,
    /// Format 6. In place of a delete, it destroys this version, unless its range has been fenced. No older value comes back.
    #[n(4)]
    pub erases: Option<Version>,
}

/// Nothing changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum MirrorRefusal {
    /// Since the ticket was taken, the key may have changed, or its range has been fenced.
    #[n(0)]
    Stale,
    /// Somebody else wrote the key's value.
    #[n(1)]
    Conflict,
    #[n(2)]
    LacksBase,
    /// The blob doesn't give the item's value.
    #[n(3)]
    Damaged,
    /// Format 6. The target has expired this very value, and would again.
    #[n(4)]
    Expired,
    /// Format 7. A row came without its value, and its key has no other with that version.
    #[n(5)]
    LacksValue,
}

impl Item {
    /// From format 6, it holds for every value that a batch has moved or copied to its key, until that is stored whole again.
    pub fn may_have_moved(&self) -> bool {
        self.has_moved_base() || self.stamped.is_some_and(|it| it.origin.is_some() && it.mirrored.is_none())
    }
}
