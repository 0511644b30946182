//! Removes the intents of batches that have ended, and then their decisions.
//!
//! A batch's own leader sees to that at once. In case it has died, each leader also asks about the rows that stay in its ranges.

use super::entry_bytes;
use crate::{
    TICK,
    cx::Cx,
    reads,
    replicas::{
        Fate, cost,
        intents::{self, Aim, Intent},
    },
    routing::{Router, Who},
    task::{FIND_WITHIN, Fail, Served, Shared, survive},
};
use futures_util::future::join_all;
use oncekv_replication::{Command, Resolution};
use oncekv_service::Response;
use oncekv_storage::{Claim, Room};
use oncekv_types::{BatchId, Key, Span, Stamp, Step};
use oncekv_wire::{Holder, Op, Reply, Ruling};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Once it succeeds, the spans have none of the intents that the batch had left before the call.
pub(super) async fn everywhere(
    cx: &Cx,
    router: &Router,
    holder: &Holder,
    is_committed: bool,
    mut spans: Vec<Span>,
) -> Served<()> {
    let had_by = cx.with(|replicas, env| {
        let prepared_by = intents::decision(env.store.view(), holder)?.and_then(|decision| decision.had_by);
        Served::Ok(prepared_by.zip(replicas.serving(&holder.home)).map(|(stamp, home)| stamp.max(home.stamps().last)))
    })?;
    // One call covers a whole range.
    spans.sort_by(|one, other| one.start.cmp(&other.start));
    spans.dedup_by(|next, last| {
        let shares_range =
            cx.env(|env| env.routes.find(&last.start).is_some_and(|it| it.range.span.contains(&next.start)));
        last.end = if shares_range { (&last.end).max(&next.end) } else { &last.end }.clone();
        shares_range
    });
    let walk = |mut span: Span| async move {
        while !span.is_empty() {
            let op = Op::Resolve { batch: holder.batch, is_committed, key: span.start.clone(), had_by };
            match router.call(&span.start, Who::Leader, cx.now() + FIND_WITHIN, op).await? {
                (_, Reply::Client(Response::Step(step))) => span.start = step.next,
                _ => return Err(Fail::Lost),
            }
        }
        Ok(())
    };
    join_all(Vec::from_iter(spans.into_iter().map(walk))).await.into_iter().collect()
}

/// Serves [`Op::Resolve`].
pub async fn in_range(cx: &Cx, batch: BatchId, is_committed: bool, had_by: Option<Stamp>, key: Key) -> Served<Step> {
    let span = cx.with(|replicas, _| replicas.serving(&key).map(|own| own.range().span.clone()));
    // All of the range, or a staged value could be seen without the intent that takes it.
    let span = reads::confirm(cx, &Span { end: Key::END, ..span.ok_or_else(|| cx.elsewhere(&key))? }).await?;
    if !span.contains(&key) || cx.with(|replicas, _| replicas.serving(&key).is_none_or(|own| own.range().span != span))
    {
        return Err(cx.elsewhere(&key));
    }
    let is_own = move |intent: &Intent| intent.holder.batch == batch && !matches!(intent.aim, Aim::Committed(_));
    let own = reads::locks::within_all(cx, std::slice::from_ref(&span), is_own).await?;
    let count = own.len() as u64;
    let mut commands = resolutions(batch, is_committed, had_by, &own, cx.env(|env| entry_bytes(env)));
    // Its room is no longer set aside after a restart, or a long wait. One key at a time, merges can make room for the next.
    if !commands.iter().all(|command| fits_at_once(cx, &key, command)) {
        commands = resolutions(batch, is_committed, had_by, &own, 0);
    }
    for command in commands {
        propose(cx, &key, command).await?;
    }
    Ok(Step { keys: count, next: span.end })
}

fn fits_at_once(cx: &Cx, key: &Key, command: &Command) -> bool {
    cx.with(|replicas, env| {
        let cost = replicas.serving(key).and_then(|own| cost::of(env, own, command).ok()).unwrap_or_default();
        cost.row_bytes <= env.least_step_bytes().max(env.store.spare_row_bytes())
    })
}

