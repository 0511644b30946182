//! Deletes a span of keys, thousands with each entry.
//!
//! The leader only finds where a step ends. Each replica then deletes whatever keys the step has when its entry applies.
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
use oncekv_types::{ClusterTime, DeleteSpan, Error, Request, Response, Span, Step, checksum};
use oncekv_wire::Op;

/// Times the usual keys of a step. Each holds up every replica's loop for two microseconds, and each step waits for a commit.
const STEP_KEYS_FACTOR: usize = 8;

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
    let step = take_step(cx, delete).await;
    leader.permits.with(|permits| permits.end(id));
    step
}

async fn take_step(cx: &Cx, DeleteSpan { span, idempotency_key, expiry, .. }: DeleteSpan) -> Served<Step> {
    // No header can hold a zero byte, so this is no write's key.
    let idempotency_key = format!("\0{:x}\0{idempotency_key}", checksum(span.end.raw()));
    let part = reads::confirm(cx, &span).await?;
    let (view, most_keys) = cx.env(|env| (env.store.view().clone(), STEP_KEYS_FACTOR * env.settings.step_keys));
    let start = cx.with(|replicas, _| replicas.owner(&span.start).map(|own| own.range().span.start.clone()));
    let (start, text) = (start.ok_or_else(|| cx.elsewhere(&span.start))?, idempotency_key.clone());
    let look = move |view: &View| match receipts::find(view, &start, &part.start, &text)?.and_then(|it| it.step) {
        Some(first) => Ok(Err(first)),
        None => measure(view, part, most_keys).map(Ok),
    };
    let (step, found) = match cx.unless_stalled(cx.read_index(&view, look)).await?? {
        Ok(spans) => spans,
        Err(first) => return Ok(first),
    };
    if cx.env(|env| has_expired(env, expiry)) {
        return Err(Error::Unavailable.into());
    }
    let command = Command::DeleteSpan(SpanDeletion { step, found, idempotency_key });
    let proposed = cx.with(|replicas, env| replicas.propose(env, replicas.owner(&span.start)?.range().id, command));
    if let Some((_, fate)) = proposed
        && let Ok(Fate::Stepped(step)) = fate.await
    {
        return Ok(step);
    }
    Err(cx.elsewhere(&span.start))
}

/// The first step, and the part of it that has keys. Replicas then needn't pass over what earlier deletes have left.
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
