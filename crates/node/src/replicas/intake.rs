//! Which entries a follower's index has room for.
//!
//! A leader keeps to what its followers have reported, but not while they are away, and it doesn't know what other leaders
//! send them. So only this check is exact. The leader sends again what was not taken.

use super::{cost, table::Replicas};
use crate::env::Env;
use oncekv_replication::Command;
use oncekv_storage::{Claim, Result, Room};
use oncekv_types::RangeId;

/// A batch's promise ends with a restart, or a long wait for its home. But its keys stay locked until its rows are written.
pub(super) fn renew_promises(replicas: &mut Replicas, env: &mut Env) -> Result<()> {
    let mut renewed = Vec::new();
    for replica in replicas.iter().filter(|it| it.stamps.intents > 0 && it.is_live()) {
        if env.has_plenty_of_room(replica.range()) {
            continue;
        }
        for cost in cost::of_unpaid_batches(env, replica)? {
            let store = env.store.writable(replicas.custody);
            if cost.lasts && store.room_for_rows(cost.row_bytes, Claim::Owed) == Room::Now {
                store.promise(replica.range().id, cost);
                renewed.push(replica.range().id);
            }
        }
    }
    renewed.into_iter().for_each(|range| replicas.touch(range));
    Ok(())
}

/// With [`Room::Now`] the room has been promised. Otherwise waiting helps only with [`Room::Soon`].
pub(super) fn reserve(
    replicas: &Replicas,
    env: &mut Env,
    range: RangeId,
    command: &Command,
    is_committed: bool,
) -> Result<Room> {
    let Some(replica) = replicas.get(range).filter(|it| range != RangeId::SYSTEM && it.standing().takes_entries())
    else {
        return Ok(Room::Now);
    };
    let cost = cost::of(env, replica, command)?;
    let store = env.store.writable(replicas.custody);
    let is_for_one_key = matches!(command, Command::Write(it) if it.batch().is_none_or(|it| it.clauses.len() < 2));
    let room = match () {
        () if cost.row_bytes == 0 => Room::Now,
        // Its leader stops as soon as it hears of a shortage, and the deletes that make room must not be stuck behind it.
        // But the leader also counts on free blocks, and those have to go back to the file system first.
        () if is_for_one_key && !is_committed => {
            let awaits_blocks = cost.lasts
                && store.room_for_rows(cost.row_bytes, Claim::Owed) == Room::Soon
                && store.row_prospects()[1] >= cost.row_bytes
                && store.room_in_index() != Room::Never;
            if awaits_blocks { Room::Soon } else { Room::Now }
        }
        () if !cost.lasts => store.room_for_rows(cost.row_bytes, Claim::Removal),
        () => store.room_for_rows(cost.row_bytes, if is_committed { Claim::Growth } else { Claim::Owed }),
    };
    // So that a follower which is only a little behind stays whole, and gets to the deletes.
    if room == Room::Now || store.allows_overdraft(cost.row_bytes) {
        store.promise(range, cost);
        return Ok(Room::Now);
    }
    // The resolutions that would give back their batches' room may be behind this very entry.
    let is_blocked = is_committed && store.ledger().awaits_resolution(range, env.now.moment);
    Ok(if cost.lasts && (is_blocked || store.room_in_index() == Room::Never) { Room::Never } else { room })
}
