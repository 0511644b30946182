//! Reads keys' histories, and works out what a write adds to one.
//!
//! A kept version is an item under a hidden key. So cleanup, repair, catch-up, salvage and `verify` take it as any other.
//!
//! Invariant: a key and its history are in one range.

use itertools::Itertools;
use minicbor::{CborLen, Decode, Encode};
use oncekv_replication::Searched;
use oncekv_storage::{Located, Record, Result, View};
use oncekv_types::{
    Fingerprint, Item, Keep, Key, MAX_VERSIONS, Order, Selector, Span, Stamp, Stamped, Unique, Version, VersionId,
    VersionInfo,
};
use std::collections::BTreeMap;

/// Stepping over this many rows costs about as much as a seek.
const STEPS_BEFORE_SEEK: usize = 8;
/// A peer that is further behind asks under the version's own key, once it has that.
const NEWEST_SEARCHED: usize = 64;
/// S3's clients expect a marker even of an absent key's delete. With no bound, a job that repeats one would use up the key's versions.
const MOST_MARKERS_IN_A_ROW: usize = 100;

/// The span's kept versions, each with its hidden key.
pub fn within<'a>(view: &'a View, span: &Span) -> impl Iterator<Item = Result<(Key, Item)>> + use<'a> {
    view.items(span).filter_map(|row| row.map(|(key, record)| key.is_kept().then_some((key, record.item))).transpose())
}

/// The key's current value, and then its kept versions.
pub fn versions<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    let current = view.item(key).transpose().map(|record| Ok((key.clone(), record?)));
    current.into_iter().chain(kept(view, key))
}

/// The newest first.
pub fn kept<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    kept_from(view, key, None)
}

/// The same, without those that are newer than this.
pub fn kept_from<'a>(
    view: &'a View,
    key: &Key,
    order: Option<Order>,
) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    [key.kept_versions().from(&key.row(order))].into_iter().flat_map(|span| view.items(&span))
}

/// All that may have blobs of the key: its newest version, its staged rows, and its other versions.
pub fn with_staged<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    let mut versions = versions(view, key);
    versions.next().into_iter().chain(staged(view, key)).chain(versions)
}

/// The current value first, and then the newest.
pub fn staged<'a>(view: &'a View, key: &Key) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    let padded =
        [key.padded_staged_row()].into_iter().filter_map(|at| Some(view.item(&at).transpose()?.map(|it| (at, it))));
    padded.chain([key.staged_rows()].into_iter().flat_map(|span| view.items(&span)))
}

/// The hidden keys of the key's unnamed versions from there on. It may take 10 ms, so it is not for the loop.
pub fn unnamed_from(view: &View, from: &Key) -> Result<Vec<Key>> {
    let rows = within(view, &from.client_key().history().from(from));
    rows.filter_map_ok(|(hidden, item)| (item.id() == VersionId::Null).then_some(hidden)).collect()
}

/// The versions that a search could not see.
pub fn unseen<'a>(view: &'a View, key: &Key, up_to: Stamp) -> impl Iterator<Item = Result<(Key, Record)>> + use<'a> {
    let was_seen = move |(key, record): &(Key, Record)| key.is_kept() && record.item.stamp() <= up_to;
    versions(view, key).take_while(move |row| !row.as_ref().is_ok_and(was_seen))
}

/// The newest version with this id. It looks only at what its leader's search has found, or could not see.
pub fn select_after(view: &View, key: &Key, id: VersionId, searched: &Searched) -> Result<Option<(Key, Record)>> {
    let newer = unseen(view, key, searched.up_to);
    // Only the null id can have passed to an older version, if the one that was found has been erased since.
    let older = searched.found.iter().flat_map(|found| kept_from(view, key, found.order()));
    first_match(newer.chain(older.take(if id == VersionId::Null { usize::MAX } else { 1 })), Selector::Version(id))
}

