//! Finds the blobs of lost drives and of files that have gone, so that they are listed for repair.
//!
//! They keep their places, and their files stay. So if the drive returns, each is read from there, and stays there.
//! A blob may pass to a key that has been visited. So the keys are walked again and again, until none of it is live.
//! Once a walk has ended in which none of a drive's has passed on unlisted, the list says just which keys lack their values.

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
    /// The drives that have been lost throughout the walk that is under way.
    walking: BTreeSet<DriveNumber>,
    /// Those all of whose blobs were listed as a walk ended, unless any has passed on since that began.
    walked: BTreeSet<DriveNumber>,
}

impl Losses {
    pub fn on_loss(&mut self) {
        self.is_outdated = true;
    }

    /// Live on lost drives all of whose blobs are listed for repair. See [`crate::items::Health::passed_on`].
    pub fn listed_bytes(&self, drives: &Drives, files: &ColdFiles, passed_on: &BTreeSet<DriveNumber>) -> u64 {
        let listed = self.walked.difference(passed_on).filter(|&&number| is_lost(drives, number));
        listed.map(|&number| files.totals(number).live as u64).sum()
    }

    pub fn run(&mut self, drives: &Drives, passed_on: &mut BTreeSet<DriveNumber>, cx: &mut Context) {
        if self.lane.is_searching() {
            return;
        }
        if std::mem::take(&mut self.is_outdated) {
            self.lane = Lane::default();
        }
        if drives.lost_bytes(&cx.space.cold) == 0 {
            self.lane.cursor = None;
        } else if self.lane.cursor.is_none() && self.lane.is_ready(cx.now) {
            self.walked = &self.walked - &std::mem::take(passed_on);
            let all = drives.accounts.iter().map(|drive| drive.known.number);
            self.walking = all.filter(|&number| is_lost(drives, number)).collect();
            (self.lane.cursor, self.began_at) = (Some(walk(self.walking.clone(), &cx.space.cold)), cx.now);
        }
        self.lane.search(u64::MAX, ColdTask::FindLost, cx);
    }

    /// Returns the blobs that are lost, and not listed yet. The caller lists them at once.
    pub fn on_search(&mut self, drives: &Drives, cx: &Context) -> Result<Vec<Located>> {
        let mut blobs = self.lane.on_search()?;
        self.walking.retain(|&number| is_lost(drives, number));
        if self.lane.cursor.is_none() {
            self.walked = std::mem::take(&mut self.walking);
            self.lane.rests_until = cx.now + cx.settings.cold.rest + (cx.now - self.began_at) * RESTS_FOR_A_WALK;
        }
        // Their drive may have returned.
        blobs.retain(|blob| drives.has_lost(blob.place().extents()[0].segment, &cx.space.cold));
        Ok(blobs)
    }
}

fn is_lost(drives: &Drives, number: DriveNumber) -> bool {
    drives.get(number).is_some_and(|drive| drive.state() == DriveState::Lost)
}

fn walk(lost: BTreeSet<DriveNumber>, files: &ColdFiles) -> Cursor {
    let with_gone = files.iter().filter(|(_, files)| files.totals().stuck > 0).flat_map(|(_, files)| files.iter());
    let gone = BTreeSet::<SegmentId>::from_iter(with_gone.filter(|(_, it)| it.state == State::Gone).map(|(id, _)| id));
    let is_lost = move |id: SegmentId| id.drive().is_some_and(|drive| lost.contains(&drive) || gone.contains(&id));
    let is_wanted =
        move |_: &_, _: &_, _: &_, slot: &Slot| Ok(slot.place.extents().iter().any(|extent| is_lost(extent.segment)));
    Cursor::Keys { next: Key::default(), is_wanted: Arc::new(is_wanted) }
}
