//! Gives dead blocks back while a store opens. It can't run without a checkpoint, which a full file system would refuse.

use super::{Segments, files::next_to_punch, holes::Holes};
use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, Job, SegmentId},
    index::Index,
    model::Extent,
};

const READ_BYTES: u32 = 1 << 20;

/// Punches holes until the file system has `wanted_bytes` free, or none is left. Spares what `needed` names. Blocks.
///
/// A segment that `may_hide_blobs` gives only its blocks of zeros, since a hole reads the same. So do all if the index
/// has no checkpoint, since it may have been lost.
///
/// The holes need no sync. Their blocks are dead by the last checkpoint, so it does no harm if a power cut brings them back.
pub fn reclaim_now(
    disk: &dyn Disk,
    index: &Index,
    needed: &[Extent],
    wanted_bytes: u64,
    may_hide_blobs: impl Fn(SegmentId) -> bool,
) -> Result<()> {
    let is_lost = index.view().checkpoint()?.number == 0;
    let segments = Segments::load(index.view(), &disk.files()?, &[], |_| false)?;
    for (id, segment) in segments.iter().filter(|(_, it)| it.backed > it.live + it.stranded) {
        if disk.usage().free_bytes >= wanted_bytes {
            break;
        }
        let live = index.segment(id).live_extents()?.into_iter().map(|(extent, _)| extent);
        let taken = live.chain(needed.iter().copied().filter(|extent| extent.segment == id));
        let mut holes = Holes::around(taken.map(|it| (it.offset_bytes, it.len_bytes)).collect(), segment.size);
        if is_lost || may_hide_blobs(id) {
            holes = only_zeros(disk, id, holes)?;
        }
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

/// Blocks that can't be read are left out too.
fn only_zeros(disk: &dyn Disk, id: SegmentId, mut holes: Holes) -> Result<Holes> {
    let mut zeros = Holes::default();
    while let Some((offset, len)) = holes.take(READ_BYTES) {
        let read =
            disk.run(Job::Read(vec![Extent::between(id, offset, offset + len).region()].into())).into_regions()?;
        let blocks = read.iter().flatten().flat_map(|bytes| bytes.chunks(BLOCK_BYTES as usize));
        for (at, block) in (offset..).step_by(BLOCK_BYTES as usize).zip(blocks) {
            if block.iter().all(|&byte| byte == 0) {
                zeros.add(at, BLOCK_BYTES as u32);
            }
        }
    }
    Ok(zeros)
}
