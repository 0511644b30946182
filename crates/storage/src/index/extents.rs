//! Changes to the list of live extents, until a checkpoint has them.
//!
//! Each put makes two, and only a survey reads them, a segment at a time. So they are kept apart from the other
//! changes and in no order, and are sorted and encoded off the node's loop.

use crate::{
    Result,
    changes::Unsorted,
    disk::{SegmentId, Tables},
    format::{self, Table, rows::ExtentRow},
    model::Extent,
};
use itertools::Itertools;
use oncekv_types::Key;
use std::{
    collections::{BTreeMap, hash_map::Entry},
    sync::Arc,
};

/// An extent, and whose it is.
pub type Live = (Extent, Key);

/// By offset.
type InSegment = foldhash::HashMap<u32, Change>;

#[derive(Clone, Default)]
struct Change {
    /// The extent's length and key, or `None` if it has died.
    listed: Option<(u32, Key)>,
    /// An earlier checkpoint lists it, perhaps under the key that it has moved from.
    hides_row: bool,
}

#[derive(Clone, Default)]
pub struct ExtentChanges(foldhash::HashMap<SegmentId, InSegment>);

impl ExtentChanges {
    pub fn list(&mut self, extent: Extent, key: &Key) {
        let change = self.0.entry(extent.segment).or_default().entry(extent.offset_bytes).or_default();
        change.listed = Some((extent.len_bytes, key.clone()));
    }

    /// An extent is written again only after a checkpoint without it. So one that comes and goes between two
    /// checkpoints is in neither, and needs no tombstone.
    pub fn unlist(&mut self, extent: Extent) {
        match self.0.entry(extent.segment).or_default().entry(extent.offset_bytes) {
            Entry::Occupied(listed) if !listed.get().hides_row => _ = listed.remove(),
            other => _ = other.insert_entry(Change { listed: None, hides_row: true }),
        }
    }

    /// For a place at which the tables may have a row, whatever has been listed there since.
    pub fn strike(&mut self, extent: Extent) {
        self.0.entry(extent.segment).or_default().insert(extent.offset_bytes, Change { listed: None, hides_row: true });
    }

    /// The change at the place where the extent begins, if there is one.
    pub fn at(&self, extent: Extent) -> Option<Option<(u32, Key)>> {
        self.0.get(&extent.segment)?.get(&extent.offset_bytes).map(|change| change.listed.clone())
    }

    /// Takes over the changes that followed these.
    pub fn absorb(&mut self, later: Self) {
        for (segment, changes) in later.0 {
            match self.0.entry(segment) {
                Entry::Occupied(earlier) => earlier.into_mut().extend(changes),
                Entry::Vacant(unchanged) => _ = unchanged.insert(changes),
            }
        }
    }

    pub fn add_to(&self, changes: &mut Unsorted) {
        for (&segment, extents) in self.0.iter().sorted_unstable_by_key(|(segment, _)| *segment) {
            for (&offset_bytes, change) in extents.iter().sorted_unstable_by_key(|(offset_bytes, _)| *offset_bytes) {
                let row = change
                    .listed
                    .as_ref()
                    .map(|(len_bytes, key)| ExtentRow { len_bytes: *len_bytes, key: key.raw().into() });
                changes.encode(Table::Extents, &format::extent_key(segment, offset_bytes), row);
            }
        }
    }
}

/// One segment's live extents at one moment. It can be read off the loop.
pub struct SegmentView {
    segment: SegmentId,
    tables: Arc<dyn Tables>,
    frozen: Arc<ExtentChanges>,
    fresh: InSegment,
}

impl SegmentView {
    pub fn new(
        segment: SegmentId,
        tables: Arc<dyn Tables>,
        frozen: &Arc<ExtentChanges>,
        fresh: &ExtentChanges,
    ) -> Self {
        Self { segment, tables, frozen: frozen.clone(), fresh: fresh.0.get(&segment).cloned().unwrap_or_default() }
    }

    /// In order. It may wait for the disk.
    pub fn live_extents(&self) -> Result<Vec<Live>> {
        let bound = |offset_bytes| Table::Extents.key(&format::extent_key(self.segment, offset_bytes));
        let rows = self.tables.range(&bound(0), &bound(u32::MAX)).map(|row| {
            let (at, row) = row?;
            let ExtentRow { len_bytes, key } = format::decode(&row)?;
            Ok((format::number(&at[1..]) as u32, Some((len_bytes, Key::from_raw(key)))))
        });
        let mut extents = rows.collect::<Result<BTreeMap<_, _>>>()?;
        for changes in self.frozen.0.get(&self.segment).into_iter().chain([&self.fresh]) {
            extents.extend(changes.iter().map(|(&offset_bytes, change)| (offset_bytes, change.listed.clone())));
        }
        let live = |(offset_bytes, listed): (_, Option<_>)| {
            listed.map(|(len_bytes, key)| (Extent { segment: self.segment, offset_bytes, len_bytes }, key))
        };
        Ok(extents.into_iter().filter_map(live).collect())
    }
}
