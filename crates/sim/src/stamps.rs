//! Checks the stamps and dates of the items that clients have seen, and that each delete has left a trace.

use crate::Cluster;
use oncekv_types::{Answer, Item, Key, Request, Response, ScanEntry, Space, Stamp, Version};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

/// The first answer that had an item.
struct Sighting {
    item: Item,
    sent: Duration,
    answered: Duration,
}

#[derive(Default)]
pub(crate) struct Sightings {
    /// Those of format 5.
    of_keys: BTreeMap<Key, BTreeMap<Version, Sighting>>,
    /// From then on, keys may have gone back to earlier values.
    has_forced: bool,
}

impl Sightings {
    pub fn add(&mut self, request: &Request, answer: &Answer, sent: Duration, answered: Duration) {
        self.has_forced |= matches!(request, Request::ForceRange { .. });
        match (request, answer) {
            (Request::Get { key, .. }, Ok(Response::Found { item, .. })) => self.see(key, item, sent, answered),
            (_, Ok(Response::Page(page))) => {
                // A later page shows an earlier moment than that of its request.
                let sent = if matches!(request, Request::NextPage { .. }) { Duration::ZERO } else { sent };
                for entry in &page.entries {
                    if let ScanEntry::Item { key, item, .. } = entry {
                        self.see(key, item, sent, answered);
                    }
                }
            }
            _ => {}
        }
    }

    fn see(&mut self, key: &Key, item: &Item, sent: Duration, answered: Duration) {
        if item.stamped.is_none() || !key.is_in(Space::User) {
            return;
        }
        match self.of_keys.entry(key.clone()).or_default().entry(item.version) {
            Entry::Vacant(first) => _ = first.insert(Sighting { item: item.clone(), sent, answered }),
            Entry::Occupied(first) => {
                let [first, now] = [&first.get().item, item].map(|item| (item.stamped, item.modified_unix_ms));
                assert!(first == now || self.has_forced, "wrong stamp: {key:?} had {first:?}, and has {item:?}");
            }
        }
    }

    /// Each key's stamps rise in the order in which its values were seen, and no value's date holds for a later one.
    pub fn check(&self) {
        for (key, sightings) in self.of_keys.iter().filter(|_| !self.has_forced) {
            let mut sightings = Vec::from_iter(sightings.values());
            sightings.sort_by_key(|sighting| sighting.item.stamp());
            for (at, later) in sightings.iter().enumerate() {
                for earlier in &sightings[..at] {
                    let (first, second) = (&earlier.item, &later.item);
                    let is_in_order = first.stamp() < second.stamp() && earlier.sent <= later.answered;
                    assert!(is_in_order, "wrong stamp: {key:?} had {first:?} no sooner than {second:?}");
                    let holds = second.is_unmodified_since(first.modified_unix_ms / 1000);
                    assert!(!holds, "wrong date: for {key:?}, that of {first:?} holds for {second:?}");
                }
            }
        }
    }
}

impl Cluster {
    /// For a key that is absent on the node: its tombstone's stamp, or else its range's horizon.
    pub fn deleted_by(&self, node: usize, key: &Key) -> Option<Stamp> {
        self.machines[node].process.as_ref()?.node.deleted_by(key)
    }

    /// For a cluster whose replicas have applied all that clients have seen.
    pub(crate) fn check_tombstones(&self) {
        let sightings = &self.record.sightings;
        let intact =
            self.machines.iter().filter(|machine| !sightings.has_forced && !machine.media().has_damaged_index());
        for process in intact.filter_map(|machine| machine.process.as_ref()) {
            for (key, seen) in &sightings.of_keys {
                let (stored, deleted) = (seen.values().map(|it| it.item.stamp()).max(), process.node.deleted_by(key));
                assert!(deleted.is_none() || deleted > stored, "no tombstone: {key:?} had {stored:?}, and {deleted:?}");
            }
        }
    }
}
