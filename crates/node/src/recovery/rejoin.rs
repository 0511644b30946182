//! Keeps a node that starts from reviving ranges that an operator has given up while it was away.
//!
//! Two such nodes are a majority of the old range, and no vote or fence would stop them. So before its replicas take
//! part, a node asks its peers what has become of their ranges. It waits only briefly, as any of them may be dead.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replicas, membership},
    task::{Served, survive},
};
use futures_util::future::join_all;
use oncekv_types::{Key, NodeId};
use oncekv_wire::{Op, Reply};
use rand::seq::IteratorRandom;
use std::{collections::BTreeMap, time::Duration};

const PATIENCE: Duration = Duration::from_secs(1);
/// How many peers are asked about every range, for those whose members were all given up.
const SAMPLED_PEERS: usize = 4;

/// For each peer, the first keys and generations of the ranges to ask it about.
fn questions(replicas: &Replicas, env: &mut Env) -> BTreeMap<NodeId, Vec<(Key, u64)>> {
    let sampled = env.peers.iter().map(|(node, _)| node).sample(&mut env.rng, SAMPLED_PEERS);
    let mut questions = BTreeMap::<_, Vec<_>>::new();
    for range in replicas.iter().map(|replica| replica.range()) {
        let members = range.nodes().filter(|node| *node != env.id && !sampled.contains(node));
        for node in members.chain(sampled.iter().copied()) {
            questions.entry(node).or_default().push((range.span.start.clone(), range.generation));
        }
    }
    questions
}

pub async fn rejoin(cx: Cx) -> Served<()> {
    let (questions, deadline) = (cx.with(|replicas, env| questions(replicas, env)), cx.now() + PATIENCE);
    let calls = questions.into_iter().map(|(node, ranges)| cx.call(node, Op::LaterRoutes(ranges), deadline));
    for answer in join_all(calls).await {
        if let Some(Reply::Routes(routes)) = survive(answer)? {
            cx.env(|env| routes.iter().for_each(|route| env.learn(route)));
        }
    }
    cx.with(|replicas, env| {
        membership::remove_obsolete(replicas, env);
        replicas.set_rejoining(false);
    });
    Ok(())
}

/// A peer's part.
pub fn later_routes(env: &Env, ranges: &[(Key, u64)]) -> Reply {
    let later =
        |(start, generation): &(Key, u64)| env.routes.find(start).filter(|it| it.range.generation > *generation);
    Reply::Routes(ranges.iter().filter_map(later).cloned().collect())
}
