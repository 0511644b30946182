//! The processes that have called this one lately.
//!
//! A process gets a lease on a table only by calling others: most of the system range's voters, or half of the table's
//! vouchers. So these lists together name every holder, even one that shares its name or that has no record yet.

use oncekv_types::{BootId, Moment, Unique, timeouts::LEASE_AT_MOST};
use std::collections::{BTreeMap, BTreeSet};

pub struct Callers {
    last_calls: BTreeMap<BootId, Moment>,
}

impl Callers {
    /// An id that no process has stands for those that called this node's last process.
    pub(super) fn new(now: Moment) -> Self {
        Self { last_calls: [(BootId::default(), now)].into() }
    }

    pub fn note(&mut self, now: Moment, call: Unique) {
        if self.last_calls.insert(call.boot, now).is_none() {
            self.expire(now);
        }
    }

    pub fn within_a_lease(&mut self, now: Moment) -> BTreeSet<BootId> {
        self.expire(now);
        self.last_calls.keys().copied().collect()
    }

    fn expire(&mut self, now: Moment) {
        self.last_calls.retain(|_, called| now < *called + LEASE_AT_MOST);
    }
}
