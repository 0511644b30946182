//! The segments that hold headers too, so that a batch of small records is one write and one sync.
//!
//! A header that lies beside its blobs takes free blocks as they do, and dies with the next checkpoint. Replay finds it
//! by searching all of the segment, which is then an *annex* of the journal.
//!
//! Invariant: whichever checkpoint a replay starts from, the annex of each later header is named by that checkpoint, or
//! by earlier batches in the journal that follow it.
//!
//! A file that is shorter than its segment may have been cut at any time, so that alone proves no loss. A segment is
//! therefore *measured* while it is named for the first time, and its last name says how long the file then was.

use crate::{
    disk::{Job, SegmentId},
    jobs::{Jobs, Task},
    model::{Annex, BLOCK, Extent},
};
use std::collections::BTreeMap;

/// A restart reads those of two checkpoints at most.
const MOST_BYTES: u64 = 256 << 20;
/// Replay reads an annex in pieces that overlap by this much.
pub const LONGEST_HEADER_BYTES: u64 = 256 << 10;

/// Two headers in the journal name an annex, so that damage to one doesn't look like the log's torn end.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    NamedOnce,
    Measured,
    NamedTwice,
}

/// Since the last checkpoint began.
#[derive(Default)]
pub struct Annexes {
    named: BTreeMap<SegmentId, Stage>,
    named_bytes: u64,
    header_bytes: u64,
}

impl Annexes {
    pub fn has(&self, segment: SegmentId) -> bool {
        self.named.get(&segment) == Some(&Stage::NamedTwice)
    }

    /// What the header that is about to go into the journal should say of this one, if anything.
    pub fn name(&mut self, segment: SegmentId, len_bytes: u32, jobs: &mut Jobs) -> Option<Annex> {
        let (stage, seen_bytes) = match self.named.get(&segment) {
            None if self.named_bytes + u64::from(len_bytes) <= MOST_BYTES => {
                self.named_bytes += u64::from(len_bytes);
                let last_block = Extent::between(segment, len_bytes - BLOCK, len_bytes);
                jobs.start(Job::Read(vec![last_block.region()].into()), Task::Measure(segment));
                (Stage::NamedOnce, None)
            }
            Some(Stage::Measured) => (Stage::NamedTwice, Some(len_bytes)),
            _ => return None,
        };
        self.named.insert(segment, stage);
        Some(Annex { segment, seen_bytes })
    }

    /// Its last block could be read.
    pub fn on_measured(&mut self, segment: SegmentId) {
        if let Some(stage @ Stage::NamedOnce) = self.named.get_mut(&segment) {
            *stage = Stage::Measured;
        }
    }

    pub fn on_header(&mut self, len_bytes: u64) {
        self.header_bytes += len_bytes;
    }

    pub fn header_bytes(&self) -> u64 {
        self.header_bytes
    }
}
