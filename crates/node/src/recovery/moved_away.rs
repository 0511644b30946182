//! Goes by the records of moves, where no blob shows that two keys had one value: it was saved anew, or is in another range now.

use super::{
    ValueRepair,
    catch_up::{await_room, in_steps},
    moved::Source,
};
use crate::{
    cx::Cx,
    env::Env,
    replicas::{Replicas, retained},
    task::{Fail, Served},
    upkeep::moves,
};
use bytes::Bytes;
use oncekv_types::{Key, Move, MoveName, NodeId, Span};
use oncekv_wire::{Op, RangeState, Reply, RowKind};
use std::collections::{BTreeMap, BTreeSet};

/// The keys here whose values the snapshot's moves have taken away, each with the first such move.
#[derive(Default)]
pub(super) struct Departures(BTreeMap<Key, Move>);

impl Departures {
    /// Call it before the copy changes any key.
    pub async fn list(cx: &Cx, repair: &ValueRepair, source: &Source<'_>) -> Served<Self> {
        let (mut found, RangeState { range, stamps, .. }, kind) =
            (Self::default(), source.state, RowKind::Move.named());
        if stamps.has_moves() {
            found
                .add(cx, repair, source.leader, |from| Op::ListRows { source: source.id, from, new_only: None, kind })
                .await?;
        }
        // After a split that it has missed, the replica hands blobs on beyond the snapshot too.
        let own_end = cx.with(|replicas, _| replicas.get(range.id).map(|own| own.range().span.end.clone()));
        let span = Span { start: range.span.end.clone(), end: own_end.unwrap_or_default() };
        if stamps.tracks_histories() && !span.is_empty() {
            found
                .add(cx, repair, source.leader, |from| Op::ListRemainingRows { span: span.clone(), from, kind })
                .await?;
        }
        Ok(found)
    }

    async fn add(&mut self, cx: &Cx, repair: &ValueRepair, leader: NodeId, page: impl Fn(Bytes) -> Op) -> Served<()> {
        let mut from = Some(Bytes::new());
        while let Some(start) = from {
            let Reply::Rows { rows, next } = repair.ask(leader, page(start), 0).await? else { return Err(Fail::Lost) };
            let listed = rows.iter().map(|(_, row)| row.read().map_err(|_| Fail::Lost));
            self.note(cx, &listed.collect::<Served<Vec<Move>>>()?).await?;
            from = next;
        }
        Ok(())
    }

    async fn note(&mut self, cx: &Cx, listed: &[Move]) -> Served<()> {
        cx.warm(Vec::from_iter(listed.iter().map(|moved| &moved.from))).await?;
        for moved in listed {
            let own = cx.env(|env| env.store.view().item(&moved.from))?;
            if own.is_some_and(|own| own.item.stamp() < moved.stamp)
                && self.0.get(&moved.from).is_none_or(|other| moved.stamp < other.stamp)
            {
                self.0.insert(moved.from.clone(), moved.clone());
            }
        }
        Ok(())
    }

    /// For a key that is about to be given another's blobs.
    pub fn retain(&mut self, replicas: &mut Replicas, env: &mut Env, key: &Key) -> Served<()> {
        Ok(self.0.remove(key).iter().try_for_each(|moved| retained::add(replicas, env, moved).map(drop))?)
    }

    /// Retains the values whose new names have not been handed their blobs. The keys for which that takes more room than there
    /// is are added to those that are `waiting`, and stay as they are.
    pub async fn retain_all(mut self, cx: &Cx, waiting: &mut BTreeSet<Key>) -> Served<()> {
        self.0.retain(|key, _| !waiting.contains(key));
        let all = Vec::from_iter(self.0.into_values());
        for page in all.chunks(cx.env(|env| env.settings.step_keys)) {
            cx.warm(Vec::from_iter(page.iter().flat_map(|moved| [&moved.from, &moved.to.key]))).await?;
            let mut needed = Vec::new();
            for moved in page {
                if let Some(own) = cx.env(|env| env.store.view().item(&moved.from))?
                    && cx.with(|replicas, env| retained::is_needed(replicas, env, &own.item, moved))?
                {
                    needed.push((moved, own.item));
                }
            }
            let steps = in_steps(cx, needed, |(moved, item)| (&moved.from, Some(item)));
            for step in steps.into_iter().filter(|step| !step.is_empty()) {
                if await_room(cx, 4 * step.len()).await {
                    cx.with(|replicas, env| {
                        step.iter().try_for_each(|(moved, _)| retained::add(replicas, env, moved).map(drop))
                    })?;
                } else {
                    waiting.extend(step.into_iter().map(|(moved, _)| moved.from.clone()));
                }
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

/// For the node that forces the moves' new range. It may catch up on an old name's only after `recover` has asked for its strays.
pub(super) async fn retain_missed(cx: &Cx, moves: &[Move]) -> Served<()> {
    let mut missed = Departures::default();
    for page in moves.chunks(cx.env(|env| env.settings.step_keys)) {
        missed.note(cx, page).await?;
    }
    missed.retain_all(cx, &mut BTreeSet::new()).await
}

/// Serves [`Op::MovesInto`].
pub async fn list_moves_into(cx: &Cx, span: Span, first: MoveName) -> Served<Reply> {
    let is_wanted = move |moved: &Move| span.contains(&moved.to.key);
    let (moves, next) = moves::list(cx, first, Key::END, is_wanted).await?;
    Ok(Reply::Moves { moves, next })
}
