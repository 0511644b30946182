//! A note of how far the log has been synced.
//!
//! Each header says so too, but nothing follows the last ones, and after a reboot their loss would look like a torn
//! write. The *mark* is a header with no notes and no number. It has a file of its own, so that it outlives an earlier
//! copy of the journal too. It is written beside the batches, and none waits for it. One that is torn or missing says nothing.

use super::Journal;
use crate::{
    Result,
    disk::{BLOCK_BYTES, DiskError, Done, FileId, Job, Region, Run},
    jobs::{Jobs, Task},
    model::Batch,
};
use oncekv_types::Moment;
use std::time::Duration;

/// Each takes a write and a sync from the puts.
const EVERY: Duration = Duration::from_millis(500);

pub const REGION: Region = Region { file: FileId::Mark, offset_bytes: 0, len_bytes: BLOCK_BYTES };
pub const CREATE: Job = Job::Create { file: FileId::Mark, len_bytes: BLOCK_BYTES };

#[derive(Default)]
pub struct Mark {
    batch: u64,
    next_at: Moment,
}

impl Mark {
    /// The batches up to `checkpointed` need none.
    pub fn tick(&mut self, now: Moment, journal: &Journal, checkpointed: u64, jobs: &mut Jobs) {
        let batch = journal.synced().batch;
        if batch > self.batch.max(checkpointed) && now >= self.next_at && !jobs.any(|task| task == Task::Mark) {
            jobs.start(write(journal), Task::Mark);
            *self = Self { batch, next_at: now + EVERY };
        }
    }
}

/// For the end of a mark's job. A node does without, for as long as there is no room for the file.
pub fn finish(done: Done) -> Result<()> {
    done.into_result().or_else(|error| if error == DiskError::Full { Ok(()) } else { Err(error) })
}

fn write(journal: &Journal) -> Job {
    let mark = Batch { number: 0, synced: journal.synced().batch, notes: Vec::new(), annex: None, blobs_hash: None };
    Job::Write(vec![Run { region: REGION, parts: vec![(0, mark.encode(journal.salt()))] }])
}
