//! Where a blob's bytes are.

use crate::disk::{BLOCK_BYTES, FileId, Region, SegmentId};
use bytes::Bytes;
use smallvec::SmallVec;

/// A segment is under 4 GiB, so offsets and lengths within one are `u32`.
pub const BLOCK: u32 = BLOCK_BYTES as u32;

/// Bytes of a segment that hold a blob, or a piece of one, and the padding after it.
///
/// The extents of one write cover its blocks exactly. Most are whole blocks, but small blobs may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    pub segment: SegmentId,
    pub offset_bytes: u32,
    pub len_bytes: u32,
}

pub type Extents = SmallVec<[Extent; 1]>;

impl Extent {
    pub fn between(segment: SegmentId, offset_bytes: u32, end_bytes: u32) -> Self {
        Self { segment, offset_bytes, len_bytes: end_bytes - offset_bytes }
    }

    pub fn end_bytes(&self) -> u32 {
        self.offset_bytes + self.len_bytes
    }

    /// The blocks that it touches.
    pub fn blocks(&self) -> Self {
        Self::between(self.segment, self.offset_bytes / BLOCK * BLOCK, padded(self.end_bytes()))
    }

    /// The blocks that it shares with nothing.
    pub fn own_blocks(&self) -> Option<Self> {
        let (start, end) = (padded(self.offset_bytes), self.end_bytes() / BLOCK * BLOCK);
        (start < end).then(|| Self::between(self.segment, start, end))
    }

    /// The blocks that it touches, for a job.
    pub fn region(&self) -> Region {
        let Self { segment, offset_bytes, len_bytes } = self.blocks();
        Region { file: FileId::Segment(segment), offset_bytes: offset_bytes.into(), len_bytes: len_bytes.into() }
    }

    /// What it takes of the flash.
    pub fn flash_bytes(&self) -> u64 {
        if self.segment.is_cold() { 0 } else { self.len_bytes.into() }
    }

    pub fn adjoins(&self, next: &Self) -> bool {
        self.segment == next.segment && self.end_bytes() == next.offset_bytes
    }
}

pub(crate) fn padded(bytes: u32) -> u32 {
    bytes.next_multiple_of(BLOCK)
}

pub fn total_bytes<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> u64 {
    extents.into_iter().map(|extent| u64::from(extent.len_bytes)).sum()
}

/// Where this node keeps a blob. It means nothing on another node, so no message has room for one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Place(pub(crate) Site);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum Site {
    /// The blob never arrived: it had been overwritten by the time it was sent, or there was no room for it.
    #[default]
    Nowhere,
    /// In the journal's header, and then in the index.
    Inline(Bytes),
    Extents(Extents),
}

impl Place {
    pub fn inline(bytes: Bytes) -> Self {
        Self(Site::Inline(bytes))
    }

    /// Runs of whole blocks, each as its segment, first block and number of blocks.
    pub fn blocks(runs: impl IntoIterator<Item = (SegmentId, u32, u32)>) -> Self {
        let extent = |(segment, first, blocks)| Extent::between(segment, first * BLOCK, (first + blocks) * BLOCK);
        Self(Site::Extents(runs.into_iter().map(extent).collect()))
    }

    /// The extents that hold these of the blob's bytes. Nowhere, if there are none.
    pub(crate) fn part(&self, bytes: std::ops::Range<u32>) -> Self {
        let (mut part, mut passed_bytes) = (Extents::new(), 0);
        for extent in self.extents() {
            let clip = |at: u32| extent.offset_bytes + at.saturating_sub(passed_bytes).min(extent.len_bytes);
            part.extend(
                Some(Extent::between(extent.segment, clip(bytes.start), clip(bytes.end))).filter(|it| it.len_bytes > 0),
            );
            passed_bytes += extent.len_bytes;
        }
        Self(if part.is_empty() { Site::Nowhere } else { Site::Extents(part) })
    }

    pub(crate) fn is_nowhere(&self) -> bool {
        matches!(self.0, Site::Nowhere)
    }

    pub(crate) fn extents(&self) -> &[Extent] {
        match &self.0 {
            Site::Extents(extents) => extents,
            Site::Nowhere | Site::Inline(_) => &[],
        }
    }

    pub(crate) fn is_on_flash(&self) -> bool {
        self.extents().first().is_some_and(|extent| !extent.segment.is_cold())
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        total_bytes(self.extents())
    }
}
