//! Goes by the records of moves, where no blob shows that two keys had one value: it was saved anew, or is in another range now.

use super::{
    ValueRepair,
    catch_up::{await_room, in_steps, size_bytes},
    moved::Source,
};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replicas, retained, rows},
    task::{Fail, Served},
    upkeep::moves,
};
use bytes::Bytes;
use oncekv_types::{Descriptor, Item, Key, Move, MoveName, NodeId, Span, Unique};
use oncekv_wire::{Op, RangeState, Reply, RowKind};
use std::collections::{BTreeMap, BTreeSet};

/// A key's item here, and the first move since.
struct Departure {
    item: Item,
    moved: Move,
}

impl Departure {
    /// Of the row that retains it, and of its own, which is written again.
    fn row_bytes(&self) -> usize {
        2 * (size_bytes(&self.moved.from, Some(&self.item)) + minicbor::len(&self.moved))
    }
}

/// Finds the keys here whose values the snapshot's moves have taken away. A range may have millions, so it goes page by page.
pub(super) struct Departures<'a> {
    cx: &'a Cx,
    repair: &'a ValueRepair,
    leader: NodeId,
    source: Unique,
    /// The part of the snapshot that may have moves.
    listed: Span,
    /// After a split that it has missed, the replica hands blobs on beyond the snapshot too.
    beyond: Span,
    /// Of the keys that have been looked up, and have yet to be replaced.
    found: BTreeMap<Key, Move>,
}

impl<'a> Departures<'a> {
    /// Call it before the copy changes the replica's span.
    pub fn new(cx: &'a Cx, repair: &'a ValueRepair, source: &Source) -> Self {
        let RangeState { range: Descriptor { id, span, .. }, stamps, .. } = source.state;
        let listed = if stamps.has_moves() { span.clone() } else { span.from(&span.end) };
        let own_end = cx.with(|replicas, _| replicas.get(*id).map(|own| own.range().span.end.clone()));
        let end = own_end.filter(|_| stamps.tracks_histories()).unwrap_or_default().max(span.end.clone());
        let beyond = Span { start: span.end.clone(), end };
        Self { cx, repair, leader: source.leader, source: source.id, listed, beyond, found: BTreeMap::new() }
    }

    /// Some such keys from `first` on, and the key to go on from.
    async fn page(&self, first: &Key) -> Served<(BTreeMap<Key, Departure>, Option<Key>)> {
        let (mut found, kind, first) =
            (BTreeMap::<Key, Departure>::new(), RowKind::Move, first.max(&self.listed.start));
        let Some(part) = [&self.listed, &self.beyond].into_iter().find(|part| part.contains(first)) else {
            return Ok((found, None));
        };
        let mut from = Bytes::from(rows::bounds(kind, &part.from(first)).0);
        loop {
            let op = match *part == self.listed {
                true => Op::ListRows { source: self.source, from, new_only: None, kind: kind.named() },
                false => Op::ListRemainingRows { span: part.clone(), from, kind: kind.named() },
            };
            let Reply::Rows { rows, next } = self.repair.ask(self.leader, op, 0).await? else { return Err(Fail::Lost) };
            let listed = rows.iter().map(|(_, row)| row.read().map_err(|_| Fail::Lost));
            let listed = listed.collect::<Served<Vec<Move>>>()?;
            self.cx.warm(Vec::from_iter(listed.iter().map(|moved| &moved.from))).await?;
            for moved in listed {
                let own = self.cx.env(|env| env.store.view().item(&moved.from))?;
                if let Some(own) = own.filter(|own| own.item.stamp() < moved.stamp)
                    && found.get(&moved.from).is_none_or(|other| moved.stamp < other.moved.stamp)
                {
                    found.insert(moved.from.clone(), Departure { item: own.item, moved });
                }
            }
            // A key's records may lie on several pages.
            let end = next.as_ref().map_or(part.end.clone(), |name| rows::owner(kind, name));
            match next {
                Some(name) if end <= *first => from = name,
                _ => {
                    found.remove(&end);
                    return Ok((found, Some(end)));
                }
            }
        }
    }

    /// For keys that may be given others' blobs.
    pub async fn look_up(&mut self, mut keys: BTreeSet<Key>) -> Served<()> {
        while let Some(first) = keys.first() {
            let (found, next) = self.page(first).await?;
            self.found.extend(found.into_iter().filter(|(key, _)| keys.contains(key)).map(|(key, it)| (key, it.moved)));
            keys = next.map(|next| keys.split_off(&next)).unwrap_or_default();
        }
        Ok(())
    }

