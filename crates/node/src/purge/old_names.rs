//! The names that values had before they were moved into a purge's prefix. They lie anywhere, and only the records of moves lead to them.

use super::names;
use crate::{
    cx::Cx,
    reads,
    replicas::tombstones,
    task::Served,
    upkeep::{erase_listed_tombstones, erase_tombstones, moves},
};
use oncekv_service::Response;
use oncekv_storage::{Result, View};
use oncekv_types::{FolderDigest, Key, Move, MoveName, MoveTargets, Span, Stamp, Step};

/// Serves [`oncekv_service::Request::ListMoves`].
pub async fn list_moves(cx: &Cx, first: MoveName, end: Key, targets: MoveTargets) -> Served<Response> {
    let part = reads::confirm(cx, &Span { start: first.from.clone(), end }).await?;
    let (found, next) = moves::list(cx, first, part.end, move |moved| targets.contains(&moved.to.key)).await?;
    Ok(Response::Moves { names: found.iter().map(Move::name).collect(), next })
}

/// Serves [`oncekv_service::Request::EraseMoves`]. The records go last, so that a purge which is run again finds what is left.
pub async fn erase_moves(cx: &Cx, mut moved: Vec<MoveName>) -> Served<Step> {
    let Some(start) = moved.first().map(|first| first.from.clone()) else {
        return Ok(Step { keys: 0, next: Key::END });
    };
    let part = reads::confirm(cx, &Span::all().from(&start)).await?;
    let (view, last, step_keys, mut room_bytes) = cx.with(|replicas, env| {
        let own = replicas.serving(&start).ok_or_else(|| env.elsewhere(&start))?;
        Served::Ok((env.store.view().clone(), own.stamps().last, env.settings.step_keys, env.least_step_bytes() / 2))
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
    let look_up = move |view: &View| {
        let names = keys.into_iter().flat_map(|key| [key.history_tombstone(), key]).filter(|key| part.contains(key));
        let stamped = |key: Key| Ok(tombstones::get(view, &key)?.map(|tombstone| (key, tombstone.stamp)));
        names.map(stamped).filter_map(Result::transpose).collect::<Result<Vec<_>>>()
    };
    let due = cx.unless_stalled(cx.read_index(&view, look_up)).await??;
    drop(view);
    erase_listed_tombstones(cx, &start, due, folder).await?;
    while !rest.is_empty() {
        rest.start = names::drop_names(cx, rest.clone()).await?;
    }
    let keys = moved.len() as u64;
    moves::erase(cx, moved, last).await.map(|()| Step { keys, next: rest.end })
}

/// A copy gets a move as a delete and a put, so each delete that it has installed may be of an old name. For a span in a range
/// that is led here. Returns where the next step begins, unless the range has had none.
pub async fn erase_copied_deletes(cx: &Cx, span: Span) -> Served<Option<Key>> {
    let last = cx.with(|replicas, _| replicas.owner(&span.start).map(|own| own.stamps().last_copied_delete()));
    let Some(last) = last.filter(|&last| last > Stamp(0)) else { return Ok(None) };
    erase_tombstones(cx, span, move |tombstone| tombstone.stamp <= last).await.map(Some)
}

/// For a span that the purge covers, in a range that is led here. Returns where the next step begins.
pub async fn erase_moves_from(cx: &Cx, span: Span) -> Served<Key> {
    if cx.with(|replicas, _| replicas.owner(&span.start).is_some_and(|own| !own.stamps().has_moves())) {
        return Ok(span.end);
    }
    let (found, next) = moves::list(cx, MoveName { from: span.start, to: Key::default() }, span.end, |_| true).await?;
    moves::erase_listed(cx, &found).await.map(|()| next.from)
}
