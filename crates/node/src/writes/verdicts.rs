//! Asks a range's members what became of an attempt, when its leader can't say, or has to wait for its disk.

use super::lead::Attempt;
use crate::{
    TICK,
    cx::Cx,
    env::Env,
    replicas::{Replicas, outrun::Elsewhere},
    routing::seek_leader,
    task::{Fail, Served, survive},
};
use futures_util::{
    FutureExt, StreamExt, TryFutureExt,
    future::{BoxFuture, Either, OptionFuture, pending, select},
    stream::FuturesUnordered,
};
use oncekv_replication::Surroundings;
use oncekv_types::{ClusterTime, Error, Key, Moment, NodeId, Outcome};
use oncekv_wire::{Op, Refusal, Reply, Sought, Verdict};
use std::{pin::pin, time::Duration};

/// A member that is slow to answer puts off the next round by no more than this.
const ROUND: Duration = Duration::from_secs(1);
/// Between rounds. It doubles, up to a tick.
const FIRST_PAUSE: Duration = Duration::from_millis(5);

/// Makes the attempt, and takes the leader's word on it, or else another member's. It fails with `Elsewhere` only if the
/// attempt will never apply. `make` must send it before it first waits, since this has to know which way it went.
pub async fn settle(
    cx: &Cx,
    leader: NodeId,
    attempt: Box<Attempt>,
    deadline: Moment,
    make: impl FnOnce(Box<Attempt>) -> BoxFuture<'static, Served<Outcome>>,
) -> Served<Outcome> {
    let (range, key) = (attempt.range, attempt.write.key.clone());
    let after = cx.with(|replicas, _| replicas.get(range).map(|replica| replica.group().applied().index));
    let after_tick = cx.env(|env| env.peers.tick_heard_after(leader, 0));
    let sought = Sought { range, term: attempt.term, version: attempt.version, after, after_tick, commit: None };
    let is_passed_on = cx.env(|env| env.first_hop(leader) != leader);
    let bar = attempt.expiry.filter(|_| is_passed_on).map(|expiry| (leader, expiry));
    let ask = || Box::pin(ask_members(cx, &key, sought, bar, deadline));
    let is_troubled = || cx.with(|replicas, env| is_troubled(replicas, env, &key, leader, sought));
    let verdict = async {
        cx.news().await;
        while !is_troubled() {
            if cx.env(|env| env.peers.is_quiet(leader)) {
                cx.env(|env| seek_leader(env, &key));
            }
            cx.news().await;
        }
        ask().await
    };
    let is_able = || cx.env(|env| env.peers.is_able(env.first_hop(leader)));
    let elsewhere = cx.with(|replicas, env| (leader == env.id).then(|| replicas.outrun.watch(sought.version)));
    let early = async {
        if let Some(Ok(elsewhere)) = OptionFuture::from(elsewhere).await
            && let Some(outcome) = Box::pin(ask_holder(cx, sought, elsewhere)).await?
        {
            return Ok(outcome);
        }
        pending().await
    };
    let (verdict, early) = (pin!(verdict), pin!(early));
    let first = select(make(attempt), select(verdict, early).map(|first| first.factor_first().0)).await;
    cx.with(|replicas, _| replicas.outrun.unwatch(sought.version));
    match first {
        Either::Left((Err(Fail::Lost), _)) => ask().await,
        // A sound leader that says so may not have proposed it at all, and then no member would ever know.
        Either::Left((Err(Fail::Refused(Refusal::Failed(Error::OutcomeUnknown))), _)) if is_troubled() => ask().await,
        Either::Left((settled, _)) => settled,
        Either::Right((Err(Fail::Refused(Refusal::Failed(_))), answer)) if is_able() => answer.await,
        Either::Right((verdict, answer)) => {
            // It has books to close.
            cx.spawn(answer.map_ok(drop));
            verdict
        }
    }
}

async fn ask_holder(cx: &Cx, sought: Sought, Elsewhere { commit, holder }: Elsewhere) -> Served<Option<Outcome>> {
    let answer = survive(cx.call(holder, Op::Fate(Sought { commit: Some(commit), ..sought }), cx.now() + ROUND).await)?;
    Ok(if let Some(Reply::Verdict(Verdict::Written(outcome))) = answer { Some(outcome) } else { None })
}

fn answers(env: &Env, node: NodeId) -> bool {
    env.peers.is_able(node) && !env.peers.is_overdue(node)
}

/// Whether the leader is overdue, is stalled or has been replaced.
fn is_troubled(replicas: &Replicas, env: &Env, key: &Key, leader: NodeId, Sought { range, term, .. }: Sought) -> bool {
    // On a stalled node the route comes late, as the new leader's word waits behind its entries.
    let is_replaced = env.routes.find(key).is_some_and(|it| it.range.id == range && it.term > term)
        || replicas.get(range).is_some_and(|own| own.group().term() > term);
    is_replaced || !answers(env, env.first_hop(leader))
}

/// It fails with `Elsewhere` only if the attempt will never apply, and gives up once no member that works will ever know.
///
/// If a go-between had the attempt, `bar` has its leader and its expiry. The term goes on, so only that leader can make it void.
async fn ask_members(
    cx: &Cx,
    key: &Key,
    sought: Sought,
    bar: Option<(NodeId, ClusterTime)>,
    deadline: Moment,
) -> Served<Outcome> {
    let route_term = || cx.env(|env| env.routes.find(key).map(|route| route.term));
    let (mut pause, mut term) = (FIRST_PAUSE, route_term());
    while cx.now() < deadline {
        if term <= Some(sought.term) {
            cx.env(|env| seek_leader(env, key));
        }
        let members = cx.env(|env| Vec::from_iter(env.routes.find(key).into_iter().flat_map(|it| it.range.nodes())));
        // One that this node was not pinging yet may still prove to be up, and one that is quiet may come back.
        let mut is_open = cx.env(|env| {
            members.iter().for_each(|&node| env.peers.watch(node));
            let is_late = |node| env.peers.is_up(node) && env.peers.is_quiet(node);
            members
                .iter()
                .any(|&node| is_late(node) || (!env.peers.is_up(node) && !env.peers.is_silent_for(node, ROUND)))
        });
        let able = members.into_iter().filter(|&node| cx.env(|env| answers(env, node) && !env.peers.is_quiet(node)));
        let bar = bar.filter(|&(leader, _)| cx.env(|env| answers(env, env.first_hop(leader))));
        let questions =
            able.map(|node| (node, Op::Fate(sought))).chain(bar.map(|(to, expiry)| (to, Op::Bar(sought, expiry))));
        let mut answers =
            FuturesUnordered::from_iter(questions.map(|(to, op)| cx.call_hastily(to, op, cx.now() + ROUND)));
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Reply::Verdict(Verdict::Written(outcome))) => return Ok(outcome),
                Ok(Reply::Verdict(Verdict::Void)) => return Err(Fail::Refused(Refusal::Elsewhere(None))),
                Ok(Reply::Verdict(Verdict::Unknown)) => {}
                _ => is_open = true,
            }
        }
        if !is_open {
            break;
        }
        // A new leader is about to settle it.
        let elected = async {
            while route_term() == term {
                cx.news().await;
            }
        };
        select(pin!(cx.sleep_exactly(pause)), pin!(elected)).await;
        pause = if std::mem::replace(&mut term, route_term()) == term { TICK.min(2 * pause) } else { FIRST_PAUSE };
    }
    Err(Error::OutcomeUnknown.into())
}
