//! The segments whose holes are known, and which of them the log writes to next.
//!
//! The log stays with one segment until its holes get short, so that a batch syncs few files. The emptiest of the
//! rest are surveyed ahead of it.

use super::{holes::Holes, segments::Segments, survey::Survey};
use crate::{
    Result,
    disk::{JobId, SegmentId},
    index::Index,
    jobs::Jobs,
    model::{BLOCK, Extent},
};
use std::collections::{BTreeSet, VecDeque};

/// A hole shorter than this is worth a write only to a value that fits in it whole.
const USEFUL_HOLE_BYTES: u32 = 16 * BLOCK;
const MAX_SURVEYS: usize = 4;

/// What the log needs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// For values that have been appended. This much must stay ready at all times.
    pub promised_bytes: u64,
    /// For a value that was told to wait.
    pub awaited_bytes: u64,
    /// For those that will come in the time that a new file takes to make.
    pub headroom_bytes: u64,
}

impl Demand {
    pub fn total_bytes(&self) -> i64 {
        (self.promised_bytes + self.awaited_bytes + self.headroom_bytes) as i64
    }
}

struct Open {
    id: SegmentId,
    holes: Holes,
    /// What it had when it was opened.
    opened_bytes: u32,
    /// Of the holes that will be used, which the shortest won't.
    mean_bytes: u32,
    /// How much more has been taken than if each write had been of that mean.
    surplus_bytes: i64,
}

impl Open {
    fn new(id: SegmentId, holes: Holes) -> Self {
        Self { id, opened_bytes: holes.total_bytes(), mean_bytes: holes.mean_bytes() / 3 * 4, surplus_bytes: 0, holes }
    }
}

#[derive(Default)]
pub struct OpenSegments {
    /// The log is writing to the first.
    ahead: VecDeque<Open>,
    /// Their holes are short. They stay open only while those ahead have too little.
    behind: Vec<Open>,
    surveys: Vec<Survey>,
    free_bytes: u64,
    /// Shorter holes are left to grow, while others can be had.
    least_hole_bytes: u32,
    /// Cleanup is lengthening their holes, so they are opened only in need.
    set_aside: BTreeSet<SegmentId>,
}

fn free_bytes<'a>(open: impl IntoIterator<Item = &'a Open>) -> u64 {
    open.into_iter().map(|open| u64::from(open.holes.total_bytes())).sum()
}

impl OpenSegments {
    /// What can be taken right now.
    pub fn free_bytes(&self) -> u64 {
        self.free_bytes
    }

    pub fn holes(&self, id: SegmentId) -> Option<&Holes> {
        self.ahead.iter().chain(&self.behind).find(|open| open.id == id).map(|open| &open.holes)
    }

    /// Whether the log has it, or is about to.
    pub fn has(&self, id: SegmentId) -> bool {
        self.holes(id).is_some() || self.surveys.iter().any(|survey| survey.id() == id)
    }

    pub fn set_least_hole_bytes(&mut self, bytes: u32) {
        self.least_hole_bytes = bytes;
    }

    pub fn aside(&self) -> impl Iterator<Item = SegmentId> {
        self.set_aside.iter().copied()
    }

    pub fn set_aside(&mut self, id: SegmentId, aside: bool) {
        _ = if aside { self.set_aside.insert(id) } else { self.set_aside.remove(&id) };
    }

    pub fn add(&mut self, id: SegmentId, holes: Holes) {
        self.close(id);
        if holes.total_bytes() > 0 {
            self.free_bytes += u64::from(holes.total_bytes());
            self.ahead.push_back(Open::new(id, holes));
        }
    }

    pub fn close(&mut self, id: SegmentId) {
        self.free_bytes -= self.holes(id).map_or(0, |holes| u64::from(holes.total_bytes()));
        self.ahead.retain(|open| open.id != id);
        self.behind.retain(|open| open.id != id);
        self.surveys.retain(|survey| survey.id() != id);
    }

    pub fn on_release(&mut self, blocks: Extent) {
        self.surveys.iter_mut().for_each(|survey| survey.on_release(blocks));
        if let Some(open) = self.ahead.iter_mut().chain(&mut self.behind).find(|open| open.id == blocks.segment) {
            open.holes.add(blocks.offset_bytes, blocks.len_bytes);
            self.free_bytes += u64::from(blocks.len_bytes);
        }
    }

