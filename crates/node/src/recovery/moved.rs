//! Finds the blobs that a replica has under keys from which batches have moved or copied them since.
//!
//! A copy would drop such a blob with its old key, and fetch it for the new. But it may be one of only two, and the leader
//! may lack it, or lose its disk meanwhile. So the copy begins by handing it on. A blob keeps its name when it moves.
//!
//! It goes a few rows at a time, as the index has room. A split may have parted the two keys, so the replica keeps its old
//! span until all have been handed on.
//!
//! Invariant: a copy frees no value's last blob here until the index holds the row that takes it over. If there is no room for
//! that row, both keys stay as they are, and wait for a later copy. The other replicas may be lost meanwhile.
//!
//! Invariant: a copy compares every key, unless each key that was written here is among the changes that it lists. Beyond
//! its snapshot, a leader lists whatever its node has, of any age.

use super::{
    ValueRepair,
    catch_up::{await_room, in_steps, size_bytes},
    moved_away::Departures,
};
use crate::{
    cx::Cx,
    records::page,
    replicas::{
        copies::{Moved, Target},
        split, tombstones,
    },
    task::{Fail, Served},
};
use oncekv_storage::View;
use oncekv_types::{AsOf, Blob, Descriptor, Item, Key, NodeId, Span, Stamp, Unique, Version};
use oncekv_wire::{Basis, Op, RangeState, Reply};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

const KEYS_PER_STEP: usize = 4096;

/// A key that has each blob here intact. Of several it is the one that has had it longest, and so no copy that came later.
#[derive(Default)]
struct Holders(FxHashMap<Version, (Stamp, Key)>);

impl Holders {
    fn add(&mut self, key: &Key, stamp: Stamp, blobs: Vec<Blob>) {
        for blob in blobs {
            if self.0.get(&blob.version).is_none_or(|(other, _)| stamp < *other) {
                self.0.insert(blob.version, (stamp, key.clone()));
            }
        }
    }

    fn get(&self, blob: &Version) -> Option<&Key> {
        self.0.get(blob).map(|(_, key)| key)
    }
}

/// A leader's snapshot, before a replica copies it.
pub(super) struct Source<'a> {
    pub leader: NodeId,
    pub id: Unique,
    pub state: &'a RangeState,
    /// If it lists only what has changed.
    pub since: Option<Basis>,
}

struct Handover<'a, 'b> {
    cx: &'a Cx,
    repair: &'a ValueRepair,
    source: Source<'a>,
    departures: &'a mut Departures<'b>,
    target: Target,
    holders: Holders,
    /// Their keys hold blobs that others may yet take.
    put_off: BTreeMap<Key, Moved>,
    has_begun: bool,
    /// The keys for whose rows there has been no room, and the holders of their blobs. Once there is one, nothing more is written.
    waiting: BTreeSet<Key>,
}

/// Returns the replica's shape, and the keys that this copy must leave as they are. If it has handed anything on, the replica is
/// no longer whole.
pub(super) async fn hand_on(
    cx: &Cx,
    repair: &ValueRepair,
    shape: Unique,
    source: Source<'_>,
    departures: &mut Departures<'_>,
) -> Served<(Unique, BTreeSet<Key>)> {
    let RangeState { range, stamps, applied, .. } = source.state;
    let (own_end, after) = cx.with(|replicas, _| {
        let own = replicas.in_shape(range.id, shape)?;
        // A merge brings in the stamps of another log.
        let knows_its_place = own.is_complete() && own.range().span.covers(&range.span);
        Served::Ok((own.range().span.end.clone(), knows_its_place.then_some(own.stamps().last)))
    })?;
    if stamps.last_move <= after.unwrap_or_default() {
        return Ok((shape, BTreeSet::new()));
    }
    let rejoins = after.is_none() && range.is_learner(cx.env(|env| env.id));
    if rejoins && has_lacking_blob(cx, repair, source.leader, range).await? {
        return Err(Fail::Lost);
    }
    let span = Span { end: own_end.max(range.span.end.clone()), ..range.span.clone() };
    let target = Target { range: range.id, shape, as_of: AsOf { generation: range.generation, index: applied.index } };
    let (holders, put_off, has_begun, waiting) = Default::default();
    let mut handover = Handover { cx, repair, source, departures, target, holders, put_off, has_begun, waiting };
    handover.find_holders(&span).await?;
    handover.go_through(span, after).await?;
    handover.finish().await?;
    Ok((handover.target.shape, handover.waiting))
}

