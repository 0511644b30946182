//! Reads each drive's blobs in turn, in the order in which they lie there. Reading marks any damage for repair.
//!
//! Files that are [doubted](State::Doubted) come first, as fast as they can be read.

use super::{
    Context, Drives,
    account::Account,
    lane::{Cursor, Lane},
};
use crate::{
    Result,
    cleanup::search::{Tenants, disk_bytes},
    disk::{DriveNumber, SegmentId},
    drive::FILES_ON_A_DRIVE,
    jobs::ColdTask,
    model::Located,
    space::State,
};
use oncekv_types::DriveState;
use std::collections::BTreeMap;

#[derive(Default)]
struct Progress {
    lane: Lane,
    is_reading: bool,
    /// The lane's file, and how often its drive had been listed as it began.
    file: Option<(SegmentId, u64)>,
}

#[derive(Default)]
pub struct Scrub {
    drives: BTreeMap<DriveNumber, Progress>,
    pub bytes_total: u64,
}

impl Scrub {
    pub fn run(&mut self, drives: &mut Drives, cx: &mut Context) {
        self.drives.retain(|&number, it| drives.get(number).is_some() || it.lane.is_searching() || it.is_reading);
        for drive in drives.accounts.iter_mut().filter(|drive| drive.state() == DriveState::Up && !drive.needs_listing)
        {
            let progress = self.drives.entry(drive.known.number).or_default();
            let is_due = !drive.doubted.is_empty() || cx.now >= progress.lane.rests_until;
            if is_due && !progress.is_reading && !progress.lane.is_searching() {
                progress.go_on(drive, cx);
            }
        }
    }

    /// Returns the blobs to read. [`Scrub::on_read`] must follow, unless there are none.
    pub fn on_search(&mut self, number: DriveNumber, drives: &Drives, cx: &Context) -> Result<Vec<Located>> {
        let progress = self.drives.get_mut(&number).expect("it has a job under way");
        let blobs = progress.lane.on_search()?;
        let capacity_bytes = drives.get(number).map_or(0, |drive| drive.known.capacity_bytes);
        let share = disk_bytes(&blobs) as f64 / capacity_bytes.max(1) as f64;
        progress.lane.rests_until = cx.now + cx.settings.cold.scrub_period.mul_f64(share.min(1.0));
        (progress.is_reading, self.bytes_total) = (!blobs.is_empty(), self.bytes_total + disk_bytes(&blobs));
        Ok(blobs)
    }

    /// Unless the drive `has_answered`, the file is read again.
    pub fn on_read(&mut self, number: DriveNumber, has_answered: bool) {
        let progress = self.drives.get_mut(&number).expect("it has a job under way");
        progress.is_reading = false;
        progress.file.take_if(|_| !has_answered);
    }
}

impl Progress {
    fn go_on(&mut self, drive: &mut Account, cx: &mut Context) {
        let (number, files) = (drive.known.number, cx.space.cold.on_mut(drive.known.number));
        match self.file.filter(|&(_, listings)| listings == drive.listings) {
            None => self.lane.cursor = None,
            Some(_) if self.lane.cursor.is_some() => {}
            Some((id, _)) => match drive.doubted.remove(&id) {
                Some(len_bytes) => {
                    files.trust(id, len_bytes);
                    drive.note_step();
                    cx.checkpoints.request();
                }
                None => drive.known.scrub_from = id.count() + 1,
            },
        }
        if self.lane.cursor.is_none() {
            let last = drive.known.scrub_from.min(FILES_ON_A_DRIVE).checked_sub(1);
            let mut later = files.after(last.map(|count| SegmentId::cold(number, count)));
            let next = || later.find(|(_, file)| file.live > 0 && file.state != State::Gone).map(|(id, _)| id);
            self.file = drive.doubted.keys().next().copied().or_else(next).map(|id| (id, drive.listings));
            self.lane.cursor = self.file.map(|(id, _)| Cursor::File(Tenants::new(cx.index, id, false)));
        }
        if self.lane.cursor.is_none() {
            (drive.known.scrub_from, self.lane.rests_until) = (0, cx.now + cx.settings.scrub_rest);
        }
        self.lane.search(cx.settings.cold.step_bytes / 2, ColdTask::FindToScrub(number), cx);
    }
}
