//! Serves an operator who makes one surviving replica the whole of its range.

use super::{ValueRepair, catch_up::await_synced, repair::Stored};
use crate::{
    cx::Cx,
    records::page,
    replicas::{self, Replicas, force::has_complete_copy, receipts, remains::Remains},
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared, survive},
};
use bytes::Bytes;
use futures_channel::oneshot::{self, Sender};
use futures_util::future::try_join_all;
use oncekv_placement::rescue::{LEAP, era};
use oncekv_replication::Surroundings;
use oncekv_storage::View;
use oncekv_types::{
    Descriptor, Error, Format, Generation, NodeId, Position, RangeId, ReplicaState, Response, Route, Span,
};
use oncekv_wire::{Message, Op, Refusal, Reply};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Less than the preview's probe of a range has waited.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// For news of a range that has just been forced on another node.
const ROUTE_WITHIN: Duration = Duration::from_secs(3);

/// Those with a leader too, so that no old copy is forced over keys that another range still serves.
pub fn replica_states(replicas: &Replicas) -> Response {
    let states = replicas.iter().map(|replica| ReplicaState {
        range: replica.range().clone(),
        last: replica.group().last(),
        applied: Some(replica.group().applied().index),
        whole: replica.is_complete(),
        tally: replica.count().tally(),
    });
    Response::Replicas(states.collect())
}

/// The ranges that are being forced here.
///
/// A merge may take longer than a request, which is then repeated. Two merges would undo each other's work, so the
/// repeat only waits for the first one's answer.
pub struct Forcing {
    cx: Cx,
    repair: Arc<ValueRepair>,
    repeats: Shared<BTreeMap<RangeId, Vec<Repeat>>>,
}

type Repeat = Sender<Result<Response, Refusal>>;

impl Forcing {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>) -> Self {
        Self { cx, repair, repeats: Shared::default() }
    }

    pub async fn force(&self, lost: Descriptor, survivors: Option<Vec<NodeId>>) -> Served<Response> {
        let range = lost.id;
        let (repeat, first_answer) = oneshot::channel();
        if self.repeats.with(|repeats| repeats.get_mut(&range).map(|waiting| waiting.push(repeat))).is_some() {
            return first_answer.await.map_err(|_| Fail::Lost)?.map_err(Fail::Refused);
        }
        self.repeats.with(|repeats| repeats.insert(range, Vec::new()));
        let answer = force(&self.cx, &self.repair, lost, survivors).await;
        for repeat in self.repeats.with(|repeats| repeats.remove(&range)).unwrap_or_default() {
            match &answer {
                Ok(response) => _ = repeat.send(Ok(response.clone())),
                Err(Fail::Refused(refusal)) => _ = repeat.send(Err(refusal.clone())),
                Err(Fail::Lost | Fail::Disk(_)) => {}
            }
        }
        answer
    }
}

async fn force(cx: &Cx, repair: &ValueRepair, lost: Descriptor, survivors: Option<Vec<NodeId>>) -> Served<Response> {
    let others = cx.env(|env| {
        let mut nodes = survivors.clone().unwrap_or_else(|| lost.nodes().filter(|&it| env.peers.is_up(it)).collect());
        nodes.retain(|&node| node != env.id);
        nodes
    });
    // Ranges are forced in key order, so that replica goes once this node hears what became of its range.
    let deadline = cx.now() + ROUTE_WITHIN;
    while cx.now() < deadline && cx.with(|replicas, _| replicas::force::is_in_the_way(replicas, &lost)) {
        cx.tick().await;
    }
    let survivor = cx.with(|replicas, env| {
        // A leader may have survived without its majority.
        let replica = replicas.get(lost.id)?;
        Some((
            replica.shape(),
            replica.group().has_able_leader(&env.peers) && replica.stuck_for(env.now.moment) < STUCK_AFTER,
        ))
    });
    match survivor {
        Some((_, true)) => return Err(Error::Unavailable.into()),
        Some((shape, false)) => await_synced(cx, lost.id, shape).await?,
        None => {}
    }
    let roll_call = others.iter().map(|&node| cx.call(node, Op::LaterRoutes(Vec::new()), cx.now() + FIND_WITHIN));
    survive(try_join_all(roll_call).await)?.ok_or(Error::Unavailable)?;
    // With no replica to go on from, any node may have the keys: as orphans, or in a copy from before a split.
    let has_log =
        cx.with(|replicas, _| replicas.get(lost.id).is_some_and(|it| it.group().last() != Position::default()));
    let sources = Vec::from_iter(others.iter().copied().filter(|&node| !has_log || lost.member(node).is_some()));
    let mut remains = Remains::default();
    while !cx.with(|replicas, _| has_complete_copy(replicas, &lost.span)) {
        for &member in &sources {
            // Going on without a member that the operator counts on would give up what only it has.
            match survive(gather(cx, repair, member, &lost.span, &mut remains).await)? {
                Some(Stored::All) => {}
                Some(Stored::NotAll) => return Err(Error::NoSpace.into()),
                None => return Err(Error::Unavailable.into()),
            }
        }
        if !remains.end_pass() {
            break;
        }
    }
    let range = cx.with(|replicas, env| replicas::force::refound(replicas, env, &lost, &mut remains))?;
    if let Some(survivors) = &survivors {
        cx.env(|env| env.give_up_all_but(survivors));
    }
    while cx.with(|replicas, _| replicas.get(range).is_some_and(|replica| !replica.standing().takes_entries())) {
        cx.tick().await;
    }
    let route =
        cx.with(|replicas, _| replicas.get(range).map(|own| own.group().route())).ok_or(Error::OutcomeUnknown)?;
    try_join_all(others.iter().map(|&node| tell(cx, node, &route))).await?;
    Ok(if survivors.is_some() { remains.report() } else { Response::Done })
}