impl Handover<'_, '_> {
    /// A page of the changed keys, and where the next begins.
    async fn changes(&self, from: Key) -> Served<(Vec<(Key, Option<Item>)>, Key)> {
        let op = Op::ListItems { source: self.source.id, from, end: None, after: None };
        let Reply::Changes { changes, next } = self.repair.ask(self.source.leader, op, 0).await? else {
            return Err(Fail::Lost);
        };
        Ok((changes, next.unwrap_or_else(|| self.source.state.range.span.end.clone())))
    }

    fn lists_changes_at(&self, key: &Key) -> bool {
        self.source.since.is_some() && *key < self.source.state.range.span.end
    }

    fn is_beyond_snapshot(&self, moved: &Moved) -> bool {
        !self.source.state.range.span.contains(&moved.key)
    }

    async fn find_holders(&mut self, span: &Span) -> Served<()> {
        let mut from = span.start.clone();
        while self.lists_changes_at(&from) {
            let changes;
            (changes, from) = self.changes(from).await?;
            self.cx.warm(changes.iter().map(|(key, _)| key)).await?;
            for (key, _) in changes {
                if let Some(own) = self.cx.env(|env| env.store.view().item(&key))? {
                    self.holders.add(&key, own.item.stamp(), own.intact_blobs());
                }
            }
        }
        add_holders(self.cx, span.from(&from), &mut self.holders).await
    }

    async fn go_through(&mut self, mut rest: Span, after: Option<Stamp>) -> Served<()> {
        let (source, own_end) = (self.source.id, &self.source.state.range.span.end);
        while !self.holders.0.is_empty() && !rest.is_empty() {
            if self.lists_changes_at(&rest.start) {
                let changes;
                (changes, rest.start) = self.changes(rest.start).await?;
                let items = changes.into_iter().filter_map(|(key, item)| Some((key, item?, Some(self.target.as_of))));
                self.take_page(items.collect()).await?;
                continue;
            }
            let (op, end) = match rest.start < *own_end {
                true => (Op::ListItems { source, from: rest.start, end: Some(own_end.clone()), after }, own_end),
                false => (Op::ListRemains(rest.clone()), &rest.end),
            };
            let Reply::Items { items, next, as_of, unreadable, .. } =
                self.repair.ask(self.source.leader, op, 0).await?
            else {
                return Err(Fail::Lost);
            };
            let as_of = as_of.unwrap_or_else(|| vec![Some(self.target.as_of); items.len()]);
            let items = items.into_iter().zip(as_of).map(|((key, item), as_of)| (key, item, as_of));
            self.take_page(items.chain(unreadable.into_iter().flatten()).collect()).await?;
            rest.start = next.unwrap_or_else(|| end.clone());
        }
        Ok(())
    }

    async fn take_page(&mut self, items: Vec<(Key, Item, Option<AsOf>)>) -> Served<()> {
        let with_holders = |(key, item, as_of): (Key, Item, _)| {
            let held = item.blobs().filter_map(|blob| Some((self.holders.get(&blob.version)?.clone(), blob.version)));
            let blobs = Vec::from_iter(held.filter(|(holder, _)| *holder != key));
            (!blobs.is_empty()).then_some(Moved { key, item, as_of, blobs })
        };
        let (found, mut ready) = (Vec::from_iter(items.into_iter().filter_map(with_holders)), Vec::new());
        self.cx.warm(Vec::from_iter(found.iter().map(|moved| &moved.key))).await?;
        let mut replaced = BTreeSet::new();
        for moved in found {
            let own = moved.key.client_key();
            // The copy itself passes blobs between a key's versions, unless that key is to be replaced before it begins.
            if moved.blobs.iter().all(|(holder, _)| holder.client_key() == own) && !self.put_off.contains_key(&own) {
                continue;
            }
            if self.is_beyond_snapshot(&moved) && self.cx.env(|env| is_outdated(env.store.view(), &moved))? {
                continue;
            }
            let had = self.cx.env(|env| env.store.view().item(&moved.key))?;
            replaced.extend(had.as_ref().map(|_| moved.key.clone()));
            let had = had.map_or(Vec::new(), |it| it.intact_blobs());
            let mut lost = had.iter().filter(|blob| moved.item.blobs().all(|kept| kept != **blob));
            if lost.any(|blob| self.holders.get(&blob.version) == Some(&moved.key)) {
                self.put_off.insert(moved.key.clone(), moved);
            } else if moved.blobs.iter().any(|(_, version)| had.iter().all(|blob| blob.version != *version)) {
                ready.push(moved);
            }
        }
        self.departures.look_up(replaced).await?;
        self.write_all(ready).await
    }

