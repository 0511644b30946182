//! Finds the node to ask about a key. A route may be stale, so it keeps trying until a node accepts.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use futures_util::future::{Either, select};
use oncekv_replication::Surroundings;
use oncekv_service::{Request, Response};
use oncekv_types::{Error, Generation, Hedges, Key, Moment, NodeId, RangeId, Route, Span, Term};
use oncekv_wire::{Op, Refusal, Reply};
use rand::seq::IteratorRandom;
use std::{pin::pin, time::Duration};

/// A sound leader that has handed over is given this long to finish what it was asked before.
const LAST_ANSWERS_WITHIN: Duration = Duration::from_millis(100);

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

    /// Whether this node, or the one on the way to it, is up, is neither overdue nor about to end, and still leads the key by the current route.
    pub fn stands(self, env: &Env, key: &Key) -> bool {
        env.routes.find(key).and_then(Self::of) == Some(self) && self.stays(env)
    }

    /// Whether another node leads the key now. On a stalled node the route comes late, as the new leader's word waits behind its entries.
    fn is_deposed(self, replicas: &Replicas, env: &Env, key: &Key) -> bool {
        let is_replaced = |route: &Route| match route.range.id == self.range {
            true => route.term > self.term && route.leader != Some(self.node),
            false => route.leader.is_some_and(|leader| leader != self.node),
        };
        let own = replicas.get(self.range).filter(|_| self.node == env.id).map(Replica::group);
        env.routes.find(key).is_some_and(is_replaced)
            || own.is_some_and(|own| own.term() > self.term && !own.is_leader())
    }

    fn stays(self, env: &Env) -> bool {
        let hop = env.first_hop(self.node);
        env.peers.vitals(hop).is_some_and(|vitals| !vitals.leaving || hop == env.id) && !env.peers.is_overdue(hop)
    }
}

pub struct Router {
    cx: Cx,
    hedges: Shared<Hedges>,
}

impl Router {
    pub fn new(cx: Cx) -> Self {
        Self { cx, hedges: Shared::default() }
    }

