//! Applies the entries with which a copy [stages and installs](oncekv_types::Stage) its source's rows.
//!
//! A staged row is an item in its key's history, so it can share blobs with the key's other rows. Installing renames it.
//!
//! Invariant: from a key's current value down its kept versions, stamps never rise, as if writes had made them in turn.

use super::{guesses::Certainty, history, intents, watchers::Fate, write::Applying};
use itertools::Itertools;
use oncekv_replication::{InstallCommand, Put, RowEdit, StageCommand};
use oncekv_storage::{Place, Record, Result, View};
use oncekv_types::{
    Form, GivenDate, Installing, Item, Key, MAX_VERSIONS, MirrorRefusal, Order, Outcome, PIECES, Row, Staging, Stamp,
    Stamped, Step, Version, VersionInfo,
};
use std::collections::{BTreeMap, BTreeSet};

const STALE: Fate = Fate::Written(Outcome::NotMirrored(MirrorRefusal::Stale));

/// Of one key, in one entry. A row costs about 18 lookups, and the node answers nobody meanwhile.
const MOST_ROWS: usize = 2048;

/// What an entry does to one key. Each row comes with its own key in the index.
pub struct KeyInstall {
    pub is_dropped: bool,
    /// The staged rows that it takes: the current value, the kept versions from the oldest on, and then their removals.
    pub taken: Vec<(Key, Item)>,
    /// They were too many, and the rest need another entry. Readers see the history with a gap until then.
    pub is_unfinished: bool,
    /// The rows that stay, and are newer than one that it adds.
    pub restamped: Vec<(Key, Item)>,
    /// The least stamp of the staged rows that it leaves.
    pub least_left: Option<Stamp>,
}

impl KeyInstall {
    pub fn of(view: &View, key: &Key, installing: Installing) -> Result<Self> {
        let staged: Vec<_> = history::staged(view, key).map_ok(|(at, record)| (at, record.item)).try_collect()?;
        let is_taken = |(_, item): &(Key, Item)| installing.takes(item.staged().expect("it lies among staged rows"));
        let (mut taken, left): (Vec<_>, Vec<_>) = staged.into_iter().partition(is_taken);
        let is_dropped = match installing {
            Installing::UpTo(_) => false,
            Installing::IfAbsent { .. } => history::versions(view, key).next().transpose()?.is_some(),
            Installing::Drop | Installing::Purge => true,
        };
        taken.sort_by_key(|(at, item)| at.order().map(|order| (is_removal(item), order)));
        // After its first entry, the key would no longer be absent.
        let is_unfinished = taken.len() > MOST_ROWS && (is_dropped || matches!(installing, Installing::UpTo(_)));
        taken.truncate(if is_unfinished { MOST_ROWS } else { taken.len() });
        let mut restamped = Vec::new();
        let mut added = taken.iter().filter(|(_, item)| !is_dropped && !is_removal(item));
        if let Some(oldest) = added.find_map(|(at, _)| Some(key.kept_at(at.order()?))) {
            let replaced = BTreeSet::from_iter(taken.iter().map(|(at, _)| at.order()));
            for row in history::versions(view, key) {
                let (at, record) = row?;
                if at >= oldest {
                    break;
                }
                restamped.extend((!replaced.contains(&at.order())).then_some((at, record.item)));
            }
        }
        Ok(Self {
            is_dropped,
            taken,
            is_unfinished,
            restamped,
            least_left: left.iter().map(|(_, item)| item.stamp()).min(),
        })
    }
}

fn is_removal(item: &Item) -> bool {
    item.staged().is_some_and(|staged| staged.is_removal)
}

/// A current value has two places where it may be staged, and is in at most one.
fn is_staged_elsewhere(view: &View, at: &Key) -> Result<bool> {
    let key = Some(at.installed()).filter(|key| !key.is_kept());
    let other = key.and_then(|key| [key.staged_row(None), key.padded_staged_row()].into_iter().find(|it| it != at));
    Ok(other.map(|other| view.item(&other)).transpose()?.flatten().is_some())
}

/// Whether the item's blobs give the row's value.
pub fn has_value_of(item: &Item, row: &Row) -> bool {
    !item.is_marker() && item.row().is_some_and(|own| (own.version, own.size_bytes) == (row.version, row.size_bytes))
}

