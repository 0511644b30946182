//! While the store knows that it has lost synced batches, every replica starts with a gap, and says so to its members.
//! That ends once all have got back what they may have lost. An emptied replica has its gap in its own ballot.

use super::table::Replicas;
use crate::env::Env;
use oncekv_replication::Surroundings;

/// A minute. The first comes sooner, once the members have had time to answer.
const COMPLAIN_EVERY_TICKS: u64 = 600;
const COMPLAIN_FIRST_AT_TICK: u64 = 30;

pub(super) fn tick(replicas: &Replicas, env: &mut Env) {
    if env.store.has_lost_batches() && !replicas.iter().any(|replica| replica.group.has_gap()) {
        env.store.writable(replicas.custody).forget_lost_batches();
    }
    if env.peers.tick() % COMPLAIN_EVERY_TICKS != COMPLAIN_FIRST_AT_TICK {
        return;
    }
    let ranges = replicas.iter().filter(|replica| replica.group.may_have_lost_commits()).count();
    if ranges > 0 {
        tracing::error!(
            ranges,
            "most replicas of these ranges are on empty disks or have lost synced entries, so acknowledged writes may \
             be gone. They serve nothing until one of the real disks is back, or you accept that; preview `oncekv recover`"
        );
    }
}
