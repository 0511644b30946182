//! Keeps the blobs whose items damage has taken from the index.
//!
//! Such a blob can't be served, since its length and checksum are gone, but it may be the last copy of a value. Nothing
//! tells its blocks from dead ones. So no block of a segment from before the loss is written or given back, until the
//! node says that it has no more use for them. Meanwhile an operator can copy out those whose keys are still known.

use crate::{
    Result,
    disk::{Disk, DiskError, FileId, Job},
    format::{self, Table, rows::ExtentRow},
    index::{Index, View},
    model::Extent,
    read::cut,
};
use bytes::Bytes;
use oncekv_types::Key;
use std::collections::BTreeMap;

const ROWS_PER_TICK: usize = 1024;

pub struct Unlisted {
    /// Segments with lower numbers are kept.
    kept_below: Option<u32>,
    /// The first row that has yet to be removed, if any may be left.
    next_row: Option<Bytes>,
}

impl Unlisted {
    pub fn load(view: &View, kept_below: Option<u32>) -> Result<Self> {
        let first = view.range(Table::Unlisted, &[], None).next().transpose()?;
        Ok(Self { kept_below, next_row: first.map(|_| Bytes::new()) })
    }

    pub fn kept_below(&self) -> Option<u32> {
        self.kept_below
    }

    /// Whether neither blocks nor keys are left.
    pub fn is_empty(&self) -> bool {
        self.kept_below.is_none() && self.next_row.is_none()
    }

    pub fn give_up(&mut self) {
        self.kept_below = None;
    }

    /// Removes some rows, once their blobs have been given up.
    pub fn tick(&mut self, index: &mut Index) -> Result<()> {
        let Some(from) = self.next_row.take_if(|_| self.kept_below.is_none()) else { return Ok(()) };
        let view = index.view().clone();
        let mut rows = view.range(Table::Unlisted, &from, None);
        for row in rows.by_ref().take(ROWS_PER_TICK) {
            index.remove(Table::Unlisted, &row?.0);
        }
        self.next_row = rows.next().transpose()?.map(|(at, _)| at);
        Ok(())
    }
}

/// The bytes of one extent that a key had. They are as they were stored, padded with zeros, and unchecked.
pub struct Remnant {
    pub key: Key,
    pub file: FileId,
    pub offset_bytes: u32,
    pub bytes: Bytes,
}

/// Reads those of a stopped node that can be read. It changes nothing.
pub fn read_remnants<E: From<DiskError>>(
    disk: &dyn Disk,
    mut take: impl FnMut(Remnant) -> std::result::Result<(), E>,
) -> std::result::Result<(), E> {
    let index = Index::new(disk.tables());
    if index.view().checkpoint()?.kept_below.is_none() {
        return Ok(());
    }
    let segments = BTreeMap::from_iter(disk.files()?.into_iter().filter_map(|info| match info.file {
        FileId::Segment(id) => Some((id.number, id)),
        FileId::Journal | FileId::Mark => None,
    }));
    for row in index.view().range(Table::Unlisted, &[], None) {
        let (at, row) = row?;
        let ExtentRow { len_bytes, key } = format::decode(&row)?;
        let (number, offset_bytes) = format::split_extent_key(&at);
        let Some(&segment) = segments.get(&number) else { continue };
        let extent = Extent { segment, offset_bytes, len_bytes };
        match disk.run(Job::Read(vec![extent.region()])).into_regions()?.remove(0) {
            Ok(blocks) => {
                let bytes = cut(&blocks, extent.blocks(), extent);
                take(Remnant { key: Key::from_raw(key), file: FileId::Segment(segment), offset_bytes, bytes })?;
            }
            Err(DiskError::Unreadable(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
