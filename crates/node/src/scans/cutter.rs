//! Makes a cut of several ranges, with two or three messages to each node that leads any of them.
//!
//! | Message | The node |
//! |---|---|
//! | `Leads` | Says what it leads. So no range is held while a leader is missing. A first try leaves it out, if the routes name leaders that it has timed before |
//! | `OpenPart` | Takes one snapshot for all that it leads, and holds those ranges' commits |
//! | `ConfirmPart` | Ends the hold, and proves that none of them has committed anything since the snapshot |
//!
//! At the moment between the last two rounds, every snapshot was its ranges' committed state. The hold only makes that
//! likely: a lapse, a new leader, a split or a merge fails the confirmation, and the cut is tried again.

use super::cut::{Cover, Cut, Stretch, tell};
use crate::{
    cx::Cx,
    env::Env,
    routing::Router,
    task::{FIND_WITHIN, Served, Shared, survive},
    writes::batches::rulings,
};
use futures_channel::oneshot::{self, Sender};
use futures_util::{
    StreamExt,
    future::{join_all, select},
    stream::FuturesUnordered,
};
use oncekv_replication::Surroundings;
use oncekv_types::{Error, Key, Moment, NodeId, RangeStamps, Span, Unique};
use oncekv_wire::{Holder, Op, Reply};
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

/// A node is slow if it takes this many times as long as the median to answer. A hold lapses after as many round trips.
const SLOW_FACTOR: u32 = 4;
/// A shorter round trip counts as this long, since a busy node can be as late by chance.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(2);
/// The most that a call may take, and that a hold may last.
const ROUND_AT_MOST: Duration = Duration::from_secs(2);
/// After a cut that held writes up, the next waits this many times as long as they were held.
const REST_FACTOR: u32 = 32;
const REST_AT_MOST: Duration = Duration::from_secs(1);
/// While a range has no leader.
const ASK_AGAIN: Duration = Duration::from_millis(20);

/// A cut, and the ranges that make up a span as it has them.
pub type StampedCut = (Arc<Cut>, Vec<RangeStamps>);

/// A scan that wants a cut. It is dropped at its deadline.
struct Waiting {
    start: Key,
    deadline: Moment,
    cut: Sender<StampedCut>,
}

pub struct Cutter {
    cx: Cx,
    router: Arc<Router>,
    /// Scans that end at the same key share the next cut. Each queue has a task that serves it.
    queues: Shared<BTreeMap<Key, Vec<Waiting>>>,
    last_stretches: Shared<Arc<[Stretch]>>,
    /// How long each node last took to answer.
    round_trips: Shared<BTreeMap<NodeId, Duration>>,
}

/// The nodes that lead a span between them, each with the time that it took to say so, the quickest first.
type Leaders = Vec<(NodeId, Duration)>;

impl Cutter {
    pub fn new(cx: Cx, router: Arc<Router>) -> Self {
        Self {
            cx,
            router,
            queues: Shared::default(),
            last_stretches: Shared::default(),
            round_trips: Shared::default(),
        }
    }

    /// A cut of the span, and perhaps of keys before it, from after this call.
    pub async fn cut(self: &Arc<Self>, span: &Span) -> Served<StampedCut> {
        let ((cut, receiver), deadline) = (oneshot::channel(), self.cx.now() + REST_AT_MOST + FIND_WITHIN);
        self.queues.with(|queues| {
            if !queues.contains_key(&span.end) {
                self.cx.spawn(self.clone().serve_queue(span.end.clone()));
            }
            queues.entry(span.end.clone()).or_default().push(Waiting { start: span.start.clone(), deadline, cut });
        });
        receiver.await.map_err(|_| Error::Unavailable.into())
    }

