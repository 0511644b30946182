//! Moves short live stretches out of a segment, so that the holes around them join.
//!
//! Each hole costs a write. So on a disk that is short of operations, the emptiest segments are *prepared* like this
//! shortly before the log fills them. The moved blobs' blocks wait for a checkpoint like any others that die: nothing
//! is written over a live value.
//!
//! On a disk that is short of space, the same steps free the blocks that only a small packed blob still keeps.

use super::{
    Tools,
    search::{disk_bytes, tenant},
    stretches::{LONGEST_BYTES, worth_moving},
};
use crate::{
    Result,
    budget::{Joining, User},
    disk::{Output, SegmentId},
    index::{Live, SegmentView, View},
    jobs::{Chore, Task},
    model::Located,
    space::{Segment, State},
};
use oncekv_types::Moment;
use std::collections::{BTreeMap, VecDeque};

/// A segment that is being prepared.
struct Current {
    id: SegmentId,
    /// `None` if only space is wanted.
    joining: Option<Joining>,
    /// `None` until they are chosen, and while a search has them.
    moves: Option<VecDeque<Live>>,
}

struct Step {
    blobs: Vec<Located>,
    later: VecDeque<Live>,
}

struct Prepared {
    /// It is set aside until this one has freed the moved blobs' blocks.
    checkpoint: u64,
    /// What it held after the moves.
    live_bytes: u32,
    /// The log has turned to it since.
    opened: bool,
}

#[derive(Default)]
pub struct Joiner {
    current: Option<Current>,
    search: Option<Output<Result<Step>>>,
    moving: bool,
    step_began_at: Moment,
    prepared: BTreeMap<SegmentId, Prepared>,
}

impl Joiner {
    /// Begins a step, if there is anything to do and the budget allows.
    pub fn search(&mut self, tools: &mut Tools) {
        self.review(tools);
        if self.search.is_some() || self.moving || tools.is_repointing {
            return;
        }
        // Once the log has turned to it, longer holes would come too late.
        let is_late = |it: &Current| !is_in_use(it.id, tools) || (it.joining.is_some() && tools.space.is_open(it.id));
        if self.current.as_ref().is_some_and(|it| is_late(it) || !tools.may_move()) {
            self.end_segment(tools);
        }
        if !tools.budget.allows(User::Joining) || !tools.may_move() {
            return;
        }
        self.current =
            self.current.take().or_else(|| self.choose_for_holes(tools)).or_else(|| self.choose_for_space(tools));
        let Some(Current { id, joining, moves }) = &mut self.current else { return };
        let (id, joining, moves) = (*id, joining.unwrap_or_default(), moves.take());
        tools.space.set_aside(id, true);

        // Steps that have to queue for the disk take more along.
        let took = tools.now - std::mem::replace(&mut self.step_began_at, tools.now);
        let usual_bytes = tools.settings.step_bytes;
        let step_bytes = tools.budget.bytes_in(User::Joining, took).clamp(usual_bytes / 4, 2 * usual_bytes);
        let step_bytes = step_bytes.min(tools.space.ready_bytes() / 2);
        let (view, size_bytes) = (tools.index.view().clone(), tools.space.segments()[id].size);
        let moves = moves.ok_or_else(|| tools.index.segment(id));
        let search = move || {
            let choose =
                |segment: SegmentView| Result::Ok(worth_moving(&segment.live_extents()?, size_bytes, joining).into());
            next_step(&view, moves.or_else(choose)?, step_bytes)
        };
        self.search = Some(tools.jobs.work(Task::Search(Chore::Join), search).1);
    }

    /// Returns the blobs to move now.
    pub fn on_search(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let Step { blobs, later } = self.search.take().expect("one was started").take()?;
        self.current.as_mut().expect("it was being searched").moves = Some(later);
        tools.budget.spend(User::Joining, disk_bytes(&blobs));
        self.moving = !blobs.is_empty();
        if blobs.is_empty() {
            self.end_segment(tools);
        }
        Ok(blobs)
    }

