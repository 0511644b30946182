//! Decides what becomes of spares: the values of entries that were dropped without being applied.
//!
//! This node may have acknowledged such an entry, and the leader's copy of its value may be damaged. The spare is
//! then the last intact copy. The entry doesn't say whether it took effect, so a spare never changes a key's version.
//! It is kept until a complete replica here shows whether it is wanted, or else goes with the keys that no replica owns.

use super::table::{Notice, Replicas};
use crate::env::Env;
use oncekv_replication::Proposal;
use oncekv_storage::{Result, Store, log::Entry};
use oncekv_types::{Key, Version};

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

/// Gives spares to the keys that wait for them, and discards those that are known to be unwanted.
pub fn reuse(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    let store = env.store.writable(replicas.custody);
    for (at, key, version) in list(store) {
        let key = super::intents::locate(store.view(), &key, version, true)?.map_or(key, |blob| blob.key);
        let waiting =
            store.view().item(&key)?.filter(|old| old.locate_missing(&key).any(|blob| blob.version == version));
        match (waiting, replicas.owner(&key).map(|owner| owner.phase().is_complete())) {
            (Some(old), _) => {
                let place = store.take_spare(at);
                store.supply(&key, &old, version, place);
            }
            (None, Some(true)) => discard(store, at),
            (None, Some(false)) => {}
            (None, None) => replicas.notify(Notice::Disowned),
        }
    }
    Ok(())
}
