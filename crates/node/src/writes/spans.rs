//! Deletes a span of keys, thousands with each entry.
//!
//! The leader only finds where a step ends. Each replica then deletes whatever keys the step has when its entry applies.
//! So that replicas needn't pass over what earlier deletes have left, the entry also names a part of the step that has
//! all those keys: the ones in the leader's index, and the ones that its log has written since.
//! The step's receipt says where the next begins, so a repeat takes the same steps however the ranges have changed.

use super::{Leader, copies, preconditions::has_expired};
use crate::{
    cx::Cx,
    env::{Env, Taken},
    reads,
    replicas::{Fate, Replica, Replicas, cost, history, lost_receipts, receipts, repeats},
    routing::{Router, response},
    scheduler::Caller,
    task::{FIND_WITHIN, Fail, Served},
};
use futures_channel::oneshot::Receiver;
use oncekv_replication::{Command, SpanDeletion};
use oncekv_service::{Request, Response};
use oncekv_storage::{Record, Result, Room, RowSize, Settings, View};
use oncekv_types::{DeleteSpan, Descriptor, Error, Key, Limit, Moment, Position, RangeId, Span, Step, checksum};
use oncekv_wire::{Op, Refusal};
use std::{
    ops::ControlFlow::{self, Break, Continue},
    time::Duration,
};

/// Times the usual keys of a step, on a node with no other clients. Beside those it has half. Each key holds up every replica's loop for some microseconds,
/// and each step waits for a commit.
const STEP_KEYS_FACTOR: usize = 8;
/// For the rows that one step writes, as they are in memory.
const STEP_MEMORY_BYTES: u64 = 16 << 20;
const ROOM_WITHIN: Duration = Duration::from_secs(2);

/// The part of the node that a client gave the request to.
pub async fn forward(
    cx: &Cx,
    router: &Router,
    mut delete: DeleteSpan,
    taken: Taken,
    caller: Caller,
) -> Served<Response> {
    let (start, deadline) = (delete.span.start.clone(), cx.now() + FIND_WITHIN);
    router.find_leader(&start, deadline).await?;
    let expiry = || {
        let expiry = cx.env(|env| caller.expiry(env, taken)).ok_or(Error::Unavailable)?;
        if caller.is_gone(cx.now()) { Err(Error::Overloaded(Limit::Leader)) } else { Ok(expiry) }
    };
    delete.expiry = Some(expiry()?);
    // The node may be away between two tries, and the client may leave.
    let op = || {
        expiry()?;
        let leader = cx.env(|env| env.routes.find(&start)?.leader);
        leader.into_iter().for_each(|leader| caller.note_forwarded(leader, delete.attempt()));
        Ok(Op::Client(Request::DeleteSpan(delete.clone())))
    };
    match router.call_leader(&start, deadline, op).await {
        Ok((_, reply)) => response(reply),
        Err(sure @ (Fail::Disk(_) | Fail::Refused(Refusal::Failed(Error::TooManyVersions | Error::IsCopy)))) => {
            Err(sure)
        }
        // An earlier try may have been proposed, whatever the last was told.
        Err(_) => Err(Error::OutcomeUnknown.into()),
    }
}

/// The leader's part. It may be served twice.
pub async fn lead(cx: &Cx, leader: &Leader, delete: DeleteSpan, caller: Caller) -> Served<Step> {
    let id = cx.env(|env| env.unique());
    if let Some(permit) = delete.permit {
        super::permits::begin(cx, &leader.permits, id, permit).await?;
    }
    let bar = |step: &Span| _ = leader.barred.with(|spans| spans.insert(id, step.clone()));
    let is_unwanted = |now| caller.has_left() || leader.permits.with(|permits| permits.has_lapsed(id, now));
    let step = take_step(cx, delete, bar, is_unwanted).await;
    leader.barred.with(|spans| spans.remove(&id));
    leader.permits.with(|permits| permits.end(id));
    step
}

