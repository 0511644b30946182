//! Deletes keys that no replica here owns, a few at a time.
//!
//! Keys whose range still names this node are left alone: the replica that comes for them then copies less.
//!
//! A range may have removed this node while it was away, and its other copy of a value may be damaged. So the keys go
//! only once two of its voters have confirmed that they lack no value. One of those may be wrong, but not both. A voter
//! that does lack one borrows it from here. A value that has been moved to a range of this node's is retained first.

use crate::{
    cx::Cx,
    env::Env,
    recovery::{ValueRepair, retain_orphans},
    replicas::{Replicas, disowned, rows, spares},
    task::{Served, Shared, survive},
};
use futures_util::future::join_all;
use oncekv_storage::{Result, Store, View};
use oncekv_types::{Descriptor, Key, NodeId, Span, Stamp};
use oncekv_wire::{Op, Reply};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const GAPS_PER_TICK: usize = 200;
const EVERY: Duration = Duration::from_secs(1);

pub struct Orphans {
    cx: Cx,
    repair: Arc<ValueRepair>,
    suspected: Shared<bool>,
}

impl Orphans {
    pub fn new(cx: Cx, repair: Arc<ValueRepair>) -> Self {
        Self { cx, repair, suspected: Shared::new(true) }
    }

    /// Has all keys looked over again.
    pub fn suspect(&self) {
        self.suspected.with(|suspected| *suspected = true);
    }

    pub async fn drop_forever(self: Arc<Self>) -> Served<()> {
        loop {
            self.cx.sleep(EVERY).await;
            survive(self.drop_moved_spares().await)?;
            if self.suspected.with(std::mem::take) && survive(self.drop_all().await)?.is_none() {
                self.suspect();
            }
        }
    }

    async fn drop_all(&self) -> Served<()> {
        let mut from = Key::default();
        while from < Key::END {
            match self.cx.with(|replicas, env| self.next(replicas, env, &mut from))? {
                Some((span, range)) => match self.confirm_values(&span, &range).await? {
                    Some(voter) => {
                        retain_orphans(&self.cx, &span, voter).await?;
                        self.drop_span(&span, &range).await?
                    }
                    None => self.suspect(),
                },
                None => self.cx.tick().await,
            }
        }
        Ok(())
    }

    /// For the ranges here that have had moves. A spare's value may now belong to a range that this node is no member of.
    async fn drop_moved_spares(&self) -> Served<()> {
        let mut ranges = BTreeMap::<_, (Descriptor, BTreeSet<_>)>::new();
        self.cx.with(|replicas, env| {
            for (_, key, version) in spares::list(&env.store) {
                if let Some(own) =
                    replicas.owner(&key).filter(|own| own.is_complete() && own.stamps().last_move > Stamp(0))
                {
                    ranges
                        .entry(own.range().id)
                        .or_insert_with(|| (own.range().clone(), BTreeSet::new()))
                        .1
                        .insert(version);
                }
            }
        });
        for (range, versions) in ranges.into_values() {
            if self.confirm_values(&range.span, &range).await?.is_some() {
                self.cx.with(|replicas, env| spares::reuse_or_discard(replicas, env, &versions))?;
            }
        }
        Ok(())
    }

    /// Looks a little way for orphans of a range that doesn't name this node, and moves `from` past them.
    fn next(&self, replicas: &Replicas, env: &Env, from: &mut Key) -> Result<Option<(Span, Descriptor)>> {
        for _ in 0..GAPS_PER_TICK {
            while let Some(owner) = replicas.owner(from) {
                *from = owner.range().span.end.clone();
            }
            let end = replicas.next_owned(from);
            let gap = Span { start: std::mem::replace(from, end.clone()), end };
            if gap.is_empty() {
                break;
            }
            let Some(first) = first_orphan(&env.store, &gap)? else { continue };
            let range = env.routes.find(&first).map(|route| route.range.clone());
            let span = range.as_ref().map_or(gap.clone(), |range| range.span.intersection(&gap)).from(&first);
            *from = span.end.clone();
            match range.filter(|range| range.member(env.id).is_none()) {
                Some(range) => return Ok(Some((span, range))),
                None => self.suspect(),
            }
        }
        Ok(None)
    }

    /// Returns one of the voters that have confirmed, if the values here are needless.
    async fn confirm_values(&self, span: &Span, range: &Descriptor) -> Served<Option<NodeId>> {
        let (op, deadline) =
            (Op::ConfirmValues { span: span.clone(), generation: range.generation }, self.cx.now() + EVERY);
        let (mut confirmed, mut lacking) = (Vec::new(), BTreeSet::new());
        let replies = join_all(range.voters().map(|voter| self.cx.call(voter, op.clone(), deadline))).await;
        for (voter, reply) in range.voters().zip(replies) {
            let reply = survive(reply)?;
            confirmed.extend(reply.is_some().then_some(voter));
            if let Some(Reply::Lacking(names)) = reply {
                lacking.extend(names);
            }
        }
        let is_lacking = |(_, key, version): &_| span.contains(key) && lacking.contains(version);
        let has_spare = self.cx.env(|env| spares::list(&env.store).iter().any(is_lacking));
        let are_needless = confirmed.len() >= range.voters().count().min(2)
            && !has_spare
            && !self.repair.old_keys.has_any(&self.cx, span, lacking).await?;
        Ok(confirmed.pop().filter(|_| are_needless))
    }

    async fn drop_span(&self, span: &Span, range: &Descriptor) -> Served<()> {
        loop {
            let keys = self.cx.env(|env| env.settings.step_keys * if env.store.index_is_short() { 1 } else { 4 });
            while !self.cx.env(|env| env.store.allows_step(keys)) {
                self.cx.tick().await;
            }
            // Reading them off the loop first brings them into the index's cache.
            let (view, ahead) = (self.cx.env(|env| env.store.view().clone()), span.clone());
            self.cx
                .read_index(&view, move |view: &View| view.items(&ahead).take(keys).try_for_each(|row| row.map(drop)))
                .await?;
            drop(view);
            let more = self.cx.with(|replicas, env| {
                let unchanged = env.routes.find(&span.start).is_some_and(|route| route.range == *range);
                if !unchanged || replicas.owners_within(span).next().is_some() {
                    self.suspect();
                    return Ok(false);
                }
                disowned::drop_some(replicas, env, span, keys)
            })?;
            if !more {
                return Ok(());
            }
            self.cx.tick().await;
        }
    }
}

/// For a span that no replica here owns.
pub fn has_orphans(store: &Store, gap: &Span) -> Result<bool> {
    Ok(first_orphan(store, gap)?.is_some())
}

fn first_orphan(store: &Store, gap: &Span) -> Result<Option<Key>> {
    let spares = spares::list(store).into_iter().map(|(_, key, _)| key).filter(|key| gap.contains(key));
    Ok(spares.chain(rows::first_key(store.view(), gap)?).min())
}
