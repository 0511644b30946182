//! The part of the node that a client gave the write to: it finds the leader, and tries until the outcome is settled.

use super::{
    ahead,
    lead::{Attempt, Leader},
    uplinks::Uplinks,
    verdicts,
};
use crate::{
    cx::Cx,
    env::{Env, Taken},
    replicas::Fate,
    routing::{Lead, Router, Who, response},
    scheduler::{Caller, Tenant, WAIT_AT_MOST, Waiter},
    shipping::Inbox,
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use futures_util::FutureExt;
use oncekv_service::{Request, Response};
use oncekv_types::{Change, Condition, Error, Key, Limit, Moment, NodeId, Outcome, Write};
use oncekv_wire::{Op, Refusal};
use std::{mem::take, sync::Arc};

pub struct Forwarder {
    cx: Cx,
    router: Arc<Router>,
    leader: Arc<Leader>,
    inbox: Arc<Shared<Inbox>>,
    uplinks: Uplinks,
}

impl Forwarder {
    pub fn new(cx: Cx, router: Arc<Router>, leader: Arc<Leader>, inbox: Arc<Shared<Inbox>>) -> Self {
        Self { uplinks: Uplinks::new(cx.clone()), cx, router, leader, inbox }
    }

    pub fn on_tick(&self, env: &mut Env) {
        self.uplinks.on_tick(env);
    }

    /// For a write of the node's own.
    pub async fn write(self: &Arc<Self>, write: Write) -> Served<Outcome> {
        self.write_taken(write, self.cx.env(|env| env.clock.take(env.clock.back_at())), Caller::default()).await
    }

    pub async fn flush(self: &Arc<Self>, key: Key) -> Served<Response> {
        let condition = Condition::never();
        self.write(Write::new(key, Change::Delete, condition)).await?;
        Ok(Response::Done)
    }

    pub async fn write_taken(self: &Arc<Self>, write: Write, taken: Taken, caller: Caller) -> Served<Outcome> {
        let (own_id, began) = self.cx.env(|env| (env.id, env.now.moment));
        let waiter = Waiter { caller, tenant: Tenant::of(write.permit, &write.key), since: began };
        let mut find_by = began + FIND_WITHIN;
        let (mut refused_by, mut may_encode) = (None, true);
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
            let version = self.cx.env(|env| env.unique());
            // It is kept until the leader has answered.
            let turn = match write.change.body_bytes().filter(|_| leader != own_id) {
                Some(bytes) => match self.uplinks.await_turn(lead, &write.key, version, bytes, &waiter).await? {
                    Some(turn) => Some(turn),
                    None => continue,
                },
                None => None,
            };
            let expiry = self.cx.env(|env| waiter.caller.expiry(env, taken)).ok_or(Error::Unavailable)?;
            if waiter.caller.is_gone(self.cx.now()) {
                return Err(Error::Overloaded(refused_by.map_or(Limit::Leader, |_| Limit::RangeChange)).into());
            }
            let (waited, caller) = (self.cx.now() - began, waiter.caller.clone());
            let waited_ms = (waited + caller.waited).as_millis() as u32;
            let mut attempt = Box::new(Attempt {
                range,
                term,
                version,
                write: write.clone(),
                waited_ms,
                expiry: Some(expiry),
                caller,
                encoding: None,
            });
            // Only once, since a delta may be the very reason why an attempt is void.
            if leader != own_id
                && take(&mut may_encode)
                && self.cx.env(|env| ahead::may_pay(env, &write.key, &write.change))
            {
                Box::pin(ahead::encode(&self.cx, &self.leader.encoder, leader, &mut attempt)).await?;
                if waiter.caller.is_gone(self.cx.now()) || !self.cx.env(|env| lead.stands(env, &write.key)) {
                    continue;
                }
            }
            let result = self.settle(leader, attempt, began + ANSWER_WITHIN).await;
            drop(turn);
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
                Err(Fail::Refused(Refusal::NeedsValue)) => {}
                // It has expired at its caller's deadline.
                Err(Fail::Refused(Refusal::Failed(Error::Unavailable))) if waiter.caller.is_gone(self.cx.now()) => {
                    return Err(Error::Overloaded(Limit::Leader).into());
                }
                // The leader had no room to keep it waiting, so it waits here.
                Err(Fail::Refused(Refusal::Failed(Error::Overloaded(Limit::Memory))))
                    if self.cx.now() < began + WAIT_AT_MOST => {}
                Err(Fail::Refused(Refusal::Failed(Error::NoSpace))) => return Box::pin(self.without_room(write)).await,
                settled => return Ok(settled?.or_error()?),
            }
        }
    }

    /// A repeat needs no room, so a full disk doesn't keep it from its first answer.
    async fn without_room(&self, write: Write) -> Served<Outcome> {
        let (key, text) = (&write.key, write.idempotency_key.clone().ok_or(Error::NoSpace)?);
        let read = Op::Client(Request::Receipt { key: key.clone(), idempotency_key: text });
        match response(self.router.call(key, Who::Reader, self.cx.now() + FIND_WITHIN / 2, read).await?.1)? {
            Response::Receipt(first) => Ok(first.answer_to(&write).or_error()?),
            _ => Err(Error::NoSpace.into()),
        }
    }

    async fn settle(self: &Arc<Self>, leader: NodeId, attempt: Box<Attempt>, deadline: Moment) -> Served<Outcome> {
        match leader == self.cx.env(|env| env.id) {
            true => self.leader.settle(attempt, deadline).await,
            false => {
                let this = self.clone();
                let forward = |attempt| async move { this.forward(leader, attempt, deadline).await }.boxed();
                verdicts::settle(&self.cx, leader, attempt, deadline, forward).await
            }
        }
    }

    /// It fails with `Elsewhere` only if the attempt will never apply, and with `Lost` if no answer came.
    async fn forward(&self, leader: NodeId, attempt: Box<Attempt>, deadline: Moment) -> Served<Outcome> {
        let Attempt { range, term, version, write, waited_ms, expiry, caller, encoding } = *attempt;
        let (callee, seen_here, kept) = self.cx.with(|replicas, env| {
            // If the leader's answer is lost, a replica here still sees what became of the write, unless it gets no entries.
            let (hop, now) = (env.first_hop(leader), env.now.moment);
            let seen_here = if hop == leader { replicas.watch(range, version, term, deadline) } else { None };
            let mut kept = false;
            if let Change::Put { value, .. } = &write.change {
                // The leader sends back another form of a value that it compresses.
                let stays_as_it_is = encoding.is_some() || !env.settings.compression.suits(&write.key, value);
                kept =
                    seen_here.is_some() && stays_as_it_is && self.inbox.with(|inbox| inbox.keep(version, value, now));
            }
            (env.peers.vitals(hop).expect("it was just found up").boot, seen_here, kept)
        });
        let patience_ms =
            caller.deadline.map(|deadline| (deadline - self.cx.now()).min(ANSWER_WITHIN).as_millis() as u32);
        let is_bulk = caller.is_bulk.then_some(true);
        caller.note_forwarded(leader, version);
        let op =
            Op::Write { callee, range, term, version, write, kept, waited_ms, expiry, patience_ms, is_bulk, encoding };
        let result = self.cx.call(leader, op, deadline).await;
        let fate = match (result.and_then(response), seen_here) {
            (Err(Fail::Lost), Some(fate)) => fate.await.ok(),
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
            _ => Err(Fail::Lost),
        }
    }
}
