//! Runs of blocks in a segment, and their sizes.

use crate::{
    Result,
    disk::{BLOCK_BYTES, FileId, Region, SegmentId},
    index::View,
    schema::{self, Table},
};
use oncekv_types::Key;
use serde::{Deserialize, Serialize};

/// Where this node keeps a value, or a piece of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub segment: SegmentId,
    pub start: u32,
    pub blocks: u32,
}

impl Extent {
    pub fn region(&self) -> Region {
        Region { file: FileId::Segment(self.segment), offset_bytes: bytes(self.start), len_bytes: bytes(self.blocks) }
    }

    pub fn adjoins(&self, next: &Extent) -> bool {
        self.segment == next.segment && self.start + self.blocks == next.start
    }
}

pub fn blocks(bytes: u64) -> u32 {
    bytes.div_ceil(BLOCK_BYTES) as u32
}

pub fn bytes(blocks: u32) -> u64 {
    u64::from(blocks) * BLOCK_BYTES
}

pub fn total_bytes<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> u64 {
    extents.into_iter().map(|extent| bytes(extent.blocks)).sum()
}

/// A segment's live extents and whose they are, without reading the segment.
pub fn live_extents(view: &View, segment: SegmentId) -> impl Iterator<Item = Result<(Extent, Key)>> + '_ {
    let (start, end) = (schema::extent_key(segment.number, 0), schema::extent_key(segment.number + 1, 0));
    view.range(Table::Extents, &start, Some(&end)).map(move |row| {
        let (at, (blocks, key)) = row?;
        Ok((Extent { segment, start: schema::number(&at) as u32, blocks }, key))
    })
}
