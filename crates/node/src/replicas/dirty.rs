//! The table of [flags on bundles](oncekv_types::DirtyBundle).
//!
//! A flag may lie in any range, and must name no key that a purge has to erase. So it is filed under its range's first key.

use super::receipts::{bounds, filed_under, owner};
use oncekv_storage::{NodeTable, Result, Store, View};
use oncekv_types::{BundleName, Item, Key, Span, Stamp};

/// A merge files this many anew at most, as it does so on the loop.
const MOST_TO_MERGE: usize = 4096;

/// The bundle of which pieces may be unwanted once an entry has changed the key from `old` to `new`.
pub(super) fn touched_by(key: &Key, old: Option<&Item>, new: Option<&Item>) -> Option<BundleName> {
    match BundleName::of_key(key) {
        // Whoever deletes a piece has had its bundle's flag to go by.
        Some(_) if new.is_none() && key.raw().contains(&b'.') => None,
        Some(bundle) => Some(bundle),
        None => BundleName::of_item(old?),
    }
}

/// `start` is the range's first key.
pub(super) fn flag(store: &mut Store, start: &Key, bundle: BundleName, stamp: Stamp) {
    store.put_row(NodeTable::DirtyBundles, &filed_under(start, &bundle.0), &stamp);
}

pub(super) fn clean(store: &mut Store, start: &Key, bundle: BundleName, stamp: Stamp) -> Result<()> {
    let name = filed_under(start, &bundle.0);
    if store.view().row(NodeTable::DirtyBundles, &name)? == Some(stamp) {
        store.delete_row(NodeTable::DirtyBundles, &name);
    }
    Ok(())
}

/// From a flag's name: the first key of its range, and its bundle.
pub fn parse(name: &[u8]) -> (Key, BundleName) {
    (owner(name), BundleName(*name.last_chunk().expect("it ends with its bundle")))
}

/// For a range that has taken in the keys of others. Gives it their flags, with a stamp that no collector has seen.
pub(super) fn take_over(store: &mut Store, span: &Span, stamp: Stamp) -> Result<()> {
    let (view, (first, end)) = (store.view().clone(), bounds(&span.from(&span.start.successor())));
    for row in view.rows::<Stamp>(NodeTable::DirtyBundles, &first, &end) {
        let (name, _) = row?;
        store.delete_row(NodeTable::DirtyBundles, &name);
        flag(store, &span.start, parse(&name).1, stamp);
    }
    Ok(())
}

pub(super) fn are_few(view: &View, span: &Span) -> bool {
    let (first, end) = bounds(span);
    view.rows::<Stamp>(NodeTable::DirtyBundles, &first, &end).nth(MOST_TO_MERGE).is_none()
}
