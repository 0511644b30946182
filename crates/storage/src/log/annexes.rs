//! The segments that hold headers too, so that a batch of small records is one write and one sync.
//!
//! A header that lies beside its blobs takes free blocks as they do, and dies with the next checkpoint. Replay finds it
//! by searching all of the segment, which is then an *annex* of the journal.
//!
//! Invariant: whichever checkpoint a replay starts from, the annex of each later header is named by that checkpoint, or
//! by earlier batches in the journal that follow it.

use crate::disk::SegmentId;
use std::collections::BTreeMap;

/// By this many headers in the journal, so that damage to one doesn't look like the log's torn end.
const NAMED_TIMES: u8 = 2;
/// A restart reads those of two checkpoints at most.
const MOST_BYTES: u64 = 256 << 20;
/// Replay reads an annex in pieces that overlap by this much.
pub const LONGEST_HEADER_BYTES: u64 = 256 << 10;

/// Since the last checkpoint began.
#[derive(Default)]
pub struct Annexes {
    named: BTreeMap<SegmentId, u8>,
    named_bytes: u64,
    header_bytes: u64,
}

impl Annexes {
    pub fn has(&self, segment: SegmentId) -> bool {
        self.named.get(&segment) == Some(&NAMED_TIMES)
    }

    /// Whether the header that is about to go into the journal should name this one.
    pub fn name(&mut self, segment: SegmentId, len_bytes: u32) -> bool {
        let more_bytes = if self.named.contains_key(&segment) { 0 } else { len_bytes.into() };
        if self.has(segment) || self.named_bytes + more_bytes > MOST_BYTES {
            return false;
        }
        self.named_bytes += more_bytes;
        *self.named.entry(segment).or_default() += 1;
        true
    }

    pub fn on_header(&mut self, len_bytes: u64) {
        self.header_bytes += len_bytes;
    }

    pub fn header_bytes(&self) -> u64 {
        self.header_bytes
    }
}