/// Waits until the node has a durable note of the new range. It would otherwise tell a lost node that returns that it
/// knows of nothing later than the old one.
async fn tell(cx: &Cx, node: NodeId, route: &Route) -> Served<()> {
    let end_of_last_era = Generation(era(route.range.generation) * LEAP - 1);
    let question = Op::LaterRoutes(vec![(route.range.span.start.clone(), end_of_last_era)]);
    let deadline = cx.now() + ANSWER_WITHIN;
    while cx.now() < deadline {
        cx.env(|env| env.peers.send(node, Message::Route(route.clone())));
        match survive(cx.call(node, question.clone(), deadline).await)? {
            Some(Reply::Routes(later)) if !later.is_empty() => return Ok(()),
            _ => cx.tick().await,
        }
    }
    Err(Error::OutcomeUnknown.into())
}

/// Incomplete copies may each lack different keys. This takes from a member's whatever is missing or older here.
async fn gather(cx: &Cx, repair: &ValueRepair, member: NodeId, span: &Span, remains: &mut Remains) -> Served<Stored> {
    let still_wanted = || cx.with(|replicas, _| (!has_complete_copy(replicas, span)).then_some(()).ok_or(Fail::Lost));
    let mut from = Some(span.start.clone());
    while let Some(start) = from {
        let Reply::Items { items, next, as_of, unreadable } =
            cx.ask(member, Op::ListRemains(span.from(&start))).await?
        else {
            return Err(Fail::Lost);
        };
        cx.warm(items.iter().map(|(key, _)| key)).await?;
        still_wanted()?;
        // An earlier release sends neither.
        let as_of = as_of.into_iter().flatten().chain(std::iter::repeat(None));
        remains.set_aside(unreadable.unwrap_or_default());
        let rows = items.into_iter().zip(as_of).map(|((key, item), as_of)| (key, item, as_of)).collect();
        let needed = cx.with(|replicas, env| remains.adopt(replicas, env, span, rows))?;
        if repair.copy(member, needed, still_wanted).await? == Stored::NotAll {
            return Ok(Stored::NotAll);
        }
        from = next;
    }
    let mut from = (cx.env(|env| env.formats.active()) >= Format::THIRD).then(Bytes::new);
    while let Some(start) = from {
        let op = Op::ListRemainingReceipts { span: span.clone(), from: start };
        let Reply::Receipts { receipts, next } = cx.ask(member, op).await? else { return Err(Fail::Lost) };
        remains.set_receipts_aside(receipts);
        from = next;
    }
    Ok(Stored::All)
}

/// Serves [`Op::ListRemainingReceipts`].
pub async fn list_remaining_receipts(cx: &Cx, span: Span, from: Bytes) -> Served<Reply> {
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let list = move |view: &View| page(receipts::within(view, &span, &from), limit);
    let (receipts, next) = cx.read_index(&view, list).await?;
    Ok(Reply::Receipts { receipts, next })
}

/// Serves [`Op::ListRemains`].
pub async fn list_remains(cx: &Cx, span: Span) -> Served<Reply> {
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let (records, next) = cx.read_index(&view, move |view: &View| page(view.items(&span), limit)).await?;
    let (unreadable, intact): (Vec<_>, Vec<_>) = records.into_iter().partition(|(_, record)| record.needs_repair());
    let unreadable = unreadable.into_iter().map(|(key, record)| (key, record.item, record.as_of)).collect();
    let (items, as_of) = intact.into_iter().map(|(key, record)| ((key, record.item), record.as_of)).unzip();
    Ok(Reply::Items { items, next, as_of: Some(as_of), unreadable: Some(unreadable) })
}
