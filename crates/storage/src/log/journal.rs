//! The ring of batch headers: where the next goes, and how much of it replay would need.

use crate::{
    disk::{BLOCK_BYTES, FileId, Region, Run},
    model::{Checkpoint, JournalPoint},
};
use bytes::Bytes;
use std::ops::Range;

pub struct Journal {
    len_bytes: u64,
    salt: u64,
    /// After the last batch that was begun, and after the last that is synced.
    head: JournalPoint,
    synced: JournalPoint,
    /// The last durable checkpoint, and where replay would start.
    checkpoint: u64,
    tail_bytes: u64,
    /// What the head last passed over, unwritten, to begin at the front again.
    skipped: Range<u64>,
}

impl Journal {
    /// An empty one, whose first batch follows `batch`.
    pub fn new(len_bytes: u64, salt: u64, batch: u64) -> Self {
        let start = JournalPoint { batch, offset_bytes: 0 };
        Self { len_bytes, salt, head: start, synced: start, checkpoint: 0, tail_bytes: 0, skipped: 0..0 }
    }

    pub fn salt(&self) -> u64 {
        self.salt
    }

    pub fn checkpoint(&self) -> u64 {
        self.checkpoint
    }

    pub fn head(&self) -> JournalPoint {
        self.head
    }

    pub fn synced(&self) -> JournalPoint {
        self.synced
    }

    /// A header ends with the note that brings it to this size.
    pub fn header_bytes(&self) -> u64 {
        self.len_bytes / 16
    }

    /// The largest header, wrapped, fits in the quarter that is left.
    pub fn is_full(&self) -> bool {
        self.head.offset_bytes - self.tail_bytes > self.len_bytes / 4 * 3
    }

    pub fn is_nearly_full(&self) -> bool {
        self.head.offset_bytes - self.tail_bytes > self.len_bytes / 3 * 2
    }

    /// `annexed_bytes` of headers lie elsewhere. They take as long to replay.
    pub fn wants_checkpoint(&self, annexed_bytes: u64) -> bool {
        self.synced.offset_bytes - self.tail_bytes + annexed_bytes > self.len_bytes / 2
    }

    /// Whether the file's byte at this offset belongs to a header that replay would need.
    pub fn needs(&self, offset_bytes: u64) -> bool {
        let at = self.tail_bytes + (offset_bytes + self.len_bytes - self.tail_bytes % self.len_bytes) % self.len_bytes;
        offset_bytes < self.len_bytes && at < self.head.offset_bytes && !self.skipped.contains(&at)
    }

    /// Puts the header at the head, or at the front if it would not fit before the end.
    pub fn append(&mut self, batch: u64, header: Bytes) -> Run {
        let len_bytes = (header.len() as u64).next_multiple_of(BLOCK_BYTES);
        let mut at = self.head.offset_bytes;
        if at % self.len_bytes + len_bytes > self.len_bytes {
            self.skipped = at..at.next_multiple_of(self.len_bytes);
            at = self.skipped.end;
        }
        self.head = JournalPoint { batch, offset_bytes: at + len_bytes };
        assert!(
            at + len_bytes - self.tail_bytes <= self.len_bytes,
            "a header of {len_bytes} bytes overran the journal"
        );
        let region = Region { file: FileId::Journal, offset_bytes: at % self.len_bytes, len_bytes };
        Run { region, parts: vec![(0, header)] }
    }

    /// For a batch whose header lies in an annex.
    pub fn pass(&mut self, batch: u64) {
        self.head.batch = batch;
    }

    pub fn on_sync(&mut self, through: JournalPoint) {
        self.synced = through;
    }

    pub fn on_checkpoint(&mut self, checkpoint: &Checkpoint) {
        (self.checkpoint, self.tail_bytes) = (checkpoint.number, checkpoint.replay_from.offset_bytes);
    }
}
