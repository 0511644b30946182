//! A value that a forced recovery has undone may have had the same `Last-Modified` as the one that is left.
//!
//! A [blind span](oncekv_types::BlindSpans) covers the range's last writes. Marks in the rows are for keys that have lost an earlier one.

use super::Remains;
use crate::replicas::intents::{self, Aim};
use oncekv_storage::{Place, Result, Store};
use oncekv_types::{Key, MOST_AHEAD_S, Span, Stamp, Stamps};

/// A date has only seconds, and leaders' clocks differ.
const SLACK_MS: u64 = 3000;
/// Of rows, which are all in memory until the next checkpoint.
const MOST_BYTES: u64 = 64 << 20;

impl Remains {
    /// For the keys that are known to have lost a write. If the time of the range's last entry `is_unknown`, as before format 7,
    /// also for its last values and those of open batches.
    ///
    /// It leaves room for the checkpoint that ends the recovery. Returns the earliest date that it has left unmarked for that.
    pub fn mark_shared_dates(&self, store: &mut Store, span: &Span, is_unknown: bool) -> Result<Option<u64>> {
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
        doubted.retain(|&(shared_until_ms, _)| shared_until_ms >= if is_unknown { ms(last) } else { u64::MAX });
        doubted.sort_unstable();
        let spare_bytes = store.spare_row_bytes();
        let kept_bytes = spare_bytes - MOST_BYTES.min(spare_bytes / 2);
        for row in intents::within(&view, span).filter(|_| is_unknown) {
            let (key, mut intent) = row?;
            if let Aim::Take(taking) = &mut intent.aim
                && store.spare_row_bytes() > kept_bytes
            {
                taking.stamped.shares_date = true;
                intents::add(store, &mut Stamps::default(), &key, &intent);
            }
        }
        while let Some((_, key)) = doubted.pop_if(|_| store.spare_row_bytes() > kept_bytes) {
            let Some(old) = view.item(&key)? else { continue };
            let mut item = old.item.clone();
            item.stamped.iter_mut().for_each(|stamped| stamped.shares_date = true);
            store.put(&key, Some(&old), item, old.as_of, Place::default())?;
        }
        let date = |(_, key): &(u64, Key)| Ok(view.item(key)?.map(|record| record.item.modified_unix_ms));
        Ok(doubted.iter().map(date).collect::<Result<Vec<_>>>()?.into_iter().flatten().min())
    }
}
