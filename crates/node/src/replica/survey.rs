//! Walks a range's keys, a few at a time: to count them exactly after a split, or to find where to split.

use super::Count;
use crate::{
    core::Core,
    task::{Cx, Served, survive},
};
use oncekv_storage::View;
use oncekv_types::{Item, Key, RangeId, Span};
use std::ops::ControlFlow;

/// About 5 ms of work.
const KEYS_PER_TICK: usize = 15_000;

/// The shortest key above `below`, and at most `above`. Between two folders, it keeps each in one piece.
pub fn boundary(below: &Key, above: &Key) -> Key {
    let shared = below.raw().iter().zip(above.raw()).take_while(|(a, b)| a == b).count();
    let rest_of_character = above.raw()[shared + 1..].iter().take_while(|&&byte| byte & 0xc0 == 0x80).count();
    Key::from_raw(&above.raw()[..shared + 1 + rest_of_character])
}

struct Surveyor {
    cx: Cx,
    budget: usize,
}

pub async fn survey_forever(cx: Cx) -> Served<()> {
    let mut surveyor = Surveyor { cx: cx.clone(), budget: 0 };
    loop {
        cx.tick().await;
        surveyor.budget = KEYS_PER_TICK;
        let (estimated, oversized) = cx.with(|core| {
            let whole = || core.replicas.iter().filter(|(_, replica)| replica.group.is_whole());
            let estimated: Vec<_> = whole().filter(|(_, replica)| replica.count.estimated).map(|(&id, _)| id).collect();
            (estimated, whole().map(|(&id, _)| id).filter(|&id| core.is_oversized(id)).collect::<Vec<_>>())
        });
        for range in estimated {
            survive(surveyor.recount(range).await)?;
        }
        for range in oversized {
            survive(surveyor.split(range).await)?;
        }
    }
}

impl Core {
    fn is_oversized(&self, range: RangeId) -> bool {
        self.replicas.get(&range).is_some_and(|replica| {
            let tally = replica.count.tally();
            let large = tally.bytes > self.settings.range_max_bytes || tally.keys > self.settings.range_max_keys;
            let ordered = replica.halve_at == Some(replica.range().generation);
            (large || ordered) && tally.keys > 1 && !replica.count.estimated && self.may_reshape(range)
        })
    }
}

impl Surveyor {
    async fn walk(
        &mut self,
        view: &View,
        mut span: Span,
        mut visit: impl FnMut(Key, &Item) -> ControlFlow<()>,
    ) -> Served<()> {
        loop {
            let mut next = None;
            for row in view.items(&span) {
                let (key, record) = row?;
                if self.budget == 0 {
                    next = Some(key);
                    break;
                }
                self.budget -= 1;
                if visit(key, &record.item).is_break() {
                    break;
                }
            }
            let Some(next) = next else { return Ok(()) };
            span.start = next;
            self.cx.tick().await;
            self.budget = KEYS_PER_TICK;
        }
    }

    fn snapshot(&self, range: RangeId) -> Option<(View, Span, Count, oncekv_types::Unique)> {
        let core = self.cx.core();
        let replica = core.replicas.get(&range).filter(|replica| replica.group.is_whole())?;
        Some((core.store.view().clone(), replica.range().span.clone(), replica.count, replica.shape))
    }

    async fn recount(&mut self, range: RangeId) -> Served<()> {
        let Some((view, span, estimate, shape)) = self.snapshot(range) else { return Ok(()) };
        let mut exact = Count::default();
        let count = |_, item: &Item| {
            exact.replace(None, Some(item));
            ControlFlow::Continue(())
        };
        self.walk(&view, span, count).await?;
        let mut core = self.cx.core();
        let replica = core.replica_in_shape(range, shape)?;
        let Count { keys, bytes, .. } = replica.count;
        replica.count = Count {
            keys: keys - estimate.keys + exact.keys,
            bytes: bytes - estimate.bytes + exact.bytes,
            estimated: false,
        };
        replica.changed = true;
        Ok(())
    }

    /// Splits in the middle fifth, where neighbouring keys differ soonest.
    async fn split(&mut self, range: RangeId) -> Served<()> {
        let Some((view, span, count, shape)) = self.snapshot(range) else { return Ok(()) };
        let by_bytes = self.cx.with(|core| count.tally().keys <= core.settings.range_max_keys);
        let total = if by_bytes { count.bytes } else { count.keys };
        let (mut passed, mut previous, mut best) = (0, None, None::<Key>);
        let consider = |key: Key, item: &Item| {
            if let Some(previous) = &previous {
                let here = boundary(previous, &key);
                // Before the middle, the latest gap stands in, in case a large value covers all of it.
                let before_middle = passed * 5 <= total * 2;
                if best.as_ref().is_none_or(|best| before_middle || here.raw().len() < best.raw().len()) {
                    best = Some(here);
                }
            }
            passed += if by_bytes { item.size_bytes() as i64 } else { 1 };
            previous = Some(key);
            if passed * 5 > total * 3 && best.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.walk(&view, span, consider).await?;
        let mut core = self.cx.core();
        core.replica_in_shape(range, shape)?;
        best.into_iter().for_each(|at| core.propose_split(range, at));
        Ok(())
    }
}
