//! The state machine: each key's item, and a pointer to each of its blobs.
//!
//! Every change to a record goes through [`Items::replace`], which keeps the list of live extents, the space
//! accounts and the list of missing blobs in step with it.

use crate::{
    Result,
    checkpoint::Checkpoints,
    format::Table,
    garbage::Garbage,
    index::Index,
    model::{Extent, Located, Place, Record, Slot},
    salvage::Mender,
    space::Space,
};
use oncekv_types::{AsOf, Item, Key, Version};
use std::collections::VecDeque;

/// The parts that a change to a record touches, borrowed for one change.
pub struct Items<'a> {
    pub index: &'a mut Index,
    pub space: &'a mut Space,
    pub garbage: &'a mut Garbage,
    pub health: &'a mut Health,
    pub mender: Option<&'a mut Mender>,
    /// The last one that is synced.
    pub batch: u64,
}

#[derive(Default)]
pub struct Health {
    missing_keys: u64,
    damaged_total: u64,
    /// Of the latest blobs that were found damaged.
    damaged_keys: VecDeque<Key>,
    /// Whether a key has been repaired since `repairs_checkpoint` was asked for.
    has_new_repairs: bool,
    repairs_checkpoint: u64,
}

impl Health {
    pub fn new(missing_keys: u64) -> Self {
        Self { missing_keys, ..Self::default() }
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
    pub fn put(&mut self, key: &Key, old: Option<&Record>, item: Item, as_of: Option<AsOf>, place: Place) {
        let kept = |blob| Some(old?.blobs().find(|&(other, _)| other == blob)?.1.clone());
        let base = item.blobs().nth(1).map(|base| kept(base).unwrap_or_default());
        let own = self.better(kept(item.blob()), place);
        self.replace(key, old, Some(Record { item, as_of, own, base }));
    }

    /// Gives the blobs of `taken` to another key, whose `item` has them under its own names. They stay where they are.
    pub fn rename(
        &mut self,
        (from, taken): (&Key, &Record),
        key: &Key,
        old: Option<&Record>,
        item: Item,
        as_of: Option<AsOf>,
    ) {
        let fingerprints = |item: &Item| item.blobs().map(|blob| blob.fingerprint);
        assert!(from != key && fingerprints(&item).eq(fingerprints(&taken.item)), "{item:?} can't take {taken:?}");
        let (own, base) = (self.pass_on(from, &taken.own), taken.base.as_ref().map(|base| self.pass_on(from, base)));
        self.replace(from, Some(taken), None);
        self.replace(key, old, Some(Record { item, as_of, own, base }));
    }

    pub fn take_blob(&mut self, key: &Key, old: &Record, version: Version) -> Place {
        let Some(slot) = old.slot(version).filter(|slot| !slot.needs_repair()) else { return Place::default() };
        let place = self.pass_on(key, slot).place;
        self.replace(key, Some(old), Some(old.with_slot(version, Slot::default())));
        place
    }

    /// Has the slot outlive its key's record. One that damage has brought back is left behind, as its blocks may be another's.
    fn pass_on(&mut self, key: &Key, slot: &Slot) -> Slot {
        let extents = slot.place.extents();
        if self.mender.as_mut().is_some_and(|mender| !extents.iter().all(|&it| mender.is_own(self.index, it, key))) {
            return Slot::default();
        }
        extents.iter().for_each(|&extent| self.garbage.add_owner(extent));
        slot.clone()
    }

    /// Offers a place for one of the record's blobs.
    pub fn supply(&mut self, key: &Key, old: &Record, version: Version, place: Place) {
        let slot = self.better(old.slot(version).cloned(), place);
        self.replace(key, Some(old), Some(old.with_slot(version, slot)));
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

    /// Points at a synced copy of a blob, unless it has been overwritten or moved since it was located.
    pub fn repoint(&mut self, from: &Located, to: Place) -> Result<()> {
        match self.unchanged(from)? {
            Some(old) => {
                let new = old.with_slot(from.version, Slot::new(to, self.batch));
                self.replace(&from.key, Some(&old), Some(new));
            }
            None => self.garbage.bury(to.extents()),
        }
        Ok(())
    }

    /// A blob that has died since it was located is not damaged: its blocks may have been written again.
    pub fn mark_damaged(&mut self, blob: &Located, cause: &str) -> Result<()> {
        let intact = |old: &Record| old.slot(blob.version).is_some_and(|slot| !slot.needs_repair());
        let Some(old) = self.unchanged(blob)?.filter(intact) else { return Ok(()) };
        let region = blob.place().extents().first().map(Extent::region);
        tracing::warn!(key = ?blob.key, ?region, cause, "a value is damaged, and will be repaired from a peer");
        self.health.on_damage(&blob.key);
        let new = old.with_slot(blob.version, Slot { damaged: true, ..blob.slot.clone() });
        self.replace(&blob.key, Some(&old), Some(new));
        Ok(())
    }

    pub fn replace(&mut self, key: &Key, old: Option<&Record>, record: Option<Record>) {
        let new = record.as_ref();
        for slot in only_in(old, new) {
            for &extent in slot.place.extents() {
                if self.unlist(extent, key) {
                    self.space.detach(extent);
                    self.garbage.bury_live(key, extent, slot.since_batch);
                }
            }
        }
        for &extent in only_in(new, old).flat_map(|slot| slot.place.extents()) {
            self.space.attach(extent);
            self.index.list_extent(extent, key);
        }
        let missing = new.is_some_and(Record::needs_repair);
        let was_missing = old.is_some_and(Record::needs_repair)
            && self.mender.as_mut().is_none_or(|mender| mender.is_listed_for_repair(self.index.view(), key));
        if missing != was_missing {
            self.index.flip(Table::Damaged, key.raw(), missing);
            self.health.has_new_repairs |= !missing;
            self.health.missing_keys =
                if missing { self.health.missing_keys + 1 } else { self.health.missing_keys - 1 };
        }
        self.index.set_item(key, record);
    }

    /// Returns whether it was the key's.
    fn unlist(&mut self, extent: Extent, key: &Key) -> bool {
        if let Some(mender) = &mut self.mender {
            return mender.unlist(self.index, extent, key);
        }
        self.index.unlist_extent(extent);
        true
    }
}

/// The slots of `record` that `other` doesn't have. An item from the past may name the very blocks that its key's next blob has.
fn only_in<'a>(record: Option<&'a Record>, other: Option<&'a Record>) -> impl Iterator<Item = &'a Slot> {
    let slots = |record: Option<&'a Record>| record.into_iter().flat_map(Record::slots);
    slots(record).filter(move |slot| slots(other).all(|other| !other.is_at(slot)))
}
