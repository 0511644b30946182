//! What becomes of replicas when the store's index has lost rows.
//!
//! Each one whose keys may be wrong goes back to copying. It then serves nothing and can't lead, compares its keys
//! with its leader's, and fetches only the values that it lacks. The others go on as they were.

use super::{Replica, lost_receipts, rows, settle, suspects::Replay, table::Replicas};
use crate::{
    env::Env,
    records::{self, SavedReplica},
};
use oncekv_replication::Proposal;
use oncekv_storage::{Result, Store};
use oncekv_types::{Key, RangeId, Route, Span};
use std::cmp::Reverse;

/// Makes the saved replicas fit to load. Returns the spans of those that the loss touches.
pub(super) fn sift(store: &mut Store, saved: &mut Vec<SavedReplica>) -> Vec<Span> {
    if store.loss().is_total() {
        // Records from different times may claim the same keys.
        saved.sort_by_key(|replica| Reverse(replica.state.range.generation));
        for replica in std::mem::take(saved) {
            match saved.iter().any(|later| later.state.range.span.overlaps(&replica.state.range.span)) {
                true => records::remove_replica(store, replica.state.range.id),
                false => saved.push(replica),
            }
        }
    }
    saved.iter().map(|it| &it.state.range.span).filter(|span| rows::may_be_lost(store, span)).cloned().collect()
}

/// Call once the replicas have applied what is known to be committed. That is right for each key that the loss
/// spared, and so leaves the most for an operator to recover, should no replica of the range be complete. Blocks.
pub(super) fn finish(replicas: &mut Replicas, env: &mut Env, touched: &[Span], replay: &Replay) -> Result<()> {
    if env.store.loss().is_empty() {
        return Ok(());
    }
    let owners = touched.iter().flat_map(|span| replicas.owners_within(span));
    for range in Vec::from_iter(owners.map(|range| range.id)) {
        apply_lone_writes(replicas, env, range)?;
        replay.note(env.store.writable(replicas.custody), replicas.at(range))?;
        replicas.await_copy(env, range);
    }
    if !touched.is_empty() {
        tracing::error!(
            ranges = touched.len(),
            "the index has lost keys; these ranges serve here again once compared with their leaders. If one has no \
             intact replica on any node, preview `oncekv recover`"
        );
    }
    lost_receipts::note(replicas, env);
    env.store.writable(replicas.custody).forget_loss();
    replicas.checkpoint_now(env)
}

/// The store keeps the values whose rows it lost, as they may be the last copies. This gives them up once every range
/// that they may belong to is whole here. If they take room that is needed, a leader to copy from is enough.
pub(super) fn give_up_unlisted(replicas: &Replicas, env: &mut Env) {
    if !env.store.keeps_unlisted() || env.store.is_mending() {
        return;
    }
    let needs_room = env.store.needs_room_of_unlisted();
    let has_other_copy = |replica: &Replica| match needs_room {
        true => replica.is_complete() || replica.group().has_able_leader(&env.peers),
        false => replica.is_complete() && !env.store.lacks_values(),
    };
    // The loss may have taken whole replicas, so this goes by the routes, and a gap in those may hide one.
    let mut next = Key::default();
    for Route { range, .. } in env.routes.iter() {
        let is_safe = range.member(env.id).is_none() || replicas.get(range.id).is_some_and(has_other_copy);
        if range.span.start != next || !is_safe {
            return;
        }
        next = range.span.end.clone();
    }
    if next == Key::END {
        tracing::info!("the blocks that were kept after damage to the index are free again");
        env.store.writable(replicas.custody).give_up_unlisted();
    }
}

/// A range's only member commits a write by syncing it, and may not have noted so.
fn apply_lone_writes(replicas: &mut Replicas, env: &mut Env, range: RangeId) -> Result<()> {
    let mut commands = env.store.groups().get(&range).into_iter().flat_map(|log| &log.entries);
    let keeps_shape = commands
        .all(|entry| Proposal::decode(&entry.command).is_none_or(|it| it.command.footprint().reshapes.is_none()));
    let replica = replicas.at(range);
    if replica.is_live() && replica.range().members.len() == 1 && keeps_shape {
        replica.group.learn_commit(replica.group.last());
        settle::settle(replicas, env, range)?;
    }
    Ok(())
}
