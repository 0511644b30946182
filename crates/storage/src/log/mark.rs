//! A note of how far the log has been synced.
//!
//! Each header says so too, but nothing follows the last ones, and after a reboot their loss would look like a torn
//! write. The *mark* is a header with no notes and no number. It has a file of its own, so that it outlives an earlier
//! copy of the journal too. One that is torn or missing says nothing, so the file's two blocks take turns.
//!
//! It is written beside the batches. Only those who have no peer to remind them of a lost batch wait for it.
//!
//! A stall shows in the log's batches, but an idle node has none. So a mark is also written when some other job is overdue,
//! and for each [probe](crate::probe).

use super::{Log, Lsn};
use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, Job, JobId, Region, Run},
    jobs::{Jobs, Task},
    model::Batch,
};
use oncekv_types::Moment;
use std::time::Duration;

/// Unless one is awaited. Each takes a write and a sync from the puts.
const EVERY: Duration = Duration::from_millis(500);

pub const FILE_BYTES: u64 = 2 * BLOCK_BYTES;

pub fn blocks() -> [Region; 2] {
    [0, BLOCK_BYTES].map(|offset_bytes| Region { file: FileId::Mark, offset_bytes, len_bytes: BLOCK_BYTES })
}

#[derive(Default)]
pub struct Mark {
    has_file: bool,
    written: usize,
    /// What that count has to reach, though nothing new is synced.
    demanded: usize,
    batch: u64,
    next_at: Moment,
    /// What the one on its way covers, and the last that is durable.
    running: Option<Lsn>,
    marked: Lsn,
    awaited: Lsn,
    /// The oldest job and the last synced record, and since when they have been that with no mark written.
    standstill: Option<((JobId, Lsn), Moment)>,
    probing_since: Option<Moment>,
}

impl Mark {
    /// A node does without marks if its start finds no room for the file. Blocks.
    pub fn create(disk: &dyn Disk) -> Result<Self> {
        match disk.run(Job::Create { file: FileId::Mark, len_bytes: FILE_BYTES }).into_result() {
            Err(DiskError::Full) => Ok(Self::default()),
            result => result.map(|()| Self { has_file: true, ..Self::default() }),
        }
    }

    /// The last record that a mark covers.
    pub fn marked(&self, log: &Log) -> Lsn {
        if self.has_file { self.marked } else { log.synced() }
    }

    /// Has the next flush mark all that is synced now.
    pub fn hurry(&mut self, log: &Log) {
        self.awaited = log.synced();
    }

    /// The batches up to `checkpointed` need none.
    pub fn tick(&mut self, now: Moment, log: &Log, checkpointed: u64) {
        if log.journal().synced().batch > self.batch.max(checkpointed) && now >= self.next_at {
            self.hurry(log);
        }
    }

    /// Call each tick. A long job alone proves nothing, since it may only have much to do.
    pub fn probe_if_due(&mut self, now: Moment, log: &Log, jobs: &Jobs, patience: Duration) {
        let state = jobs.oldest().map(|job| (job, log.synced())).filter(|_| self.has_file);
        match self.standstill.filter(|&(earlier, _)| Some(earlier) == state) {
            Some((_, since)) if now - since > patience => _ = self.probing_since.get_or_insert(now),
            Some(_) => {}
            None => (self.standstill, self.probing_since) = (state.map(|state| (state, now)), None),
        }
    }

    /// Has one written that begins after this call.
    pub fn demand_write(&mut self) {
        self.demanded = self.written + usize::from(self.running.is_some()) + usize::from(self.has_file);
    }

    /// A job that only tries whether the disk reads.
    pub fn read(&self) -> Option<Job> {
        self.has_file.then(|| Job::Read(Vec::from(blocks()).into()))
    }

    pub fn owes_write(&self) -> bool {
        self.written < self.demanded
    }

    pub fn probing_since(&self) -> Option<Moment> {
        self.probing_since
    }

    pub fn flush(&mut self, now: Moment, log: &Log, jobs: &mut Jobs) {
        let is_due = self.awaited > self.marked(log) || self.probing_since.is_some() || self.owes_write();
        if !is_due || self.running.is_some() {
            return;
        }
        (self.batch, self.next_at, self.running) = (log.journal().synced().batch, now + EVERY, Some(log.synced()));
        let mark = Batch { number: 0, synced: self.batch, ..Batch::default() };
        let run = Run { region: blocks()[self.written % 2], parts: vec![(0, mark.encode(log.journal().salt()))] };
        jobs.start(Job::Write(vec![run]), Task::Mark);
    }

    pub fn on_written(&mut self) {
        self.marked = self.running.take().expect("one was started");
        self.written += 1;
        (self.standstill, self.probing_since) = (None, None);
    }
}