    pub fn on_step_end(&mut self, tools: &mut Tools) {
        self.moving = false;
        if self.current.as_ref().is_some_and(|current| current.moves.as_ref().is_some_and(VecDeque::is_empty)) {
            self.end_segment(tools);
        }
        self.search(tools);
    }

    fn end_segment(&mut self, tools: &Tools) {
        let Current { id, .. } = self.current.take().expect("one was being prepared");
        let live_bytes = tools.space.segments().get(id).map_or(0, |segment| segment.live);
        self.prepared.insert(id, Prepared { checkpoint: tools.checkpoints.covering_now(), live_bytes, opened: false });
    }

    /// Hands segments to the log once their blocks are free, and forgets those that have changed much since.
    fn review(&mut self, tools: &mut Tools) {
        self.prepared.retain(|&id, prepared| {
            let segment = tools.space.segments().get(id).copied();
            // With nothing to free, no checkpoint may ever come.
            if tools.checkpoints.last().number < prepared.checkpoint && tools.dying_bytes > 0 && segment.is_some() {
                return true;
            }
            tools.space.set_aside(id, self.current.as_ref().is_some_and(|current| current.id == id));
            prepared.opened |= tools.space.is_open(id);
            segment.is_some_and(|it| {
                it.live <= prepared.live_bytes + it.size / 32 && it.live + it.size / 4 >= prepared.live_bytes
            })
        });
    }

    /// The emptiest, until there is enough to write to while the next ones wait for their checkpoint.
    fn choose_for_holes(&self, Tools { space, budget, settings, demand, .. }: &Tools) -> Option<Current> {
        let (joining, segments) = (budget.thrift().joining()?, space.segments());
        let unopened =
            self.prepared.iter().filter(|(_, prepared)| !prepared.opened).filter_map(|(&id, _)| segments.get(id));
        let stock_bytes: u64 = unopened.map(|segment| u64::from(segment.size - segment.live)).sum();
        let wanted_bytes = (settings.checkpoint_dead_bytes + demand.headroom_bytes) * 3 / 2;
        let (id, segment) =
            segments.emptiest().find(|&(id, _)| !self.prepared.contains_key(&id) && !space.is_open(id))?;
        // While there is room for new files, the log takes none but roomy ones.
        let will_be_used =
            segment.emptiness() >= segments.totals().roomy_percent || space.growable_bytes() < 2 * wanted_bytes as i64;
        (will_be_used && stock_bytes < wanted_bytes).then_some(Current { id, joining: Some(joining), moves: None })
    }

    fn choose_for_space(&self, Tools { space, .. }: &Tools) -> Option<Current> {
        if space.totals().stranded as u64 <= space.available_bytes() {
            return None;
        }
        let is_worth_it = |&(id, it): &(SegmentId, &Segment)| {
            let changed = self.prepared.get(&id).is_none_or(|then| then.live_bytes.abs_diff(it.live) > it.size / 32);
            it.state == State::InUse && it.stranded > it.size / 16 && changed
        };
        let (id, _) = space.segments().iter().filter(is_worth_it).max_by_key(|(_, segment)| segment.stranded)?;
        Some(Current { id, joining: None, moves: None })
    }
}

fn is_in_use(id: SegmentId, tools: &Tools) -> bool {
    tools.space.segments().get(id).is_some_and(|segment| segment.state == State::InUse)
}

/// The blobs of the first moves, up to about `limit_bytes`. Runs off the loop.
fn next_step(view: &View, mut later: VecDeque<Live>, limit_bytes: u64) -> Result<Step> {
    let (mut blobs, mut bytes) = (Vec::<Located>::new(), 0);
    while bytes < limit_bytes
        && let Some((extent, key)) = later.pop_front()
    {
        let Some(blob) = tenant(view, extent, &key)?.filter(|blob| !blob.slot.damaged) else { continue };
        // A piece can't move without the rest of its blob.
        let is_short_and_new =
            || disk_bytes([&blob]) <= LONGEST_BYTES && blobs.iter().all(|it| it.version != blob.version);
        if blob.place().extents().len() == 1 || is_short_and_new() {
            bytes += disk_bytes([&blob]);
            blobs.push(blob);
        }
    }
    Ok(Step { blobs, later })
}
