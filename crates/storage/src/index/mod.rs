//! The ordered index: changes in memory, over the tables of the last checkpoint.
//!
//! It has no recovery log of its own. What a crash takes from memory, the journal replays.

mod extents;

use crate::{
    Result,
    disk::{Changes, Pair, SegmentId, Tables},
    format::{self, Shelf, Table, rows},
    model::{Checkpoint, Extent, Record},
};
use bytes::{Bytes, BytesMut};
use extents::ExtentChanges;
pub use extents::{Live, SegmentView};
use itertools::{EitherOrBoth, Itertools};
use minicbor::{Decode, Encode};
use oncekv_types::{Key, ShortBytes, Span, format::encode_onto};
use std::{cmp::Ordering, sync::Arc};

/// What one change takes in memory, beyond its bytes.
const CHANGE_OVERHEAD_BYTES: u64 = 120;
const EXTENT_OVERHEAD_BYTES: u64 = 64;
/// Values are cut from buffers of this size, so that a change allocates nothing of its own.
const BUFFER_BYTES: usize = 16 << 10;

/// The index at one moment. A clone is a snapshot, and costs next to nothing.
///
/// Any lookup may wait for the disk, unless a job has just made the same one.
#[derive(Clone)]
pub struct View {
    fresh: Changes,
    /// On their way into the tables.
    frozen: Changes,
    tables: Arc<dyn Tables>,
}

impl View {
    pub fn item(&self, key: &Key) -> Result<Option<Record>> {
        self.get(Table::Items, key.raw(), rows::record)
    }

    /// Whether the key's item can be looked up without waiting for the disk.
    pub fn is_cached(&self, key: &Key) -> bool {
        let tagged = tagged(Table::Items, key.raw());
        self.in_memory(&tagged).is_some() || self.tables.get_without_waiting(&tagged).is_some()
    }

    pub fn items<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
        let found = self.range(Table::Items, span.start.raw(), Some(span.end.raw()));
        found.map(|row| row.and_then(|(key, row)| Ok((Key::from_raw(&key), rows::record(&row)?))))
    }

    /// As [`View::items`], without decoding their records.
    pub fn keys<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<Key>> + use<'a> {
        self.range(Table::Items, span.start.raw(), Some(span.end.raw())).map_ok(|(key, _)| Key::from_raw(&key))
    }

    /// The first keys in the span that have a blob waiting for repair.
    pub fn needing_repair(&self, span: &Span, limit: usize) -> Result<Vec<Key>> {
        let found = self.range(Table::Damaged, span.start.raw(), Some(span.end.raw()));
        found.take(limit).map(|row| Ok(Key::from_raw(&row?.0))).collect()
    }

    pub fn shelved<T: for<'b> Decode<'b, ()>>(&self, shelf: Shelf, key: &[u8]) -> Result<Option<T>> {
        self.get(shelf.into(), key, |row| format::decode(row))
    }

    /// From `start` to before `end`.
    pub fn shelf<'a, T: for<'b> Decode<'b, ()>>(
        &'a self,
        shelf: Shelf,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, T)>> + use<'a, T> {
        let found = self.range(shelf.into(), start, Some(end));
        found.map(|row| row.and_then(|(key, row)| Ok((key, format::decode(&row)?))))
    }

    /// A new store has the default.
    pub(crate) fn checkpoint(&self) -> Result<Checkpoint> {
        Ok(self.get(Table::Checkpoint, &[], rows::checkpoint)?.unwrap_or_default())
    }

    pub(crate) fn get<T>(&self, table: Table, key: &[u8], decode: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
        let tagged = tagged(table, key);
        match self.in_memory(&tagged) {
            Some(change) => change.as_deref().map(decode).transpose(),
            None => self.tables.get(&tagged)?.as_deref().map(decode).transpose(),
        }
    }

    fn in_memory(&self, tagged: &ShortBytes) -> Option<&Option<Bytes>> {
        self.fresh.get(tagged).or_else(|| self.frozen.get(tagged))
    }

    /// From `start` to before `end`, or to the table's end. Keys come without their tag.
    pub(crate) fn range<'a>(
        &'a self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<Pair>> + use<'a> {
        let start = table.key(start);
        let end = end.map_or_else(|| vec![table as u8 + 1].into(), |end| table.key(end));
        let merged = (start < end).then(|| {
            let bounds = ShortBytes::from(&start[..])..ShortBytes::from(&end[..]);
            let older = overlay(&self.frozen, bounds.clone(), self.tables.range(&start, &end));
            overlay(&self.fresh, bounds, older)
        });
        merged.into_iter().flatten().map_ok(|(mut key, value)| {
            bytes::Buf::advance(&mut key, 1);
            (key, value)
        })
    }
}

