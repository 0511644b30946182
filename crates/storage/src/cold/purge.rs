//! Erases a drive's dead blobs: it zeroes the dead runs of each file that may have any, and waits for empty files to go.
//!
//! An old copy of the flash may point at what is zeroed, and no file's length shows that. So the label counts purges.

use super::{
    Context,
    account::{Account, Removal},
};
use crate::{
    Result,
    disk::{Done, DriveJob, Job, Mount, Output, SegmentId},
    jobs::{ColdTask, Task},
    model::Extent,
    space::{ColdFiles, Holes, Segments, next_to_punch},
};

#[derive(Default)]
pub struct Purge {
    /// `None` until the drive's files have been listed.
    left: Option<Vec<SegmentId>>,
    is_counted: bool,
    survey: Option<(SegmentId, Output<Result<Holes>>)>,
    zeroing: Option<(SegmentId, Holes)>,
}

impl Account {
    pub fn begin_purge(&mut self) {
        // A write that had failed may have landed since the last listing.
        (self.purge, self.needs_listing, self.open) = (Some(Purge::default()), true, [None; 2]);
    }

    pub fn end_purge(&mut self, files: &mut ColdFiles) {
        if let Some(purge) = self.purge.take() {
            let unfinished = purge.survey.map(|(id, _)| id).or(purge.zeroing.map(|(id, _)| id));
            let files = files.on_mut(self.known.number);
            unfinished.filter(|&id| files.get(id).is_some()).into_iter().for_each(|id| files.set_clean(id, false));
        }
    }

    /// What keeps its purge from getting on, for an operator.
    pub fn obstacle_to_purge(&self, removal: Removal) -> Option<&'static str> {
        match () {
            () if self.is_leaving => Some("has been taken off the list, and is not empty yet"),
            () if self.state() == oncekv_types::DriveState::Lost => Some("is lost, and has yet to be replaced"),
            () if self.state() == oncekv_types::DriveState::Away => Some("is away"),
            () if self.is_doubted => Some("is still being checked"),
            () if removal < Removal::All && (self.known.is_ahead || !self.unknown.is_empty()) => {
                Some("has files that are kept until the node lacks no value")
            }
            () => None,
        }
    }

    pub fn is_purged(&self, files: &ColdFiles) -> bool {
        let has_zeroed = |purge: &Purge| {
            purge.left.as_ref().is_some_and(Vec::is_empty) && purge.survey.is_none() && purge.zeroing.is_none()
        };
        self.purge.as_ref().is_some_and(has_zeroed)
            && !self.needs_listing
            && self.unknown.is_empty()
            && files.on(self.known.number).and_then(Segments::emptied).is_none()
    }

    /// Returns whether it has begun a job.
    pub(super) fn go_on_purging(&mut self, mount: Mount, cx: &mut Context) -> bool {
        let Some(purge) = self.purge.as_mut().filter(|_| !self.is_doubted && !self.known.is_ahead) else {
            return false;
        };
        let (number, files) = (self.known.number, cx.space.cold.on_mut(self.known.number));
        let task = Task::Cold(ColdTask::Errand(number));
        let suspects =
            || files.iter().filter(|(_, it)| !it.is_clean && it.backed > it.live).map(|(id, _)| id).collect();
        let left = purge.left.get_or_insert_with(suspects);
        // It may have been emptied and removed meanwhile.
        purge.zeroing.take_if(|(id, holes)| holes.total_bytes() == 0 || files.get(*id).is_none());
        while left.pop_if(|id| files.get(*id).is_none()).is_some() {}
        if left.is_empty() && purge.zeroing.is_none() {
            return false;
        }
        if !std::mem::replace(&mut purge.is_counted, true) {
            self.known.purges += 1;
        }
        if mount.label.purges < self.known.purges {
            cx.request_checkpoint();
            return false;
        }
        if let Some((id, holes)) = &purge.zeroing {
            let regions = next_to_punch(*id, &mut holes.clone()).iter().map(Extent::region).collect();
            cx.jobs.start(Job::OnDrive(mount.id, DriveJob::Zero(regions)), task);
            return true;
        }
        let id = left.pop().expect("one is left");
        let bounds = |extent: Extent| (extent.offset_bytes, extent.len_bytes);
        let (view, len_bytes) = (cx.index.segment(id), files[id].backed);
        let mut taken = Vec::from_iter(files.busy(id).map(bounds));
        // Whatever dies from now on undoes that.
        files.set_clean(id, true);
        let survey = move || {
            taken.extend(view.live_extents()?.into_iter().map(|(extent, _)| bounds(extent)));
            Ok(Holes::around(taken, len_bytes))
        };
        purge.survey = Some((id, cx.jobs.work(task, survey).1));
        true
    }

    /// The purge that began the job may have ended, and another begun. That waits for a listing, and so has begun none.
    pub(super) fn on_purge_step(&mut self, done: Done) -> Result<()> {
        let Some(purge) = &mut self.purge else { return Ok(()) };
        if let Some((id, holes)) = purge.survey.take() {
            done.into_result()?;
            purge.zeroing = Some((id, holes.take()?));
        } else if let (Some((id, holes)), Ok(())) = (&mut purge.zeroing, done.into_result()) {
            next_to_punch(*id, holes);
        }
        Ok(())
    }
}
