//! The store: its parts, and the dispatch of ticks and finished jobs among them.
//!
//! [`calls`] has what the node asks of it, [`index_room`] what it may add to the index, [`open`] how it starts,
//! [`drives`] how it runs those, [`mend`] how it ends a salvage, and [`erase`] how it gets rid of dead bytes.

mod audit;
mod calls;
mod drives;
mod erase;
mod index_room;
mod mend;
mod open;

use crate::{
    Result, Settings,
    budget::{Budget, ReadLine},
    checkpoint::{Checkpoints, Pressure},
    checkup::Checkups,
    cleanup::{Cleanup, Tools},
    cold::Cold,
    disk::{Changes, Disk, DiskError, Done, Job, JobId, Output, Witness},
    format::{Table, rows::CheckpointRow},
    garbage::Garbage,
    index::{Frozen, Index},
    items::{Health, Items},
    jobs::{Chore, Jobs, Task, Written},
    ledger::Ledger,
    log::{Log, mark::Mark},
    lookahead::Lookahead,
    model::{Checkpoint, Located, Record},
    probe::Probes,
    read::{Found, Reading, Reads, Source},
    rewrite::{Copied, Rewrites},
    room::{Prospects, Waiters},
    salvage::{Loss, Mender},
    space::{Demand, Space},
    unlisted::Unlisted,
};
pub use erase::Erasing;
use erase::Erasure;
use oncekv_types::{DiskMetrics, Epoch, Key, Moment, PresenceId, Value};
use std::{sync::Arc, time::Duration};

/// That the store rewrites of its own accord. They take a few milliseconds.
const ROWS_IN_A_TURN: usize = 512;

/// The end of a job that the caller started.
pub enum Finished {
    /// `None` for each blob that is absent or damaged here.
    Read(Vec<Option<Value>>),
    Repaired,
    /// A blob has been [written ahead](Store::write_ahead).
    WrittenAhead,
    Worked,
}

pub struct Store {
    settings: Settings,
    disk: Arc<dyn Disk>,
    epoch: Epoch,
    now: Moment,
    /// As of the last tick. It only tells cleanup which values have gone cold.
    unix_ms: u64,
    present_at_unix_ms: Option<u64>,
    presence: Option<PresenceId>,
    has_kept_epoch: bool,
    jobs: Jobs,
    budget: Budget,
    read_line: ReadLine,
    index: Index,
    checkpoints: Checkpoints,
    /// When the first batch was synced that no checkpoint has begun to cover.
    uncovered_since: Option<Moment>,
    checkups: Checkups,
    probes: Probes,
    /// A checkpoint's changes, while a job puts them in order.
    frozen: Option<Output<Changes>>,
    waiters: Waiters,
    ledger: Ledger,
    space: Space,
    garbage: Garbage,
    reads: Reads,
    rewrites: Rewrites,
    /// Since the last flush.
    repointed_rows: usize,
    health: Health,
    log: Log,
    mark: Mark,
    lookahead: Lookahead,
    cleanup: Cleanup,
    erasure: Erasure,
    loss: Loss,
    mender: Option<Mender>,
    unlisted: Unlisted,
    lost_batches: bool,
    /// How far the witness had seen this disk, or another copy of it, get before this start.
    furthest_batch: u64,
    has_gone_back: bool,
    is_sealed: bool,
    cold: Cold,
    /// As of the last tick.
    is_tidy: bool,
    copied_at: Moment,
}

impl Store {
    /// Call about ten times a second. Until `tidy`, the store gives no space back, in case it has lost its index
    /// and nothing else has the values.
    pub fn tick(&mut self, now: Moment, unix_ms: u64, tidy: bool) -> Result<()> {
        (self.now, self.unix_ms, self.is_tidy) = (now, unix_ms, tidy);
        self.index.refresh(self.disk.tables());
        if let Some(cached) = self.uncovered_since.is_none().then(|| self.index.take_cached()).flatten() {
            self.jobs.work(Task::Drop, move || drop(cached));
        }
        self.index.renew_filter(&mut self.jobs);
        self.budget.tick(now, self.written());
        self.jobs.piece_bytes = self.budget.spares_small_saves().then(|| self.budget.piece_bytes());
        self.read_line.tick(now);
        self.space.tick(self.disk.usage(), self.budget.thrift());
        self.disk.pace_index(self.budget.index_bytes_per_s().filter(|_| !self.awaits_checkpoint()));
        self.ledger.tick(now);
        self.look_at_drives();
        self.keep_index_in_its_room();
        let checkpointed = self.checkpoints.last().replay_from.batch;
        self.mark.tick(now, &self.log, checkpointed);
        self.mark.probe_if_due(now, &self.log, &self.jobs, self.settings.stall_after);
        self.probes.tick(now, &self.mark, &mut self.jobs);
        if !self.index_awaits_merge() {
            self.unlisted.tick(&mut self.index)?;
        }
        if tidy {
            self.clean(Cleanup::tick);
        }
        Ok(())
    }