fn tagged(table: Table, key: &[u8]) -> ShortBytes {
    ShortBytes::concat(&[table as u8], key)
}

fn overlay<'a>(
    changes: &'a Changes,
    bounds: std::ops::Range<ShortBytes>,
    older: impl Iterator<Item = Result<Pair>> + 'a,
) -> impl Iterator<Item = Result<Pair>> + 'a {
    older
        .merge_join_by(changes.range(bounds), |old, new| {
            old.as_ref().map_or(Ordering::Less, |old| old.0[..].cmp(new.0))
        })
        .filter_map(|pair| match pair {
            EitherOrBoth::Left(old) => Some(old),
            EitherOrBoth::Right((key, new)) | EitherOrBoth::Both(_, (key, new)) => {
                new.clone().map(|value| Ok((key.into(), value)))
            }
        })
}

/// Tables with no rows.
pub struct Empty;

impl Tables for Empty {
    fn get(&self, _: &[u8]) -> Result<Option<Bytes>> {
        Ok(None)
    }

    fn range(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Pair>> + '_> {
        Box::new(std::iter::empty())
    }
}

/// The memory that a snapshot keeps from being freed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    /// Snapshots with the same number share most of their bytes.
    pub generation: u64,
    pub bytes: u64,
    /// How many changes had been made since the start.
    pub changes: u64,
}

/// The changes that a checkpoint commits.
pub struct Frozen {
    rows: Changes,
    extents: Vec<Arc<ExtentChanges>>,
}

impl Frozen {
    /// It takes a while.
    pub fn into_changes(mut self) -> Changes {
        self.extents.iter().for_each(|extents| extents.add_to(&mut self.rows));
        self.rows
    }

    /// Of all but the extents.
    pub fn rows(&self) -> usize {
        self.rows.len()
    }
}

pub struct Index {
    view: View,
    fresh_extents: ExtentChanges,
    /// There are several after a commit has failed.
    frozen_extents: Vec<Arc<ExtentChanges>>,
    buffer: BytesMut,
    /// The last row. Encoding into a vector is quicker.
    encoded: Vec<u8>,
    fresh_bytes: u64,
    frozen_bytes: u64,
    freezes: u64,
    changes: u64,
}

impl Index {
    pub fn new(tables: Arc<dyn Tables>) -> Self {
        let view = View { fresh: Changes::new(), frozen: Changes::new(), tables };
        Self {
            view,
            fresh_extents: ExtentChanges::default(),
            frozen_extents: Vec::new(),
            buffer: BytesMut::new(),
            encoded: Vec::new(),
            fresh_bytes: 0,
            frozen_bytes: 0,
            freezes: 0,
            changes: 0,
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The index as the last checkpoint to begin has it. That changes only with the generation.
    pub fn settled(&self) -> View {
        View { fresh: Changes::new(), frozen: self.view.frozen.clone(), tables: self.view.tables.clone() }
    }

    /// The key's record, if that has changed since then.
    pub fn fresh_item(&self, key: &Key) -> Option<Result<Option<Record>>> {
        self.view.fresh.get(&tagged(Table::Items, key.raw())).map(|row| row.as_deref().map(rows::record).transpose())
    }

    /// The key's record in [`Index::settled`], unless looking it up would wait for the disk.
    pub fn settled_item_at_hand(&self, key: &Key) -> Option<Result<Option<Record>>> {
        let tagged = tagged(Table::Items, key.raw());
        let row = self.view.frozen.get(&tagged).cloned().or_else(|| self.view.tables.get_without_waiting(&tagged))?;
        Some(row.as_deref().map(rows::record).transpose())
    }

    /// The memory taken by changes that no checkpoint has picked up yet.
    pub fn fresh_bytes(&self) -> u64 {
        self.fresh_bytes
    }

    /// That of a snapshot taken now.
    pub fn footprint(&self) -> Footprint {
        Footprint { generation: self.freezes, bytes: self.fresh_bytes + self.frozen_bytes, changes: self.changes }
    }

    pub fn insert(&mut self, table: Table, key: &[u8], row: &impl Encode<()>) {
        self.encoded.clear();
        encode_onto(row, &mut self.encoded);
        if self.buffer.capacity() < self.encoded.len() {
            self.buffer = BytesMut::with_capacity(BUFFER_BYTES.max(self.encoded.len()));
        }
        self.buffer.extend_from_slice(&self.encoded);
        let row = self.buffer.split().freeze();
        self.change(tagged(table, key), Some(row));
    }

    /// For a row that is encoded already.
    pub fn insert_bytes(&mut self, table: Table, key: &[u8], row: Bytes) {
        let key = tagged(table, key);
        self.change(key, Some(row));
    }

    pub fn remove(&mut self, table: Table, key: &[u8]) {
        let key = tagged(table, key);
        self.change(key, None);
    }

    pub fn list_extent(&mut self, extent: Extent, key: &Key) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES + key.raw().len() as u64;
        self.fresh_extents.list(extent, key);
    }

    pub fn unlist_extent(&mut self, extent: Extent) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES;
        self.fresh_extents.unlist(extent);
    }

