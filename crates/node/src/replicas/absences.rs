//! What the incomplete copies of a range know to be gone.
//!
//! The rule: **an item is dropped if any copy is sure that its key, or its place in a history, was empty later.** A copy is sure
//! of that by a tombstone that is no guess, or by lacking the row in its [`IntactPart`]. A destroyed version leaves no tombstone,
//! and tombstones expire, so it takes both.

use super::{
    merged_histories::{Stopgaps, remove},
    tombstones,
};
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
        Ok(self.ended_by(view, key, item)?.is_some())
    }

    /// The first stamp at which a copy is sure that the item had ended.
    pub(super) fn ended_by(&self, view: &View, key: &Key, item: &Item) -> Result<Option<Stamp>> {
        let deleted = self.last_delete(view, key)?.filter(|&deleted| deleted > item.stamp());
        Ok(self.parts_without(key).map(|part| part.stamp).filter(|&stamp| item.stamp() <= stamp).chain(deleted).min())
    }

    fn last_delete(&self, view: &View, key: &Key) -> Result<Option<Stamp>> {
        let own = tombstones::get(view, key)?.filter(|it| !it.is_guess).map(|it| it.stamp);
        Ok(own.max(self.deletes.get(key).copied()))
    }

    /// Whether a copy is sure that the key had no row, at that stamp or a later one.
    pub(super) fn is_empty_since(&self, key: &Key, stamp: Stamp) -> bool {
        self.parts_without(key).any(|part| stamp <= part.stamp)
    }

    /// For a key whose row that copy has lost. Whether the key is sure to have gone since.
    pub(super) fn has_gone_since_loss(&self, view: &View, copy: NodeId, key: &Key) -> Result<bool> {
        let parts = self.pages.get(&copy).and_then(|pages| pages.values().next()).into_iter().flat_map(|it| &it.intact);
        let Some(lost_at) = parts.map(|part| part.stamp).max() else { return Ok(false) };
        Ok(self.is_empty_since(key, lost_at) || self.last_delete(view, key)? > Some(lost_at))
    }

    /// Whether a copy that has applied this entry of the range's log is sure that the key is gone.
    pub(super) fn is_gone_after(&self, key: &Key, range: RangeId, entry: LogIndex) -> bool {
        self.parts_without(key).any(|part| part.range == range && entry <= part.as_of.index)
    }

    pub(super) fn drop_ended(&self, store: &mut Store, span: &Span, stopgaps: &mut Stopgaps) -> Result<()> {
        let view = store.view().clone();
        for row in view.items(span) {
            let (key, record) = row?;
            if let Some(ended) = self.ended_by(&view, &key, &record.item)?.filter(|_| !stopgaps.contains(&key)) {
                stopgaps.add(store, self, (&key, &record.item), ended)?;
                remove(store, &key)?;
            }
        }
        Ok(())
    }
}
