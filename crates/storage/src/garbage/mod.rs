//! Holds dead extents until they can be written again.
//!
//! Each waits in turn for the snapshots that refer to it ([`pins`]), for a checkpoint that no longer points at it,
//! and for the reads that began before that checkpoint ended.

mod pins;
mod shared;

use crate::{
    Settings,
    disk::JobId,
    index::Footprint,
    jobs::Jobs,
    model::{Extent, total_bytes},
    space::Space,
};
use oncekv_types::{Key, Moment, Span};
pub use pins::PinId;
use pins::Pins;
use std::{collections::VecDeque, sync::Arc, time::Duration};

const SIFT_EVERY: Duration = Duration::from_secs(1);
/// A checkpoint may free 100,000 extents, which would hold up the loop for 50 ms.
const RELEASED_AT_ONCE: usize = 2048;

#[derive(Clone, Copy, Default)]
pub struct Freed {
    pub bytes: u64,
    /// Runs of extents that came free side by side.
    pub pieces: u64,
}

#[derive(Default)]
pub struct Garbage {
    pins: Pins,
    most_pinned_bytes: u64,
    pins_broken_total: u64,
    sifted_at: Moment,
    /// For the next checkpoint.
    buried: Vec<Extent>,
    buried_bytes: u64,
    in_checkpoint: Vec<Extent>,
    /// Each waits for the reads up to a job.
    unread: VecDeque<(JobId, Vec<Extent>)>,
    /// The same for those on drives. A read that hangs on a drive must not hold up the flash.
    unread_on_drives: VecDeque<(JobId, Vec<Extent>)>,
    /// On flash, in all of these.
    dying_bytes: u64,
    freed: Freed,
}

impl Garbage {
    /// For a live extent that is about to die under one key, and to live on under another.
    pub fn add_owner(&mut self, extent: Extent) {
        self.pins.shared.add_owner(extent);
    }

    /// For extents that the index never pointed at.
    pub fn bury(&mut self, extents: &[Extent]) {
        for extent in extents.iter().filter(|&&extent| self.pins.shared.bury(extent)) {
            self.buried.push(*extent);
            self.buried_bytes += u64::from(extent.len_bytes);
            self.dying_bytes += extent.flash_bytes();
        }
    }

    /// For an extent that the index has pointed at since `since_batch`.
    pub fn bury_live(&mut self, key: &Key, extent: Extent, since_batch: u64) {
        if !self.pins.take(key, extent, since_batch) {
            self.bury(&[extent]);
        }
    }

    /// What the next checkpoint would free.
    pub fn buried_bytes(&self) -> u64 {
        self.buried_bytes
    }

    /// What will come free without any pin being broken, or may.
    pub fn dying_bytes(&self) -> u64 {
        self.dying_bytes + self.pins.unsifted_bytes()
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pins.held_bytes()
    }

    pub fn freed(&self) -> Freed {
        self.freed
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let unread = self.unread.iter().chain(&self.unread_on_drives).flat_map(|(_, extents)| extents);
        let mut shared = self.pins.shared.clone();
        let pinned = self.pins.extents().filter(move |&extent| shared.bury(extent));
        self.buried.iter().chain(&self.in_checkpoint).chain(unread).copied().chain(pinned)
    }

    pub fn pin(&mut self, spans: Arc<[Span]>, batch: u64, footprint: Footprint) -> PinId {
        self.pins.pin(spans, batch, footprint)
    }

    pub fn is_pinned(&self, id: PinId) -> bool {
        self.pins.is_pinned(id)
    }

    pub fn newest_pin(&self) -> Option<PinId> {
        self.pins.newest()
    }

    pub fn pins_keeping(&self, scope: &crate::disk::Scope) -> Vec<PinId> {
        self.pins.keeping(scope)
    }

    pub fn oldest_pin(&self) -> Option<PinId> {
        self.pins.oldest()
    }

    /// The last batch that was synced when the oldest pin was made.
    pub fn oldest_pinned_batch(&self) -> Option<u64> {
        self.pins.oldest_batch()
    }

    /// For drives that have run out of room.
    pub fn break_pin_on_drives(&mut self) {
        if let Some(id) = self.pins.oldest_on_drives() {
            self.pins.unpin(id);
            self.pins_broken_total += 1;
        }
    }

    pub fn unpin(&mut self, id: PinId) {
        self.pins.unpin(id);
    }

