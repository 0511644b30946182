//! Runs the [drives](crate::cold), and says what they add to the node's room and take from its values.

use super::Store;
use crate::{
    DrivePolicy, Located, Place, Record, Result,
    cleanup::search::disk_bytes,
    cold::{Account, Cold, Context, Flash, Removal},
    disk::{Done, JobId},
    jobs::{ColdTask, Finder, Task},
    model::Extent,
    read::{Reading, Source},
    rewrite::Copied,
};
use oncekv_types::{Key, Tiers};

/// What the node asks.
impl Store {
    /// Call each tick.
    pub fn set_drive_policy(&mut self, policy: DrivePolicy) {
        self.cold.drives.policy = policy;
    }

    /// Whether any blob can't be read here: it waits for repair, or it is among the [`Store::unreachable_bytes`].
    pub fn lacks_values(&self) -> bool {
        self.is_missing_any() || self.unreachable_bytes() > 0
    }

    /// Live bytes on drives that are away or lost, and in files that a drive came back without. A read of such a
    /// blob gives `None`, whether or not it has been listed for repair yet. So may one in a file that has changed
    /// since its account, and that counts too until it has been read through.
    pub fn unreachable_bytes(&self) -> u64 {
        self.cold.drives.unreachable_bytes(&self.space.cold)
    }

    /// The part of those that may not be listed for repair. Nothing tells which ranges that belongs to.
    pub fn unlisted_bytes(&self) -> u64 {
        let Cold { drives, losses, .. } = &self.cold;
        self.unreachable_bytes() - losses.listed_bytes(drives, &self.space.cold, &self.health.passed_on)
    }

    /// The part that is on drives which are only away, and so may come back.
    pub fn away_bytes(&self) -> u64 {
        self.cold.drives.away_bytes(&self.space.cold)
    }

    /// Whether a drive is away or lost, or can't use its dead space, and so the node has less room than it should.
    pub fn lacks_drive(&self) -> bool {
        self.cold.drives.lack_one(self.now) || self.is_barred_from_dead_space()
    }

    /// Whether one is about to be up, for all that is known.
    pub fn awaits_drive(&self) -> bool {
        self.cold.drives.are_starting(self.now)
    }

    /// How many reads for clients are ahead of one of these blobs, on the busiest of their drives. `None` if it needs no drive.
    pub fn reads_ahead_of<'a>(&self, blobs: impl IntoIterator<Item = &'a Located>) -> Option<u32> {
        let on_disk = blobs.into_iter().filter(|blob| self.reads.recent(blob.version).is_none());
        let drives = on_disk.filter_map(Located::drive);
        drives.map(|drive| self.reads.splits.waiting_for(drive)).max()
    }

    /// Whether the blob is among the [`Store::away_bytes`].
    pub fn is_on_away_drive(&self, blob: &Located) -> bool {
        blob.drive().and_then(|number| self.cold.drives.get(number)).is_some_and(Account::is_away)
    }

    /// Whether the blob is still live on a drive that is up, and has failed no check. If a read gave nothing, the drive was busy.
    pub fn is_intact_on_drive(&self, blob: &Located) -> Result<bool> {
        let is_intact = |now: Located| now.version == blob.version && now.is_on_drive() && !now.needs_repair();
        let record = self.view().item(&blob.key)?.filter(|_| !self.is_unreachable(blob.place()));
        Ok(record.is_some_and(|record| record.locate_all(&blob.key).any(is_intact)))
    }

    /// Whether all its blobs can be read here, for all that is known. Only then may anything be built on them.
    pub fn has_all_blobs(&self, record: &Record) -> bool {
        !record.needs_repair() && !self.has_unreachable_blob(record)
    }

    /// Whether any is among the [`Store::unreachable_bytes`].
    pub fn has_unreachable_blob(&self, record: &Record) -> bool {
        record.slots().any(|slot| self.is_unreachable(&slot.place))
    }

    /// Lists those of the key's blobs for repair that are among the [`Store::unreachable_bytes`], since they are needed now.
    pub fn list_unreachable(&mut self, key: &Key) -> Result<()> {
        if self.unreachable_bytes() > 0 {
            let mut blobs = Vec::from_iter(self.view().item(key)?.iter().flat_map(|record| record.locate_all(key)));
            blobs.retain(|blob| self.is_unreachable(blob.place()));
            blobs.iter().try_for_each(|blob| self.items().mark_lost(blob).map(drop))?;
        }
        Ok(())
    }

    fn is_unreachable(&self, place: &Place) -> bool {
        place.extents().first().is_some_and(|extent| self.cold.drives.is_unreachable(extent.segment, &self.space.cold))
    }

    pub(super) fn tiers(&self, flash_capacity_bytes: u64) -> Option<Box<Tiers>> {
        Some(Box::new(Tiers {
            drives: self.cold.drives.metrics(&self.space.cold, &self.reads.splits.totals)?,
            flash_capacity_bytes,
            flash_used_bytes: self.space.used_bytes(),
            flash_live_bytes: self.space.totals().live as u64,
            unreachable_bytes: self.unreachable_bytes(),
            listed_bytes: self.unreachable_bytes() - self.unlisted_bytes(),
            moved_bytes_total: self.cold.mover.moved_bytes_total,
        }))
    }
}