/// A staged item with no bytes.
fn empty_item(row: Row, order: Option<Order>, staging: Staging, stamp: Stamp) -> Item {
    let Row { version, first_version, is_named, modified_unix_ms, shares_date, replaced_unix_ms, rules, .. } = row;
    let versioning = VersionInfo {
        is_named,
        // The key's next write counts them.
        most_older: MAX_VERSIONS as u32,
        is_marker: order.is_some_and(|order| order.is_marker),
        replaced_unix_ms: order.map(|_| replaced_unix_ms.unwrap_or(0)),
        first_version: Some(first_version).filter(|first| *first != version),
        order: order.map(|order| order.stamp),
        staged: Some(staging),
        ..VersionInfo::default()
    };
    let stamped = Some(Stamped { stamp, shares_date, is_date_given: true, rules, ..Stamped::default() });
    let (fingerprint, form, tail) = Default::default();
    let (attributes, versioning) = (row.attributes, Some(versioning.into()));
    Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning }
}

/// Gives the item the value of `stored`, and all that is known of where that came from.
fn with_blobs_of(mut item: Item, stored: &Item) -> Item {
    let Stamped { origin, mirrored, has_moved_base, .. } = stored.stamped.unwrap_or_default();
    item.stamped = item.stamped.map(|own| Stamped { origin, mirrored, has_moved_base, ..own });
    item.attributes.extend(stored.attributes.get(PIECES).map(|summary| (PIECES.to_owned(), summary.to_owned())));
    Item { fingerprint: stored.fingerprint, form: stored.form, tail: stored.tail.clone(), ..item }
}

/// `None` unless the lender still has the blob that the edit was made for.
fn edited(lent: &Item, RowEdit { blob, patch, fingerprint }: RowEdit, version: Version) -> Option<Item> {
    let formed = Some(lent.formed()).filter(|formed| formed.blob() == blob)?;
    let mut item = formed.extended(version, &formed.extension(patch, fingerprint.size_bytes, 0));
    item.tail.iter_mut().for_each(|tail| tail.checksum = Some(fingerprint.checksum));
    Some(Item { stamped: lent.stamped.map(|stamped| Stamped { origin: None, ..stamped }), ..item })
}

