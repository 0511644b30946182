//! Checks writes' permits against this node's copies of the cluster's tables, such as the access keys.
//!
//! The node that took a write has checked already, but it may have been paused since. The front ends keep the copies.

use oncekv_types::{Error, NameHash, Permit, Response, TableCopy, TableReport, Version};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Permits {
    tables: BTreeMap<NameHash, Box<TableCopy>>,
    under_way: BTreeMap<Version, Permit>,
}

impl Permits {
    pub fn share(&mut self, copy: Box<TableCopy>) {
        self.tables.insert(copy.table, copy);
    }

    pub fn report(&self, table: NameHash, askers_serial: Option<u64>) -> Response {
        let Some(copy) = self.tables.get(&table) else { return Response::Absent };
        Response::Table(TableReport {
            serial: copy.serial,
            finishing: self.under_way.values().any(|permit| copy.voids(permit)),
            copy: (Some(copy.serial) > askers_serial).then(|| copy.clone()),
        })
    }

    pub(super) fn begin(&mut self, write: Version, permit: Permit) -> Result<(), Error> {
        if self.tables.get(&permit.table).ok_or(Error::Unavailable)?.voids(&permit) {
            return Err(Error::Revoked);
        }
        self.under_way.insert(write, permit);
        Ok(())
    }

    pub(super) fn end(&mut self, write: Version) {
        self.under_way.remove(&write);
    }
}
