//! Stops a lost range's surviving replicas before it is founded anew.
//!
//! A range that only waits may begin to serve at any moment, as when the recovery of another ends its wait.
//!
//! Invariant: no range is founded anew while a survivor's replica of it can still vote or take an entry.
//! A stop outlasts restarts. It ends only if the node that asked for it has given up with nothing founded.

use super::catch_up::await_synced;
use crate::{
    cx::Cx,
    replicas::{
        Replica,
        force::{has_complete_copy, is_frozen_in_vain},
    },
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::{join_all, try_join_all};
use oncekv_replication::Surroundings;
use oncekv_types::{Descriptor, Error, Format, NodeId, Position, RangeId};
use oncekv_wire::{Op, Reply};
use std::time::Duration;

/// Less than the preview's probe of a range has waited.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_secs(1);

/// For the node that forces the range. Before format 8 it can stop only its own replica.
pub(super) async fn stop_all(cx: &Cx, lost: &Descriptor, others: &[NodeId]) -> Served<()> {
    let range = lost.id;
    let own_last = stop(cx, cx.env(|env| env.id), range).await?;
    let others = others.iter().filter(|_| cx.env(|env| env.formats.active() >= Format::EIGHTH));
    let calls = Vec::from_iter(others.map(|&node| cx.ask(node, Op::StopReplica(range))));
    let replies = survive(try_join_all(calls).await)?.ok_or(Error::Unavailable)?;
    // A later log shows that the range has gone on since the preview. A merge takes in what the others have applied.
    let merges = !cx.with(|replicas, _| has_complete_copy(replicas, &lost.span));
    match replies.iter().all(|reply| matches!(reply, Reply::Stopped(last) if merges || *last <= own_last)) {
        true => Ok(()),
        false => Err(Error::Unavailable.into()),
    }
}

/// Serves [`Op::StopReplica`]. Fails if the range serves after all. Otherwise returns the end of the synced log here, if the
/// replica is complete. No other takes entries.
pub async fn stop(cx: &Cx, forcer: NodeId, range: RangeId) -> Served<Position> {
    let stopped = cx.with(|replicas, env| {
        let Some(own) = replicas.get(range) else { return Ok(None) };
        // A leader may have survived without its majority.
        let is_led = own.group().has_able_leader(&env.peers) && own.stuck_for(env.now.moment) < STUCK_AFTER;
        // An idle log never looks stuck, nor does that of a follower which takes no entries.
        let can_tell = !own.is_stopped() && (forcer == env.id || own.group().is_leader());
        let works = can_tell && is_led && own.range().has_quorum(|node| env.peers.is_up(node));
        if works && !is_frozen_in_vain(replicas, env, own) {
            return Err(Error::Unavailable);
        }
        let shape = own.shape();
        replicas.set_stop(range, Some((forcer, env.unique())));
        Ok(Some((shape, (forcer != env.id).then(|| env.store.request_checkpoint()))))
    })?;
    let Some((shape, checkpoint)) = stopped else { return Ok(Position::default()) };
    cx.checkpoint(checkpoint.unwrap_or_default()).await;
    await_synced(cx, range, shape).await?;
    cx.with(|replicas, _| {
        let own = replicas.in_shape(range, shape)?;
        Ok(if own.is_complete() { own.group().last() } else { Position::default() })
    })
}

pub async fn resume_stopped_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(ASK_EVERY).await;
        let stop_of = |own: &Replica| Some((own.range().clone(), own.stop()?));
        let stopped = cx.with(|replicas, _| Vec::from_iter(replicas.iter().filter_map(stop_of)));
        let cx = &cx;
        let resume = |(range, stop @ (forcer, _)): (Descriptor, (NodeId, _))| async move {
            let is_forgotten = cx.env(|env| forcer != env.id && !env.peers.knows(forcer));
            let question = Op::MayResume(range.clone().into());
            if is_forgotten || survive(cx.call(forcer, question, cx.now() + FIND_WITHIN).await)?.is_some() {
                cx.with(|replicas, _| {
                    // The next try may have stopped it since.
                    if replicas.get(range.id).is_some_and(|own| own.stop() == Some(stop)) {
                        replicas.set_stop(range.id, None);
                    }
                });
            }
            Served::Ok(())
        };
        join_all(stopped.into_iter().map(resume)).await.into_iter().collect::<Served<()>>()?;
    }
}
