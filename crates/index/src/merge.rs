//! Merges neighbouring runs into one, a table at a time.
//!
//! Each step lists one more output table and raises the inputs' floors past it, in one write of the manifest. So a
//! merge of any size needs little spare space, and may stop or crash after any step.

use super::{
    Shared, State,
    block::Entry,
    policy,
    snapshot::{Run, newest},
    stack::{MergeId, Slot},
    table::Table,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::DiskError;
use std::{iter::Peekable, mem, ops::Range, sync::Arc, thread, time::Duration};

/// Each table is laid out in memory and synced in one piece, and the log's writes wait behind that.
const TABLE_BYTES: (u64, u64) = (2 << 20, 16 << 20);

type Entries = Box<dyn Iterator<Item = Result<Entry, DiskError>> + Send>;

pub struct Merge {
    pub id: MergeId,
    /// Until the first step, since reading them may wait for the disk.
    inputs: Vec<Run>,
    entries: Option<Peekable<Entries>>,
    age: u64,
    keep_tombstones: bool,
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
            table_bytes: (input_bytes / 64).clamp(TABLE_BYTES.0, TABLE_BYTES.1) as usize,
        };
        state.stack.begin_merge(id, window);
        merge
    }

    /// Writes and lists one table. Unless the merge has ended, it says how long the disk took.
    pub(super) fn step(&mut self, shared: &Shared) -> Result<Option<Duration>, DiskError> {
        let keep_tombstones = self.keep_tombstones;
        let entries = self.entries.get_or_insert_with(|| {
            let all = newest(mem::take(&mut self.inputs).into_iter().map(Run::into_entries));
            let kept: Entries = Box::new(all.filter_ok(move |(_, value)| keep_tombstones || value.is_some()));
            kept.peekable()
        });
        let (table, sync_time) = shared.folder.write(self.age, entries, self.table_bytes)?.unzip();
        let next_key = entries.peek().cloned().transpose()?.map(|(key, _)| Bytes::copy_from_slice(&key));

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
            let Some(window) = policy::choose(&shapes, idle) else { return };
            let (merge, shared) = (Merge::begin(state, window), self.clone());
            match &self.merges {
                Some(threads) => threads.spawn(move || shared.finish_merge(merge.id, shared.merge(merge))),
                None => state.waiting.push(merge),
            }
        }
    }

    /// Merges every run that has been committed so far, on this thread.
    pub(super) fn merge_all(self: &Arc<Self>) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        self.merge_ended.wait_while(&mut state, |state| state.stack.is_merging());
        let all = 0..state.stack.slots().len();
        let merge = Merge::begin(&mut state, all);
        drop(state);
        let (id, result) = (merge.id, self.merge(merge));
        self.finish_merge(id, result.clone());
        if self.state.lock().closed { Err(DiskError::Io("the node is stopping".into())) } else { result }
    }

    fn merge(&self, mut merge: Merge) -> Result<(), DiskError> {
        while let Some(sync_time) = merge.step(self)? {
            // Leave the disk to others for as long as we had it, unless merging is falling behind.
            if self.state.lock().stack.slots().len() <= policy::CROWDED_RUNS {
                thread::sleep(sync_time);
            }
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