async fn take_step(
    cx: &Cx,
    delete: DeleteSpan,
    bar: impl Fn(&Span),
    is_unwanted: impl Fn(Moment) -> bool,
) -> Served<Step> {
    let limits = await_limits(cx, &delete.span.start).await?;
    let is_short = limits.is_short;
    let plan = match plan(cx, &delete, limits).await? {
        Break(first) => return Ok(first),
        Continue(plan) => plan,
    };
    await_followers(cx, plan.range.id).await?;
    reads::locks::await_none(cx, &plan.deletion.step, bar).await?;
    // Nothing waits between these checks and the proposal.
    let SpanDeletion { step, idempotency_key, .. } = &plan.deletion;
    if let Some(error) = cx.env(|env| lost_receipts::refusal(env, &plan.range, &step.start, idempotency_key)) {
        return Err(error.into());
    }
    if cx.env(|env| has_expired(env, delete.expiry) || is_unwanted(env.now.moment)) {
        return Err(Error::Unavailable.into());
    }
    if is_short && !cx.env(|env| fits_short_index(env, &plan.deletion)) {
        return Err(Error::Overloaded(Limit::Space).into());
    }
    let proposed = cx.with(|replicas, env| plan.propose(replicas, env, &delete.span.start));
    if let Err(Fail::Refused(Refusal::Failed(error))) = proposed {
        return Err(copies::refusal(cx, &delete.span.start, error).await);
    }
    if let Some(fate) = proposed? {
        match fate.await {
            Ok(Fate::Stepped(step)) => return Ok(step),
            Ok(Fate::Refused(error)) => return Err(error.into()),
            _ => {}
        }
    }
    Err(cx.elsewhere(&delete.span.start))
}

/// A step, as a snapshot of the leader's index shows it.
struct Plan {
    deletion: SpanDeletion,
    /// These two are as of the snapshot.
    range: Descriptor,
    applied: Position,
}

/// For a repeat, it breaks with the first answer.
async fn plan(cx: &Cx, delete: &DeleteSpan, limits: Limits) -> Served<ControlFlow<Step, Plan>> {
    let span = &delete.span;
    // No header can hold a zero byte, so this is no write's key.
    let idempotency_key = format!("\0{:x}\0{}", checksum(span.end.raw()), delete.idempotency_key);
    let part = reads::confirm(cx, span).await?;
    let (view, range, applied) = cx.with(|replicas, env| {
        let own = replicas.owner(&span.start).ok_or_else(|| env.elsewhere(&span.start))?;
        Served::Ok((env.store.view().clone(), own.range().clone(), own.group().applied()))
    })?;
    // A client's cursor may have any length, and the receipt is filed under it.
    let start = part.start.shortened().max(range.span.start.clone());
    let part = Span { end: part.end.min(cx.env(|env| env.rules.latest().next_bound(&start))), start };
    let keeps = cx.env(|env| env.keep(&part.start).is_some());
    let look = move |view: &View| {
        let receipt = receipts::find(view, &range.span.start, &part.start, &idempotency_key)?;
        if let Some(first) = receipt.and_then(|it| it.step) {
            return Served::Ok(Break(first));
        }
        let (step, found) = measure(view, part, keeps, &limits)?;
        Ok(Continue(Plan { deletion: SpanDeletion { step, found, idempotency_key, keep: None }, range, applied }))
    };
    cx.read_index(&view, look).await
}

impl Plan {
    /// `None` unless this node leads at `start`, the step is still no repeat and under one rule, and its rows have room.
    fn propose(self, replicas: &mut Replicas, env: &mut Env, start: &Key) -> Served<Option<Receiver<Fate>>> {
        let own = replicas.owner(start).filter(|own| repeats::may_propose_step(own, env, &self.deletion));
        match own.and_then(|own| crate::env::revived_rules::is_undone(own.stamps().rules, env)) {
            Some(true) => return Err(Error::Unavailable.into()),
            Some(false) => {}
            None => return Ok(None),
        }
        let Some((own, command)) = own.and_then(|own| Some((own, self.into_command(own, env)?))) else {
            return Ok(None);
        };
        if env.rules.latest().is_copy(start) {
            return Err(Error::IsCopy.into());
        }
        let (range, cost) = (own.range().clone(), cost::of(env, own, &command)?);
        match env.room_for(&range, &cost) {
            Room::Now => {
                Ok(replicas.propose(env, range.id, command).map(|it| it.1).inspect(|_| env.promise(&range, cost)))
            }
            Room::Soon => Ok(None),
            Room::Never => Err(Error::Overloaded(Limit::Space).into()),
        }
    }

