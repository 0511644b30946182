//! Cleanup, in stages. Each step is small, and safe to crash in.
//!
//! 1. [`release`]: dead blocks take new values, and a surplus goes back to the file system. Nothing is copied.
//! 2. [`join`]: on a disk that is short of operations, short live stretches move, so that the holes around them join.
//! 3. [`sort`]: the survivors of sparse files ([`vacate`]), and small values that lie scattered ([`walk`]), are
//!    rewritten into key-sorted files. Sorted files that decay are merged with their key neighbours in the same way.
//!
//! Beside them, the [`scrub`] reads everything in turn, so that damage is found before it is needed. And the [`squeeze`]
//! keeps the index within its room.
//!
//! A step is three jobs: one searches the index, one reads the blobs that it found, and one writes them.

mod join;
mod release;
mod scrub;
pub mod search;
mod sort;
pub mod squeeze;
mod stretches;
pub mod unpack;
mod vacate;
mod walk;

use crate::{
    Result, Settings,
    budget::Budget,
    checkpoint::Checkpoints,
    index::Index,
    index::View,
    jobs::{Chore, Jobs},
    model::Located,
    space::{Demand, Space, Target},
};
use join::Joiner;
use oncekv_types::{Key, Moment};
use release::Release;
use scrub::Scrub;
use sort::Sorter;
use squeeze::Squeeze;

/// What cleanup works with, borrowed for one call.
pub struct Tools<'a> {
    pub now: Moment,
    pub unix_ms: u64,
    pub settings: &'a Settings,
    pub index: &'a Index,
    pub space: &'a mut Space,
    pub budget: &'a mut Budget,
    pub jobs: &'a mut Jobs,
    pub checkpoints: &'a mut Checkpoints,
    pub demand: Demand,
    /// What checkpoints are about to free.
    pub dying_bytes: u64,
    pub pinned_bytes: u64,
    /// What may move from under the open snapshots, before one is ended.
    pub bearable_bytes: u64,
    pub saved_bytes_total: u64,
    pub index_awaits_merge: bool,
    /// Some keys still point at a blob that has been copied. A search would find it again.
    pub is_repointing: bool,
    /// Blobs are moving to drives, so what is rewritten on flash would soon be written again.
    pub is_moving_to_drives: bool,
}

impl Tools<'_> {
    /// A snapshot keeps the old copy of a blob that moves. Cleanup stops long before that could break it.
    /// The index keeps its old rows too, until it is merged.
    fn may_move(&self) -> bool {
        self.pinned_bytes <= self.space.available_bytes() / 8 && !self.index_awaits_merge && !self.is_moving_to_drives
    }

    /// Whether open snapshots can bear a step of this size. They give way only to a put that waits.
    fn spares_pins(&self, bytes: u64) -> bool {
        bytes <= self.bearable_bytes || self.demand.awaited_bytes > 0
    }

    /// Whether the log's holes can take this much beside what they are promised to.
    fn has_holes_for(&self, bytes: u64) -> bool {
        self.demand.promised_bytes + bytes <= self.space.ready_bytes()
    }
}

pub struct Cleanup {
    release: Release,
    joiner: Joiner,
    sorter: Sorter,
    scrub: Scrub,
    pub squeeze: Squeeze,
    rewritten_bytes_total: u64,
}

impl Cleanup {
    pub fn new(scrub_from: Key) -> Self {
        Self {
            release: Release::default(),
            joiner: Joiner::default(),
            sorter: Sorter::default(),
            scrub: Scrub::new(scrub_from),
            squeeze: Squeeze::default(),
            rewritten_bytes_total: 0,
        }
    }

    pub fn scrub(&self) -> &Scrub {
        &self.scrub
    }

    pub fn rewritten_bytes_total(&self) -> u64 {
        self.rewritten_bytes_total
    }

    /// For an erasure, before its checkpoint.
    pub fn forget_deleted_keys(&mut self, view: &View) -> Result<()> {
        self.scrub.pass_deleted_keys(view)
    }

    /// Since when a put has waited for the file that is being made.
    pub fn blocked_since(&self) -> Option<Moment> {
        self.release.blocked_since()
    }

    pub fn tick(&mut self, tools: &mut Tools) {
        self.release.shed_surplus(self.sorter.is_sorting(), tools);
        self.joiner.search(tools);
        self.sorter.search(tools);
        self.scrub.search(tools);
    }

    pub fn flush(&mut self, tools: &mut Tools) {
        self.release.keep_ready(self.sorter.is_sorting(), tools);
    }

    /// Returns the blobs to read. [`Cleanup::on_step_end`] must follow, unless there are none.
    pub fn on_search(&mut self, chore: Chore, tools: &mut Tools) -> Result<Vec<Located>> {
        match chore {
            Chore::Scrub => self.scrub.on_search(tools),
            Chore::Join => self.joiner.on_search(tools),
            Chore::Sort => self.sorter.on_search(tools),
        }
    }

    /// Where to write the blobs that were read intact, if anywhere. They take at most `bytes`.
    pub fn target(&mut self, chore: Chore, bytes: u64, tools: &mut Tools) -> Option<Target> {
        let target = match chore {
            Chore::Scrub => return None,
            // A snapshot may have been taken during the read.
            Chore::Sort if !tools.spares_pins(bytes) => return None,
            // Repairs share the sorted file, so it may have filled up during the read.
            Chore::Sort if tools.space.make_sorted_room(bytes, tools.jobs) => Target::Sorted,
            Chore::Join | Chore::Sort => tools.has_holes_for(bytes).then_some(Target::Holes)?,
        };
        self.rewritten_bytes_total += bytes;
        Some(target)
    }

    pub fn on_step_end(&mut self, chore: Chore, tools: &mut Tools) {
        match chore {
            Chore::Scrub => self.scrub.on_step_end(tools),
            Chore::Join => self.joiner.on_step_end(tools),
            Chore::Sort => self.sorter.on_step_end(tools),
        }
    }
}
