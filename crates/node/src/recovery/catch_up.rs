//! A replica that the log can't bring up to date copies the difference. A new replica starts from nothing.
//!
//! It compares its keys and versions with a snapshot of the leader's, drops what the leader no longer has, and
//! fetches only the values that it lacks. Meanwhile it is saved as incomplete, in the same checkpoints as those
//! changes, so after a crash it compares again and keeps what it had already fetched.
//!
//! If the leader knows which keys were written after the last entry that was applied to them here, only those are compared.
//! Likewise for the keys' [other rows](rows), of which a busy range has millions.

use super::{copy::Lenders, kin, moved, moved_away::Departures, repair::ValueRepair, snapshots::page_of_items};
use crate::{
    cx::Cx,
    env::Env,
    env::past_dates,
    records::page,
    replicas::{
        Census, Count, Replicas,
        copies::{Difference, Target},
        rows::{self, NamedRow},
        spares, split,
    },
    task::{Fail, Served, Shared},
};
use bytes::Bytes;
use futures_util::future::{OptionFuture, join};
use oncekv_storage::{Located, Result, Room, View};
use oncekv_types::{AsOf, Generation, Item, Key, NodeId, RangeId, Span, Unique};
use oncekv_wire::{Op, Outline, Reply, RowKind};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// How many ranges one node copies at a time, and of how many more it copies the keys alone.
const AT_ONCE: usize = 4;
const REST_AFTER_NO_ROOM: Duration = Duration::from_secs(3);
/// The index's room is looked at again after this many rows, or fewer if they are long.
const STEP_ROWS: usize = 500;

pub struct CatchUp {
    cx: Cx,
    repair: Arc<ValueRepair>,
    /// Each with whether it is a stand-in.
    copying: Shared<BTreeMap<RangeId, bool>>,
    listed_bytes: Shared<u64>,
}

/// One replica's copy of one snapshot.
struct Copy {
    target: Target,
    leader: NodeId,
    source: Unique,
    span: Span,
    /// A stand-in leaves the values to its [fill](super::fill).
    is_keys_only: bool,
    /// The index had no room for some row, so the copy can't be finished. It goes on to remove what the leader no longer
    /// has, as that is what makes room.
    is_partial: Shared<bool>,
    /// `None` unless the range has kept versions.
    put_off: Option<Shared<PutOff>>,
    /// Keys for which there was no room to [hand blobs on](moved), or to [retain](super::moved_away) them. They stay as they are until a later copy.
    waiting: BTreeSet<Key>,
}

/// A version's blobs may be here under the key that it had before it was kept or brought back, and may be one of only two
/// copies. So nothing that a client's key has is replaced or removed until all its new versions have taken their blobs.
#[derive(Default)]
struct PutOff {
    differences: Vec<Difference>,
    /// The clients' keys for whose new versions the index may have had no room.
    unfinished: BTreeSet<Key>,
}

