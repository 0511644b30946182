//! Deletes a span of keys, thousands with each entry.
//!
//! The leader only finds where a step ends. Each replica then deletes whatever keys the step has when its entry applies.
//! So that replicas needn't pass over what earlier deletes have left, the entry also names a part of the step that has
//! all those keys: the ones in the leader's index, and the ones that its log has written since.
//! The step's receipt says where the next begins, so a repeat takes the same steps however the ranges have changed.

use super::{Leader, preconditions::has_expired};
use crate::{
    cx::Cx,
    reads,
    replicas::{Fate, receipts},
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Fail, Served},
};
use oncekv_replication::{Command, SpanDeletion};
use oncekv_storage::{Result, View};
use oncekv_types::{ClusterTime, DeleteSpan, Error, Key, Limit, Moment, Request, Response, Span, Step, checksum};
use oncekv_wire::Op;
use std::time::Duration;

/// Times the usual keys of a step. Each holds up every replica's loop for two microseconds, and each step waits for a commit.
const STEP_KEYS_FACTOR: usize = 8;
const ROOM_WITHIN: Duration = Duration::from_secs(2);

/// The part of the node that a client gave the request to.
pub async fn forward(cx: &Cx, router: &Router, delete: DeleteSpan, expiry: ClusterTime) -> Served<Response> {
    let (start, deadline) = (delete.span.start.clone(), cx.now() + FIND_WITHIN);
    let op = Op::Client(Request::DeleteSpan(DeleteSpan { expiry: Some(expiry), ..delete }));
    router.find_leader(&start, deadline).await?;
    match router.call(&start, Who::Leader, deadline, op).await {
        Ok((_, reply)) => response(reply),
        Err(fatal @ Fail::Disk(_)) => Err(fatal),
        // An earlier try may have been proposed, whatever the last was told.
        Err(_) => Err(Error::OutcomeUnknown.into()),
    }
}

/// The leader's part. It may be served twice.
pub async fn lead(cx: &Cx, leader: &Leader, delete: DeleteSpan) -> Served<Step> {
    let id = cx.env(|env| env.unique());
    if let Some(permit) = delete.permit {
        leader.permits.with(|permits| permits.begin(id, permit))?;
    }
    let step = take_step(cx, delete, |now| leader.permits.with(|permits| permits.has_lapsed(id, now))).await;
    leader.permits.with(|permits| permits.end(id));
    step
}

async fn take_step(
    cx: &Cx,
    DeleteSpan { span, idempotency_key, expiry, .. }: DeleteSpan,
    permit_has_lapsed: impl Fn(Moment) -> bool,
) -> Served<Step> {
    // No header can hold a zero byte, so this is no write's key.
    let idempotency_key = format!("\0{:x}\0{idempotency_key}", checksum(span.end.raw()));
    let (most_keys, is_short) = await_room(cx, &span.start).await?;
    let part = reads::confirm(cx, &span).await?;
    let view = cx.env(|env| env.store.view().clone());
    let viewed =
        cx.with(|replicas, _| replicas.owner(&span.start).map(|own| (own.range().clone(), own.group().applied())));
    let (range, applied) = viewed.ok_or_else(|| cx.elsewhere(&span.start))?;
    let (start, text) = (range.span.start.clone(), idempotency_key.clone());
    // A client's cursor may have any length, and the receipt is filed under it.
    let part = Span { start: part.start.shortened().max(start.clone()), end: part.end };
    let look = move |view: &View| match receipts::find(view, &start, &part.start, &text)?.and_then(|it| it.step) {
        Some(first) => Ok(Err(first)),
        None => measure(view, part, most_keys).map(Ok),
    };
    let (step, found) = match cx.unless_stalled(cx.read_index(&view, look)).await?? {
        Ok(spans) => spans,
        Err(first) => return Ok(first),
    };
    if cx.env(|env| has_expired(env, expiry) || permit_has_lapsed(env.now.moment)) {
        return Err(Error::Unavailable.into());
    }
    let name_bytes = step.start.raw().len() + step.end.raw().len() + idempotency_key.len();
    if is_short && found.is_empty() && !cx.env(|env| env.allows_lone_receipt(name_bytes)) {
        return Err(Error::Overloaded(Limit::Space).into());
    }
    let proposed = cx.with(|replicas, env| {
        let own = replicas.owner(&span.start)?;
        let written = own.written_after(applied).filter(|_| *own.range() == range);
        let found = written.map_or_else(|| step.clone(), |keys| widen(found, &step, keys));
        replicas.propose(env, own.range().id, Command::DeleteSpan(SpanDeletion { step, found, idempotency_key }))
    });
    if let Some((_, fate)) = proposed
        && let Ok(Fate::Stepped(step)) = fate.await
    {
        return Ok(step);
    }
    Err(cx.elsewhere(&span.start))
}

/// Each deleted key takes room in the members' indexes, until they are merged. Returns how many keys the step may have,
/// and whether one of those indexes is short of room.
async fn await_room(cx: &Cx, start: &Key) -> Served<(usize, bool)> {
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.now() < deadline {
        let allowed = cx.with(|replicas, env| {
            let range = replicas.owner(start).ok_or_else(|| env.elsewhere(start))?.range();
            let is_short = env.short_index_in(range).is_some();
            let most_keys = env.settings.step_keys * if is_short { 1 } else { STEP_KEYS_FACTOR };
            Served::Ok(env.allows_step(range, most_keys).then_some((most_keys, is_short)))
        })?;
        match allowed {
            Some(allowed) => return Ok(allowed),
            None => cx.tick().await,
        }
    }
    Err(Error::Overloaded(Limit::Space).into())
}

/// The first step, and the part of it that has keys.
fn measure(view: &View, mut step: Span, most_keys: usize) -> Result<(Span, Span)> {
    let (mut first, mut last) = (None, None);
    for (number, row) in view.keys(&step.clone()).enumerate() {
        let key = row?;
        if number == most_keys {
            step.end = key;
            break;
        }
        first.get_or_insert_with(|| key.clone());
        last = Some(key);
    }
    let found = Span { start: first.unwrap_or_default(), end: last.map(|key| key.successor()).unwrap_or_default() };
    Ok((step, found))
}

/// So that it also has those of the keys that are in the step.
fn widen(found: Span, step: &Span, keys: impl Iterator<Item = Key>) -> Span {
    keys.filter(|key| step.contains(key)).fold(found, |found, key| match found.is_empty() {
        true => Span { end: key.successor(), start: key },
        false => Span { end: found.end.max(key.successor()), start: found.start.min(key) },
    })
}
