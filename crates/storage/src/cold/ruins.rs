//! Frees the room of a file in which every live blob has failed its check, as most do in a very old copy of a drive.
//!
//! Only other bytes, or the file's end, prove that. A read that fails proves nothing. It is a last resort, once no blob
//! can leave the flash, and never on a node with no peer to repair them from.
//!
//! Their repair needs that room, and goes in key order, so it would empty no file until its end. The file's account stays,
//! as that of one which has [gone](crate::space::State::Gone). So its blobs are found again if the current drive returns.

use super::Context;
use crate::{
    Result,
    disk::{Output, SegmentId},
    jobs::{ColdTask, Task},
    model::{Extent, Located, total_bytes},
    space::ColdFiles,
};
use std::collections::{BTreeMap, BTreeSet};

/// The extents that have failed in each file that is being emptied, with their bytes. Only sealed files have any, since no
/// other blob can take those blocks.
#[derive(Default)]
pub struct Ruins(BTreeMap<SegmentId, (BTreeSet<Extent>, u64)>);

impl Ruins {
    pub fn note_failure(&mut self, blob: &Located, files: &ColdFiles) {
        let extents = blob.place().extents();
        if files.get(extents[0].segment).is_some_and(|file| file.is_sealed) {
            let (failed, bytes) = self.0.entry(extents[0].segment).or_default();
            *bytes += total_bytes(extents.iter().filter(|&&extent| failed.insert(extent)));
        }
    }

    /// Takes a file that may hold nothing else by now, and finds out off the loop whether that is so.
    pub fn check_next(&mut self, cx: &mut Context) -> Option<(SegmentId, Output<Result<bool>>)> {
        let is_due = |id: &SegmentId, (_, bytes): &mut (_, u64)| {
            cx.space.cold.get(*id).is_none_or(|file| u64::from(file.live + file.busy) <= *bytes)
        };
        let (id, (failed, _)) = self.0.extract_if(.., is_due).next()?;
        let number = id.drive().filter(|_| cx.space.cold.get(id).is_some())?;
        let (view, busy) = (cx.index.segment(id), Vec::from_iter(cx.space.cold.on_mut(number).busy(id)));
        let check = move || {
            let live = view.live_extents()?.into_iter().map(|(extent, _)| extent);
            Ok(live.chain(busy).all(|extent| failed.contains(&extent)))
        };
        Some((id, cx.jobs.work(Task::Cold(ColdTask::Errand(number)), check).1))
    }
}
