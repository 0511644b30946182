//! The table of [`Tombstone`]s. Each is filed under its key, which then has no item. Only users' keys get them.

use super::Replica;
use oncekv_placement::rescue::era;
use oncekv_storage::{NodeTable, Result, Store, View};
use oncekv_types::{Key, Span, Stamps, Tombstone};

pub fn get(view: &View, key: &Key) -> Result<Option<Tombstone>> {
    view.row(NodeTable::Tombstones, key.raw())
}

pub fn within<'a>(view: &'a View, span: &Span) -> impl Iterator<Item = Result<(Key, Tombstone)>> + use<'a> {
    let rows = view.rows(NodeTable::Tombstones, span.start.raw(), span.end.raw());
    rows.map(|row| row.map(|(name, tombstone)| (Key::from_raw(&name), tombstone)))
}

pub(super) fn save(store: &mut Store, key: &Key, tombstone: &Tombstone) {
    store.put_row(NodeTable::Tombstones, key.raw(), tombstone);
}

/// Removes the key's, if it has one that `is_meant`.
pub(super) fn take(store: &mut Store, key: &Key, is_meant: impl Fn(&Tombstone) -> bool) -> Result<Option<Tombstone>> {
    Ok(get(store.view(), key)?.filter(is_meant).inspect(|_| store.delete_row(NodeTable::Tombstones, key.raw())))
}

/// Checks that no row of a complete replica is stamped later than its range, and that no key has both an item and a tombstone.
/// A forced recovery may have merged rows that are otherwise.
pub fn audit(view: &View, replica: &Replica) -> std::result::Result<(), String> {
    let (range, Stamps { last, has_had_tombstones, .. }) = (replica.range(), replica.stamps());
    if !replica.is_complete() || era(range.generation) > 0 {
        return Ok(());
    }
    let items = view.items(&range.span).map(|row| row.map(|(key, record)| (record.item.stamp() <= last, key)));
    let tombstones = within(view, &range.span).map(|row| {
        row.and_then(|(key, tombstone)| {
            Ok((has_had_tombstones && tombstone.stamp <= last && view.item(&key)?.is_none(), key))
        })
    });
    items.chain(tombstones).try_for_each(|row| match row {
        Ok((true, _)) => Ok(()),
        wrong => Err(format!("in a range at {last:?}, a stamp or a tombstone is wrong: {wrong:?}")),
    })
}
