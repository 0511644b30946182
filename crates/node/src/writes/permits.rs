//! Checks writes' permits against this node's copies of the cluster's tables, such as the access keys.
//!
//! The node that took a write has checked already, but it may have been paused since. The front ends keep the copies.
//!
//! A revocation doesn't wait for a silent node beyond its lease. So a leader proposes a write only under a lease too.

use oncekv_types::{Error, Moment, NameHash, Permit, Response, TableCopy, TableReport, Version};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Permits {
    /// Each with the end of its lease.
    tables: BTreeMap<NameHash, (Box<TableCopy>, Moment)>,
    under_way: BTreeMap<Version, Permit>,
}

impl Permits {
    pub fn share(&mut self, copy: Box<TableCopy>, leased_until: Moment) {
        self.tables.insert(copy.table, (copy, leased_until));
    }

    pub fn report(&self, table: NameHash, askers_serial: Option<u64>) -> Response {
        let Some((copy, _)) = self.tables.get(&table) else { return Response::Absent };
        Response::Table(TableReport {
            serial: copy.serial,
            finishing: self.under_way.values().any(|permit| copy.voids(permit)),
            copy: (Some(copy.serial) > askers_serial).then(|| copy.clone()),
        })
    }

    pub(super) fn begin(&mut self, write: Version, permit: Permit) -> Result<(), Error> {
        if self.tables.get(&permit.table).ok_or(Error::Unavailable)?.0.voids(&permit) {
            return Err(Error::Revoked);
        }
        self.under_way.insert(write, permit);
        Ok(())
    }

    /// Whether the write has a permit, which a copy let in whose lease has now run out.
    pub(super) fn has_lapsed(&self, write: Version, now: Moment) -> bool {
        self.under_way.get(&write).is_some_and(|permit| self.tables[&permit.table].1 <= now)
    }

    pub(super) fn end(&mut self, write: Version) {
        self.under_way.remove(&write);
    }
}
