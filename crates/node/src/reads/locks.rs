//! Finds the intents of open batches, and waits for them.

use super::confirm;
use crate::{
    TICK,
    cx::Cx,
    replicas::intents::{self, Intent},
    routing::{Router, Who},
    task::{FIND_WITHIN, Fail, Served, survive},
};
use oncekv_types::{Error, Key, Limit, Moment, Span};
use oncekv_wire::{Holder, Op, Reply, Ruling};
use std::{collections::BTreeSet, time::Duration};

/// The batch that may be about to change the key.
pub(super) fn changer(cx: &Cx, key: &Key) -> Served<Option<Holder>> {
    cx.with(|replicas, env| {
        let replica = replicas.owner(key).ok_or_else(|| env.elsewhere(key))?;
        Ok(intents::get(env.store.view(), replica, key)?.filter(|it| it.aim.changes()).map(|it| it.holder))
    })
}

pub async fn ask_home(cx: &Cx, router: &Router, holder: &Holder, is_final: bool) -> Served<Ruling> {
    let op = Op::Ruling { holder: holder.clone(), is_final };
    match router.call(&holder.home, Who::Leader, cx.now() + FIND_WITHIN / 2, op).await? {
        (_, Reply::Ruling(ruling)) => Ok(ruling),
        _ => Err(Fail::Lost),
    }
}

/// For a confirmed read that has met this batch. Until the caller's next `await`, the key has an item that was current during the read.
///
/// Either the batch had not committed, or it has been resolved. If another has locked the key since, the item was current in between.
pub(super) async fn pass(cx: &Cx, router: &Router, key: &Key, holder: Holder) -> Served<()> {
    let (began, is_held) = (cx.now(), || changer(cx, key).map(|now| now.as_ref() == Some(&holder)));
    let is_open = survive(ask_home(cx, router, &holder, false).await)? == Some(Ruling::Open);
    loop {
        while !is_open && is_held()? {
            pause(cx, began).await.ok_or_else(|| cx.elsewhere(key))?;
        }
        // A decision may also be missing because the batch has been resolved, which this replica may have yet to hear.
        confirm(cx, &Span::only(key)).await?;
        if is_open || !is_held()? {
            return Ok(());
        }
    }
}

/// `None` once it has waited long enough.
pub async fn pause(cx: &Cx, began: Moment) -> Option<()> {
    let waited = cx.now() - began;
    cx.sleep_exactly((waited / 4).clamp(Duration::from_micros(500), TICK / 2)).await;
    (waited < FIND_WITHIN / 2).then_some(())
}

/// One intent of each batch that this node has in the span now, and each decision.
pub async fn within(cx: &Cx, span: &Span) -> Served<Vec<(Key, Intent)>> {
    let mut seen = BTreeSet::new();
    let is_first = move |it: &Intent| seen.insert((it.holder.batch, matches!(it.aim, intents::Aim::Committed(_))));
    within_all(cx, std::slice::from_ref(span), is_first).await
}

/// Those that are wanted. A range may have tens of thousands, and many batches that ask.
pub async fn within_all(
    cx: &Cx,
    spans: &[Span],
    mut is_wanted: impl FnMut(&Intent) -> bool + Send + 'static,
) -> Served<Vec<(Key, Intent)>> {
    let spans =
        cx.with(|replicas, _| Vec::from_iter(spans.iter().flat_map(|span| intents::spans_with_any(replicas, span))));
    if spans.is_empty() {
        return Ok(Vec::new());
    }
    let view = cx.env(|env| env.store.view().clone());
    let list = move |view: &oncekv_storage::View| {
        let rows = spans.iter().flat_map(|span| intents::within(view, span));
        rows.filter(|row| row.as_ref().map_or(true, |(_, intent)| is_wanted(intent))).collect::<Result<_, _>>()
    };
    cx.read_index(&view, list).await
}

/// Waits until the batches that now have rows in the span have none there.
pub async fn outlast(cx: &Cx, span: &Span) -> Served<()> {
    let open = || async { Served::Ok(BTreeSet::from_iter(within(cx, span).await?.iter().map(|it| it.1.holder.batch))) };
    let (began, mut left) = (cx.now(), open().await?);
    while !left.is_empty() {
        pause(cx, began).await.ok_or(Error::Overloaded(Limit::Contention))?;
        left = &left & &open().await?;
    }
    Ok(())
}

/// For a leader. Waits until no key of the span is locked, or about to be.
///
/// After a tick it has new batches barred. That costs each of them a second try.
pub async fn await_none(cx: &Cx, span: &Span, bar: impl Fn(&Span)) -> Served<()> {
    let began = cx.now();
    let is_locked = || {
        cx.with(|replicas, env| {
            let own = replicas.owner(&span.start).ok_or_else(|| env.elsewhere(&span.start))?;
            Served::Ok(intents::is_any_coming(own, span) || intents::is_any_locked(env.store.view(), own, span)?)
        })
    };
    while is_locked()? {
        if cx.now() - began > TICK {
            bar(span);
        }
        pause(cx, began).await.ok_or(Error::Overloaded(Limit::Contention))?;
    }
    Ok(())
}
