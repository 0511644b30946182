//! Finds the node to ask about a key. A route may be stale, so it keeps trying until a node accepts.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use oncekv_replication::Surroundings;
use oncekv_service::Response;
use oncekv_types::{Error, Generation, Key, Moment, NodeId, RangeId, Route, Term};
use oncekv_wire::{Op, Refusal, Reply};
use rand::seq::IteratorRandom;
use std::{collections::BTreeSet, time::Duration};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Who {
    Leader,
    /// Any replica but a stand-in at first, this node's if it has one, and then the leader.
    Reader,
}

/// A range's leader, by the route of one moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    pub range: RangeId,
    generation: Generation,
    pub term: Term,
    pub node: NodeId,
}

impl Lead {
    fn of(route: &Route) -> Option<Self> {
        Some(Self { range: route.range.id, generation: route.range.generation, term: route.term, node: route.leader? })
    }

    /// Whether this node, or the one on the way to it, is up, is neither quiet nor about to end, and still leads the key by the current route.
    pub fn stands(self, env: &Env, key: &Key) -> bool {
        env.routes.find(key).and_then(Self::of) == Some(self) && self.stays(env)
    }

    fn stays(self, env: &Env) -> bool {
        let hop = env.first_hop(self.node);
        env.peers.vitals(hop).is_some_and(|vitals| !vitals.leaving || hop == env.id) && !env.peers.is_quiet(hop)
    }
}

pub struct Router {
    cx: Cx,
    /// What has been asked after since the last tick: ranges by their first keys, and keys that have no route.
    located: Shared<BTreeSet<Key>>,
}

impl Router {
    pub fn new(cx: Cx) -> Self {
        Self { cx, located: Shared::default() }
    }

    pub fn reads_here(&self, key: &Key) -> bool {
        self.cx.with(|replicas, env| reads_here(replicas, env, key))
    }

    pub fn on_tick(&self) {
        self.located.with(BTreeSet::clear);
    }

    /// A node that is up, and that leads the key's range by the current route.
    pub async fn find_leader(&self, key: &Key, deadline: Moment) -> Served<Lead> {
        loop {
            if let Some(found) = self.cx.with(|replicas, env| known_leader(replicas, env, key)) {
                return Ok(found);
            }
            if self.cx.now() >= deadline {
                return Err(Error::Unavailable.into());
            }
            let informants = self.cx.env(|env| informants(env, key));
            self.cx.env(|env| self.locate(env, &informants, key));
            self.cx.news().await;
        }
    }

