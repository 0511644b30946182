//! Writes blobs that the index already knows to new places: for cleanup, catch-up and repair.
//!
//! The copies are synced first. Then each pointer moves, but only if it still names the old place, so a write
//! that came in between always wins. The old blocks die like any others. A crash before the next checkpoint
//! merely forgets the copies.

use crate::{
    disk::{Job, JobId},
    jobs::{Jobs, Task},
    model::{Extent, Located, Place},
    space::{Space, Target},
};
use oncekv_types::Value;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Rewrites {
    running: BTreeMap<JobId, Vec<(Located, Place)>>,
}

impl Rewrites {
    /// The target's room must have been checked.
    pub fn start(
        &mut self,
        blobs: Vec<(Located, Value)>,
        target: Target,
        task: Task,
        space: &mut Space,
        jobs: &mut Jobs,
    ) -> JobId {
        let (places, runs) = space.allocate(&Vec::from_iter(blobs.iter().map(|(_, value)| value.bytes())), target);
        let job = jobs.start(Job::Write(runs), task);
        self.running.insert(job, blobs.into_iter().map(|(from, _)| from).zip(places).collect());
        job
    }

    /// Each blob as it was located, and where its copy is.
    pub fn finish(&mut self, job: JobId) -> Vec<(Located, Place)> {
        self.running.remove(&job).expect("it was under way")
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.running.values().flatten().flat_map(|(_, to)| to.extents()).copied()
    }
}
