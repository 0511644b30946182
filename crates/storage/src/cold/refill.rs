//! Writes new blobs over a file's dead ones, so that its survivors need not be copied.
//!
//! Lengths must still tell the whole truth. So the file is lengthened before any write into it, and again with that write.
//! Only then does its account take the new length.
//!
//! | The file is | Because | So |
//! |---|---|---|
//! | Shorter than its account | The drive is an old copy | Its blobs are checked, and it is never refilled |
//! | Longer | A write has failed or was cut off, and may yet land. Or the flash is an old copy | The same |
//!
//! An append that was cut off may land late too, and leaves no trace until then. So nothing is written after a file's last blob.

use super::Context;
use crate::{
    ColdSettings, Result,
    disk::{Output, SegmentId},
    jobs::{ColdTask, Task},
    model::{BLOCK, Extent, Extents, padded},
    space::Holes,
};
use std::collections::VecDeque;

/// How many of the next blobs may fill a hole. Neighbouring keys stay near each other.
const CANDIDATES: usize = 16;

/// The file that a drive is refilling.
pub struct Refill {
    pub id: SegmentId,
    /// In order. `None` until it has been surveyed.
    holes: Option<VecDeque<Extent>>,
    pub is_begun: bool,
}

/// Finds a cold file's dead blocks, off the loop. Those that die meanwhile are left out.
pub fn survey(id: SegmentId, cx: &mut Context) -> Output<Result<Holes>> {
    let number = id.drive().expect("it is cold");
    let (files, bounds) = (cx.space.cold.on_mut(number), |it: Extent| (it.offset_bytes, it.len_bytes));
    let (view, len_bytes, mut taken) =
        (cx.index.segment(id), files[id].backed, Vec::from_iter(files.busy(id).map(bounds)));
    let survey = move || {
        taken.extend(view.live_extents()?.into_iter().map(|(extent, _)| bounds(extent)));
        Ok(Holes::around(taken, len_bytes))
    };
    cx.jobs.work(Task::Cold(ColdTask::Errand(number)), survey).1
}

impl Refill {
    pub fn new(id: SegmentId) -> Self {
        Self { id, holes: None, is_begun: false }
    }

    pub fn is_surveyed(&self) -> bool {
        self.holes.is_some()
    }

    pub fn on_survey(&mut self, holes: &Holes, len_bytes: u32) {
        let holes = holes.iter().map(|(offset, len)| Extent::between(self.id, offset, offset + len));
        self.holes = Some(holes.filter(|hole| hole.end_bytes() < len_bytes).collect());
    }

    pub fn free_bytes(&self) -> u64 {
        crate::model::total_bytes(self.holes.iter().flatten())
    }

    /// Places for as many of these sizes as the next holes take. Holes that it passes over are left for another time.
    pub fn place(&mut self, sizes: &[u32], settings: &ColdSettings) -> Vec<Option<Extents>> {
        let holes = self.holes.as_mut().expect("it has been surveyed");
        // Each piece costs a row, and some of each get's time.
        let least_piece_bytes = padded((settings.step_bytes / 256) as u32);
        let (mut places, mut left) = (vec![None; sizes.len()], VecDeque::from_iter(0..sizes.len()));
        while let (Some(hole_bytes), Some(&first)) = (holes.front().map(|hole| hole.len_bytes), left.front()) {
            let fitting = left.iter().take(CANDIDATES).enumerate().filter(|&(_, &it)| padded(sizes[it]) <= hole_bytes);
            let (at, blob) = match fitting.max_by_key(|&(at, &it)| (sizes[it], std::cmp::Reverse(at))) {
                Some((at, &blob)) => (at, blob),
                None if hole_bytes >= least_piece_bytes => (0, first),
                None => {
                    holes.pop_front();
                    continue;
                }
            };
            places[blob] = take(holes, padded(sizes[blob]), least_piece_bytes);
            left.remove(at);
        }
        places
    }
}

/// From the first holes on, in pieces if need be. If they are too few, it takes them all and gives nothing.
fn take(holes: &mut VecDeque<Extent>, mut wanted_bytes: u32, least_piece_bytes: u32) -> Option<Extents> {
    let mut extents = Extents::new();
    while wanted_bytes > 0 {
        let hole = holes.pop_front()?;
        if hole.len_bytes >= wanted_bytes.min(least_piece_bytes / 2).max(BLOCK) {
            let piece = Extent { len_bytes: hole.len_bytes.min(wanted_bytes), ..hole };
            wanted_bytes -= piece.len_bytes;
            extents.push(piece);
            if piece != hole {
                holes.push_front(Extent::between(hole.segment, piece.end_bytes(), hole.end_bytes()));
            }
        }
    }
    Some(extents)
}
