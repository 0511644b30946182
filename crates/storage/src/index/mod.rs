//! The ordered index: changes in memory, over the tables of the last checkpoint.
//!
//! It has no recovery log of its own. What a crash takes from memory, the journal replays.

mod extents;
mod layer;
mod receipts;

use crate::{
    Result,
    disk::{Changes, Pair, SegmentId, Tables},
    format::{self, NodeTable, Table, rows},
    jobs::Jobs,
    model::{Checkpoint, Extent, Record},
};
use bytes::{Bytes, BytesMut};
use extents::ExtentChanges;
pub use extents::{Live, SegmentView};
use itertools::{EitherOrBoth, Itertools};
pub use layer::Change;
use layer::{Layer, WeakLayer};
use minicbor::{Decode, Encode};
use oncekv_types::{
    Key, ShortBytes, Span,
    format::{encode, encode_onto},
};
use std::{cmp::Ordering, iter::once, sync::Arc};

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
    /// Of all tables but the items'.
    fresh: Changes,
    /// On their way into the tables.
    frozen: Changes,
    fresh_items: Layer,
    frozen_items: Option<Layer>,
    /// See `Index::cached_items`.
    cached_items: WeakLayer,
    tables: Arc<dyn Tables>,
    /// `None` until the first has been made.
    receipts: Option<Arc<receipts::Filter>>,
}

/// An item's record, as the tables or a layer have it.
enum Row {
    Encoded(Bytes),
    Decoded(Arc<Record>),
}

impl View {
    pub fn item(&self, key: &Key) -> Result<Option<Record>> {
        match self.layers().find_map(|layer| layer.get(key)).or_else(|| self.cached_items.upgrade()?.get(key)) {
            Some(change) => Ok(change.as_deref().cloned()),
            None => self.item_in_tables(key),
        }
    }

    /// For a key that has no change in memory.
    pub(crate) fn item_in_tables(&self, key: &Key) -> Result<Option<Record>> {
        self.tables.get(&tagged(Table::Items, key.raw()))?.as_deref().map(rows::record).transpose()
    }

    /// The same, unless it would wait for the disk.
    pub(crate) fn item_in_cached_tables(&self, key: &Key) -> Option<Result<Option<Record>>> {
        let row = self.tables.get_without_waiting(&tagged(Table::Items, key.raw()))?;
        Some(row.as_deref().map(rows::record).transpose())
    }

    /// Newest first.
    fn layers(&self) -> impl DoubleEndedIterator<Item = &Layer> {
        once(&self.fresh_items).chain(&self.frozen_items)
    }

    pub fn items<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
        self.item_rows(span).map(|row| match row? {
            (key, Row::Encoded(row)) => Ok((key, rows::record(&row)?)),
            (key, Row::Decoded(record)) => Ok((key, Record::clone(&record))),
        })
    }

    /// As [`View::items`], without decoding their records.
    pub fn keys<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<Key>> + use<'a> {
        self.item_rows(span).map_ok(|(key, _)| key)
    }

    fn item_rows<'a>(&'a self, span: &Span) -> Box<dyn Iterator<Item = Result<(Key, Row)>> + 'a> {
        let stored = self.range(Table::Items, span.start.raw(), Some(span.end.raw()));
        let stored = Box::new(stored.map_ok(|(key, row)| (Key::from_raw(&key), Row::Encoded(row))));
        self.layers().rfold(stored, |older, layer| {
            Box::new(overlay(layer.range(span.clone()).map(|(key, change)| (key, change.map(Row::Decoded))), older))
        })
    }

    /// The first keys in the span that have a blob waiting for repair.
    pub fn needing_repair(&self, span: &Span, limit: usize) -> Result<Vec<Key>> {
        let found = self.range(Table::Damaged, span.start.raw(), Some(span.end.raw()));
        found.take(limit).map(|row| Ok(Key::from_raw(&row?.0))).collect()
    }

    pub fn row<T: for<'b> Decode<'b, ()>>(&self, table: NodeTable, key: &[u8]) -> Result<Option<T>> {
        self.get(table.into(), key, |row| format::decode(row))
    }

    /// From `start` to before `end`.
    pub fn rows<'a, T: for<'b> Decode<'b, ()>>(
        &'a self,
        table: NodeTable,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, T)>> + use<'a, T> {
        let found = self.range(table.into(), start, Some(end));
        found.map(|row| row.and_then(|(key, row)| Ok((key, format::decode(&row)?))))
    }

    /// A new store has the default.
    pub(crate) fn checkpoint(&self) -> Result<Checkpoint> {
        Ok(self.get(Table::Checkpoint, &[], rows::checkpoint)?.unwrap_or_default())
    }

    pub(crate) fn get<T>(&self, table: Table, key: &[u8], decode: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
        if matches!(table, Table::Receipts) && self.receipts.as_ref().is_some_and(|filter| filter.lacks(key)) {
            return Ok(None);
        }
        let tagged = tagged(table, key);
        match self.fresh.get(&tagged).or_else(|| self.frozen.get(&tagged)) {
            Some(change) => change.as_deref().map(decode).transpose(),
            None => self.tables.get(&tagged)?.as_deref().map(decode).transpose(),
        }
    }

    /// From `start` to before `end`, or to the table's end. Keys come without their tag. Items come only
    /// as the tables have them.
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
            let within =
                |changes: &'a Changes| changes.range(bounds.clone()).map(|(key, row)| (key.into(), row.clone()));
            overlay(within(&self.fresh), overlay(within(&self.frozen), self.tables.range(&start, &end)))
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