pub(super) fn first_match(
    mut rows: impl Iterator<Item = Result<(Key, Record)>>,
    selector: Selector,
) -> Result<Option<(Key, Record)>> {
    rows.find(|row| !row.as_ref().is_ok_and(|(_, record)| !selector.matches(&record.item))).transpose()
}

fn has_enough_markers(view: &View, key: &Key) -> Result<bool> {
    let newest = kept(view, key).take(MOST_MARKERS_IN_A_ROW);
    newest.process_results(|rows| rows.take_while(|(_, it)| it.item.is_marker()).count() == MOST_MARKERS_IN_A_ROW)
}

/// Looks under the same row, staged or installed, and among the newest of the same client's key.
pub fn locate(view: &View, key: &Key, blob: Version) -> Result<Option<Located>> {
    let own = key.client_key();
    let twin = if key.is_staged_row() { key.installed() } else { own.staged_row(key.order()) };
    let twin = view.item(&twin)?.map(|record| Ok((twin, record)));
    let staged = staged(view, &own).take(NEWEST_SEARCHED);
    let mut newest = twin.into_iter().chain(versions(view, &own).take(NEWEST_SEARCHED)).chain(staged);
    newest.find_map(|row| row.map(|(key, record)| record.locate_version(&key, blob)).transpose()).transpose()
}

/// Whether a split of the range there would part a key from its kept versions, or from those that a copy may be about to stage.
pub fn is_parted(view: &View, range: &Span, at: &Key) -> Result<bool> {
    let mut parted = at.parted_keys().filter(|key| range.contains(key));
    let first_row =
        |key: Key| view.keys(&key.history()).next().or_else(|| Some(staged(view, &key).next()?.map(|it| it.0)));
    Ok(parted.find_map(first_row).transpose()?.is_some())
}

/// The span's items, without the histories. A key that has only one comes with no record, so that a walk can count it as work.
pub fn skipping<'a>(view: &'a View, span: &Span) -> impl Iterator<Item = Result<(Key, Option<Record>)>> + use<'a> {
    let (span, mut rows, mut last) = (span.clone(), view.items(span), None);
    std::iter::from_fn(move || {
        for steps in 1.. {
            let key = match rows.next()? {
                Ok((key, _)) if key.is_in_history() => key.client_key(),
                row => return Some(row.map(|(key, record)| (last.insert(key).clone(), Some(record)))),
            };
            if steps % STEPS_BEFORE_SEEK == 0 {
                rows = view.items(&span.from(&key.history().end));
            }
            if span.start <= key && last.as_ref() < Some(&key) {
                return Some(Ok((last.insert(key).clone(), None)));
            }
        }
        None
    })
}

/// A write under a rule, before it changes its key.
pub struct Replacement<'a> {
    pub key: &'a Key,
    pub old: Option<&'a Item>,
    pub keep: Keep,
    pub searched: &'a Searched,
    /// The version of its marker, if it deletes.
    pub marker: Option<Version>,
    pub unix_ms: u64,
    /// That of its entry, unless it is the stamp.
    pub order: Option<Stamp>,
}

/// The keys that a replica in some shape has found to be full, and their counts. A client that insists then costs no walk each time.
#[derive(Default)]
pub struct FullKeys(BTreeMap<Key, (Unique, usize)>);

impl FullKeys {
    const MOST: usize = 1024;

    pub fn note_erased(&mut self, hidden: &Key) {
        self.0.remove(&hidden.client_key());
    }

    /// How many kept versions the key has, unless that is over `most`.
    fn count(&mut self, view: &View, shape: Unique, key: &Key, most: usize) -> Result<Option<usize>> {
        if self.0.get(key).is_some_and(|&(then, count)| then == shape && count > most) {
            return Ok(None);
        }
        let count = view.keys(&key.kept_versions()).try_fold(0, |count, key| key.map(|_| count + 1))?;
        if count > most && self.0.insert(key.clone(), (shape, count)).is_none() && self.0.len() > Self::MOST {
            self.0.clear();
        }
        Ok((count <= most).then_some(count))
    }
}

