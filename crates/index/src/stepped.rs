//! An index with no threads of its own, so that a simulation can choose the order of all that it does.

use super::{Chore, Index, MAX_RUNS};
use oncekv_storage::disk::DiskError;
use oncekv_system::files::FileSystem;
use std::{
    path::Path,
    sync::{Arc, mpsc::Receiver},
};

pub struct SteppedIndex {
    /// A commit to a crowded one, or a compaction beside a merge, would wait for ever.
    pub index: Index,
    chores: Receiver<Chore>,
}

impl SteppedIndex {
    pub fn open(files: Arc<dyn FileSystem>, path: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        Index::load(files, path, cache_bytes, None).map(|(index, chores)| Self { index, chores })
    }

    /// How many are under way.
    pub fn merges(&self) -> usize {
        self.index.shared.state.lock().waiting.len()
    }

    pub fn is_crowded(&self) -> bool {
        self.merges() > 0 && self.index.shared.state.lock().stack.slots().len() >= MAX_RUNS
    }

    /// Has one of the merges write a table of about this size. Returns whether it has more to do.
    pub fn step_merge(&self, which: usize, table_bytes: usize) -> bool {
        let shared = &self.index.shared;
        let mut merge = shared.state.lock().waiting.remove(which);
        merge.table_bytes = table_bytes;
        let stepped = merge.step(shared);
        let goes_on = matches!(stepped, Ok(Some(_)));
        match goes_on {
            true => shared.state.lock().waiting.push(merge),
            false => shared.finish_merge(merge.id, stepped.map(drop)),
        }
        goes_on
    }

    /// Does what the janitor would, but for the scrub.
    pub fn tidy(&self, idle: bool) {
        while let Ok(Chore::Remove(file)) = self.chores.try_recv() {
            self.index.shared.folder.remove(&file);
        }
        self.index.shared.look_around(|_| idle);
    }
}
