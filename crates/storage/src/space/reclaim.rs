//! Gives dead blocks back while a store opens. It can't run without a checkpoint, which a full file system would refuse.

use super::{Segments, files::next_to_punch, holes::Holes};
use crate::{
    Result,
    disk::{Disk, Job},
    index::Index,
    model::Extent,
};

/// Punches holes until the file system has `wanted_bytes` free, or none is left. Spares what `needed` names, and everything
/// if the index has no checkpoint, since it may have been lost. Blocks.
///
/// The holes need no sync. Their blocks are dead by the last checkpoint, so it does no harm if a power cut brings them back.
pub fn reclaim_now(disk: &dyn Disk, index: &Index, needed: &[Extent], wanted_bytes: u64) -> Result<()> {
    if index.view().checkpoint()?.number == 0 {
        return Ok(());
    }
    let segments = Segments::load(index.view(), &disk.files()?, &[], None)?;
    for (id, segment) in segments.iter().filter(|(_, it)| it.backed > it.live + it.stranded) {
        if disk.usage().free_bytes >= wanted_bytes {
            break;
        }
        let live = index.segment(id).live_extents()?.into_iter().map(|(extent, _)| extent);
        let taken = live.chain(needed.iter().copied().filter(|extent| extent.segment == id));
        let mut holes = Holes::around(taken.map(|it| (it.offset_bytes, it.len_bytes)).collect(), segment.size);
        while holes.total_bytes() > 0 {
            let regions = next_to_punch(id, &mut holes).iter().map(Extent::region).collect();
            if let Err(error) = disk.run(Job::Punch(regions)).into_result() {
                tracing::warn!(?id, %error, "space could not be given back");
                break;
            }
        }
    }
    Ok(())
}
