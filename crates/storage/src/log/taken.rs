//! Shows that a batch came after a later checkpoint than the index has, where its header is too old to name one.
//!
//! Blocks are given to another blob only once a checkpoint has let go of them. So a batch that may follow this
//! checkpoint uses none that it has, and none that an earlier batch has. A row that damage may have outdated proves nothing.

use crate::{
    Result,
    disk::SegmentId,
    index::Index,
    model::{Batch, Extent, Note},
    salvage::Loss,
};
use oncekv_types::Span;
use std::collections::BTreeMap;

/// For each segment that one of the batches uses: where its extents begin and end.
pub struct Taken(BTreeMap<SegmentId, BTreeMap<u32, u32>>);

impl Taken {
    /// What the checkpoint has where those batches write. `held` are the extents of its unapplied entries. Blocks.
    pub fn load<'a>(
        index: &Index,
        loss: &Loss,
        held: Vec<Extent>,
        batches: impl Iterator<Item = &'a Batch>,
    ) -> Result<Self> {
        let used = batches.flat_map(|batch| &batch.notes).flat_map(Note::extents);
        let mut taken = Self(used.map(|extent| (extent.segment, BTreeMap::new())).collect());
        let segments = Vec::from_iter(taken.0.keys().copied());
        held.into_iter().for_each(|extent| taken.note(extent));
        for &segment in &segments {
            let live = index.segment(segment).live_extents()?.into_iter().map(|(extent, _)| extent);
            live.filter(|&extent| !loss.touches_extent(extent)).for_each(|extent| taken.note(extent));
        }
        if segments.iter().any(|&segment| loss.touches_extents_of(segment)) {
            for row in index.view().items(&Span::stored()) {
                let (key, record) = row?;
                if !loss.touches_item(&key) {
                    record.slots().flat_map(|slot| slot.place.extents()).for_each(|&extent| taken.note(extent));
                }
            }
        }
        Ok(taken)
    }

    fn note(&mut self, extent: Extent) {
        if let Some(taken) = self.0.get_mut(&extent.segment) {
            taken.insert(extent.offset_bytes, extent.end_bytes());
        }
    }

    /// Returns whether all of the batch's extents were free.
    pub fn take(&mut self, batch: &Batch) -> bool {
        for &extent in batch.notes.iter().flat_map(Note::extents) {
            let before_its_end = self.0[&extent.segment].range(..extent.end_bytes()).next_back();
            if before_its_end.is_some_and(|(_, &end)| end > extent.offset_bytes) {
                return false;
            }
            self.note(extent);
        }
        true
    }
}