/// Room.
impl Store {
    /// What live blobs may still fill on the drives. It is of no use if none can pass through the flash.
    pub(super) fn drive_spare_bytes(&self) -> u64 {
        let (drives, totals) = (&self.cold.drives, self.space.totals());
        if drives.is_empty() || self.put_room_bytes() + totals.live - totals.stuck <= 0 {
            return 0;
        }
        drives.usable_bytes(&self.settings.cold).saturating_sub(drives.live_bytes(&self.space.cold))
    }

    /// The part of that which the mover may use now.
    pub(super) fn reachable_spare_bytes(&self) -> u64 {
        let room = self.cold.drives.room(&self.space.cold, &self.settings.cold);
        match () {
            () if self.cold.drives.are_starting(self.now) => self.drive_spare_bytes(),
            () if self.is_barred_from_dead_space() => room.appendable_bytes(),
            () => room.spare_bytes.max(0) as u64,
        }
    }

    /// What the flash can be rid of in a while, by moving blobs to drives.
    pub(super) fn movable_bytes(&self) -> u64 {
        if self.cold.drives.is_empty() {
            return 0;
        }
        let totals = self.space.totals();
        self.reachable_spare_bytes().min((totals.live - totals.stuck) as u64)
    }

    pub(super) fn is_moving_to_drives(&self) -> bool {
        let (mover, drives) = (&self.cold.mover, &self.cold.drives);
        mover.is_moving()
            || drives.are_starting(self.now)
            || mover.progress_at.is_some_and(|at| self.now - at <= self.settings.stall_after)
    }

    /// Whether the flash is so full that copies from peers should leave most of its room to puts.
    pub(super) fn is_flash_crowded(&self) -> bool {
        self.movable_bytes() > 0 && self.flash().bytes_above(self.settings.cold.slow_copies_above_percent) > 0
    }

    fn flash(&self) -> Flash {
        let (live_bytes, pinned_bytes) = (self.space.totals().live, self.garbage.pinned_bytes());
        let is_short =
            self.waiters.awaited_bytes() > 0 && self.needed_bytes() > self.free_bytes() + self.garbage.dying_bytes();
        let usable_bytes = (live_bytes + self.put_room_bytes()).max(0) as u64;
        let spares_pins = pinned_bytes > usable_bytes / 32 && !self.waiters.has_waited_long(self.now, &self.settings);
        Flash {
            usable_bytes,
            taken_bytes: live_bytes as u64 + pinned_bytes,
            is_short,
            pinned_through: self.garbage.oldest_pinned_batch().filter(|_| spares_pins),
        }
    }
}

impl Store {
    pub(super) fn with_cold<T>(&mut self, call: impl FnOnce(&mut Cold, &mut Context) -> T) -> T {
        let Self { now, unix_ms, settings, index, space, jobs, checkpoints, rewrites, cold, .. } = self;
        let (now, unix_ms, is_repointing) = (*now, *unix_ms, !rewrites.copied.is_empty());
        call(cold, &mut Context { now, unix_ms, settings, index, space, jobs, checkpoints, is_repointing })
    }

    pub(super) fn look_at_drives(&mut self) {
        let disk = self.disk.clone();
        if self.with_cold(|cold, cx| cold.drives.look(&*disk, cx)) {
            self.cold.losses.on_loss();
        }
        self.reads.splits.mounts = self.cold.drives.mounts();
        // Pins give way before they can cost a put its space.
        if self.waits_for_drives_in_vain() && self.needs_drives_room() {
            self.garbage.break_pin_on_drives();
        }
    }

    fn waits_for_drives_in_vain(&self) -> bool {
        self.waiters.has_waited_long(self.now, &self.settings) && !self.is_moving_to_drives()
    }

    /// Whether the flash needs the drives' dead space, and the mover may not use that, or can't.
    fn is_barred_from_dead_space(&self) -> bool {
        self.needs_drives_room() && (self.removal(false) < Removal::All || self.waits_for_drives_in_vain())
    }

    /// Whether the flash is full, and the drives have no free space for its blobs.
    fn needs_drives_room(&self) -> bool {
        self.cold.mover.is_hurrying() && self.cold.drives.room(&self.space.cold, &self.settings.cold).is_exhausted()
    }

    pub(super) fn removal(&self, is_purging: bool) -> Removal {
        let (drives, files, settings) = (&self.cold.drives, &self.space.cold, &self.settings.cold);
        match () {
            () if !self.is_tidy || self.is_mending() || self.keeps_unlisted() || !self.loss.is_empty() => {
                Removal::Nothing
            }
            // To close its gaps takes room. But the flash that it has lost may be what a range is waiting for.
            () if self.needs_drives_room() && (!self.lost_batches || drives.policy.is_covered) => Removal::All,
            () if self.lost_batches || self.lacks_values() => Removal::Emptied,
            () if is_purging || drives.are_full_but_for_those_ahead(files, settings) => Removal::All,
            () if drives.room(files, settings).is_short() => Removal::Unknown,
            () => Removal::Emptied,
        }
    }

