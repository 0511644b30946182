//! Finds out whether a contested replica is one of a working majority: see `replicas/contest.rs`.

use crate::{
    cx::Cx,
    replicas::{Replica, Replicas, contest},
    task::{Fail, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_replication::{Surroundings, confirmed_commit};
use oncekv_types::{Descriptor, NodeId, RangeId, ReplicaId};
use oncekv_wire::{Op, ReadState, Reply};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(1);
/// For a majority that answers to elect a leader.
const DECIDE_WITHIN: Duration = Duration::from_secs(10);

pub async fn decide_contest(cx: Cx, range: RangeId, replica: ReplicaId) -> Served<()> {
    let deadline = cx.now() + DECIDE_WITHIN;
    loop {
        let own = cx.with(|replicas, _| find(replicas, range, replica).map(|it| it.range().clone()))?;
        let states = ask_voters(&cx, &own).await?;
        let is_decided = cx.with(|replicas, env| {
            let is_defensible = contest::is_defensible(find(replicas, range, replica)?);
            // A member with a later descriptor has gone on, and may have left this replica behind.
            let takes_part = |node| {
                let member = own.member(node).map(|member| member.replica);
                let is_fellow = |state: &ReadState| Some(state.replica) == member && state.generation <= own.generation;
                states.iter().any(|(from, state)| *from == node && is_fellow(state))
            };
            if let Some(commit) = confirmed_commit(&own, &states).filter(|_| is_defensible)
                && contest::hear_commit(replicas, env, range, commit)?
            {
                return Served::Ok(true);
            }
            find(replicas, range, replica)?;
            let has_lost = !is_defensible || !own.has_quorum(takes_part) || env.now.moment >= deadline;
            if has_lost {
                contest::concede(replicas, env, range);
            }
            Ok(has_lost)
        })?;
        if is_decided {
            return Ok(());
        }
        cx.tick().await;
    }
}

fn find(replicas: &Replicas, range: RangeId, replica: ReplicaId) -> Served<&Replica> {
    replicas.get(range).filter(|it| it.group().replica() == replica && it.rival().is_some()).ok_or(Fail::Lost)
}

/// This node too.
async fn ask_voters(cx: &Cx, range: &Descriptor) -> Served<Vec<(NodeId, ReadState)>> {
    let ask = |node| async move {
        match survive(cx.call(node, Op::ReadState(range.id), cx.now() + PATIENCE).await)? {
            Some(Reply::ReadState(state)) => Served::Ok(Some((node, state))),
            _ => Ok(None),
        }
    };
    let up = range.voters().filter(|&node| cx.env(|env| env.peers.is_up(node)));
    Ok(try_join_all(up.map(ask)).await?.into_iter().flatten().collect())
}