    /// A key is replaced only after those that take its blobs. Keys that have changed places are replaced together.
    async fn finish(&mut self) -> Served<()> {
        let mut takers = FxHashMap::<Key, usize>::default();
        let holders = self.put_off.values().flat_map(|moved| &moved.blobs);
        holders.for_each(|(holder, _)| *takers.entry(holder.clone()).or_default() += 1);
        let mut free = Vec::from_iter(self.put_off.keys().filter(|key| !takers.contains_key(key)).cloned());
        let mut ordered = Vec::new();
        while let Some(key) = free.pop() {
            let Some(moved) = self.put_off.remove(&key) else { continue };
            for (holder, _) in &moved.blobs {
                let left = takers.get_mut(holder).expect("it was counted");
                *left -= 1;
                free.extend((*left == 0).then(|| holder.clone()));
            }
            ordered.push(moved);
        }
        self.write_all(ordered).await?;
        while let Some((_, first)) = self.put_off.pop_first() {
            let (mut circle, mut next) = (Vec::new(), vec![first]);
            while let Some(moved) = next.pop() {
                next.extend(moved.blobs.iter().filter_map(|(holder, _)| self.put_off.remove(holder)));
                circle.push(moved);
            }
            self.write(circle).await?;
        }
        Ok(())
    }

    async fn write_all(&mut self, moved: Vec<Moved>) -> Served<()> {
        for step in in_steps(self.cx, moved, row_bytes).into_iter().filter(|step| !step.is_empty()) {
            self.write(step).await?;
        }
        Ok(())
    }

    async fn write(&mut self, step: Vec<Moved>) -> Served<()> {
        // That brings them into the index's cache, and ends the loop's turn.
        let holders = Vec::from_iter(step.iter().flat_map(|moved| &moved.blobs).map(|(holder, _)| holder.clone()));
        let look_up = move |view: &View| view.look_up(holders).map(drop);
        self.cx.read_index(&self.cx.env(|env| env.store.view().clone()), look_up).await?;
        // A later step may replace the holder of a blob that an earlier one has not taken.
        if !self.waiting.is_empty()
            || !await_room(self.cx, 2 * step.len(), 2 * step.iter().map(row_bytes).sum::<usize>()).await
        {
            for Moved { key, blobs, .. } in step {
                self.waiting.extend(blobs.into_iter().map(|(holder, _)| holder).chain([key]));
            }
            return Ok(());
        }
        if self.source.since.is_some() && step.iter().any(|moved| self.is_beyond_snapshot(moved)) {
            return self.begin(None).and(Err(Fail::Lost));
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.begin(self.source.since)?;
        }
        self.cx.with(|replicas, env| {
            step.iter().try_for_each(|moved| self.departures.retain(replicas, env, &moved.key))?;
            self.target.hand_on(replicas, env, step)
        })
    }

    /// Has the replica own the keys of both its own span and the snapshot's.
    fn begin(&mut self, since: Option<Basis>) -> Served<()> {
        let (shape, mut state) = (self.target.shape, self.source.state.clone());
        self.target.shape = self.cx.with(|replicas, env| {
            split::commit_before_copy(replicas, env, &state);
            let own = replicas.in_shape(state.range.id, shape)?.range();
            let has_its_keys = replicas.owner(&own.span.start).is_some_and(|owner| owner.range().id == own.id);
            if has_its_keys && state.range.span.end < own.span.end && own.generation < state.range.generation {
                state.range = own.clone();
            }
            replicas.begin_copy(env, shape, &state, since)
        })?;
        Ok(())
    }
}

fn row_bytes(moved: &Moved) -> usize {
    size_bytes(&moved.key, Some(&moved.item))
}

/// Whether this node knows of a later change to the key.
fn is_outdated(view: &View, Moved { key, item, .. }: &Moved) -> oncekv_storage::Result<bool> {
    let (stored, deleted) =
        (view.item(key)?.map(|own| own.item.stamp()), tombstones::get(view, key)?.map(|it| it.stamp));
    Ok(stored.max(deleted) > Some(item.stamp()))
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

async fn add_holders(cx: &Cx, mut span: Span, holders: &mut Holders) -> Served<()> {
    while !span.is_empty() {
        let (view, rest) = (cx.env(|env| env.store.view().clone()), span.clone());
        let step = move |view: &View| {
            page(
                view.items(&rest).map(|row| row.map(|(key, it)| (key, (it.item.stamp(), it.intact_blobs())))),
                KEYS_PER_STEP,
            )
        };
        let (rows, next) = cx.read_index(&view, step).await?;
        rows.into_iter().for_each(|(key, (stamp, blobs))| holders.add(&key, stamp, blobs));
        span.start = next.unwrap_or(span.end.clone());
    }
    Ok(())
}
