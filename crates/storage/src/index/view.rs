//! Reads the index as it was at one moment: the changes then in memory, over the tables of the checkpoint before.

use super::{
    gaps::Walked,
    layer::{Change, Layer, WeakLayer},
    note_rows_visited, receipts, recent,
};
use crate::{
    Result,
    disk::{Pair, Tables},
    format::{self, NodeTable, Table, rows},
    model::{Checkpoint, Extent, Record},
};
use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use minicbor::Decode;
use oncekv_types::{Key, ShortBytes, Span};
use std::{cmp::Ordering, iter::once, sync::Arc};

/// Keys with their tags, each with its new value, or `None` if it has been removed.
pub(super) type Rows = imbl::OrdMap<ShortBytes, Option<Bytes>>;

/// The index at one moment. A clone is a snapshot, and costs next to nothing.
///
/// Any lookup may wait for the disk, unless a job has just made the same one.
#[derive(Clone)]
pub struct View {
    /// Of all tables but the items' and the receipts'.
    pub(super) fresh: Rows,
    /// On their way into the tables.
    pub(super) frozen: Rows,
    pub(super) fresh_items: Layer,
    pub(super) frozen_items: Option<Layer>,
    pub(super) fresh_receipts: Layer<Bytes>,
    pub(super) frozen_receipts: Option<Layer<Bytes>>,
    /// See `Index::cached_items`.
    pub(super) cached_items: WeakLayer,
    pub(super) tables: Arc<dyn Tables>,
    /// `None` until the first has been made.
    pub(super) receipts: Option<Arc<receipts::Filter>>,
    /// How many checkpoints have reached the tables since the start.
    pub(super) commits: u64,
    pub(super) item_gaps: Walked,
    pub(super) owner_gaps: Walked,
}

/// Some keys' records, as the tables of a [`View`] have them.
pub struct LookedUp {
    pub(super) commits: u64,
    pub(crate) records: Vec<(Key, Change)>,
}

impl LookedUp {
    pub(crate) fn memory_bytes(&self) -> u64 {
        self.records.iter().map(|(key, record)| recent::memory_bytes(key, record)).sum()
    }
}

/// An item's record, as the tables or a layer have it.
enum Row {
    Encoded(Bytes),
    Decoded(Arc<Record>),
}

impl View {
    pub fn item(&self, key: &Key) -> Result<Option<Record>> {
        note_rows_visited(1);
        match self.layers().find_map(|layer| layer.get(key)).or_else(|| self.cached_items.upgrade()?.get(key)) {
            Some(change) => Ok(change.as_deref().cloned()),
            None => self.item_in_tables(key),
        }
    }

    /// For a key that has no change in memory.
    pub(super) fn item_in_tables(&self, key: &Key) -> Result<Option<Record>> {
        self.tables.get(&tagged(Table::Items, key.raw()))?.as_deref().map(rows::record).transpose()
    }

    /// The same, unless it would wait for the disk.
    pub(super) fn item_in_cached_tables(&self, key: &Key) -> Option<Result<Option<Record>>> {
        let row = self.tables.get_without_waiting(&tagged(Table::Items, key.raw()))?;
        Some(row.as_deref().map(rows::record).transpose())
    }

    /// For [`crate::Store::remember`]. The reads go side by side.
    pub fn look_up(&self, keys: Vec<Key>) -> Result<LookedUp> {
        let found = self.tables.get_all(&Vec::from_iter(keys.iter().map(|key| tagged(Table::Items, key.raw()))))?;
        let decode =
            |(key, row): (Key, Option<Bytes>)| Ok((key, row.as_deref().map(rows::record).transpose()?.map(Arc::new)));
        let records = keys.into_iter().zip(found).map(decode).collect::<Result<_>>()?;
        Ok(LookedUp { commits: self.commits, records })
    }

    /// See [`Tables::split_keys`].
    pub(crate) fn split_keys(&self, table: Table, start: &[u8], end: &[u8]) -> Vec<Bytes> {
        self.tables.split_keys(&table.key(start), &table.key(end)).iter().map(|key| key.slice(1..)).collect()
    }

