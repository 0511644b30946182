//! The store, as the layers above `replicas` have it: they read, pin and repair, but change no key and no log.

use oncekv_storage::{
    Claim, DrivePolicy, Duty, Finished, Located, LookedUp, PinId, Reading, Record, Result, Room, Store, View,
    disk::{Done, Job, JobId, Work},
};
use oncekv_types::{Blob, Key, LogIndex, Moment, RangeId, Span, Value, Version};
use std::{ops::Deref, sync::Arc};

/// The right to change keys and logs. A node makes one, and `Replicas` keeps it to its own module.
#[derive(Clone, Copy)]
pub struct Custody(());

/// All of [`Store`] that takes `&self`, and the calls below, which [`Store`] documents.
#[derive(Debug)]
pub struct StoreHandle(pub(super) Store);

impl Deref for StoreHandle {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.0
    }
}

impl StoreHandle {
    pub(super) fn new(store: Store) -> (Self, Custody) {
        (Self(store), Custody(()))
    }

    pub fn writable(&mut self, _: Custody) -> &mut Store {
        &mut self.0
    }

    /// Whether this node may be unable to give a value of the span, and so is no whole copy of it. The index doesn't say which
    /// keys have values on a drive, so one that is away counts against all, and a lost one until its values are listed for repair.
    pub fn lacks_values_in(&self, span: &Span) -> Result<bool> {
        Ok(self.unlisted_bytes() > 0 || !self.needing_repair(span, 1)?.is_empty())
    }

    pub fn list_unreachable(&mut self, key: &Key) -> Result<()> {
        self.0.list_unreachable(key)
    }

    pub fn set_drive_policy(&mut self, policy: DrivePolicy) {
        self.0.set_drive_policy(policy);
    }

    pub fn tick(&mut self, now: Moment, unix_ms: u64, tidy: bool) -> Result<()> {
        self.0.tick(now, unix_ms, tidy)
    }

    pub fn write_ahead(&mut self, version: Version, value: &Value, age: std::time::Duration) -> Room {
        self.0.write_ahead(version, value, age)
    }

    pub fn set_rationed(&mut self, is_rationed: bool) {
        self.0.set_rationed(is_rationed);
    }

    pub fn flush(&mut self, now: Moment) -> Result<Vec<(JobId, Job)>> {
        self.0.flush(now)
    }

    pub fn on_done(&mut self, now: Moment, job: JobId, done: Done) -> Result<Option<Finished>> {
        self.0.on_done(now, job, done)
    }

    pub fn request_checkpoint(&mut self) -> u64 {
        self.0.request_checkpoint()
    }

    pub fn secure_repairs(&mut self) -> u64 {
        self.0.secure_repairs()
    }

    pub fn request_checkup(&mut self) -> u64 {
        self.0.request_checkup()
    }

    pub fn request_probe(&mut self) -> u64 {
        self.0.request_probe()
    }

    pub fn start_work(&mut self, work: Work) -> JobId {
        self.0.start_work(work)
    }

    pub fn start_erasing(&mut self, scope: oncekv_storage::disk::Scope) {
        self.0.start_erasing(scope);
    }

    pub fn room(&mut self, bytes: u64) -> Room {
        self.0.room(bytes)
    }

    pub fn room_for_rows(&mut self, bytes: u64, claim: Claim) -> Room {
        self.0.room_for_rows(bytes, claim)
    }

    pub fn set_index_copied(&mut self, is_copied: bool) {
        self.0.set_index_copied(is_copied);
    }

    pub fn settle_promises(&mut self, range: RangeId, applied: LogIndex, last: LogIndex, has_intents: bool) {
        self.0.settle_promises(range, applied, last, has_intents);
    }

    pub fn room_for_step(&mut self, rows: usize, bytes: usize) -> Room {
        self.0.room_for_step(rows, bytes)
    }

    pub fn allows_step(&mut self, rows: usize) -> bool {
        self.0.allows_step(rows)
    }

    pub fn record_to_replace(&mut self, key: &Key) -> Option<Result<Option<Arc<Record>>>> {
        self.0.record_to_replace(key)
    }

    /// The same, even if it has to wait for the disk.
    pub fn look_up_to_replace(&mut self, key: &Key) -> Result<Option<Arc<Record>>> {
        self.record_to_replace(key).unwrap_or_else(|| Ok(self.view().item(key)?.map(Arc::new)))
    }

    pub fn remember(&mut self, records: LookedUp) -> std::result::Result<(), Vec<Key>> {
        self.0.remember(records)
    }

    pub fn read(&mut self, wanted: Vec<Located>) -> Reading {
        self.0.read(wanted)
    }

    pub fn read_parts(&mut self, blob: &Located, parts: &[std::ops::Range<usize>]) -> Reading {
        self.0.read_parts(blob, parts)
    }

    pub fn read_uncached(&mut self, wanted: Vec<Located>) -> Reading {
        self.0.read_uncached(wanted)
    }

    pub fn pin_all(&mut self, spans: Arc<[Span]>) -> (PinId, View) {
        self.0.pin_all(spans)
    }

    pub fn unpin(&mut self, id: PinId) {
        self.0.unpin(id);
    }

    pub fn repair(&mut self, blobs: Vec<(Key, Version, Value)>) -> Result<Option<JobId>> {
        self.0.repair(blobs)
    }

    pub fn share_blob(&mut self, lender: &Key, key: &Key, blob: Blob) -> Result<()> {
        self.0.share_blob(lender, key, blob)
    }

    pub fn set_duty(&mut self, duty: Duty) {
        self.0.set_duty(duty);
    }

    pub fn begin_copy(&mut self, bytes: u64) -> bool {
        self.0.begin_copy(bytes)
    }

    pub fn end_copy(&mut self, unused_bytes: u64) {
        self.0.end_copy(unused_bytes);
    }
}