/// What that write does to the key's history.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, CborLen)]
pub struct Keeping {
    #[n(0)]
    keeps_old: bool,
    /// The new value will be kept too, and so can count the blobs that the two share.
    #[n(1)]
    keeps_all: bool,
    /// That of the new value, or of the marker.
    #[n(2)]
    pub next: VersionInfo,
    #[n(3)]
    marker: Option<Version>,
    #[n(4)]
    unix_ms: u64,
    /// The kept version whose id the new one takes.
    #[n(5)]
    pub erases: Option<Key>,
    /// Format 6. That counts as destroyed, so that it goes at a mirror's other site too.
    #[cbor(n(6), default, skip_if = "std::ops::Not::not")]
    pub leaves_tombstone: bool,
    /// Format 7. That of the old value.
    #[n(7)]
    pub first_stamp: Option<Stamp>,
    /// A mirror's null version takes that id from the old value, which gets one of its own. No batch does, so it is never stored.
    #[cbor(skip)]
    pub names_old: bool,
    /// The marker is all that is left of a restored value that has expired, and so counts as restored. No batch makes one.
    #[cbor(skip)]
    marks_restored: bool,
}

impl Replacement<'_> {
    /// `None` if the key can keep no more. A range whose end has a zero byte may have no room for its history at all.
    pub fn plan(self, view: &View, (range, shape): (&Span, Unique), full: &mut FullKeys) -> Result<Option<Keeping>> {
        let Self { key, old, keep, searched, mut marker, unix_ms, order } = self;
        let namesake = keep.given_id().map(|id| select_after(view, key, id, searched)).transpose()?.flatten();
        // A copy's source may no longer be suspended, and keep its null version. If not, the next restore or comparison destroys that.
        let expires_copy = keep.is_expiry && old.is_some_and(Item::is_copy);
        let spares_null =
            expires_copy && namesake.as_ref().is_some_and(|(found, null)| found.is_kept() && !null.item.is_marker());
        let (is_old_namesake, erases) = match namesake.filter(|_| !spares_null) {
            Some((found, _)) => (found == *key, found.is_kept().then_some(found)),
            None => (false, None),
        };
        let period = |unix_ms| keep.every_s.and_then(|every_s| u64::checked_div(unix_ms, u64::from(every_s) * 1000));
        let is_other_period = |then_unix_ms| period(unix_ms).is_none() || period(then_unix_ms) != period(unix_ms);
        let ends_period = match old {
            None => false,
            Some(old) if !keep.is_of_format_6 || period(unix_ms).is_none() => is_other_period(old.modified_unix_ms),
            Some(old) => {
                // It was written no earlier than the version before it was replaced.
                let before = old.may_have_inherited_date().then(|| kept(view, key).next()).flatten().transpose()?;
                before.and_then(|(_, before)| before.item.replaced_unix_ms()).is_none_or(is_other_period)
                    && [old.modified_unix_ms, old.earliest_written_unix_ms()].into_iter().any(is_other_period)
            }
        };
        let keeps_old = !is_old_namesake && old.is_some() && (marker.is_some() || ends_period);
        // The old value and the new one, or the marker.
        let most_before = MAX_VERSIONS - usize::from(keeps_old) - 1 + usize::from(erases.is_some());
        let mut before = match old.and_then(|old| old.versioning.as_deref()) {
            Some(info) => info.most_older,
            None => kept(view, key).next().transpose()?.map_or(0, |it| it.1.item.versioning().most_older + 1),
        };
        let deletes_nothing = keep.is_of_format_6 && old.is_none() && marker.is_some() && keep.restores.is_none();
        // A value can always be deleted, or overwritten if it isn't kept. A marker can always replace the null version.
        let needs_room =
            if old.is_some() { keeps_old && marker.is_none() } else { !deletes_nothing || erases.is_none() };
        if deletes_nothing && !keep.is_suspended && has_enough_markers(view, key)? {
            marker = None;
        } else if needs_room && before as usize > most_before {
            match full.count(view, shape, key, most_before)? {
                Some(count) => before = count as u32,
                None if deletes_nothing => marker = None,
                None => return Ok(None),
            }
        }
        let next = VersionInfo {
            is_named: !keep.is_suspended || spares_null,
            most_older: before + u32::from(keeps_old),
            first_version: keep.first_version(),
            order,
            ..VersionInfo::default()
        };
        let marker = marker.filter(|_| keep.leaves_marker());
        let keeping = Keeping {
            keeps_old,
            keeps_all: period(unix_ms).is_none(),
            next,
            marker,
            unix_ms,
            leaves_tombstone: erases.is_some() && keep.is_of_format_6 && keep.restores.is_none(),
            erases,
            first_stamp: None,
            names_old: false,
            marks_restored: expires_copy && is_old_namesake && old.is_some_and(Item::is_restored),
        };
        Ok(range.covers(&key.history()).then_some(keeping))
    }
}

