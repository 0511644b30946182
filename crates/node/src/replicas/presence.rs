//! Notes that the node is running and sure of its ranges, so that its next start can tell how long it was away.
//!
//! The note is in the witness alone. A machine's clock may stand still while its power is off, so after a reboot no
//! note could show that the absence was brief. One that seems long only makes the node ask: see `recovery/rejoin.rs`.

use super::table::Replicas;
use crate::env::Env;
use oncekv_placement::rescue::LONG_ABSENCE;
use oncekv_replication::Surroundings;
use oncekv_storage::Result;
use oncekv_types::ClusterTime;
use std::time::Duration;

const ROLL_EVERY_TICKS: u64 = 10;

/// Call each tick.
pub(super) fn note(replicas: &Replicas, env: &mut Env) -> Result<()> {
    if env.peers.tick().is_multiple_of(ROLL_EVERY_TICKS) {
        env.update_roll();
    }
    if replicas.unconfirmed().next().is_some() {
        return Ok(());
    }
    env.note_taking_part();
    let presence = env.own_presence();
    env.store.writable(replicas.custody).note_present(env.now.unix_ms, presence)
}

/// Call at the start. When the absence becomes a long one: at once, if the clock has gone back.
pub fn absence_long_from(env: &Env) -> ClusterTime {
    let away_ms = env.store.present_at_unix_ms().and_then(|present_at| env.now.unix_ms.checked_sub(present_at));
    let left = LONG_ABSENCE.saturating_sub(away_ms.map_or(Duration::MAX, Duration::from_millis));
    ClusterTime(env.clock.time().0 + left.saturating_sub(env.clock.head_start()).as_millis() as u64)
}