    /// Starts whatever can be started, and returns the new jobs.
    pub fn flush(&mut self, now: Moment) -> Result<Vec<(JobId, Job)>> {
        self.now = now;
        if self.has_gone_back {
            return self.disk.set_witness(None).and(Err(DiskError::WentBack));
        }
        let (is_behind, index_bytes) =
            (self.is_behind() || self.erasure.has_the_journal(), self.space.usage().index_bytes);
        let look_ahead =
            |keys: &[&_], jobs: &mut _, task| self.lookahead.start(&self.index, index_bytes, keys, jobs, task);
        self.log.start_batches(now, is_behind, &mut self.budget, &mut self.space, &mut self.jobs, look_ahead);
        self.log.ahead.drop_expired(now, &mut self.garbage);
        self.log.ahead.start_piece(self.budget.piece_bytes(), &mut self.jobs);
        self.probes.flush(now, &mut self.mark, self.cold.drives.mounts_up(), &mut self.jobs);
        self.mark.flush(now, &self.log, &mut self.jobs);
        self.repoint_copies()?;
        self.unshare_lone()?;
        self.repointed_rows = 0;
        self.mend()?;
        self.erase()?;
        self.checkups.flush(now, self.settings.journal_bytes, self.checkpoints.last().number, &mut self.jobs);
        self.run_drives();
        self.clean(Cleanup::flush);
        self.limit_pins();
        self.reads.flush(&mut self.jobs);
        self.waiters.on_flush(self.prospects());
        self.budget.on_flush(now, self.written().bytes + self.jobs.running_bytes(), self.is_backlogged(0));
        Ok(self.read_line.pass(now, self.jobs.take_unsent()))
    }

    /// The record of a key that is about to be written, unless looking it up would wait for the disk. Asking again is
    /// cheap, and so is applying the write.
    pub fn record_to_replace(&mut self, key: &Key) -> Option<Result<Option<Arc<Record>>>> {
        self.index.peek(key)
    }

    /// Keeps the records at hand for a while. If they may be out of date, it gives their keys back instead.
    pub fn remember(&mut self, records: crate::LookedUp) -> std::result::Result<(), Vec<Key>> {
        self.index.remember(records)
    }

    /// When to flush again, even if nothing has happened by then.
    pub fn wake_at(&self) -> Option<Moment> {
        [self.log.next_batch_at(&self.budget), self.read_line.due_at(self.now)]
            .into_iter()
            .flatten()
            .filter(|&at| at > self.now)
            .min()
    }

    /// An error is fatal. In particular, a failed sync is never tried again as if it might have worked.
    pub fn on_done(&mut self, now: Moment, job: JobId, done: Done) -> Result<Option<Finished>> {
        self.now = now;
        let (ready_before, finished) = (self.space.ready_bytes(), self.finish(job, done));
        if finished.as_ref().is_err_and(|error| !matches!(error, DiskError::Malformed(_))) {
            self.disk.set_witness(None)?;
        }
        self.garbage.release_on_drives(self.reads.splits.oldest(), &mut self.space);
        self.garbage.release(|| self.reads.oldest_on_flash(), self.log.in_flight_bytes() > 0, &mut self.space);
        if self.space.ready_bytes() > ready_before {
            self.waiters.on_more_ready();
        }
        finished
    }

