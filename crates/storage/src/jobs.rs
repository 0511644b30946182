//! The jobs that the disk has been given, and who is waiting for each.

use crate::disk::{Job, JobId, Output, Work};
use itertools::Itertools;
use std::collections::BTreeMap;

/// Why a job was started. Its owner keeps whatever else it needs to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Batch(u64),
    /// The two stages of a checkpoint.
    Freeze,
    Checkpoint,
    /// The caller's own read, or work.
    Read,
    Work,
    /// Finds a segment's holes.
    Survey,
    Resize,
    /// Finds which dead blobs a snapshot still needs.
    Sift,
    /// Frees memory.
    Drop,
    Repair,
    Checkup,
    /// Any step of an erasure.
    Erase,
    /// The stages of a step of cleanup.
    Search(Chore),
    ReadFor(Chore),
    WriteFor(Chore),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Scrub,
    Join,
    Sort,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub bytes: u64,
    /// Writes and syncs.
    pub operations: u64,
}

#[derive(Default)]
pub struct Jobs {
    running: BTreeMap<JobId, (Task, Written)>,
    unsent: Vec<(JobId, Job)>,
    started: u64,
    written: Written,
}

impl Jobs {
    pub fn start(&mut self, job: Job, task: Task) -> JobId {
        let mut writes = Written::default();
        if let Job::Write(runs) = &job {
            writes.bytes = runs.iter().map(|run| run.region.len_bytes).sum::<u64>();
            writes.operations = (runs.len() + runs.iter().map(|run| run.region.file).dedup().count()) as u64;
        }
        self.started += 1;
        let id = JobId(self.started);
        self.running.insert(id, (task, writes));
        self.unsent.push((id, job));
        id
    }

    /// Runs the closure off the loop.
    pub fn work<T: Send + 'static>(
        &mut self,
        task: Task,
        closure: impl FnOnce() -> T + Send + 'static,
    ) -> (JobId, Output<T>) {
        let (work, output) = Work::new(closure);
        (self.start(Job::Work(work), task), output)
    }

    pub fn take_unsent(&mut self) -> Vec<(JobId, Job)> {
        std::mem::take(&mut self.unsent)
    }

    pub fn finish(&mut self, job: JobId) -> Task {
        let (task, writes) = self.running.remove(&job).unwrap_or_else(|| panic!("{job:?} ended twice"));
        self.written.bytes += writes.bytes;
        self.written.operations += writes.operations;
        task
    }

    pub fn last(&self) -> JobId {
        JobId(self.started)
    }

    pub fn is_running(&self, job: JobId) -> bool {
        self.running.contains_key(&job)
    }

    /// Whether this job and all before it have ended.
    pub fn have_ended_through(&self, job: JobId) -> bool {
        self.running.keys().next().is_none_or(|&oldest| oldest > job)
    }

    pub fn any(&self, wanted: impl Fn(Task) -> bool) -> bool {
        self.running.values().any(|&(task, _)| wanted(task))
    }

    /// By the jobs that have ended.
    pub fn written(&self) -> Written {
        self.written
    }
}
