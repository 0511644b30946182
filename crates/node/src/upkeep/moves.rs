//! Follows moved values to their present names. So a node releases those that it has [retained], and a leader has the
//! records of moves erased.

use super::erasure::{ENTRY_BYTES, await_room, commit, led_spans};
use crate::{
    cx::Cx,
    reads,
    records::page,
    replicas::{intents, moves, retained, tombstones, trail::Trail},
    routing::{Router, Who},
    task::{FIND_WITHIN, Fail, Served, survive},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use oncekv_replication::Command;
use oncekv_storage::{Result, View};
use oncekv_types::{ClusterTime, Destination, Item, Key, Move, MoveName, Span, Stamp};
use oncekv_wire::{Op, Reply, RowKind};
use std::{sync::Arc, time::Duration};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A walk is followed by a rest that is so many times as long.
const REST_FACTOR: u32 = 4;
const ASKED_AT_ONCE: usize = 32;
const WALKS_IN_A_LIFE: u32 = 8;
/// A node that restarts more often than it walks must still get to that.
const FIRST_WALK_WITHIN: Duration = Duration::from_secs(600);

/// Serves [`Op::Whereabouts`].
pub async fn whereabouts(cx: &Cx, to: Destination) -> Served<Reply> {
    reads::confirm(cx, &Span::only(&to.key)).await?;
    let (view, stamp) = cx.with(|replicas, env| {
        let (view, own) = (env.store.view(), replicas.serving(&to.key).ok_or_else(|| env.elsewhere(&to.key))?);
        let is_coming = intents::get(view, own, &to.key)?.is_some_and(|intent| intent.takes(to.version));
        let stamp = if is_coming { Some(to.began) } else { view.item(&to.key)?.map(|it| it.item.stamp()) };
        Served::Ok((view.clone(), stamp))
    })?;
    let next = cx.read_index(&view, move |view: &View| moves::next(view, &to)).await?;
    Ok(Reply::Whereabouts { stamp, next: next.map(|moved| moved.to) })
}

/// The stamp of the key's item, and its records. With `wants_all` unset, those may be left out if none is since the move began.
async fn ask(cx: &Cx, router: &Router, to: Destination, wants_all: bool) -> Served<(Option<Stamp>, Vec<Move>)> {
    let (key, mut records) = (to.key.clone(), Vec::new());
    let (node, reply) = router.call(&key, Who::Reader, cx.now() + FIND_WITHIN, Op::Whereabouts(to)).await?;
    let Reply::Whereabouts { stamp, next } = reply else { return Err(Fail::Lost) };
    let mut from = (wants_all || next.is_some()).then(Bytes::new);
    while let Some(start) = from {
        let op = Op::ListRemainingRows { span: Span::only(&key), from: start, kind: RowKind::Move.named() };
        let Reply::Rows { rows, next } = cx.ask(node, op).await? else { return Err(Fail::Lost) };
        for (_, row) in rows {
            records.push(row.read().map_err(|_| Fail::Lost)?);
        }
        from = next;
    }
    Ok((stamp, records))
}

/// The keys that may have the value now, each with the least stamp that it has there. There are none once it has been deleted.
async fn follow(cx: &Cx, router: &Router, mut trail: Trail) -> Served<Vec<(Key, Stamp)>> {
    let mut found = Vec::new();
    while let Some(moved) = trail.pop() {
        let (stamp, records) = ask(cx, router, moved.to.clone(), !trail.is_certain()).await?;
        trail.go_on(&moved, records);
        found.extend(stamp.map(|stamp| (moved.to.key, stamp.min(moved.to.began))));
    }
    Ok(found)
}

pub async fn release_retained_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let has_any = cx.env(|env| env.store.view().keys(&Span::retained()).next().transpose())?.is_some();
    cx.with(|replicas, _| replicas.may_retain |= has_any);
    let mut rest = LOOK_EVERY;
    loop {
        cx.sleep(rest).await;
        let began = cx.now();
        if cx.with(|replicas, _| std::mem::take(&mut replicas.may_retain)) {
            let is_needless = async |(item, moved)| is_needless(&cx, &router, item, moved).await;
            if survive(release(&cx, is_needless).await)? != Some(true) {
                cx.with(|replicas, _| replicas.may_retain = true);
            }
        }
        rest = LOOK_EVERY.max((cx.now() - began) * REST_FACTOR);
    }
}

async fn is_needless(cx: &Cx, router: &Router, item: Item, moved: Move) -> Served<bool> {
    if !cx.with(|replicas, env| retained::is_needed(replicas, env, &item, &moved))? {
        return Ok(true);
    }
    let old_name = Destination { key: moved.from.clone(), ..moved.to.clone() };
    let mut records = match item.version == moved.version {
        true => Vec::new(),
        false => ask(cx, router, old_name.clone(), true).await?.1,
    };
    records.push(moved);
    for (key, stamp) in follow(cx, router, Trail::from_item(&item, records)).await? {
        let lacks = cx.with(|replicas, env| {
            Result::Ok(retained::is_member(replicas, env, &key) && !retained::has_value_since(env, &key, stamp)?)
        });
        if lacks? {
            return Ok(false);
        }
    }
    // Unless the old name's range answers, a forced recovery may have lost the new name, and be about to give back the old one.
    ask(cx, router, old_name, false).await.map(|_| true)
}

/// Returns whether none is left of those that were retained as it began.
pub async fn release<F>(cx: &Cx, is_needless: impl Fn((Item, Move)) -> F) -> Served<bool>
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
        cx.with(|replicas, env| keys.iter().try_for_each(|key| retained::release(replicas, env, key)))?;
    }
    Ok(are_all_gone)
}