    /// For a key that has been looked up, and is about to be given another's blobs.
    pub fn retain(&mut self, replicas: &mut Replicas, env: &mut Env, key: &Key) -> Served<()> {
        Ok(self.found.remove(key).iter().try_for_each(|moved| retained::add(replicas, env, moved).map(drop))?)
    }

    /// Retains the values whose new names have not been handed their blobs. The keys for which that takes more room than there
    /// is are added to those that are `waiting`, and stay as they are.
    pub async fn retain_all(self, waiting: &mut BTreeSet<Key>) -> Served<()> {
        let (cx, mut next) = (self.cx, Some(Key::default()));
        while let Some(first) = next {
            let mut page;
            (page, next) = self.page(&first).await?;
            page.retain(|key, _| !waiting.contains(key));
            cx.warm(Vec::from_iter(page.values().map(|it| &it.moved.to.key))).await?;
            let steps = in_steps(cx, Vec::from_iter(page.into_values()), Departure::row_bytes);
            for step in steps.into_iter().filter(|step| !step.is_empty()) {
                let has_room = await_room(cx, 4 * step.len(), step.iter().map(Departure::row_bytes).sum()).await;
                cx.with(|replicas, env| {
                    for Departure { item, moved } in step {
                        if has_room {
                            retained::add(replicas, env, &moved)?;
                        } else if retained::is_needed(replicas, env, &item, &moved)? {
                            waiting.insert(moved.from);
                        }
                    }
                    Served::Ok(())
                })?;
            }
        }
        Ok(())
    }
}

/// The moves into a lost range that any of these nodes has a record of.
pub(super) async fn gather(repair: &ValueRepair, lost: &Span, nodes: Vec<NodeId>) -> Served<Vec<Move>> {
    let mut found = BTreeMap::new();
    for node in nodes {
        let mut first = MoveName::default();
        while first.from < Key::END {
            let op = Op::MovesInto { span: lost.clone(), first };
            let Reply::Moves { moves, next } = repair.ask(node, op, 0).await? else { return Err(Fail::Lost) };
            found.extend(moves.into_iter().map(|moved| (moved.to.version, moved)));
            first = next;
        }
    }
    Ok(found.into_values().collect())
}

/// As far as there is room. The node that forces the moves' new range may catch up on an old name's only after `recover` has asked
/// for its strays.
pub(super) async fn retain_missed(cx: &Cx, moves: &[Move]) -> Served<()> {
    for page in moves.chunks(cx.env(|env| env.settings.step_keys)) {
        cx.warm(Vec::from_iter(page.iter().flat_map(|moved| [&moved.from, &moved.to.key]))).await?;
        for moved in page {
            let own = cx.env(|env| env.store.view().item(&moved.from))?;
            if let Some(own) = own.filter(|own| own.item.stamp() < moved.stamp)
                && await_room(cx, 4, minicbor::len((&own.item, moved, moved))).await
            {
                cx.with(|replicas, env| retained::add(replicas, env, moved))?;
            }
        }
    }
    Ok(())
}

/// For keys of a range that this node has left, before they are dropped. It may have missed their moves into ranges that it still has.
/// The `voter` must have applied its removal.
pub async fn retain_orphans(cx: &Cx, span: &Span, voter: NodeId) -> Served<()> {
    let mut from = Some(Bytes::new());
    while let Some(start) = from {
        let op = Op::ListRemainingRows { span: span.clone(), from: start, kind: RowKind::Move.named() };
        let Reply::Rows { rows, next } = cx.ask(voter, op).await? else { return Err(Fail::Lost) };
        let mut moves =
            rows.iter().map(|(_, row)| row.read().map_err(|_| Fail::Lost)).collect::<Served<Vec<Move>>>()?;
        // After a recovery, a new name that has been deleted since would pass for a lost one.
        cx.with(|replicas, env| {
            moves.retain(|Move { to, .. }| {
                replicas.owner(&to.key).is_some() && !retained::is_recovered_since(env, &Span::only(&to.key), to.began)
            })
        });
        retain_missed(cx, &moves).await?;
        from = next;
    }
    Ok(())
}

/// Serves [`Op::MovesInto`].
pub async fn list_moves_into(cx: &Cx, span: Span, first: MoveName) -> Served<Reply> {
    let is_wanted = move |moved: &Move| span.contains(&moved.to.key);
    let (moves, next) = moves::list(cx, first, Key::END, is_wanted).await?;
    Ok(Reply::Moves { moves, next })
}
