//! Finds where two large sets of extents differ, in one pass over each, in any order and in fixed memory.

use crate::{
    format,
    model::{BLOCK, Extent},
};
use oncekv_types::Key;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Each extent falls into a bucket by where it begins. A bucket's sum is zero if both sets have the same in it.
pub struct Sketch(Vec<AtomicU64>);

impl Sketch {
    pub fn new(memory_bytes: u64) -> Self {
        Self((0..(memory_bytes as usize / size_of::<u64>()).max(1)).map(|_| AtomicU64::new(0)).collect())
    }

    /// For an extent of either set. No set has one twice.
    pub fn toggle(&self, extent: Extent, key: &Key) {
        let (bucket, place) = self.locate(extent);
        self.0[bucket].fetch_xor(xxh3_64_with_seed(key.raw(), place ^ u64::from(extent.len_bytes)), Relaxed);
    }

    /// If not, an extent that one set has there is in the other too.
    pub fn may_differ_at(&self, extent: Extent) -> bool {
        self.0[self.locate(extent).0].load(Relaxed) != 0
    }

    pub fn may_differ(&self) -> bool {
        self.0.iter().any(|sum| sum.load(Relaxed) != 0)
    }

    /// A segment's buckets are in order, so that a walk over the list of extents doesn't wait for memory at each.
    fn locate(&self, extent: Extent) -> (usize, u64) {
        let place = xxh3_64(&format::extent_key(extent.segment, extent.offset_bytes));
        let first = xxh3_64(&extent.segment.number.to_be_bytes());
        let bucket = first.wrapping_add((extent.offset_bytes / BLOCK).into()) % self.0.len() as u64;
        (bucket as usize, place)
    }
}