    /// After a refusal, waits unless the route has already changed from the one that was tried.
    pub async fn await_other_route(&self, key: &Key, tried: Lead, deadline: Moment) -> Served<()> {
        if self.cx.now() >= deadline {
            return Err(Error::Unavailable.into());
        }
        let unchanged = self.cx.env(|env| {
            let route = env.routes.find(key).filter(|route| Lead::of(route) == Some(tried))?;
            // The node that refused may be the last to know.
            let other = route.range.nodes().filter(|&node| node != tried.node).choose(&mut env.rng);
            Some(other.map(|node| self.locate(env, &[node], key)))
        });
        if unchanged.is_some() {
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
        self.call_leader(key, deadline, || Ok(op.clone())).await
    }

    /// The same, with a call that is made anew for each try, once its leader is up.
    pub async fn call_leader(
        &self,
        key: &Key,
        deadline: Moment,
        op: impl Fn() -> Served<Op>,
    ) -> Served<(NodeId, Reply)> {
        loop {
            let lead = self.find_leader(key, deadline).await?;
            match self.cx.call(lead.node, op()?, deadline + (ANSWER_WITHIN - FIND_WITHIN)).await {
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {
                    self.await_other_route(key, lead, deadline).await?;
                }
                other => return Ok((lead.node, other?)),
            }
        }
    }

    /// Calls the node that keeps a scan open. A broken link or a short silence doesn't end the scan, so it tries
    /// again for as long as `patience`. The scan is gone only if the node is down by then.
    pub async fn call_keeper(&self, node: NodeId, op: Op, patience: Duration) -> Served<Reply> {
        let began = self.cx.now();
        while self.cx.env(|env| env.peers.knows(node)) {
            match self.cx.call(node, op.clone(), began + ANSWER_WITHIN).await {
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {}
                other => return other,
            }
            if self.cx.now() - began >= patience {
                break;
            }
            self.cx.news().await;
        }
        Err(if self.cx.env(|env| env.peers.is_up(node)) { Error::Unavailable } else { Error::ScanGone }.into())
    }

    /// Serves [`Op::Locate`]. The caller asks only once a tick, so a range that has just split is given that long to elect its leader.
    pub async fn answer_locate(&self, key: &Key) -> Fail {
        let deadline = self.cx.now() + crate::TICK;
        let is_electing = |env: &mut Env| {
            env.routes.find(key).is_some_and(|route| route.leader.is_none() && route.range.member(env.id).is_some())
        };
        while self.cx.env(is_electing) && self.cx.now() < deadline {
            self.cx.news().await;
        }
        self.cx.elsewhere(key)
    }

    /// Asks the nodes for their route. Requests for one range share one inquiry a tick. A key with no route shares
    /// none, since its neighbours' inquiries may never end.
    fn locate(&self, env: &mut Env, nodes: &[NodeId], key: &Key) {
        let subject = env.routes.find(key).map_or(key, |route| &route.range.span.start).clone();
        if !nodes.is_empty() && self.located.with(|located| located.insert(subject)) {
            nodes.iter().for_each(|&node| _ = env.call(node, Op::Locate(key.clone())));
        }
    }
}

/// The client's answer within a peer's reply.
pub fn response(reply: Reply) -> Served<Response> {
    if let Reply::Client(response) = reply { Ok(response) } else { Err(Fail::Lost) }
}

fn reads_here(replicas: &Replicas, env: &Env, key: &Key) -> bool {
    let is_current = |own: &Replica| !own.group().is_standing_in() && !own.group().has_unsynced_commits();
    replicas.serving(key).is_some_and(is_current) && env.peers.is_prompt(env.id)
}

fn known_leader(replicas: &Replicas, env: &mut Env, key: &Key) -> Option<Lead> {
    let lead = Lead::of(env.routes.find(key)?)?;
    env.peers.watch(lead.node);
    let deposed = lead.node == env.id && !replicas.get(lead.range).is_some_and(|own| own.group().is_leader());
    (lead.stays(env) && !deposed).then_some(lead)
}

/// Whom to ask for the key's route: a member, or all if it has no leader, and now and then any node too, in case all the members have changed.
fn informants(env: &mut Env, key: &Key) -> Vec<NodeId> {
    let members = env.routes.find(key).into_iter().flat_map(|route| route.range.nodes());
    let members: Vec<_> = members.filter(|&node| node != env.id).collect();
    members.iter().for_each(|&node| env.peers.watch(node));
    let mut up = Vec::from_iter(members.into_iter().filter(|&node| env.peers.is_up(node)));
    let member = up.iter().copied().choose(&mut env.rng);
    let anyone = env.peers.iter().map(|(node, _)| node).choose(&mut env.rng);
    // Just after a split, a member that has yet to apply it would answer at once, with the route from before.
    let is_unled = env.routes.find(key).is_some_and(|route| route.leader.is_none());
    up.retain(|&node| is_unled || Some(node) == member);
    up.into_iter().chain(anyone.filter(|_| member.is_none() || env.peers.tick().is_multiple_of(4))).collect()
}

fn any_reader(replicas: &Replicas, env: &mut Env, key: &Key) -> Option<NodeId> {
    if reads_here(replicas, env, key) {
        return Some(env.id);
    }
    let voters: Vec<_> = env.routes.find(key)?.range.full_voters().filter(|&node| node != env.id).collect();
    voters.iter().for_each(|&node| env.peers.watch(node));
    let prompt = voters.into_iter().filter(|&node| env.peers.is_prompt(node));
    let (near, far): (Vec<_>, _) = prompt.partition(|&node| env.is_in_own_zone(node));
    if near.is_empty() { far } else { near }.into_iter().choose(&mut env.rng)
}
