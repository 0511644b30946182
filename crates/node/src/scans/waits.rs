//! Tells a waiting reader when another scan is worth it.
//!
//! The reader's node calls each leader of the span, which answers once it has applied a change there. That is only a hint, and
//! holds no snapshot. Each call lasts a few seconds, and begins with a look in the index, so a hint that is lost costs only time.

use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replica, Replicas},
    routing::{Lead, Router, response},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared},
};
use futures_util::{FutureExt, future::select_all};
use oncekv_replication::Surroundings;
use oncekv_service::Response;
use oncekv_storage::View;
use oncekv_types::{Error, Generation, Key, Limit, Moment, NodeId, Point, RangeId, Span, Stamp, Term, Unique};
use oncekv_wire::{Op, Refusal};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long one call waits. Its end is noticed within a second.
const WAIT: Duration = ANSWER_WITHIN.saturating_sub(Duration::from_secs(2));
const EXPIRE_EVERY_TICKS: u64 = 10;
/// Of this node's readers, and of other nodes' that wait here. Each takes about 2 KB.
const MAX_WAITERS: usize = 1 << 16;

pub struct ChangeWaits {
    cx: Cx,
    router: Arc<Router>,
    /// The leaderships that waiters count on, each with its range's span.
    relied_on: Shared<BTreeMap<(RangeId, Generation, Term), Span>>,
}

/// What one node is asked to watch.
#[derive(Default)]
struct Share {
    led: Vec<(Span, Stamp)>,
    /// The first of those, as its route had it.
    first: Option<(Key, Lead)>,
}

impl ChangeWaits {
    pub fn new(cx: Cx, router: Arc<Router>) -> Self {
        Self { cx, router, relied_on: Shared::default() }
    }

    pub fn on_tick(&self, replicas: &Replicas, env: &mut Env) {
        self.relied_on.with(|relied_on| {
            relied_on.retain(|&(range, generation, term), span| {
                let stands =
                    replicas.get(range).and_then(|own| leadership(own, env)) == Some((range, generation, term));
                if !stands {
                    env.change_waiters.end_within(span);
                }
                stands && env.change_waiters.count() > 0
            });
        });
        if env.peers.own().leaving {
            env.change_waiters.end_within(&Span::all());
        }
        if env.peers.tick().is_multiple_of(EXPIRE_EVERY_TICKS) {
            env.change_waiters.expire(env.now.moment);
        }
    }

    /// On the reader's node.
    pub async fn await_change(&self, span: Span, since: Point) -> Served<Response> {
        let began = self.cx.now();
        let (find_until, deadline) = (began + FIND_WITHIN, began + (ANSWER_WITHIN - Duration::from_millis(500)));
        let mut has_looked_in_vain = false;
        while self.cx.env(|env| env.now.moment < find_until) {
            if self.cx.env(|env| env.peers.own().leaving) {
                return Err(Error::Unavailable.into());
            }
            let (shares, wait) = (self.share_out(&span, &since, deadline).await?, self.cx.env(Env::unique));
            let nodes = Vec::from_iter(shares.keys().copied());
            let ask = |(node, Share { led, first })| {
                let answer = self.cx.call(node, Op::AwaitChange { wait, span: span.clone(), led }, deadline);
                Box::pin(answer.map(move |answer| (node, first, answer)))
            };
            let ((answerer, first, answer), ..) = select_all(shares.into_iter().map(ask)).await;
            let others = nodes.into_iter().filter(|&node| node != answerer);
            self.cx.env(|env| others.for_each(|node| _ = env.call(node, Op::EndWait(wait))));
            match (answer, first) {
                (Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))), Some((key, lead)))
                    if self.cx.now() < find_until =>
                {
                    has_looked_in_vain = true;
                    self.router.await_other_route(&key, lead, deadline).await?;
                }
                (Err(Fail::Lost | Fail::Refused(Refusal::Elsewhere(_))), _) => {}
                (answer, _) => return response(answer?),
            }
        }
        // A leader that is cut off goes on naming itself, and refuses each time.
        if has_looked_in_vain { Err(Error::Unavailable.into()) } else { Ok(Response::Done) }
    }

    /// This node is always among them, so that its limit holds for its readers, and its stop ends their waits.
    async fn share_out(&self, span: &Span, since: &Point, deadline: Moment) -> Served<BTreeMap<NodeId, Share>> {
        let (mut shares, mut rest) = (BTreeMap::from([(self.cx.env(|env| env.id), Share::default())]), span.clone());
        while !rest.is_empty() {
            let lead = self.router.find_leader(&rest.start, deadline).await?;
            let part = self
                .cx
                .env(|env| rest.intersection(&env.routes.find(&rest.start).expect("it has a leader").range.span));
            let share = shares.entry(lead.node).or_default();
            share.led.extend(since.within(&part));
            share.first.get_or_insert((part.start, lead));
            rest.start = part.end;
        }
        Ok(shares)
    }

    /// On a leader.
    pub async fn watch(&self, wait: Unique, span: Span, led: Vec<(Span, Stamp)>) -> Served<Response> {
        let (mut suspects, mut is_gone) = (Vec::new(), false);
        let (has_changed, view) = self.cx.with(|replicas, env| {
            if env.change_waiters.count() >= MAX_WAITERS {
                return Err(Error::Overloaded(Limit::Memory).into());
            }
            for (part, stamp) in led {
                let own = replicas.owner(&part.start).filter(|own| own.range().span.covers(&part));
                let (own, leadership) =
                    own.and_then(|own| Some((own, leadership(own, env)?))).ok_or_else(|| env.elsewhere(&part.start))?;
                self.relied_on.with(|relied_on| relied_on.insert(leadership, own.range().span.clone()));
                is_gone |= own.stamps().horizon_in(&part) > stamp;
                suspects.extend((own.stamps().last > stamp).then_some((part, stamp)));
            }
            let view = (!suspects.is_empty()).then(|| env.store.view().clone());
            Served::Ok((env.change_waiters.add(wait, span, env.now.moment + WAIT), view))
        })?;
        if is_gone || self.any_has_changed(view, suspects).await? {
            self.cx.env(|env| env.change_waiters.end(wait));
            return Ok(Response::Changed);
        }
        Ok(if has_changed.await.map_err(|_| Fail::Lost)? { Response::Changed } else { Response::Done })
    }

    /// It takes the snapshot, so that the wait doesn't keep it.
    async fn any_has_changed(&self, view: Option<View>, parts: Vec<(Span, Stamp)>) -> Served<bool> {
        let Some(view) = view else { return Ok(false) };
        let look = move |view: &View| {
            parts
                .iter()
                .find_map(|(part, stamp)| {
                    view.changed_after(part, *stamp).find(|row| !row.as_ref().is_ok_and(|(key, _)| key.is_hidden()))
                })
                .transpose()
        };
        Ok(Box::pin(self.cx.read_index(&view, look)).await?.is_some())
    }
}

/// If the replica leads, and so is the first to apply its range's changes.
fn leadership(own: &Replica, env: &Env) -> Option<(RangeId, Generation, Term)> {
    let leads = own.standing().serves() && own.group().is_leader() && own.group().has_working_quorum(&env.peers);
    leads.then(|| (own.range().id, own.range().generation, own.group().term()))
}