/// Records go once the tombstones of their time have, or when an index needs their room.
pub async fn expire_moves_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let keep = cx.env(|env| env.settings.keep_changes);
    let (mut walk_at, mut rest) = (cx.now() + FIRST_WALK_WITHIN.min(keep / WALKS_IN_A_LIFE), LOOK_EVERY);
    loop {
        cx.sleep(rest).await;
        let began = cx.now();
        for span in led_spans(&cx, |own, env| own.stamps().has_moves() && env.short_index_in(own.range()).is_some()) {
            survive(make_room(&cx, &router, span).await)?;
        }
        rest = LOOK_EVERY.max((cx.now() - began) * REST_FACTOR);
        if cx.now() >= walk_at {
            walk_at = cx.now() + keep / WALKS_IN_A_LIFE;
            let life_ms = (keep + 2 * keep / WALKS_IN_A_LIFE).as_millis() as u64;
            let before = Stamp::at(ClusterTime(cx.env(|env| env.clock.time()).0.saturating_sub(life_ms)));
            for span in led_spans(&cx, |own, _| own.stamps().has_moves()) {
                let is_due = async |moved: Move| Ok(moved.stamp < before && !has_traces(&cx, moved).await?);
                survive(erase_where(&cx, span, is_due, false).await)?;
            }
        }
    }
}

/// Whether the old name still has rows that the move has left. Its kept versions may last for years, and then leave a tombstone.
async fn has_traces(cx: &Cx, Move { from, stamp, .. }: Move) -> Served<bool> {
    let look = move |view: &View| {
        Result::Ok(match view.items(&from.with_history()).next().transpose()? {
            Some((_, newest)) => newest.item.stamp() <= stamp,
            None => {
                tombstones::get(view, &from)?.is_some_and(|tombstone| tombstone.stamp <= stamp)
                    || tombstones::get(view, &from.history_tombstone())?.is_some()
            }
        })
    };
    Ok(cx.read_index(&cx.env(|env| env.store.view().clone()), look).await?)
}

/// A member that is behind needs the records of the values that still exist. It needs the others gone, or no delete makes room there.
async fn make_room(cx: &Cx, router: &Router, span: Span) -> Served<()> {
    let own = |replicas: &crate::replicas::Replicas| {
        replicas
            .owner(&span.start)
            .map(|own| (own.group().applied().index, own.group().least_matched(), own.stamps().last))
    };
    let (applied, _, last) = cx.with(|replicas, _| own(replicas)).ok_or(Fail::Lost)?;
    cx.tick().await;
    let has_all_members = cx.with(|replicas, _| own(replicas)).is_some_and(|(_, least, _)| least >= Some(applied));
    let is_due = |moved: Move| async move {
        Ok(if has_all_members {
            moved.stamp <= last
        } else {
            follow(cx, router, Trail::from_move(moved)).await?.is_empty()
        })
    };
    erase_where(cx, span.clone(), is_due, true).await
}

/// Within a range that is led here.
async fn erase_where<F>(cx: &Cx, span: Span, is_due: impl Fn(Move) -> F, is_early: bool) -> Served<()>
where
    F: Future<Output = Served<bool>>,
{
    let mut from = MoveName { from: span.start, to: Key::default() };
    while from.from < span.end {
        let listed;
        (listed, from) = list(cx, from, span.end.clone(), |_| true).await?;
        let verdicts = Vec::from_iter(listed.iter().cloned().map(&is_due));
        let verdicts: Vec<_> = stream::iter(verdicts).buffered(ASKED_AT_ONCE).collect().await;
        let mut due = Vec::new();
        for (moved, verdict) in listed.into_iter().zip(verdicts) {
            due.extend((survive(verdict)? == Some(true)).then_some(moved));
        }
        erase_listed(cx, &due, is_early).await?;
    }
    Ok(())
}

/// They are all in one range, which is led here.
pub async fn erase_listed(cx: &Cx, due: &[Move], is_early: bool) -> Served<()> {
    let Some(up_to) = due.iter().map(|moved| moved.stamp).max() else { return Ok(()) };
    erase(cx, due.iter().map(Move::name).collect(), up_to, is_early).await
}

/// The same.
pub async fn erase(cx: &Cx, names: Vec<MoveName>, up_to: Stamp, is_early: bool) -> Served<()> {
    let start = names[0].from.clone();
    await_room(cx, &start, names.len()).await?;
    commit(cx, &start, Command::EraseMoves { names, up_to, is_early }).await
}

/// As many of the wanted ones here as an entry can name, and where to go on. The last page ends with the old name `end`.
pub async fn list(
    cx: &Cx,
    first: MoveName,
    end: Key,
    is_wanted: impl Fn(&Move) -> bool + Send + 'static,
) -> Served<(Vec<Move>, MoveName)> {
    let (view, step_keys, most_bytes) =
        cx.env(|env| (env.store.view().clone(), env.settings.step_keys, env.least_step_bytes() as usize / 2));
    let step = move |view: &View| {
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        for (number, moved) in moves::following(view, &first, &end).enumerate() {
            let moved = moved?;
            if wanted.len() >= step_keys || bytes >= most_bytes.min(ENTRY_BYTES) || number >= 16 * step_keys {
                return Ok((wanted, moved.name()));
            }
            if is_wanted(&moved) {
                bytes += minicbor::len(&moved);
                wanted.push(moved);
            }
        }
        Result::Ok((wanted, MoveName { from: end, to: Key::default() }))
    };
    Ok(cx.unless_stalled(cx.read_index(&view, step)).await??)
}
