//! Tries the node's devices when someone asks how it is. An idle disk shows no stall, and an idle drive no absence.
//!
//! A *probe* writes a [mark](crate::log::mark), and has each drive that is up checked. One runs at a time, and answers all
//! who had asked before it began.
//!
//! The store can't see the index's own reads. So while work on the index is overdue, it tries a read of its own.

use crate::{
    disk::{DriveJob, Job, JobId, MountId},
    jobs::{Jobs, Task},
    log::mark::Mark,
};
use oncekv_types::Moment;
use std::time::Duration;

/// Each takes a sync from the puts, and a seek or two from each drive.
const EVERY: Duration = Duration::from_millis(100);
/// Placement waits half as long again for the node's answer.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// A long job alone proves nothing, since it may only have much to do.
const LONG_WORK: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Probes {
    finished: u64,
    /// When the one that is under way was first asked for, and the same for the next.
    running: Option<Moment>,
    wanted: Option<Moment>,
    drives_left: usize,
    next_at: Moment,
    /// The oldest work on the index, and when to try a read for it.
    work: Option<(JobId, Moment)>,
}

impl Probes {
    /// The number of the first that begins after this call.
    pub fn request(&mut self, now: Moment) -> u64 {
        self.wanted.get_or_insert(now);
        self.finished + 1 + u64::from(self.running.is_some())
    }

    pub fn finished(&self) -> u64 {
        self.finished
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        self.running.or(self.wanted).is_some_and(|asked_at| now - asked_at >= OVERDUE_AFTER)
    }

    pub fn tick(&mut self, now: Moment, mark: &Mark, jobs: &mut Jobs) {
        let oldest = jobs.oldest_of(Task::Work);
        self.work.take_if(|&mut (job, _)| Some(job) != oldest);
        if self.work.take_if(|&mut (_, due_at)| now >= due_at).is_some() && jobs.oldest_of(Task::TrialRead).is_none() {
            mark.read().into_iter().for_each(|read| _ = jobs.start(read, Task::TrialRead));
        }
        self.work = self.work.or(oldest.map(|job| (job, now + LONG_WORK)));
    }

    pub fn flush(&mut self, now: Moment, mark: &mut Mark, mounts: impl Iterator<Item = MountId>, jobs: &mut Jobs) {
        if self.drives_left == 0 && !mark.owes_write() && self.running.take().is_some() {
            self.finished += 1;
        }
        if self.running.is_none() && self.wanted.is_some() && now >= self.next_at {
            (self.running, self.next_at) = (self.wanted.take(), now + EVERY);
            mark.demand_write();
            self.drives_left =
                mounts.map(|mount| jobs.start(Job::OnDrive(mount, DriveJob::Check), Task::Probe)).count();
        }
    }

    pub fn on_drive_checked(&mut self) {
        self.drives_left -= 1;
    }
}
