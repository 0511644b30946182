//! Ends the doubt of a replica that is its range's only voter: on a single host, or just after `recover`.
//!
//! Its disk may be a copy from before the range gained voters, and its descriptor names nobody who could say so. So it
//! waits for a moment in which those can call, and then until every node that it or they know has answered. That
//! includes the nodes which `recover` gave up, since their names are the likeliest to have been used again.

use super::rejoin::{ask, meet_peers_of};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_replication::Surroundings;
use oncekv_service::{Request, Response};
use oncekv_types::{Descriptor, NodeId, Route, Span};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeSet, time::Duration};

/// Members ping a silent fellow several times a second.
const CALLERS_WITHIN_TICKS: u64 = 20;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
const WARN_AFTER_ROUNDS: u32 = 15;
/// About a minute.
const WARN_EVERY_ROUNDS: u32 = 300;

pub async fn ask_all_nodes_forever(cx: Cx) -> Served<()> {
    while cx.env(|env| env.peers.tick()) < CALLERS_WITHIN_TICKS {
        cx.tick().await;
    }
    let mut unfinished_rounds = 0;
    loop {
        let outcome = run_round(&cx).await?;
        unfinished_rounds = if outcome == Outcome::Settled { 0 } else { unfinished_rounds + 1 };
        if unfinished_rounds % WARN_EVERY_ROUNDS == WARN_AFTER_ROUNDS {
            cx.with(|replicas, env| warn(replicas, env, outcome));
        }
        cx.sleep(BETWEEN_ROUNDS).await;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Settled,
    Unanswered,
    /// A range has gone on from where the disk here has it, and has no other voter.
    Outdated,
}

fn waiting(replicas: &Replicas) -> impl Iterator<Item = &Replica> {
    replicas.iter().filter(|replica| replica.group().awaits_all_nodes())
}

/// The nodes that are down, if a replica here waits for all.
pub fn awaited(replicas: &Replicas, env: &Env) -> Vec<NodeId> {
    let waits = waiting(replicas).next().is_some();
    env.roll.all_nodes(&env.peers).into_iter().filter(|&node| waits && !env.peers.is_up(node)).collect()
}

async fn run_round(cx: &Cx) -> Served<Outcome> {
    let ranges = cx.with(|replicas, _| Vec::from_iter(waiting(replicas).map(|replica| replica.range().clone())));
    if ranges.is_empty() {
        return Ok(Outcome::Settled);
    }
    let nodes = cx.env(|env| env.roll.all_nodes(&env.peers));
    cx.env(|env| nodes.iter().for_each(|&node| env.peers.watch(node)));
    let up = nodes.iter().copied().filter(|&node| cx.env(|env| env.peers.is_up(node)));
    let answers = try_join_all(up.map(|node| question(cx, node, &ranges))).await?;
    let answers = Vec::from_iter(answers.into_iter().flatten());
    let answered = BTreeSet::from_iter(answers.iter().map(|(node, _)| *node));
    cx.with(|replicas, env| {
        // It may have met more of them meanwhile.
        let all_answered = env.roll.all_nodes(&env.peers).difference(&answered).all(|&it| env.peers.is_excused(it));
        let known = Vec::from_iter(answers.iter().flat_map(|(_, routes)| routes).map(|route| &route.range));
        let mut outcome = if all_answered { Outcome::Settled } else { Outcome::Unanswered };
        for own in ranges.iter().filter(|_| all_answered) {
            let is_later = |it: &&Descriptor| it.generation > own.generation && it.span.overlaps(&own.span);
            let later = Vec::from_iter(known.iter().copied().filter(is_later));
            if replicas.get(own.id).is_some_and(|it| it.range() == own) && !replicas.hear_all_nodes(own.id, &later) {
                outcome = Outcome::Outdated;
            }
        }
        Ok(outcome)
    })
}

/// Learns of the node's peers, and of what has taken these ranges' places. Returns all its routes, if it answers.
async fn question(cx: &Cx, node: NodeId, ranges: &[Descriptor]) -> Served<Option<(NodeId, Vec<Route>)>> {
    let starts = ranges.iter().map(|range| (range.span.start.clone(), range.generation)).collect();
    if !ask(cx, node, starts, FIND_WITHIN).await? || meet_peers_of(cx, node, FIND_WITHIN).await?.is_none() {
        return Ok(None);
    }
    let reply = survive(cx.call(node, Op::Client(Request::Routes(Span::all())), cx.now() + FIND_WITHIN).await)?;
    let Some(Reply::Client(Response::Routes { routes, .. })) = reply else { return Ok(None) };
    Ok(Some((node, routes)))
}

fn warn(replicas: &Replicas, env: &Env, outcome: Outcome) {
    if outcome == Outcome::Outdated {
        return tracing::error!(
            "this disk is an old copy, and has the only replica of some ranges. They serve nothing until the current \
             disk is back, or you accept the loss; preview `oncekv recover`"
        );
    }
    let nodes = Vec::from_iter(awaited(replicas, env).into_iter().filter_map(|node| Some(&env.peers.info(node)?.name)));
    tracing::warn!(
        ?nodes,
        "this node has the only replica of some ranges, and can't prove that its disk is current without these nodes. \
         Start them; if one can't be started, preview `oncekv node vouch`"
    );
}
