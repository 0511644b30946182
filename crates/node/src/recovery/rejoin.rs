//! Keeps a node that starts from reviving ranges that an operator has given up while it was away.
//!
//! Two such nodes are a majority of the old range, and no vote or fence would stop them. So before its replicas take
//! part, a node asks its peers what has become of their ranges. It waits only briefly, as any of them may be dead.
//! Later it asks the same about any range that has no leader.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replicas, membership},
    task::{Served, survive},
};
use futures_util::future::try_join_all;
use oncekv_types::{Key, NodeId, RouteTable};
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

async fn ask(cx: &Cx, node: NodeId, ranges: Vec<(Key, u64)>) -> Served<()> {
    if let Some(Reply::Routes(routes)) = survive(cx.call(node, Op::LaterRoutes(ranges), cx.now() + PATIENCE).await)? {
        cx.with(|replicas, env| {
            let mut table = RouteTable::default();
            for route in &routes {
                table.learn(route);
                env.learn(route);
            }
            membership::supersede(replicas, &table);
        });
    }
    Ok(())
}

pub async fn rejoin(cx: Cx) -> Served<()> {
    let questions = cx.with(|replicas, env| questions(replicas, env));
    try_join_all(questions.into_iter().map(|(node, ranges)| ask(&cx, node, ranges))).await?;
    cx.with(|replicas, env| {
        membership::remove_obsolete(replicas, env);
        replicas.set_rejoining(false);
    });
    Ok(())
}

/// A replica learns that it has been removed from its range's members, or from placement. If all the members that it
/// knows have died, and the range is placement's own, only a stranger can tell it.
pub async fn ask_about_leaderless_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(PATIENCE).await;
        let question = cx.with(|replicas, env| {
            let leaderless = replicas.iter().filter(|replica| !replica.group().has_able_leader(&env.peers));
            let ranges: Vec<_> = leaderless.map(|it| (it.range().span.start.clone(), it.range().generation)).collect();
            let peers = env.peers.iter().map(|(node, _)| node).filter(|_| !ranges.is_empty());
            Some((peers.choose(&mut env.rng)?, ranges))
        });
        if let Some((node, ranges)) = question {
            ask(&cx, node, ranges).await?;
        }
    }
}

/// A peer's part.
pub fn later_routes(env: &Env, ranges: &[(Key, u64)]) -> Reply {
    let later =
        |(start, generation): &(Key, u64)| env.routes.find(start).filter(|it| it.range.generation > *generation);
    Reply::Routes(ranges.iter().filter_map(later).cloned().collect())
}
