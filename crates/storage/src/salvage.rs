//! Makes a store consistent again after its index has lost rows.
//!
//! In a [`LostSpan`], any row may be missing or out of date. Items there are kept all the same: most are current, and
//! a comparison with a peer then saves fetching their blobs. All that follows from the items is worked out afresh.
//! Each step can be repeated, so a crash only makes it start again. It ends when the node forgets the [`Loss`].

use crate::{
    Result,
    disk::{Disk, FileId, FileInfo, Job, LostSpan, Pair, SegmentId},
    format::{
        self, Shelf, Table,
        rows::{ExtentRow, SegmentRow},
    },
    index::{Index, View},
    model::{Extent, Record, Slot, padded},
};
use itertools::Itertools;
use oncekv_types::{Key, Span};
use std::{cmp::Reverse, collections::BTreeMap};

/// Where the index may be wrong.
#[derive(Default)]
pub struct Loss(Vec<LostSpan>);

impl Loss {
    pub(crate) fn load(view: &View) -> Result<Self> {
        view.range(Table::Lost, &[], None).map(|row| format::decode(&row?.0)).try_collect().map(Self)
    }

    pub(crate) fn forget(&mut self, index: &mut Index) {
        self.0.drain(..).for_each(|span| index.remove(Table::Lost, &span.key()[1..]));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it took what everything else is read by: the checkpoint, a log, the node's own state, or an earlier
    /// record of a loss. The store then opens like an old disk, with no entries, and no key can be trusted.
    pub fn is_total(&self) -> bool {
        [Table::Lost, Table::Checkpoint, Table::Logs, Table::Node].into_iter().any(|table| self.touches_table(table))
    }

    pub fn touches_items(&self, span: &Span) -> bool {
        self.is_total() || self.touches(&Table::Items.key(span.start.raw()), &Table::Items.key(span.end.raw()))
    }

    /// Whether blobs may be on the disk that the index no longer lists.
    pub(crate) fn hides_blobs(&self) -> bool {
        self.is_total() || self.touches_table(Table::Items) || self.touches_table(Table::Spares)
    }

    /// From `start` to before `end`.
    pub fn touches_shelf(&self, shelf: Shelf, start: &[u8], end: &[u8]) -> bool {
        self.touches(&Table::from(shelf).key(start), &Table::from(shelf).key(end))
    }

    pub(crate) fn touches_table(&self, table: Table) -> bool {
        self.touches(&[table as u8], &[table as u8 + 1])
    }

    pub fn touches_item(&self, key: &Key) -> bool {
        self.0.iter().any(|span| (&span.start..&span.end).contains(&&Table::Items.key(key.raw())))
    }

    fn touches(&self, start: &[u8], end: &[u8]) -> bool {
        self.0.iter().any(|span| *span.start < *end && *start < *span.end)
    }
}

/// One item's claim to an extent. Of those that overlap, the greatest is believed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    is_spared: bool,
    /// Blocks are given to a later blob only once the earlier is dead.
    since_batch: u64,
    extent: Extent,
    key: Key,
}

/// What the checkpoint would have said of the items.
#[derive(Default)]
pub struct Found {
    pub missing_values: u64,
    /// The latest that any of them names.
    pub last_batch: u64,
}

pub struct Rebuild<'a> {
    pub disk: &'a dyn Disk,
    pub index: &'a mut Index,
    pub loss: &'a Loss,
    /// It commits whenever its changes take this much memory.
    pub step_bytes: u64,
}

