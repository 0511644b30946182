//! The state machine: each key's item, and a pointer to each of its blobs.
//!
//! Every change to a record goes through [`Items`], which keeps the list of live extents, the space
//! accounts, the owners of shared blobs and the list of missing blobs in step with it.
//!
//! A change fails if a lookup does, and is then half made. So the store must be dropped, and the log has the change made again.

use crate::{
    Result,
    checkpoint::Checkpoints,
    disk::DriveNumber,
    format::Table,
    garbage::Garbage,
    index::Index,
    model::{Extent, Located, Place, Record, Slot},
    owners,
    salvage::Mender,
    space::Space,
};
use oncekv_types::{AsOf, Blob, Fingerprint, Item, Key, Version};
use std::collections::{BTreeSet, VecDeque};

/// Further blobs that have one owner left stay flagged as shared.
const MOST_LONE: usize = 1 << 14;

/// The parts that a change to a record touches, borrowed for one change.
pub struct Items<'a> {
    pub index: &'a mut Index,
    pub space: &'a mut Space,
    pub garbage: &'a mut Garbage,
    pub health: &'a mut Health,
    pub mender: Option<&'a Mender>,
    /// The last one that is synced.
    pub batch: u64,
}

/// A key's next item, and the place of its own blob.
pub type Next = (Item, Option<AsOf>, Place);

/// Keeps a blob alive while its key changes, so that other keys can be given it. It must end before the next flush.
#[must_use]
pub struct Loan(Slot);

impl Loan {
    /// It owns the blob meanwhile, and no item has it.
    const OWNER: Key = Key::END;
}

/// A shared blob of which only some owners point at the copy yet. Meanwhile it is simply two blobs, so it may stay so.
pub struct HalfMoved {
    old: Slot,
    new: Slot,
    fingerprint: Fingerprint,
}

#[derive(Default)]
pub struct Health {
    missing_keys: u64,
    borrowed_bytes: u64,
    /// See [`crate::Store::repeated_bytes`].
    pub repeated_bytes: i64,
    /// Shared blobs that have lost all owners but this one.
    lone: Vec<(Key, Slot)>,
    damaged_total: u64,
    /// How many blobs have been listed for repair, as damaged or as lost.
    pub listed_total: u64,
    /// Of the latest blobs that were found damaged.
    damaged_keys: VecDeque<Key>,
    /// Whether a key has been repaired since `repairs_checkpoint` was asked for.
    has_new_repairs: bool,
    repairs_checkpoint: u64,
    /// The drives with a blob that has come to a key without being listed for repair, since the search for lost blobs last took these.
    pub passed_on: BTreeSet<DriveNumber>,
}

impl Health {
    pub fn new(missing_keys: u64, borrowed_bytes: u64) -> Self {
        Self { missing_keys, borrowed_bytes, ..Self::default() }
    }

    /// See [`owners::borrowed_bytes`].
    pub fn borrowed_bytes(&self) -> u64 {
        self.borrowed_bytes
    }

    pub fn has_lone(&self) -> bool {
        !self.lone.is_empty()
    }

    /// Those with a blob that waits for repair.
    pub fn missing_keys(&self) -> u64 {
        self.missing_keys
    }

    pub fn damaged_total(&self) -> u64 {
        self.damaged_total
    }

    pub fn damaged_keys(&self) -> impl Iterator<Item = &Key> {
        self.damaged_keys.iter()
    }

    /// The number of a checkpoint that covers every repair so far. Repairs are in no journal.
    pub fn secure_repairs(&mut self, checkpoints: &mut Checkpoints) -> u64 {
        if std::mem::take(&mut self.has_new_repairs) {
            self.repairs_checkpoint = checkpoints.request();
        }
        self.repairs_checkpoint
    }

    fn on_damage(&mut self, key: &Key) {
        const KEPT: usize = 256;
        self.damaged_total += 1;
        self.damaged_keys.truncate(KEPT - 1);
        self.damaged_keys.push_front(key.clone());
    }
}

