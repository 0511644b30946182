//! A hash by which a restart tells a blob from whatever lay in its blocks before. See `journal/one-hash.md`.
//!
//! A checksum can't do that, since a client can make many values with the same one. The node that a value first reaches
//! takes the hash, while the bytes are in its cache, and every replica uses that.
//!
//! Invariant: no client learns a seed. So a hash is no part of a [`Value`]'s encoding, and only peers' messages carry it.

use crate::{Value, hash_bytes};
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
    pub fn give_hash(self, value: &mut Value) {
        // One that came compressed will be stored so.
        if value.size_bytes() >= self.least_bytes && value.compressed().is_none() {
            value.set_hash(Some(BlobHash::of(self.seed, value.bytes())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode;

    #[test]
    fn a_value_s_encoding_never_shows_its_hash() {
        let (hasher, plain) = (BlobHasher { seed: NonZeroU64::MIN, least_bytes: 4 }, Value::new("blob".into()));
        let mut value = plain.clone();
        hasher.give_hash(&mut value);
        assert_eq!((value.hash().is_some(), encode(&value)), (true, encode(&plain)));
    }
}
