//! Chooses a file to empty so that it can be removed, and finds the blobs that are still in it.
//!
//! A file is emptied if it is sparse, or if it is *in the way*: a sorted file is worth having only in one piece on
//! the device, so when there is little room for the next, a whole file goes.

use super::{Tools, search::Tenants};
use crate::{
    Result,
    budget::User,
    disk::{Output, SegmentId},
    jobs::{Chore, Task},
    model::Located,
    space::{Segment, Space},
};
use std::collections::BTreeSet;

const SPARSE_PERCENT: u64 = 25;
/// A file whose holes have been given back costs no space, and overwrites empty it for nothing.
const SPARSE_UNDER_TRAFFIC_PERCENT: u64 = 3;

#[derive(Default)]
pub struct Vacate {
    /// A search takes it along.
    emptying: Option<Tenants>,
    search: Option<Output<(Tenants, Result<Vec<Located>>)>>,
    /// A file that was retired to make way, and whose holes have not been punched as it is about to go.
    in_the_way: Option<SegmentId>,
    /// Files emptied since the walk last moved anything. It is limited, as large values can leave each new file as
    /// gappy as the old.
    ways_made: usize,
    /// Files that could not be emptied, as they hold damaged blobs.
    passed_over: BTreeSet<SegmentId>,
}

impl Vacate {
    /// Begins to look for the next blobs to move, unless no file is to be emptied. `sorting` is whether the walk
    /// needs room.
    pub fn search(&mut self, sorting: bool, tools: &mut Tools) -> bool {
        let Some(mut emptying) = self.emptying.take().or_else(|| self.choose_file(sorting, tools)) else {
            return false;
        };
        let (view, bytes) =
            (tools.index.view().clone(), tools.budget.step_bytes(User::Sorting, tools.settings.step_bytes));
        let search = move || {
            let blobs = emptying.next_blobs(&view, bytes);
            (emptying, blobs)
        };
        self.search = Some(tools.jobs.work(Task::Search(Chore::Sort), search).1);
        true
    }

    /// There are none once the file is done with.
    pub fn on_search(&mut self, space: &mut Space) -> Result<Vec<Located>> {
        let (emptying, blobs) = self.search.take().expect("one was started").take();
        self.passed_over.extend(emptying.has_damage.then_some(emptying.id));
        if blobs.as_ref().is_ok_and(Vec::is_empty) {
            // An empty file needs no punching: it is removed once the checkpoint has let go of its blocks.
            self.in_the_way.take_if(|id| space.segments().get(*id).is_none_or(|left| left.live == 0));
            self.stop_making_way(space);
        } else {
            self.emptying = Some(emptying);
        }
        blobs
    }

    /// Leaves these blobs for the next step.
    pub fn put_back(&mut self, blobs: Vec<Located>) {
        self.emptying.as_mut().expect("they were found in it").put_back(blobs);
    }

    /// The walk has moved something, so making way has paid.
    pub fn note_progress(&mut self) {
        self.ways_made = 0;
    }

    pub fn try_all_again(&mut self) {
        self.ways_made = 0;
        self.passed_over.clear();
    }

    /// The file in the way won't go soon after all, so its holes are given back instead.
    pub fn stop_making_way(&mut self, space: &mut Space) {
        self.in_the_way.take().into_iter().for_each(|id| space.punch(id));
    }

    /// Whether waiting may bring room for a sorted file.
    pub fn can_make_way(&self, tools: &Tools) -> bool {
        is_removing_file(tools.space) || self.file_in_the_way(tools).is_some() || tools.dying_bytes > 0
    }

    /// The emptiest file that is sparse. A new file for its survivors alone would be just as sparse, and
    /// be emptied in its turn for ever. So it needs a sorted file that is begun, or another sparse one for company.
    fn sparsest(&self, Tools { space, budget, .. }: &Tools) -> Option<SegmentId> {
        let if_sparse = |(id, segment): (SegmentId, &Segment)| {
            let taken_bytes = u64::from(segment.live + segment.busy);
            let wastes_space = u64::from(segment.backed) > taken_bytes / 2 * 3 && space.is_punched(id);
            let below = if budget.is_idle() || wastes_space { SPARSE_PERCENT } else { SPARSE_UNDER_TRAFFIC_PERCENT };
            Some((taken_bytes * 100 / u64::from(segment.size.max(1)), id)).filter(|&(percent, _)| percent < below)
        };
        let movable = space.segments().retired().filter(|(id, it)| it.live > 0 && !self.passed_over.contains(id));
        let sparse = Vec::from_iter(movable.filter_map(if_sparse));
        let worthwhile = sparse.len() > 1 || space.sorted_room_bytes() > 0;
        sparse.into_iter().min().filter(|_| worthwhile).map(|(_, id)| id)
    }

    fn file_in_the_way(&self, Tools { space, demand, settings, .. }: &Tools) -> Option<SegmentId> {
        let cramped = space.growable_bytes() < 2 * space.usual_segment_bytes() as i64;
        let wanted = cramped && !is_removing_file(space) && self.ways_made < space.segments().iter().len();
        let keep_bytes = (demand.promised_bytes + settings.min_segment_bytes) as i64;
        wanted.then(|| space.emptiest_spare(10, keep_bytes, demand.promised_bytes)).flatten()
    }

    fn choose_file(&mut self, sorting: bool, tools: &mut Tools) -> Option<Tenants> {
        if let Some(id) = self.sparsest(tools) {
            return Some(Tenants::new(tools.index, id, true));
        }
        let id = self.file_in_the_way(tools).filter(|_| sorting)?;
        tools.space.retire(id);
        (self.in_the_way, self.ways_made) = (Some(id), self.ways_made + 1);
        Some(Tenants::new(tools.index, id, false))
    }
}

fn is_removing_file(space: &Space) -> bool {
    space.segments().retired().any(|(_, segment)| segment.live == 0)
}