/// The intent of a key that is taken goes only with that of its taker.
fn resolutions(
    batch: BatchId,
    is_committed: bool,
    had_by: Option<Stamp>,
    own: &[(Key, Intent)],
    most_bytes: usize,
) -> Vec<Command> {
    let taken_by = |intent: &Intent| match &intent.aim {
        Aim::Take(taking) if is_committed => Some(taking.from.clone()),
        _ => None,
    };
    let all_taken = BTreeSet::from_iter(own.iter().filter_map(|(_, intent)| taken_by(intent)));
    let erased_by = |intent: &Intent| intent.keeping.as_ref()?.erases.clone();
    let mut erased =
        BTreeMap::from_iter(own.iter().filter_map(|(key, intent)| Some((key.clone(), erased_by(intent)?))));
    let (mut resolutions, mut bytes) = (Vec::new(), most_bytes);
    for (key, intent) in own.iter().filter(|(key, _)| !all_taken.contains(key)) {
        if bytes >= most_bytes {
            resolutions.push(Resolution { batch, is_committed, keys: Vec::new(), taken: Vec::new(), had_by });
            bytes = 0;
        }
        let (last, taken) = (resolutions.last_mut().expect("one has been begun"), taken_by(intent));
        let versions = Vec::from_iter(taken.iter().chain([key]).filter_map(|key| erased.remove(key)));
        bytes += minicbor::len((&key, &taken, &versions));
        last.keys.extend([key.clone()].into_iter().chain(versions));
        last.taken.extend(taken);
    }
    resolutions.into_iter().map(Command::Resolve).collect()
}

/// The batch must have no intents left.
pub(super) async fn erase_decision(cx: &Cx, holder: Holder) -> Served<()> {
    propose(cx, &holder.home.clone(), Command::EraseDecision(holder)).await
}

async fn propose(cx: &Cx, key: &Key, command: Command) -> Served<()> {
    let proposed = cx.with(|replicas, env| {
        // What can't commit would only pile up in the log.
        let own = replicas.serving(key).filter(|own| own.majority_takes_entries(&env.peers))?;
        // An error here is met again when the entry is applied.
        let cost = cost::of(env, own, &command).unwrap_or_default();
        // Its keys can't be deleted while they are locked, so a short one never waits.
        if cost.row_bytes > env.least_step_bytes() && env.store.room_for_rows(cost.row_bytes, Claim::Owed) != Room::Now
        {
            return None;
        }
        let range = own.range().clone();
        replicas.propose(env, range.id, command).inspect(|_| env.promise(&range, cost))
    });
    let (_, fate) = proposed.ok_or_else(|| cx.elsewhere(key))?;
    if fate.await == Ok(Fate::Applied) { Ok(()) } else { Err(cx.elsewhere(key)) }
}

/// A row that has stayed for two ticks, or is from before this node led its range, is taken for abandoned. That only decides when to ask.
pub async fn sweep_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let (mut earlier, under_way) = (BTreeMap::new(), Arc::<Shared<BTreeSet<_>>>::default());
    let mut followed = BTreeSet::new();
    loop {
        cx.tick().await;
        let (now, inherited) = (cx.now(), std::mem::take(&mut followed));
        let spans = cx.with(|replicas, _| {
            let locked = replicas.iter().filter(|own| own.stamps().intents > 0);
            let (led, others): (Vec<_>, Vec<_>) = locked.partition(|own| own.group().is_leader());
            followed.extend(others.iter().map(|own| own.range().id));
            Vec::from_iter(led.iter().map(|own| (own.range().id, own.range().span.clone())))
        });
        let mut found = BTreeMap::new();
        for (range, span) in spans {
            let name = |intent: &Intent| (range, intent.holder.batch, matches!(intent.aim, Aim::Committed(_)));
            found.extend(
                survive(reads::locks::within(&cx, &span).await)?.into_iter().flatten().map(|row| (name(&row.1), row)),
            );
        }
        earlier = found.keys().map(|name| (*name, earlier.get(name).copied().unwrap_or(now))).collect();
        for (name, (key, intent)) in found {
            let is_abandoned = inherited.contains(&name.0) || now - earlier[&name] >= 2 * TICK;
            if is_abandoned && under_way.with(|names| names.insert(name)) {
                let (task_cx, router, under_way) = (cx.clone(), router.clone(), under_way.clone());
                cx.spawn(async move {
                    let swept = sweep(&task_cx, &router, key, intent).await;
                    under_way.with(|names| names.remove(&name));
                    swept
                });
            }
        }
    }
}

async fn sweep(cx: &Cx, router: &Router, key: Key, Intent { holder, aim, .. }: Intent) -> Served<()> {
    if let Aim::Committed(spans) = aim {
        everywhere(cx, router, &holder, true, spans).await?;
        return erase_decision(cx, holder).await;
    }
    match reads::locks::ask_home(cx, router, &holder, true).await? {
        Ruling::Open => Ok(()),
        ruling => in_range(cx, holder.batch, ruling == Ruling::Committed, None, key).await.map(drop),
    }
}