    /// Opens segments until those ahead meet the demand, and half of the headroom.
    pub fn look_ahead(&mut self, demand: Demand, at: &Segments, index: &Index, jobs: &mut Jobs) {
        let (promised_bytes, needed_bytes) = (demand.promised_bytes, demand.promised_bytes + demand.awaited_bytes);
        let wanted_bytes = needed_bytes + demand.headroom_bytes / 2;
        let ahead_bytes = free_bytes(&self.ahead);
        if ahead_bytes >= wanted_bytes {
            self.behind.clear();
            self.free_bytes = ahead_bytes;
            return;
        }
        // Blocks that several blobs shared come free unseen, so such a segment needs a second survey.
        let is_stale = |open: &Open| open.holes.total_bytes() < at[open.id].free() / 2;
        let starved = self.free_bytes < needed_bytes;
        let is_inexact = |open: &&Open| is_stale(open) || (starved && open.holes.total_bytes() < at[open.id].free());
        if let Some(open) = self.ahead.iter().chain(&self.behind).find(is_inexact)
            && self.free_bytes - u64::from(open.holes.total_bytes()) >= promised_bytes
        {
            self.close(open.id);
        }

        let ahead_bytes = free_bytes(&self.ahead);
        let mut coming_bytes = self.surveys.iter().map(|survey| u64::from(at[survey.id()].free())).sum::<u64>();
        let aside = self.set_aside.iter().filter_map(|&id| Some((id, at.get(id).filter(|it| it.free() > 0)?)));
        let others = at.emptiest().filter(|(id, _)| !self.set_aside.contains(id));
        for (id, segment) in others.chain(aside) {
            if ahead_bytes + coming_bytes >= wanted_bytes || self.surveys.len() == MAX_SURVEYS {
                break;
            }
            if self.ahead.iter().any(|open| open.id == id) || self.surveys.iter().any(|survey| survey.id() == id) {
                continue;
            }
            coming_bytes += u64::from(segment.free());
            match self.behind.extract_if(.., |open| open.id == id).next() {
                Some(open) => self.ahead.push_back(Open::new(open.id, open.holes)),
                None => self.surveys.push(Survey::start(id, at, index, jobs)),
            }
        }
    }

    pub fn on_survey(&mut self, job: JobId, segments: &mut Segments) -> Result<()> {
        let Some(survey) = self.surveys.extract_if(.., |survey| survey.job() == job).next() else { return Ok(()) };
        self.add(survey.id(), survey.finish(segments)?);
        Ok(())
    }

    /// Turns to the segment that a value of this length should go to, and returns its longest hole.
    pub fn choose(&mut self, wanted_bytes: u32) -> u32 {
        // At least half of its holes are used first, or a disk with only short ones would be surveyed without end.
        let is_spent = |open: &mut Open| {
            open.holes.longest() < wanted_bytes.min(USEFUL_HOLE_BYTES).max(self.least_hole_bytes)
                && open.holes.total_bytes() <= open.opened_bytes / 2
        };
        while let Some(open) = self.ahead.pop_front_if(is_spent) {
            self.behind.extend((open.holes.total_bytes() > 0).then_some(open));
        }
        if self.ahead.is_empty() {
            let best = (0..self.behind.len()).max_by_key(|&at| self.behind[at].holes.total_bytes());
            let open = self.behind.swap_remove(best.expect("room was checked before the value was taken"));
            self.ahead.push_back(Open::new(open.id, open.holes));
        }
        self.ahead[0].holes.longest()
    }

    pub fn chosen(&self) -> SegmentId {
        self.ahead[0].id
    }

    /// The length of the hole that small blobs should fill next, in the segment just chosen. Long and short holes take
    /// turns, or the disk would run out of bytes for a while, and then out of operations.
    pub fn next_hole_bytes(&self, wanted_bytes: u32) -> u32 {
        let Open { holes, surplus_bytes, .. } = &self.ahead[0];
        let short = holes.shortest_from(wanted_bytes.max(self.least_hole_bytes)).filter(|_| *surplus_bytes > 0);
        short.unwrap_or(holes.longest())
    }

    /// From the segment just chosen: the front of the shortest hole that fits, or else all of the longest.
    pub fn take(&mut self, wanted_bytes: u32) -> Extent {
        let Open { id, holes, surplus_bytes, mean_bytes, .. } = &mut self.ahead[0];
        let (offset_bytes, len_bytes) = holes.take(wanted_bytes).unwrap_or_else(|| panic!("{id:?} has no hole"));
        *surplus_bytes += i64::from(len_bytes) - i64::from(*mean_bytes);
        self.free_bytes -= u64::from(len_bytes);
        Extent { segment: *id, offset_bytes, len_bytes }
    }
}
