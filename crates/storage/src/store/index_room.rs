//! What the node may add to the index. `cleanup/squeeze.rs` has the rules.

use super::Store;
use crate::{Claim, Cost, Ledger, Result, cleanup::squeeze::Figures, disk::DiskError, room::Room};
use oncekv_types::{Key, LogIndex, Moment, RangeId, Span};
use std::time::Duration;

/// What a step is taken to need for each of its rows. Only those with very long keys take more.
const STEP_ROW_BYTES: u64 = 512;
/// A merge keeps one partly used table of each run, so the reserve must hold many tables.
const TABLES_IN_RESERVE: u64 = 32;
/// Drives that have taken nothing for this long are not counted on.
const DRIVES_PATIENCE: Duration = Duration::from_secs(10);

impl Store {
    fn index_figures(&self) -> Figures {
        let reserve_bytes = self.space.index_reserve_bytes();
        let entry_bytes = self.log.groups().row_bytes();
        let unsaved_bytes = self.index.footprint().bytes + entry_bytes;
        Figures {
            room_bytes: self.space.index_room_bytes() - unsaved_bytes as i64,
            lacks_room_to_save: unsaved_bytes > self.space.usage().free_bytes,
            reserve_bytes,
            growing_bytes: self.space.growing_bytes(),
            promised_bytes: self.ledger.total().row_bytes as i64,
            in_memory_bytes: self.index.footprint().bytes as i64,
            put_room_bytes: self.put_room_bytes(),
            replaced_bytes: self.space.usage().index_replaced_bytes,
            changed_bytes_total: self.index.changed_bytes_total(),
            has_outgrown: self.lasting_room_bytes() < -self.beyond_puts_bytes() / 2,
            has_missing_blobs: self.health.missing_keys() > 0,
        }
    }

    pub(super) fn keep_index_in_its_room(&mut self) {
        let figures = self.index_figures();
        self.disk.limit_index_tables(figures.reserve_bytes as u64 / TABLES_IN_RESERVE, figures.most_replaced_bytes());
        self.disk.set_index_cramped(figures.is_cramped() && !self.cleanup.squeeze.is_index_copied);
        self.cleanup.squeeze.tick(self.now, figures, &mut self.checkpoints, &mut self.jobs);
        self.cleanup.squeeze.limit_snapshots(self.now, figures, &mut self.garbage);
    }

    /// Call it before any file can be made.
    pub(super) fn keep_room_for_index(&mut self) {
        self.space.set_has_missing_blobs(self.is_missing_any());
        self.space.set_owed_to_index(self.cleanup.squeeze.owed_bytes(self.index_figures()));
    }

    pub(super) fn checkpoint_awaits_merge(&self) -> bool {
        self.cleanup.squeeze.holds_checkpoint(self.index_figures())
    }

