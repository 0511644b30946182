//! A hash by which a restart tells a blob from whatever lay in its blocks before. See `journal/one-hash.md`.
//!
//! A checksum can't do that, since a client can make many values with the same one. The node that a value first reaches
//! takes the hash, while the bytes are in its cache, and every replica uses that.
//!
//! Invariant: no client learns a seed. So a hash is no part of a [`Value`]'s encoding, and only peers' messages carry it.

use crate::{Certainty, Format, Outlook, Value, hash_bytes};
use minicbor::{CborLen, Decode, Encode};
use std::num::NonZeroU64;

/// Format 7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct BlobHash {
    #[n(0)]
    pub seed: NonZeroU64,
    #[n(1)]
    pub hash: u64,
}

impl BlobHash {
    pub fn of(seed: NonZeroU64, bytes: &[u8]) -> Self {
        Self { seed, hash: hash_bytes(seed.get(), bytes) }
    }
}

/// Gives hashes to the values that clients bring to one node.
#[derive(Clone, Copy)]
pub struct BlobHasher {
    /// Random.
    pub seed: NonZeroU64,
    /// A shorter value is left to each replica's log.
    pub least_bytes: u64,
}

impl BlobHasher {
    pub fn hash(self, value: &mut Value, outlook: &Outlook) {
        let is_allowed = outlook.certainty != Certainty::Unknown && outlook.format >= Format::SEVENTH;
        // One that came compressed will be stored so.
        if is_allowed && value.size_bytes() >= self.least_bytes && value.compressed().is_none() {
            value.set_hash(Some(BlobHash::of(self.seed, value.bytes())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode;

    #[test]
    fn a_value_gets_a_hash_only_once_format_7_is_known_to_be_active_and_its_encoding_never_shows_it() {
        let (hasher, plain) = (BlobHasher { seed: NonZeroU64::MIN, least_bytes: 4 }, Value::new("blob".into()));
        for (format, certainty, has_hash) in [
            (Format::SIXTH, Certainty::Confirmed, false),
            (Format::SEVENTH, Certainty::Unknown, false),
            (Format::SEVENTH, Certainty::Confirmed, true),
        ] {
            let mut value = plain.clone();
            hasher.hash(&mut value, &Outlook { format, certainty, ..Outlook::default() });
            assert_eq!((value.hash().is_some(), encode(&value)), (has_hash, encode(&plain)));
        }
    }
}