    fn finish(&mut self, job: JobId, done: Done) -> Result<Option<Finished>> {
        if matches!(done, Done::Ok | Done::Written { .. }) && self.jobs.send_next_piece(job) {
            return Ok(None);
        }
        let (load_bytes, own_bytes) = (self.jobs.load_bytes(job), self.jobs.own_bytes(job));
        self.read_line.on_done(self.now, job);
        let task = self.jobs.finish(job);
        match task {
            Task::Read => return Ok(Some(Finished::Read(self.finish_read(job, done)?.values))),
            Task::ReadFor(chore) => self.finish_read(job, done).map(|found| self.write_for(chore, found))??,
            Task::ReadPart => self.reads.splits.on_part(job, done, &mut self.jobs)?,
            Task::Cold(task) => self.finish_cold(task, job, done)?,
            Task::Freeze => {
                done.into_result()?;
                self.jobs.start(Job::Commit(self.frozen.take().expect("one was started").take()), Task::Checkpoint);
            }
            Task::Checkpoint => self.finish_checkpoint(done.into_result())?,
            Task::Resize => {
                self.space.on_resize(job, done.into_result())?;
                // Or what was given back would count neither as the store's nor as free, until the next tick.
                self.space.tick(self.disk.usage(), self.budget.thrift());
            }
            Task::Work => return done.into_result().map(|()| Some(Finished::Worked)),
            Task::Compare => done.into_result().and_then(|()| self.finish_comparing())?,
            Task::ReadStrays => self.finish_reading_strays(job, done)?,
            Task::CopyStrays => self.finish_copying_strays(job, done)?,
            Task::Erase => self.finish_erasure_job(job, done)?,
            Task::Checkup => self.checkups.on_job(done, &mut self.checkpoints)?,
            Task::Probe => {
                self.probes.on_drive_checked();
                if done.into_result().is_err() {
                    self.look_at_drives();
                }
            }
            Task::Squeeze => self.finish_squeeze(done.into_result())?,
            Task::Filter => done.into_result().map(|()| self.index.on_filter())?,
            Task::Drop | Task::TrialRead => done.into_result()?,
            Task::Mark => done.into_result().map(|()| self.mark.on_written())?,
            Task::Measure(segment) => {
                if done.into_regions()?[0].is_ok() {
                    self.log.on_measured(segment);
                }
            }
            Task::Survey => done.into_result().and_then(|()| self.space.on_survey(job))?,
            Task::Sift => done.into_result().map(|()| self.garbage.on_sift())?,
            Task::Batch(number) => {
                if let Done::Written { took } = done {
                    self.budget.on_write(self.now, load_bytes, took);
                    self.budget.time_write(own_bytes, took);
                }
                done.into_result().and_then(|()| self.lookahead.on_job(job, &mut self.index))?;
                self.finish_batch(number)?;
            }
            Task::Piece => {
                if let Done::Written { took } = done {
                    self.budget.time_write(own_bytes, took);
                }
                done.into_result()?;
                return Ok(self.log.ahead.on_piece().then_some(Finished::WrittenAhead));
            }
            Task::Search(chore) => done.into_result().and_then(|()| self.read_for(chore))?,
            Task::Repair => return self.finish_repair(job, done).map(|()| Some(Finished::Repaired)),
            Task::WriteFor(chore) => {
                self.finish_rewrite(job, done)?;
                self.clean(|cleanup, tools| cleanup.on_step_end(chore, tools));
            }
        }
        Ok(None)
    }

    fn finish_batch(&mut self, number: u64) -> Result<()> {
        let more_synced = self.log.on_job(self.now, number, &mut self.budget, &mut self.reads, &mut self.garbage);
        if !more_synced {
            return Ok(());
        }
        self.uncovered_since.get_or_insert(self.now);
        self.update_witness()
    }

    fn finish_read(&mut self, job: JobId, done: Done) -> Result<Found> {
        let found = self.reads.finish(job, done)?;
        found.faults.iter().try_for_each(|(at, cause)| self.items().mark_damaged(&found.wanted[*at], cause))?;
        found.recovered.iter().try_for_each(|&at| self.take_back(&found.wanted[at]))?;
        Ok(found)
    }

    fn finish_rewrite(&mut self, job: JobId, done: Done) -> Result<()> {
        done.into_result()?;
        let copies = self.rewrites.finish(job);
        self.rewrites.copied.extend(copies);
        self.repoint_copies()
    }

    /// Its caller looks at once at the keys that it named, so only other owners wait their turn. A key whose row finds no room stays unrepaired.
    fn finish_repair(&mut self, job: JobId, done: Done) -> Result<()> {
        done.into_result()?;
        for copy in self.rewrites.finish(job) {
            if let Copied::Whole(blob, place) = &copy
                && !self.has_room_to_repair(&blob.key)
            {
                self.garbage.bury(place.extents());
                continue;
            }
            let (_, rest) = copy.repoint_some(&mut self.items())?;
            self.rewrites.copied.extend(rest);
            // Or the next key, if it shares that blob, would keep a copy of its own.
            self.repoint_copies()?;
        }
        Ok(())
    }