/// What the write of `new` has kept of `old`, if it has kept one version since that.
pub fn kept_by(old: &Item, new: &Item) -> Option<Item> {
    let (next, unix_ms) = (new.versioning(), new.modified_unix_ms);
    let keeps_old = next.is_named && next.most_older == old.versioning().most_older + 1 && old.stamp() < new.stamp();
    Keeping {
        keeps_old,
        keeps_all: false,
        next,
        marker: None,
        unix_ms,
        erases: None,
        leaves_tombstone: false,
        first_stamp: None,
        names_old: false,
        marks_restored: false,
    }
    .kept(old, Some(new), new.stamp())
}

impl Keeping {
    /// What the old item becomes in the entry with this stamp, if it is kept.
    pub fn kept(&self, old: &Item, new: Option<&Item>, stamp: Stamp) -> Option<Item> {
        let is_shared = |blob: &_| self.keeps_all && new.is_some_and(|new| new.blobs().any(|other| other == *blob));
        let versioning = VersionInfo {
            is_named: self.names_old || old.versioning().is_named,
            most_older: self.next.most_older.saturating_sub(1),
            shared_bytes: old.blobs().filter(is_shared).map(|blob| blob.fingerprint.size_bytes).sum(),
            replaced_unix_ms: Some(self.unix_ms),
            order: self.next.order,
            first_stamp: self.first_stamp,
            ..old.versioning()
        };
        let stamped = Stamped { stamp, shares_date: old.shares_date(), ..old.stamped.unwrap_or_default() };
        self.keeps_old.then(|| Item { stamped: Some(stamped), versioning: Some(versioning.into()), ..old.clone() })
    }

    /// The one that a delete leaves.
    pub fn marker(&self, stamp: Stamp) -> Option<Item> {
        let versioning = VersionInfo { is_marker: true, replaced_unix_ms: Some(self.unix_ms), ..self.next };
        Some(Item {
            version: self.marker?,
            fingerprint: Fingerprint::default(),
            modified_unix_ms: self.unix_ms,
            attributes: Default::default(),
            form: Default::default(),
            tail: None,
            stamped: Some(Stamped { stamp, is_date_given: self.marks_restored, ..Stamped::default() }),
            versioning: Some(versioning.into()),
        })
    }

    pub fn marker_id(&self) -> Option<VersionId> {
        Some(self.marker(Stamp(0))?.id())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_golden::{Golden, samples::*};

    #[test]
    fn a_keeping_keeps_its_bytes() {
        let mut golden = Golden::default();
        for (leaves_tombstone, first_stamp) in [(false, None), (true, None), (false, Some(Stamp(2)))] {
            golden.record(Keeping {
                keeps_old: true,
                keeps_all: true,
                next: VersionInfo::default(),
                marker: Some(UNIQUE),
                unix_ms: 1,
                erases: Some(key()),
                leaves_tombstone,
                first_stamp,
                names_old: false,
                marks_restored: false,
            });
        }
        insta::assert_snapshot!(golden);
    }
}
