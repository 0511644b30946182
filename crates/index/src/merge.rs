//! Merges neighbouring runs into one, a table at a time.
//!
//! Each step lists one more output table and raises the inputs' floors past it, in one write of the manifest. So a
//! merge of any size needs little spare space, and may stop or crash after any step.

use super::{
    Shared, State,
    cursor::{Cursor, Newest},
    policy,
    snapshot::Run,
    stack::{MergeId, Slot},
    table::Table,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::DiskError;
use std::{
    mem,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

/// Each table is laid out in memory and synced in one piece, and the log's writes wait behind that.
const TABLE_BYTES: (u64, u64) = (2 << 20, 16 << 20);

/// The store has them give way after two seconds.
const SNAPSHOTS_GO_WITHIN: Duration = Duration::from_secs(4);

pub struct Merge {
    pub id: MergeId,
    /// Until the first step, since reading them may wait for the disk.
    inputs: Vec<Run>,
    entries: Option<Box<dyn Cursor + Send>>,
    age: u64,
    keep_tombstones: bool,
    input_bytes: u64,
    pub table_bytes: usize,
}

impl Merge {
    fn begin(state: &mut State, window: Range<usize>) -> Self {
        state.merges_begun += 1;
        let (id, slots) = (MergeId(state.merges_begun), state.stack.slots());
        let input_bytes: u64 = slots[window.clone()].iter().map(|slot| slot.shape().bytes).sum();
        let inputs = slots[window.clone()].iter().map(|slot| slot.run.clone()).collect_vec();
        let merge = Self {
            id,
            age: inputs.iter().flat_map(|run| &run.tables).map(|table| table.label.age).max().unwrap_or(0),
            inputs,
            entries: None,
            keep_tombstones: window.end < slots.len(),
            input_bytes,
            table_bytes: (input_bytes / 64).clamp(TABLE_BYTES.0, TABLE_BYTES.1) as usize,
        };
        state.stack.begin_merge(id, window);
        merge
    }

    /// Writes and lists one table. Unless the merge has ended, it says how long the disk took.
    pub(super) fn step(&mut self, shared: &Shared) -> Result<Option<Duration>, DiskError> {
        let (keep_tombstones, table_bytes) =
            (self.keep_tombstones, self.table_bytes.min(shared.table_bytes.load(Relaxed)));
        if self.input_bytes > table_bytes as u64 && shared.lacks_room_for(table_bytes) {
            return Err(DiskError::Full);
        }
        let entries = match &mut self.entries {
            Some(entries) => entries,
            none => none.insert(Box::new(Newest::new(mem::take(&mut self.inputs).into_iter().map(Run::into_blocks))?)),
        };
        let (table, sync_time) = shared.folder.write(self.age, &mut **entries, keep_tombstones, table_bytes)?.unzip();
        let next_key = entries.entry().map(|(key, _)| Bytes::copy_from_slice(key));

        let mut state = shared.state.lock();
        let slots = after_step(state.stack.slots(), self.id, table, next_key.as_ref());
        shared.install(&mut state, slots)?;
        Ok(sync_time.filter(|_| next_key.is_some() && !state.closed))
    }
}

impl Shared {
    /// Gives each merge that is due a thread, so that small ones go on beside a large one.
    pub(super) fn start_merges(self: &Arc<Self>, state: &mut State, idle: bool) {
        while !state.closed && !state.merge_failed {
            let shapes = state.stack.slots().iter().map(Slot::shape).collect_vec();
            let Some(window) = policy::choose(&shapes, idle || self.is_cramped.load(Relaxed)) else { return };
            let (merge, shared) = (Merge::begin(state, window), self.clone());
            match &self.merges {
                Some(threads) => threads.spawn(move || shared.finish_merge(merge.id, shared.merge(merge))),
                None => state.waiting.push(merge),
            }
        }
    }

    /// Keeps other merges off every run that has been committed so far, while `work` runs on this thread.
    pub(super) fn with_all_runs(
        self: &Arc<Self>,
        work: impl FnOnce(Merge) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        self.merge_ended.wait_while(&mut state, |state| state.stack.is_merging());
        let all = 0..state.stack.slots().len();
        let merge = Merge::begin(&mut state, all);
        drop(state);
        let (id, result) = (merge.id, work(merge));
        self.finish_merge(id, result.clone());
        if self.state.lock().closed { Err(DiskError::Io("the node is stopping".into())) } else { result }
    }

    pub(super) fn lacks_room_for(&self, table_bytes: usize) -> bool {
        self.room_for_merges.get().is_some_and(|room_bytes| room_bytes() < table_bytes as u64)
    }

    pub(super) fn merge(&self, mut merge: Merge) -> Result<(), DiskError> {
        while let Some(sync_time) = merge.step(self)? {
            // Leave the disk to others for as long as we had it, unless merging is falling behind.
            if self.state.lock().stack.slots().len() <= policy::CROWDED_RUNS {
                thread::sleep(sync_time);
            }
            self.await_removal_of_replaced()?;
        }
        Ok(())
    }

    /// It gives up in the end, since a commit may be waiting for this merge, and a snapshot's owner for that commit.
    pub(super) fn await_removal_of_replaced(&self) -> Result<(), DiskError> {
        let deadline = Instant::now() + SNAPSHOTS_GO_WITHIN;
        while self.unlisted_bytes() > self.most_unlisted_bytes.load(Relaxed) {
            if Instant::now() > deadline || self.state.lock().closed {
                return Err(DiskError::Full);
            }
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    pub(super) fn finish_merge(self: &Arc<Self>, id: MergeId, result: Result<(), DiskError>) {
        let mut state = self.state.lock();
        state.stack.end_merge(id);
        if let Err(error) = result {
            tracing::warn!(%error, "a merge of the index failed");
            state.merge_failed = true;
            self.note_damage(error);
        }
        self.start_merges(&mut state, false);
        self.merge_ended.notify_all();
    }
}

/// The runs once everything below `next_key` has been merged; everything, if there is no next key.
fn after_step(slots: &[Slot], id: MergeId, table: Option<Arc<Table>>, next_key: Option<&Bytes>) -> Vec<Slot> {
    let mut slots = slots.to_vec();
    let mut runs = slots.iter_mut().filter(|slot| slot.merge == Some(id)).map(|slot| &mut slot.run);
    runs.next().expect("a merge has an output").tables.extend(table);
    for input in runs {
        *input = next_key.map_or_else(Run::default, |key| Run {
            tables: input.tables_from(key).to_vec(),
            floor: key.max(&input.floor).clone(),
        });
    }
    slots
}

#[cfg(test)]
mod tests {
    use crate::{Index, SteppedIndex};
    use oncekv_storage::disk::{Changes, DiskError};
    use oncekv_system::files::real;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::{
        fs,
        sync::{Arc, Mutex},
    };

    /// It has two commits of 2 MB, which have the same keys.
    fn with_small_tables(path: &std::path::Path) -> SteppedIndex {
        Index::create_if_absent(real(), path).unwrap();
        let (stepped, mut random) = (SteppedIndex::open(real(), path, 0).unwrap(), StdRng::seed_from_u64(1));
        stepped.index.limit_tables(256 << 10);
        let mut row = |number: u32| {
            let mut value = vec![0; 1000];
            random.fill_bytes(&mut value);
            (number.to_be_bytes(), Some(value))
        };
        for _ in 0..2 {
            stepped.index.commit(&(0..2000).map(&mut row).collect()).unwrap();
        }
        stepped
    }

    #[test]
    fn a_merge_of_small_tables_needs_little_room() {
        let scratch = tempfile::tempdir().unwrap();
        let stepped = with_small_tables(&scratch.path().join("index"));
        let before_bytes = stepped.index.size_bytes();
        stepped.tidy(true);
        while stepped.step_merge(0, usize::MAX) {
            assert!(stepped.index.size_bytes() < before_bytes + (1 << 20));
            stepped.tidy(false);
        }
        assert!(stepped.index.size_bytes() < before_bytes && stepped.index.unlisted_bytes() > 0);
        stepped.tidy(false);
        assert_eq!((stepped.index.size_bytes() / 100_000, stepped.index.unlisted_bytes()), (21, 0));
    }

    #[test]
    fn a_cramped_index_drops_outdated_rows_without_waiting_to_be_idle() {
        let scratch = tempfile::tempdir().unwrap();
        let stepped = with_small_tables(&scratch.path().join("index"));
        for is_cramped in [false, true] {
            stepped.index.set_cramped(is_cramped);
            stepped.index.commit(&Changes::from_iter([("key", None::<&str>)])).unwrap();
            assert_eq!(stepped.merges(), usize::from(is_cramped));
        }
    }

    #[test]
    fn a_merge_does_not_double_the_index_under_a_snapshot() {
        let scratch = tempfile::tempdir().unwrap();
        let stepped = with_small_tables(&scratch.path().join("index"));
        let (before_bytes, snapshot) = (stepped.index.size_bytes(), stepped.index.tables());
        stepped.index.limit_replaced(500_000);
        assert_eq!(stepped.index.compact(), Err(DiskError::Full));
        assert!(stepped.index.size_bytes() < before_bytes + (1 << 20));
        drop((snapshot, stepped));
        // This one has a thread that removes tables.
        let index = Index::open(real(), &scratch.path().join("index"), 0).unwrap();
        index.limit_tables(256 << 10);
        index.limit_replaced(500_000);
        index.compact().unwrap();
    }

    #[test]
    fn a_merge_takes_none_of_the_room_that_is_left_for_commits() {
        let (scratch, room_bytes) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(100_000)));
        let (path, room) = (scratch.path().join("index"), room_bytes.clone());
        let (stepped, files) = (with_small_tables(&path), || fs::read_dir(&path).unwrap().count());
        stepped.index.limit_merges(move || *room.lock().unwrap());
        let before = files();
        assert_eq!((stepped.index.compact(), files()), (Err(DiskError::Full), before));
        *room_bytes.lock().unwrap() = 1 << 20;
        stepped.index.compact().unwrap();
    }
}