    fn repoint_copies(&mut self) -> Result<()> {
        while !self.rewrites.copied.is_empty() && self.repointed_rows < ROWS_IN_A_TURN && self.has_room_to_repoint() {
            let next = self.rewrites.copied.pop_front().expect("there is one");
            let (rows, rest) = next.repoint_some(&mut self.items())?;
            rest.into_iter().for_each(|rest| self.rewrites.copied.push_front(rest));
            self.repointed_rows += rows;
        }
        Ok(())
    }

    fn unshare_lone(&mut self) -> Result<()> {
        let mut rows = 0;
        while rows < ROWS_IN_A_TURN && self.health.has_lone() && !self.index_is_short() && self.spare_row_bytes() > 0 {
            self.items().unshare_lone()?;
            rows += 1;
        }
        Ok(())
    }

    fn read_for(&mut self, chore: Chore) -> Result<()> {
        let wanted = self.clean(|cleanup, tools| cleanup.on_search(chore, tools))?;
        if !wanted.is_empty() {
            let (reading, _) = self.reads.start(wanted, Source::Disk, Task::ReadFor(chore), &mut self.jobs);
            assert!(matches!(reading, Reading::Started(_)), "cleanup asked for blobs that are not on disk");
        }
        Ok(())
    }

    /// Damaged blobs stay where they are, for repair.
    fn write_for(&mut self, chore: Chore, found: Found) -> Result<()> {
        let mut intact = found.into_intact();
        if self.erasure.is_under_way() {
            // The copy of a dead blob could land in a file that has been erased already.
            intact = self.items().only_live(intact)?;
        }
        let bytes = self.bytes_for(&intact);
        match self.clean(|cleanup, tools| (bytes > 0).then(|| cleanup.target(chore, bytes, tools)).flatten()) {
            Some(to) => _ = self.rewrites.start(intact, to, Task::WriteFor(chore), &mut self.space, &mut self.jobs),
            None => self.clean(|cleanup, tools| cleanup.on_step_end(chore, tools)),
        }
        Ok(())
    }

    fn bytes_for(&self, blobs: &[(Located, Value)]) -> u64 {
        blobs.iter().map(|(_, value)| value.size_bytes().next_multiple_of(crate::disk::BLOCK_BYTES)).sum()
    }

    /// If so, the node saves what it has applied, and calls [`Store::start_checkpoint`].
    pub fn wants_checkpoint(&self) -> bool {
        let pressure = Pressure {
            journal_is_half_full: self.log.wants_checkpoint(),
            journal_age: self.uncovered_since.map_or(Duration::ZERO, |since| self.now - since),
            index_memory_bytes: self.index.fresh_bytes(),
            dead_bytes: self.garbage.buried_bytes(),
            free_bytes: self.free_bytes(),
            // A node that is over its capacity needs no checkpoint for each change.
            index_room_bytes: self
                .space
                .index_room_bytes()
                .max(self.space.usage().free_bytes.min(self.settings.index_reserve_bytes / 2) as i64)
                as u64,
            room_is_awaited: self.waiters.awaited_bytes() > 0 && self.needed_bytes() > self.space.totals().free as u64,
        };
        self.checkpoints.is_due(self.now, pressure, &self.settings) && !self.checkpoint_awaits_merge()
    }

    /// Whether puts wait for one, or soon will.
    fn awaits_checkpoint(&self) -> bool {
        self.log.journal().is_nearly_full()
            || self.waiters.awaited_bytes() > 0
            || self.index_is_short()
            || self.index.fresh_bytes() > self.settings.memtable_bytes
    }

    pub fn start_checkpoint(&mut self) {
        let frozen = self.freeze();
        self.frozen = Some(self.jobs.work(Task::Freeze, move || frozen.into_changes()).1);
    }

    fn freeze(&mut self) -> Frozen {
        let annexes = self.log.save(&mut self.index);
        let checkpoint = Checkpoint {
            number: self.checkpoints.last().number + 1,
            epoch: self.epoch,
            salt: self.log.journal().salt(),
            journal_bytes: self.settings.journal_bytes,
            replay_from: self.log.journal().synced(),
            missing_values: self.health.missing_keys(),
            scrub_from: self.cleanup.scrub().next_key().clone(),
            lost_batches: self.lost_batches,
            kept_below: self.unlisted.kept_below(),
            annexes,
            is_sealed: self.is_sealed,
            borrowed_bytes: self.health.borrowed_bytes(),
            drives: self.cold.drives.to_save(),
        };
        self.space.save(&mut self.index);
        self.index.insert(Table::Checkpoint, &[], &CheckpointRow::from(&checkpoint));
        self.garbage.on_checkpoint_start(self.index.footprint());
        self.uncovered_since = None;
        self.checkpoints.start(checkpoint);
        self.index.freeze()
    }

