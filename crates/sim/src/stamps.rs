//! Checks the stamps and dates of the items that clients have seen, and that each delete has left a trace.

use crate::Cluster;
use oncekv_service::{Answer, Request, Response};
use oncekv_types::{Descriptor, Item, Key, ScanEntry, Space, Span, Stamp, Version};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

/// The first answer that had an item.
struct Sighting {
    item: Item,
    /// A batch's value may be seen with its intent's stamp, and with its last.
    other_stamp: Option<Stamp>,
    /// Only gets have shown it. Those may doubt more dates than its row does, after a stop or a recovery.
    is_get: bool,
    sent: Duration,
    answered: Duration,
}

#[derive(Default)]
pub(crate) struct Sightings {
    /// Those of format 5.
    of_keys: BTreeMap<Key, BTreeMap<Version, Sighting>>,
    /// A scan may show a value of these, or of a front end's batches, while it has the stamp of its intent, and has yet to get its last.
    batched: std::collections::BTreeSet<Key>,
    /// The spans that a forced recovery has been asked for. Their keys may have gone back to earlier values.
    forced: Vec<Span>,
}

impl Sightings {
    /// Others may see its effects before it is answered.
    pub fn note_request(&mut self, request: &Request) {
        match request {
            Request::Batch(batch) => self.batched.extend(batch.operations.iter().map(|it| it.key.clone())),
            Request::ForceRange { range, .. } => self.forced.push(range.span.clone()),
            _ => {}
        }
    }

    pub fn add(&mut self, request: &Request, answer: &Answer, sent: Duration, answered: Duration) {
        match (request, answer) {
            (Request::Get { key, .. }, Ok(Response::Found { item, .. })) => self.see(key, item, true, sent, answered),
            (_, Ok(Response::Page(page))) => {
                // A later page shows an earlier moment than that of its request.
                let sent = if matches!(request, Request::NextPage { .. }) { Duration::ZERO } else { sent };
                for entry in &page.entries {
                    if let ScanEntry::Item { key, item, .. } = entry {
                        self.see(key, item, false, sent, answered);
                    }
                }
            }
            _ => {}
        }
    }

    /// To its keys, a rollback of all disks is the same as a recovery.
    pub fn note_rollback(&mut self) {
        self.forced.push(Span::all());
    }

    fn was_forced(&self, key: &Key) -> bool {
        self.forced.iter().any(|span| span.contains(key))
    }

    fn see(&mut self, key: &Key, item: &Item, is_get: bool, sent: Duration, answered: Duration) {
        if item.stamped.is_none()
            || key.selector().is_some()
            || item.replaced_unix_ms().is_some()
            || !key.is_in(Space::User)
            || self.was_forced(key)
        {
            return;
        }
        match self.of_keys.entry(key.clone()).or_default().entry(item.version) {
            Entry::Vacant(first) => {
                _ = first.insert(Sighting { item: item.clone(), other_stamp: None, is_get, sent, answered })
            }
            // A copy may install a version again, with another stamp.
            Entry::Occupied(first) if key.name().starts_with(crate::copier::PREFIX) || crate::front::is_copied(key) => {
                let first = &first.get().item;
                assert!(
                    first.modified_unix_ms == item.modified_unix_ms,
                    "wrong date: {key:?} had {first:?}, and has {item:?}"
                );
            }
            Entry::Occupied(mut sighting) => {
                let [mut first, mut now] =
                    [&sighting.get().item, item].map(|item| (item.stamped.unwrap_or_default(), item.modified_unix_ms));
                if first.0.stamp != now.0.stamp && (self.batched.contains(key) || crate::front::is_batched(key)) {
                    first.0.stamp = *sighting.get_mut().other_stamp.get_or_insert(now.0.stamp);
                }
                let (was_get, least) = (sighting.get().is_get, first.0.past.read_unix_s.min(now.0.past.read_unix_s));
                let is_shared = first.0.shares_date && now.0.shares_date;
                for (seen, _) in [(&mut first, was_get), (&mut now, is_get)].into_iter().filter(|it| it.1) {
                    (seen.0.past.read_unix_s, seen.0.shares_date) = (least, is_shared);
                }
                sighting.get_mut().is_get &= is_get;
                sighting
                    .get_mut()
                    .item
                    .stamped
                    .iter_mut()
                    .for_each(|it| (it.past.read_unix_s, it.shares_date) = (least, is_shared));
                assert!(first == now, "wrong stamp: {key:?} had {first:?}, and has {item:?}");
            }
        }
    }

    /// Each key's stamps rise in the order in which its values were seen, and no value's date holds for a later one.
    pub fn check(&self) {
        for (key, sightings) in self.of_keys.iter().filter(|(key, _)| !self.was_forced(key)) {
            let mut sightings = Vec::from_iter(sightings.values());
            sightings.sort_by_key(|sighting| sighting.item.stamp());
            for (at, later) in sightings.iter().enumerate() {
                for earlier in &sightings[..at] {
                    let (first, second) = (&earlier.item, &later.item);
                    let is_in_order = first.stamp() < second.stamp() && earlier.sent <= later.answered;
                    assert!(is_in_order, "wrong stamp: {key:?} had {first:?} no sooner than {second:?}");
                    let is_brought_back = first.first_version() == second.first_version();
                    let holds = !is_brought_back && second.is_unmodified_since(first.modified_unix_ms / 1000);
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

    /// For ranges whose members have applied all that clients have seen. A node that is paused may still have a replica that
    /// has long been replaced.
    pub fn check_tombstones(&self, verified: &[Descriptor]) {
        let sightings = &self.record.sightings;
        for (key, seen) in sightings.of_keys.iter().filter(|(key, _)| !sightings.was_forced(key)) {
            let range = verified.iter().find(|range| range.span.contains(key)).expect("all keys are verified");
            let members = range.voters().chain(range.suspended()).map(|member| self.number(member));
            let stored = seen.values().map(|it| it.item.stamp()).max();
            for node in members.filter(|&node| !self.machines[node].media().has_damaged_index()) {
                let deleted = self.deleted_by(node, key);
                let is_later = deleted.is_none() || deleted > stored;
                assert!(is_later, "no tombstone: {key:?} had {stored:?}, and n{node} has {deleted:?}");
            }
        }
    }
}
