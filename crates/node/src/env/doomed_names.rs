//! The receipts whose keys' names a purge had to leave on this node. `purge/erasures.rs` erases them once they expire.
//!
//! A copy of a range takes its receipts along, and with them this debt.

use crate::records;
use bytes::Bytes;
use oncekv_storage::Store;
use oncekv_types::{Moment, checksum};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Longer than `oncekv purge` tries to reach a node. So of two nodes that it purges, one counts as being purged from
/// when the first begins until the last has listed its receipts.
const PURGE_LASTS: Duration = Duration::from_secs(60);

/// Checksums of the receipts' keys.
pub type Doomed = Arc<BTreeSet<u64>>;

#[derive(Default)]
pub struct DoomedNames {
    /// `None` unless an erasure is owed.
    receipts: Option<Doomed>,
    purged_until: Moment,
}

impl DoomedNames {
    pub fn receipts(&self) -> Option<&Doomed> {
        self.receipts.as_ref()
    }

    /// Call it whenever a purge asks anything of this node.
    pub fn note_purge(&mut self, now: Moment) {
        self.purged_until = now + PURGE_LASTS;
    }

    /// Which of the receipts that are copied from or to this node are doomed. During a purge, any may be.
    pub fn among<'a>(&self, now: Moment, receipt_keys: impl Iterator<Item = &'a Bytes>) -> Vec<u64> {
        let is_doomed = |sum: &u64| now < self.purged_until || self.receipts().is_some_and(|it| it.contains(sum));
        receipt_keys.map(|key| checksum(key)).filter(is_doomed).collect()
    }

    pub(super) fn add(&mut self, store: &mut Store, receipts: impl IntoIterator<Item = u64>) {
        records::save_owed_erasure(store, true);
        Arc::make_mut(self.receipts.get_or_insert_default()).extend(receipts);
    }

    /// Returns false if more have been added since `erased` was taken.
    pub(super) fn settle(&mut self, store: &mut Store, erased: &Doomed) -> bool {
        let is_all = self.receipts.take_if(|receipts| Arc::ptr_eq(receipts, erased)).is_some();
        records::save_owed_erasure(store, !is_all);
        is_all
    }
}