impl CatchUp {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>) -> Self {
        Self { cx, repair, copying: Shared::default(), listed_bytes: Shared::default() }
    }

    /// Bytes of keys and versions received since this start.
    pub fn listed_bytes(&self) -> u64 {
        self.listed_bytes.with(|bytes| *bytes)
    }

    pub fn begin(self: &Arc<Self>, replicas: &Replicas, range: RangeId, leader: NodeId) {
        let Some(replica) = replicas.get(range) else { return };
        let start = &replica.range().span.start;
        // Its parent here has yet to split. That will either make this replica, or give up the keys.
        let blocked = replicas.owner_below(start).is_some_and(|lower| lower.range().span.contains(start));
        let stands_in = replica.range().is_stand_in(replica.group().node());
        let has_turn = self.copying.with(|copying| {
            !copying.contains_key(&range) && copying.values().filter(|&&other| other == stands_in).count() < AT_ONCE
        });
        if blocked || !replica.may_copy() || !has_turn {
            return;
        }
        self.copying.with(|copying| copying.insert(range, stands_in));
        let (this, shape) = (self.clone(), replica.shape());
        self.cx.spawn(async move {
            let copied = this.copy(range, shape, leader).await;
            this.copying.with(|copying| copying.remove(&range));
            copied
        });
    }

    async fn copy(&self, range: RangeId, shape: Unique, leader: NodeId) -> Served<()> {
        let (op, since) = self.cx.with(|replicas, _| {
            let own = replicas.in_shape(range, shape)?;
            let (replica, least_index) = (own.group().replica(), own.least_snapshot());
            let since = replicas.basis(own).map(|(basis, _)| basis);
            Served::Ok((Op::OpenSource { range, replica, least_index, since }, since))
        })?;
        let Reply::Source { source, state, changes_only, deleted } = self.cx.ask(leader, op).await? else {
            return Err(Fail::Lost);
        };
        let since = since.filter(|_| changes_only.is_some());
        self.learn_routes(leader, self.cx.with(|replicas, _| split::passed_over(replicas, shape, &state))?).await?;
        let snapshot = moved::Source { leader, id: source, state: &state, since };
        let mut departures = Departures::new(&self.cx, &self.repair, &snapshot);
        let (shape, mut waiting) = moved::hand_on(&self.cx, &self.repair, shape, snapshot, &mut departures).await?;
        departures.retain_all(&mut waiting).await?;
        let as_of = AsOf { generation: state.range.generation, index: state.applied.index };
        let shape = self.cx.with(|replicas, env| {
            split::commit_before_copy(replicas, env, &state);
            let shape = replicas.begin_copy(env, shape, &state, since)?;
            past_dates::note_copy(env, deleted);
            Served::Ok(shape)
        })?;
        let (target, span) = (Target { range, shape, as_of }, state.range.span.clone());
        let is_keys_only = state.range.is_stand_in(self.cx.env(|env| env.id));
        let put_off = state.stamps.has_histories().then(Shared::default);
        let copy = Copy { target, leader, source, span, is_keys_only, is_partial: Shared::default(), put_off, waiting };
        let count = match &changes_only {
            Some(outline) => self.copy_changes(&copy, outline).await?,
            None => self.copy_items(&copy, &copy.span).await?,
        };
        // A copy that was cut short may have been of a later snapshot.
        for kind in RowKind::of(&state.stamps) {
            self.copy_rows(&copy, kind, changes_only.as_ref().is_some_and(|it| lists_new_only(it, kind))).await?;
        }
        if copy.is_partial.with(|is_partial| *is_partial) {
            tracing::warn!(%range, "the index has no room for a copy of this range; delete keys, or add space");
            self.cx.sleep(REST_AFTER_NO_ROOM).await;
            return Err(Fail::Lost);
        }
        await_synced(&self.cx, range, shape).await?;
        tracing::debug!(%range, keys = count.keys, ?since, "caught up");
        self.cx.with(|replicas, env| {
            replicas.finish_copy(env, shape, *state, count)?;
            Ok(spares::reuse(replicas, env)?)
        })
    }

    /// A new range's route proves its split to a member that has the entry: this one, or one that later copies from here.
    async fn learn_routes(&self, leader: NodeId, starts: Vec<(Key, Generation)>) -> Served<()> {
        if !starts.is_empty() {
            let Reply::Routes(routes) = self.cx.ask(leader, Op::LaterRoutes(starts)).await? else {
                return Err(Fail::Lost);
            };
            self.cx.env(|env| {
                for route in &routes {
                    env.learn(route);
                    env.pass_over(&route.range.span.start);
                }
            });
        }
        Ok(())
    }

    /// Compares every key in that part of the range.
    async fn copy_items(&self, copy: &Copy, part: &Span) -> Served<Count> {
        let (mut census, mut start) = (Census::default(), part.start.clone());
        let mut page = self.list(copy, &start, Some(&part.end)).await;
        loop {
            let Reply::Items { items, next, .. } = page? else { return Err(Fail::Lost) };
            for (key, item) in &items {
                census.add(key, item);
                self.note_listed(key, Some(item));
            }
            let span = Span { start, end: next.clone().unwrap_or(part.end.clone()) };
            let following = OptionFuture::from(next.as_ref().map(|next| self.list(copy, next, Some(&part.end))));
            let (following, adopted) = join(following, self.adopt_page(copy, span, items, &part.end)).await;
            adopted?;
            let Some(rest) = following.zip(next) else { return Ok(census.count) };
            (page, start) = rest;
        }
    }

    async fn adopt_page(&self, copy: &Copy, mut span: Span, mut items: Vec<(Key, Item)>, end: &Key) -> Served<()> {
        let limit = self.cx.env(|env| 4 * env.settings.step_keys);
        while !span.is_empty() {
            let view = self.cx.env(|env| env.store.view().clone());
            let step = move |view: &View| compare(view, &mut span, &mut items, limit).map(|found| (found, span, items));
            let differences;
            (differences, span, items) = self.cx.read_index(&view, step).await?;
            // What follows may wait for a merge, whose replaced tables this would keep.
            drop(view);
            self.adopt(copy, differences, Some(&span.start).filter(|next| *next < end)).await?;
        }
        Ok(())
    }

    async fn copy_changes(&self, copy: &Copy, outline: &Outline) -> Served<Count> {
        for span in &outline.deleted {
            self.copy_items(copy, span).await?;
        }
        let mut page = Some(self.list(copy, &copy.span.start, None).await);
        while let Some(listed) = page {
            let Reply::Changes { changes, next } = listed? else { return Err(Fail::Lost) };
            changes.iter().for_each(|(key, item)| self.note_listed(key, item.as_ref()));
            self.cx.warm(changes.iter().map(|(key, _)| key)).await?;
            self.cx.with(|replicas, env| copy.target.remove_outdated(replicas, env, &changes))?;
            let following = OptionFuture::from(next.as_ref().map(|next| self.list(copy, next, None)));
            let adopted;
            (page, adopted) = join(following, self.adopt(copy, changes, next.as_ref())).await;
            adopted?;
        }
        Ok(Count::from_tally(outline.tally, outline.is_estimated))
    }

    /// Each page is asked for while the values of the one before are fetched.
    async fn list(&self, copy: &Copy, from: &Key, end: Option<&Key>) -> Served<Reply> {
        let op = Op::ListItems { source: copy.source, from: from.clone(), end: end.cloned(), after: None };
        self.repair.ask(copy.leader, op, 0).await
    }

    /// Takes the leader's items, and fetches the values that they need. The listing goes on from `next`.
    async fn adopt(&self, copy: &Copy, mut differences: Vec<Difference>, next: Option<&Key>) -> Served<()> {
        if differences.extract_if(.., |(key, _)| copy.waiting.contains(key)).count() > 0 {
            copy.is_partial.with(|is_partial| *is_partial = true);
        }
        let items = differences.iter().flat_map(|(_, item)| item);
        self.cx.env(|env| items.for_each(|item| env.note_copied(item)));
        let mut needed = match &copy.put_off {
            // The old rows of each step go before the next adds its own. A full index has no room for both of a whole page.
            Some(put_off) => {
                let steps = match differences.iter().all(|(key, _)| key.is_in_history()) {
                    // No old row would go, and each step walks the history.
                    true => vec![differences],
                    false => in_steps(&self.cx, differences, difference_bytes),
                };
                let mut steps = steps.into_iter().peekable();
                let mut needed = Vec::new();
                while let Some(step) = steps.next() {
                    let following = steps.peek().map(|step| step[0].0.clone());
                    needed.extend(self.adopt_versions(copy, put_off, step, following.as_ref().or(next)).await?);
                }
                needed.sort_by(|one, other| one.key.cmp(&other.key));
                needed
            }
            None => self.adopt_items(copy, differences, &BTreeSet::new()).await?,
        };
        needed.retain(|_| !copy.is_keys_only);
        let still_wanted = || self.cx.with(|replicas, _| copy.target.span(replicas).map(drop));
        // What finds no room is repaired later.
        self.repair.copy(Lenders::Foremost(copy.leader), needed, still_wanted, |_, _| {}).await.map(drop)
    }

    /// Returns the blobs that they lack. The rows of the clients' keys that are `shrinking` need no room.
    async fn adopt_items(
        &self,
        copy: &Copy,
        differences: Vec<Difference>,
        shrinking: &BTreeSet<Key>,
    ) -> Served<Vec<Located>> {
        let mut needed = Vec::new();
        let takes_room =
            |view: &View, it: &Difference| Ok(!shrinking.contains(&it.0.client_key()) && takes_room(view, it)?);
        for step in in_steps(&self.cx, differences, difference_bytes) {
            let step = self.those_that_fit(copy, step, difference_bytes, takes_room).await?;
            needed.extend(self.cx.with(|replicas, env| copy.target.adopt_items(replicas, env, step))?);
        }
        Ok(needed)
    }

    /// The same, in the order that [`PutOff`] demands.
    async fn adopt_versions(
        &self,
        copy: &Copy,
        put_off: &Shared<PutOff>,
        mut differences: Vec<Difference>,
        next: Option<&Key>,
    ) -> Served<Vec<Located>> {
        let view = self.cx.env(|env| env.store.view().clone());
        let is_due = |key: &Key| next.is_none_or(|next| key.client_key().history().end <= *next);
        // Or a full index would keep a long row for lack of room for the marker that replaces it.
        let shrinking = put_off.with(|put_off| {
            let is_whole = |(key, _): &&Difference| is_due(key) && !put_off.unfinished.contains(&key.client_key());
            shrinking(&view, put_off.differences.iter().chain(&differences).filter(is_whole))
        })?;
        drop(view);
        // The staged value that is here may be the one that has become current.
        let is_added = |(key, item): &mut Difference| key.order().is_some() && item.is_some();
        let added = Vec::from_iter(differences.extract_if(.., is_added));
        let extended = &BTreeSet::from_iter(added.iter().map(|(key, _)| key.client_key())) - &shrinking;
        let mut needed = kin::share(&self.cx, self.adopt_items(copy, added, &shrinking).await?).await?;
        let (current, removed) = put_off.with(|put_off| {
            put_off.unfinished.extend(extended.into_iter().filter(|_| copy.is_partial.with(|is_partial| *is_partial)));
            put_off.differences.extend(differences);
            // What a history loses makes room.
            let is_safe = |(key, _): &Difference| !put_off.unfinished.contains(key);
            put_off
                .differences
                .extract_if(.., |(key, _)| is_due(key))
                .filter(is_safe)
                .partition(|(_, item)| item.is_some())
        });
        let (staged, current): (Vec<_>, _) = Vec::into_iter(current).partition(|(key, _)| key.is_staged_row());
        for items in [current, staged] {
            needed.extend(kin::share(&self.cx, self.adopt_items(copy, items, &shrinking).await?).await?);
        }
        self.adopt_items(copy, removed, &shrinking).await?;
        Ok(needed)
    }

    /// Waits until the index can take changes. If it stays short of room, leaves out those that would take more for good.
    async fn those_that_fit<T>(
        &self,
        copy: &Copy,
        changes: Vec<T>,
        size_bytes: impl Fn(&T) -> usize,
        takes_room: impl Fn(&View, &T) -> Result<bool>,
    ) -> Served<Vec<T>> {
        if copy.target.range == RangeId::SYSTEM {
            return Ok(changes);
        }
        if await_room(&self.cx, changes.len(), changes.iter().map(size_bytes).sum()).await {
            return Ok(changes);
        }
        let view = self.cx.env(|env| env.store.view().clone());
        let mut fitting = Vec::new();
        for change in changes {
            match takes_room(&view, &change)? {
                true => copy.is_partial.with(|is_partial| *is_partial = true),
                false => fitting.push(change),
            }
        }
        Ok(fitting)
    }

    fn note_listed(&self, key: &Key, item: Option<&Item>) {
        self.listed_bytes.with(|bytes| *bytes += minicbor::len((key, item)) as u64);
    }

    async fn copy_rows(&self, copy: &Copy, kind: RowKind, new_only: bool) -> Served<()> {
        let mut from = Some(Bytes::new());
        while let Some(start) = from {
            let op = Op::ListRows {
                source: copy.source,
                from: start.clone(),
                new_only: new_only.then_some(true),
                kind: kind.named(),
            };
            let Reply::Rows { rows: mut listed, mut next } = self.repair.ask(copy.leader, op, 0).await? else {
                return Err(Fail::Lost);
            };
            // This node may have far more than were listed, and each that it removes takes room at first.
            let own = |env: &mut Env| {
                page(rows::within(env.store.view(), kind, &copy.span, &start), 4 * env.settings.step_keys)
            };
            if !new_only
                && let Some(end) = self.cx.env(own)?.1.filter(|end| next.as_ref().is_none_or(|next| end < next))
            {
                listed.retain(|(name, _)| *name < end);
                next = Some(end);
            }
            // With long keys, a whole page may be more than the index has room for.
            let size_bytes = |(name, row): &NamedRow| name.len() + minicbor::len(row);
            let steps = in_steps(&self.cx, listed, size_bytes);
            let (mut steps, mut start) = (steps.into_iter().peekable(), start);
            while let Some(step) = steps.next() {
                let end = steps.peek().map(|following| following[0].0.clone()).or_else(|| next.clone());
                let adds_row = |view: &View, (name, _): &(Bytes, _)| Ok(rows::get(view, kind, name)?.is_none());
                let step = self.those_that_fit(copy, step, size_bytes, adds_row).await?;
                self.cx.with(|replicas, env| match new_only {
                    true => copy.target.add_rows(replicas, env, kind, step),
                    false => copy.target.adopt_rows(replicas, env, kind, (&start, end.as_ref()), step),
                })?;
                start = end.unwrap_or_default();
            }
            from = next;
        }
        Ok(())
    }
}

