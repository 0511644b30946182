//! Applies the changes to keys' [histories](history). None reads or writes a value.

use super::{
    history::{self, Keeping, Replacement},
    intents, tombstones,
    write::Applying,
};
use itertools::Itertools;
use oncekv_replication::Searched;
use oncekv_storage::{Next, Place, Record, Result};
use oncekv_types::{
    AsOf, Condition, GivenDate, Item, Keep, Key, Outcome, Past, Tombstone, Version, VersionId, VersionInfo,
};

impl Applying<'_> {
    /// `None` if the key can keep no more.
    pub fn plan_keeping(
        &mut self,
        key: &Key,
        old: Option<&Item>,
        (keep, searched): (Keep, &Searched),
        marker: Option<Version>,
    ) -> Result<Option<Keeping>> {
        let unix_ms = self.time.expect("an entry with no time keeps nothing").unix_ms;
        let replica = self.replicas.at(self.range);
        let range = (&replica.group.range().span, replica.shape());
        let order = Some(replica.stamps.order()).filter(|order| *order != replica.stamps.last);
        let first_stamp = old.filter(|_| replica.stamps.tracks_histories()).map(Item::first_stamp);
        let replacement = Replacement { key, old, keep, searched, marker, unix_ms, order };
        let mut keeping = replacement.plan(self.env.store.view(), range, &mut replica.full_keys)?;
        if let Some(keeping) = &mut keeping {
            keeping.first_stamp = first_stamp;
            // A change of tags puts the same version again.
            keeping.next.first_stamp =
                first_stamp.filter(|_| keeping.next.first_version == old.map(Item::first_version));
        }
        Ok(keeping)
    }

    /// Gives the key its `next` item, or deletes it.
    pub fn replace_keeping(
        &mut self,
        key: &Key,
        old: Option<&Record>,
        mut next: Option<Next>,
        keeping: &Keeping,
    ) -> Result<()> {
        next.iter_mut().for_each(|(item, ..)| item.versioning = Some(keeping.next.into()));
        let new = next.as_ref().map(|(item, ..)| item);
        if let Some((old, kept)) = old.zip(self.extend_history(key, old, new, keeping)?) {
            match new {
                Some(new) => self.note_stored(key, Some(old), new),
                None => self.note_deleted(key, old),
            }
            self.env.store.writable(self.replicas.custody).keep(key, old, kept, next)?;
        } else if let Some((item, as_of, place)) = next {
            self.store(key, old, item, as_of, place)?;
        } else if let Some(old) = old {
            self.delete(key, old)?;
        }
        Ok(())
    }

    /// For a key that is about to take another's item, or to give away its own. Until then it shares its blobs with the kept version.
    /// `new` is an item that builds on the key's own.
    pub fn keep_before_move(&mut self, key: &Key, new: Option<&Item>, keeping: &Keeping) -> Result<()> {
        let old = self.env.store.writable(self.replicas.custody).replaced_by_entry(key)?;
        if let Some((old, kept)) = old.as_deref().zip(self.extend_history(key, old.as_deref(), new, keeping)?) {
            self.env.store.writable(self.replicas.custody).share(
                (key, old),
                &kept.position(key),
                None,
                kept,
                old.as_of,
            )?;
        }
        Ok(())
    }

    /// Returns what is kept of the old item. That has been counted, and the caller must store it.
    fn extend_history(
        &mut self,
        key: &Key,
        old: Option<&Record>,
        new: Option<&Item>,
        keeping: &Keeping,
    ) -> Result<Option<Item>> {
        let stamps = &mut self.replicas.at(self.range).stamps;
        stamps.has_kept = true;
        let (kept, marker) =
            (old.and_then(|old| keeping.kept(&old.item, new, stamps.last)), keeping.marker(stamps.last));
        if let Some(hidden) = keeping.erases.as_ref().filter(|_| keeping.leaves_tombstone)
            && let Some(null) = self.env.store.view().item(hidden)?.filter(|null| !null.item.is_marker())
        {
            self.note_destroyed(&key.destroyed(null.item.first_version().digest()));
        }
        keeping.erases.iter().try_for_each(|hidden| self.erase_if_any(hidden))?;
        for item in kept.iter().chain(&marker) {
            // A forced recovery may apply an entry again.
            self.erase_if_any(&item.position(key))?;
            self.note_stored(&item.position(key), None, item);
        }
        if let Some(unix_ms) = kept.iter().chain(&marker).find_map(Item::replaced_unix_ms) {
            self.note_if_late(unix_ms);
        }
        if let Some(marker) = marker {
            self.env.store.writable(self.replicas.custody).put_empty(&marker.position(key), marker, self.as_of)?;
        }
        Ok(kept)
    }

    fn erase_if_any(&mut self, hidden: &Key) -> Result<()> {
        assert!(hidden.is_kept(), "{hidden:?} is no kept version");
        self.env.store.view().item(hidden)?.iter().try_for_each(|record| self.delete(hidden, record))
    }

    pub fn erase_kept(&mut self, keys: &[Key]) -> Result<()> {
        for hidden in keys {
            if intents::get(self.env.store.view(), self.replicas.at(self.range), &hidden.client_key())?.is_none() {
                self.erase_if_any(hidden)?;
            }
        }
        Ok(())
    }

    /// A value that comes back gets this version. With `None`, none does.
    pub fn erase(
        &mut self,
        key: &Key,
        (id, searched): (VersionId, &Searched),
        condition: &Condition,
        version: Option<Version>,
        as_of: impl Fn(&Record) -> Option<AsOf>,
    ) -> Result<Outcome> {
        let view = self.env.store.view();
        let Some((found, erased)) = history::select_after(view, key, id, searched)? else {
            return Ok(Outcome::Unchanged);
        };
        if !condition.holds(Some(&erased.item)) {
            return Ok(Outcome::ConditionFailed { current: Some(erased.item.version) });
        }
        if searched.has_too_many_unnamed {
            return Ok(Outcome::TooManyVersions);
        }
        let (was_marker, newest) = (erased.item.is_marker(), history::versions(view, key).next().transpose()?);
        // A key that was deleted under no rule has no marker, and stays deleted.
        let was_latest = found == *key || (was_marker && newest.is_some_and(|(newest, _)| newest == found));
        self.delete(&found, &erased)?;
        if searched.leaves_tombstone && !was_marker {
            self.note_destroyed(&key.destroyed(erased.item.first_version().digest()));
        }
        if let Some(unnamed) = searched.unnamed.as_ref().filter(|_| erased.item.id() == VersionId::Null) {
            let unseen = history::unseen(self.env.store.view(), key, searched.up_to).map_ok(|(hidden, _)| hidden);
            for hidden in unseen.collect::<Result<Vec<_>>>()?.iter().chain(unnamed).filter(|hidden| found < **hidden) {
                self.name(hidden, version.is_none(), &as_of)?;
            }
        }
        let before = history::versions(self.env.store.view(), key).next().transpose()?;
        if let Some((hidden, before)) = before.filter(|(_, before)| was_latest && !before.item.is_marker())
            && let Some(version) = version
        {
            // Only an entry of format 6 leaves one.
            let is_of_format_6 = searched.leaves_tombstone;
            let version = if is_of_format_6 { before.item.version.brought_back(version) } else { version };
            let mut item = self.brought_back(key, &before.item, version)?;
            let VersionInfo { is_named, first_version, is_client_s, .. } = before.item.versioning();
            let was_put = first_version.is_none() && (is_named || item.attributes.contains_key(oncekv_types::PUT_AT));
            let is_marked = is_of_format_6 && before.item.is_restored() && (is_client_s || was_put);
            item.versioning.iter_mut().for_each(|it| it.is_client_s = is_marked);
            self.rename((&hidden, &before), key, None, item, as_of(&erased))?;
        }
        Ok(Outcome::Erased { was_marker })
    }

    /// Every entry that erases a kept version, or changes what clients can tell of it, comes through here.
    pub fn note_history_changed(&mut self, hidden: &Key) {
        let replica = self.replicas.at(self.range);
        replica.full_keys.note_erased(hidden);
        if replica.stamps.tracks_histories() && !self.leave_tombstone(&hidden.client_key().history_tombstone()) {
            let stamps = &mut self.replicas.at(self.range).stamps;
            stamps.erase_of_history(stamps.last);
        }
    }

    /// For the mirror of release 0.6.0, until format 7.
    fn note_destroyed(&mut self, name: &Key) {
        if !self.replicas.at(self.range).stamps.tracks_histories() {
            self.leave_tombstone(name);
        }
    }

    /// Returns whether there was room for it.
    fn leave_tombstone(&mut self, name: &Key) -> bool {
        let replica = self.replicas.at(self.range);
        let Some(time) = self.time.filter(|time| !time.skips_tombstones && replica.range().span.contains(name)) else {
            return false;
        };
        let tombstone =
            Tombstone { stamp: replica.stamps.last, past: Past::of(0, time.unix_ms), ..Tombstone::default() };
        replica.stamps.has_had_tombstones = true;
        tombstones::save(self.env.store.writable(self.replicas.custody), name, &tombstone);
        true
    }

    /// S3 has shown it by that name, while a newer version was `null`.
    /// A copy's erasure leaves one that was [restored with no id](Item::is_restored_without_id).
    fn name(&mut self, hidden: &Key, is_by_copy: bool, as_of: impl Fn(&Record) -> Option<AsOf>) -> Result<()> {
        let stays = |item: &Item| is_by_copy && item.is_restored_without_id();
        let old = self.env.store.view().item(hidden)?;
        if let Some(old) = old.filter(|old| old.item.id() == VersionId::Null && !stays(&old.item)) {
            let versioning = Some(VersionInfo { is_named: true, ..old.item.versioning() }.into());
            self.store(hidden, Some(&old), Item { versioning, ..old.item.clone() }, as_of(&old), Place::default())?;
            self.note_history_changed(hidden);
        }
        Ok(())
    }

    /// It keeps its id and its date. Its version is new, since a condition on the old one must not hold again.
    fn brought_back(&mut self, key: &Key, kept: &Item, version: Version) -> Result<Item> {
        let (VersionInfo { is_named, most_older, .. }, first_version) = (kept.versioning(), Some(kept.first_version()));
        let first_stamp = self.replicas.at(self.range).stamps.tracks_histories().then(|| kept.first_stamp());
        let versioning = VersionInfo { is_named, most_older, first_version, first_stamp, ..VersionInfo::default() };
        let versioning = Some(versioning.into());
        let mut item = Item { version, versioning, ..kept.clone() };
        let given = GivenDate { is_shared: kept.shares_date(), ..GivenDate::new(kept.modified_unix_ms) };
        let before = self.take_tombstone(key)?;
        self.begin(&mut item, before, Some(given));
        item.set_has_moved_base(kept.has_moved_base());
        if let Some(stamped) = &mut item.stamped {
            stamped.origin = kept.tail.is_none().then(|| kept.formed_version());
            // Or a standby would take a client's value for a restored one, and destroy it.
            stamped.is_date_given = kept.is_restored();
            stamped.rules = kept.stamped.and_then(|it| it.rules);
        }
        Ok(item)
    }
}