    /// Starts whatever can be started.
    pub(super) fn run_drives(&mut self) {
        if self.cold.drives.is_empty() {
            return;
        }
        let (removal, flash) = (self.removal(self.erasure.has_the_drives()), self.flash());
        let may_move = self.has_room_to_repoint() && self.is_tidy;
        // During a salvage a wrong row may name any old block. So only new blobs move then, and only into new files.
        let may_mark = self.has_room_to_repoint() && !self.is_mending();
        let mut passed_on = std::mem::take(&mut self.health.passed_on);
        self.with_cold(|Cold { drives, mover, losses, scrub }, cx| {
            if may_mark {
                losses.run(drives, &mut passed_on, cx);
                scrub.run(drives, cx);
            }
            if may_move {
                mover.run(drives, flash, removal > Removal::Nothing, cx);
            }
            drives.tend(removal, cx);
        });
        self.health.passed_on = passed_on;
    }

    pub(super) fn finish_cold(&mut self, task: ColdTask, job: JobId, done: Done) -> Result<()> {
        match task {
            ColdTask::Errand(number) => {
                if self.with_cold(|cold, cx| cold.drives.get_mut(number).on_errand(done, cx))? {
                    self.cold.losses.on_loss();
                }
            }
            ColdTask::Find(finder) => {
                let flash = done.into_result().map(|()| self.flash())?;
                let blobs = self.with_cold(|cold, cx| cold.mover.on_search(finder, flash, cx))?;
                self.read_in_background(blobs, ColdTask::ReadToMove(finder));
            }
            ColdTask::ReadToMove(finder) => self.queue_to_move(finder, job, done)?,
            ColdTask::Write(number) => {
                let ended = self.with_cold(|cold, cx| cold.drives.get_mut(number).on_write(done, cx));
                let Some((origin, blobs)) = ended else { return Ok(()) };
                for (blob, copy) in blobs {
                    self.cold.mover.on_arrival(origin, &blob);
                    if let Some(copy) = copy {
                        self.cold.mover.on_copied(origin, disk_bytes([&blob]), self.now);
                        self.rewrites.copied.push_back(Copied::Whole(blob, copy));
                    }
                }
                self.repoint_copies()?;
            }
            ColdTask::FindLost => {
                done.into_result()?;
                let blobs = self.with_cold(|cold, cx| cold.losses.on_search(&cold.drives, cx))?;
                blobs.iter().try_for_each(|blob| self.items().mark_lost(blob).map(drop))?;
            }
            ColdTask::FindToScrub(number) => {
                done.into_result()?;
                let blobs = self.with_cold(|cold, cx| cold.scrub.on_search(number, &cold.drives, cx))?;
                self.read_in_background(blobs, ColdTask::ReadToScrub(number));
            }
            ColdTask::ReadToScrub(number) => {
                let found = self.finish_read(job, done)?;
                self.cold.scrub.on_read(number, !found.met_away_drive);
            }
        }
        Ok(())
    }

    /// For a blob that is listed for repair, and has been read from its drive. To write it anew would take all of a returned
    /// drive's room a second time, since none of its files would be empty until the end.
    pub(super) fn take_back(&mut self, blob: &Located) -> Result<()> {
        let has_lost = |extent: &Extent| self.cold.drives.has_lost(extent.segment, &self.space.cold);
        if blob.place().extents().iter().any(has_lost) || !self.has_room_to_repair(&blob.key) {
            return Ok(());
        }
        self.items().unmark(blob)
    }

    fn read_in_background(&mut self, blobs: Vec<Located>, task: ColdTask) {
        if !blobs.is_empty() {
            let (reading, _) = self.reads.start(blobs, Source::Disk, Task::Cold(task), &mut self.jobs);
            assert!(matches!(reading, Reading::Started(_)), "a search found blobs that have no blocks");
        }
    }

    fn queue_to_move(&mut self, finder: Finder, job: JobId, done: Done) -> Result<()> {
        let mut found = self.finish_read(job, done)?;
        let is_cut_off = |it: &Extent| self.space.cold.get(it.segment).is_some_and(|file| it.end_bytes() > file.backed);
        let is_absent =
            |at: &usize| found.mismatched.contains(at) || found.wanted[*at].place().extents().iter().any(is_cut_off);
        let absent =
            Vec::from_iter(found.faults.iter().map(|(at, _)| *at).filter(is_absent).map(|at| &found.wanted[at]));
        self.with_cold(|cold, cx| cold.mover.on_absent(finder, &absent, &mut cold.drives, cx));
        if self.erasure.is_under_way() {
            // The copy of a dead blob could land in a file that has been erased already.
            for (blob, value) in found.wanted.iter().zip(&mut found.values) {
                *value = self.items().only_live(vec![(blob.clone(), value.take())])?.pop().and_then(|(_, value)| value);
            }
        }
        self.cold.mover.on_read(finder, found.wanted.into_iter().zip(found.values));
        Ok(())
    }
}
