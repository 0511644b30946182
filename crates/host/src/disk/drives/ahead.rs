//! Bytes that were read ahead of scans. A scan visits many files in turn, and goes on in each where it left off. With a
//! seek for each value it would get a tenth of the drive's speed.
//!
//! Invariant: bytes serve once, for a short time, and never after their file has changed. So `verify` and the scrub
//! still see what the device has.

use bytes::{Buf, Bytes};
use oncekv_storage::disk::{BLOCK_BYTES, FileId, Region};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How far a scan's second read of a file goes on. Each later one goes twice as far, up to the most.
const FIRST_BYTES: u64 = 1 << 20;
const MOST_BYTES: u64 = 4 << 20;
const LEAST_BYTES: u64 = 256 << 10;
/// A read still goes on from the last if it skips this much, as it does dead values. Passing over them is quicker than a seek.
const GAP_BYTES: u64 = 512 << 10;
const MOST_STREAMS: usize = 1024;
const LASTS: Duration = Duration::from_secs(10);

pub struct Ahead {
    /// The one that was used last comes last.
    streams: VecDeque<Stream>,
    held_bytes: u64,
    limit_bytes: u64,
}

/// Where a scan has got to in a file.
pub struct Stream {
    pub file: FileId,
    pub offset_bytes: u64,
    /// What follows there.
    pub bytes: Bytes,
    /// How far its last read of the device went beyond what was wanted.
    pub reach_bytes: u64,
    pub read_at: Instant,
    /// That read met the file's end.
    pub has_ended: bool,
}

impl Stream {
    pub fn after(region: Region) -> Self {
        let (file, offset_bytes) = (region.file, region.offset_bytes + region.len_bytes);
        Self { file, offset_bytes, bytes: Bytes::new(), reach_bytes: 0, read_at: Instant::now(), has_ended: false }
    }

    pub fn skip_to(&mut self, offset_bytes: u64) {
        self.bytes.advance(self.bytes.len().min((offset_bytes - self.offset_bytes) as usize));
        self.offset_bytes = offset_bytes;
        if self.bytes.is_empty() {
            // Or its memory would stay.
            self.bytes = Bytes::new();
        }
    }

    pub fn end_bytes(&self) -> u64 {
        self.offset_bytes + self.bytes.len() as u64
    }
}

impl Ahead {
    pub fn new(limit_bytes: u64) -> Self {
        Self { streams: VecDeque::new(), held_bytes: 0, limit_bytes }
    }

    /// The stream that this read goes on with.
    pub fn take(&mut self, region: Region) -> Option<Stream> {
        let goes_on = |stream: &Stream| {
            stream.file == region.file
                && (stream.offset_bytes..=stream.end_bytes() + GAP_BYTES).contains(&region.offset_bytes)
        };
        self.remove_last(goes_on)
    }

    /// A stream that has used most of what was read for it.
    pub fn take_hungry(&mut self) -> Option<Stream> {
        self.remove_last(|stream| !stream.has_ended && (stream.bytes.len() as u64) < stream.reach_bytes / 2)
    }

    fn remove_last(&mut self, is_wanted: impl Fn(&Stream) -> bool) -> Option<Stream> {
        let stream = self.streams.remove(self.streams.iter().rposition(is_wanted)?)?;
        self.held_bytes -= held_bytes(&stream);
        Some(stream)
    }

    /// How far a stream's next read of the device should go. With many streams each gets less, or they would push
    /// each other's bytes out.
    pub fn next_reach_bytes(&self, stream: &Stream) -> u64 {
        let streams = 1 + self.streams.iter().filter(|other| !other.bytes.is_empty()).count() as u64;
        let share_bytes = (self.limit_bytes / 2 / streams).max(LEAST_BYTES) / BLOCK_BYTES * BLOCK_BYTES;
        (2 * stream.reach_bytes).clamp(FIRST_BYTES, MOST_BYTES).min(share_bytes)
    }

    pub fn put(&mut self, stream: Stream) {
        self.held_bytes += held_bytes(&stream);
        self.streams.push_back(stream);
        while self.held_bytes > self.limit_bytes || self.streams.len() > MOST_STREAMS {
            self.held_bytes -= self.streams.pop_front().as_ref().map_or(0, held_bytes);
        }
    }

    pub fn forget(&mut self, file: FileId) {
        self.retain(|stream| stream.file != file);
    }

    pub fn expire(&mut self, now: Instant) {
        self.retain(|stream| now.saturating_duration_since(stream.read_at) < LASTS);
    }

    fn retain(&mut self, is_kept: impl Fn(&Stream) -> bool) {
        self.streams.retain(is_kept);
        self.held_bytes = self.streams.iter().map(held_bytes).sum();
    }
}

/// Its memory is freed only as a whole.
fn held_bytes(stream: &Stream) -> u64 {
    if stream.bytes.is_empty() { 0 } else { stream.reach_bytes.max(stream.bytes.len() as u64) }
}
