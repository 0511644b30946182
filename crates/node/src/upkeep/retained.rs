//! Releases each [retained] value once this node has no need of it.

use super::{
    leftovers,
    moves::{ASKED_AT_ONCE, ask},
};
use crate::{
    cx::Cx,
    records::page,
    replicas::{retained, trail::Trail},
    routing::{Router, Who, response},
    task::{FIND_WITHIN, Fail, Served, survive},
};
use futures_util::{StreamExt, stream};
use oncekv_service::{Request, Response};
use oncekv_storage::{Result, View};
use oncekv_types::{Destination, Format, Item, Key, Move, Span};
use oncekv_wire::Op;
use std::sync::Arc;

pub enum Verdict {
    /// This node lacks a key that may have the value now.
    Needed,
    Needless,
    /// With the move that has been lost, and whether that is known to be of this very value.
    Stray(Move, bool),
}

pub async fn release_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let has_any = cx.env(|env| env.store.view().keys(&Span::retained()).next().transpose())?.is_some();
    let is_needless =
        async |(item, moved): (Item, Move)| Ok(matches!(judge(&cx, &router, item, moved).await?, Verdict::Needless));
    leftovers::clear_forever(&cx, has_any, |replicas| &mut replicas.may_retain, || release(&cx, &is_needless)).await
}

/// For a node whose replicas have all caught up, so that only strays are needed. Returns whether there are none.
pub async fn release_all_but_strays(cx: &Cx, router: &Router) -> Served<bool> {
    let is_needless = async |(item, moved): (Item, Move)| {
        Ok(!cx.env(|env| retained::is_recovered_since(env, &Span::all(), moved.to.began))
            || !matches!(judge(cx, router, item, moved).await?, Verdict::Stray(..)))
    };
    release(cx, is_needless).await
}

/// Follows the value by the word of each range that it has been in. It fails unless they all answer.
///
/// A range that has been recovered since a move must show that very version, or the record of its next move. Whatever else it
/// has may be from before the move.
pub async fn judge(cx: &Cx, router: &Router, item: Item, first: Move) -> Served<Verdict> {
    if !cx.with(|replicas, env| retained::is_unreplaced(replicas, env, &item, &first, |_| false))? {
        return Ok(Verdict::Needless);
    }
    let is_recovered = |key: &Key| cx.env(|env| retained::is_recovered_since(env, &Span::only(key), first.to.began));
    let old_name = Destination { key: first.from.clone(), ..first.to.clone() };
    let (old_stamp, mut records) = ask(cx, router, old_name, item.version != first.version).await?;
    // Another survivor's copy, which has missed the whole move, has been kept.
    if old_stamp == Some(item.stamp()) {
        return Ok(Verdict::Needless);
    }
    records.push(first.clone());
    let (mut trail, mut verdict) = (Trail::from_item(&item, records), Verdict::Needless);
    // The record of its own move may be lost.
    if !trail.is_certain() && is_recovered(&first.from) {
        return Ok(Verdict::Stray(first, false));
    }
    while let Some(moved) = trail.pop() {
        let (Destination { key, version, .. }, is_certain) = (&moved.to, trail.is_certain());
        let (stamp, records) = ask(cx, router, moved.to.clone(), !is_certain).await?;
        if is_recovered(key)
            && records.iter().all(|next| next.version != *version)
            && head(cx, router, key).await?.is_none_or(|there| there.version != *version)
        {
            return Ok(Verdict::Stray(moved, is_certain));
        }
        trail.go_on(&moved, records);
        let held = cx.env(|env| retained::held_item(env, key))?.map(|own| own.stamp());
        if held < stamp && cx.with(|replicas, env| retained::is_member(replicas, env, key)) {
            verdict = Verdict::Needed;
        }
    }
    Ok(verdict)
}

/// The key's item, as a client would find it.
pub async fn head(cx: &Cx, router: &Router, key: &Key) -> Served<Option<Item>> {
    let get = Op::Client(Request::Get { key: key.clone(), value: false });
    match response(router.call(key, Who::Reader, cx.now() + FIND_WITHIN, get).await?.1)? {
        Response::Found { item, .. } => Ok(Some(item)),
        Response::Absent => Ok(None),
        _ => Err(Fail::Lost),
    }
}

/// Returns whether none is left of those that were retained as it began.
async fn release<F>(cx: &Cx, is_needless: impl Fn((Item, Move)) -> F) -> Served<bool>
where
    F: Future<Output = Served<bool>>,
{
    let (mut from, mut are_all_gone) = (Some(Key::default()), true);
    while let Some(start) = from {
        let (view, limit) = cx.env(|env| (env.store.view().clone(), env.settings.step_keys));
        let listed;
        (listed, from) = cx.read_index(&view, move |view: &View| page(retained::list(view, &start), limit)).await?;
        drop(view);
        cx.warm(Vec::from_iter(listed.iter().filter_map(|(_, moved)| Some(&moved.as_ref()?.1.to.key)))).await?;
        let judge = |(key, moved): (Key, Option<(Item, Move)>)| {
            let verdict = moved.map(&is_needless);
            async move {
                let Some(verdict) = verdict else { return Ok(Some(key)) };
                Result::Ok(survive(verdict.await)?.unwrap_or(false).then_some(key))
            }
        };
        let verdicts = Vec::from_iter(listed.into_iter().map(judge));
        let verdicts: Vec<_> = stream::iter(verdicts).buffered(ASKED_AT_ONCE).collect().await;
        let verdicts = verdicts.into_iter().collect::<Result<Vec<_>>>()?;
        are_all_gone &= verdicts.iter().all(Option::is_some);
        let keys = Vec::from_iter(verdicts.into_iter().flatten());
        while !keys.is_empty() && !cx.env(|env| env.store.allows_step(keys.len())) {
            cx.tick().await;
        }
        cx.with(|replicas, env| {
            // A restart would bring them back, and the records of format 7 don't tell them from strays.
            if !keys.is_empty() && env.formats.active() < Format::EIGHTH {
                env.store.request_checkpoint();
            }
            keys.iter().try_for_each(|key| retained::release(replicas, env, key))
        })?;
    }
    Ok(are_all_gone)
}
