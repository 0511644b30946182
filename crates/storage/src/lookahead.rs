//! Looks up the records that a batch's entries will replace, off the loop and while the batch is being written.
//! It also keeps those that a leader looked up to prepare a write.
//!
//! Only the part of the index that no write changes is asked. So an answer holds until a checkpoint adds to that part.

use crate::{
    Result,
    disk::{JobId, Output},
    index::{Index, View},
    jobs::{Jobs, Task},
    model::Record,
};
use oncekv_types::Key;
use std::collections::BTreeMap;

/// An index below this size stays in memory. Its lookups are then worth waking a thread only if there are enough.
pub const COLD_ABOVE_BYTES: u64 = 64 << 20;
const WORTH_A_JOB: usize = 16;
/// For a cold index, so that its reads go side by side.
const MOST_JOBS: usize = 8;

/// Writes that never reach the log leave their records behind.
const MOST_RECORDS: usize = 16 << 10;

type Found = Vec<(Key, Option<Record>)>;

#[derive(Default)]
pub struct Lookahead {
    /// Each with the generation of the index that it asks.
    running: BTreeMap<JobId, (u64, Output<Result<Found>>)>,
    generation: u64,
    records: foldhash::HashMap<Key, Option<Record>>,
}

impl Lookahead {
    /// Returns how many jobs it has started.
    pub fn start(&mut self, index: &Index, index_bytes: u64, keys: &[&Key], jobs: &mut Jobs, task: Task) -> u8 {
        self.forget_stale(index);
        let keys = Vec::from_iter(keys.iter().copied().filter(|key| !self.records.contains_key(key)));
        let keys_a_job = match index_bytes > COLD_ABOVE_BYTES {
            true => keys.len().div_ceil(MOST_JOBS).max(WORTH_A_JOB / 4),
            false if keys.len() >= WORTH_A_JOB => keys.len(),
            false => return 0,
        };
        for keys in keys.chunks(keys_a_job) {
            let (settled, keys) = (index.settled(), Vec::from_iter(keys.iter().copied().cloned()));
            let (job, output) = jobs.work(task, move || look_up(&settled, keys));
            self.running.insert(job, (index.footprint().generation, output));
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
    pub fn take(&mut self, index: &Index, key: &Key) -> Result<Option<Record>> {
        self.forget_stale(index);
        match self.records.remove(key) {
            Some(settled) => index.fresh_item(key).unwrap_or(Ok(settled)),
            None => index.view().item(key),
        }
    }

    /// As [`View::item`] gives it now, unless that would wait for the disk.
    pub fn peek(&mut self, index: &Index, key: &Key) -> Option<Result<Option<Record>>> {
        if let Some(fresh) = index.fresh_item(key) {
            return Some(fresh);
        }
        self.forget_stale(index);
        if let Some(settled) = self.records.get(key) {
            return Some(Ok(settled.clone()));
        }
        let found = index.settled_item_at_hand(key)?;
        if let Ok(settled) = &found
            && self.records.len() < MOST_RECORDS
        {
            self.records.insert(key.clone(), settled.clone());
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
    keys.into_iter().map(|key| view.item(&key).map(|record| (key, record))).collect()
}
