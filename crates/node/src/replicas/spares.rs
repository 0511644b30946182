//! Decides what becomes of spares: the values of entries that were dropped without being applied.
//!
//! This node may have acknowledged such an entry, and the leader's copy of its value may be damaged. The spare is
//! then the last intact copy. The entry doesn't say whether it took effect, so a spare never changes a key's version.
//! It is kept until a complete replica here shows whether it is wanted, or else goes with the keys that no replica owns.

use super::{
    Replica,
    table::{Notice, Replicas},
};
use crate::env::Env;
use oncekv_replication::Proposal;
use oncekv_storage::{Result, Store, log::Entry};
use oncekv_types::{Key, Route, Span, Stamp, Version};
use std::collections::{BTreeMap, BTreeSet};

/// Each with its place in the store's list. The last comes first, so that taking one moves none of the rest.
pub fn list(store: &Store) -> Vec<(usize, Key, Version)> {
    let describe = |(at, entry): (usize, &Entry)| {
        let Proposal { command, id, .. } = Proposal::decode(&entry.command).expect("an empty entry has no blob");
        let (key, _) = command.footprint().blob.expect("its blob was logged");
        (at, key.clone(), id)
    };
    store.spares().iter().enumerate().rev().map(describe).collect()
}

pub(super) fn discard(store: &mut Store, at: usize) {
    let place = store.take_spare(at);
    store.discard(place);
}

/// The first blobs that are missing, with their keys, and whether those are all. A batch may have moved a spare's value to any of those.
fn wanted_anywhere(store: &Store) -> Result<(BTreeMap<Version, Key>, bool)> {
    const MOST_KEYS: usize = 256;
    let mut wanted = BTreeMap::new();
    let keys = store.needing_repair(&Span::all(), MOST_KEYS)?;
    let are_all = keys.len() < MOST_KEYS;
    for key in keys {
        let record = store.view().item(&key)?;
        wanted.extend(record.iter().flat_map(|it| it.locate_missing(&key)).map(|blob| (blob.version, blob.key)));
    }
    Ok((wanted, are_all))
}

/// Whether each range that names this node has a complete replica here. A split that it has half heard of leaves a gap in its routes.
fn has_all_ranges(replicas: &Replicas, env: &Env) -> bool {
    let known_up_to = env.routes.iter().try_fold(Key::default(), |start, Route { range, .. }| {
        let is_awaited = range.member(env.id).is_some() && replicas.get(range.id).is_none();
        (range.span.start == start && !is_awaited).then(|| range.span.end.clone())
    });
    known_up_to == Some(Key::END) && replicas.iter().all(Replica::is_complete)
}

/// Gives spares to the keys that wait for them, and discards those that are known to be unwanted.
pub fn reuse(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    reuse_or_discard(replicas, env, &BTreeSet::new())
}

/// The same. One that may have moved to a range on other nodes goes only if it is among those that voters have `confirmed` they don't lack.
pub fn reuse_or_discard(replicas: &mut Replicas, env: &mut Env, confirmed: &BTreeSet<Version>) -> Result<()> {
    if env.store.spares().is_empty() {
        return Ok(());
    }
    let has_all_ranges = has_all_ranges(replicas, env);
    let store = env.store.writable(replicas.custody);
    let (wanted, are_all) = wanted_anywhere(store)?;
    for (at, key, version) in list(store) {
        let key = match super::intents::locate(store.view(), &key, version, true)? {
            Some(blob) => blob.key,
            None => wanted.get(&version).cloned().unwrap_or(key),
        };
        let waiting =
            store.view().item(&key)?.filter(|old| old.locate_missing(&key).any(|blob| blob.version == version));
        match (waiting, replicas.owner(&key)) {
            (Some(old), _) => {
                let place = store.take_spare(at);
                store.supply(&key, &old, version, place)?;
            }
            (None, Some(own)) if !own.is_complete() => {}
            (None, Some(own)) if own.stamps.last_move == Stamp(0) => discard(store, at),
            // After a move and a split, the key that wants it may be in a range that has yet to be copied.
            (None, Some(_)) if !(are_all && has_all_ranges) => {}
            (None, Some(_)) if confirmed.contains(&version) => discard(store, at),
            (None, _) => replicas.notify(Notice::Disowned),
        }
    }
    Ok(())
}
