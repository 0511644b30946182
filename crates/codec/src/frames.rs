//! A long value is compressed in frames, so that a part of it can be read, checked and expanded alone.
//!
//! The blob is the frames, and then their table as a skippable frame. So to any Zstandard decoder it is just the value.
//! For each frame the table has where it ends (4 bytes), and the checksum of the blob up to there (8), both
//! little-endian. Carrying the last of those on over the table gives the blob's own checksum, which the index has. That
//! covers the table, and the table each frame.

use crate::compress::{expand, is_one_frame, with_expanded, with_frame};
use bytes::Bytes;
use oncekv_types::{Base, Blob, Value, Version, checksum_after};
use std::ops::Range;

/// What each frame but the last expands to. It is a part of the stored format.
pub const FRAME_BYTES: usize = 256 << 10;

const SKIPPABLE_MAGIC: u32 = 0x184d_2a5c;
const HEAD_BYTES: usize = 8;
const ROW_BYTES: usize = 12;

#[derive(Clone, Copy, Default)]
struct End {
    offset_bytes: u32,
    checksum: u64,
}

/// A blob of at most `most_bytes`, in memory of just its size. A short value is one frame, with no table.
pub fn compress(bytes: &[u8], most_bytes: usize) -> Option<Bytes> {
    if bytes.len() <= FRAME_BYTES {
        return with_frame(bytes, |frame| (frame.len() <= most_bytes).then(|| Bytes::copy_from_slice(frame)))?;
    }
    let (mut blob, mut rows, mut checksum) = (Vec::new(), Vec::new(), 0);
    for stretch in bytes.chunks(FRAME_BYTES) {
        with_frame(stretch, |frame| {
            blob.extend_from_slice(frame);
            checksum = checksum_after(checksum, frame);
        })?;
        rows.extend((blob.len() as u32).to_le_bytes());
        rows.extend(checksum.to_le_bytes());
    }
    blob.extend(SKIPPABLE_MAGIC.to_le_bytes());
    blob.extend((rows.len() as u32).to_le_bytes());
    blob.extend(rows);
    (blob.len() <= most_bytes).then(|| blob.into_boxed_slice().into())
}

/// For a blob from outside. `None` unless it is laid out just as [`compress`] would have, so that a read of any part of it
/// gives what a read of the whole does.
pub fn expand_strictly(blob: &Value, size_bytes: u32) -> Option<Vec<u8>> {
    let stored = Blob { version: Version::default(), fingerprint: blob.fingerprint() };
    let (base, blob) = (Base { blob: stored, expanded_bytes: Some(size_bytes) }, blob.bytes());
    if size_bytes as usize <= FRAME_BYTES {
        return is_one_frame(blob).then(|| expand(blob, size_bytes as usize))?;
    }
    let end = &blob[Table::place(base)?];
    let head = [SKIPPABLE_MAGIC, (end.len() - HEAD_BYTES) as u32].map(u32::to_le_bytes);
    let table = Table::read(base, end).filter(|_| end.starts_with(head.as_flattened()))?;
    let mut bytes = Vec::with_capacity(size_bytes as usize);
    for number in 0..table.ends.len() - 1 {
        let frame = blob.get(table.frame(number)).filter(|frame| is_one_frame(frame))?;
        table.with_expanded(number, frame, |part| bytes.extend_from_slice(part))?;
    }
    Some(bytes)
}

/// A table that has been checked.
pub struct Table {
    /// The blob's start, and then each frame's end.
    ends: Vec<End>,
    expanded_bytes: usize,
}

impl Table {
    /// Where the blob has its table, if it has one.
    pub fn place(base: Base) -> Option<Range<usize>> {
        let frames = (base.expanded_bytes? as usize).div_ceil(FRAME_BYTES);
        let end = base.blob.fingerprint.size_bytes as usize;
        Some(end.checked_sub(HEAD_BYTES + frames * ROW_BYTES)?..end).filter(|_| frames > 1)
    }

    /// `None` if the bytes from [`Table::place`] are damaged, or the blob is one long frame, as release 0.2.0 writes.
    pub fn read(base: Base, bytes: &[u8]) -> Option<Self> {
        let mut ends = vec![End::default()];
        for row in bytes.get(HEAD_BYTES..)?.as_chunks::<ROW_BYTES>().0 {
            let (offset_bytes, checksum) = (*row.first_chunk()?, *row.last_chunk()?);
            ends.push(End { offset_bytes: u32::from_le_bytes(offset_bytes), checksum: u64::from_le_bytes(checksum) });
        }
        let last = ends.last()?;
        let is_intact = checksum_after(last.checksum, bytes) == base.blob.fingerprint.checksum
            && Self::place(base)? == (last.offset_bytes as usize..last.offset_bytes as usize + bytes.len())
            && ends.is_sorted_by_key(|end| end.offset_bytes);
        is_intact.then_some(Self { ends, expanded_bytes: base.expanded_bytes? as usize })
    }

    pub fn expanded_bytes(&self) -> usize {
        self.expanded_bytes
    }

    /// Where the blob has this frame.
    pub fn frame(&self, number: usize) -> Range<usize> {
        self.ends[number].offset_bytes as usize..self.ends[number + 1].offset_bytes as usize
    }

    /// `None` unless `frame` is intact.
    pub fn with_expanded<T>(&self, number: usize, frame: &[u8], read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        if checksum_after(self.ends[number].checksum, frame) != self.ends[number + 1].checksum {
            return None;
        }
        with_expanded(frame, FRAME_BYTES.min(self.expanded_bytes - number * FRAME_BYTES), read)
    }
}
