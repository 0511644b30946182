//! Finds the node to ask about a key. A route may be stale, so it keeps trying until a node accepts.

use crate::{
    cx::Cx,
    env::Env,
    replicas::Replicas,
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use oncekv_replication::Surroundings;
use oncekv_types::{Error, Key, Moment, NodeId, RangeId, Response, Route};
use oncekv_wire::{Op, Refusal, Reply};
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Who {
    Leader,
    /// Any replica at first, this node's if it has one, and then the leader.
    Reader,
}

pub struct Router {
    cx: Cx,
    /// Ranges whose leader has been asked after since the last tick.
    located: Shared<BTreeSet<RangeId>>,
}

impl Router {
    pub fn new(cx: Cx) -> Self {
        Self { cx, located: Shared::default() }
    }

    pub fn on_tick(&self) {
        self.located.with(BTreeSet::clear);
    }

    /// A node that is up, and that leads the key's range by the route returned.
    pub async fn find_leader(&self, key: &Key, deadline: Moment) -> Served<(Route, NodeId)> {
        loop {
            if let Some(found) = self.cx.with(|replicas, env| known_leader(replicas, env, key)) {
                return Ok(found);
            }
            if self.cx.now() >= deadline {
                return Err(Error::Unavailable.into());
            }
            self.cx.env(|env| informant(env, key).map(|node| self.locate(env, node, key)));
            self.cx.news().await;
        }
    }

    /// After a refusal, waits unless the route has already changed from the one that was tried.
    pub async fn await_other_route(&self, key: &Key, tried: &Route, deadline: Moment) -> Served<()> {
        if self.cx.now() >= deadline {
            return Err(Error::Unavailable.into());
        }
        if self.cx.env(|env| env.routes.find(key) == Some(tried)) {
            // The node that refused may be the last to know.
            let others = tried.range.nodes().filter(|&node| Some(node) != tried.leader);
            self.cx.env(|env| others.choose(&mut env.rng).map(|node| self.locate(env, node, key)));
            self.cx.news().await;
        }
        Ok(())
    }

    /// For calls that may safely be served twice. Returns the reply, and who gave it.
    pub async fn call(&self, key: &Key, who: Who, deadline: Moment, op: Op) -> Served<(NodeId, Reply)> {
        let reader = self.cx.with(|replicas, env| (who == Who::Reader).then(|| any_reader(replicas, env, key)));
        if let Some(node) = reader.flatten() {
            match self.cx.call(node, op.clone(), deadline).await {
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {}
                other => return Ok((node, other?)),
            }
        }
        loop {
            let (route, leader) = self.find_leader(key, deadline).await?;
            match self.cx.call(leader, op.clone(), deadline + (ANSWER_WITHIN - FIND_WITHIN)).await {
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {
                    self.await_other_route(key, &route, deadline).await?;
                }
                other => return Ok((leader, other?)),
            }
        }
    }

    /// Asks the node for its route. Requests for one range share one inquiry a tick.
    fn locate(&self, env: &mut Env, node: NodeId, key: &Key) {
        let near = env.routes.at_or_before(key).map(|route| route.range.id).unwrap_or_default();
        if self.located.with(|located| located.insert(near)) {
            env.call(node, Op::Locate(key.clone()));
        }
    }
}

/// The client's answer within a peer's reply.
pub fn response(reply: Reply) -> Served<Response> {
    if let Reply::Client(response) = reply { Ok(response) } else { Err(Fail::Lost) }
}

fn known_leader(replicas: &Replicas, env: &mut Env, key: &Key) -> Option<(Route, NodeId)> {
    let route = env.routes.find(key)?;
    let leader = route.leader?;
    env.peers.watch(leader);
    let deposed = leader == env.id && !replicas.get(route.range.id).is_some_and(|own| own.group().is_leader());
    let stays = env.peers.vitals(leader).is_some_and(|vitals| !vitals.leaving || leader == env.id);
    (stays && !deposed).then(|| (route.clone(), leader))
}

/// Whom to ask for the key's route: usually a member, and now and then any node, in case all the members have changed.
fn informant(env: &mut Env, key: &Key) -> Option<NodeId> {
    let members = env.routes.find(key).into_iter().flat_map(|route| route.range.nodes());
    let members: Vec<_> = members.filter(|&node| node != env.id).collect();
    members.iter().for_each(|&node| env.peers.watch(node));
    let member = members.into_iter().filter(|&node| env.peers.is_up(node)).choose(&mut env.rng);
    let anyone = env.peers.iter().map(|(node, _)| node).choose(&mut env.rng);
    member.filter(|_| !env.peers.tick().is_multiple_of(4)).or(anyone)
}

fn any_reader(replicas: &Replicas, env: &mut Env, key: &Key) -> Option<NodeId> {
    if replicas.owner(key).is_some_and(|replica| replica.serves()) && !env.peers.own().stalled {
        return Some(env.id);
    }
    let voters: Vec<_> = env.routes.find(key)?.range.voters().filter(|&node| node != env.id).collect();
    voters.iter().for_each(|&node| env.peers.watch(node));
    voters.into_iter().filter(|&node| env.peers.is_able(node)).choose(&mut env.rng)
}
