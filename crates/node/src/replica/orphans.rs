//! Deletes keys that no replica here owns, a few at a time.
//!
//! Keys whose range still names this node are left alone: the replica that comes for them then copies less.
//!
//! A range may have removed this node while it was away, and its other copy of a value may be damaged. So the keys go
//! only once two of its voters have vouched that they lack no value. One of those may be wrong, but not both. A voter
//! that does lack one borrows it from here.

use super::{Holding, receipts};
use crate::{
    core::Core,
    task::{Cx, Fail, Served, survive},
};
use futures_util::future::join_all;
use oncekv_storage::{Result, Shelf};
use oncekv_types::{Descriptor, Key, NodeId, Span};
use oncekv_wire::Op;
use std::time::Duration;

const KEYS_PER_TICK: usize = 4000;
const GAPS_PER_TICK: usize = 200;
const EVERY: Duration = Duration::from_secs(1);

pub async fn drop_orphans_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(EVERY).await;
        let mut from =
            cx.with(|core| if std::mem::take(&mut core.may_have_orphans) { Key::default() } else { Key::END });
        while from < Key::END {
            let Some((span, range)) = cx.with(|core| core.next_orphans(&mut from))? else {
                cx.tick().await;
                continue;
            };
            if !is_vouched_for(&cx, &span, &range).await? {
                cx.core().may_have_orphans = true;
                continue;
            }
            while cx.with(|core| core.drop_orphans(&span, &range))? {
                cx.tick().await;
            }
        }
    }
}

async fn is_vouched_for(cx: &Cx, span: &Span, range: &Descriptor) -> Served<bool> {
    let (op, deadline) = (Op::Vouch { span: span.clone(), generation: range.generation }, cx.now() + EVERY);
    let mut missing = range.voters().count().min(2);
    for reply in join_all(range.voters().map(|voter| cx.call(voter, op.clone(), deadline))).await {
        missing = missing.saturating_sub(survive(reply)?.is_some().into());
    }
    Ok(missing == 0)
}

impl Core {
    /// Serves [`Op::Vouch`].
    pub fn vouch(&mut self, former: NodeId, span: &Span, generation: u64) -> Served<()> {
        let current = self.owner(&span.start).is_some_and(|owner| {
            let range = owner.range();
            owner.holding == Holding::Whole && range.generation >= generation && range.span.end >= span.end
        });
        if current && self.store.needing_repair(span, 1)?.is_empty() {
            return Ok(());
        }
        self.recovery.former_members.insert(former, self.now.moment + 30 * EVERY);
        self.watch(former);
        Err(if current { Fail::Lost } else { self.elsewhere(&span.start) })
    }

    /// Looks a little way for orphans of a range that doesn't name this node, and moves `from` past them.
    fn next_orphans(&mut self, from: &mut Key) -> Result<Option<(Span, Descriptor)>> {
        for _ in 0..GAPS_PER_TICK {
            while let Some(owner) = self.owner(from) {
                *from = owner.range().span.end.clone();
            }
            let end = self.owners.range(&*from..).next().map_or(Key::END, |(start, _)| start.clone());
            let gap = Span { start: std::mem::replace(from, end.clone()), end };
            if gap.is_empty() {
                break;
            }
            let Some(first) = self.first_orphan(&gap)? else { continue };
            let range = self.routes.find(&first).map(|route| route.range.clone());
            let span = range.as_ref().map_or(gap.clone(), |range| range.span.intersection(&gap)).from(&first);
            *from = span.end.clone();
            match range.filter(|range| range.member(self.id).is_none()) {
                Some(range) => return Ok(Some((span, range))),
                None => self.may_have_orphans = true,
            }
        }
        Ok(None)
    }

    fn first_orphan(&self, gap: &Span) -> Result<Option<Key>> {
        let view = self.store.view();
        let item = view.items(gap).next().transpose()?.map(|(key, _)| key);
        let receipt = receipts::within(view, gap, &[]).next().transpose()?.map(|(key, _)| receipts::owner(&key));
        let spares = self.spares().into_iter().map(|(_, key, _)| key).filter(|key| gap.contains(key));
        Ok(spares.chain(item).chain(receipt).min())
    }

    /// One step. Returns whether another is needed.
    fn drop_orphans(&mut self, span: &Span, range: &Descriptor) -> Result<bool> {
        let unchanged = self.routes.find(&span.start).is_some_and(|route| route.range == *range);
        if !unchanged || self.owners_within(span).next().is_some() {
            self.may_have_orphans = true;
            return Ok(false);
        }
        for (at, ..) in self.spares().into_iter().filter(|(_, key, _)| span.contains(key)) {
            self.discard_spare(at);
        }
        let (view, mut dropped) = (self.store.view().clone(), 0);
        for row in view.items(span).take(KEYS_PER_TICK) {
            let (key, record) = row?;
            self.store.delete(&key, &record);
            dropped += 1;
        }
        for row in receipts::within(&view, span, &[]).take(KEYS_PER_TICK - dropped) {
            self.store.unshelve(Shelf::Receipts, &row?.0);
            dropped += 1;
        }
        Ok(dropped == KEYS_PER_TICK)
    }
}
