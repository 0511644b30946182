//! The keys that share a blob's blocks. Each has the place in its own record, so a read costs nothing more.
//!
//! Invariant: a slot is *shared* if it is flagged and this table has its row. Its extents are then listed once, under the least
//! of its owners, and die with the last. It is never replicated: another node may have a copy for each key.
//!
//! The table has names, not counts. So a record that damage has brought back can't give up a blob twice.

use crate::{
    Result,
    format::{self, Table},
    index::{Index, View},
    model::{Extent, Located, Record, Slot},
};
use itertools::Itertools;
use oncekv_types::{Key, Span, checksum};
use std::collections::BTreeSet;

/// A leader has no copy share a blob that has this many owners, since cleanup rewrites the row of each when it moves the blob.
pub const MOST_OWNERS: usize = 64;

/// What all rows of one blob begin with: where its first extent begins, and a checksum of the rest of its slot.
pub type BlobName = [u8; 16];

pub fn name_of(slot: &Slot) -> Option<BlobName> {
    let first = slot.place.extents().first()?;
    let place = u64::from_be_bytes(format::extent_key(first.segment, first.offset_bytes));
    let numbers = slot.place.extents().iter().flat_map(|it| [it.segment.number, it.offset_bytes, it.len_bytes]);
    let rest = Vec::from_iter(numbers.flat_map(u32::to_le_bytes).chain(slot.since_batch.to_le_bytes()));
    Some((u128::from(place) << 64 | u128::from(checksum(&rest))).to_be_bytes())
}

fn row_key(name: BlobName, owner: &Key) -> Vec<u8> {
    [&name, owner.raw()].concat()
}

pub fn add(index: &mut Index, slot: &Slot, owner: &Key) {
    let name = name_of(slot).expect("only blocks are shared");
    index.insert(Table::Owners, &row_key(name, owner), &slot.place.disk_bytes());
}

pub fn remove(index: &mut Index, name: BlobName, owner: &Key) {
    index.remove(Table::Owners, &row_key(name, owner));
}

/// In order.
pub fn of(view: &View, name: BlobName) -> impl Iterator<Item = Result<Key>> {
    within(view, name, &Span::stored())
}

fn within<'a>(view: &'a View, name: BlobName, owners: &Span) -> impl Iterator<Item = Result<Key>> + use<'a> {
    let [start, end] = [&owners.start, &owners.end].map(|owner| Key::from_raw(&row_key(name, owner)));
    view.owner_rows(Span { start, end }).map_ok(|row| parse(row.raw()).1)
}

fn includes(view: &View, name: BlobName, key: &Key) -> Result<bool> {
    Ok(view.get(Table::Owners, &row_key(name, key), |_| Ok(()))?.is_some())
}

/// Whether another version of the same client's key is an owner.
pub fn has_other_version(view: &View, name: BlobName, key: &Key) -> Result<bool> {
    let current = key.client_key();
    if current != *key && includes(view, name, &current)? {
        return Ok(true);
    }
    Ok(within(view, name, &current.history()).filter_ok(|owner| owner != key).next().transpose()?.is_some())
}

/// Every row.
pub fn all(view: &View) -> impl Iterator<Item = Result<(BlobName, Key)>> {
    view.range(Table::Owners, &[], None).map_ok(|(at, _)| parse(&at))
}

fn parse(row_key: &[u8]) -> (BlobName, Key) {
    let (name, owner) = row_key.split_first_chunk().expect("a row begins with a name");
    (*name, Key::from_raw(owner))
}

/// How much more the blobs would take if each client's key had its own. A key's versions share theirs on every node.
/// It reads the whole table.
pub fn borrowed_bytes(view: &View) -> Result<u64> {
    let (mut last, mut keys) = (None, BTreeSet::new());
    view.range(Table::Owners, &[], None).try_fold(0, |bytes, row| {
        let (at, row) = row?;
        let (name, owner) = parse(&at);
        if last.replace(name) != Some(name) {
            keys.clear();
        }
        Ok(bytes + if keys.insert(owner.client_key()) && keys.len() > 1 { format::decode::<u64>(&row)? } else { 0 })
    })
}

/// Those of the key's slot, itself among them. There are none unless it is shared.
pub fn sharing(view: &View, key: &Key, slot: &Slot) -> Result<Vec<Key>> {
    first_sharing(view, key, slot, usize::MAX)
}

/// The least of those.
pub fn first_sharing(view: &View, key: &Key, slot: &Slot, most: usize) -> Result<Vec<Key>> {
    match slot.is_shared.then(|| name_of(slot)).flatten() {
        Some(name) if includes(view, name, key)? => of(view, name).take(most).collect(),
        _ => Ok(Vec::new()),
    }
}

/// Whether the slot's extents are listed under another key.
pub fn is_borrowed(view: &View, key: &Key, slot: &Slot) -> Result<bool> {
    Ok(first_sharing(view, key, slot, 1)?.first().is_some_and(|least| least != key))
}

impl View {
    /// Whether a later version of the same key has the blob in the same place, so that whoever reads all need not read this.
    pub fn is_under_later_version(&self, Located { key, slot, .. }: &Located) -> Result<bool> {
        let Some(name) = (slot.is_shared && key.is_kept()).then(|| name_of(slot)).flatten() else { return Ok(false) };
        let (current, end) = (key.client_key(), key.clone());
        let mut later = within(self, name, &Span { end, ..current.history() });
        Ok(includes(self, name, &current)? || later.next().transpose()?.is_some())
    }
}

/// Those of the record's extents that are listed under its own key.
pub fn listed_extents(view: &View, key: &Key, record: &Record) -> Result<smallvec::SmallVec<[Extent; 2]>> {
    let mut extents = smallvec::SmallVec::new();
    for slot in record.slots() {
        if !is_borrowed(view, key, slot)? {
            extents.extend_from_slice(slot.place.extents());
        }
    }
    Ok(extents)
}

/// For extents that are listed under another key.
pub fn list_under(index: &mut Index, slot: &Slot, least: &Key) {
    for &extent in slot.place.extents() {
        index.strike_extent(extent);
        index.list_extent(extent, least);
    }
}
