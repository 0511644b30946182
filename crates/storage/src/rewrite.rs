//! Writes blobs that the index already knows to new places: for cleanup, catch-up and repair.
//!
//! The copies are synced first. Then each pointer moves, but only if it still names the old place, so a write
//! that came in between always wins. The old blocks die like any others. A crash before the next checkpoint
//! merely forgets the copies.
//!
//! A blob may have thousands of owners, each with a long row. So pointers move a few at a time, as the index has room.

use crate::{
    Result,
    disk::{Job, JobId},
    items::{HalfMoved, Items},
    jobs::{Jobs, Task},
    model::{Extent, Located, Place},
    space::{Space, Target},
};
use oncekv_types::Value;
use std::collections::{BTreeMap, VecDeque};

/// A copy that is synced, and has owners still to point at it.
pub enum Copied {
    Whole(Located, Place),
    Half(HalfMoved),
}

impl Copied {
    /// Returns how many owners it has dealt with, and what is left.
    pub fn repoint_some(self, items: &mut Items) -> Result<(usize, Option<Self>)> {
        match self {
            Self::Whole(from, to) => Ok((1, items.repoint(&from, to)?.map(Self::Half))),
            Self::Half(half) => items.repoint_more(&half).map(|rows| (rows, (rows > 0).then_some(Self::Half(half)))),
        }
    }
}

#[derive(Default)]
pub struct Rewrites {
    running: BTreeMap<JobId, Vec<(Located, Place)>>,
    pub copied: VecDeque<Copied>,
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

    pub fn finish(&mut self, job: JobId) -> impl Iterator<Item = Copied> + use<> {
        self.running.remove(&job).expect("it was under way").into_iter().map(|(from, to)| Copied::Whole(from, to))
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let waiting = self.copied.iter().filter_map(|it| if let Copied::Whole(_, to) = it { Some(to) } else { None });
        self.running.values().flatten().map(|(_, to)| to).chain(waiting).flat_map(Place::extents).copied()
    }
}
