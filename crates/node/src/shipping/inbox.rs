//! Appends and heartbeats that have arrived. Entries are taken only as fast as the disk takes them, and only if they fit.

use super::{kept::Kept, relays::Relays};
use crate::{
    env::{Env, StoreHandle},
    replicas::{Replicas, receive},
};
use oncekv_storage::{Result, Room, Store};
use oncekv_types::{Moment, NodeId, RangeId, Value, Version};
use oncekv_wire::{Body, Entry, GroupMessage, RELAY_TERM};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Inbox {
    messages: VecDeque<(NodeId, GroupMessage)>,
    kept: Kept,
    relays: Relays,
    is_held_up: bool,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Whether entries wait for the disk.
    pub fn is_held_up(&self) -> bool {
        self.is_held_up
    }

    pub fn push(&mut self, from: NodeId, message: GroupMessage) {
        self.messages.push_back((from, message));
    }

    /// Whether a waiting message shows that other disks have committed an entry which a replica here has yet to sync.
    pub fn has_commits_beyond(&self, replicas: &Replicas) -> bool {
        self.messages.iter().any(|(_, message)| match message.body {
            Body::Append { commit, .. } => {
                replicas.get(message.range).is_some_and(|own| commit > own.group().persisted())
            }
            _ => false,
        })
    }

    /// Keeps a value that is being forwarded, so that its entry can come back without it. Returns whether there was room.
    pub fn keep(&mut self, version: Version, value: &Value, now: Moment) -> bool {
        self.kept.keep(version, value, now)
    }

    pub fn on_tick(&mut self, now: Moment) {
        self.kept.tick(now);
        self.relays.tick(now);
    }

    /// Hands messages to their groups, until one has to wait for the disk.
    pub fn deliver(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        while let Some((from, mut message)) = self.messages.pop_front() {
            if message.term == RELAY_TERM
                && let Some(replica) = replicas.get(message.range)
            {
                let Some(joined) = self.relays.join(replica.group(), from, message, env.now.moment) else { continue };
                message = joined;
            }
            if let Body::Append { after, commit, entries } = &mut message.body {
                self.kept.restore(entries, &env.store);
                let committed = commit.entries_since(after.index).unwrap_or(0);
                if !fit(&mut env.store, entries, committed) {
                    self.messages.push_front((from, message));
                    break;
                }
                // A small value would lie in the index. It is fetched once there is room.
                if message.range != RangeId::SYSTEM && env.store.index_is_short() {
                    entries.iter_mut().take(committed as usize).for_each(|entry| entry.value = None);
                }
            }
            receive::receive(replicas, env, from, message)?;
        }
        self.is_held_up = !self.messages.is_empty();
        Ok(())
    }
}

/// Cuts the entries down to what the disk will ever have room for. Returns false if they should wait instead.
fn fit(store: &mut StoreHandle, entries: &mut Vec<Entry>, committed: u64) -> bool {
    if store.takes_only_ballots() {
        entries.clear();
        return true;
    }
    if store.is_backlogged(0) {
        return false;
    }
    let bytes =
        |store: &Store, entry: &Entry| entry.value.as_ref().map_or(0, |value| store.bytes_on_disk(value.fingerprint()));
    let room = store.room(entries.iter().map(|entry| bytes(store, entry)).sum());
    if room == Room::Never {
        // Committed values are safe elsewhere, and are fetched once there is room. The deletes that will make the
        // room must not be kept waiting behind them.
        let first_unfit = (0..).zip(&*entries).position(|(at, entry)| at >= committed && bytes(store, entry) > 0);
        entries.truncate(first_unfit.unwrap_or(entries.len()));
        entries.iter_mut().filter(|entry| bytes(store, entry) > 0).for_each(|entry| entry.value = None);
    }
    room != Room::Soon
}
