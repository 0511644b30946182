//! What the incomplete copies of a range know to be gone.
//!
//! The rule: **an item is dropped if any copy is sure that its key, or its place in a history, was empty later.** A copy is sure
//! of that by a tombstone that is no guess, or by lacking the row in its [`IntactPart`]. A destroyed version leaves no tombstone,
//! and tombstones expire, so it takes both.

use super::{history, tombstones};
use oncekv_placement::rescue::era;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Generation, Item, Key, LogIndex, NodeId, RangeId, Span, Stamp, checksum};
use oncekv_wire::{IntactPart, Reply};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Absences {
    /// The latest of each key's tombstones in the other copies that are no guesses.
    pub(super) deletes: BTreeMap<Key, Stamp>,
    /// Each copy's, by their first keys.
    pages: BTreeMap<NodeId, BTreeMap<Key, Page>>,
}

/// Part of one copy's listing, all from one moment.
struct Page {
    end: Key,
    intact: Vec<IntactPart>,
    /// Checksums, since a collision only keeps an item.
    keys: BTreeSet<u64>,
}

impl Absences {
    /// Takes a copy's answer to [`oncekv_wire::Op::ListRemains`] of the span. One from before an earlier recovery says nothing
    /// of what has been written since, whatever its stamp. So only the era of the `latest` generation counts.
    pub fn add_page(&mut self, copy: NodeId, span: Span, latest: Generation, page: &Reply) {
        let Reply::Items { items, unreadable: Some(unreadable), next, intact: Some(intact), .. } = page else { return };
        let keys = items.iter().map(|(key, _)| key).chain(unreadable.iter().map(|(key, ..)| key));
        let page = Page {
            end: next.clone().unwrap_or(span.end),
            intact: intact.iter().filter(|part| era(part.as_of.generation) == era(latest)).cloned().collect(),
            keys: keys.map(|key| checksum(key.raw())).collect(),
        };
        self.pages.entry(copy).or_default().insert(span.start, page);
    }

    /// A staged key goes with its intent, which the batch's home settles.
    fn parts_without(&self, key: &Key) -> impl Iterator<Item = &IntactPart> {
        let pages = self.pages.values().filter_map(move |pages| Some(pages.range(..=key).next_back()?.1));
        let pages =
            pages.filter(move |page| !key.is_staged() && *key < page.end && !page.keys.contains(&checksum(key.raw())));
        pages.flat_map(|page| &page.intact).filter(move |part| part.span.contains(key) && !part.suspects.contains(key))
    }

    /// `view` is of the copy that the others are merged into.
    pub(super) fn has_ended(&self, view: &View, key: &Key, item: &Item) -> Result<bool> {
        let own = tombstones::get(view, key)?.filter(|it| !it.is_guess).map(|it| it.stamp);
        Ok(own.max(self.deletes.get(key).copied()) > Some(item.stamp())
            || self.parts_without(key).any(|part| item.stamp() <= part.stamp))
    }

    /// Whether a copy that has applied this entry of the range's log is sure that the key is gone.
    pub(super) fn is_gone_after(&self, key: &Key, range: RangeId, entry: LogIndex) -> bool {
        self.parts_without(key).any(|part| part.range == range && entry <= part.as_of.index)
    }

    pub(super) fn drop_ended(&self, store: &mut Store, span: &Span) -> Result<()> {
        let view = store.view().clone();
        for row in view.items(span) {
            let (key, record) = row?;
            if self.has_ended(&view, &key, &record.item)? {
                remove(store, &key)?;
            }
        }
        Ok(())
    }
}

/// Rows of different times may have one version as current and as kept, or kept twice. This leaves it where it is listed
/// first. Returns the keys whose histories are later than their values.
pub(super) fn mend_histories(store: &mut Store, span: &Span) -> Result<BTreeSet<Key>> {
    let (view, mut outdated, mut last) = (store.view().clone(), BTreeSet::new(), None);
    let mut seen = BTreeSet::new();
    for row in history::within(&view, span) {
        let (hidden, kept) = row?;
        let key = hidden.client_key();
        if last.replace(key.clone()).as_ref() != Some(&key) {
            let current = view.item(&key)?.map(|record| record.item);
            seen = current.iter().map(Item::first_version).collect();
            outdated.extend(current.is_some_and(|current| current.stamp() < kept.stamp()).then_some(key));
        }
        if !seen.insert(kept.first_version()) {
            remove(store, &hidden)?;
        }
    }
    Ok(outdated)
}

/// It reads the record afresh, since removing a key changes those of the keys that shared its blobs.
fn remove(store: &mut Store, key: &Key) -> Result<()> {
    store.view().item(key).map(|record| store.delete(key, &record.expect("it has been listed")))
}
