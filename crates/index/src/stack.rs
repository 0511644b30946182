//! The runs that make up the index, newest first, and the one way to change them.
//!
//! Invariant: a table is removed only once neither copy of the manifest can list it.

use super::{
    file::TableFile,
    folder::TableFolder,
    manifest::Manifest,
    policy::Shape,
    snapshot::{Misses, Run, Snapshot},
    table::Table,
};
use oncekv_storage::disk::DiskError;
use oncekv_system::files::Depth;
use std::{
    collections::HashSet,
    mem,
    sync::{Arc, Weak},
};

/// Names one merge while the process runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct MergeId(pub u64);

/// A run, and the merge that is reading or writing it. One merge's runs are next to each other, its output first.
#[derive(Clone)]
pub struct Slot {
    pub run: Run,
    pub merge: Option<MergeId>,
}

impl Slot {
    pub fn shape(&self) -> Shape {
        let tables = || self.run.tables.iter();
        Shape {
            bytes: tables().map(|table| u64::from(table.label.root.offset_bytes)).sum(),
            entries: tables().map(|table| table.summary.entries).sum(),
            tombstones: tables().map(|table| table.summary.tombstones).sum(),
            merging: self.merge.is_some(),
        }
    }
}

pub struct Stack {
    manifest: Manifest,
    slots: Vec<Slot>,
    /// The tables of a list whose writing failed. It may be on the disk all the same.
    unsettled: Option<Vec<Arc<Table>>>,
    /// Those of tables that are no longer listed. Each lasts until its last reader has ended, and it has been removed.
    replaced: Vec<Weak<TableFile>>,
    misses: Arc<Misses>,
}

impl Stack {
    /// Also makes the manifest's copies agree, and removes the tables that a crash left behind.
    pub fn open(folder: &TableFolder) -> Result<Self, DiskError> {
        let manifest = Manifest::new(folder.files.clone(), &folder.path);
        let runs = manifest.load(folder)?;
        manifest.write(&runs)?;
        let slots: Vec<_> = runs.into_iter().map(|run| Slot { run, merge: None }).collect();
        let listed: HashSet<_> = tables(&slots).map(|table| table.label.number).collect();
        folder.sweep(|number| listed.contains(&number))?;
        Ok(Self { manifest, slots, unsettled: None, replaced: Vec::new(), misses: Arc::default() })
    }

    pub fn slots(&self) -> &[Slot] {
        &self.slots
    }

    pub fn is_merging(&self) -> bool {
        self.slots.iter().any(|slot| slot.merge.is_some())
    }

    pub fn snapshot(&self) -> Snapshot {
        let runs = self.slots.iter().map(|slot| slot.run.clone()).filter(|run| !run.tables.is_empty()).collect();
        Snapshot { runs, misses: self.misses.clone() }
    }

    /// Gives these runs to a merge, and makes a place for its output.
    pub fn begin_merge(&mut self, id: MergeId, window: std::ops::Range<usize>) {
        self.slots[window.clone()].iter_mut().for_each(|slot| slot.merge = Some(id));
        self.slots.insert(window.start, Slot { run: Run::default(), merge: Some(id) });
    }

    pub fn end_merge(&mut self, id: MergeId) {
        self.slots.iter_mut().filter(|slot| slot.merge == Some(id)).for_each(|slot| slot.merge = None);
        self.slots.retain(|slot| slot.merge.is_some() || !slot.run.tables.is_empty());
    }

    /// Has the manifest written again if either copy is damaged.
    pub fn scrub(&mut self, depth: Depth) {
        if self.unsettled.is_none() && !self.manifest.lists(self.slots.iter().map(|slot| &slot.run), depth) {
            tracing::warn!("the index's manifest was damaged, and will be written again");
            self.unsettled.get_or_insert_default();
        }
    }

    /// Undoes a write of the manifest that failed, which frees its tables.
    pub fn settle(&mut self, folder: &TableFolder) -> Result<(), DiskError> {
        if self.unsettled.is_some() {
            folder.ensure_present()?;
            folder.count_written(self.manifest.write(self.slots.iter().map(|slot| &slot.run))?);
            let unused = self.unsettled.take().unwrap_or_default();
            self.unlist(&unused);
        }
        Ok(())
    }

    /// Durably makes these the runs. After a failure they are as before, though a restart may find the new ones.
    pub fn install(&mut self, folder: &TableFolder, slots: Vec<Slot>) -> Result<(), DiskError> {
        self.settle(folder)?;
        tables(&slots).for_each(|table| table.set_listed(true));
        let written = self.manifest.write(slots.iter().map(|slot| &slot.run));
        folder.count_written(written.inspect_err(|_| self.unsettled = Some(tables(&slots).cloned().collect()))?);
        let previous = mem::replace(&mut self.slots, slots);
        self.unlist(tables(&previous));
        Ok(())
    }

    /// Spares those that are in use.
    fn unlist<'a>(&mut self, unused: impl IntoIterator<Item = &'a Arc<Table>>) {
        let listed: HashSet<_> = tables(&self.slots).map(|table| table.label.number).collect();
        self.replaced.retain(|file| file.strong_count() > 0);
        for table in unused.into_iter().filter(|table| !listed.contains(&table.label.number)) {
            table.set_listed(false);
            self.replaced.push(Arc::downgrade(&table.file));
        }
    }

    pub fn replaced_files(&self) -> Vec<Arc<TableFile>> {
        self.replaced.iter().filter_map(Weak::upgrade).collect()
    }
}

fn tables(slots: &[Slot]) -> impl Iterator<Item = &Arc<Table>> {
    slots.iter().flat_map(|slot| &slot.run.tables)
}