/// Waits until the index can take so many rows, of this size in all. Returns whether those may also make it grow.
pub(super) async fn await_room(cx: &Cx, rows: usize, bytes: usize) -> bool {
    loop {
        match cx.env(|env| env.store.room_for_step(rows, bytes)) {
            Room::Soon => cx.tick().await,
            room => return room == Room::Now,
        }
    }
}

/// Whether the source can name each row of the kind that the missed entries may have made.
fn lists_new_only(outline: &Outline, kind: RowKind) -> bool {
    match kind {
        RowKind::Tombstone => outline.deleted.is_empty(),
        RowKind::DirtyBundle | RowKind::Intent | RowKind::Move => false,
        RowKind::Receipt => outline.has_new_receipts_only == Some(true),
    }
}

/// The part of an item's row that can be long, but for its key and a value that lies in the index.
fn row_bytes(item: &Item) -> usize {
    item.attributes.text_bytes() + item.tail_bytes()
}

/// Whether it adds a row, or makes one larger by more than the value that it frees.
fn takes_room(view: &View, (key, item): &Difference) -> Result<bool> {
    let Some(item) = item else { return Ok(false) };
    let freed_bytes = |old: &Item| row_bytes(old) - old.tail_bytes() + old.stored_bytes() as usize;
    Ok(view.item(key)?.is_none_or(|old| row_bytes(item) > freed_bytes(&old.item)))
}

