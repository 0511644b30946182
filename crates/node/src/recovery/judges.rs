//! Has every node of the cluster [judge this disk](crate::env::progress), once a range can't go on without that.
//!
//! That is so if the voters whose disks may be old make a majority. The only node that has heard them since they were
//! copied may be any, even one that joined later. So this asks all that it knows, and all that those know.
//!
//! A node outside the range gets [`STRANGERS_WITHIN_TICKS`] to answer, or one dead machine would stop every range after a power
//! cut. One old disk needs no stranger. `journal/limits.md` says what that leaves open for two.

use super::rejoin::{meet_peers_of, unrecorded};
use crate::{
    cx::Cx,
    env::Env,
    replicas::Replicas,
    task::{FIND_WITHIN, Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_replication::Surroundings;
use oncekv_types::{NodeId, RangeId};
use oncekv_wire::{Op, Reply};
use std::{collections::BTreeSet, time::Duration};

/// Of the ticks in which a replica waits for them, so that a pause of this node doesn't count. The voters are awaited for good.
const STRANGERS_WITHIN_TICKS: u64 = 200;
const WARN_AFTER: Duration = Duration::from_secs(3);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub async fn hear_all_nodes(cx: Cx) -> Served<()> {
    let (mut met, mut warn_at, mut waited_ticks) = (BTreeSet::new(), None, 0);
    while cx.env(|env| env.peers.awaits_judges()) {
        let (began, waits) = cx.with(|replicas, env| (env.peers.tick(), is_needed(replicas, env)));
        if waits {
            run_round(&cx, &mut met).await?;
            if waited_ticks >= STRANGERS_WITHIN_TICKS {
                cx.env(go_on_without_strangers);
            }
            if cx.now() >= *warn_at.get_or_insert(cx.now() + WARN_AFTER) {
                warn_at = Some(cx.now() + WARN_EVERY);
                cx.with(|replicas, env| warn(replicas, env));
            }
        }
        cx.tick().await;
        waited_ticks += if waits { cx.env(|env| env.peers.tick()) - began } else { 0 };
    }
    Ok(())
}

fn go_on_without_strangers(env: &mut Env) {
    if env.peers.awaits_judges() {
        let silent = env.roll.nodes(&env.peers).filter(|&node| env.peers.progress.awaits(node));
        let nodes = Vec::from_iter(silent.filter_map(|node| Some(&env.peers.info(node)?.name)));
        tracing::warn!(
            ?nodes,
            "these nodes have not answered in time, so only ranges in which they vote still wait for them"
        );
        env.peers.progress.note_all_heard();
    }
}

fn is_needed(replicas: &Replicas, env: &Env) -> bool {
    replicas.iter().any(|replica| replica.group().needs_judges(&env.peers))
}

/// `met` has the nodes that have named their peers.
async fn run_round(cx: &Cx, met: &mut BTreeSet<NodeId>) -> Served<()> {
    let mut nodes = cx.env(|env| Vec::from_iter(env.roll.nodes(&env.peers)));
    cx.env(|env| nodes.iter().for_each(|&node| env.peers.watch(node)));
    nodes.retain(|node| !met.contains(node) && cx.env(|env| env.peers.is_up(env.first_hop(*node))));
    let meet = |node| async move {
        let has_answered = meet_peers_of(cx, node, FIND_WITHIN).await?.is_some() && hear_judgement(cx, node).await?;
        Served::Ok(has_answered.then_some(node))
    };
    met.extend(try_join_all(nodes.into_iter().map(meet)).await?.into_iter().flatten());
    let forgotten =
        cx.with(|replicas, env| replicas.get(RangeId::SYSTEM).map(|own| unrecorded(own, env)).transpose())?;
    cx.env(|env| {
        let is_heard = |node| met.contains(&node) && !env.peers.progress.awaits(node);
        let is_forgotten = |node| forgotten.iter().flatten().any(|&it| it == node);
        if env.roll.nodes(&env.peers).all(|node| is_heard(node) || is_forgotten(node) || env.peers.is_excused(node)) {
            env.peers.progress.note_all_heard();
        }
    });
    Ok(())
}

/// Returns whether the node answered.
async fn hear_judgement(cx: &Cx, node: NodeId) -> Served<bool> {
    let question = cx.env(|env| env.peers.progress.question_for(node).map(|question| (env.id, question)));
    let reply = survive(cx.call(node, Op::Contacts(question), cx.now() + FIND_WITHIN).await)?;
    let Some(Reply::Contacts { judgement, .. }) = reply else { return Ok(false) };
    cx.with(|replicas, env| replicas.on_judgement(env, node, env.peers.boot(), judgement));
    Ok(true)
}

/// The nodes that are down, and that a replica here waits for.
pub fn awaited(replicas: &Replicas, env: &Env) -> Vec<NodeId> {
    let waits = is_needed(replicas, env);
    env.roll.nodes(&env.peers).filter(|&node| waits && !env.peers.is_up(node)).collect()
}

fn warn(replicas: &Replicas, env: &Env) {
    let nodes = Vec::from_iter(awaited(replicas, env).into_iter().filter_map(|node| Some(&env.peers.info(node)?.name)));
    if !nodes.is_empty() {
        tracing::warn!(
            ?nodes,
            "most replicas of some ranges have rebooted, and only these nodes could still show that their disks are old \
             copies. They get 20 s to answer"
        );
    }
}
