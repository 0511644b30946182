//! Checks writes' permits against this node's copies of the cluster's tables, such as the access keys.
//!
//! The node that took a write has checked already, but it may have been paused since. The front ends keep the copies.
//!
//! A revocation doesn't wait for a silent node beyond its lease. So a leader proposes a write only under a lease too.

use crate::{cx::Cx, task::Shared};
use oncekv_service::Response;
use oncekv_types::{Error, Moment, NameHash, Permit, ReportingProcess, TableCopy, TableReport, Version};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A node that can reach the others again has a new lease within this time.
const RENEWAL: Duration = Duration::from_millis(1500);

/// Lets a write in. Just after a cut has healed or the node has started, that waits for a lease.
pub(super) async fn begin(cx: &Cx, permits: &Shared<Permits>, write: Version, permit: Permit) -> Result<(), Error> {
    if !permit.is_revocable() {
        return Ok(());
    }
    let give_up = cx.now() + RENEWAL;
    let awaits_lease = |now| now < give_up && permits.with(|permits| permits.awaits_lease(&permit, now));
    while awaits_lease(cx.now()) {
        cx.tick().await;
    }
    permits.with(|permits| permits.begin(write, permit))
}

#[derive(Default)]
pub struct Permits {
    /// Each with the end of its lease.
    tables: BTreeMap<NameHash, (Box<TableCopy>, Moment)>,
    under_way: BTreeMap<Version, Permit>,
    /// Those of them that a copy voids which came after a lapse. That revocation may have been acknowledged already.
    revoked_unleased: BTreeSet<Version>,
}

impl Permits {
    pub fn share(&mut self, copy: Box<TableCopy>, leased_until: Moment, now: Moment) {
        if self.tables.get(&copy.table).is_some_and(|(_, until)| *until <= now) {
            let void = self.under_way.iter().filter(|(_, permit)| copy.voids(permit));
            self.revoked_unleased.extend(void.map(|(&write, _)| write));
        }
        self.tables.insert(copy.table, (copy, leased_until));
    }

    pub fn report(&self, table: NameHash, askers_serial: Option<u64>, process: ReportingProcess) -> Response {
        let Some((copy, _)) = self.tables.get(&table) else { return Response::Absent };
        Response::Table(TableReport {
            serial: copy.serial,
            finishing: self.under_way.values().any(|permit| copy.voids(permit)),
            copy: (Some(copy.serial) > askers_serial).then(|| copy.clone()),
            process: Some(process.into()),
        })
    }

    fn awaits_lease(&self, permit: &Permit, now: Moment) -> bool {
        self.tables.get(&permit.table).is_none_or(|(copy, leased_until)| *leased_until <= now && !copy.voids(permit))
    }

    fn begin(&mut self, write: Version, permit: Permit) -> Result<(), Error> {
        if self.tables.get(&permit.table).ok_or(Error::Unavailable)?.0.voids(&permit) {
            return Err(Error::Revoked);
        }
        self.under_way.insert(write, permit);
        Ok(())
    }

    /// Whether the write has a permit that may have been revoked with no wait for it.
    pub(super) fn has_lapsed(&self, write: Version, now: Moment) -> bool {
        let is_unleased = |permit: &Permit| self.tables[&permit.table].1 <= now;
        self.revoked_unleased.contains(&write) || self.under_way.get(&write).is_some_and(is_unleased)
    }

    pub(super) fn end(&mut self, write: Version) {
        self.under_way.remove(&write);
        self.revoked_unleased.remove(&write);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_lease_does_not_revive_a_write_whose_key_was_revoked_while_there_was_none() {
        let [table, record] = ["keys", "ada"].map(NameHash::of);
        let copy = |serial, records: &[NameHash]| {
            let records = records.iter().copied().collect();
            Box::new(TableCopy { table, serial, records, version: None, bytes: "{}".into(), vouchers: None })
        };
        let (at, write) = (|seconds| Moment(Duration::from_secs(seconds)), Version::default());
        for (renewed_at, has_lapsed) in [(at(2), false), (at(4), true)] {
            let mut permits = Permits::default();
            permits.share(copy(1, &[record]), at(3), at(0));
            permits.begin(write, Permit { table, serial: 1, record, tenant: None }).unwrap();
            permits.share(copy(2, &[]), at(7), renewed_at);
            assert_eq!(permits.has_lapsed(write, at(5)), has_lapsed);
        }
    }
}
