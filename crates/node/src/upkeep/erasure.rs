//! One step in erasing rows through a range's log.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Fate, Replica},
    task::Served,
};
use oncekv_replication::Command;
use oncekv_types::{Error, Key, Limit, Span};
use std::time::Duration;

/// For the keys in one entry.
pub const ENTRY_BYTES: usize = 64 << 10;
const ROOM_WITHIN: Duration = Duration::from_secs(3);

pub fn led_spans(cx: &Cx, is_wanted: impl Fn(&Replica, &Env) -> bool) -> Vec<Span> {
    cx.with(|replicas, env| {
        let led = replicas.iter().filter(|own| own.group().is_leader() && own.stamps().have_begun());
        led.filter(|own| is_wanted(own, env)).map(|own| own.range().span.clone()).collect()
    })
}

/// In the range that has `start`, which must be led here.
pub async fn commit(cx: &Cx, start: &Key, command: Command) -> Served<()> {
    let proposed = cx.with(|replicas, env| replicas.propose(env, replicas.owner(start)?.range().id, command));
    let fate = proposed.ok_or_else(|| cx.elsewhere(start))?.1.await;
    if fate == Ok(Fate::Applied) { Ok(()) } else { Err(cx.elsewhere(start)) }
}

/// Each erased row takes room until the index is merged. And steps that can't commit would pile up in the log.
pub async fn await_room(cx: &Cx, start: &Key, rows: usize) -> Served<()> {
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.now() < deadline {
        let is_allowed = cx.with(|replicas, env| {
            let own =
                replicas.owner(start).filter(|own| own.group().is_leader()).ok_or_else(|| env.elsewhere(start))?;
            Served::Ok(own.group().has_working_quorum(&env.peers) && env.allows_step(own.range(), rows))
        })?;
        if is_allowed {
            return Ok(());
        }
        cx.tick().await;
    }
    Err(Error::Overloaded(Limit::Space).into())
}