    fn finish_checkpoint(&mut self, result: Result<()>) -> Result<()> {
        self.checkpoints.finish(self.now, result.is_ok());
        if result == Err(DiskError::Full) {
            tracing::warn!("the file system has no room for a checkpoint; trying again");
            return Ok(());
        }
        result?;
        let committed = self.index.committed(self.disk.tables());
        // Or the changes would count neither as in memory nor as in the tables, until the next tick.
        self.space.tick(self.disk.usage(), self.budget.thrift());
        self.free(committed.rows(), committed);
        self.log.on_checkpoint(self.checkpoints.last());
        self.cold.drives.on_checkpoint(self.checkpoints.last().drives.as_ref());
        self.garbage.on_checkpoint_end(self.jobs.last());
        self.update_witness()
    }

    /// The time last given to [`Store::note_present`]. It lasts as long as the epoch, and costs no write to the disk.
    pub fn present_at_unix_ms(&self) -> Option<u64> {
        self.present_at_unix_ms
    }

    /// Likewise.
    pub fn presence(&self) -> Option<PresenceId> {
        self.presence
    }

    /// Whether it was opened with a witness that fits the disk.
    pub fn has_kept_epoch(&self) -> bool {
        self.has_kept_epoch
    }

    pub fn note_present(&mut self, unix_ms: u64, presence: Option<PresenceId>) -> Result<()> {
        (self.present_at_unix_ms, self.presence) = (Some(unix_ms), presence);
        self.update_witness()
    }

    /// Records how far the disk has got, before anyone is told so.
    fn update_witness(&self) -> Result<()> {
        let (batch, checkpoint) = (self.log.journal().synced().batch, self.checkpoints.last().number);
        self.disk.set_witness(Some(Witness {
            epoch: self.epoch,
            batch,
            checkpoint,
            present_at_unix_ms: self.present_at_unix_ms,
            presence: self.presence,
            furthest_batch: self.lost_batches.then_some(self.furthest_batch),
        }))
    }

    /// Pins give way before they can cost a put its space.
    fn limit_pins(&mut self) {
        let others_bytes = self.needed_bytes() + self.log.groups().held_bytes() + self.settings.log_reserve_bytes;
        let may_wait = !self.waiters.has_waited_long(self.now, &self.settings);
        let movable_bytes = if may_wait { self.movable_bytes() } else { 0 };
        let most_bytes = match self.waiters.awaited_bytes() {
            1.. if self.needed_bytes() > self.free_bytes() + self.garbage.dying_bytes() + movable_bytes => {
                self.garbage.pinned_bytes().saturating_sub(self.needed_bytes())
            }
            _ => u64::MAX,
        };
        let most_bytes =
            most_bytes.min((self.space.available_bytes() + movable_bytes).saturating_sub(others_bytes) / 4 * 3);
        self.garbage.limit_pins(most_bytes, &self.settings);
        self.garbage.sift(self.now, self.waiters.awaited_bytes() > 0, &self.settings, &mut self.jobs);
    }

    /// For blobs that have been appended, or told to wait.
    fn needed_bytes(&self) -> u64 {
        self.log.queued_bytes() + self.waiters.awaited_bytes()
    }

    /// In the segments, or still with the file system.
    fn free_bytes(&self) -> u64 {
        (self.space.totals().free + self.space.growable_bytes().max(0)) as u64
    }

    fn prospects(&self) -> Prospects {
        let movable_bytes = self.movable_bytes();
        Prospects {
            prospect_bytes: self.free_bytes()
                + self.garbage.dying_bytes()
                + self.garbage.pinned_bytes()
                + movable_bytes,
            available_bytes: self.available_bytes(movable_bytes),
        }
    }

    /// What the flash would have if these bytes left it.
    fn available_bytes(&self, movable_bytes: u64) -> u64 {
        (self.space.balance_bytes() + movable_bytes as i64).max(0) as u64
    }