/// Of the key's row, or its removal.
pub(super) fn size_bytes(key: &Key, item: Option<&Item>) -> usize {
    key.raw().len() + item.map_or(0, row_bytes)
}

fn difference_bytes((key, item): &Difference) -> usize {
    size_bytes(key, item.as_ref())
}

/// The clients' keys whose rows take no more room once they have all these changes.
fn shrinking<'a>(view: &View, changes: impl Iterator<Item = &'a Difference>) -> Result<BTreeSet<Key>> {
    let mut growth = BTreeMap::<Key, i64>::new();
    for (key, item) in changes {
        let owner = key.client_key();
        let bytes = |item: Option<&Item>| item.map_or(0, |item| size_bytes(&owner, Some(item)) as i64);
        let more_bytes = bytes(item.as_ref()) - bytes(view.item(key)?.as_ref().map(|old| &old.item));
        *growth.entry(owner).or_default() += more_bytes;
    }
    Ok(growth.into_iter().filter(|(_, bytes)| *bytes <= 0).map(|(key, _)| key).collect())
}

/// There is at least one.
pub(super) fn in_steps<T>(cx: &Cx, changes: Vec<T>, size_bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let step_bytes = cx.env(|env| env.least_step_bytes()) as usize;
    let (mut steps, mut step, mut bytes) = (Vec::new(), Vec::new(), 0);
    for change in changes {
        if bytes >= step_bytes || step.len() == STEP_ROWS {
            steps.push(std::mem::take(&mut step));
            bytes = 0;
        }
        bytes += size_bytes(&change);
        step.push(change);
    }
    steps.push(step);
    steps
}

