//! What the core knows of large values: which *bundle* of pieces a key or a manifest belongs to.
//!
//! From format 5 on, an entry that may leave pieces unwanted flags their bundle as *dirty* in its own range. So nothing that
//! crashes can forget them, and collectors look at no other bundles. A flag proves nothing: it only asks for that look.

use crate::{Format, Item, Key, PIECES, RangeId, Space, Stamp};
use minicbor::{CborLen, Decode, Encode};
use serde::{Deserialize, Serialize};

/// In [`Space::Internal`], the keys of a bundle's record and pieces begin with this, and then its id.
pub const BUNDLES: &str = "large/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode, CborLen)]
#[cbor(transparent)]
pub struct BundleName(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

impl BundleName {
    /// From a text that begins with the id, in 32 hexadecimal digits.
    fn parse(text: &str) -> Option<Self> {
        Some(Self(u128::from_str_radix(text.get(..32)?, 16).ok()?.to_be_bytes()))
    }

    /// For the key of a record or a piece.
    pub fn of_key(key: &Key) -> Option<Self> {
        Self::parse(key.is_in(Space::Internal).then(|| key.name())?.strip_prefix(BUNDLES)?)
    }

    /// For a manifest.
    pub fn of_item(item: &Item) -> Option<Self> {
        Self::parse(item.attributes.get(PIECES)?)
    }
}

/// One range's flag on a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct DirtyBundle {
    #[n(0)]
    pub range: RangeId,
    #[n(1)]
    pub bundle: BundleName,
    /// Of the last entry that flagged it.
    #[n(2)]
    pub stamp: Stamp,
}

/// A page of the flags in the ranges that one node leads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct DirtyBundles {
    #[n(0)]
    pub flags: Vec<DirtyBundle>,
    /// Where the next page begins. It is empty after the last, and so begins the first again.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub next: Vec<u8>,
    /// Rises when the node hears of a forced recovery, which may have lost flags, or manifests that left none.
    #[n(2)]
    pub recoveries: u64,
    /// If it is before the fifth, entries may leave no flags.
    #[n(3)]
    pub format: Format,
}

/// Which of some bundles an open scan can still show.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, CborLen)]
pub struct PinnedBundles {
    #[n(0)]
    pub bundles: Vec<BundleName>,
    /// Some node has not answered.
    #[n(1)]
    pub is_partial: bool,
}
