//! Finds the blobs that a replica has under keys from which batches have moved them since.
//!
//! A copy would drop such a blob with its old key, and fetch it for the new. But it may be one of only two, and the leader
//! may lack it, or lose its disk meanwhile. So the copy begins by handing it on. A blob keeps its name when it moves.

use super::ValueRepair;
use crate::{
    cx::Cx,
    records::page,
    replicas::copies::Moved,
    task::{Fail, Served},
};
use oncekv_storage::View;
use oncekv_types::{Item, Key, NodeId, Span, Unique, Version};
use oncekv_wire::{Op, RangeState, Reply};
use rustc_hash::FxHashMap;

const KEYS_PER_STEP: usize = 4096;

/// A leader's snapshot, before a replica in this shape copies it.
pub(super) struct Source<'a> {
    pub leader: NodeId,
    pub id: Unique,
    pub state: &'a RangeState,
    pub lists_changes: bool,
}

pub(super) async fn find(cx: &Cx, repair: &ValueRepair, shape: Unique, source: Source<'_>) -> Served<Vec<Moved>> {
    let Source { leader, id, state: RangeState { range, stamps, .. }, lists_changes } = source;
    let (own_end, has_missed_none) = cx.with(|replicas, _| {
        let own = replicas.in_shape(range.id, shape)?;
        let is_current = own.is_complete() && own.range().span == range.span && own.stamps().last >= stamps.last_move;
        Served::Ok((own.range().span.end.clone(), is_current || stamps.last_move == Default::default()))
    })?;
    // A split may since have parted the two keys.
    let span = Span { end: own_end.max(range.span.end.clone()), ..range.span.clone() };
    let holders = if has_missed_none { FxHashMap::default() } else { holders(cx, span.clone()).await? };
    let (mut moved, mut from) = (Vec::new(), span.start.clone());
    while !holders.is_empty() && from < span.end {
        let (op, end) = match from < range.span.end {
            true => (
                Op::ListItems { source: id, from, end: (!lists_changes).then(|| range.span.end.clone()) },
                &range.span.end,
            ),
            false => (Op::ListRemains(span.from(&from)), &span.end),
        };
        let (items, next) = items_of(repair.ask(leader, op, 0).await?)?;
        for (key, item) in items {
            let held = item.blobs().filter_map(|blob| Some((holders.get(&blob.version)?.clone(), blob.version)));
            let blobs = Vec::from_iter(held.filter(|(holder, _)| *holder != key));
            moved.extend((!blobs.is_empty()).then_some(Moved { key, item, blobs }));
        }
        from = next.unwrap_or_else(|| end.clone());
    }
    Ok(moved)
}

/// The key that has each blob here.
async fn holders(cx: &Cx, mut span: Span) -> Served<FxHashMap<Version, Key>> {
    let mut holders = FxHashMap::default();
    while !span.is_empty() {
        let (view, rest) = (cx.env(|env| env.store.view().clone()), span.clone());
        let step = move |view: &View| {
            page(view.items(&rest).map(|row| row.map(|(key, it)| (key, it.item.blobs()))), KEYS_PER_STEP)
        };
        let (rows, next) = cx.read_index(&view, step).await?;
        holders.extend(rows.into_iter().flat_map(|(key, blobs)| blobs.map(move |blob| (blob.version, key.clone()))));
        span.start = next.unwrap_or(span.end.clone());
    }
    Ok(holders)
}

/// Also gives where the next page begins.
fn items_of(reply: Reply) -> Served<crate::records::Page<Key, Item>> {
    match reply {
        Reply::Changes { changes, next } => {
            Ok((changes.into_iter().filter_map(|(key, it)| Some((key, it?))).collect(), next))
        }
        Reply::Items { mut items, next, unreadable, .. } => {
            items.extend(unreadable.into_iter().flatten().map(|(key, item, _)| (key, item)));
            Ok((items, next))
        }
        _ => Err(Fail::Lost),
    }
}