    /// A [`View`] doesn't have these.
    pub fn segment(&self, id: SegmentId) -> SegmentView {
        SegmentView::new(id, self.view.tables.clone(), &self.frozen_extents, &self.fresh_extents)
    }

    /// Adds a key that is absent, or removes one that is present, in a table without values.
    pub fn flip(&mut self, table: Table, key: &[u8], present: bool) {
        let key = tagged(table, key);
        if self.view.fresh.remove(&key).is_none() {
            self.change(key, present.then(Bytes::new));
        }
    }

    fn change(&mut self, key: ShortBytes, row: Option<Bytes>) {
        self.changes += 1;
        self.fresh_bytes += CHANGE_OVERHEAD_BYTES + (key.len() + row.as_ref().map_or(0, Bytes::len)) as u64;
        self.view.fresh.insert(key, row);
    }

    /// Everything that the tables lack, for a commit. It includes the changes of a commit that failed.
    pub fn freeze(&mut self) -> Frozen {
        let fresh = std::mem::take(&mut self.view.fresh);
        match self.view.frozen.is_empty() {
            true => self.view.frozen = fresh,
            false => self.view.frozen.extend(fresh),
        }
        self.frozen_bytes += std::mem::take(&mut self.fresh_bytes);
        self.freezes += 1;
        self.frozen_extents.push(Arc::new(std::mem::take(&mut self.fresh_extents)));
        Frozen { rows: self.view.frozen.clone(), extents: self.frozen_extents.clone() }
    }

    /// Returns the changes that were committed, as dropping many takes a while.
    pub fn committed(&mut self, tables: Arc<dyn Tables>) -> Frozen {
        self.frozen_bytes = 0;
        self.refresh(tables);
        Frozen { rows: std::mem::take(&mut self.view.frozen), extents: std::mem::take(&mut self.frozen_extents) }
    }

    /// Lets go of files that merges have replaced.
    pub fn refresh(&mut self, tables: Arc<dyn Tables>) {
        self.view.tables = tables;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_flipped_back_is_as_the_last_checkpoint_had_it() {
        let mut index = Index::new(Arc::new(Empty));
        let mut after = |flips: &[bool]| {
            flips.iter().for_each(|&present| index.flip(Table::Damaged, b"key", present));
            let present = index.view().get(Table::Damaged, b"key", |_| Ok(())).unwrap().is_some();
            (present, index.freeze().rows())
        };
        assert_eq!(after(&[true, false]), (false, 0));
        assert_eq!(after(&[true]), (true, 1));
        assert_eq!(after(&[false, true]), (true, 1));
        assert_eq!(after(&[false]), (false, 1));
    }

    #[test]
    fn a_segment_shows_its_extents_through_failed_commits_and_a_short_life_leaves_no_row() {
        let id = SegmentId { number: 1, kind: crate::disk::SegmentKind::Log };
        let (mut index, [a, b, c]) = (Index::new(Arc::new(Empty)), [0, 1, 2].map(|at| Extent::between(id, at, at + 1)));
        let live = |index: &Index| index.segment(id).live_extents().unwrap().into_iter().map(|it| it.0).collect_vec();
        [b, a].into_iter().for_each(|extent| index.list_extent(extent, &Key::END));
        index.freeze();
        index.list_extent(c, &Key::END);
        assert_eq!(live(&index), [a, b, c]);
        [a, c].into_iter().for_each(|extent| index.unlist_extent(extent));
        let changes = index.freeze().into_changes();
        assert_eq!((live(&index), changes.values().map(Option::is_some).collect_vec()), (vec![b], vec![false, true]));
    }

    #[test]
    fn a_snapshot_keeps_its_rows_through_later_changes_and_checkpoints() {
        let mut index = Index::new(Arc::new(Empty));
        let rows = |view: &View| view.shelf::<u8>(Shelf::Node, b"", b"z").map(|row| row.unwrap().1).collect_vec();
        index.insert(Table::Node, b"a", &1u8);
        index.freeze();
        index.insert(Table::Node, b"b", &2u8);
        let snapshot = index.view().clone();
        index.remove(Table::Node, b"a");
        index.insert(Table::Node, b"b", &3u8);
        index.freeze();
        assert_eq!((rows(&snapshot), rows(index.view())), (vec![1, 2], vec![3]));
    }
}