/// Compares up to `limit` of this node's keys with those `listed`, and moves the span's start and the list past them.
/// A key whose value is missing here counts as different.
fn compare(view: &View, span: &mut Span, listed: &mut Vec<(Key, Item)>, limit: usize) -> Result<Vec<Difference>> {
    let (mut own, next) = page_of_items(view.items(span), limit, |record| Some(&record.item))?;
    span.start = next.unwrap_or(span.end.clone());
    own.reverse();
    let mut differences = Vec::new();
    for (key, item) in listed.drain(..listed.partition_point(|(key, _)| *key < span.start)) {
        while let Some((gone, _)) = own.pop_if(|(own, _)| *own < key) {
            differences.push((gone, None));
        }
        if own.pop_if(|(own, _)| *own == key).is_none_or(|(_, old)| old.item != item || old.needs_repair()) {
            differences.push((key, Some(item)));
        }
    }
    differences.extend(own.into_iter().map(|(gone, _)| (gone, None)));
    Ok(differences)
}

/// Waits until none of the replica's records are on their way to the disk.
pub(super) async fn await_synced(cx: &Cx, range: RangeId, shape: Unique) -> Served<()> {
    while !cx.with(|replicas, _| replicas.in_shape(range, shape).map(|replica| replica.group().is_synced()))? {
        cx.tick().await;
    }
    Ok(())
}
