//! Looks up the records that a batch's entries will replace, off the loop and while the batch is being written.

use crate::{
    Result,
    disk::{JobId, Output},
    format::Table,
    index::{Index, LookedUp, View},
    jobs::{Jobs, Task},
};
use oncekv_types::Key;
use std::collections::BTreeMap;

/// An index below this size stays in memory. Its lookups are then worth waking a thread only if there are enough.
pub const COLD_ABOVE_BYTES: u64 = 64 << 20;
const WORTH_A_JOB: usize = 16;
/// For a cold index, whose lookups take longer than a batch's write if one thread does many more.
const KEYS_FOR_A_THREAD: usize = 16;
const MOST_JOBS: usize = 8;

#[derive(Default)]
pub struct Lookahead(BTreeMap<JobId, Output<Result<LookedUp>>>);

impl Lookahead {
    /// Returns how many jobs it has started.
    pub fn start(&mut self, index: &Index, index_bytes: u64, keys: &[&Key], jobs: &mut Jobs, task: Task) -> u8 {
        let keys = Vec::from_iter(keys.iter().copied().filter(|key| !index.has_in_memory(key)));
        let is_cold = index_bytes > COLD_ABOVE_BYTES;
        let keys_a_job = match is_cold {
            true => keys.len().div_ceil(MOST_JOBS).max(KEYS_FOR_A_THREAD),
            false if keys.len() >= WORTH_A_JOB => keys.len(),
            false => return 0,
        };
        for keys in keys.chunks(keys_a_job) {
            let (view, keys) = (index.view().clone(), Vec::from_iter(keys.iter().copied().cloned()));
            let (job, output) = jobs.work(task, move || {
                let found = view.look_up(keys)?;
                if is_cold { warm_tombstones(&view, &found).map(|()| found) } else { Ok(found) }
            });
            self.0.insert(job, output);
        }
        keys.len().div_ceil(keys_a_job) as u8
    }

    /// Call when any of a batch's jobs has ended.
    pub fn on_job(&mut self, job: JobId, index: &mut Index) -> Result<()> {
        if let Some(output) = self.0.remove(&job) {
            // If that is refused, the entries still find their blocks cached.
            index.remember(output.take()?).ok();
        }
        Ok(())
    }
}

/// A put of an absent key looks for its tombstone as it applies, and must not wait for the disk then.
fn warm_tombstones(view: &View, found: &LookedUp) -> Result<()> {
    let mut absent = found.records.iter().filter(|(_, record)| record.is_none());
    absent.try_for_each(|(key, _)| view.get(Table::Tombstones, key.raw(), |_| Ok(())).map(drop))
}
