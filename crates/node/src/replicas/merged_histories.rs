//! Puts the histories in order that a forced recovery makes from copies of different times.
//!
//! The rule: **a value that is current in one copy, and has ended in another, is kept unless some copy can tell what became of
//! it.** The row that kept it may be lost, and the copy that is behind then has its last bytes. It gets a *stopgap*: a row
//! just after its own write, which gives way to the true one.

use super::{absences::Absences, history};
use oncekv_service::Setback;
use oncekv_storage::{Located, Place, Result, Store, View};
use oncekv_types::{AsOf, Item, Key, Rules, Span, Stamp, Stamped, VersionInfo};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub struct Stopgaps {
    rules: Arc<Rules>,
    /// By their hidden keys, each with a stamp by which its value had ended.
    rows: BTreeMap<Key, Stamp>,
    /// Those that have stayed, and have yet to be matched with a lost row.
    unmatched: BTreeSet<Key>,
}

impl Stopgaps {
    pub fn new(rules: Arc<Rules>) -> Self {
        Self { rules, ..Self::default() }
    }

    pub(super) fn contains(&self, hidden: &Key) -> bool {
        self.rows.contains_key(hidden)
    }

    /// For an item of this copy or another that had `ended` by that stamp. Returns the blobs that its stopgap needs.
    pub(super) fn add(
        &mut self,
        store: &mut Store,
        absences: &Absences,
        (key, item): (&Key, &Item),
        ended: Stamp,
    ) -> Result<Vec<Located>> {
        if key.is_hidden() || (item.versioning.is_none() && self.rules.keep(key).is_none()) {
            return Ok(Vec::new());
        }
        let kept = stopgap(item, item.modified_unix_ms);
        let hidden = kept.position(key);
        if absences.is_empty_since(&hidden, ended) {
            return Ok(Vec::new());
        }
        if store.view().item(&hidden)?.is_none() {
            self.rows.insert(hidden, ended);
        }
        store_kept(store, key, kept)
    }

    /// Call it once all copies and logs are merged. It drops those that are not needed, and dates the others by the next
    /// version. Returns the keys that have lost that one: it was a marker, unless the value was destroyed.
    pub(super) fn settle(&mut self, store: &mut Store, absences: &Absences, now_unix_ms: u64) -> Result<Vec<Key>> {
        let mut unmarked = Vec::new();
        for (hidden, ended) in std::mem::take(&mut self.rows) {
            let (view, key) = (store.view().clone(), hidden.client_key());
            // The true row may have taken its place.
            let Some(own) = view.item(&hidden)?.filter(|own| own.as_of == Some(AsOf::default())) else { continue };
            let (mut is_needed, mut next_unix_ms) = (!absences.is_empty_since(&hidden, ended), None);
            for row in history::versions(&view, &key).take_while(|row| !row.as_ref().is_ok_and(|row| row.0 >= hidden)) {
                let newer = row?.1.item;
                is_needed &= newer.id() != own.item.id() && newer.first_version() != own.item.first_version();
                next_unix_ms = Some(newer.modified_unix_ms);
            }
            if !is_needed {
                store.delete(&hidden, &own)?;
                continue;
            }
            let info = VersionInfo { replaced_unix_ms: next_unix_ms.or(Some(now_unix_ms)), ..own.item.versioning() };
            let dated = Item { versioning: Some(info.into()), ..own.item.clone() };
            store.put(&hidden, Some(&own), dated, own.as_of, Place::default())?;
            self.unmatched.insert(hidden.clone());
            unmarked.extend(next_unix_ms.is_none().then_some(hidden));
        }
        Ok(unmarked)
    }

    /// Whether one has taken the place of the lost row of this key. Each counts for only one.
    pub(super) fn makes_up_for(&mut self, view: &View, lost: &Key) -> Result<bool> {
        let mut older =
            lost.is_kept().then(|| view.keys(&lost.client_key().history().from(lost))).into_iter().flatten();
        Ok(older.next().transpose()?.is_some_and(|next| self.unmatched.remove(&next)))
    }
}