/// Both are in key order. A change of `None` removes its key.
fn overlay<K: Ord, V>(
    changes: impl Iterator<Item = (K, Option<V>)>,
    older: impl Iterator<Item = Result<(K, V)>>,
) -> impl Iterator<Item = Result<(K, V)>> {
    let order = |old: &Result<(K, V)>, new: &(K, _)| old.as_ref().map_or(Ordering::Less, |old| old.0.cmp(&new.0));
    older.merge_join_by(changes, order).filter_map(|pair| match pair {
        EitherOrBoth::Left(old) => Some(old),
        EitherOrBoth::Right((key, new)) | EitherOrBoth::Both(_, (key, new)) => new.map(|value| Ok((key, value))),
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
    /// How many changes had been made since the start, other than to items.
    pub changes: u64,
}

/// The changes that a checkpoint commits.
pub struct Frozen {
    rows: Changes,
    items: Option<Layer>,
    extents: Arc<ExtentChanges>,
    /// It is only here to be freed off the loop.
    outdated: Option<Layer>,
}

impl Frozen {
    /// It takes a while.
    pub fn into_changes(mut self) -> Changes {
        drop(self.outdated);
        if let Some(layer) = &self.items {
            layer.for_each(|key, record| {
                let row = record.map(|record| encode(&rows::RecordRow::from(record)));
                self.rows.insert(tagged(Table::Items, key.raw()), row);
            });
        }
        self.extents.add_to(&mut self.rows);
        self.rows
    }

    /// Of all but the extents.
    pub fn rows(&self) -> usize {
        self.rows.len() + self.items.as_ref().map_or(0, Layer::keys)
    }
}

pub struct Index {
    view: View,
    /// The items of the last commit, until the next begins, if the same keys are being written again and again. They are
    /// found here far sooner than in the tables.
    cached_items: Option<Layer>,
    filters: receipts::Filters,
    fresh_extents: ExtentChanges,
    frozen_extents: Arc<ExtentChanges>,
    buffer: BytesMut,
    /// The last row. Encoding into a vector is quicker.
    encoded: Vec<u8>,
    fresh_bytes: u64,
    frozen_bytes: u64,
    committed_bytes_total: u64,
    freezes: u64,
    changes: u64,
}

impl Index {
    pub fn new(tables: Arc<dyn Tables>) -> Self {
        let (fresh, frozen, fresh_items, frozen_items, cached_items) = Default::default();
        Self {
            view: View { fresh, frozen, fresh_items, frozen_items, cached_items, tables, receipts: None },
            filters: Default::default(),
            cached_items: None,
            fresh_extents: ExtentChanges::default(),
            frozen_extents: Arc::default(),
            buffer: BytesMut::new(),
            encoded: Vec::new(),
            fresh_bytes: 0,
            frozen_bytes: 0,
            committed_bytes_total: 0,
            freezes: 0,
            changes: 0,
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The key's record, if that needs no look in the tables.
    pub fn in_memory(&self, key: &Key) -> Option<Change> {
        self.view.layers().chain(&self.cached_items).find_map(|layer| layer.get(key))
    }

    pub fn has_in_memory(&self, key: &Key) -> bool {
        self.view.layers().chain(&self.cached_items).any(|layer| layer.has(key))
    }

    /// Whether the key's item can be looked up without waiting for the disk.
    pub fn is_cached(&self, key: &Key) -> bool {
        self.has_in_memory(key) || self.view.tables.get_without_waiting(&tagged(Table::Items, key.raw())).is_some()
    }

    /// Gives up the memory that only saves lookups. Dropping it takes a while.
    pub fn take_cached(&mut self) -> Option<Layer> {
        self.view.cached_items = WeakLayer::default();
        self.cached_items.take()
    }

    /// The memory taken by changes that no checkpoint has picked up yet.
    pub fn fresh_bytes(&self) -> u64 {
        self.fresh_bytes
    }

    /// What all changes since the start took in memory.
    pub fn changed_bytes_total(&self) -> u64 {
        self.committed_bytes_total + self.footprint().bytes
    }

    /// That of a snapshot taken now.
    pub fn footprint(&self) -> Footprint {
        Footprint { generation: self.freezes, bytes: self.fresh_bytes + self.frozen_bytes, changes: self.changes }
    }

    /// `None` deletes it.
    pub fn set_item(&mut self, key: &Key, record: Option<Record>) {
        let patches = record.as_ref().and_then(|record| record.item.tail.as_ref()).map(|tail| &tail.patches);
        let (all_bytes, own_bytes) = patches.map_or((0, 0), |patches| (patches.size_bytes(), patches.own_bytes()));
        let record_bytes = key.raw().len() + record.as_ref().map_or(0, Record::memory_bytes);
        let is_first = self.view.fresh_items.insert(key, record.map(Arc::new));
        self.fresh_bytes +=
            CHANGE_OVERHEAD_BYTES + (record_bytes + if is_first { all_bytes } else { own_bytes }) as u64;
    }

    /// For any table but the items'.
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
        match (key.strip_prefix(&[Table::Receipts as u8]), &row) {
            (Some(key), Some(_)) => self.filters.on_insert(&self.view, key),
            (Some(_), None) => self.filters.on_remove(),
            (None, _) => {}
        }
        self.changes += 1;
        self.fresh_bytes += CHANGE_OVERHEAD_BYTES + (key.len() + row.as_ref().map_or(0, Bytes::len)) as u64;
        self.view.fresh.insert(key, row);
    }

    /// Everything that the tables lack, for a commit. The changes of a commit that failed take in the later ones, so
    /// that reads cost no more however often that happens.
    pub fn freeze(&mut self) -> Frozen {
        let fresh = std::mem::take(&mut self.view.fresh);
        match self.view.frozen.is_empty() {
            true => self.view.frozen = fresh,
            false => self.view.frozen.extend(fresh),
        }
        match &mut self.view.frozen_items {
            Some(failed) => failed.absorb(&self.view.fresh_items),
            none => *none = Some(self.view.fresh_items.clone()),
        }
        self.view.fresh_items = self.view.fresh_items.successor();
        self.frozen_bytes += std::mem::take(&mut self.fresh_bytes);
        self.freezes += 1;
        Arc::make_mut(&mut self.frozen_extents).absorb(std::mem::take(&mut self.fresh_extents));
        let (rows, items) = (self.view.frozen.clone(), self.view.frozen_items.clone());
        Frozen { rows, items, extents: self.frozen_extents.clone(), outdated: self.take_cached() }
    }

    /// Returns the changes that were committed, as dropping many takes a while.
    pub fn committed(&mut self, tables: Arc<dyn Tables>) -> Frozen {
        self.committed_bytes_total += std::mem::take(&mut self.frozen_bytes);
        self.refresh(tables);
        let (rows, items) = (std::mem::take(&mut self.view.frozen), std::mem::take(&mut self.view.frozen_items));
        self.cached_items = items.as_ref().filter(|layer| layer.has_many_repeats()).cloned();
        self.view.cached_items = self.cached_items.as_ref().map(Layer::downgrade).unwrap_or_default();
        Frozen { rows, items, extents: std::mem::take(&mut self.frozen_extents), outdated: None }
    }

    /// Begins a new filter of the receipts, if one is due.
    pub fn renew_filter(&mut self, jobs: &mut Jobs) {
        self.filters.tick(&self.view, jobs);
    }

    pub fn on_filter(&mut self) {
        self.filters.on_job(&mut self.view);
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
    fn any_number_of_failed_commits_leaves_the_keys_readable_and_snapshots_as_they_were() {
        let (mut index, [a, b]) = (Index::new(Arc::new(Empty)), [b"a", b"b"].map(|name| Key::from_raw(name)));
        let keys = |view: &View| view.keys(&Span::all()).map(Result::unwrap).collect_vec();
        index.set_item(&a, Some(layer::tests::record(1)));
        index.freeze();
        let snapshot = index.view().clone();
        index.set_item(&a, None);
        index.set_item(&b, Some(layer::tests::record(2)));
        (0..5000).for_each(|_| drop(index.freeze()));
        assert_eq!(index.view().layers().count(), 2);
        assert_eq!((keys(&snapshot), keys(index.view())), (vec![a], vec![b]));
        assert_eq!(index.freeze().into_changes().values().map(Option::is_some).collect_vec(), [false, true]);
    }

    #[test]
    fn committed_items_stay_in_memory_only_while_their_keys_are_written_again() {
        let mut index = Index::new(Arc::new(Empty));
        let (a, b) = (Key::from_raw(b"a"), Key::from_raw(b"b"));
        let mut commit = |keys: &[&Key]| {
            keys.iter().for_each(|key| index.set_item(key, None));
            index.freeze();
            index.committed(Arc::new(Empty));
            [&a, &b].map(|key| index.has_in_memory(key))
        };
        assert_eq!(commit(&[&a, &b]), [false, false]);
        assert_eq!(commit(&[&a, &a]), [true, false]);
        assert_eq!(commit(&[&b]), [false, false]);
    }

    #[test]
    fn a_snapshot_keeps_its_rows_through_later_changes_and_checkpoints() {
        let mut index = Index::new(Arc::new(Empty));
        let rows = |view: &View| view.rows::<u8>(NodeTable::State, b"", b"z").map(|row| row.unwrap().1).collect_vec();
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
