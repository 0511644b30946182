//! What the node asks of the store.

use super::Store;
use crate::{
    Loan, Result,
    budget::{Duty, User},
    disk::{Job, JobId, Work},
    format::NodeTable,
    garbage::PinId,
    index::View,
    jobs::Task,
    log::{Lsn, NewEntry},
    model::{Entry, GroupLog, Located, Place, Record},
    owners,
    read::{Reading, Source},
    room::Room,
    space::Target,
};
use bytes::Bytes;
use oncekv_types::{AsOf, Blob, Epoch, Fingerprint, Item, Key, LogIndex, RangeId, Span, Value, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The log.
impl Store {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Appends the group's term, vote and whatever else must be durable with them.
    pub fn append_ballot(&mut self, range: RangeId, ballot: Bytes) -> Lsn {
        self.log.append_ballot(range, ballot)
    }

    pub fn append_entry(&mut self, range: RangeId, entry: NewEntry) -> Lsn {
        if let Some((version, value)) = &entry.value {
            self.budget.on_save(value.size_bytes());
            self.reads.on_append(*version, value.clone());
        }
        self.log.append_entry(range, entry)
    }

    /// See [`crate::budget::Budget::burst_spacing`].
    pub fn burst_spacing(&self, blob_bytes: u64) -> Option<std::time::Duration> {
        self.budget.burst_spacing(blob_bytes).filter(|_| self.settings.is_large(blob_bytes))
    }

    /// Whether a batch with this blob would hold up the next ones for longer than two pieces do.
    pub fn is_worth_pieces(&self, blob_bytes: u64) -> bool {
        blob_bytes / 2 >= self.budget.piece_bytes()
    }

    /// Begins to write the blob of an entry that may be appended within a few seconds, and keeps it in memory. It never
    /// does without room to spare, or if an erasure has begun since the blob was sent, at most `age` ago.
    pub fn write_ahead(&mut self, version: Version, value: &Value, age: std::time::Duration) -> Room {
        let bytes = self.bytes_on_disk(value.fingerprint());
        let has_memory = self.log.ahead.bytes() + bytes <= 3 * self.settings.backlog_bytes;
        let has_room = self.put_room_bytes() >= 4 * bytes as i64 && bytes > 0;
        let is_wanted = self.log.ahead.value(version).is_none() && !self.erasure.has_run_within(self.now, age);
        let room =
            if has_memory && has_room && is_wanted && !self.is_mending() { self.room(bytes) } else { Room::Never };
        if room == Room::Now {
            let (mut places, _) = self.space.allocate(&[value.bytes()], Target::Holes);
            self.log.ahead.push(self.now, version, value.clone(), places.remove(0));
        }
        room
    }

    pub fn is_writing_ahead(&self, version: Version) -> bool {
        self.log.ahead.is_writing(version)
    }

    /// A blob that it has begun to write, and whose entry has not come.
    pub fn ahead(&self, version: Version) -> Option<&Value> {
        self.log.ahead.value(version)
    }

    /// Every record up to this one is durable.
    pub fn synced(&self) -> Lsn {
        self.log.synced()
    }

    /// The loss of any record up to this one would show, even after a reboot.
    pub fn marked(&self) -> Lsn {
        self.mark.marked(&self.log)
    }

    /// Has [`Store::marked`] reach what is synced now as soon as it can.
    pub fn hurry_mark(&mut self) {
        self.mark.hurry(&self.log);
    }

    /// Whether values have been saved or read in the last few seconds.
    pub fn has_traffic(&self) -> bool {
        self.budget.traffic_bytes_per_s() > 0
    }

    /// Whether the disk has lately had all the writes that it can take.
    pub fn is_saturated(&self) -> bool {
        self.budget.is_saturated()
    }

    /// Whether batches are being spaced out, to stay under the disk's cap on operations.
    pub fn is_short_of_operations(&self) -> bool {
        !self.budget.thrift().spacing().is_zero()
    }

    /// Whether too much waits for the disk, with `more_bytes` that are about to. Callers then stop appending.
    pub fn is_backlogged(&self, more_bytes: u64) -> bool {
        self.log.is_backlogged(more_bytes, self.budget.window_bytes())
    }

    /// How long the disk would take to write what it has been given, at a speed that it keeps up without delay, and
    /// that speed in bytes a second. `None` until the disk has been saturated.
    pub fn virtual_queue(&self, now: oncekv_types::Moment) -> Option<(std::time::Duration, u64)> {
        self.budget.virtual_queue(now, self.jobs.running_bytes(), self.log.queued_bytes())
    }

    /// How long a read for bulk work should wait, so that it leaves the disk to others.
    pub fn bulk_read_delay(&self, now: oncekv_types::Moment) -> std::time::Duration {
        self.read_line.delay(now)
    }

    /// When the oldest batch that is not durable yet began.
    pub fn waiting_since(&self) -> Option<oncekv_types::Moment> {
        self.log.waiting_since()
    }

    /// Once [`Store::probed`] reaches the result, the metrics show whatever was wrong with a device before this call.
    pub fn request_probe(&mut self) -> u64 {
        self.probes.request(self.now)
    }

    pub fn probed(&self) -> u64 {
        self.probes.finished()
    }

    pub fn is_probe_overdue(&self) -> bool {
        self.probes.is_overdue(self.now)
    }

    pub fn is_stalled(&self) -> bool {
        let writes = [self.log.waiting_since(), self.cleanup.blocked_since(), self.mark.probing_since()];
        let mut waits = writes.into_iter().chain([self.read_line.waiting_since()]).flatten();
        waits.any(|since| self.now - since > self.settings.stall_after) || self.takes_only_ballots()
    }

    /// Whether it can't make a checkpoint, and keeps the rest of its journal for votes. A range whose leader dies then
    /// still gets another, which serves reads.
    pub fn takes_only_ballots(&self) -> bool {
        self.checkpoints.has_failed() && self.log.journal().is_nearly_full()
    }

    /// What is durable of each group, less the entries that have been taken.
    pub fn groups(&self) -> &BTreeMap<RangeId, GroupLog> {
        self.log.groups().all()
    }

    /// Hands over a synced entry's blob, for the caller to [`Store::put`] or [`Store::discard`] at once.
    pub fn take_entry(&mut self, range: RangeId, index: LogIndex) -> Place {
        self.log.take_entry(range, index)
    }

    /// The entries that were dropped with a blob. Each keeps it, across restarts, until it is taken.
    pub fn spares(&self) -> &[Entry] {
        self.log.groups().spares()
    }

    /// Like [`Store::take_entry`]. The last spare moves to `at`.
    pub fn take_spare(&mut self, at: usize) -> Place {
        self.log.take_spare(at)
    }

    /// Where the blob of a synced entry that has not been taken is.
    pub fn locate_entry(&self, range: RangeId, index: LogIndex, key: &Key, version: Version) -> Option<Located> {
        self.groups().get(&range)?.entry(index)?.locate(key, version)
    }

    pub fn locate_spare(&self, key: &Key, version: Version) -> Option<Located> {
        self.spares().iter().find_map(|entry| entry.locate(key, version))
    }

    /// Makes spares of the group's entries up to `index`. None of its records may be unsynced.
    pub fn drop_entries(&mut self, range: RangeId, index: LogIndex) {
        self.log.drop_entries(range, index);
    }

    /// Forgets the group, as of the next checkpoint.
    pub fn drop_group(&mut self, range: RangeId) {
        self.log.drop_group(range);
        self.ledger.forget(range);
    }
}

/// The index. Each change is durable with the next checkpoint, together with every change made before it.
impl Store {
    /// The index as it is now.
    pub fn view(&self) -> &View {
        self.index.view()
    }

    /// Whether the key's item can be looked up without waiting for the disk.
    pub fn is_cached(&self, key: &Key) -> bool {
        self.index.is_cached(key)
    }

    /// Looks the key up, unless that would wait for the disk, so that [`Store::item_after`] need not.
    pub fn glimpse(&self, key: &Key) -> Option<Result<crate::Glimpse>> {
        self.index.glimpse(key)
    }

    /// The key's record as it is now.
    pub fn item_after(&self, key: &Key, glimpse: Option<crate::Glimpse>) -> Result<Option<Record>> {
        self.index.item_after(key, glimpse)
    }

    /// Whether the index's changes are piling up faster than checkpoints take them.
    pub fn is_behind(&self) -> bool {
        self.index.fresh_bytes() > 2 * self.settings.memtable_bytes
    }

    /// Whether the index's changes, with those that a checkpoint is writing, leave memory for a large batch's.
    pub fn has_memory_for_rows(&self) -> bool {
        self.index.footprint().bytes < self.settings.memtable_bytes / 2 * 3
    }

    /// The key's record, for an entry that is being applied. It was probably looked up while the entry was written.
    pub fn replaced_by_entry(&self, key: &Key) -> Result<Option<Arc<Record>>> {
        self.index.item(key)
    }

    /// Points `key`, whose record is `old`, at `item`. `place` is that of the item's own blob, from
    /// [`Store::take_entry`]. A blob that `old` has already keeps its place, and one with none waits for repair.
    pub fn put(
        &mut self,
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
        place: Place,
    ) -> Result<()> {
        self.items().put(key, old, item, as_of, place)
    }

    /// For an item whose value is empty, and a key that has none.
    pub fn put_empty(&mut self, key: &Key, item: Item, as_of: AsOf) -> Result<()> {
        self.items().replace(key, None, Some(Record { as_of: Some(as_of), ..Record::empty(item) }))
    }

    /// Gives a place to the blob of `old` that has this version, if it waits for repair. Otherwise discards it.
    pub fn supply(&mut self, key: &Key, old: &Record, version: Version, place: Place) -> Result<()> {
        self.items().supply(key, old, version, place)
    }

    /// Deletes the first key, and points `key` at `item`, which gets the blobs that the first had.
    pub fn rename(
        &mut self,
        taken: (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        self.items().rename(taken, key, old, item, as_of)
    }

    /// The same, but the first key keeps its item, and both own the blobs.
    pub fn share(
        &mut self,
        lent: (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        self.items().share(lent, key, old, item, as_of)
    }

    /// Makes `kept` a version in the key's history, with the blobs of `old`. The key then has its `next` item, or none.
    pub fn keep(&mut self, key: &Key, old: &Record, kept: Item, next: Option<crate::Next>) -> Result<()> {
        self.items().keep((key, old), (&kept.position(key), kept), next)
    }

    /// Gives a key the blob that it lacks, if the `lender` has that. One that is damaged is left to repair, as the lender's may be the same.
    pub fn share_blob(&mut self, lender: &Key, key: &Key, blob: Blob) -> Result<()> {
        let lent = self.view().item(lender)?.filter(|lent| lent.intact_blobs().contains(&blob));
        let lacking = self.view().item(key)?.filter(|it| it.blobs().any(|it| it.0 == blob && it.1.place.is_nowhere()));
        if let Some((lent, lacking)) = lent.zip(lacking) {
            let loan = self.begin_loan(lender, lent, blob.version)?;
            self.supply_lent(key, &lacking, blob.version, &loan)?;
            self.end_loan(loan)?;
        }
        Ok(())
    }

    /// For a blob that other keys are about to get, while this key's record may change.
    pub fn begin_loan(&mut self, key: &Key, record: Record, version: Version) -> Result<Loan> {
        self.items().begin_loan(key, record, version)
    }

    /// As [`Store::supply`].
    pub fn supply_lent(&mut self, key: &Key, old: &Record, version: Version, loan: &Loan) -> Result<()> {
        self.items().supply_lent(key, old, version, loan)
    }

    pub fn end_loan(&mut self, loan: Loan) -> Result<()> {
        self.items().end_loan(loan)
    }

    /// The size of each blob, times the versions of one key beyond the first that share it here. Only its changes mean anything.
    pub fn repeated_bytes(&self) -> i64 {
        self.health.repeated_bytes
    }

    /// The most keys that share any one blob of this key, up to [`owners::MOST_OWNERS`].
    pub fn most_owners(&self, key: &Key) -> Result<usize> {
        let record = self.view().item(key)?;
        let mut slots = record.iter().flat_map(Record::slots);
        slots.try_fold(0, |most, slot| {
            Ok(most.max(owners::first_sharing(self.view(), key, slot, owners::MOST_OWNERS)?.len()))
        })
    }

    pub fn delete(&mut self, key: &Key, old: &Record) -> Result<()> {
        self.items().replace(key, Some(old), None)
    }

    /// Gives up a placed blob that no key will point at.
    pub fn discard(&mut self, place: Place) {
        self.garbage.bury(place.extents());
    }

    pub fn put_row(&mut self, table: NodeTable, key: &[u8], row: &impl minicbor::Encode<()>) {
        self.index.insert(table.into(), key, row);
    }

    pub fn delete_row(&mut self, table: NodeTable, key: &[u8]) {
        self.index.remove(table.into(), key);
    }

    /// The same, for a row that has seldom reached a checkpoint. If it has not, it leaves nothing for a walk to pass over.
    pub fn delete_brief_row(&mut self, table: NodeTable, key: &[u8]) {
        self.index.take_back(table.into(), key);
    }

    /// Asks for a checkpoint. Every change made so far is durable once [`Store::checkpointed`] reaches the result.
    pub fn request_checkpoint(&mut self) -> u64 {
        self.checkpoints.request()
    }

    pub fn checkpointed(&self) -> u64 {
        self.checkpoints.last().number
    }

    /// The number of the last batch that is durable. Only damage or an old copy of the disk makes it go back.
    pub fn synced_batch(&self) -> u64 {
        self.log.journal().synced().batch
    }

    /// A snapshot, whose blobs within `span` stay readable while [`Store::is_pinned`].
    pub fn pin(&mut self, span: Span) -> (PinId, View) {
        self.pin_all([span].into())
    }

    /// The same for one or more spans, in key order.
    pub fn pin_all(&mut self, spans: Arc<[Span]>) -> (PinId, View) {
        (self.garbage.pin(spans, self.log.journal().synced().batch, self.index.footprint()), self.view().clone())
    }

    /// Whether pins are close to being broken, for the space or the memory that they hold.
    pub fn pins_are_crowded(&self) -> bool {
        self.garbage.pins_are_crowded(&self.settings)
    }

    /// Whether pins hold enough memory to be worth closing when that is short.
    pub fn pins_cost_memory(&self) -> bool {
        self.garbage.pins_cost_memory(&self.settings)
    }

    pub fn is_pinned(&self, id: PinId) -> bool {
        self.garbage.is_pinned(id)
    }

    pub fn unpin(&mut self, id: PinId) {
        self.garbage.unpin(id);
    }

    /// For work that reads a snapshot of the index. It ends as [`crate::Finished::Worked`].
    pub fn start_work(&mut self, work: Work) -> JobId {
        self.jobs.start(Job::Work(work), Task::Work)
    }

    /// Of that which has yet to end.
    pub fn oldest_work(&self) -> Option<JobId> {
        self.jobs.oldest_of(Task::Work)
    }

    /// Drops memory that has so many pieces: off the loop, if that takes a while.
    pub fn free(&mut self, pieces: usize, memory: impl Send + 'static) {
        /// Fewer are freed sooner than a job can be started.
        const MANY_PIECES: usize = 1024;
        if pieces > MANY_PIECES {
            self.jobs.work(Task::Drop, move || drop(memory));
        }
    }
}

/// Reads and repairs.
impl Store {
    /// A blob that was located just now, or in a pinned snapshot, is there. One that has died since it was located
    /// may come as `None`, and is not taken for damaged.
    pub fn read(&mut self, wanted: Vec<Located>) -> Reading {
        self.read_from(wanted, Source::Cache)
    }

    /// Like [`Store::read`], but always from the disk.
    pub fn read_uncached(&mut self, wanted: Vec<Located>) -> Reading {
        self.read_from(wanted, Source::Disk)
    }

    /// These bytes of a blob. Nothing has checked them, and a failure marks nothing as damaged.
    pub fn read_parts(&mut self, blob: &Located, parts: &[std::ops::Range<usize>]) -> Reading {
        match self.reads.bytes_in_memory(blob) {
            Some(bytes) => {
                Reading::Ready(parts.iter().map(|part| Some(Value::new(bytes.slice(part.clone())))).collect())
            }
            None => self.read_from(parts.iter().map(|part| blob.part(part)).collect(), Source::Parts),
        }
    }

    fn read_from(&mut self, wanted: Vec<Located>, source: Source) -> Reading {
        let (reading, bytes) = self.reads.start(wanted, source, Task::Read, &mut self.jobs);
        self.budget.on_traffic(bytes);
        reading
    }

    /// Asks for a checkup. Once [`Store::checked_up`] reaches the result, no damage done before this call is left in
    /// what a restart needs, but for that in blobs.
    pub fn request_checkup(&mut self) -> u64 {
        self.checkups.request()
    }

    pub fn checked_up(&self) -> u64 {
        self.checkups.finished()
    }

    /// Rises while checkups get on.
    pub fn checkup_steps(&self) -> u64 {
        self.checkups.steps()
    }

    /// The blob, if it is in memory.
    pub fn recent(&self, version: Version) -> Option<&Value> {
        self.reads.recent(version)
    }

    /// Whether any blob on this node waits for repair.
    pub fn is_missing_any(&self) -> bool {
        self.health.missing_keys() > 0
    }

    /// Like [`View::needing_repair`], but it reads nothing while no blob is missing.
    pub fn needing_repair(&self, span: &Span, limit: usize) -> Result<Vec<Key>> {
        if self.is_missing_any() { self.index.needing_repair(span, limit) } else { Ok(Vec::new()) }
    }

    /// Stores blobs, in key order, that wait for repair. Others are ignored. The job ends as
    /// [`crate::Finished::Repaired`]; there is none if nothing had to be written, or if there was no room.
    pub fn repair(&mut self, blobs: Vec<(Key, Version, Value)>) -> Result<Option<JobId>> {
        let mut large = Vec::new();
        for (key, version, value) in blobs {
            let Some(old) = self.view().item(&key)? else { continue };
            let is_it = |blob: &Located| blob.version == version && blob.fingerprint == value.fingerprint();
            match old.locate_missing(&key).find(is_it) {
                Some(blob) if self.bytes_on_disk(blob.fingerprint) > 0 => large.push((blob, value)),
                // It would lie in the index. The cluster's own records are few, and have to be on hand.
                Some(_) if self.index_is_short() && !Span::system().contains(&key) => {}
                Some(_) if !self.has_room_to_repair(&key) => {}
                Some(_) => self.supply(&key, &old, version, Place::inline(value.bytes().clone()))?,
                None => {}
            }
        }
        self.keep_room_for_index();
        // Small blobs count as whole blocks until they are packed, so the last chunk of a full disk may fit only in parts.
        let most_bytes = self.space.available_bytes().saturating_sub(self.settings.log_reserve_bytes / 4);
        if self.bytes_for(&large) + self.log.queued_bytes() > most_bytes {
            let part_bytes = most_bytes.min(self.space.ready_bytes()).saturating_sub(self.log.queued_bytes());
            while large.len() > 1 && self.bytes_for(&large) > part_bytes {
                large.truncate(large.len() / 2);
            }
        }
        let bytes = self.bytes_for(&large);
        let target = match () {
            () if large.is_empty() => return Ok(None),
            () if bytes >= self.settings.step_bytes / 8 && self.space.make_sorted_room(bytes, &mut self.jobs) => {
                Target::Sorted
            }
            () if self.room(bytes) == Room::Now => Target::Holes,
            () => return Ok(None),
        };
        self.budget.on_repair(bytes);
        Ok(Some(self.rewrites.start(large, target, Task::Repair, &mut self.space, &mut self.jobs)))
    }

    /// Call each tick. It sets the share of the disk that copies from peers get.
    pub fn set_duty(&mut self, duty: Duty) {
        self.budget.set_duty(duty);
        self.space.set_repairing(duty.is_repairing);
    }

    /// Whether clients' writes keep to rations of the [virtual queue](Store::virtual_queue). Copies then do too.
    pub fn set_rationed(&mut self, is_rationed: bool) {
        self.budget.set_rationed(is_rationed);
    }

    /// A chunk of a copy should end with the blob that brings it to this size.
    pub fn copy_chunk_bytes(&self, most_bytes: u64) -> u64 {
        self.budget.step_bytes(User::Copies, most_bytes)
    }

    /// Whether a chunk may be copied now. If so, [`Store::end_copy`] must follow; if not, ask again after a tick.
    pub fn begin_copy(&mut self, bytes: u64) -> bool {
        let must_wait = self.now - self.copied_at < self.settings.cold.rest / 4 && self.is_flash_crowded();
        let may_begin = !must_wait && self.budget.begin_copy(bytes);
        self.copied_at = if may_begin { self.now } else { self.copied_at };
        may_begin
    }

    /// `unused_bytes` of the chunk did not come, as when their keys have been overwritten meanwhile.
    pub fn end_copy(&mut self, unused_bytes: u64) {
        self.budget.end_copy(unused_bytes);
    }
}

/// Room.
impl Store {
    /// The most room that a blob needs.
    pub fn bytes_on_disk(&self, blob: Fingerprint) -> u64 {
        self.settings.bytes_on_disk(blob)
    }

    /// Whether blobs that take `bytes` on disk can be appended. What is appended can always be written.
    pub fn room(&mut self, bytes: u64) -> Room {
        let queued_bytes = self.log.queued_bytes();
        if queued_bytes + bytes <= self.space.ready_bytes() {
            return Room::Now;
        }
        self.waiters.ask(self.now, (queued_bytes, bytes), self.prospects(), self.is_making_room(), &self.settings)
    }

    pub(super) fn put_room_bytes(&self) -> i64 {
        // Entries that wait for a majority count too, or a range that can't commit would fill the disk with them.
        let taken_bytes = self.log.queued_bytes() + self.log.groups().held_bytes();
        self.space.balance_bytes() - self.space.lent_bytes() - (taken_bytes + self.settings.log_reserve_bytes) as i64
    }

    /// With the live bytes on drives.
    pub fn used_bytes(&self) -> u64 {
        self.space.used_bytes() + self.cold.drives.live_bytes(&self.space.cold)
    }

    /// How much new puts may take. A drive that is away takes none of them.
    pub fn spare_bytes(&self) -> u64 {
        // A node that copies the keys gets a blob for each, so sharing must not let them outgrow its disk.
        let borrowed_bytes = self.health.borrowed_bytes() + self.ledger.total().borrowed_bytes;
        let with_flash = |drives_bytes: u64| (self.put_room_bytes() + drives_bytes as i64).max(0) as u64;
        let mut spare = with_flash(self.drive_spare_bytes()).saturating_sub(borrowed_bytes);
        if self.lacks_drive() {
            spare = spare.min(with_flash(self.reachable_spare_bytes()));
        }
        if self.checkpoints.has_failed() || self.room_in_index() == Room::Never {
            0
        } else if self.waiters.has_waited_long(self.now, &self.settings) && !self.is_making_room() {
            spare.min((self.space.totals().free as u64).saturating_sub(self.log.queued_bytes()))
        } else {
            spare
        }
    }

    /// What an empty disk of this size would lack for the blobs that keys share here.
    pub(super) fn overcommitted_bytes(&self) -> Option<u64> {
        self.health
            .borrowed_bytes()
            .checked_sub(self.available_bytes(self.drive_spare_bytes()))
            .filter(|&bytes| bytes > 0)
    }

    pub fn has_drives(&self) -> bool {
        !self.disk.drives().is_empty()
    }

    /// Whether the disk has room beyond what writes under way may need.
    pub fn has_room_for_repairs(&self) -> bool {
        self.has_blocks_for_repairs() && !self.index_is_short()
    }

    /// The same, whatever room the index has.
    pub fn has_blocks_for_repairs(&self) -> bool {
        self.available_bytes(self.movable_bytes()) > self.settings.log_reserve_bytes / 2
    }
}
