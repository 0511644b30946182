//! Cleanup, in stages. Each step is small, and safe to crash in.
//!
//! 1. [`release`]: dead blocks take new values, and a surplus goes back to the file system. Nothing is copied.
//! 2. [`sort`]: the survivors of sparse files ([`vacate`]), and small values that lie scattered ([`walk`]), are
//!    rewritten into key-sorted files. Sorted files that decay are merged with their key neighbours in the same way.
//!
//! Beside them, the [`scrub`] reads everything in turn, so that damage is found before it is needed.
//!
//! A step is three jobs: one searches the index, one reads the blobs that it found, and one writes them.

mod release;
mod scrub;
mod search;
mod sort;
mod vacate;
mod walk;

use crate::{
    Result, Settings,
    budget::Budget,
    index::View,
    jobs::{Chore, Jobs},
    model::Located,
    space::{Demand, Space, Target},
};
use oncekv_types::{Key, Moment};
use release::Release;
use scrub::Scrub;
use sort::Sorter;

/// What cleanup works with, borrowed for one call.
pub struct Tools<'a> {
    pub now: Moment,
    pub settings: &'a Settings,
    pub view: &'a View,
    pub space: &'a mut Space,
    pub budget: &'a mut Budget,
    pub jobs: &'a mut Jobs,
    pub demand: Demand,
    /// What checkpoints are about to free.
    pub dying_bytes: u64,
    pub saved_bytes_total: u64,
}

impl Tools<'_> {
    /// Whether the log's holes can take this much beside what they are promised to.
    fn has_holes_for(&self, bytes: u64) -> bool {
        self.demand.promised_bytes + bytes <= self.space.ready_bytes()
    }
}

pub struct Cleanup {
    release: Release,
    sorter: Sorter,
    scrub: Scrub,
}

impl Cleanup {
    pub fn new(scrub_from: Key) -> Self {
        Self { release: Release::default(), sorter: Sorter::default(), scrub: Scrub::new(scrub_from) }
    }

    pub fn scrub(&self) -> &Scrub {
        &self.scrub
    }

    pub fn rewritten_bytes_total(&self) -> u64 {
        self.sorter.rewritten_bytes_total()
    }

    /// Since when a put has waited for the file that is being made.
    pub fn blocked_since(&self) -> Option<Moment> {
        self.release.blocked_since()
    }

    /// Whether it has emptied a file since the last call, which only a checkpoint lets go of.
    pub fn take_checkpoint_wish(&mut self) -> bool {
        self.sorter.take_checkpoint_wish()
    }

    pub fn tick(&mut self, tools: &mut Tools) {
        self.release.shed_surplus(self.sorter.is_sorting(), tools);
        self.sorter.search(tools);
        self.scrub.search(tools);
    }

    pub fn flush(&mut self, tools: &mut Tools) {
        self.release.keep_ready(tools);
    }

    /// Returns the blobs to read. [`Cleanup::on_step_end`] must follow, unless there are none.
    pub fn on_search(&mut self, chore: Chore, tools: &mut Tools) -> Result<Vec<Located>> {
        match chore {
            Chore::Scrub => self.scrub.on_search(tools),
            Chore::Sort => self.sorter.on_search(tools),
        }
    }

    /// Where to write the blobs that were read intact, if anywhere. They take at most `bytes`.
    pub fn target(&mut self, chore: Chore, bytes: u64, tools: &mut Tools) -> Option<Target> {
        match chore {
            Chore::Scrub => None,
            Chore::Sort => self.sorter.target(bytes, tools),
        }
    }

    pub fn on_step_end(&mut self, chore: Chore, tools: &mut Tools) {
        match chore {
            Chore::Scrub => self.scrub.on_step_end(tools),
            Chore::Sort => self.sorter.on_step_end(tools),
        }
    }
}
