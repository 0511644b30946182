//! Keeps a follower from acknowledging a delta that it could not rebuild from its own disk.
//!
//! A follower takes a committed put without its value if the leader could not send that, or there was no room for it.
//! Such a put may be a later delta's base. Until it is applied, only this record says that it is absent.
//!
//! A base on a drive that is away counts as missing too.
//!
//! The follower refuses the delta while it fetches the base. If the leader turns out to lack the base too, it takes the
//! delta after all. That key is unreadable either way, and a refusal would stop every other key of the range.
//!
//! An edit that joins a tail is treated alike, with all of its key's blobs as its bases. So is each item that a batch moves.

use crate::env::StoreHandle;
use oncekv_replication::{Bases, Footprint};
use oncekv_storage::Result;
use oncekv_types::{Key, LogIndex, Move, RangeId, Version};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Absent {
    /// The unapplied puts that came without their values, each with its range, index and key.
    unapplied: BTreeMap<Version, (RangeId, LogIndex, Key)>,
    /// Those of them whose keys have been moved since, as the leader has said.
    moved: BTreeMap<Version, Box<Move>>,
    /// The bases that wait for repair, and for which a delta has been refused.
    wanted: BTreeMap<Version, Prospect>,
    /// The keys of those, since they were last taken.
    pub urgent: BTreeSet<Key>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Prospect {
    Fetching,
    LeaderLacksIt,
}

impl Absent {
    /// Call for each entry that is offered or stored, in order.
    pub fn note(&mut self, range: RangeId, index: LogIndex, version: Version, footprint: &Footprint, has_value: bool) {
        if !has_value && let Some((key, _)) = footprint.blob {
            self.unapplied.insert(version, (range, index, key.clone()));
        }
    }

    pub fn note_move(&mut self, put: Version, moved: Option<Box<Move>>) {
        self.moved.extend(moved.map(|moved| (put, moved)));
    }

    pub fn take_move(&mut self, put: Version) -> Option<Box<Move>> {
        self.moved.remove(&put)
    }

    pub fn has_put_of(&self, key: &Key) -> bool {
        self.unapplied.values().any(|(.., absent)| absent == key)
    }

    pub fn note_leader_lacks(&mut self, version: Version) {
        if let Some(prospect) = self.wanted.get_mut(&version) {
            *prospect = Prospect::LeaderLacksIt;
        }
    }

    /// `applied` gives how far a range has been applied, if it still has a replica here.
    pub fn forget_applied(&mut self, applied: impl Fn(RangeId) -> Option<LogIndex>) {
        self.unapplied.retain(|_, &mut (range, index, _)| applied(range).is_some_and(|applied| applied < index));
        self.moved.retain(|put, _| self.unapplied.contains_key(put));
    }

    /// Whether the command is a delta that has to wait for its base. A base that is no longer the key's doesn't count:
    /// that delta will do nothing.
    pub fn awaits_base(&mut self, store: &mut StoreHandle, footprint: &Footprint) -> Result<bool> {
        let mut needed = footprint.bases.iter().copied();
        needed.try_fold(false, |awaits, (key, bases)| Ok(self.awaits(store, key, bases)? || awaits))
    }

    fn awaits(&mut self, store: &mut StoreHandle, key: &Key, bases: Bases) -> Result<bool> {
        store.list_unreachable(key)?;
        if !store.is_missing_any() {
            self.wanted.clear();
        } else if let Some(record) = store.view().item(key)? {
            let needed =
                record.locate_missing(key).filter(|blob| [Bases::All, Bases::One(blob.version)].contains(&bases));
            let prospects =
                Vec::from_iter(needed.map(|blob| *self.wanted.entry(blob.version).or_insert(Prospect::Fetching)));
            if !prospects.is_empty() {
                let is_awaited = prospects.contains(&Prospect::Fetching);
                self.urgent.extend(is_awaited.then(|| key.clone()));
                return Ok(is_awaited);
            }
        }
        Ok(match bases {
            Bases::One(base) => self.unapplied.contains_key(&base),
            Bases::All => self.has_put_of(key),
        })
    }
}
