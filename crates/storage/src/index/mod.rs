//! The ordered index: changes in memory, over the tables of the last checkpoint.
//!
//! It has no recovery log of its own. What a crash takes from memory, the journal replays.

mod changed;
mod effort;
mod extents;
mod gaps;
mod layer;
mod receipts;
mod recent;
mod view;

use crate::{
    Result,
    changes::Unsorted,
    disk::{Changes, Pair, SegmentId, Tables},
    format::{Table, rows},
    jobs::Jobs,
    model::{Extent, Record},
};
use bytes::{Bytes, BytesMut};
pub use effort::{note_rows_visited, rows_visited};
use extents::ExtentChanges;
pub use extents::{Live, SegmentView};
use itertools::Itertools;
pub use layer::Change;
use layer::{Layer, WeakLayer};
use minicbor::Encode;
use oncekv_types::{Key, Span, format::encode_onto};
use std::sync::Arc;
pub use view::{LookedUp, View};
use view::{Rows, tagged};

/// What one change takes in memory, beyond its bytes.
const CHANGE_OVERHEAD_BYTES: u64 = 120;
const EXTENT_OVERHEAD_BYTES: u64 = 64;
/// Values are cut from buffers of this size, so that a change allocates nothing of its own.
const BUFFER_BYTES: usize = 16 << 10;

/// Segments by their numbers, each with its new row, or `None` if it has been removed. One may come again.
pub type SegmentRows = Arc<[(u32, Option<rows::SegmentRow>)]>;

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

/// What the tables had for a key, and in which [generation](Footprint::generation). `None` if memory had a change to it.
pub struct Glimpse(Option<(u64, Option<Record>)>);

/// The changes that a checkpoint commits.
pub struct Frozen {
    rows: Rows,
    segments: Vec<SegmentRows>,
    items: Option<Layer>,
    receipts: Option<Layer<Bytes>>,
    extents: Arc<ExtentChanges>,
    /// It is only here to be freed off the loop.
    outdated: Option<Layer>,
}

impl Frozen {
    /// It takes a while.
    pub fn into_changes(self) -> Changes {
        drop(self.outdated);
        let mut changes = Unsorted::default();
        self.rows.iter().for_each(|(key, row)| changes.push(key, row.as_deref()));
        if let Some(layer) = &self.items {
            layer.for_each(|key, record| changes.encode(Table::Items, key.raw(), record.map(rows::RecordRow::from)));
        }
        if let Some(layer) = &self.receipts {
            layer.for_each(|key, row| changes.push(&tagged(Table::Receipts, key.raw()), row));
        }
        for (number, row) in self.segments.iter().flat_map(|rows| &**rows).sorted_by_key(|(number, _)| *number) {
            changes.encode(Table::Segments, &number.to_be_bytes(), row.as_ref());
        }
        self.extents.add_to(&mut changes);
        changes.sort()
    }

    /// Of all but the extents and the segments.
    pub fn rows(&self) -> usize {
        self.rows.len() + self.items.as_ref().map_or(0, Layer::keys) + self.receipts.as_ref().map_or(0, Layer::keys)
    }
}

pub struct Index {
    view: View,
    /// The items of the last commit, until the next begins, if the same keys are being written again and again. They are
    /// found here far sooner than in the tables.
    cached_items: Option<Layer>,
    recent: recent::Recent,
    filters: receipts::Filters,
    /// Only a start reads them, and so a [`View`] doesn't have them.
    frozen_segments: Vec<SegmentRows>,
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
    /// Those in the list of missing blobs, which is searched for each heartbeat.
    intact: std::cell::RefCell<gaps::Gaps>,
}

