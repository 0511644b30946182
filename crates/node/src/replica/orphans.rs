//! Deletes keys that no replica here owns, a few at a time.
//!
//! Keys whose range still names this node are left alone: the replica that comes for them then copies less.

use super::receipts;
use crate::{
    core::Core,
    task::{Cx, Served},
};
use oncekv_storage::{Result, Shelf};
use oncekv_types::{Key, Span};
use std::time::Duration;

const KEYS_PER_TICK: usize = 4000;

pub async fn drop_orphans_forever(cx: Cx) -> Served<()> {
    loop {
        cx.sleep(Duration::from_secs(1)).await;
        let mut from =
            cx.with(|core| if std::mem::take(&mut core.may_have_orphans) { Key::default() } else { Key::END });
        while from < Key::END {
            cx.with(|core| core.drop_orphans(&mut from))?;
            cx.tick().await;
        }
    }
}

impl Core {
    /// False once the key's range is known not to name this node.
    pub fn may_come_to_own(&self, key: &Key) -> bool {
        self.routes.find(key).is_none_or(|route| route.range.member(self.id).is_some())
    }

    /// One step, which moves `from` on.
    fn drop_orphans(&mut self, from: &mut Key) -> Result<()> {
        let mut budget = KEYS_PER_TICK;
        while *from < Key::END && budget > 0 {
            if let Some(owner) = self.owner(from) {
                *from = owner.range().span.end.clone();
                continue;
            }
            let gap = Span {
                start: from.clone(),
                end: self.owners.range(&*from..).next().map_or(Key::END, |(start, _)| start.clone()),
            };
            let view = self.store.view().clone();
            let first_item = view.items(&gap).next().transpose()?.map(|(key, _)| key);
            let first_receipt =
                receipts::within(&view, &gap, &[]).next().transpose()?.map(|(key, _)| receipts::owner(&key));
            budget = budget.saturating_sub(20);
            let Some(first) = first_item.into_iter().chain(first_receipt).min() else {
                *from = gap.end;
                continue;
            };
            let route = self.routes.find(&first);
            let span = route.map_or(gap.clone(), |route| route.range.span.intersection(&gap)).from(&first);
            if self.may_come_to_own(&first) {
                (*from, self.may_have_orphans) = (span.end, true);
                continue;
            }
            for row in view.items(&span).take(budget + 1) {
                let (key, record) = row?;
                self.store.delete(&key, &record);
                budget = budget.saturating_sub(1);
            }
            for row in receipts::within(&view, &span, &[]).take(budget + 1) {
                self.store.unshelve(Shelf::Receipts, &row?.0);
                budget = budget.saturating_sub(1);
            }
            *from = first;
        }
        Ok(())
    }
}