    pub fn reads_here(&self, key: &Key) -> bool {
        self.cx.with(|replicas, env| reads_here(replicas, env, key))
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
            self.cx.env(|env| seek_leader(env, key));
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
            let others = route.range.nodes().filter(|&node| node != tried.node && !env.peers.is_quiet(node));
            Some(others.choose(&mut env.rng).map(|node| locate(env, &[node], key)))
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
            match self.call_reader(key, node, deadline, &op).await {
                Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))) => {}
                other => return other,
            }
        }
        self.call_leader(key, deadline, || Ok(op.clone())).await
    }

    /// If the reader is a follower that says nothing, a get is sent to the leader too, and the first answer counts.
    async fn call_reader(&self, key: &Key, node: NodeId, deadline: Moment, op: &Op) -> Served<(NodeId, Reply)> {
        let (cx, began) = (&self.cx, self.cx.now());
        let ask = async |node| Ok((node, self.call_unless_gone(key, node, deadline, op.clone()).await?));
        if !matches!(op, Op::Client(Request::Get { .. } | Request::GetWithin { .. })) {
            return ask(node).await;
        }
        let hedge = async {
            cx.sleep_exactly(self.hedges.with(|hedges| hedges.delay())).await;
            let leader = cx.with(|replicas, env| second_reader(replicas, env, key, node, began));
            ask(leader.filter(|_| self.hedges.with(Hedges::take)).ok_or(Fail::Lost)?).await
        };
        let answer = match select(pin!(ask(node)), pin!(hedge)).await {
            Either::Left((answer, _)) | Either::Right((answer @ (Ok(_) | Err(Fail::Disk(_))), _)) => answer,
            Either::Right((Err(_), first)) => first.await,
        };
        self.hedges.with(|hedges| hedges.note_read(cx.now() - began));
        answer
    }

    /// It fails with `Lost` once the node is overdue, and no longer leads the key.
    async fn call_unless_gone(&self, key: &Key, node: NodeId, deadline: Moment, op: Op) -> Served<Reply> {
        let has_led = self.cx.env(|env| env.routes.find(key).and_then(Lead::of)).filter(|lead| lead.node == node);
        if let Some(lead) = has_led {
            return self.ask_leader(key, lead, deadline, op).await;
        }
        let gone = async {
            while !self.cx.env(|env| env.peers.is_overdue(node)) {
                self.cx.news().await;
            }
            Err(Fail::Lost)
        };
        select(pin!(self.cx.call(node, op, deadline)), pin!(gone)).await.factor_first().0
    }

    /// One call to the key's leader. It seeks a successor while that one is in trouble, and fails with `Lost` once there is
    /// any. The leader may have acted all the same.
    pub async fn ask_leader(&self, key: &Key, lead: Lead, deadline: Moment, op: Op) -> Served<Reply> {
        let (cx, began) = (&self.cx, self.cx.now());
        let deposed = async {
            cx.news().await;
            while !cx.with(|replicas, env| lead.is_deposed(replicas, env, key)) {
                cx.env(|env| {
                    // One that has handed over for a stall says at first only that it is backlogged.
                    let is_held_up = env.peers.vitals(lead.node).is_some_and(|it| it.stalled || it.backlogged);
                    if env.peers.is_quiet(lead.node) || (is_held_up && env.now.moment - began >= crate::TICK) {
                        seek_leader(env, key);
                    }
                });
                cx.news().await;
            }
            if !cx.env(|env| env.peers.is_overdue(lead.node)) {
                cx.sleep_exactly(LAST_ANSWERS_WITHIN).await;
            }
            Err(Fail::Lost)
        };
        select(pin!(cx.call(lead.node, op, deadline)), pin!(deposed)).await.factor_first().0
    }

    /// As [`Self::call`], with a call that is made anew for each try, once its leader is up.
    pub async fn call_leader(
        &self,
        key: &Key,
        deadline: Moment,
        op: impl Fn() -> Served<Op>,
    ) -> Served<(NodeId, Reply)> {
        loop {
            let lead = self.find_leader(key, deadline).await?;
            match self.ask_leader(key, lead, deadline + (ANSWER_WITHIN - FIND_WITHIN), op()?).await {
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

    /// Serves [`Op::Locate`]. The caller asks only once a tick, so a range that is without its leader is given that long to elect one.
    pub async fn answer_locate(&self, key: &Key) -> Fail {
        let deadline = self.cx.now() + crate::TICK;
        self.cx.env(|env| check_voters(env, &Span::only(key)));
        let is_electing = |env: &mut Env| {
            let is_member = env.routes.find(key).is_some_and(|route| route.range.member(env.id).is_some());
            // A stop waits until no call is open, and the next may come before this one ends.
            is_unled(env, key) && is_member && !env.peers.own().stopping
        };
        while self.cx.env(is_electing) && self.cx.now() < deadline {
            self.cx.news().await;
        }
        self.cx.elsewhere(key)
    }
}

/// Asks for the key's route. Members that are asked check on its leader, and replace one that has fallen silent.
pub fn seek_leader(env: &mut Env, key: &Key) {
    let informants = informants(env, key);
    locate(env, &informants, key);
}

/// Whoever asks for these routes may have waited in vain for a voter. Only a fellow member can replace it or name it.
pub fn check_voters(env: &mut Env, span: &Span) {
    let own = env.routes.overlapping(span).filter(|route| route.range.member(env.id).is_some());
    Vec::from_iter(own.flat_map(|route| route.range.voters())).into_iter().for_each(|voter| env.peers.check(voter));
}

/// Asks the nodes for their route. Requests for one range share one inquiry a tick, and one more if its leader
/// falls silent. A key with no route shares none, since its neighbours' inquiries may never end.
fn locate(env: &mut Env, nodes: &[NodeId], key: &Key) {
    let subject = env.routes.find(key).map_or(key, |route| &route.range.span.start).clone();
    if !nodes.is_empty() && env.located.insert((subject, is_unled(env, key))) {
        nodes.iter().for_each(|&node| _ = env.call(node, Op::Locate(key.clone())));
    }
}

/// Whether it, or the node on the way to it, is up and is not quiet.
fn answers(env: &Env, node: NodeId) -> bool {
    env.peers.is_up(env.first_hop(node)) && !env.peers.is_quiet(env.first_hop(node))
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
    (lead.stays(env) && answers(env, lead.node) && !deposed).then_some(lead)
}

/// Whom to ask for the key's route: a member, or all if it has no leader that answers, and now and then any node too, in case all the members have changed.
fn informants(env: &mut Env, key: &Key) -> Vec<NodeId> {
    let members = env.routes.find(key).into_iter().flat_map(|route| route.range.nodes());
    let members: Vec<_> = members.filter(|&node| node != env.id).collect();
    members.iter().for_each(|&node| env.peers.watch(node));
    let member = members.iter().copied().filter(|&node| env.peers.is_up(node) && !env.peers.is_quiet(node));
    let member = member.choose(&mut env.rng);
    let anyone = env.peers.iter().map(|(node, _)| node).choose(&mut env.rng);
    // Just after a split, a member that has yet to apply it would answer at once, with the route from before. And it takes
    // two to replace a leader, also if this node has only just begun to ping them.
    let may_answer = |node| !env.peers.is_quiet(node) && !env.peers.is_pinged_in_vain(node);
    let asked = members.into_iter().filter(|&node| (is_unled(env, key) && may_answer(node)) || Some(node) == member);
    asked.chain(anyone.filter(|_| member.is_none() || env.peers.tick().is_multiple_of(4))).collect()
}

/// Whether its route has no leader that answers.
fn is_unled(env: &Env, key: &Key) -> bool {
    env.routes.find(key).is_some_and(|route| route.leader.is_none_or(|leader| !answers(env, leader)))
}

/// For a get that has waited for `first` since then. A follower's answer needs the leader anyway, and a node that has sent
/// anything meanwhile is only busy.
fn second_reader(replicas: &Replicas, env: &mut Env, key: &Key, first: NodeId, since: Moment) -> Option<NodeId> {
    let leader = known_leader(replicas, env, key)?.node;
    let has_room = env.peers.vitals(leader).is_some_and(|vitals| !vitals.backlogged) && env.peers.is_prompt(leader);
    let is_silent = first != env.id && !env.peers.silences.has_heard_since(first, since);
    (leader != first && has_room && is_silent).then_some(leader)
}

fn any_reader(replicas: &Replicas, env: &mut Env, key: &Key) -> Option<NodeId> {
    if reads_here(replicas, env, key) {
        return Some(env.id);
    }
    let voters: Vec<_> = env.routes.find(key)?.range.full_voters().filter(|&node| node != env.id).collect();
    voters.iter().for_each(|&node| env.peers.watch(node));
    let prompt = voters.into_iter().filter(|&node| env.peers.is_prompt(node) && !env.peers.is_quiet(node));
    let (near, far): (Vec<_>, _) = prompt.partition(|&node| env.is_in_own_zone(node));
    if near.is_empty() { far } else { near }.into_iter().choose(&mut env.rng)
}
