//! A value that a forced recovery has undone may have had the same `Last-Modified` as the one that is left.
//!
//! Later dates need no mark, since [a get](crate::reads::get) allows for those.

use super::Remains;
use crate::replicas::intents::{self, Aim};
use oncekv_storage::{Place, Result, Store};
use oncekv_types::{MOST_AHEAD_S, Span, Stamp, Stamps};

/// A date has only seconds, and leaders' clocks differ.
const SLACK_MS: u64 = 3000;
/// Of rows, which are all in memory until the next checkpoint.
const MOST_BYTES: u64 = 64 << 20;

impl Remains {
    /// For the span's last values, those of open batches, and those of keys that are known to have lost a write.
    /// The likeliest go first, and it leaves room for the checkpoint that ends the recovery.
    pub fn mark_shared_dates(&self, store: &mut Store, span: &Span) -> Result<()> {
        let (view, mut last, mut doubted) = (store.view().clone(), self.stamps.last, Vec::new());
        let ms = |stamp: Stamp| stamp.reached_at().0;
        for row in view.items(span) {
            let (key, record) = row?;
            let item = &record.item;
            last = last.max(item.stamp());
            // A date that was ahead passes to later values as a whole second.
            let ahead_ms = if item.modified_unix_ms.is_multiple_of(1000) { 1000 * MOST_AHEAD_S } else { 0 };
            let shared_until_ms =
                if self.setbacks.contains_key(&key) { u64::MAX } else { ms(item.stamp()) + SLACK_MS + ahead_ms };
            if shared_until_ms >= ms(last) && item.stamped.is_some_and(|it| !it.shares_date) && !key.is_hidden() {
                doubted.push((shared_until_ms, key));
            }
        }
        doubted.retain(|&(shared_until_ms, _)| shared_until_ms >= ms(last));
        doubted.sort_unstable();
        let spare_bytes = store.spare_row_bytes();
        let kept_bytes = spare_bytes - MOST_BYTES.min(spare_bytes / 2);
        for row in intents::within(&view, span) {
            let (key, mut intent) = row?;
            if let Aim::Take(taking) = &mut intent.aim
                && store.spare_row_bytes() > kept_bytes
            {
                taking.stamped.shares_date = true;
                intents::add(store, &mut Stamps::default(), &key, &intent);
            }
        }
        while let Some((_, key)) = doubted.pop().filter(|_| store.spare_row_bytes() > kept_bytes) {
            let Some(old) = view.item(&key)? else { continue };
            let mut item = old.item.clone();
            item.stamped.iter_mut().for_each(|stamped| stamped.shares_date = true);
            store.put(&key, Some(&old), item, old.as_of, Place::default());
        }
        Ok(())
    }
}
