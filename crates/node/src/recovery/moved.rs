//! Finds the blobs that a replica has under keys from which batches have moved or copied them since.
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
use oncekv_types::{Descriptor, Item, Key, NodeId, Span, Unique, Version};
use oncekv_wire::{Op, RangeState, Reply};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

const KEYS_PER_STEP: usize = 4096;

/// A key that has each blob here intact.
type Holders = FxHashMap<Version, Key>;

/// A leader's snapshot, before a replica in this shape copies it.
pub(super) struct Source<'a> {
    pub leader: NodeId,
    pub id: Unique,
    pub state: &'a RangeState,
    pub lists_changes: bool,
}

pub(super) async fn find(cx: &Cx, repair: &ValueRepair, shape: Unique, source: Source<'_>) -> Served<Vec<Moved>> {
    let Source { leader, id, state: RangeState { range, stamps, .. }, lists_changes } = source;
    let (own_end, after) = cx.with(|replicas, _| {
        let own = replicas.in_shape(range.id, shape)?;
        // A merge brings in the stamps of another log.
        let knows_its_place = own.is_complete() && own.range().span.covers(&range.span);
        Served::Ok((own.range().span.end.clone(), knows_its_place.then_some(own.stamps().last)))
    })?;
    if stamps.last_move <= after.unwrap_or_default() {
        return Ok(Vec::new());
    }
    if after.is_none() && range.is_learner(cx.env(|env| env.id)) && has_lacking_blob(cx, repair, leader, range).await? {
        return Err(Fail::Lost);
    }
    // A split may since have parted the two keys.
    let mut rest = Span { end: own_end.max(range.span.end.clone()), ..range.span.clone() };
    let (mut changed, mut holders) = (Vec::new(), Holders::default());
    while lists_changes && rest.start < range.span.end {
        let reply =
            repair.ask(leader, Op::ListItems { source: id, from: rest.start, end: None, after: None }, 0).await?;
        let Reply::Changes { changes, next } = reply else { return Err(Fail::Lost) };
        cx.warm(changes.iter().map(|(key, _)| key)).await?;
        for (key, item) in changes {
            let own = cx.env(|env| env.store.view().item(&key))?;
            holders.extend(own.iter().flat_map(|own| own.intact_blobs()).map(|blob| (blob.version, key.clone())));
            changed.extend(item.map(|item| (key, item)));
        }
        rest.start = next.unwrap_or_else(|| range.span.end.clone());
    }
    add_holders(cx, rest.clone(), &mut holders).await?;
    let mut moved = BTreeMap::new();
    add_moved(changed, &holders, &mut moved);
    while !holders.is_empty() && !rest.is_empty() {
        let (op, end) = match rest.start < range.span.end {
            true => (
                Op::ListItems { source: id, from: rest.start, end: Some(range.span.end.clone()), after },
                &range.span.end,
            ),
            false => (Op::ListRemains(rest.clone()), &rest.end),
        };
        let Reply::Items { mut items, next, unreadable, .. } = repair.ask(leader, op, 0).await? else {
            return Err(Fail::Lost);
        };
        items.extend(unreadable.into_iter().flatten().map(|(key, item, _)| (key, item)));
        add_moved(items, &holders, &mut moved);
        rest.start = next.unwrap_or_else(|| end.clone());
    }
    Ok(moved.into_values().collect())
}

/// A former member may rejoin only the range of a value's old key. Its copy waits while the leader lacks that value under
/// the new one. To ask also has the leader borrow from here.
async fn has_lacking_blob(cx: &Cx, repair: &ValueRepair, leader: NodeId, range: &Descriptor) -> Served<bool> {
    let span = Span { start: range.span.start.clone(), end: range.span.start.clone() };
    match cx.ask(leader, Op::ConfirmValues { span, generation: range.generation }).await? {
        Reply::Lacking(names) => Ok(repair.old_keys.has_any(cx, &range.span, names).await?),
        _ => Ok(false),
    }
}

fn add_moved(items: Vec<(Key, Item)>, holders: &Holders, moved: &mut BTreeMap<Key, Moved>) {
    for (key, item) in items {
        let held = item.blobs().filter_map(|blob| Some((holders.get(&blob.version)?.clone(), blob.version)));
        let (own, blobs) = (key.client_key(), Vec::from_iter(held.filter(|(holder, _)| *holder != key)));
        // The copy itself passes blobs between a key's versions, unless that key is to be replaced before it begins.
        if blobs.iter().any(|(holder, _)| holder.client_key() != own || moved.contains_key(&own)) {
            moved.insert(key.clone(), Moved { key, item, blobs });
        }
    }
}

async fn add_holders(cx: &Cx, mut span: Span, holders: &mut Holders) -> Served<()> {
    while !span.is_empty() {
        let (view, rest) = (cx.env(|env| env.store.view().clone()), span.clone());
        let step = move |view: &View| {
            page(view.items(&rest).map(|row| row.map(|(key, it)| (key, it.intact_blobs()))), KEYS_PER_STEP)
        };
        let (rows, next) = cx.read_index(&view, step).await?;
        holders.extend(
            rows.into_iter().flat_map(|(key, blobs)| blobs.into_iter().map(move |blob| (blob.version, key.clone()))),
        );
        span.start = next.unwrap_or(span.end.clone());
    }
    Ok(())
}
