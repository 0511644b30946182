//! Asks a range's members what became of an attempt, when its leader can't say.

use crate::{
    cx::Cx,
    env::Env,
    routing::Lead,
    task::{Fail, Served},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use oncekv_replication::Surroundings;
use oncekv_types::{Error, Format, Key, Moment, Outcome};
use oncekv_wire::{Op, Refusal, Reply, Sought, Verdict};
use std::time::Duration;

/// A member that is slow to answer puts off the next round by no more than this.
const ROUND: Duration = Duration::from_secs(1);

/// Returns once the leader is stalled or has been replaced. In format 4 there is nobody to ask, so it never does.
pub async fn await_trouble(cx: &Cx, key: &Key, lead: Lead) {
    let is_troubled = |env: &mut Env| {
        let is_replaced = env.routes.find(key).is_some_and(|it| it.range.id == lead.range && it.term > lead.term);
        (is_replaced || !env.peers.is_able(lead.node)) && env.formats.active() >= Format::FIFTH
    };
    loop {
        cx.tick().await;
        if cx.env(is_troubled) {
            return;
        }
    }
}

/// It fails with `Elsewhere` only if the attempt will never apply, and gives up once no member that works will ever know.
pub async fn ask_members(cx: &Cx, key: &Key, sought: Sought, deadline: Moment) -> Served<Outcome> {
    while cx.env(|env| env.now.moment < deadline && env.formats.active() >= Format::FIFTH) {
        let members = cx.env(|env| Vec::from_iter(env.routes.find(key).into_iter().flat_map(|it| it.range.nodes())));
        // One that this node was not pinging yet may still prove to be up.
        let mut is_open = cx.env(|env| {
            members.iter().for_each(|&node| env.peers.watch(node));
            members.iter().any(|&node| !env.peers.is_up(node) && !env.peers.is_silent_for(node, ROUND))
        });
        let able = members.into_iter().filter(|&node| cx.env(|env| env.peers.is_able(node)));
        let mut answers = FuturesUnordered::from_iter(able.map(|it| cx.call(it, Op::Fate(sought), cx.now() + ROUND)));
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
        cx.tick().await;
    }
    Err(Error::OutcomeUnknown.into())
}