    /// Adds the keys that the log has written since the snapshot.
    fn into_command(self, own: &Replica, env: &Env) -> Option<Command> {
        let SpanDeletion { step, found, idempotency_key, .. } = self.deletion;
        if !own.knows_rules(env) || env.rules.latest().next_bound(&step.start) < step.end {
            return None;
        }
        let written = own.written_after(self.applied).filter(|_| *own.range() == self.range);
        let found = written.map_or_else(|| step.clone(), |keys| widen(found, &step, keys));
        let deletion = SpanDeletion { keep: env.keep(&step.start), step, found, idempotency_key };
        Some(Command::DeleteSpan(deletion.into()))
    }
}

/// A step that deletes nothing frees no room for its receipt, and one that keeps versions takes more.
fn fits_short_index(env: &mut Env, SpanDeletion { step, found, idempotency_key, .. }: &SpanDeletion) -> bool {
    if !found.is_empty() {
        return env.keep(&step.start).is_none();
    }
    env.allows_lone_receipt(step.start.raw().len() + step.end.raw().len() + idempotency_key.len())
}

/// How large a step the members' indexes have room for.
struct Limits {
    keys: usize,
    row_bytes: u64,
    marker_bytes: u64,
    /// One of them is short of room.
    is_short: bool,
    storage: Settings,
}

/// Each deleted key takes room in the members' indexes, until they are merged.
async fn await_limits(cx: &Cx, start: &Key) -> Served<Limits> {
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.now() < deadline {
        let allowed = cx.with(|replicas, env| {
            let range = replicas.owner(start).ok_or_else(|| env.elsewhere(start))?.range();
            let (short, storage) = (env.short_index_in(range), env.settings.storage.clone());
            let keys = match env.store.has_traffic() {
                true => env.settings.step_keys.div_ceil(2),
                false => env.settings.step_keys * if short.is_some() { 1 } else { STEP_KEYS_FACTOR },
            };
            // The rest is for what is written until the step is proposed.
            let row_bytes = (env.spare_row_bytes(range) / 2).min(STEP_MEMORY_BYTES).max(env.least_step_bytes());
            let marker_bytes = env.spare_growth_bytes(range) / 2;
            let limits = Limits { keys, row_bytes, marker_bytes, is_short: short.is_some(), storage };
            Served::Ok(env.allows_step(range, 0).then_some(limits))
        })?;
        match allowed {
            Some(allowed) => return Ok(allowed),
            None => cx.tick().await,
        }
    }
    Err(Error::Overloaded(Limit::Space).into())
}

/// A majority that confirms a read may yet be unable to store the step.
async fn await_followers(cx: &Cx, range: RangeId) -> Served<()> {
    let deadline = cx.now() + ROOM_WITHIN;
    while cx.with(|replicas, env| replicas.get(range).is_some_and(|own| !own.majority_takes_entries(&env.peers))) {
        if cx.now() >= deadline {
            return Err(Error::Overloaded(Limit::Followers).into());
        }
        cx.tick().await;
    }
    Ok(())
}

/// The first step, and the part of it that has keys.
fn measure(view: &View, mut step: Span, keeps: bool, limits: &Limits) -> Result<(Span, Span)> {
    let (mut first, mut last, mut row_bytes, mut marker_bytes) = (None, None, 0, 0);
    for (number, row) in
        history::skipping(view, &step).filter(|row| !row.as_ref().is_ok_and(|(key, _)| key.is_staged())).enumerate()
    {
        let (key, record) = row?;
        if number == limits.keys || row_bytes >= limits.row_bytes || marker_bytes > limits.marker_bytes {
            step.end = key;
            break;
        }
        if let Some(Record { item, .. }) = record {
            row_bytes += cost::deletion_bytes(&key, keeps.then(|| RowSize::of(&item, &limits.storage)));
            marker_bytes += if keeps { cost::marker_bytes(&key) } else { 0 };
            first.get_or_insert_with(|| key.clone());
            last = Some(key);
        }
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
