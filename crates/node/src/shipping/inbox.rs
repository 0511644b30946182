//! Appends and heartbeats that have arrived. Entries are taken only as fast as the disk takes them, and only if they fit.

use super::kept::Kept;
use crate::{
    env::{Env, StoreHandle},
    replicas::{Replicas, receipts, receive},
};
use oncekv_replication::{Command, Proposal};
use oncekv_storage::{Result, Room, Store};
use oncekv_types::{Moment, NodeId, RangeId, Value, Version};
use oncekv_wire::{Body, Entry, GroupMessage};
use std::collections::VecDeque;

/// So many bytes of committed entries in one message are part of a backlog, which the leader has not paced.
const BACKLOG_BYTES: usize = 8 << 10;
/// A backlog counts as a step with a row for each so many bytes, which is what the entry of a plain put takes.
const ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct Inbox {
    messages: VecDeque<(NodeId, GroupMessage)>,
    kept: Kept,
    /// What committed entries have added to the index since it became short of room.
    overdrawn_bytes: u64,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn push(&mut self, from: NodeId, message: GroupMessage) {
        self.messages.push_back((from, message));
    }

    /// Keeps a value that is being forwarded, so that its entry can come back without it. Returns whether there was room.
    pub fn keep(&mut self, version: Version, value: &Value, now: Moment) -> bool {
        self.kept.keep(version, value, now)
    }

    pub fn on_tick(&mut self, now: Moment) {
        self.kept.tick(now);
    }

    /// Hands messages to their groups, until one has to wait for the disk.
    pub fn deliver(&mut self, replicas: &mut Replicas, env: &mut Env) -> Result<()> {
        while let Some((_, message)) = self.messages.front_mut() {
            let mut unreachable_commit = None;
            if let Body::Append { after, commit, entries } = &mut message.body {
                self.kept.restore(entries);
                let committed = commit.entries_since(after.index).unwrap_or(0);
                if !fit(&mut env.store, entries, committed) {
                    break;
                }
                if message.range != RangeId::SYSTEM {
                    let can_follow = fit_committed(env, &mut self.overdrawn_bytes, entries, committed);
                    unreachable_commit = (!can_follow).then_some(*commit);
                    fit_index(&mut env.store, entries, committed);
                }
            }
            let (from, message) = self.messages.pop_front().expect("it was just looked at");
            let range = message.range;
            receive::receive(replicas, env, from, message)?;
            if let Some(commit) = unreachable_commit {
                receive::copy_instead(replicas, range, from, commit);
            }
        }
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

/// The same for the index. A leader keeps to what its followers have room for, but not while they are away, and
/// it doesn't know what other leaders send them.
fn fit_index(store: &mut StoreHandle, entries: &mut Vec<Entry>, committed: u64) {
    if store.index_is_short() {
        entries.iter_mut().take(committed as usize).for_each(|entry| entry.value = None);
    }
    // The leader sends the rest again.
    let first_unfit = entries.iter().position(|entry| is_step(entry) && !store.allows_step(2 * receipts::PER_ENTRY));
    entries.truncate(first_unfit.unwrap_or(entries.len()));
}

/// Cuts off committed entries whose rows the index has no room for. A short one takes a few, so that a follower which is
/// only a little behind stays whole. Returns false if waiting won't help: then only a copy gets to the deletes behind them.
fn fit_committed(env: &mut Env, overdrawn_bytes: &mut u64, entries: &mut Vec<Entry>, committed: u64) -> bool {
    let mut committed = entries.iter().take(committed as usize);
    if !env.store.index_is_short() {
        *overdrawn_bytes = 0;
        // They show in the index only once they are applied, and a whole log may arrive before that.
        let bytes: usize = committed.map(|entry| entry.command.len()).sum();
        // A step that comes first needs this tick's allowance for itself, or it would never be taken.
        if bytes >= BACKLOG_BYTES && !is_step(&entries[0]) && !env.store.allows_step(bytes / ROW_BYTES) {
            entries.clear();
        }
        return true;
    }
    let first_unfit = committed.position(|entry| {
        let bytes = if lasts(entry) { entry.command.len() as u64 } else { 0 };
        let fits = bytes == 0 || *overdrawn_bytes < env.settings.storage.index_reserve_bytes / 16;
        *overdrawn_bytes += if fits { bytes } else { 0 };
        !fits
    });
    entries.truncate(first_unfit.unwrap_or(entries.len()));
    first_unfit.is_none() || env.store.room_in_index() != Room::Never
}

fn is_step(entry: &Entry) -> bool {
    !Proposal::writes(&entry.command) && command(entry).is_some_and(|command| command.footprint().is_step)
}

fn lasts(entry: &Entry) -> bool {
    command(entry).is_some_and(|command| command.footprint().grows_index)
}

/// One that this release can't read is refused when its group is handed it.
fn command(entry: &Entry) -> Option<Command> {
    Some(Proposal::check(&entry.command).ok()??.command)
}
