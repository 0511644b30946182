//! Looks up the records that a batch's entries will replace, off the loop and while the batch is being written.
//! It also keeps those that a leader looked up to prepare a write, and those that a replay will replace.
//!
//! It has only what the index's tables say of keys that had no change in memory. A later change is in memory at least
//! until the next checkpoint begins, and so an answer is kept no longer.

use crate::{
    Result,
    disk::{JobId, Output},
    format::Table,
    index::{Change, Index, View},
    jobs::{Jobs, Task},
    model::Record,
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
        let is_cold = index_bytes > COLD_ABOVE_BYTES;
        let keys_a_job = match is_cold {
            true => keys.len().div_ceil(MOST_JOBS).max(WORTH_A_JOB),
            false if keys.len() >= WORTH_A_JOB => keys.len(),
            false => return 0,
        };
        for keys in keys.chunks(keys_a_job) {
            let (view, keys) = (index.view().clone(), Vec::from_iter(keys.iter().copied().cloned()));
            let (job, output) = jobs.work(task, move || {
                let found = look_up(&view, keys)?;
                if is_cold { warm_tombstones(&view, &found).map(|()| found) } else { Ok(found) }
            });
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

    /// Looks the keys up on this thread. Returns about how much memory their records take.
    pub fn keep_now(&mut self, index: &Index, keys: &[Key]) -> Result<u64> {
        self.forget_stale(index);
        let found = look_up(index.view(), keys.iter().filter(|key| !index.has_in_memory(key)).cloned().collect())?;
        let patch_bytes = |record: &Record| record.item.tail.as_ref().map_or(0, |tail| tail.patches.size_bytes());
        let records = found.iter().filter_map(|(_, record)| record.as_deref());
        let bytes: usize = records.map(|record| record.memory_bytes() + patch_bytes(record)).sum();
        self.records.extend(found);
        Ok(bytes as u64)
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
            self.records.shrink_to(MOST_RECORDS);
        }
    }
}

/// A lookup that won't wait still starts its read. So all are begun before the first is waited for.
fn look_up(view: &View, keys: Vec<Key>) -> Result<Found> {
    let at_hand = Vec::from_iter(keys.iter().map(|key| view.item_in_cached_tables(key)));
    let finish = |(key, found): (Key, Option<_>)| {
        found.unwrap_or_else(|| view.item_in_tables(&key)).map(|record| (key, record.map(Arc::new)))
    };
    keys.into_iter().zip(at_hand).map(finish).collect()
}

/// A put of an absent key looks for its tombstone as it applies, and must not wait for the disk then.
fn warm_tombstones(view: &View, found: &Found) -> Result<()> {
    let mut absent = found.iter().filter(|(_, record)| record.is_none());
    absent.try_for_each(|(key, _)| view.get(Table::Tombstones, key.raw(), |_| Ok(())).map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Pair, Tables};
    use bytes::Bytes;
    use oncekv_types::Space;
    use std::sync::Mutex;

    /// Has nothing in memory, and notes whether each lookup waited.
    #[derive(Default)]
    struct Cold(Mutex<Vec<bool>>);

    impl Tables for Cold {
        fn get(&self, _: &[u8]) -> Result<Option<Bytes>> {
            self.0.lock().unwrap().push(true);
            Ok(None)
        }

        fn get_without_waiting(&self, _: &[u8]) -> Option<Option<Bytes>> {
            self.0.lock().unwrap().push(false);
            None
        }

        fn range(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Pair>> + '_> {
            Box::new(std::iter::empty())
        }
    }

    #[test]
    fn a_job_begins_all_of_its_reads_before_it_waits_for_any() {
        let (tables, keys) = (Arc::new(Cold::default()), ["a", "b"].map(|key| Key::new(Space::User, key)));
        let found = look_up(Index::new(tables.clone()).view(), keys.to_vec()).unwrap();
        assert_eq!(found, keys.map(|key| (key, None)));
        assert_eq!(*tables.0.lock().unwrap(), [false, false, true, true]);
    }

    #[test]
    fn a_record_that_is_kept_for_a_replay_needs_no_second_read_until_a_checkpoint_begins() {
        let (tables, keys) = (Arc::new(Cold::default()), ["a", "b"].map(|key| Key::new(Space::User, key)));
        let (mut index, mut lookahead) = (Index::new(tables.clone()), Lookahead::default());
        lookahead.keep_now(&index, &keys).unwrap();
        tables.0.lock().unwrap().clear();
        lookahead.take(&index, &keys[0]).unwrap();
        assert!(tables.0.lock().unwrap().is_empty());
        index.freeze();
        lookahead.take(&index, &keys[1]).unwrap();
        assert_eq!(*tables.0.lock().unwrap(), [true]);
    }
}
