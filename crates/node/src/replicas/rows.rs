//! The one walk over the rows that keys have beside their items.
//!
//! Each is filed under a *name* that sorts with its key, so it follows a split for nothing. Catch-up, `verify`, salvage and
//! the dropping of orphans go through every [`RowKind`] here, without looking inside. `purge` and `recover` must decide for
//! each kind, and so match on it.

use super::receipts;
use bytes::Bytes;
use oncekv_storage::{NodeTable, Result, Store, View};
use oncekv_types::{Key, Span};
use oncekv_wire::{RawRow, RowKind};

pub type NamedRow = (Bytes, RawRow);

fn table(kind: RowKind) -> NodeTable {
    match kind {
        RowKind::Tombstone => NodeTable::Tombstones,
        RowKind::DirtyBundle => NodeTable::DirtyBundles,
        RowKind::Intent => NodeTable::Intents,
        RowKind::Move => NodeTable::Moves,
        RowKind::Receipt => NodeTable::Receipts,
    }
}

/// The span's rows are filed from the first of these to before the second.
pub fn bounds(kind: RowKind, span: &Span) -> (Vec<u8>, Vec<u8>) {
    match kind {
        RowKind::Tombstone => (span.start.raw().into(), span.end.raw().into()),
        RowKind::DirtyBundle | RowKind::Intent | RowKind::Move | RowKind::Receipt => receipts::bounds(span),
    }
}

pub fn owner(kind: RowKind, name: &[u8]) -> Key {
    match kind {
        RowKind::Tombstone => Key::from_raw(name),
        RowKind::DirtyBundle | RowKind::Intent | RowKind::Move | RowKind::Receipt => receipts::owner(name),
    }
}

pub fn get(view: &View, kind: RowKind, name: &[u8]) -> Result<Option<RawRow>> {
    view.row(table(kind), name)
}

/// The span's rows, from the name `from` on.
pub fn within<'a>(
    view: &'a View,
    kind: RowKind,
    span: &Span,
    from: &[u8],
) -> impl Iterator<Item = Result<NamedRow>> + use<'a> {
    let (start, end) = bounds(kind, span);
    view.rows(table(kind), from.max(&start), &end)
}

pub(super) fn save(store: &mut Store, kind: RowKind, name: &[u8], row: &RawRow) {
    store.put_row(table(kind), name, row);
}

pub(super) fn remove(store: &mut Store, kind: RowKind, name: &[u8]) {
    store.delete_row(table(kind), name);
}

/// The first key in the span that has an item, or any other row.
pub fn first_key(view: &View, span: &Span) -> Result<Option<Key>> {
    let mut keys = Vec::from_iter(view.keys(span).next().transpose()?);
    for &kind in RowKind::ALL {
        keys.extend(within(view, kind, span, &[]).next().transpose()?.map(|(name, _)| owner(kind, &name)));
    }
    Ok(keys.into_iter().min())
}

/// Removes up to `limit` of the span's items and other rows. Returns whether there may be more.
pub(super) fn remove_some(store: &mut Store, span: &Span, mut limit: usize) -> Result<bool> {
    let view = store.view().clone();
    for row in view.items(span).take(limit) {
        let (key, record) = row?;
        store.delete(&key, &record)?;
        limit -= 1;
    }
    for &kind in RowKind::ALL {
        for row in within(&view, kind, span, &[]).take(limit) {
            remove(store, kind, &row?.0);
            limit -= 1;
        }
    }
    Ok(limit == 0)
}

/// Whether damage may have hidden or outdated an item of the span, or any other row.
pub(super) fn may_be_lost(store: &Store, span: &Span) -> bool {
    store.loss().touches_items(span) || others_may_be_lost(store, span)
}

/// The same, leaving out the items.
pub(super) fn others_may_be_lost(store: &Store, span: &Span) -> bool {
    RowKind::ALL.iter().any(|&kind| {
        let (start, end) = bounds(kind, span);
        store.loss().touches_rows(table(kind), &start, &end)
    })
}