    /// For a checkpoint that has failed, and for the merge after it.
    pub(super) fn lacking_bytes(&self) -> u64 {
        let Figures { in_memory_bytes, promised_bytes, reserve_bytes, .. } = self.index_figures();
        (in_memory_bytes + promised_bytes + reserve_bytes) as u64
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Whether an entry that writes rows of this size may be appended. If so, [`Store::promise`] must come before the next call.
    pub fn room_for_rows(&mut self, bytes: u64, claim: Claim) -> Room {
        let figures = self.index_figures();
        match claim {
            // It would free nothing without a checkpoint, and make that larger.
            Claim::Removal if self.checkpoints.has_failed() => Room::Soon,
            _ => self.cleanup.squeeze.claim(self.now, figures, bytes, claim),
        }
    }

    /// What any claim can have at once.
    pub fn spare_row_bytes(&self) -> u64 {
        let figures = self.index_figures();
        (figures.room_for(Claim::Growth) - figures.promised_bytes).max(0) as u64
    }

    /// What it could have once all free blocks had gone back to the file system: with nothing else under way, and as things are.
    pub fn row_prospects(&self) -> [u64; 2] {
        let figures = self.index_figures();
        let free_bytes = figures.put_room_bytes + self.space.lent_bytes() + self.settings.log_reserve_bytes as i64;
        let bytes = figures.room_for(Claim::Growth)
            + figures.growing_bytes
            + (free_bytes - self.space.growable_bytes()).max(0)
            + self.room_from_drives_bytes();
        [bytes + figures.in_memory_bytes, bytes - figures.promised_bytes].map(|bytes| bytes.max(0) as u64)
    }

    /// An empty disk would need so much more, for the blobs that keys share here.
    fn borrowed_bytes(&self) -> i64 {
        (self.health.borrowed_bytes() + self.ledger.total().borrowed_bytes) as i64
    }

    /// What drives can take off the flash, once they have room for those. It is negative if they haven't.
    fn room_from_drives_bytes(&self) -> i64 {
        (self.drive_spare_bytes() as i64 - self.borrowed_bytes()).min(self.movable_bytes() as i64)
    }

    /// What an empty disk would have left for puts, if it copied all that this one has. It may be negative.
    fn lasting_room_bytes(&self) -> i64 {
        self.merged_put_room_bytes() + self.room_from_drives_bytes()
    }

    /// On flash, once the index's replaced tables have gone.
    fn merged_put_room_bytes(&self) -> i64 {
        self.put_room_bytes() + self.space.usage().index_replaced_bytes as i64 / 4 * 5
    }

    /// What may yet be added to the merged index, by entries that have been accepted.
    fn coming_growth_bytes(&self) -> u64 {
        self.ledger.total().growth_bytes + self.index.footprint().bytes
    }

    /// It falls as soon as a write is accepted, and rises as what that replaces dies. Only its changes mean anything.
    pub fn room_level(&self) -> i64 {
        // A merge here frees nothing on a peer.
        let merged_bytes = self.space.merged_away_bytes_total() / 4 * 5;
        let taken_bytes = self.log.in_flight_bytes() + self.coming_growth_bytes() + self.space.cold.live_bytes();
        self.merged_put_room_bytes() - self.borrowed_bytes() - (taken_bytes + merged_bytes) as i64
    }

    /// How far rows may go where puts stop. Repairs go further into both reserves, or an empty disk could not be filled again.
    fn beyond_puts_bytes(&self) -> i64 {
        self.settings.log_reserve_bytes as i64 / 8 * 3 + self.space.index_reserve_bytes() / 16 * 3
    }

    /// What the merged index may grow by: with nothing else under way, and as things are.
    pub fn growth_prospects(&self) -> [u64; 2] {
        let bytes = self.lasting_room_bytes() + self.beyond_puts_bytes();
        // Its reserve grows with it.
        let bytes = bytes.max(0) as u64 / 5 * 4;
        [bytes, bytes.saturating_sub(self.coming_growth_bytes())]
    }

    /// If so, those may rise in a moment.
    pub fn is_merging_for_room(&self) -> bool {
        self.cleanup.squeeze.is_merging(self.index_figures())
    }

    /// For growth that has to wait. A checkpoint shows how much of the changes in memory lasts.
    pub fn settle_growth(&mut self) {
        if self.index.fresh_bytes() > 0 {
            self.checkpoints.request();
        }
    }

    /// For markers that are proposed without room.
    pub fn advance(&mut self, bytes: u64, life: Duration) {
        self.ledger.advance(bytes, life, self.now);
    }

    /// For an entry that is about to be appended. It lasts until [`Store::settle_promises`] says that this has been applied.
    pub fn promise(&mut self, range: RangeId, cost: Cost) {
        self.ledger.promise(range, cost);
    }

    pub fn settle_promises(&mut self, range: RangeId, applied: LogIndex, last: LogIndex, has_intents: bool) {
        self.ledger.settle(range, [applied, last], has_intents, self.now);
    }

    /// A merge that fails leaves the index sound, and is tried again.
    pub(super) fn finish_squeeze(&mut self, result: Result<()>) -> Result<()> {
        self.cleanup.squeeze.on_merge(self.now, result.is_ok());
        // Or the merge would seem to have freed nothing, until the next tick.
        self.space.tick(self.disk.usage(), self.budget.thrift());
        match result {
            Err(DiskError::Full | DiskError::Io(_)) => Ok(()),
            result => result,
        }
    }

    /// If so, nothing that lasts may be added to it.
    pub fn index_is_short(&self) -> bool {
        self.index_figures().is_short()
    }

    /// Whether it is short only until more blobs have left the flash, as whenever they come faster than the drives take them.
    fn index_awaits_drives(&self, short_since: Moment) -> bool {
        let since = self.cold.mover.progress_at.map_or(short_since, |at| at.max(short_since));
        !self.index_figures().is_short_with(self.room_from_drives_bytes()) && self.now - since <= DRIVES_PATIENCE
    }

    /// Whether neither a merge, nor the end of the snapshots that keep its old tables, nor the drives will end its shortage.
    pub fn index_stays_short(&self) -> bool {
        let figures = self.index_figures();
        self.room_in_index() == Room::Never
            && figures.is_short_with(figures.replaced_bytes as i64)
            && !self.cleanup.squeeze.awaits_first_merge(figures)
    }

    /// For new rows. A checkpoint or a merge often ends a shortage within a moment.
    pub fn room_in_index(&self) -> Room {
        match self.cleanup.squeeze.short_since() {
            _ if !self.index_is_short() => Room::Now,
            Some(since) if self.now - since > self.settings.stall_after && !self.index_awaits_drives(since) => {
                Room::Never
            }
            _ => Room::Soon,
        }
    }

    /// Whether rows of this size may be added in one step, and still leave room for a checkpoint. A few always may.
    pub fn index_can_take(&self, bytes: u64) -> bool {
        let figures = self.index_figures();
        bytes as i64 <= figures.spare_bytes().max(figures.trickle_bytes())
    }

    /// If so, even changes that remove rows should wait. That ends unaided.
    pub fn index_awaits_merge(&self) -> bool {
        self.cleanup.squeeze.awaits_merge(self.index_figures())
    }

    /// Each few rows show in the figures at once, so they need no promise.
    pub(super) fn has_room_to_repoint(&self) -> bool {
        let figures = self.index_figures();
        let has_room = figures.spare_bytes() > 0
            || (figures.promised_bytes + figures.growing_bytes == 0 && !self.index_awaits_merge());
        has_room && !self.checkpoints.has_failed() && !self.is_behind()
    }

    /// Whether the key's row may be written once more, to give it a blob. The cluster's own records are few, and have to be on hand.
    pub fn has_room_to_repair(&self, key: &Key) -> bool {
        let figures = self.index_figures();
        figures.spare_bytes() > 0
            || (figures.growing_bytes == 0 && !self.index_awaits_merge())
            || Span::system().contains(key)
    }

    /// Whether a step that rewrites or removes so many rows may begin. If not, ask again after a tick.
    pub fn allows_step(&mut self, rows: usize) -> bool {
        let figures = self.index_figures();
        // It would free nothing without a checkpoint, and make that larger.
        !self.checkpoints.has_failed() && self.cleanup.squeeze.allows_step(figures, rows as u64 * STEP_ROW_BYTES)
    }

    /// For a step of a copy, which writes so many rows at once, with so many bytes of keys and attributes.
    /// With [`Room::Never`] it may go on, but only with changes that take no more room for good.
    pub fn room_for_step(&mut self, rows: usize, bytes: usize) -> Room {
        let (figures, room) = (self.index_figures(), self.room_in_index());
        // The files that are being made may have taken the room already.
        let is_unsure = room == Room::Soon || (room == Room::Now && figures.is_short_with(-figures.growing_bytes));
        let rows = rows.max(bytes.div_ceil(STEP_ROW_BYTES as usize));
        if is_unsure || self.is_behind() || !self.allows_step(rows) { Room::Soon } else { room }
    }

    /// Whether a short index takes a row that will expire. It takes a few, so that no kind of delete stops altogether.
    pub fn allows_trickle(&mut self, bytes: u64) -> bool {
        let figures = self.index_figures();
        self.cleanup.squeeze.allows_trickle(figures, bytes)
    }

    /// Whether it takes rows that it has no room for. It takes a few in all, until it is no longer short.
    pub fn allows_overdraft(&mut self, bytes: u64) -> bool {
        self.cleanup.squeeze.allows_overdraft(bytes, self.settings.index_reserve_bytes / 4)
    }

    /// Whether a peer is copying from a snapshot. An early merge would then free nothing, and take as much room again.
    pub fn set_index_copied(&mut self, is_copied: bool) {
        self.cleanup.squeeze.is_index_copied = is_copied;
    }

    /// A clone of the [`crate::View`] from before this must be dropped, as it keeps room that the index or puts need.
    pub fn snapshots_cut_off(&self) -> Option<Moment> {
        self.cleanup.squeeze.snapshots_cut_off()
    }
}
