//! Works out a segment's holes from the index, off the node's loop.
//!
//! Nothing may be allocated in the segment meanwhile. Blocks that are released meanwhile are added at the end.

use super::{holes::Holes, segments::Segments};
use crate::{
    Result,
    disk::{JobId, Output, SegmentId},
    index::Index,
    jobs::{Jobs, Task},
    model::Extent,
};

pub struct Survey {
    id: SegmentId,
    job: JobId,
    /// The holes, and the dead bytes that are in none.
    output: Output<Result<(Holes, u32)>>,
    released: Vec<Extent>,
}

impl Survey {
    pub fn start(id: SegmentId, segments: &Segments, index: &Index, jobs: &mut Jobs) -> Self {
        let bounds = |extent: Extent| (extent.offset_bytes, extent.len_bytes);
        let (view, size, mut taken) =
            (index.segment(id), segments[id].size, Vec::from_iter(segments.busy(id).map(bounds)));
        let (job, output) = jobs.work(Task::Survey, move || {
            taken.extend(view.live_extents()?.into_iter().map(|(extent, _)| bounds(extent)));
            let taken_bytes: u32 = taken.iter().map(|(_, len_bytes)| len_bytes).sum();
            let holes = Holes::around(taken, size);
            let stranded = size.saturating_sub(taken_bytes + holes.total_bytes());
            Ok((holes, stranded))
        });
        Self { id, job, output, released: Vec::new() }
    }

    pub fn id(&self) -> SegmentId {
        self.id
    }

    pub fn job(&self) -> JobId {
        self.job
    }

    pub fn on_release(&mut self, blocks: Extent) {
        if blocks.segment == self.id {
            self.released.push(blocks);
        }
    }

    /// Call once its job has ended.
    pub fn finish(self, segments: &mut Segments) -> Result<Holes> {
        let (mut holes, stranded) = self.output.take()?;
        self.released.iter().for_each(|blocks| holes.add(blocks.offset_bytes, blocks.len_bytes));
        segments.set_stranded(self.id, if segments[self.id].live + segments[self.id].busy > 0 { stranded } else { 0 });
        Ok(holes)
    }
}