/// No older version has a later stamp than the item's write, and each newer one has.
fn stopgap(item: &Item, replaced_unix_ms: u64) -> Item {
    let order = item.versioning().order.map(|order| Stamp(order.0 + 1));
    let info = VersionInfo { replaced_unix_ms: Some(replaced_unix_ms), order, ..item.versioning() };
    let (stamp, shares_date) = (Stamp(item.stamp().0 + 1), item.shares_date());
    let stamped = Stamped { stamp, shares_date, ..item.stamped.unwrap_or_default() };
    Item { stamped: Some(stamped), versioning: Some(info.into()), ..item.clone() }
}

/// Makes a row of the key's history, unless there is one. Any copy's true one outranks it. Returns the blobs that it needs.
pub(super) fn store_kept(store: &mut Store, key: &Key, kept: Item) -> Result<Vec<Located>> {
    let (hidden, as_of) = (kept.position(key), Some(AsOf::default()));
    match store.view().item(key)?.filter(|own| own.item.version == kept.version) {
        _ if store.view().item(&hidden)?.is_some() => {}
        Some(own) => store.share((key, &own), &hidden, None, kept, as_of)?,
        None => store.put(&hidden, None, kept, as_of, Place::default())?,
    }
    Ok(store.view().item(&hidden)?.iter().flat_map(|record| record.locate_missing(&hidden)).collect())
}

/// Rows of different times may have a value above newer versions, or one version twice. This lists each once, the newest
/// first. Returns the keys that have lost their last write.
pub(super) fn mend(store: &mut Store, span: &Span) -> Result<Vec<(Key, Setback)>> {
    let (view, mut setbacks, mut last) = (store.view().clone(), Vec::new(), None);
    let mut seen = BTreeSet::new();
    for row in history::within(&view, span) {
        let (hidden, kept) = row?;
        let key = hidden.client_key();
        if last.replace(key.clone()).as_ref() != Some(&key) {
            let mut current = view.item(&key)?.map(|record| record.item);
            if let Some(outdated) = current.take_if(|current| current.stamp() < kept.stamp()) {
                replace_by_newest(store, (&key, &outdated), (&hidden, &kept))?;
                setbacks.push((key, Setback::Older));
            }
            seen = current.iter().map(Item::first_version).collect();
        }
        if !seen.insert(kept.first_version()) {
            remove(store, &hidden)?;
        }
    }
    Ok(setbacks)
}

/// The key goes back to its newest kept version, with the ETag that this had, as any key does whose last write is lost.
fn replace_by_newest(store: &mut Store, (key, outdated): (&Key, &Item), (hidden, newest): (&Key, &Item)) -> Result<()> {
    let is_same = |row: Result<(Key, Item)>| row.map(|(_, kept)| kept.first_version() == outdated.first_version());
    if !history::within(store.view(), &key.history())
        .map(is_same)
        .find(|is_same| *is_same != Ok(false))
        .unwrap_or(Ok(false))?
    {
        store_kept(store, key, stopgap(outdated, newest.modified_unix_ms))?;
    }
    remove(store, key)?;
    if !newest.is_marker() {
        let info = VersionInfo { shared_bytes: 0, replaced_unix_ms: None, ..newest.versioning() };
        let record = store.view().item(hidden)?.expect("it has been listed");
        store.rename(
            (hidden, &record),
            key,
            None,
            Item { versioning: Some(info.into()), ..newest.clone() },
            record.as_of,
        )?;
    }
    Ok(())
}

/// It reads the record afresh, since removing a key changes those of the keys that shared its blobs.
pub(super) fn remove(store: &mut Store, key: &Key) -> Result<()> {
    store.delete(key, &store.view().item(key)?.expect("it has been listed"))
}