    /// Newest first.
    pub(super) fn layers(&self) -> impl DoubleEndedIterator<Item = &Layer> {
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

    /// The names of the rows in that table. A name is no item's key.
    pub(crate) fn owner_rows(&self, span: Span) -> impl Iterator<Item = Result<Key>> {
        let get = |name: &Key| self.get(Table::Owners, name.raw(), |_| Ok(()));
        let range = |Span { start, end }| {
            self.range(Table::Owners, start.raw(), Some(end.raw())).map_ok(|(name, _)| (Key::from_raw(&name), ()))
        };
        self.owner_gaps.walk(span, get, range).map_ok(|(name, ())| name)
    }

    fn item_rows<'a>(&'a self, span: &Span) -> impl Iterator<Item = Result<(Key, Row)>> + use<'a> {
        let get = |key: &Key| Ok(self.item(key)?.map(|record| Row::Decoded(record.into())));
        self.item_gaps.walk(span.clone(), get, |part| self.all_item_rows(&part))
    }

    fn all_item_rows<'a>(&'a self, span: &Span) -> Box<dyn Iterator<Item = Result<(Key, Row)>> + 'a> {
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

    /// The first whose blob waits for repair and has a place on a device, and is not just absent.
    pub(crate) fn key_with_damaged_blocks(&self) -> Result<Option<Key>> {
        let all = Span::all();
        for row in self.range(Table::Damaged, all.start.raw(), Some(all.end.raw())) {
            let key = Key::from_raw(&row?.0);
            if self
                .item(&key)?
                .iter()
                .flat_map(Record::slots)
                .any(|slot| slot.damaged && !slot.place.extents().is_empty())
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    pub(crate) fn is_listed_for_repair(&self, key: &Key) -> Result<bool> {
        Ok(self.get(Table::Damaged, key.raw(), |_| Ok(()))?.is_some())
    }

    /// The length and the key that the tables list at the place where the extent begins.
    pub(crate) fn stored_extent(&self, extent: Extent) -> Result<Option<(u32, Key)>> {
        self.get(Table::Extents, &format::extent_key(extent.segment, extent.offset_bytes), |row| {
            format::decode(row).map(|rows::ExtentRow { len_bytes, key }| (len_bytes, Key::from_raw(key)))
        })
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

    pub fn may_have_receipts(&self) -> bool {
        self.receipts.as_ref().is_none_or(|filter| !filter.is_empty())
    }

    /// Whether any receipt's key may have the byte `0xff`, which no text has.
    pub fn may_have_binary_receipts(&self) -> bool {
        self.receipts.as_ref().is_none_or(|filter| filter.has_binary_keys())
    }

    /// A new store has the default.
    pub(crate) fn checkpoint(&self) -> Result<Checkpoint> {
        Ok(self.get(Table::Checkpoint, &[], rows::checkpoint)?.unwrap_or_default())
    }

    pub(crate) fn get<T>(&self, table: Table, key: &[u8], decode: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
        if matches!(table, Table::Receipts) && self.receipts.as_ref().is_some_and(|filter| filter.lacks(key)) {
            return Ok(None);
        }
        note_rows_visited(1);
        let tagged = tagged(table, key);
        let receipt = matches!(table, Table::Receipts).then(|| Key::from_raw(key));
        let receipt = receipt.and_then(|key| self.receipt_layers().find_map(|layer| layer.get(&key)));
        match receipt.as_ref().or_else(|| self.fresh.get(&tagged)).or_else(|| self.frozen.get(&tagged)) {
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
        // A receipt's key begins with an item's.
        let receipts = matches!(table, Table::Receipts)
            .then(|| Span { start: Key::from_raw(start), end: end.map_or(Key::END, Key::from_raw) });
        let start = table.key(start);
        let end = end.map_or_else(|| vec![table as u8 + 1].into(), |end| table.key(end));
        let merged = (start < end).then(|| {
            let bounds = ShortBytes::from(&start[..])..ShortBytes::from(&end[..]);
            let within = |changes: &'a Rows| changes.range(bounds.clone()).map(|(key, row)| (key.into(), row.clone()));
            let stored = self.tables.range(&start, &end).inspect(|_| note_rows_visited(1));
            overlay(within(&self.fresh), overlay(within(&self.frozen), stored))
        });
        let rows: Box<dyn Iterator<Item = _>> = Box::new(merged.into_iter().flatten().map_ok(|(mut key, value)| {
            bytes::Buf::advance(&mut key, 1);
            (key, value)
        }));
        let Some(span) = receipts else { return rows };
        self.receipt_layers().rfold(rows, |older, layer| {
            Box::new(overlay(
                layer.range(span.clone()).map(|(key, row)| (Bytes::copy_from_slice(key.raw()), row)),
                older,
            ))
        })
    }

    /// Newest first.
    fn receipt_layers(&self) -> impl DoubleEndedIterator<Item = &Layer<Bytes>> {
        once(&self.fresh_receipts).chain(&self.frozen_receipts)
    }
}

pub(super) fn tagged(table: Table, key: &[u8]) -> ShortBytes {
    ShortBytes::concat(&[table as u8], key)
}

/// Both are in key order. A change of `None` removes its key.
fn overlay<K: Ord, V>(
    changes: impl Iterator<Item = (K, Option<V>)>,
    older: impl Iterator<Item = Result<(K, V)>>,
) -> impl Iterator<Item = Result<(K, V)>> {
    let order = |old: &Result<(K, V)>, new: &(K, _)| old.as_ref().map_or(Ordering::Less, |old| old.0.cmp(&new.0));
    older.merge_join_by(changes.inspect(|_| note_rows_visited(1)), order).filter_map(|pair| match pair {
        EitherOrBoth::Left(old) => Some(old),
        EitherOrBoth::Right((key, new)) | EitherOrBoth::Both(_, (key, new)) => new.map(|value| Ok((key, value))),
    })
}
