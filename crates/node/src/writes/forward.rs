//! The part of the node that a client gave the write to: it finds the leader, and tries until the outcome is settled.

use super::{
    admission::WAIT_AT_MOST,
    flight::Flight,
    lead::{Attempt, Leader},
    verdicts,
};
use crate::{
    cx::Cx,
    env::Taken,
    replicas::Fate,
    routing::{Lead, Router, Who, response},
    shipping::Inbox,
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use futures_util::{
    FutureExt, TryFutureExt,
    future::{Either, select},
};
use oncekv_replication::Surroundings;
use oncekv_types::{Change, Condition, Error, Key, Limit, Moment, NodeId, Outcome, Request, Response, Write};
use oncekv_wire::{Op, Refusal, Sought};
use std::{collections::BTreeMap, pin::pin, sync::Arc};

/// How many messages' worth of puts may be on their way to one leader, however little it has answered. Behind a slow
/// link they would take seconds, so there it is as few as one.
const FORWARDED_MESSAGES: u64 = 6;
/// But all nodes together get no more than this many. What waits here follows its range, and costs a busy leader nothing.
const FORWARDED_BY_ALL: u64 = 32;

pub struct Forwarder {
    cx: Cx,
    router: Arc<Router>,
    leader: Arc<Leader>,
    inbox: Arc<Shared<Inbox>>,
    /// Puts under way, by the leader that they went to.
    flights: Shared<BTreeMap<NodeId, Flight>>,
}

impl Forwarder {
    pub fn new(cx: Cx, router: Arc<Router>, leader: Arc<Leader>, inbox: Arc<Shared<Inbox>>) -> Self {
        Self { cx, router, leader, inbox, flights: Shared::default() }
    }

    pub fn on_tick(&self, now: Moment) {
        self.flights.with(|flights| flights.values_mut().for_each(|flight| flight.tick(now, ANSWER_WITHIN)));
    }

    /// For a write of the node's own.
    pub async fn write(self: &Arc<Self>, write: Write) -> Served<Outcome> {
        self.write_taken(write, self.cx.env(|env| env.clock.take(env.clock.back_at()))).await
    }

    pub async fn flush(self: &Arc<Self>, key: Key) -> Served<Response> {
        let condition = Condition::never();
        self.write(Write { key, change: Change::Delete, condition, idempotency_key: None, permit: None }).await?;
        Ok(Response::Done)
    }

    pub async fn write_taken(self: &Arc<Self>, write: Write, taken: Taken) -> Served<Outcome> {
        let began = self.cx.now();
        let mut find_by = began + FIND_WITHIN;
        let mut refused_by = None;
        loop {
            let lead @ Lead { range, term, node: leader, .. } = self.router.find_leader(&write.key, find_by).await?;
            // Another attempt might not end in time. But a range that has a new leader is not unavailable.
            if let Some(refused_by) = refused_by.filter(|_| self.cx.now() > began + FIND_WITHIN) {
                if lead != refused_by {
                    return Err(Error::Overloaded(Limit::RangeChange).into());
                }
                self.router.await_other_route(&write.key, lead, find_by).await?;
                continue;
            }
            let expiry = self.cx.env(|env| env.clock.expiry_of(taken)).ok_or(Error::Unavailable)?;
            if write.change.body().is_some_and(|body| self.must_wait(leader, body.size_bytes())) {
                if self.cx.now() >= began + WAIT_AT_MOST {
                    return Err(Error::Overloaded(Limit::Leader).into());
                }
                let waiting_since = self.cx.now();
                self.cx.news().await;
                self.cx.env(|env| env.waits.add(Limit::Leader, env.now.moment - waiting_since));
                continue;
            }
            let version = self.cx.env(|env| env.unique());
            let waited = self.cx.now() - began;
            let waited_ms = waited.as_millis() as u32;
            let attempt = Attempt { range, term, version, write: write.clone(), waited_ms, expiry: Some(expiry) };
            let result = self.settle(lead, attempt, began + ANSWER_WITHIN).await;
            match result {
                Err(Fail::Refused(Refusal::Elsewhere(_))) => {
                    refused_by = Some(lead);
                    // A busy leader may have kept it for all the time that there was to find the next.
                    if waited < WAIT_AT_MOST {
                        find_by = find_by.max(self.cx.now() + (FIND_WITHIN - WAIT_AT_MOST)).min(began + ANSWER_WITHIN);
                    }
                    if self.cx.now() <= began + FIND_WITHIN {
                        self.router.await_other_route(&write.key, lead, find_by).await?;
                    }
                }
                // The leader had no room to keep it waiting, so it waits here.
                Err(Fail::Refused(Refusal::Failed(Error::Overloaded(Limit::Memory))))
                    if self.cx.now() < began + WAIT_AT_MOST => {}
                Err(Fail::Refused(Refusal::Failed(Error::NoSpace))) => return Box::pin(self.without_room(write)).await,
                settled => return settled,
            }
        }
    }

    /// A repeat needs no room, so a full disk doesn't keep it from its first answer.
    async fn without_room(&self, Write { key, change, idempotency_key, .. }: Write) -> Served<Outcome> {
        let read = Op::Client(Request::receipt(key.clone(), idempotency_key.ok_or(Error::NoSpace)?));
        match response(self.router.call(&key, Who::Reader, self.cx.now() + FIND_WITHIN / 2, read).await?.1)? {
            Response::Receipt(first) => Ok(first.answer_to(&change)),
            _ => Err(Error::NoSpace.into()),
        }
    }

    fn must_wait(&self, leader: NodeId, bytes: u64) -> bool {
        self.is_jammed(leader) && !self.flights.with(|flights| flights[&leader].dwarfs(bytes))
    }

    fn is_jammed(&self, leader: NodeId) -> bool {
        let (message_bytes, peers) =
            self.cx.env(|env| (env.settings.message_bytes, env.peers.iter().size_hint().0 as u64));
        let least_bytes = (FORWARDED_MESSAGES * message_bytes).min(FORWARDED_BY_ALL * message_bytes / peers.max(1));
        let is_full = |flight: &Flight| {
            flight.is_full(flight.prompt_bytes().map_or(least_bytes, |bytes| bytes.max(message_bytes).min(least_bytes)))
        };
        self.flights.with(|flights| flights.get(&leader).is_some_and(is_full))
    }

    /// Takes the leader's word on the attempt, or else another member's. It fails with `Elsewhere` only if the attempt
    /// will never apply.
    async fn settle(self: &Arc<Self>, lead: Lead, attempt: Attempt, deadline: Moment) -> Served<Outcome> {
        let (range, term, version, key) = (attempt.range, attempt.term, attempt.version, attempt.write.key.clone());
        let (is_own, after) = self.cx.with(|replicas, env| {
            (lead.node == env.id, replicas.get(range).map(|replica| replica.group().applied().index))
        });
        let this = self.clone();
        let answer = match is_own {
            true => async move { this.leader.lead(attempt).await }.boxed(),
            false => async move { this.forward(lead.node, attempt, deadline).await }.boxed(),
        };
        let ask = || Box::pin(verdicts::ask_members(&self.cx, &key, Sought { range, term, version, after }, deadline));
        let verdict = async {
            verdicts::await_trouble(&self.cx, &key, lead).await;
            ask().await
        };
        let is_able = || self.cx.env(|env| env.peers.is_able(lead.node));
        match select(answer, pin!(verdict)).await {
            Either::Left((Err(Fail::Refused(Refusal::Failed(Error::OutcomeUnknown))), _)) => ask().await,
            Either::Left((settled, _)) => settled,
            Either::Right((Err(Fail::Refused(Refusal::Failed(_))), answer)) if is_able() => answer.await,
            Either::Right((verdict, answer)) => {
                // It has books to close.
                self.cx.spawn(answer.map_ok(drop));
                verdict
            }
        }
    }

    /// It fails with `Elsewhere` only if the attempt will never apply.
    async fn forward(&self, leader: NodeId, attempt: Attempt, deadline: Moment) -> Served<Outcome> {
        let Attempt { range, term, version, write, waited_ms, expiry } = attempt;
        let (callee, seen_here, kept) = self.cx.with(|replicas, env| {
            // If the leader's answer is lost, a replica here still sees what became of the write.
            let (seen_here, now) = (replicas.watch(range, version, term, deadline), env.now.moment);
            let mut kept = false;
            if let Change::Put { value, .. } = &write.change {
                // The leader sends back another form of a value that it compresses.
                let stays_plain = !env.settings.compression.suits(&write.key, value);
                kept = seen_here.is_some() && stays_plain && self.inbox.with(|inbox| inbox.keep(version, value, now));
            }
            if let Some(body) = write.change.body() {
                self.flights.with(|flights| flights.entry(leader).or_default().begin(version, body.size_bytes(), now));
            }
            (env.peers.vitals(leader).expect("it was just found up").boot, seen_here, kept)
        });
        let op = Op::Write { callee, range, term, version, write, kept, waited_ms, expiry };
        let result = self.cx.call(leader, op, deadline).await;
        if self.is_jammed(leader) {
            self.cx.env(|env| env.waiters.on_news());
        }
        let now = self.cx.now();
        self.flights.with(|flights| flights.get_mut(&leader).map(|flight| flight.end_timed(version, now)));
        let fate = match (result.and_then(response), seen_here) {
            (Err(Fail::Lost | Fail::Refused(Refusal::Failed(Error::OutcomeUnknown))), Some(fate)) => fate.await.ok(),
            (result, _) => {
                self.cx.with(|replicas, _| replicas.unwatch(range, version));
                match result {
                    Ok(Response::Written(outcome)) => return Ok(outcome),
                    Ok(_) | Err(Fail::Lost) => None,
                    Err(refusal) => return Err(refusal),
                }
            }
        };
        match fate {
            Some(Fate::Written(outcome)) => Ok(outcome),
            // What has applied is the barrier that a leader logs in place of a repeat.
            Some(Fate::Void | Fate::Applied) => Err(Fail::Refused(Refusal::Elsewhere(None))),
            _ => Err(Error::OutcomeUnknown.into()),
        }
    }
}