    async fn serve_queue(self: Arc<Self>, end: Key) -> Served<()> {
        let (mut waiting, mut patience, mut held) = (Vec::<Waiting>::new(), SLOW_FACTOR, Duration::ZERO);
        loop {
            let now = self.cx.now();
            if waiting.extract_if(.., |scan| now >= scan.deadline).count() > 0 {
                patience = SLOW_FACTOR;
            }
            waiting.extend(self.queues.with(|queues| queues.insert(end.clone(), Vec::new())).unwrap_or_default());
            if waiting.is_empty() {
                self.queues.with(|queues| queues.remove(&end));
                return Ok(());
            }
            let Some((span, leaders)) = self.widest_led(&waiting, &end, patience == SLOW_FACTOR).await? else {
                continue;
            };
            let Some((cut, ranges)) = self.attempt(&span, &leaders, patience, &mut held).await? else {
                patience = patience.saturating_mul(2);
                continue;
            };
            for scan in waiting.extract_if(.., |scan| scan.start >= span.start) {
                let own = ranges.iter().skip_while(|range| range.span.end <= scan.start);
                let own = own.map(|range| RangeStamps { span: range.span.from(&scan.start), ..*range });
                scan.cut.send((cut.clone(), own.collect())).ok();
            }
            self.cx.env(|env| cut.release(env));
            patience = SLOW_FACTOR;
            self.cx.sleep_exactly((std::mem::take(&mut held) * REST_FACTOR).min(REST_AT_MOST)).await;
        }
    }

    /// The widest of the scans' spans that has all its leaders. So one that lacks a leader delays no narrower one.
    async fn widest_led(&self, waiting: &[Waiting], end: &Key, may_guess: bool) -> Served<Option<(Span, Leaders)>> {
        let starts = || waiting.iter().map(|scan| &scan.start);
        let mut next = starts().min();
        while let Some(start) = next {
            let span = Span { start: start.clone(), end: end.clone() };
            if let Some(leaders) = may_guess.then(|| self.guess_leaders(&span)).flatten() {
                return Ok(Some((span, leaders)));
            }
            match self.find_leaders(&span).await? {
                Ok(leaders) => return Ok(Some((span, leaders))),
                Err(gap) => {
                    self.await_leader(&gap).await;
                    next = starts().filter(|&start| *start > gap).min();
                }
            }
        }
        Ok(None)
    }

    /// Those that the routes name, if each answers and has been timed. A wrong guess costs one short hold.
    fn guess_leaders(&self, span: &Span) -> Option<Leaders> {
        let timed = |env: &Env, node| {
            let answers = env.peers.is_able(node) && !env.peers.is_quiet(node);
            Some((self.round_trips.with(|trips| trips.get(&node).copied()).filter(|_| answers)?, node))
        };
        let leaders: BTreeSet<_> =
            self.cx.env(|env| env.routes.overlapping(span).map(|it| timed(env, it.leader?)).collect::<Option<_>>())?;
        Some(Vec::from_iter(leaders.into_iter().map(|(took, node)| (node, took)))).filter(|all| !all.is_empty())
    }

    /// Asks every member, since a route's leader is only a guess. Fails with a key that none of them leads.
    async fn find_leaders(&self, span: &Span) -> Served<Result<Leaders, Key>> {
        let (began, members): (_, BTreeSet<_>) = self
            .cx
            .env(|env| (env.now.moment, env.routes.overlapping(span).flat_map(|route| route.range.nodes()).collect()));
        let ask = |node| async move { (node, self.call(node, Op::Leads(span.clone())).await) };
        let mut answers: FuturesUnordered<_> = members.into_iter().map(ask).collect();
        let (mut cover, mut leaders) = (Cover::new(span), Vec::new());
        while let Some(gap) = cover.gap() {
            let Some((node, answer)) = answers.next().await else { return Ok(Err(gap.clone())) };
            if let Some(Reply::Spans(spans)) = answer?
                && !spans.is_empty()
            {
                cover.add(node, spans);
                leaders.push((node, self.cx.now() - began));
            }
        }
        Ok(Ok(leaders))
    }

    /// Waits a moment, and meanwhile has the key's route checked.
    async fn await_leader(&self, key: &Key) {
        let inquire = async {
            let deadline = self.cx.now() + ROUND_AT_MOST;
            self.router.await_other_route(key, self.router.find_leader(key, deadline).await?, deadline).await
        };
        select(pin!(inquire), pin!(self.cx.sleep_exactly(ASK_AGAIN))).await;
    }