impl Applying<'_> {
    /// `at` is the staged row's key. The entry's `id` names its blob. It is void if its lender has changed since its leader looked.
    pub fn stage_row(
        &mut self,
        id: Version,
        at: &Key,
        StageCommand { ticket, round, row, put, base, lender, edit }: StageCommand,
        certainty: &Certainty,
        place: Place,
    ) -> Result<Fate> {
        let stamps = &mut self.replicas.at(self.range).stamps;
        if ticket < stamps.mirror_fence {
            return Ok(self.refuse(place, STALE));
        }
        let lent = lender.as_ref().map(|lender| self.env.store.view().item(lender)).transpose()?.flatten();
        let lent = lent.map(|record| record.item);
        let lent = match edit {
            Some(edit) => lent.zip(row.as_ref()).and_then(|(lent, row)| edited(&lent, edit, row.version)),
            None => lent,
        };
        let is_lent = match (&put, &row) {
            (Some(Put { form: Form::Delta { base, .. }, .. }), _) => {
                lent.as_ref().is_some_and(|lent| lent.blobs().any(|blob| blob == base.blob))
            }
            (None, Some(row)) if lender.is_some() => lent.as_ref().is_some_and(|lent| has_value_of(lent, row)),
            _ => true,
        };
        if !is_lent || is_staged_elsewhere(self.env.store.view(), at)? {
            return Ok(self.refuse(place, Fate::Void));
        }
        stamps.note_staged(at.order());
        let staging = Staging { round, is_removal: row.is_none() };
        let mut item = empty_item(row.unwrap_or_default(), at.order(), staging, stamps.last);
        let old = self.env.store.view().item(at)?;
        let as_of = certainty.as_of(old.as_ref());
        match (put, lender.zip(lent)) {
            (Some(Put { fingerprint, form, .. }), lent) => {
                let has_moved_base = lent.as_ref().is_some_and(|(_, lent)| lent.has_moved_base());
                item.stamped =
                    item.stamped.map(|it| Stamped { origin: Some(id), mirrored: base, has_moved_base, ..it });
                self.replicas.client_bytes += u64::from(fingerprint.size_bytes);
                self.store(at, old.as_ref(), Item { fingerprint, form, ..item }, as_of, place)?;
                if let (Form::Delta { base, .. }, Some((lender, _))) = (form, lent) {
                    self.env.store.share_blob(&lender, at, base.blob)?;
                }
            }
            (None, Some((lender, lent))) if lender == *at => {
                self.store(at, old.as_ref(), with_blobs_of(item, &lent), as_of, Place::default())?
            }
            (None, Some((lender, lent))) => {
                old.iter().try_for_each(|old| self.delete(at, old))?;
                let record = self.env.store.view().item(&lender)?.expect("it has just been seen");
                self.share((&lender, &record), at, None, with_blobs_of(item, &lent), as_of)?;
            }
            (None, None) => {
                old.iter().try_for_each(|old| self.delete(at, old))?;
                if !staging.is_removal || self.env.store.view().item(&at.installed())?.is_some() {
                    self.note_stored(at, None, &item);
                    self.env.store.writable(self.replicas.custody).put_empty(at, item, self.as_of)?;
                }
            }
        }
        Ok(Fate::Written(Outcome::Staged))
    }

    pub fn install(&mut self, InstallCommand { ticket, installing, keys, .. }: InstallCommand) -> Result<Fate> {
        let replica = self.replicas.at(self.range);
        if ticket < replica.stamps.mirror_fence {
            return Ok(STALE);
        }
        if installing.has_lost_rows(&replica.stamps) {
            return Ok(Fate::Void);
        }
        if installing == Installing::Purge {
            replica.stamps.lose_staged_rows();
        }
        for key in keys.iter().filter(|_| !installing.only_drops()) {
            if intents::get(self.env.store.view(), replica, key)?.is_some() {
                return Ok(Fate::Void);
            }
        }
        let mut done = Step { keys: 0, next: Key::default() };
        for key in &keys {
            let install = KeyInstall::of(self.env.store.view(), key, installing)?;
            done.keys += u64::from(
                !install.taken.is_empty() && !install.is_unfinished && (!install.is_dropped || installing.only_drops()),
            );
            self.install_key(key, install)?;
        }
        Ok(Fate::Stepped(done))
    }

    /// Each record is read afresh, since a change to one changes those that share its blobs.
    fn install_key(&mut self, key: &Key, KeyInstall { is_dropped, taken, restamped, .. }: KeyInstall) -> Result<()> {
        // A version that is kept, or brought back, leaves one place for another.
        let mut first_stamps = BTreeMap::new();
        for (at, _) in taken.iter().filter(|_| !is_dropped) {
            let old = self.env.store.view().item(&key.row(at.order()))?;
            first_stamps.extend(old.map(|old| (old.item.first_version(), old.item.first_stamp())));
        }
        for (at, item) in taken {
            let to = key.row(at.order());
            if !is_dropped && !is_removal(&item) {
                self.install_row(&at, &to, first_stamps.get(&item.first_version()).copied())?;
                continue;
            }
            if !is_dropped {
                self.replicas.at(self.range).stamps.note_unrecorded_move();
            }
            for gone in [Some(&at), (!is_dropped).then_some(&to)].into_iter().flatten() {
                self.env.store.view().item(gone)?.iter().try_for_each(|record| self.delete(gone, record))?;
            }
        }
        let stamp = self.replicas.at(self.range).stamps.last;
        for (at, item) in restamped {
            let old = self.env.store.view().item(&at)?;
            let stamped = Stamped { stamp, shares_date: item.shares_date(), ..item.stamped.unwrap_or_default() };
            let mut new = Item { stamped: Some(stamped), ..item.clone() };
            if let Some(info) = &mut new.versioning {
                info.order = item.kept_order().map(|order| order.stamp).or(info.order);
                info.first_stamp = Some(item.first_stamp());
            }
            self.store(&at, old.as_ref(), new, Some(self.as_of), Place::default())?;
        }
        Ok(())
    }

    fn install_row(&mut self, at: &Key, to: &Key, first_stamp: Option<Stamp>) -> Result<()> {
        let view = self.env.store.view();
        let (staged, old) = (view.item(at)?.expect("it has been listed"), view.item(to)?);
        let stamps = &self.replicas.at(self.range).stamps;
        let mut item = staged.item.clone();
        let info = VersionInfo { staged: None, first_stamp, ..item.versioning() };
        let stamped = Stamped { stamp: stamps.last, ..item.stamped.expect("it has been staged") };
        if to.is_kept() {
            (item.stamped, item.versioning) = (Some(stamped), Some(info.into()));
            old.iter().for_each(|_| self.note_history_changed(to));
        } else {
            let info = VersionInfo { order: Some(stamps.order()).filter(|order| *order != stamps.last), ..info };
            item.versioning = (info.is_named || info.first_version.is_some()).then(|| info.into());
            self.date_installed(to, old.as_ref(), &mut item, stamped)?;
        }
        self.rename((at, &staged), to, old.as_ref(), item, Some(self.as_of))?;
        Ok(())
    }

    /// It keeps its source's date, and learns which dates the key has had here.
    fn date_installed(&mut self, key: &Key, old: Option<&Record>, item: &mut Item, staged: Stamped) -> Result<()> {
        let given = GivenDate { is_shared: staged.shares_date, ..GivenDate::new(item.modified_unix_ms) };
        self.date(key, old, item, Some(given))?;
        item.stamped = item.stamped.map(|Stamped { past, shares_date, .. }| Stamped { past, shares_date, ..staged });
        Ok(())
    }
}
