//! Keeps enough free blocks ready for the log, and not many more.

use crate::{
    Result, Store,
    disk::{DiskError, SegmentId, SegmentKind},
    space::{self, Resize},
    store::Task,
};
use oncekv_types::Moment;
use std::{cmp::Ordering, time::Duration};

const KEPT_FOR_WAITERS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Release {
    growing_log: bool,
    growing_sorted: bool,
    shrinking: bool,
    /// Shrinking may start. It is granted a tick at a time, unless puts are waiting for the space.
    allowance: u32,
    /// Once it starts, shedding goes on well below the level that started it.
    shedding: bool,
    /// When someone was last told to wait for room. What was made for them is no surplus until they have asked again.
    wanted_at: Option<Moment>,
    /// Since when someone has waited for the file that is being made.
    pub(crate) blocked_since: Option<Moment>,
}

impl Store {
    /// What the log should have ready: enough for the time that a new file takes to make.
    fn headroom_bytes(&self) -> i64 {
        let settings = &self.settings;
        let ahead =
            (self.activity.bytes_per_s / 3).clamp(settings.min_segment_bytes / 2, 2 * settings.max_segment_bytes);
        (ahead + self.log.queued_bytes + self.wanted_bytes) as i64
    }

    pub(crate) fn resize(&mut self) -> Result<()> {
        if self.wanted_bytes > 0 {
            self.release.wanted_at = Some(self.now);
            if self.release.growing_log {
                self.release.blocked_since.get_or_insert(self.now);
            }
        }
        let short_bytes = self.headroom_bytes() - self.space.totals().roomy;
        if short_bytes > 0 && !self.release.growing_log {
            let least_bytes = (short_bytes as u64).min(self.settings.max_segment_bytes);
            let revived = if self.release.shrinking { None } else { self.space.revive(least_bytes) };
            match revived.or_else(|| self.space.grow(SegmentKind::Log, least_bytes)) {
                Some((resize, job)) => {
                    self.start(job, Task::Resize(resize));
                    self.release.growing_log = true;
                }
                None if self.wanted_bytes > 0 => self.space.close_sorted(),
                None => {}
            }
        }
        let urgent = short_bytes > 0 && !self.release.growing_log;
        if !self.release.shrinking
            && (self.release.allowance > 0 || urgent)
            && let Some((resize, job)) = self.space.shrink(self.index.view())?
        {
            self.start(job, Task::Resize(resize));
            self.release.shrinking = true;
            self.release.allowance = self.release.allowance.saturating_sub(1);
        }
        Ok(())
    }

    /// Whether the sorted file has room for `bytes`. If not, a new one is begun, provided the disk can spare it.
    pub(crate) fn has_sorted_room(&mut self, bytes: u64) -> bool {
        let has_room = space::bytes(self.space.sorted_room()) >= bytes;
        if !has_room
            && !self.release.growing_sorted
            && let Some((resize, job)) = self.space.grow(SegmentKind::Sorted, bytes)
        {
            self.start(job, Task::Resize(resize));
            self.release.growing_sorted = true;
        }
        has_room
    }

    pub(crate) fn is_growing_sorted(&self) -> bool {
        self.release.growing_sorted
    }

    pub(crate) fn finish_resize(&mut self, resize: Resize, result: Result<()>) -> Result<()> {
        *match resize {
            Resize::Grow { id, .. } if id.kind == SegmentKind::Log => &mut self.release.growing_log,
            Resize::Revive(_) => &mut self.release.growing_log,
            Resize::Grow { .. } => &mut self.release.growing_sorted,
            Resize::Punch { .. } | Resize::Remove(_) => &mut self.release.shrinking,
        } = false;
        self.release.blocked_since.take_if(|_| !self.release.growing_log);
        match (resize, result) {
            (_, Ok(())) => self.space.resized(resize),
            (Resize::Grow { .. }, Err(DiskError::Full)) => self.space.usage.free_bytes = 0,
            (Resize::Revive(id), Err(DiskError::Full)) => {
                self.space.retire(id);
                self.space.punch(id);
                self.space.usage.free_bytes = 0;
            }
            (Resize::Grow { .. } | Resize::Revive(_), Err(error)) => return Err(error),
            // The blocks are dead either way, and the next start finds any that are still there.
            (_, Err(error)) => {
                tracing::warn!(?resize, %error, "space could not be given back");
                self.space.resized(resize);
            }
        }
        Ok(())
    }

    /// Retires segments while the node holds much more than it needs, or more than the file system can spare.
    pub(crate) fn shed_surplus(&mut self) {
        const JOBS_PER_TICK: u32 = 4;
        let (totals, idle) = (self.space.totals(), self.activity.idle);
        self.release.allowance = if idle { 4 * JOBS_PER_TICK } else { JOBS_PER_TICK };

        let headroom = self.headroom_bytes();
        // Under traffic, each checkpoint frees a lot at once, and the next puts will want it.
        let (slack, start_above) = match (idle, i64::from(totals.roomy_percent)) {
            (true, _) => (headroom, totals.live / 6),
            (false, percent) => {
                (2 * (headroom + self.settings.checkpoint_dead_bytes as i64), totals.live / (120 - percent) * percent)
            }
        };
        let stop_below = if self.release.shedding { start_above / 3 } else { start_above };
        let awaited = self.release.wanted_at.is_some_and(|at| self.now - at < KEPT_FOR_WAITERS);
        self.release.shedding = !awaited && totals.free - slack > stop_below;
        let spare = match () {
            () if self.space.is_shrinking() => None,
            () if self.space.growable_bytes() < -(self.settings.index_reserve_bytes as i64) / 2 => {
                self.space.emptiest_spare(1, self.log.queued_bytes as i64)
            }
            () if self.release.shedding => self.surplus_segment(headroom),
            () => None,
        };
        if let Some(id) = spare {
            self.space.retire(id);
            self.space.punch(id);
        }
    }

    /// A segment that the log can do without, and still have `headroom` bytes ready.
    fn surplus_segment(&self, headroom: i64) -> Option<SegmentId> {
        const NEARLY_EMPTY_PERCENT: u8 = 76;
        let (space, idle) = (&self.space, self.activity.idle);
        // Sorting empties whole files. Small holes punched meanwhile would be what its new files are made of.
        let least_percent = if idle && self.sorter.walk.is_sorting() { NEARLY_EMPTY_PERCENT } else { 25 };
        // Even the last roomy file goes if it is from a time when the node held far more. A small one follows.
        let oversized = |id: &_| idle && space::bytes(space.segments()[id].free) > 3 * space.usual_segment_bytes();
        let last = || space.emptiest_spare(NEARLY_EMPTY_PERCENT, self.log.queued_bytes as i64).filter(oversized);
        space.emptiest_spare(least_percent, headroom).or_else(last)
    }

    /// Trades space for speed while the disk is short of operations. The emptier a segment is before it is written
    /// again, the longer its holes are, and the more values share a write.
    pub(crate) fn adjust_roominess(&mut self) {
        const MOST_PERCENT: u8 = 80;
        let percent = self.space.totals().roomy_percent;
        let wanted = match self.log.pace.strain() {
            _ if self.activity.idle => space::ROOMY_PERCENT,
            Ordering::Greater => percent + 1,
            Ordering::Equal => percent,
            Ordering::Less => percent - 1,
        };
        self.space.set_roomy_percent(wanted.clamp(space::ROOMY_PERCENT, MOST_PERCENT));
    }
}
