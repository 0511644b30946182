//! Makes every free block of one segment read as zeros, durably.
//!
//! The segment is reserved meanwhile, so nothing is allocated in it. Its holes are punched, which costs the same however
//! long they are, and then reserved again. After a crash in between, it opens like any other file with holes.

use super::{Space, State, files::next_to_punch, holes::Holes, survey::Survey};
use crate::{
    Result,
    disk::{FileId, Job, JobId, Region, Run, SegmentId},
    index::Index,
    jobs::{Jobs, Task},
    model::Extent,
};

/// [`Space::end_wipe`] must follow, once none of its jobs is running.
pub struct Wipe {
    id: SegmentId,
    was_retired: bool,
    survey: Option<Survey>,
    holes: Holes,
    is_punched: bool,
    is_syncing: bool,
}

impl Wipe {
    pub fn is_syncing(&self) -> bool {
        self.is_syncing
    }
}

impl Space {
    /// `None` if the segment can't be spared just now. The job finds its holes.
    pub fn begin_wipe(
        &mut self,
        id: SegmentId,
        promised_bytes: u64,
        index: &Index,
        jobs: &mut Jobs,
    ) -> Option<(Wipe, JobId)> {
        let ready_in_it = self.open.holes(id).map_or(0, Holes::total_bytes);
        if self.files.is_working_on(id) || self.ready_bytes() - u64::from(ready_in_it) < promised_bytes {
            return None;
        }
        self.sorted.take_if(|room| room.segment == id);
        self.files.stop_priming(id);
        self.open.close(id);
        let was_retired = self.segments[id].state == State::Retired;
        self.segments.set_state(id, State::Reserved);
        // So that what is released from now on is noticed.
        self.segments.set_clean(id, true);
        let survey = Survey::start(id, &self.segments, index, jobs);
        let job = survey.job();
        Some((
            Wipe {
                id,
                was_retired,
                survey: Some(survey),
                holes: Holes::default(),
                is_punched: false,
                is_syncing: false,
            },
            job,
        ))
    }

    /// Call when its last job has ended well. Starts the next, unless it is finished.
    pub fn go_on_wiping(&mut self, wipe: &mut Wipe, jobs: &mut Jobs) -> Result<Option<JobId>> {
        if let Some(survey) = wipe.survey.take() {
            wipe.holes = survey.finish(&mut self.segments)?;
        }
        let job = if wipe.holes.total_bytes() > 0 {
            wipe.is_punched = true;
            Job::Punch(next_to_punch(wipe.id, &mut wipe.holes).iter().map(Extent::region).collect())
        } else if wipe.is_punched && !wipe.is_syncing {
            wipe.is_syncing = true;
            let region = Region { file: FileId::Segment(wipe.id), offset_bytes: 0, len_bytes: 0 };
            Job::Write(vec![Run { region, parts: Vec::new() }])
        } else {
            return Ok(None);
        };
        Ok(Some(jobs.start(job, Task::Erase)))
    }

    pub fn end_wipe(
        &mut self,
        Wipe { id, was_retired, is_punched, is_syncing, .. }: Wipe,
        has_failed: bool,
        jobs: &mut Jobs,
    ) {
        if has_failed || self.segments[id].stranded > 0 {
            self.segments.set_clean(id, false);
        }
        // A file that could not be punched may be missing, and must not be made anew.
        if was_retired || is_punched != is_syncing {
            self.segments.set_state(id, State::Retired);
            self.files.punch(id);
        } else if is_punched {
            self.files.fill_in(id, &mut self.segments, jobs);
        } else {
            self.segments.set_state(id, State::InUse);
        }
    }

    /// Whether a file of dead values could not be removed. The next start tries again.
    pub fn has_left_files(&self) -> bool {
        self.files.has_left_files()
    }
}
