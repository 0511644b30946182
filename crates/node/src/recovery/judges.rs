//! Has every node of the cluster [judge this disk](crate::env::progress), once a range can't go on without that.
//!
//! That is so if the voters whose disks may be old make a majority. The only node that has heard them since they were
//! copied may be any, even one that joined later. So this asks all that it knows, and all that those know.
//!
//! It passes over a node that had long been silent while this disk was in use, unless another has heard it since.
//! `journal/limits.md` says what that leaves open.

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

const ANSWERS_WITHIN: Duration = Duration::from_secs(2);
const WARN_AFTER: Duration = Duration::from_secs(3);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub async fn hear_all_nodes(cx: Cx) -> Served<()> {
    let (mut met, mut warn_at) = (BTreeSet::new(), None);
    while cx.env(|env| env.peers.awaits_judges()) {
        if cx.with(|replicas, env| is_needed(replicas, env)) {
            run_round(&cx, &mut met).await?;
            if cx.now() >= *warn_at.get_or_insert(cx.now() + WARN_AFTER) {
                warn_at = Some(cx.now() + WARN_EVERY);
                cx.with(|replicas, env| warn(replicas, env));
            }
        }
        cx.tick().await;
    }
    Ok(())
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
        let has_answered = meet_peers_of(cx, node, FIND_WITHIN).await?.is_some() && hear_contacts(cx, node).await?;
        Served::Ok(has_answered.then_some(node))
    };
    met.extend(try_join_all(nodes.into_iter().map(meet)).await?.into_iter().flatten());
    let forgotten =
        cx.with(|replicas, env| replicas.get(RangeId::SYSTEM).map(|own| unrecorded(own, env)).transpose())?;
    cx.env(|env| {
        let is_heard = |node| met.contains(&node) && !env.peers.progress.awaits(node);
        let is_forgotten = |node| forgotten.iter().flatten().any(|&it| it == node);
        if judges(env).all(|node| is_heard(node) || is_forgotten(node) || env.peers.is_excused(node)) {
            env.peers.progress.note_all_heard();
        }
    });
    Ok(())
}

/// Returns whether the node answered.
async fn hear_contacts(cx: &Cx, node: NodeId) -> Served<bool> {
    let question = cx.env(|env| env.peers.progress.question_for(node).map(|question| (env.id, question)));
    let reply = survive(cx.call(node, Op::Contacts(question), cx.now() + FIND_WITHIN).await)?;
    let Some(Reply::Contacts { heard, judgement, .. }) = reply else { return Ok(false) };
    cx.with(|replicas, env| {
        env.roll.contacts.add_heard(&heard);
        replicas.on_judgement(env, node, env.peers.boot(), judgement);
    });
    Ok(true)
}

fn judges(env: &Env) -> impl Iterator<Item = NodeId> {
    env.roll.nodes(&env.peers).filter(|&node| !is_still_silent(env, node))
}

/// Whether it has long been silent, and has had time to answer this process.
pub(super) fn is_still_silent(env: &Env, node: NodeId) -> bool {
    env.roll.contacts.is_long_silent(node) && env.peers.is_silent_for(node, ANSWERS_WITHIN)
}

/// The nodes that are down, and that a replica here waits for.
pub fn awaited(replicas: &Replicas, env: &Env) -> Vec<NodeId> {
    let waits = is_needed(replicas, env);
    judges(env).filter(|&node| waits && !env.peers.is_up(node)).collect()
}

fn warn(replicas: &Replicas, env: &Env) {
    let nodes = Vec::from_iter(awaited(replicas, env).into_iter().filter_map(|node| Some(&env.peers.info(node)?.name)));
    if !nodes.is_empty() {
        tracing::warn!(
            ?nodes,
            "most replicas of some ranges have rebooted, and only these nodes could still show that their disks are old \
             copies. Start them; if one can't be started, preview `oncekv node vouch`"
        );
    }
}
