//! Whether the log's next file is worth *priming*: filling with zeros before the log writes to it.
//!
//! A sync of blocks that were reserved but never written also commits the file system's own journal, which makes it
//! three times as slow. Zeros pay for that once for many batches, but they double what the blobs write. So they are
//! written only while the blobs are a small part of what batches cost anyway.

use super::Rate;
use std::time::Duration;

/// What such a commit writes, on ext4.
const COMMIT_BYTES: u64 = 16 << 10;
/// How often a byte of a header is written: in the journal, in a checkpoint, and in the index's merges.
const HEADER_WEIGHT: u64 = 4;

/// What a batch wrote.
#[derive(Clone, Copy, Debug, Default)]
pub struct BatchSize {
    pub blob_bytes: u64,
    /// Those, and its header if that lies beside them.
    pub segment_bytes: u64,
    /// Without its padding.
    pub header_bytes: u64,
}

#[derive(Default)]
pub struct Priming {
    blobs: Rate,
    overhead: Rate,
    segments: Rate,
}

impl Priming {
    pub fn on_batch(&mut self, size: BatchSize) {
        self.blobs.since_tick += size.blob_bytes;
        self.segments.since_tick += size.segment_bytes;
        self.overhead.since_tick += HEADER_WEIGHT * size.header_bytes + COMMIT_BYTES * u64::from(size.blob_bytes > 0);
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.blobs.tick(elapsed);
        self.overhead.tick(elapsed);
        self.segments.tick(elapsed);
    }

    /// How fast zeros are needed, if they are worth it.
    pub fn bytes_per_s(&self) -> Option<u64> {
        (self.blobs.per_s < self.overhead.per_s).then_some(self.segments.per_s)
    }
}