impl Index {
    pub fn new(tables: Arc<dyn Tables>) -> Self {
        let (fresh, frozen, fresh_items, frozen_items, cached_items, fresh_receipts, frozen_receipts) =
            Default::default();
        Self {
            view: View {
                fresh,
                frozen,
                fresh_items,
                frozen_items,
                fresh_receipts,
                frozen_receipts,
                cached_items,
                tables,
                receipts: None,
                commits: 0,
                item_gaps: Default::default(),
                owner_gaps: Default::default(),
            },
            recent: Default::default(),
            frozen_segments: Vec::new(),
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
            intact: Default::default(),
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The key's record, if that needs no look in the tables.
    pub fn in_memory(&self, key: &Key) -> Option<Change> {
        let changed = || self.view.layers().chain(&self.cached_items).find_map(|layer| layer.get(key));
        self.recent.get(key).cloned().or_else(changed)
    }

    pub fn has_in_memory(&self, key: &Key) -> bool {
        self.recent.get(key).is_some() || self.view.layers().chain(&self.cached_items).any(|layer| layer.has(key))
    }

    /// As [`View::item`].
    pub fn item(&self, key: &Key) -> Result<Change> {
        self.in_memory(key).map_or_else(|| Ok(self.view.item_in_tables(key)?.map(Arc::new)), Ok)
    }

    /// The same, unless it would wait for the disk. The record stays in memory for a while.
    pub fn peek(&mut self, key: &Key) -> Option<Result<Change>> {
        if let Some(record) = self.in_memory(key) {
            return Some(Ok(record));
        }
        let found = self.view.item_in_cached_tables(key)?.map(|record| record.map(Arc::new));
        Some(found.inspect(|record| self.recent.extend([(key.clone(), record.clone())])))
    }

    /// Keeps them in memory for a while. It refuses if a checkpoint has ended since, as it can no longer tell which have changed.
    pub fn remember(&mut self, LookedUp { commits, records }: LookedUp) -> std::result::Result<(), Vec<Key>> {
        if commits != self.view.commits {
            return Err(records.into_iter().map(|(key, _)| key).collect());
        }
        self.recent.extend(records.into_iter().filter(|(key, _)| !self.view.layers().any(|layer| layer.has(key))));
        Ok(())
    }

    /// Whether the key's item can be looked up without waiting for the disk.
    pub fn is_cached(&self, key: &Key) -> bool {
        self.has_in_memory(key) || self.view.tables.get_without_waiting(&tagged(Table::Items, key.raw())).is_some()
    }

    /// `None` if it would wait for the disk.
    pub fn glimpse(&self, key: &Key) -> Option<Result<Glimpse>> {
        if self.has_in_memory(key) {
            return Some(Ok(Glimpse(None)));
        }
        Some(self.view.item_in_cached_tables(key)?.map(|record| Glimpse(Some((self.freezes, record)))))
    }

    /// As [`View::item`]. Any change since the glimpse is in the fresh layer, until the next generation.
    pub fn item_after(&self, key: &Key, glimpse: Option<Glimpse>) -> Result<Option<Record>> {
        match glimpse.and_then(|glimpse| glimpse.0) {
            Some((generation, record)) if generation == self.freezes && !self.view.fresh_items.has(key) => Ok(record),
            _ => self.item(key).map(|record| record.map(Arc::unwrap_or_clone)),
        }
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
        self.recent.remove(key);
        record.iter().for_each(|_| self.view.item_gaps.note_row(key));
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
        self.change(table, key, Some(row));
    }

    /// Call it just before [`Index::freeze`].
    pub fn save_segments(&mut self, rows: SegmentRows) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES * rows.len() as u64;
        self.frozen_segments.extend((!rows.is_empty()).then_some(rows));
    }

    /// For a row that is encoded already.
    pub fn insert_bytes(&mut self, table: Table, key: &[u8], row: Bytes) {
        self.change(table, key, Some(row));
    }

    pub fn remove(&mut self, table: Table, key: &[u8]) {
        self.change(table, key, None);
    }

    /// As [`Index::remove`], but it leaves a tombstone only if there is an older row to hide.
    pub fn take_back(&mut self, table: Table, key: &[u8]) {
        self.changes += 1;
        note_rows_visited(1);
        self.view.fresh.remove(&tagged(table, key));
        if self.view.get(table, key, |_| Ok(())) != Ok(None) {
            self.remove(table, key);
        }
    }

    pub fn list_extent(&mut self, extent: Extent, key: &Key) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES + key.raw().len() as u64;
        self.fresh_extents.list(extent, key);
    }

