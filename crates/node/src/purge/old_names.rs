//! The names that values had before they were moved into a purge's prefix. They lie anywhere, and only the records of moves lead to them.
//! Where one of those may be missing, the purge erases every name that a delete or a move has left until then.

use super::names;
use crate::{
    cx::Cx,
    reads,
    replicas::{self, tombstones},
    routing::Router,
    task::Served,
    upkeep::{erase_listed_tombstones, erase_tombstones_where, moves},
};
use oncekv_service::Response;
use oncekv_storage::{Result, View};
use oncekv_types::{Error, FolderDigest, Key, Move, MoveName, MoveTargets, Span, Stamp, Step, Tombstone};
use std::time::Duration;

const SPREAD_WITHIN: Duration = Duration::from_secs(3);
/// Far more than a receipt lives.
const RECEIPTS_END_WITHIN: Duration = Duration::from_secs(3600);

/// Of one range, which is led here. It fails if a member that is behind still needs any. The purge would fail for that node anyway.
async fn erase_records(cx: &Cx, router: &Router, records: Vec<Move>) -> Served<()> {
    let deadline = cx.now() + SPREAD_WITHIN;
    while moves::unneeded(cx, router, records.clone()).await?.len() < records.len() {
        if cx.now() >= deadline {
            return Err(Error::Unavailable.into());
        }
        cx.tick().await;
    }
    moves::erase(cx, &records, false).await
}

/// Serves [`oncekv_service::Request::ListMoves`].
pub async fn list_moves(cx: &Cx, first: MoveName, end: Key, targets: MoveTargets) -> Served<Response> {
    let part = reads::confirm(cx, &Span { start: first.from.clone(), end }).await?;
    let (stamps, now, keep) = cx.with(|replicas, env| {
        let own = replicas.serving(&part.start).ok_or_else(|| env.elsewhere(&part.start))?;
        Served::Ok((own.stamps(), env.clock.time(), env.settings.keep_changes))
    })?;
    let has_taken_values = stamps.may_have_taken_values() && targets.spans.iter().any(|span| span.overlaps(&part));
    // Without a rule of history, what such a move has left is long gone by then.
    let is_recent = |last: Stamp| now.0 < last.reached_at().0 + (2 * keep).max(RECEIPTS_END_WITHIN).as_millis() as u64;
    let last = stamps.last_unrecorded_move();
    let unrecorded_up_to = (last > Stamp(0) && (stamps.has_kept || is_recent(last))).then_some(last);
    let (found, next) = moves::list(cx, first, part.end, move |moved| targets.contains(&moved.to.key)).await?;
    let (names, has_installed_values) =
        (found.iter().map(Move::name).collect(), has_taken_values && stamps.has_staged());
    Ok(Response::Moves { names, next, has_taken_values, unrecorded_up_to, has_installed_values })
}

/// Serves [`oncekv_service::Request::EraseMoves`]. The records go last, so that a purge which is run again finds what is left.
pub async fn erase_moves(cx: &Cx, router: &Router, mut moved: Vec<MoveName>) -> Served<Step> {
    let Some(start) = moved.first().map(|first| first.from.clone()) else {
        return Ok(Step { keys: 0, next: Key::END });
    };
    let part = reads::confirm(cx, &Span::all().from(&start)).await?;
    let (view, step_keys, mut room_bytes) = cx.with(|replicas, env| {
        replicas.serving(&start).ok_or_else(|| env.elsewhere(&start))?;
        Served::Ok((env.store.view().clone(), env.settings.step_keys, env.least_step_bytes() / 2))
    })?;
    // Erasing a tombstone ends the points of its folder, so one step keeps to one. A key in none is taken by itself.
    let folder_of = |key: &Key| match FolderDigest::around(&Span::only(key)) {
        all if all == FolderDigest::default() => FolderDigest::of_key(key),
        folder => folder,
    };
    let mut previous = start.clone();
    let belongs = |name: &&MoveName| {
        let is_in_order = std::mem::replace(&mut previous, name.from.clone()) <= name.from;
        let has_room = room_bytes > 0;
        room_bytes = room_bytes.saturating_sub(minicbor::len(name) as u64);
        has_room && is_in_order && part.contains(&name.from) && folder_of(&name.from) == folder_of(&start)
    };
    moved.truncate(moved.iter().take(step_keys).take_while(belongs).count());
    let mut keys = Vec::from_iter(moved.iter().map(|name| name.from.clone()));
    keys.dedup();
    let mut rest = Span { start: start.clone(), end: keys.last().ok_or_else(|| cx.elsewhere(&start))?.successor() };
    let folder = if keys.len() == 1 { FolderDigest::of_key(&start) } else { folder_of(&start) };
    let count = moved.len() as u64;
    let look_up = move |view: &View| {
        let records = moved.iter().filter_map(|name| replicas::moves::get(view, name).transpose());
        let records = records.collect::<Result<Vec<_>>>()?;
        let names = keys.into_iter().flat_map(|key| [key.history_tombstone(), key]).filter(|key| part.contains(key));
        let stamped = |key: Key| Ok(tombstones::get(view, &key)?.map(|tombstone| (key, tombstone.stamp)));
        Result::Ok((names.map(stamped).filter_map(Result::transpose).collect::<Result<Vec<_>>>()?, records))
    };
    let (due, records) = cx.read_index(&view, look_up).await?;
    drop(view);
    erase_listed_tombstones(cx, &start, due, folder).await?;
    while !rest.is_empty() {
        rest.start = names::drop_names(cx, rest.clone()).await?;
    }
    erase_records(cx, router, records).await.map(|()| Step { keys: count, next: rest.end })
}

/// Erases the names that deletes and moves have left up to then: any may be an old name. So may that of a move with a record, since
/// the next move of its value may have none. For a span in a range that is led here. Returns where the next step begins.
pub async fn erase_all_up_to(cx: &Cx, router: &Router, span: Span, up_to: Stamp) -> Served<Key> {
    let first = MoveName { from: span.start.clone(), to: Key::default() };
    let (mut found, next) = moves::list(cx, first, span.end.clone(), move |moved| moved.to.began <= up_to).await?;
    let last = found.iter().map(|moved| moved.stamp).fold(up_to, Stamp::max);
    let mut end = if next.from < span.end { span.end.min(next.from.history().end) } else { span.end };
    let rest = |end| Span { start: span.start.clone(), end };
    // The last of a name's kept versions may go long after its move.
    let is_due = move |view: &View, key: &Key, tombstone: &Tombstone| {
        let is_gone = || Result::Ok(view.keys(&key.client_key().with_history()).next().transpose()?.is_none());
        Ok(tombstone.stamp <= last || (key.is_history_tombstone() && is_gone()?))
    };
    end = erase_tombstones_where(cx, rest(end), is_due).await?;
    if end > span.start {
        end = names::drop_names(cx, rest(end)).await?;
    }
    found.retain(|moved| moved.from < end);
    erase_records(cx, router, found).await.map(|()| end.min(next.from))
}

/// For a span that the purge covers, in a range that is led here. Returns where the next step begins.
pub async fn erase_moves_from(cx: &Cx, router: &Router, span: Span) -> Served<Key> {
    if cx.with(|replicas, _| replicas.owner(&span.start).is_some_and(|own| !own.stamps().has_moves())) {
        return Ok(span.end);
    }
    let (found, next) = moves::list(cx, MoveName { from: span.start, to: Key::default() }, span.end, |_| true).await?;
    erase_records(cx, router, found).await.map(|()| next.from)
}
