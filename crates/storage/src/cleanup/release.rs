//! Keeps enough free blocks ready for the log, and not many more.

use super::Tools;
use crate::disk::{SegmentId, SegmentKind};
use oncekv_types::Moment;
use std::time::Duration;

const KEPT_FOR_WAITERS: Duration = Duration::from_secs(1);
const JOBS_PER_TICK: u32 = 4;

#[derive(Default)]
pub struct Release {
    /// How many more jobs may give space back. It is granted a tick at a time, unless puts wait for the space.
    allowance: u32,
    /// Once it starts, shedding goes on well below the level that started it.
    shedding: bool,
    /// When someone was last told to wait for room. What was made for them is no surplus until they have asked again.
    awaited_at: Option<Moment>,
    blocked_since: Option<Moment>,
}

impl Release {
    /// Since when someone has waited for the file that is being made.
    pub fn blocked_since(&self) -> Option<Moment> {
        self.blocked_since
    }

    pub fn keep_ready(&mut self, sorting: bool, Tools { now, space, index, budget, jobs, demand, .. }: &mut Tools) {
        if demand.awaited_bytes > 0 {
            self.awaited_at = Some(*now);
            self.blocked_since.get_or_insert(*now);
        }
        self.blocked_since.take_if(|_| !space.is_growing(SegmentKind::Log));
        space.prime(*demand, budget, jobs);
        let short = space.supply(*demand, sorting, index, jobs);
        if (self.allowance > 0 || short) && space.give_back(index, jobs) {
            self.allowance = self.allowance.saturating_sub(1);
        }
    }

    /// Retires segments while the node holds much more than it needs, or more than the file system can spare.
    pub fn shed_surplus(&mut self, sorting: bool, tools: &mut Tools) {
        let (space, settings) = (&*tools.space, tools.settings);
        let (totals, idle, headroom) = (space.totals(), tools.budget.is_idle(), tools.demand.total_bytes());
        self.allowance = if idle { 4 * JOBS_PER_TICK } else { JOBS_PER_TICK };

        // Under traffic, each checkpoint frees a lot at once, and the next puts will want it.
        let (slack, start_above) = match (idle, i64::from(totals.roomy_percent)) {
            (true, _) => (headroom, totals.live / 6),
            (false, percent) => {
                (2 * (headroom + settings.checkpoint_dead_bytes as i64), totals.live / (120 - percent) * percent)
            }
        };
        let stop_below = if self.shedding { start_above / 3 } else { start_above };
        let awaited = self.awaited_at.is_some_and(|at| tools.now - at < KEPT_FOR_WAITERS);
        self.shedding = !awaited && totals.free - slack > stop_below;
        let promised_bytes = tools.demand.promised_bytes;
        // Free blocks are of no use to the index, so they go back well before it is short of room.
        let borrowed_bytes = (settings.index_reserve_bytes as i64 / 2).min(space.index_reserve_bytes() / 4);
        let spare = match () {
            () if space.has_more_to_give_back() => None,
            () if space.growable_bytes() < space.owed_to_index_bytes().max(-borrowed_bytes) => {
                space.emptiest_spare(1, promised_bytes as i64, promised_bytes)
            }
            () if self.shedding => surplus_segment(sorting, tools),
            () => None,
        };
        if let Some(id) = spare {
            tools.space.retire(id);
            tools.space.punch(id);
        }
    }
}

/// A segment that the log can do without, and still have its headroom.
fn surplus_segment(sorting: bool, Tools { space, budget, demand, .. }: &Tools) -> Option<SegmentId> {
    const NEARLY_EMPTY_PERCENT: u8 = 76;
    let spare = |least_percent, keep_bytes| space.emptiest_spare(least_percent, keep_bytes, demand.promised_bytes);
    // Sorting empties whole files. Small holes punched meanwhile would be what its new files are made of.
    let least_percent = if sorting { NEARLY_EMPTY_PERCENT } else { 25 };
    // Even the last roomy file goes if it is from a time when the node held far more. A small one follows.
    let oversized =
        |&id: &_| budget.is_idle() && u64::from(space.segments()[id].free()) > 3 * space.usual_segment_bytes();
    let last = || spare(NEARLY_EMPTY_PERCENT, demand.promised_bytes as i64).filter(oversized);
    spare(least_percent, demand.total_bytes()).or_else(last)
}
