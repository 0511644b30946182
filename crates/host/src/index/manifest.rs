//! The list of runs that make up the index. Writing it is what commits a change.

use super::{
    policy::Shape,
    snapshot::Run,
    table::{Label, Shelf},
};
use crate::{errors::read_error, twin::Twin};
use minicbor::{CborLen, Decode, Encode};
use oncekv_storage::disk::DiskError;
use std::path::Path;

#[derive(Encode, Decode, CborLen)]
pub struct ListedRun {
    #[cbor(n(0), with = "minicbor::bytes")]
    floor: Vec<u8>,
    #[n(1)]
    pub tables: Vec<Label>,
}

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
            bytes: tables().map(|table| table.label.len_bytes).sum(),
            entries: tables().map(|table| table.inner.metadata.item_count).sum(),
            tombstones: tables().map(|table| table.inner.metadata.tombstone_count).sum(),
            merging: self.merge.is_some(),
        }
    }
}

pub fn file(folder: &Path) -> Twin {
    Twin::new(folder, "manifest")
}

pub fn list(slots: &[Slot]) -> Vec<ListedRun> {
    let listed = |run: &Run| ListedRun {
        floor: run.floor.to_vec(),
        tables: run.tables.iter().map(|table| table.label).collect(),
    };
    slots.iter().map(|slot| &slot.run).filter(|run| !run.tables.is_empty()).map(listed).collect()
}

/// Opens every listed table. Changes nothing on disk.
pub fn load(folder: &Path, shelf: &Shelf) -> Result<Vec<Slot>, DiskError> {
    let listed: Option<Vec<ListedRun>> = file(folder).read().map_err(|error| read_error(folder.display(), error))?;
    let listed =
        listed.ok_or_else(|| DiskError::IndexDamaged(format!("{} has no whole manifest", folder.display())))?;
    let open = |listed: ListedRun| {
        let tables = listed.tables.into_iter().map(|label| shelf.open(label)).collect::<Result<_, _>>()?;
        Ok(Slot { run: Run { tables, floor: listed.floor.into() }, merge: None })
    };
    listed.into_iter().map(open).collect()
}