    pub fn unlist_extent(&mut self, extent: Extent) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES;
        self.fresh_extents.unlist(extent);
    }

    /// As [`Index::unlist_extent`], for a list that may have wrong rows.
    pub fn strike_extent(&mut self, extent: Extent) {
        self.fresh_bytes += EXTENT_OVERHEAD_BYTES;
        self.fresh_extents.strike(extent);
    }

    /// Whether the list has this very extent as the key's. It may wait for the disk.
    pub fn lists(&self, extent: Extent, key: &Key) -> Result<bool> {
        let changed = self.fresh_extents.at(extent).or_else(|| self.frozen_extents.at(extent));
        let listed = changed.map_or_else(|| self.view.stored_extent(extent), Ok)?;
        Ok(listed.is_some_and(|(len_bytes, owner)| len_bytes == extent.len_bytes && owner == *key))
    }

    /// A [`View`] doesn't have these.
    pub fn segment(&self, id: SegmentId) -> SegmentView {
        SegmentView::new(id, self.view.tables.clone(), &self.frozen_extents, &self.fresh_extents)
    }

    /// Like [`View::needing_repair`], but it searches no stretch twice in vain.
    pub fn needing_repair(&self, span: &Span, limit: usize) -> Result<Vec<Key>> {
        self.intact.borrow_mut().find(span, limit, |part, limit| self.view.needing_repair(part, limit))
    }

    /// Adds a key that is absent, or removes one that is present, in a table without values.
    pub fn flip(&mut self, table: Table, key: &[u8], present: bool) {
        if present && matches!(table, Table::Damaged) {
            self.intact.get_mut().note_row(&Key::from_raw(key));
        }
        if self.view.fresh.remove(&tagged(table, key)).is_none() {
            self.change(table, key, present.then(Bytes::new));
        }
    }

    fn change(&mut self, table: Table, key: &[u8], row: Option<Bytes>) {
        self.changes += 1;
        note_rows_visited(1);
        self.fresh_bytes += CHANGE_OVERHEAD_BYTES + (1 + key.len() + row.as_ref().map_or(0, Bytes::len)) as u64;
        if matches!(table, Table::Owners) && row.is_some() {
            self.view.owner_gaps.note_row(&Key::from_raw(key));
        }
        if !matches!(table, Table::Receipts) {
            self.view.fresh.insert(tagged(table, key), row);
            return;
        }
        match row {
            Some(_) => self.filters.on_insert(&self.view, key),
            None => self.filters.on_remove(),
        }
        self.view.fresh_receipts.insert(&Key::from_raw(key), row);
    }

    /// Everything that the tables lack, for a commit. The changes of a commit that failed take in the later ones, so
    /// that reads cost no more however often that happens.
    pub fn freeze(&mut self) -> Frozen {
        let fresh = std::mem::take(&mut self.view.fresh);
        match self.view.frozen.is_empty() {
            true => self.view.frozen = fresh,
            false => self.view.frozen.extend(fresh),
        }
        self.view.fresh_items.freeze(&mut self.view.frozen_items);
        self.view.fresh_receipts.freeze(&mut self.view.frozen_receipts);
        self.frozen_bytes += std::mem::take(&mut self.fresh_bytes);
        self.freezes += 1;
        Arc::make_mut(&mut self.frozen_extents).absorb(std::mem::take(&mut self.fresh_extents));
        let (rows, items) = (self.view.frozen.clone(), self.view.frozen_items.clone());
        self.recent.shrink();
        Frozen {
            rows,
            segments: self.frozen_segments.clone(),
            items,
            receipts: self.view.frozen_receipts.clone(),
            extents: self.frozen_extents.clone(),
            outdated: self.take_cached(),
        }
    }

    /// Returns the changes that were committed, as dropping many takes a while.
    pub fn committed(&mut self, tables: Arc<dyn Tables>) -> Frozen {
        self.committed_bytes_total += std::mem::take(&mut self.frozen_bytes);
        self.refresh(tables);
        let (rows, items) = (std::mem::take(&mut self.view.frozen), std::mem::take(&mut self.view.frozen_items));
        self.cached_items = items.as_ref().filter(|layer| layer.has_many_repeats()).cloned();
        self.view.cached_items = self.cached_items.as_ref().map(Layer::downgrade).unwrap_or_default();
        self.view.commits += 1;
        Frozen {
            rows,
            segments: std::mem::take(&mut self.frozen_segments),
            items,
            receipts: self.view.frozen_receipts.take(),
            extents: std::mem::take(&mut self.frozen_extents),
            outdated: None,
        }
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
    use crate::format::NodeTable;

    #[test]
    fn a_glimpse_hides_no_later_change_even_across_a_checkpoint() {
        for freezes in [false, true] {
            let (mut index, key) = (Index::new(Arc::new(Empty)), Key::from_raw(b"a"));
            let glimpse = Glimpse(Some((index.footprint().generation, None)));
            index.set_item(&key, Some(layer::tests::record(1)));
            freezes.then(|| index.freeze());
            assert_eq!(index.item_after(&key, Some(glimpse)), Ok(Some(layer::tests::record(1))));
        }
    }

    /// The tables stay empty, so a record that is in memory at the end is one that has been remembered.
    #[test]
    fn a_remembered_record_hides_no_change_whenever_that_is_made_or_committed() {
        let key = Key::from_raw(b"a");
        for remembered_at in 0..4 {
            let mut index = Index::new(Arc::new(Empty));
            let mut found = Some(index.view().look_up(vec![key.clone(), Key::END]).unwrap());
            for step in 0..4 {
                if let Some(found) = found.take_if(|_| step == remembered_at) {
                    assert_eq!(index.remember(found).is_ok(), step < 3);
                }
                match step {
                    0 => index.set_item(&key, Some(layer::tests::record(1))),
                    1 => _ = index.freeze(),
                    2 => _ = index.committed(Arc::new(Empty)),
                    _ => assert_eq!([&key, &Key::END].map(|key| index.has_in_memory(key)), [false, remembered_at < 3]),
                }
            }
        }
    }

    #[test]
    fn a_record_with_many_attributes_takes_little_more_memory_than_their_text() {
        let (mut index, key, mut record) = (Index::new(Arc::new(Empty)), Key::from_raw(b"a"), layer::tests::record(1));
        record.item.attributes = (0..2000).map(|number| (number.to_string(), String::new())).collect();
        index.set_item(&key, Some(record.clone()));
        assert!(index.footprint().bytes < 16 << 10, "{:?}", index.footprint());
        assert_eq!(index.view().item(&key), Ok(Some(record.clone())));
        let changes = index.freeze().into_changes();
        assert_eq!(changes.iter().map(|(_, row)| rows::record(row.unwrap())).collect_vec(), [Ok(record)]);
    }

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
        assert_eq!(
            (live(&index), changes.iter().map(|row| row.1.is_some()).collect_vec()),
            (vec![b], vec![false, true])
        );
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
        assert_eq!(index.freeze().into_changes().iter().map(|row| row.1.is_some()).collect_vec(), [false, true]);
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