impl Rebuild<'_> {
    /// `held` are the extents of unapplied entries. Blocks.
    pub fn run(mut self, files: &[FileInfo], held: &[Extent]) -> Result<Found> {
        let sizes = BTreeMap::from_iter(files.iter().filter_map(|info| match info.file {
            FileId::Segment(id) => Some((id, info.len_bytes as u32)),
            FileId::Journal | FileId::Mark => None,
        }));
        self.clear(Table::Claims)?;
        if self.loss.touches_table(Table::Items) {
            self.note_unlisted()?;
            self.list_claims(&sizes)?;
            self.settle_claims(&sizes, held)?;
        }
        [Table::Claims, Table::Damaged, Table::Segments, Table::Extents]
            .into_iter()
            .try_for_each(|it| self.clear(it))?;
        self.commit()?;
        let found = self.derive(&sizes)?;
        self.commit().map(|()| found)
    }

    fn commit(&mut self) -> Result<()> {
        self.disk.run(Job::Commit(self.index.freeze().into_changes())).into_result()?;
        self.index.committed(self.disk.tables());
        Ok(())
    }

    fn commit_if_due(&mut self) -> Result<()> {
        if self.index.fresh_bytes() > self.step_bytes { self.commit() } else { Ok(()) }
    }

    fn clear(&mut self, table: Table) -> Result<()> {
        for row in self.index.view().clone().range(table, &[], None) {
            self.index.remove(table, &row?.0);
            self.commit_if_due()?;
        }
        Ok(())
    }

    /// The list of extents is about to be made afresh, and is all that knows whose the unlisted blobs were.
    fn note_unlisted(&mut self) -> Result<()> {
        let view = self.index.view().clone();
        for row in view.range(Table::Extents, &[], None) {
            let (at, row) = row?;
            let row: ExtentRow = format::decode(&row)?;
            let key = Key::from_raw(&row.key[..]);
            let is_here = |extent: &Extent| format::extent_key(extent.segment, extent.offset_bytes) == *at;
            let has_it = |record: Record| record.slots().flat_map(|slot| slot.place.extents()).any(is_here);
            if self.loss.touches_item(&key) && !view.item(&key)?.is_some_and(has_it) {
                self.index.insert(Table::Unlisted, &at, &row);
                self.commit_if_due()?;
            }
        }
        Ok(())
    }

    /// Has the index sort the items' extents by segment, in memory that doesn't grow with their number.
    fn list_claims(&mut self, sizes: &BTreeMap<SegmentId, u32>) -> Result<()> {
        for row in self.index.view().clone().items(&Span::all()) {
            let (key, record) = row?;
            let is_on_disk =
                |extent: &Extent| sizes.get(&extent.segment).is_some_and(|&size| extent.end_bytes() <= size);
            for slot in record.slots() {
                match slot.place.extents().iter().find(|extent| !is_on_disk(extent)) {
                    Some(&gone) if self.loss.touches_item(&key) => self.disown(&key, gone)?,
                    _ => slot.place.extents().iter().for_each(|extent| {
                        let at = [&format::extent_key(extent.segment, extent.offset_bytes)[..], key.raw()].concat();
                        self.index.insert(Table::Claims, &at, &(extent.len_bytes, slot.since_batch));
                    }),
                }
            }
            self.commit_if_due()?;
        }
        Ok(())
    }

    /// An item from the past may claim bytes that another blob has since been given.
    fn settle_claims(&mut self, sizes: &BTreeMap<SegmentId, u32>, held: &[Extent]) -> Result<()> {
        let view = self.index.view().clone();
        let mut held =
            held.iter().map(|extent| (extent.segment, (extent.offset_bytes, extent.end_bytes()))).into_group_map();
        for &segment in sizes.keys() {
            let (start, end) = (format::extent_key(segment, 0), format::extent_key(segment, u32::MAX));
            let claim = |(at, row): Pair| {
                let ((len_bytes, since_batch), (at, key)) = (format::decode(&row)?, at.split_at(start.len()));
                let (extent, key) =
                    (Extent { segment, offset_bytes: format::number(at) as u32, len_bytes }, Key::from_raw(key));
                Ok(Reverse(Claim { is_spared: !self.loss.touches_item(&key), since_batch, extent, key }))
            };
            let claims: Vec<_> =
                view.range(Table::Claims, &start, Some(&end)).map(|row| row.and_then(claim)).try_collect()?;
            let mut taken = BTreeMap::from_iter(held.remove(&segment).unwrap_or_default());
            for Reverse(Claim { extent, key, .. }) in claims.into_iter().sorted() {
                match taken.range(..extent.end_bytes()).next_back() {
                    Some((_, &end_bytes)) if end_bytes > extent.offset_bytes => self.disown(&key, extent)?,
                    _ => _ = taken.insert(extent.offset_bytes, extent.end_bytes()),
                }
                self.commit_if_due()?;
            }
        }
        Ok(())
    }

    /// The key's blob that lies in this extent will have to be fetched.
    fn disown(&mut self, key: &Key, extent: Extent) -> Result<()> {
        let Record { item, as_of, own, base } = self.index.view().item(key)?.expect("its claim was just listed");
        let keep = |slot: Slot| if slot.place.extents().contains(&extent) { Slot::default() } else { slot };
        let record = Record { item, as_of, own: keep(own), base: base.map(keep) };
        self.index.set_item(key, Some(record));
        Ok(())
    }

    fn derive(&mut self, sizes: &BTreeMap<SegmentId, u32>) -> Result<Found> {
        let (mut segments, mut found) = (BTreeMap::new(), Found::default());
        for row in self.index.view().clone().items(&Span::all()) {
            let (key, record) = row?;
            if record.needs_repair() {
                self.index.flip(Table::Damaged, key.raw(), true);
                found.missing_values += 1;
            }
            for slot in record.slots() {
                found.last_batch = found.last_batch.max(slot.since_batch);
                for &extent in slot.place.extents() {
                    self.index.list_extent(extent, &key);
                    let size = sizes.get(&extent.segment).copied().unwrap_or(0);
                    let (size, live) = segments.entry(extent.segment).or_insert((size, 0));
                    (*size, *live) = (padded(extent.end_bytes()).max(*size), *live + extent.len_bytes);
                }
            }
            self.commit_if_due()?;
        }
        for (id, (size, live)) in segments {
            self.index.insert(Table::Segments, &id.number.to_be_bytes(), &SegmentRow::new(id, size, live, 0));
        }
        Ok(found)
    }
}