impl Items<'_> {
    /// `place` is for the item's own blob. A blob that `old` has already stays where it is, unless it needs repair.
    pub fn put(
        &mut self,
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
        place: Place,
    ) -> Result<()> {
        let kept = |blob| Some(old?.blobs().find(|&(other, _)| other == blob)?.1.clone());
        let base = item.blobs().nth(1).map(|base| kept(base).unwrap_or_default());
        let own = self.better(kept(item.blob()), place);
        self.replace(key, old, Some(Record { item, as_of, own, base }))
    }

    /// Gives the blobs of `taken` to another key, whose `item` has them under its own names. They stay where they are.
    pub fn rename(
        &mut self,
        (from, taken): (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        assert!(from != key && has_same_blobs(&item, taken), "{item:?} can't take {taken:?}");
        self.clear(key, old)?;
        let own = self.pass_on(from, &taken.own)?;
        let base = taken.base.as_ref().map(|base| self.pass_on(from, base)).transpose()?;
        self.replace(from, Some(taken), None)?;
        self.replace(key, None, Some(Record { item, as_of, own, base }))
    }

    /// The same, but the first key keeps them too.
    pub fn share(
        &mut self,
        (from, lent): (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) -> Result<()> {
        assert!(from != key && has_same_blobs(&item, lent), "{item:?} can't share {lent:?}");
        self.clear(key, old)?;
        let mut flagged = lent.clone();
        let mut lend = |slot| self.lend(from, &mut flagged, slot);
        let (own, base) = (lend(&lent.own)?, lent.base.as_ref().map(lend).transpose()?);
        self.replace(key, None, Some(Record { item, as_of, own, base }))
    }

    /// Gives the blobs of `old` to a hidden key in the key's history. The key itself gets the `next` item as from [`Items::put`], or is deleted.
    ///
    /// It looks for a blob's owners only when the key gives up one that is shared, as that look may wait for the disk.
    pub fn keep(
        &mut self,
        (key, old): (&Key, &Record),
        (hidden, item): (&Key, Item),
        next: Option<Next>,
    ) -> Result<()> {
        assert!(key.history().contains(hidden) && has_same_blobs(&item, old), "{item:?} can't keep {old:?}");
        let (mut flagged, mut passed) = (old.clone(), Vec::new());
        let mut slots = old.blobs().map(|(blob, slot)| -> Result<Slot> {
            if next.as_ref().is_none_or(|(next, ..)| next.blobs().all(|other| other != blob)) {
                return Ok(passed.push_mut((blob.fingerprint.size_bytes, self.pass_on(key, slot)?)).1.clone());
            }
            let lent = self.lend(key, &mut flagged, slot)?;
            // The key stays the lesser owner, and a version borrows nothing from its own key.
            if lent.is_shared {
                owners::add(self.index, &lent, hidden);
                self.health.repeated_bytes += i64::from(blob.fingerprint.size_bytes);
            }
            Ok(lent)
        });
        let (own, base) = (slots.next().expect("every item has a blob")?, slots.next().transpose()?);
        drop(slots);
        match next {
            Some((next, as_of, place)) => self.put(key, Some(&flagged), next, as_of, place)?,
            None => self.replace(key, Some(&flagged), None)?,
        }
        passed.iter().try_for_each(|(size_bytes, slot)| self.take_up(hidden, slot, *size_bytes))?;
        self.set_record(hidden, None, Some(Record { item, as_of: old.as_of, own, base }))
    }

    /// Makes the key an owner of its record's slot, and returns that for another to take up.
    fn lend(&mut self, key: &Key, record: &mut Record, slot: &Slot) -> Result<Slot> {
        if slot.place.extents().is_empty() {
            return Ok(slot.clone());
        }
        if !self.is_own(key, slot)? {
            return Ok(Slot::default());
        }
        let shared = Slot { is_shared: true, ..slot.clone() };
        owners::add(self.index, slot, key);
        *record = record.with_place(slot, shared.clone());
        self.index.set_item(key, Some(record.clone()));
        Ok(shared)
    }

    /// An empty loan, unless the key has that blob intact.
    pub fn begin_loan(&mut self, key: &Key, mut record: Record, version: Version) -> Result<Loan> {
        let slot = record.slot(version).filter(|slot| !slot.needs_repair());
        let slot = slot.cloned().map(|slot| self.lend(key, &mut record, &slot)).transpose()?.unwrap_or_default();
        self.take_up(&Loan::OWNER, &slot, 0)?;
        Ok(Loan(slot))
    }

    pub fn supply_lent(&mut self, key: &Key, old: &Record, version: Version, Loan(slot): &Loan) -> Result<()> {
        if old.slot(version).is_some_and(Slot::needs_repair) && !slot.needs_repair() {
            let lacking = old.with_slot(version, Slot::default());
            self.replace(key, Some(old), Some(lacking.clone()))?;
            self.replace(key, Some(&lacking), Some(old.with_slot(version, slot.clone())))?;
        }
        Ok(())
    }

    pub fn end_loan(&mut self, Loan(slot): Loan) -> Result<()> {
        self.give_up(&Loan::OWNER, &slot, 0)
    }

    /// Makes the next blob that has one owner left a plain one again. That only spares
    /// lookups, so it can wait. Call it only while nobody has a record in hand.
    pub fn unshare_lone(&mut self) -> Result<()> {
        let Some((key, slot)) = self.health.lone.pop() else { return Ok(()) };
        if owners::first_sharing(self.index.view(), &key, &slot, 2)?.len() == 1 {
            let record = self.index.view().item(&key)?.expect("an owner has a record");
            let own = record.slots().find(|own| own.is_at(&slot)).expect("an owner has the slot");
            owners::remove(self.index, owners::name_of(&slot).expect("it has an owner"), &key);
            self.index.set_item(&key, Some(record.with_place(own, Slot { is_shared: false, ..own.clone() })));
        }
        Ok(())
    }

    /// For a key that is about to get another's slots. It may have those already: as an owner, or only in a record from the past.
    fn clear(&mut self, key: &Key, old: Option<&Record>) -> Result<()> {
        old.into_iter().try_for_each(|old| self.replace(key, Some(old), None))
    }

    /// Has the slot outlive its key's record.
    fn pass_on(&mut self, key: &Key, slot: &Slot) -> Result<Slot> {
        if self.sharing(key, slot)?.len() > 1 {
            return Ok(slot.clone());
        }
        if !self.is_own(key, slot)? {
            return Ok(Slot::default());
        }
        slot.place.extents().iter().for_each(|&extent| self.garbage.add_owner(extent));
        Ok(Slot { is_shared: false, ..slot.clone() })
    }

    /// Not if damage has brought the slot back, as its blocks may then be another's.
    fn is_own(&self, key: &Key, slot: &Slot) -> Result<bool> {
        let Some(mender) = self.mender else { return Ok(true) };
        let mut extents = slot.place.extents().iter();
        Ok(!self.sharing(key, slot)?.is_empty()
            || extents.try_fold(true, |all, &it| Result::Ok(all && mender.is_own(self.index, it, key)?))?)
    }

    /// Its first three owners, which tell whether it has one, two or more.
    fn sharing(&self, key: &Key, slot: &Slot) -> Result<Vec<Key>> {
        owners::first_sharing(self.index.view(), key, slot, 3)
    }

    /// Offers a place for one of the record's blobs.
    pub fn supply(&mut self, key: &Key, old: &Record, version: Version, place: Place) -> Result<()> {
        let slot = self.better(old.slot(version).cloned(), place);
        self.replace(key, Some(old), Some(old.with_slot(version, slot)))
    }

    fn better(&mut self, kept: Option<Slot>, offered: Place) -> Slot {
        match kept {
            Some(kept) if offered.is_nowhere() || !kept.needs_repair() => {
                self.garbage.bury(offered.extents());
                kept
            }
            _ => Slot::new(offered, self.batch),
        }
    }

    /// The key's record, if it still has the blob where it was located.
    fn unchanged(&self, from: &Located) -> Result<Option<Record>> {
        let record = self.index.view().item(&from.key)?;
        Ok(record.filter(|record| record.slot(from.version).is_some_and(|slot| slot.is_at(&from.slot))))
    }

    /// Those that are still where they were located.
    pub fn only_live<T>(&self, blobs: Vec<(Located, T)>) -> Result<Vec<(Located, T)>> {
        let if_live = |blob: (Located, T)| Ok(self.unchanged(&blob.0)?.map(|_| blob));
        blobs.into_iter().map(if_live).filter_map(Result::transpose).collect()
    }

    /// Points a key at a synced copy of its blob, unless that has been overwritten or moved since it was located.
    pub fn repoint(&mut self, from: &Located, to: Place) -> Result<Option<HalfMoved>> {
        let Some(old) = self.unchanged(from)? else {
            self.garbage.bury(to.extents());
            return Ok(None);
        };
        let slot = old.slot(from.version).expect("it is unchanged").clone();
        let has_others = self.sharing(&from.key, &slot)?.len() > 1;
        let new = Slot { is_shared: has_others && !to.extents().is_empty(), ..Slot::new(to, self.batch) };
        self.replace(&from.key, Some(&old), Some(old.with_slot(from.version, new.clone())))?;
        Ok(has_others.then_some(HalfMoved { old: slot, new, fingerprint: from.fingerprint }))
    }

    /// Points the next few owners at the copy. Returns how many, which is none once it is done.
    pub fn repoint_more(&mut self, HalfMoved { old, new, fingerprint }: &HalfMoved) -> Result<usize> {
        const AT_ONCE: usize = 16;
        if new.is_shared && self.first_owners(new, *fingerprint, 1)?.is_empty() {
            return Ok(0);
        }
        let mut owners = self.first_owners(old, *fingerprint, AT_ONCE + 2)?;
        // One that was left alone would lose its row among the owners, and so not be found again.
        if owners.len() == AT_ONCE + 2 {
            owners.truncate(AT_ONCE);
        }
        for (key, record) in &owners {
            self.replace(key, Some(record), Some(record.with_place(old, new.clone())))?;
        }
        Ok(owners.len())
    }

    /// A record from the past may have had another blob in that very slot. So may a later one, if the blob has died.
    fn first_owners(&self, slot: &Slot, fingerprint: Fingerprint, most: usize) -> Result<Vec<(Key, Record)>> {
        let (view, mut found) = (self.index.view(), Vec::new());
        for key in owners::of(view, owners::name_of(slot).expect("only blocks are shared")) {
            let key = key?;
            let record = view.item(&key)?.expect("an owner has a record");
            if record.blobs().any(|(blob, own)| own.is_at(slot) && blob.fingerprint == fingerprint) {
                found.push((key, record));
            }
            if found.len() == most {
                break;
            }
        }
        Ok(found)
    }

    /// A blob that has died since it was located is not damaged: its blocks may have been written again.
    pub fn mark_damaged(&mut self, blob: &Located, cause: &str) -> Result<()> {
        if self.mark_lost(blob)? {
            let region = blob.place().extents().first().map(Extent::region);
            tracing::warn!(key = ?blob.key, ?region, cause, "a value is damaged, and will be repaired from a peer");
            self.health.on_damage(&blob.key);
        }
        Ok(())
    }

    /// Lists it for repair. Returns whether it has: not if it is listed already, or has died since it was located.
    pub fn mark_lost(&mut self, blob: &Located) -> Result<bool> {
        let intact = |old: &Record| old.slot(blob.version).is_some_and(|slot| !slot.needs_repair());
        let Some(old) = self.unchanged(blob)?.filter(intact) else { return Ok(false) };
        // It may have been shared since it was located.
        let slot = old.slot(blob.version).expect("it is unchanged");
        let new = old.with_slot(blob.version, Slot { damaged: true, ..slot.clone() });
        self.replace(&blob.key, Some(&old), Some(new))?;
        self.health.listed_total += 1;
        Ok(true)
    }

    /// Takes it off the list for repair, unless it has died or moved since it was located.
    pub fn unmark(&mut self, blob: &Located) -> Result<()> {
        if let Some(old) = self.unchanged(blob)?
            && let Some(slot) = old.slot(blob.version).filter(|slot| slot.damaged)
        {
            let new = old.with_slot(blob.version, Slot { damaged: false, ..slot.clone() });
            self.replace(&blob.key, Some(&old), Some(new))?;
        }
        Ok(())
    }

    pub fn replace(&mut self, key: &Key, old: Option<&Record>, record: Option<Record>) -> Result<()> {
        let new = record.as_ref();
        only_in(old, new).try_for_each(|(blob, slot)| self.give_up(key, slot, blob.fingerprint.size_bytes))?;
        only_in(new, old).try_for_each(|(blob, slot)| self.take_up(key, slot, blob.fingerprint.size_bytes))?;
        self.set_record(key, old, record)
    }

    /// For a record whose slots have been accounted for.
    fn set_record(&mut self, key: &Key, old: Option<&Record>, record: Option<Record>) -> Result<()> {
        let missing = record.as_ref().is_some_and(Record::needs_repair);
        let was_missing = old.is_some_and(Record::needs_repair)
            && self.mender.map_or(Ok(true), |mender| mender.is_listed_for_repair(self.index.view(), key))?;
        if missing != was_missing {
            self.index.flip(Table::Damaged, key.raw(), missing);
            self.health.has_new_repairs |= !missing;
            self.health.missing_keys =
                if missing { self.health.missing_keys + 1 } else { self.health.missing_keys - 1 };
        }
        for slot in record.iter().flat_map(Record::slots).filter(|slot| !slot.damaged) {
            let drive = slot.place.extents().first().and_then(|extent| extent.segment.drive());
            let is_new = |_: &_| old.into_iter().flat_map(Record::slots).all(|had| had.damaged || !had.is_at(slot));
            self.health.passed_on.extend(drive.filter(is_new));
        }
        self.index.set_item(key, record);
        Ok(())
    }

    fn give_up(&mut self, key: &Key, slot: &Slot, size_bytes: u32) -> Result<()> {
        let sharing = if slot.is_shared { self.sharing(key, slot)? } else { Vec::new() };
        if !sharing.is_empty() {
            owners::remove(self.index, owners::name_of(slot).expect("it has owners"), key);
        }
        let heir = sharing.iter().find(|owner| *owner != key);
        match heir.map(|_| self.has_other_version(key, slot)).transpose()? {
            Some(true) => self.health.repeated_bytes -= i64::from(size_bytes),
            Some(false) => self.health.borrowed_bytes -= slot.place.disk_bytes(),
            None => {}
        }
        let is_noted = sharing.len() == 2 && self.health.lone.len() < MOST_LONE;
        self.health.lone.extend(heir.filter(|_| is_noted).map(|heir| (heir.clone(), slot.clone())));
        heir.filter(|heir| key < *heir).into_iter().for_each(|heir| owners::list_under(self.index, slot, heir));
        for &extent in slot.place.extents() {
            match heir {
                // A snapshot of this key may need it after the last owner has gone.
                Some(_) => self.garbage.add_owner(extent),
                None if self.unlist(extent, key)? => self.space.detach(extent),
                None => continue,
            }
            self.garbage.bury_live(key, extent, slot.since_batch);
        }
        Ok(())
    }

    fn take_up(&mut self, key: &Key, slot: &Slot, size_bytes: u32) -> Result<()> {
        if let Some(name) = slot.is_shared.then(|| owners::name_of(slot)).flatten() {
            let least = owners::of(self.index.view(), name).next().transpose()?;
            owners::add(self.index, slot, key);
            match least.as_ref().map(|_| self.has_other_version(key, slot)).transpose()? {
                Some(true) => self.health.repeated_bytes += i64::from(size_bytes),
                Some(false) => self.health.borrowed_bytes += slot.place.disk_bytes(),
                None => {}
            }
            if let Some(least) = &least {
                if key < least {
                    owners::list_under(self.index, slot, key);
                }
                return Ok(());
            }
        }
        for &extent in slot.place.extents() {
            self.space.attach(extent);
            self.index.list_extent(extent, key);
        }
        Ok(())
    }

    /// For a slot that has other owners.
    fn has_other_version(&self, key: &Key, slot: &Slot) -> Result<bool> {
        owners::has_other_version(self.index.view(), owners::name_of(slot).expect("it has owners"), key)
    }

    /// Returns whether it was the key's.
    fn unlist(&mut self, extent: Extent, key: &Key) -> Result<bool> {
        if let Some(mender) = self.mender {
            return mender.unlist(self.index, extent, key);
        }
        self.index.unlist_extent(extent);
        Ok(true)
    }
}

fn has_same_blobs(item: &Item, other: &Record) -> bool {
    let fingerprints = |item: &Item| item.blobs().map(|blob| blob.fingerprint);
    fingerprints(item).eq(fingerprints(&other.item))
}

/// The slots of `record` that `other` doesn't have. An item from the past may name the very blocks that its key's next blob has.
fn only_in<'a>(record: Option<&'a Record>, other: Option<&'a Record>) -> impl Iterator<Item = (Blob, &'a Slot)> {
    let blobs = |record: Option<&'a Record>| record.into_iter().flat_map(Record::blobs);
    blobs(record).filter(move |(_, slot)| blobs(other).all(|(_, other)| !other.is_at(slot)))
}