    /// Whether pins have reached three quarters of either limit.
    pub fn pins_are_crowded(&self, settings: &Settings) -> bool {
        self.pins.held_bytes() > self.most_pinned_bytes / 4 * 3
            || self.pins.memory_bytes() > settings.snapshot_bytes / 4 * 3
    }

    /// How much more may die under the pins, before one has to give way.
    pub fn bearable_bytes(&self) -> u64 {
        self.pins.newest().map_or(u64::MAX, |_| self.most_pinned_bytes.saturating_sub(self.pins.held_bytes()))
    }

    pub fn pins_cost_memory(&self, settings: &Settings) -> bool {
        self.pins.memory_bytes() > settings.snapshot_bytes / 16
    }

    /// How often pins have been broken for the disk space that they held.
    pub fn pins_broken_total(&self) -> u64 {
        self.pins_broken_total
    }

    /// Breaks pins until they hold no more than `most_bytes` of the disk, and no more memory than is allowed.
    pub fn limit_pins(&mut self, most_bytes: u64, settings: &Settings) {
        self.most_pinned_bytes = most_bytes;
        while self.pins.held_bytes() > most_bytes {
            let extents = self.pins.break_costly();
            self.pins_broken_total += 1;
            self.bury(&extents);
        }
        while self.pins.memory_bytes() > settings.snapshot_bytes {
            self.pins.break_oldest();
        }
    }

    /// Sifts what pins may need, if enough has died, or if someone waits for the space.
    pub fn sift(&mut self, now: Moment, awaited: bool, settings: &Settings, jobs: &mut Jobs) {
        let plenty = self.pins.unsifted_bytes() >= settings.checkpoint_dead_bytes / 4;
        if awaited || plenty || now - self.sifted_at >= SIFT_EVERY {
            self.sifted_at = now;
            self.pins.start_sift(jobs);
        }
    }

    pub fn on_sift(&mut self) {
        let extents = self.pins.finish_sift();
        self.bury(&extents);
    }

    pub fn on_checkpoint_start(&mut self, footprint: Footprint) {
        self.pins.on_generation_end(footprint);
        self.in_checkpoint.append(&mut self.buried);
        self.buried_bytes = 0;
    }

    /// Reads up to `last_job` may have been given these extents. After a checkpoint that fails, they wait for the next.
    pub fn on_checkpoint_end(&mut self, last_job: JobId) {
        self.in_checkpoint.sort_unstable();
        debug_assert!(self.in_checkpoint.is_sorted_by(|one, next| one < next), "an extent has died twice");
        debug_assert_eq!(
            self.buried_bytes,
            total_bytes(&self.buried),
            "what died during a checkpoint waits for the next"
        );
        let cold = self.in_checkpoint.split_off(self.in_checkpoint.partition_point(|it| !it.segment.is_cold()));
        self.unread_on_drives.extend((!cold.is_empty()).then_some((last_job, cold)));
        let mut length = 0;
        let is_same_step = |one: &Extent, next: &Extent| {
            length = if length < RELEASED_AT_ONCE || one.adjoins(next) { length + 1 } else { 0 };
            length > 0
        };
        self.unread.extend(
            std::mem::take(&mut self.in_checkpoint).chunk_by(is_same_step).map(|step| (last_job, step.to_vec())),
        );
    }

    /// `oldest_read` gives the oldest read that is under way on a drive.
    pub fn release_on_drives(&mut self, oldest_read: Option<JobId>, accounts: &mut Space) {
        while let Some((_, dead)) =
            self.unread_on_drives.pop_front_if(|(last, _)| oldest_read.is_none_or(|it| it > *last))
        {
            dead.chunk_by(Extent::adjoins).for_each(|run| accounts.release(run));
        }
    }

    /// `oldest_read` gives the oldest read that is under way on flash. It takes only one step if it `is_called_again` soon.
    pub fn release(&mut self, oldest_read: impl Fn() -> Option<JobId>, is_called_again: bool, space: &mut Space) {
        let steps =
            std::iter::from_fn(|| self.unread.pop_front_if(|(last, _)| oldest_read().is_none_or(|it| it > *last)));
        for (_, dead) in steps.take(if is_called_again { 1 } else { usize::MAX }) {
            self.dying_bytes -= total_bytes(&dead);
            self.freed.bytes += total_bytes(&dead);
            for run in dead.chunk_by(Extent::adjoins) {
                self.freed.pieces += 1;
                space.release(run);
            }
        }
    }
}
