//! Looks up the records that a batch's entries will replace, off the loop and while the batch is being written.
//! It also keeps those that a leader looked up to prepare a write.
//!
//! It has only what the index's tables say of keys that had no change in memory. A later change is in memory at least
//! until the next checkpoint begins, and so an answer is kept no longer.

use crate::{
    Result,
    disk::{JobId, Output},
    index::{Change, Index, View},
    jobs::{Jobs, Task},
};
use oncekv_types::Key;
use std::{collections::BTreeMap, sync::Arc};

/// An index below this size stays in memory. Its lookups are then worth waking a thread only if there are enough.
pub const COLD_ABOVE_BYTES: u64 = 64 << 20;
const WORTH_A_JOB: usize = 4;
/// For a cold index, so that its reads go side by side.
const MOST_JOBS: usize = 8;

/// Writes that never reach the log leave their records behind.
const MOST_RECORDS: usize = 16 << 10;

type Found = Vec<(Key, Change)>;

#[derive(Default)]
pub struct Lookahead {
    /// Each with the generation of the index that it asks.
    running: BTreeMap<JobId, (u64, Output<Result<Found>>)>,
    generation: u64,
    records: foldhash::HashMap<Key, Change>,
}

impl Lookahead {
    /// Returns how many jobs it has started.
    pub fn start(&mut self, index: &Index, index_bytes: u64, keys: &[&Key], jobs: &mut Jobs, task: Task) -> u8 {
        self.forget_stale(index);
        let is_at_hand = |key: &Key| index.has_in_memory(key) || self.records.contains_key(key);
        let keys = Vec::from_iter(keys.iter().copied().filter(|key| !is_at_hand(key)));
        let keys_a_job = match index_bytes > COLD_ABOVE_BYTES {
            true => keys.len().div_ceil(MOST_JOBS).max(WORTH_A_JOB),
            false if keys.len() >= WORTH_A_JOB => keys.len(),
            false => return 0,
        };
        for keys in keys.chunks(keys_a_job) {
            let (view, keys) = (index.view().clone(), Vec::from_iter(keys.iter().copied().cloned()));
            let (job, output) = jobs.work(task, move || look_up(&view, keys));
            self.running.insert(job, (self.generation, output));
        }
        keys.len().div_ceil(keys_a_job) as u8
    }

    /// Call when any of a batch's jobs has ended.
    pub fn on_job(&mut self, job: JobId, index: &Index) -> Result<()> {
        let Some((generation, output)) = self.running.remove(&job) else { return Ok(()) };
        let found = output.take()?;
        self.forget_stale(index);
        if generation == self.generation {
            self.records.extend(found);
        }
        Ok(())
    }

    /// As [`View::item`] gives it now.
    pub fn take(&mut self, index: &Index, key: &Key) -> Result<Change> {
        self.forget_stale(index);
        let looked_up = self.records.remove(key);
        match index.in_memory(key).or(looked_up) {
            Some(record) => Ok(record),
            None => Ok(index.view().item_in_tables(key)?.map(Arc::new)),
        }
    }

    /// As [`View::item`] gives it now, unless that would wait for the disk.
    pub fn peek(&mut self, index: &Index, key: &Key) -> Option<Result<Change>> {
        self.forget_stale(index);
        if let Some(record) = index.in_memory(key).or_else(|| self.records.get(key).cloned()) {
            return Some(Ok(record));
        }
        let found = index.view().item_in_cached_tables(key)?.map(|record| record.map(Arc::new));
        if let Ok(record) = &found
            && self.records.len() < MOST_RECORDS
        {
            self.records.insert(key.clone(), record.clone());
        }
        Some(found)
    }

    fn forget_stale(&mut self, index: &Index) {
        if std::mem::replace(&mut self.generation, index.footprint().generation) != self.generation {
            self.records.clear();
        }
    }
}

fn look_up(view: &View, keys: Vec<Key>) -> Result<Found> {
    keys.into_iter().map(|key| view.item_in_tables(&key).map(|record| (key, record.map(Arc::new)))).collect()
}
