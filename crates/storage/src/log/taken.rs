//! Shows that a batch came after a later checkpoint than the index has, where its header is too old to name one.
//!
//! Blocks are given to another blob only once a checkpoint has let go of them. So a batch that may follow this
//! checkpoint uses none that it has, and none that an earlier batch has.

use crate::{
    Result,
    disk::SegmentId,
    index::Index,
    model::{Batch, Extent, Note},
};
use std::collections::{BTreeMap, btree_map::Entry};

pub struct Taken<'a> {
    index: &'a Index,
    /// Those of the checkpoint's unapplied entries.
    held: Vec<Extent>,
    /// For each segment that a batch has used: where its extents begin and end.
    by_segment: BTreeMap<SegmentId, BTreeMap<u32, u32>>,
}

impl<'a> Taken<'a> {
    pub fn new(index: &'a Index, held: Vec<Extent>) -> Self {
        Self { index, held, by_segment: BTreeMap::new() }
    }

    /// Returns whether all of the batch's extents were free. Blocks.
    pub fn take(&mut self, batch: &Batch) -> Result<bool> {
        for extent in batch.notes.iter().flat_map(Note::extents) {
            let taken = match self.by_segment.entry(extent.segment) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let live = self.index.segment(extent.segment).live_extents()?.into_iter().map(|(live, _)| live);
                    let held = self.held.iter().copied().filter(|held| held.segment == extent.segment);
                    unknown.insert(live.chain(held).map(|it| (it.offset_bytes, it.end_bytes())).collect())
                }
            };
            if taken.range(..extent.end_bytes()).next_back().is_some_and(|(_, &end)| end > extent.offset_bytes) {
                return Ok(false);
            }
            taken.insert(extent.offset_bytes, extent.end_bytes());
        }
        Ok(true)
    }
}
