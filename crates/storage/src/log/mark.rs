//! A note in the journal of how far the log has been synced.
//!
//! Each header says so too, but nothing follows the last ones, and after a reboot their loss would look like a torn
//! write. The *mark* is a header with no notes and no number, which lies between the ring and the seal. It is written
//! beside the batches, and none waits for it. One that is torn or missing says nothing.

use super::{Journal, seal};
use crate::{
    disk::{BLOCK_BYTES, FileId, Job, Region, Run},
    jobs::{Jobs, Task},
    model::Batch,
};
use oncekv_types::Moment;
use std::time::Duration;

/// Each takes a write and a sync from the puts.
const EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Mark {
    batch: u64,
    next_at: Moment,
}

impl Mark {
    /// The batches up to `checkpointed` need none.
    pub fn tick(&mut self, now: Moment, journal: &Journal, journal_bytes: u64, checkpointed: u64, jobs: &mut Jobs) {
        let batch = journal.synced().batch;
        if batch > self.batch.max(checkpointed) && now >= self.next_at && !jobs.any(|task| task == Task::Mark) {
            jobs.start(write(journal, journal_bytes), Task::Mark);
            *self = Self { batch, next_at: now + EVERY };
        }
    }
}

fn write(journal: &Journal, journal_bytes: u64) -> Job {
    let mark = Batch { number: 0, synced: journal.synced().batch, notes: Vec::new(), annex: None, blobs_hash: None };
    let offset_bytes = seal::ring_bytes(journal_bytes);
    let region = Region { file: FileId::Journal, offset_bytes, len_bytes: BLOCK_BYTES };
    Job::Write(vec![Run { region, parts: vec![(0, mark.encode(journal.salt()))] }])
}