    fn is_making_room(&self) -> bool {
        let makes_room = |task| {
            matches!(
                task,
                Task::Resize | Task::Survey | Task::Sift | Task::Freeze | Task::Checkpoint | Task::WriteFor(_)
            )
        };
        self.garbage.pinned_bytes() > 0
            || self.erasure.has_a_segment()
            || self.jobs.any(makes_room)
            || self.is_moving_to_drives()
    }

    /// With the index's.
    fn written(&self) -> Written {
        let (written, index_bytes) = (self.jobs.written(), self.space.usage().index_written_bytes);
        Written { bytes: written.bytes + index_bytes, index_bytes, ..written }
    }

    /// Every repair so far is durable once [`Store::checkpointed`] reaches the result.
    pub fn secure_repairs(&mut self) -> u64 {
        self.health.secure_repairs(&mut self.checkpoints)
    }

    fn items(&mut self) -> Items<'_> {
        let Self { index, space, garbage, health, mender, log, .. } = self;
        Items { index, space, garbage, health, mender: mender.as_ref(), batch: log.journal().synced().batch }
    }

    fn clean<T>(&mut self, call: impl FnOnce(&mut Cleanup, &mut Tools) -> T) -> T {
        self.keep_room_for_index();
        let index_awaits_merge = self.index_awaits_merge();
        let Self { now, settings, index, space, budget, jobs, log, cleanup, .. } = self;
        let demand = Demand {
            promised_bytes: log.queued_bytes(),
            awaited_bytes: self.waiters.awaited_bytes(),
            headroom_bytes: (budget.traffic_bytes_per_s() / 3)
                .clamp(settings.min_segment_bytes / 2, 2 * settings.max_segment_bytes),
        };
        let (dying_bytes, saved_bytes_total) = (self.garbage.dying_bytes(), log.saved_bytes_total());
        call(
            cleanup,
            &mut Tools {
                now: *now,
                unix_ms: self.unix_ms,
                settings,
                index,
                space,
                budget,
                jobs,
                checkpoints: &mut self.checkpoints,
                demand,
                dying_bytes,
                pinned_bytes: self.garbage.pinned_bytes(),
                bearable_bytes: self.garbage.bearable_bytes(),
                saved_bytes_total,
                index_awaits_merge,
                is_repointing: !self.rewrites.copied.is_empty(),
                is_moving_to_drives: self.cold.mover.is_leaving_flash(),
            },
        )
    }

    pub fn metrics(&self) -> DiskMetrics {
        let (segments, used_bytes, usage) = (self.space.segments(), self.space.used_bytes(), self.space.usage());
        let flash_capacity_bytes = self.settings.capacity_bytes.min(used_bytes + usage.free_bytes);
        let drives_bytes = self.cold.drives.usable_bytes(&self.settings.cold).max(self.used_bytes() - used_bytes);
        DiskMetrics {
            capacity_bytes: flash_capacity_bytes + drives_bytes,
            used_bytes: self.used_bytes(),
            available_bytes: self.spare_bytes(),
            full: self.spare_bytes() < self.settings.min_segment_bytes / 2,
            stalled: self.is_stalled(),
            files: segments.iter().len() as u64,
            sorted_files: segments.sorted_files(),
            index_bytes: usage.index_bytes,
            missing_values: self.health.missing_keys().max(self.lacks_values().into()),
            damaged_values_total: self.health.damaged_total(),
            saved_bytes_total: self.log.saved_bytes_total(),
            written_bytes_total: self.written().bytes,
            rewritten_bytes_total: self.cleanup.rewritten_bytes_total() + self.cold.mover.copied_bytes_total,
            scrubbed_bytes_total: self.cleanup.scrub().bytes_total() + self.cold.scrub.bytes_total,
            freed_bytes_total: self.garbage.freed().bytes,
            freed_pieces_total: self.garbage.freed().pieces,
            batches_total: self.log.batches_total(),
            checkpoints_total: self.checkpoints.total(),
            lacks_inodes: usage.lacks_inodes.then_some(true),
            scans_ended_for_space_total: Some(self.garbage.pins_broken_total()).filter(|&count| count > 0),
            lacking_bytes: self.checkpoints.has_failed().then(|| self.lacking_bytes()),
            overcommitted_bytes: self.overcommitted_bytes(),
            tiers: self.tiers(flash_capacity_bytes),
            is_probe_overdue: self.is_probe_overdue().then_some(true),
        }
    }
}
