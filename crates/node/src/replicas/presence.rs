//! Notes that the node is running and sure of its ranges, so that its next start can tell how long it was away.
//!
//! A note that is missing or old makes the absence seem long, which only makes the node ask: see `recovery/rejoin.rs`.

use super::{replica::Replica, table::Replicas};
use crate::{env::Env, records};
use oncekv_placement::rescue::LONG_ABSENCE;
use oncekv_replication::Surroundings;
use oncekv_storage::Result;
use oncekv_types::ClusterTime;
use std::time::Duration;

const SAVE_EVERY_TICKS: u64 = 50;
const ROLL_EVERY_TICKS: u64 = 10;

/// Call each tick.
pub(super) fn note(replicas: &Replicas, env: &mut Env) -> Result<()> {
    if env.peers.tick().is_multiple_of(ROLL_EVERY_TICKS) {
        env.update_roll();
    }
    if replicas.unconfirmed().next().is_some() {
        return Ok(());
    }
    let must_save = env.peers.tick().is_multiple_of(SAVE_EVERY_TICKS) && would_wait_for_the_dead(replicas, env);
    let store = env.store.writable(replicas.custody);
    if must_save {
        records::save_present_at(store, env.now.unix_ms);
        store.request_checkpoint();
    }
    store.note_present(env.now.unix_ms)
}

/// Whether a long absence would end in a wait for a node that the ranges now do without. Otherwise it costs nothing
/// that a reboot loses the note in memory, since replicas in doubt wait for all voters anyway.
fn would_wait_for_the_dead(replicas: &Replicas, env: &Env) -> bool {
    let has_suspended = |replica: &Replica| replica.range().suspended().next().is_some();
    replicas.iter().any(has_suspended) || !env.roll.is_heard(&env.peers, |node| !env.roll.is_gone(node, &env.peers))
}

/// Call at the start. When the absence becomes a long one: at once, if the clock has gone back.
pub fn absence_long_from(env: &Env) -> Result<ClusterTime> {
    let present_at = env.store.present_at_unix_ms().or(records::present_at_unix_ms(env.store.view())?);
    let away_ms = present_at.and_then(|present_at| env.now.unix_ms.checked_sub(present_at));
    let left = LONG_ABSENCE.saturating_sub(away_ms.map_or(Duration::MAX, Duration::from_millis));
    Ok(ClusterTime(env.clock.time().0 + left.as_millis() as u64))
}