    /// Holds lapse after `patience` round trips. Adds to `held` how long they held writes up.
    async fn attempt(
        &self,
        span: &Span,
        leaders: &Leaders,
        patience: u32,
        held: &mut Duration,
    ) -> Served<Option<StampedCut>> {
        let usual = leaders[(leaders.len() - 1) / 2].1.max(LEAST_ROUND_TRIP);
        let (quick, slow) = leaders.split_at(leaders.partition_point(|&(_, took)| took <= usual * SLOW_FACTOR));
        let (mut cover, mut parts, mut began) = (Cover::new(span), Vec::new(), self.cx.now());
        let (mut ranges, mut batches) = (Vec::new(), BTreeSet::new());
        // Slow nodes go first, so that the others' writers don't wait for them.
        for nodes in [slow, quick] {
            let Some(&(_, longest)) = nodes.last() else { continue };
            let hold_us = (longest.max(LEAST_ROUND_TRIP) * patience).min(ROUND_AT_MOST).as_micros() as u64;
            began = self.cx.now();
            let open = |&(node, _): &_| self.call(node, Op::OpenPart { span: span.clone(), hold_us });
            for (&(node, _), answer) in nodes.iter().zip(join_all(nodes.iter().map(open)).await) {
                if let Some(Reply::Part(part, spans, stamps, open)) = answer? {
                    batches.extend(open.unwrap_or_default());
                    ranges.extend(stamps.unwrap_or_default());
                    parts.push((node, part));
                    cover.add(node, spans);
                }
            }
        }
        let took = self.cx.now() - began;
        let confirmed = if cover.gap().is_none() { self.confirm(&parts, &mut batches).await? } else { None };
        if confirmed != Some(false) {
            *held += took;
        }
        if confirmed.is_none() {
            self.cx.env(|env| tell(env, &parts, Op::ClosePart));
            return Ok(None);
        }
        let cut = Cut { stretches: self.share(cover.into_stretches()), parts, shown_early: batches };
        ranges.sort_by(|one, other| one.span.start.cmp(&other.span.start));
        Ok(Some((Arc::new(cut), ranges)))
    }

    /// If all are confirmed: whether writes waited for any. It keeps the batches that have committed.
    async fn confirm(&self, parts: &[(NodeId, Unique)], batches: &mut BTreeSet<Holder>) -> Served<Option<bool>> {
        let Some(committed) = survive(rulings::committed_at_once(&self.cx, &self.router, batches.clone()).await)?
        else {
            return Ok(None);
        };
        batches.retain(|holder| committed.contains(&holder.batch));
        let committed = Some(committed).filter(|committed| !committed.is_empty());
        let ask = |&(node, part): &_| self.call(node, Op::ConfirmPart(part, committed.clone()));
        let (mut answers, mut any_waited) = (parts.iter().map(ask).collect::<FuturesUnordered<_>>(), false);
        while let Some(answer) = answers.next().await {
            let Some(Reply::Confirmed { writes_waited }) = answer? else { return Ok(None) };
            any_waited |= writes_waited;
        }
        Ok(Some(any_waited))
    }

    async fn call(&self, node: NodeId, op: Op) -> oncekv_storage::Result<Option<Reply>> {
        let (began, is_one_trip) = (self.cx.now(), !matches!(op, Op::ConfirmPart(..)));
        let reply = match self.cx.env(|env| env.peers.is_overdue(env.first_hop(node))) {
            true => None,
            false => survive(self.cx.call_hastily(node, op, began + ROUND_AT_MOST).await)?,
        };
        self.round_trips.with(|trips| match reply {
            Some(_) if is_one_trip => _ = trips.insert(node, self.cx.now() - began),
            Some(_) => {}
            None => _ = trips.remove(&node),
        });
        Ok(reply)
    }

    fn share(&self, stretches: Vec<Stretch>) -> Arc<[Stretch]> {
        self.last_stretches.with(|last| {
            if **last != *stretches {
                *last = stretches.into();
            }
            last.clone()
        })
    }
}
