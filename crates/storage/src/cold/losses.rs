//! Finds the blobs of lost drives and of files that have gone, so that they are listed for repair.
//!
//! They keep their places, and their files stay. So if the drive returns, each is read from there, and stays there.
//! A blob may pass to a key that has been visited. So the keys are walked again and again, until none of it is live.

use super::{
    Context, Drives,
    lane::{Cursor, Lane},
};
use crate::{
    Result,
    disk::{DriveNumber, SegmentId},
    jobs::ColdTask,
    model::{Located, Slot},
    space::{ColdFiles, State},
};
use oncekv_types::{DriveState, Key, Moment};
use std::{collections::BTreeSet, sync::Arc};

/// Walks take one part in so many of the time.
const RESTS_FOR_A_WALK: u32 = 10;

#[derive(Default)]
pub struct Losses {
    lane: Lane,
    began_at: Moment,
    /// More has been lost since the walk began.
    is_outdated: bool,
}

impl Losses {
    pub fn on_loss(&mut self) {
        self.is_outdated = true;
    }

    pub fn run(&mut self, drives: &Drives, cx: &mut Context) {
        if self.lane.is_searching() {
            return;
        }
        if std::mem::take(&mut self.is_outdated) {
            self.lane = Lane::default();
        }
        if drives.lost_bytes(&cx.space.cold) == 0 {
            self.lane.cursor = None;
        } else if self.lane.cursor.is_none() && self.lane.is_ready(cx.now) {
            (self.lane.cursor, self.began_at) = (Some(walk(drives, &cx.space.cold)), cx.now);
        }
        self.lane.search(u64::MAX, ColdTask::FindLost, cx);
    }

    /// Returns the blobs that are lost, and not listed yet.
    pub fn on_search(&mut self, drives: &Drives, cx: &Context) -> Result<Vec<Located>> {
        let mut blobs = self.lane.on_search()?;
        if self.lane.cursor.is_none() {
            self.lane.rests_until = cx.now + cx.settings.cold.rest + (cx.now - self.began_at) * RESTS_FOR_A_WALK;
        }
        // Their drive may have returned.
        blobs.retain(|blob| drives.has_lost(blob.place().extents()[0].segment, &cx.space.cold));
        Ok(blobs)
    }
}

fn walk(drives: &Drives, files: &ColdFiles) -> Cursor {
    let lost = drives.accounts.iter().filter(|drive| drive.state() == DriveState::Lost);
    let lost = BTreeSet::<DriveNumber>::from_iter(lost.map(|drive| drive.known.number));
    let with_gone = files.iter().filter(|(_, files)| files.totals().stuck > 0).flat_map(|(_, files)| files.iter());
    let gone = BTreeSet::<SegmentId>::from_iter(with_gone.filter(|(_, it)| it.state == State::Gone).map(|(id, _)| id));
    let is_lost = move |id: SegmentId| id.drive().is_some_and(|drive| lost.contains(&drive) || gone.contains(&id));
    let is_wanted =
        move |_: &_, _: &_, _: &_, slot: &Slot| Ok(slot.place.extents().iter().any(|extent| is_lost(extent.segment)));
    Cursor::Keys { next: Key::default(), is_wanted: Arc::new(is_wanted) }
}
