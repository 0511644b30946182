//! Follows moved values to their present names, and has the records of moves erased.
//!
//! Invariant: the record of a value that still exists goes only once no member of either name's range needs it. By the record, one
//! that is behind retains the value, and a forced recovery names what the survivors lack.

use super::{
    erasure::{ENTRY_BYTES, await_room, commit, led_spans},
    laggards::{self, Survey},
};
use crate::{
    cx::Cx,
    reads,
    replicas::{intents, moves, receipts, tombstones, trail::Trail},
    routing::{Router, Who},
    task::{FIND_WITHIN, Fail, Served, survive},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use oncekv_replication::Command;
use oncekv_storage::{Result, View};
use oncekv_types::{ClusterTime, Destination, Format, Key, Move, MoveName, Span, Stamp};
use oncekv_wire::{Op, Reply, RowKind};
use std::{sync::Arc, time::Duration};

pub(super) const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A walk is followed by a rest that is so many times as long.
pub(super) const REST_FACTOR: u32 = 4;
pub(super) const ASKED_AT_ONCE: usize = 32;
const WALKS_IN_A_LIFE: u32 = 8;
/// A node that restarts more often than it walks must still get to that.
const FIRST_WALK_WITHIN: Duration = Duration::from_secs(600);

/// Serves [`Op::Whereabouts`].
pub async fn whereabouts(cx: &Cx, to: Destination) -> Served<Reply> {
    reads::confirm(cx, &Span::only(&to.key)).await?;
    let (view, stamp) = cx.with(|replicas, env| {
        let (view, own) = (env.store.view(), replicas.serving(&to.key).ok_or_else(|| env.elsewhere(&to.key))?);
        let is_coming = intents::get(view, own, &to.key)?.is_some_and(|intent| intent.takes(to.version));
        let stamp = if is_coming {
            Some(Stamp(own.stamps().last.0 + 1))
        } else {
            view.item(&to.key)?.map(|it| it.item.stamp())
        };
        Served::Ok((view.clone(), stamp))
    })?;
    let next = cx.read_index(&view, move |view: &View| moves::next(view, &to)).await?;
    Ok(Reply::Whereabouts { stamp, next: next.map(|moved| moved.to) })
}

/// The stamp of the key's item, and its records. With `wants_all` unset, those may be left out if none is since the move began.
pub(super) async fn ask(
    cx: &Cx,
    router: &Router,
    to: Destination,
    wants_all: bool,
) -> Served<(Option<Stamp>, Vec<Move>)> {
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

/// Whether any key may still have the value that this has moved.
async fn may_exist(cx: &Cx, router: &Router, moved: Move) -> Served<bool> {
    let mut trail = Trail::from_move(moved);
    while let Some(moved) = trail.pop() {
        let (stamp, records) = ask(cx, router, moved.to.clone(), !trail.is_certain()).await?;
        if stamp.is_some() {
            return Ok(true);
        }
        trail.go_on(&moved, records);
    }
    Ok(false)
}

/// Records go once the tombstones of their time have, or when an index needs their room.
pub async fn expire_moves_forever(cx: Cx, router: Arc<Router>) -> Served<()> {
    let keep = cx.env(|env| env.settings.keep_changes);
    let (mut walk_at, mut rest) = (cx.now() + FIRST_WALK_WITHIN.min(keep / WALKS_IN_A_LIFE), LOOK_EVERY);
    loop {
        cx.sleep(rest).await;
        let began = cx.now();
        for span in led_spans(&cx, |own, env| own.stamps().has_moves() && env.has_full_index_in(own.range())) {
            survive(erase_where(&cx, &router, span, async |_| Ok(true), true).await)?;
        }
        rest = LOOK_EVERY.max((cx.now() - began) * REST_FACTOR);
        if cx.now() >= walk_at {
            walk_at = cx.now() + keep / WALKS_IN_A_LIFE;
            let life_ms = (keep + 2 * keep / WALKS_IN_A_LIFE).as_millis() as u64;
            let before = Stamp::at(ClusterTime(cx.env(|env| env.clock.time()).0.saturating_sub(life_ms)));
            for span in led_spans(&cx, |own, _| own.stamps().has_moves()) {
                let is_due = async |moved: Move| Ok(moved.stamp < before && !has_traces(&cx, moved).await?);
                survive(erase_where(&cx, &router, span, is_due, false).await)?;
            }
        }
    }
}

/// Whether the old name still has rows that the move has left. Its kept versions may last for years, and then leave a tombstone.
/// Its receipts may outlast a short `changes.keep`.
async fn has_traces(cx: &Cx, Move { from, stamp, .. }: Move) -> Served<bool> {
    let look = move |view: &View| {
        Result::Ok(match view.items(&from.with_history()).next().transpose()? {
            Some((_, newest)) => newest.item.stamp() <= stamp,
            None => {
                tombstones::get(view, &from)?.is_some_and(|tombstone| tombstone.stamp <= stamp)
                    || tombstones::get(view, &from.history_tombstone())?.is_some()
                    || receipts::of(view, &from).next().transpose()?.is_some()
            }
        })
    };
    cx.read_index(&cx.env(|env| env.store.view().clone()), look).await
}

/// Within a range that is led here.
async fn erase_where<F>(cx: &Cx, router: &Router, span: Span, is_due: impl Fn(Move) -> F, is_early: bool) -> Served<()>
where
    F: Future<Output = Served<bool>>,
{
    let mut from = MoveName { from: span.start, to: Key::default() };
    while from.from < span.end {
        let listed;
        (listed, from) = list(cx, from, span.end.clone(), |_| true).await?;
        let due = those_that(listed, &is_due).await?;
        erase(cx, &unneeded(cx, router, due).await?, is_early).await?;
    }
    Ok(())
}

/// It leaves out those for which it can't tell.
async fn those_that<F: Future<Output = Served<bool>>>(all: Vec<Move>, test: impl Fn(Move) -> F) -> Served<Vec<Move>> {
    let verdicts = Vec::from_iter(all.iter().cloned().map(test));
    let verdicts: Vec<_> = stream::iter(verdicts).buffered(ASKED_AT_ONCE).collect().await;
    let mut passed = Vec::new();
    for (moved, verdict) in all.into_iter().zip(verdicts) {
        passed.extend((survive(verdict)? == Some(true)).then_some(moved));
    }
    Ok(passed)
}

/// Those that no member needs, of records in one range that is led here. A member that is behind needs those of deleted values
/// gone, or no delete makes room there.
pub async fn unneeded(cx: &Cx, router: &Router, records: Vec<Move>) -> Served<Vec<Move>> {
    let Some(first) = records.first() else { return Ok(records) };
    let own = laggards::find(cx, &first.from).await?;
    let members = cx.with(|replicas, _| replicas.owner(&first.from).map(|it| it.range().clone())).ok_or(Fail::Lost)?;
    let can_ask = cx.env(|env| env.formats.active() >= Format::EIGHTH);
    let is_asked = |key: &Key| can_ask && !own.span.contains(key);
    let new_names = records.iter().map(|moved| &moved.to.key).filter(|key| own.nodes.is_empty() && is_asked(key));
    let others = Survey::of(cx, router, new_names.cloned().collect()).await?;
    let has_spread = |key: &Key| {
        // One that has the record has retained the value, and with it the move.
        let have_record = |others: &oncekv_wire::Laggards| others.nodes.iter().all(|&it| members.member(it).is_some());
        own.nodes.is_empty() && (!is_asked(key) || others.at(key).is_some_and(have_record))
    };
    those_that(records, async |moved: Move| Ok(has_spread(&moved.to.key) || !may_exist(cx, router, moved).await?)).await
}

/// They are all in one range, which is led here, and are [`unneeded`].
pub async fn erase(cx: &Cx, records: &[Move], is_early: bool) -> Served<()> {
    let Some(up_to) = records.iter().map(|moved| moved.stamp).max() else { return Ok(()) };
    await_room(cx, &records[0].from, records.len()).await?;
    // A purge may have erased some since they were listed, and the entry would bring their names back.
    let mut names = Vec::from_iter(records.iter().map(Move::name));
    let look_up = |view: &View, names: Vec<MoveName>| -> Result<Vec<_>> {
        names.iter().filter_map(|name| moves::get(view, name).transpose()).map(|row| Ok(row?.name())).collect()
    };
    // The first look brings them into the index's cache. No purge can come between the second and the proposal.
    names = cx.read_index(&cx.env(|env| env.store.view().clone()), move |view| look_up(view, names)).await?;
    names = cx.env(|env| look_up(env.store.view(), names))?;
    if names.is_empty() {
        return Ok(());
    }
    commit(cx, &records[0].from, Command::EraseMoves { names, up_to, is_early }).await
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
    cx.read_index(&view, step).await
}
