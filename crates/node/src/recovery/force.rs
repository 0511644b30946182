//! Serves an operator who makes one surviving replica the whole of its range.

use super::{ValueRepair, copy::Lenders, repair::Stored, snapshots::page_of_items, stops};
use crate::{
    cx::Cx,
    env::Env,
    env::past_dates,
    records::page,
    replicas::{
        self,
        force::has_complete_copy,
        lost_receipts,
        remains::{Remains, Row},
        rows,
    },
    task::{ANSWER_WITHIN, FIND_WITHIN, Fail, Served, Shared, survive},
};
use bytes::Bytes;
use futures_channel::oneshot::{self, Sender};
use futures_util::future::try_join_all;
use oncekv_placement::rescue::{LEAP, era};
use oncekv_replication::Surroundings;
use oncekv_service::Response;
use oncekv_storage::{Room, View};
use oncekv_types::{Descriptor, Error, Generation, LogIndex, NodeId, Position, RangeId, Route, Span};
use oncekv_wire::{Message, Op, RawRow, Refusal, Reply, RowKind};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// For news of a range that has just been forced on another node.
const ROUTE_WITHIN: Duration = Duration::from_secs(3);
const ROOM_WITHIN: Duration = Duration::from_secs(3);
/// The index's room is looked at again after so many, since attributes and tails make a row long.
const ROWS_AT_ONCE: usize = 16;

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

    /// Serves [`Op::MayResume`].
    pub fn may_resume(&self, stopped: &Descriptor) -> Served<()> {
        let is_later = |range: &Descriptor| era(range.generation) > era(stopped.generation);
        let is_founded = self.cx.with(|replicas, env| {
            replicas
                .owners_within(&stopped.span)
                .chain(env.lasting_routes.recovered_within(&stopped.span))
                .any(is_later)
        });
        let is_under_way = self.repeats.with(|repeats| repeats.contains_key(&stopped.id));
        if is_founded || is_under_way { Err(Error::Unavailable.into()) } else { Ok(()) }
    }

    pub async fn force(&self, lost: Descriptor, survivors: Option<Vec<NodeId>>) -> Served<Response> {
        refuse_if_written_off(&self.cx)?;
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

fn refuse_if_written_off(cx: &Cx) -> Served<()> {
    if cx.env(|env| env.settings.was_written_off) {
        tracing::error!("no range is recovered on a folder that was written off; stop it, and run `oncekv rescue`");
        return Err(Error::Unavailable.into());
    }
    Ok(())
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
    stops::stop_all(cx, &lost, &others).await?;
    let latest = latest_generation(cx, &lost, &others).await?;
    // With no replica to go on from, any node may have the keys: as orphans, or in a copy from before a split.
    let has_log =
        cx.with(|replicas, _| replicas.get(lost.id).is_some_and(|it| it.group().last() != Position::default()));
    let sources = Vec::from_iter(others.iter().copied().filter(|&node| !has_log || lost.member(node).is_some()));
    let mut remains = cx.env(|env| Remains::new(env));
    survive(super::traces::gather(cx, repair, &lost.span, &others, &mut remains).await)?.ok_or(Error::Unavailable)?;
    super::moved_away::retain_missed(cx, &remains.moves).await?;
    while !cx.with(|replicas, _| has_complete_copy(replicas, &lost.span)) {
        // Until then it is not known which of the blobs here are missing.
        while cx.env(|env| env.store.is_mending()) {
            cx.tick().await;
        }
        remains.set_receipts_aside(cx.env(|env| lost_receipts::caveats(env, &lost.span))?);
        note_own_absences(cx, &lost.span, latest, &mut remains).await?;
        // Going on without a member that the operator counts on would give up what only it has.
        for &member in &sources {
            survive(gather_other_rows(repair, member, &lost.span, &mut remains).await)?.ok_or(Error::Unavailable)?;
        }
        for &member in &sources {
            match survive(gather(cx, repair, member, &lost.span, latest, &mut remains).await)? {
                Some(Stored::All) => {}
                Some(Stored::NotAll) => return Err(Error::NoSpace.into()),
                None => return Err(Error::Unavailable.into()),
            }
        }
        if !remains.end_pass() {
            break;
        }
    }
    gather_logs(cx, repair, &lost, &sources, &mut remains).await?;
    let open = super::open_batches::keys(cx, &lost.span, &others).await?;
    remains.ended = super::open_batches::ended(cx, &lost.span, &others).await?;
    for key in open {
        remains.note(key, oncekv_service::Setback::Torn);
    }
    await_room_for_receipts(cx, &lost.span, &remains).await?;
    super::older_values::gather(cx, repair, &lost.span, &others, &mut remains).await?;
    borrow_missing(cx, repair, &lost, &others, &mut remains).await?;
    let range = cx.with(|replicas, env| replicas::force::refound(replicas, env, &lost, latest, &mut remains))?;
    if let Some(survivors) = &survivors {
        cx.env(|env| env.give_up_all_but(survivors));
    }
    // It is silent until it is durable, and the survivors have [heard of it](announce).
    while cx.with(|replicas, _| replicas.get(range).is_some_and(|own| !own.is_live())) {
        cx.tick().await;
    }
    let deadline = cx.now() + ANSWER_WITHIN;
    while !cx.with(|replicas, _| replicas.get(range).is_some_and(|own| own.standing().takes_entries())) {
        if cx.now() > deadline {
            return Err(Error::OutcomeUnknown.into());
        }
        cx.tick().await;
    }
    Ok(if survivors.is_some() { remains.report() } else { Response::Done })
}

/// Routes don't outlive a restart, so the lost range may be known only as it was before an earlier recovery. The new one
/// must be of a later era than that made. This fails unless every survivor answers.
async fn latest_generation(cx: &Cx, lost: &Descriptor, others: &[NodeId]) -> Served<Generation> {
    let (mut latest, mut starts) = (lost.generation, vec![lost.span.start.clone()]);
    cx.env(|env| {
        let routes = env.routes.overlapping(&lost.span).map(|route| &route.range);
        for range in env.lasting_routes.recovered_within(&lost.span).chain(routes) {
            latest = latest.max(range.generation);
            starts
                .extend([&range.span.start, &range.span.end].into_iter().filter(|it| lost.span.contains(it)).cloned());
        }
    });
    // An answer shows one later era, and there may have been several.
    loop {
        let op = Op::LaterRoutes(starts.iter().map(|start| (start.clone(), latest)).collect());
        let calls = others.iter().map(|&node| cx.call(node, op.clone(), cx.now() + FIND_WITHIN));
        let replies = survive(try_join_all(calls).await)?.ok_or(Error::Unavailable)?;
        let routes = replies.into_iter().flat_map(|reply| if let Reply::Routes(it) = reply { it } else { Vec::new() });
        match routes.map(|route| route.range.generation).max() {
            Some(later) if later > latest => latest = later,
            _ => return Ok(latest),
        }
    }
}

/// Asks every survivor for each blob that is missing here, so that no key is given up whose value one of them has. The
/// range must be refounded with no `await` in between.
async fn borrow_missing(
    cx: &Cx,
    repair: &ValueRepair,
    lost: &Descriptor,
    others: &[NodeId],
    remains: &mut Remains,
) -> Served<()> {
    let mut asked = BTreeSet::new();
    loop {
        let mut missing = cx.env(|env| replicas::force::missing_blobs(env, lost, remains))?;
        missing.retain(|blob| asked.insert(blob.version));
        if missing.is_empty() {
            let awaits_drive = cx.env(|env| env.store.away_bytes() > 0) && !Span::system().covers(&lost.span);
            return if awaits_drive { Err(Error::Unavailable.into()) } else { Ok(()) };
        }
        remains.elsewhere.extend(repair.take_back(missing.clone()).await?);
        for &node in others {
            missing.retain(|blob| !remains.elsewhere.contains(&blob.version));
            let lent = survive(repair.borrow(node, missing.clone()).await)?.ok_or(Error::Unavailable)?;
            remains.elsewhere.extend(lent);
        }
        stops::stop_all(cx, lost, &[]).await?;
    }
}

/// Whether the range may serve, for all that a forced recovery needs. If it has just come from one, every survivor must first have
/// a durable note of it. One would otherwise tell a lost node that returns that it knows of nothing later than the old range.
pub(super) async fn announce(cx: &Cx, range: RangeId) -> Served<bool> {
    let fresh = cx.with(|replicas, _| {
        let own = replicas.get(range).filter(|own| own.range().recovered_at == Some(own.stamps().last))?;
        Some((own.group().route(), own.is_live()))
    });
    let Some((route, is_durable)) = fresh else { return Ok(true) };
    let survivors = cx.env(|env| Vec::from_iter(env.roll.nodes(&env.peers)));
    Ok(is_durable && survive(try_join_all(survivors.iter().map(|&node| tell(cx, node, &route))).await)?.is_some())
}

async fn tell(cx: &Cx, node: NodeId, route: &Route) -> Served<()> {
    let end_of_last_era = Generation(era(route.range.generation) * LEAP - 1);
    let question = Op::LaterRoutes(vec![(route.range.span.start.clone(), end_of_last_era)]);
    let deadline = cx.now() + FIND_WITHIN;
    while cx.now() < deadline {
        cx.env(|env| env.peers.send(node, Message::Route(route.clone())));
        match survive(cx.call(node, question.clone(), deadline).await)? {
            Some(Reply::Routes(later)) if !later.is_empty() => return Ok(()),
            _ => cx.tick().await,
        }
    }
    Err(Error::OutcomeUnknown.into())
}

/// Takes a member's rows of every kind but items.
async fn gather_other_rows(repair: &ValueRepair, member: NodeId, span: &Span, remains: &mut Remains) -> Served<()> {
    for &kind in RowKind::ALL.iter().filter(|&&kind| kind != RowKind::Move) {
        let mut from = Some(Bytes::new());
        while let Some(start) = from {
            let op = Op::ListRemainingRows { span: span.clone(), from: start, kind: kind.named() };
            let Reply::Rows { rows, next } = repair.ask(member, op, 0).await? else { return Err(Fail::Lost) };
            remains.take_rows(member, kind, rows).map_err(|_| Fail::Lost)?;
            from = next;
        }
    }
    Ok(())
}

/// This comes first. A row that was adopted would hide its absence here from the next try, should this one fail.
async fn note_own_absences(cx: &Cx, span: &Span, latest: Generation, remains: &mut Remains) -> Served<()> {
    let mut from = Some(span.start.clone());
    while let Some(start) = from {
        let page = list_remains(cx, span.from(&start)).await?;
        remains.absences.add_page(cx.env(|env| env.id), span.from(&start), latest, &page);
        let Reply::Items { next, .. } = page else { unreachable!("it has listed {page:?}") };
        from = next;
    }
    Ok(())
}

/// Incomplete copies may each lack different keys. This takes from a member's whatever is missing or older here.
async fn gather(
    cx: &Cx,
    repair: &ValueRepair,
    member: NodeId,
    span: &Span,
    latest: Generation,
    remains: &mut Remains,
) -> Served<Stored> {
    let still_wanted = || cx.with(|replicas, _| (!has_complete_copy(replicas, span)).then_some(()).ok_or(Fail::Lost));
    let mut from = Some(span.start.clone());
    while let Some(start) = from {
        let page = repair.ask(member, Op::ListRemains(span.from(&start)), 0).await?;
        remains.absences.add_page(member, span.from(&start), latest, &page);
        let Reply::Items { items, next, as_of, unreadable, deleted, .. } = page else { return Err(Fail::Lost) };
        cx.env(|env| {
            items.iter().for_each(|(_, item)| env.note_copied(item));
            past_dates::note_copy(env, deleted.filter(|_| start == span.start));
        });
        cx.warm(items.iter().map(|(key, _)| key)).await?;
        // An earlier release sends neither.
        let as_of = as_of.into_iter().flatten().chain(std::iter::repeat(None));
        remains.set_aside(unreadable.unwrap_or_default());
        let rows = Vec::from_iter(items.into_iter().zip(as_of).map(|((key, item), as_of)| (key, item, as_of)));
        let mut needed = Vec::new();
        for rows in rows.chunks(ROWS_AT_ONCE) {
            if !await_index_room(cx, span, rows).await? {
                return Ok(Stored::NotAll);
            }
            still_wanted()?;
            needed.extend(cx.with(|replicas, env| remains.adopt(replicas, env, span, member, rows.to_vec()))?);
        }
        // Blocks that happen to be ready would take the values, though they are the log's reserve.
        let lacks_room = !needed.is_empty() && !cx.env(|env| has_room_for_values(env, span));
        if lacks_room || repair.copy(Lenders::Only(member), needed, still_wanted, |_, _| {}).await? == Stored::NotAll {
            return Ok(Stored::NotAll);
        }
        from = next;
    }
    Ok(Stored::All)
}

/// For a merge that goes on from a replica here.
async fn gather_logs(
    cx: &Cx,
    repair: &ValueRepair,
    lost: &Descriptor,
    sources: &[NodeId],
    remains: &mut Remains,
) -> Served<()> {
    let applied = cx.with(|replicas, _| {
        let merges = !has_complete_copy(replicas, &lost.span);
        replicas.get(lost.id).filter(|_| merges).map(|own| own.group().applied().index)
    });
    let Some(applied) = applied else { return Ok(()) };
    for &member in sources {
        let (mut log, mut end) = (Vec::new(), LogIndex(0));
        while end < applied {
            let reply = survive(repair.ask(member, Op::ListUnapplied { range: lost.id, after: end }, 0).await)?;
            match reply {
                Some(Reply::Unapplied { entries, .. }) if entries.is_empty() => break,
                Some(Reply::Unapplied { after, entries }) if log.is_empty() || after == end => {
                    end = after + entries.len() as u64;
                    log.extend(entries);
                }
                _ => return Err(Error::Unavailable.into()),
            }
        }
        let after = LogIndex(end.0 - log.len() as u64);
        cx.with(|replicas, _| replicas.get(lost.id).map(|own| remains.other_logs.add(own.group(), after, log)));
    }
    Ok(())
}

/// Whether the index can take the rows that it lacks. The cluster's own are few, and have to be on hand.
async fn await_index_room(cx: &Cx, span: &Span, rows: &[Row]) -> Served<bool> {
    while !Span::system().covers(span) {
        match cx.env(|env| env.store.room_in_index()) {
            Room::Now if cx.env(|env| env.store.allows_step(rows.len())) => break,
            Room::Now | Room::Soon => cx.tick().await,
            Room::Never => {
                let view = cx.env(|env| env.store.view().clone());
                return rows.iter().try_fold(true, |all, (key, ..)| Ok(all && view.item(key)?.is_some()));
            }
        }
    }
    Ok(true)
}

/// They all enter the index in the step that refounds the range. A checkpoint or a merge may yet make the room.
async fn await_room_for_receipts(cx: &Cx, span: &Span, remains: &Remains) -> Served<()> {
    let bytes = cx.env(|env| remains.new_receipt_bytes(env.store.view()))?;
    let deadline = cx.now() + ROOM_WITHIN;
    while !Span::system().covers(span) && !cx.env(|env| env.store.index_can_take(bytes)) {
        if cx.now() > deadline {
            return Err(Error::NoSpace.into());
        }
        cx.tick().await;
    }
    Ok(())
}

fn has_room_for_values(env: &Env, span: &Span) -> bool {
    Span::system().covers(span) || env.store.has_blocks_for_repairs()
}

/// Serves [`Op::ListRemainingRows`].
pub async fn list_remaining_rows(cx: &Cx, kind: RowKind, span: Span, from: Bytes) -> Served<Reply> {
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let caveats = cx.env(|env| lost_receipts::caveats(env, &span))?;
    let caveats = if kind == RowKind::Receipt && from.is_empty() { caveats } else { Vec::new() };
    let list = move |view: &View| page(rows::within(view, kind, &span, &from), limit);
    let (mut rows, next) = cx.read_index(&view, list).await?;
    rows.extend(caveats.into_iter().map(|(name, caveat)| (name, RawRow::of(&caveat))));
    Ok(Reply::Rows { rows, next })
}

/// Serves [`Op::ListRemains`].
pub async fn list_remains(cx: &Cx, span: Span) -> Served<Reply> {
    let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
    let parts = cx.with(|replicas, _| replicas::suspects::intact_parts(replicas, &view, &span))?;
    let list = move |view: &View| page_of_items(view.items(&span), limit, |record| Some(&record.item));
    let (records, next) = cx.read_index(&view, list).await?;
    let (unreadable, intact): (Vec<_>, Vec<_>) = records.into_iter().partition(|(_, record)| record.needs_repair());
    let unreadable = unreadable.into_iter().map(|(key, record)| (key, record.item, record.as_of)).collect();
    let (items, as_of) = intact.into_iter().map(|(key, record)| ((key, record.item), record.as_of)).unzip();
    let deleted = cx.env(|env| env.past_dates.deleted());
    Ok(Reply::Items {
        items,
        next,
        as_of: Some(as_of),
        unreadable: Some(unreadable),
        deleted,
        intact: (!parts.is_empty()).then_some(parts),
    })
}
