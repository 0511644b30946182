//! This node's copy of the rules, which its front ends keep fresh.
//!
//! A change of the rules is answered only once each range that it bears on has noted its serial. So a leader needs no lease to
//! know that its copy is good, and writes go on while the system range is down.

use oncekv_types::{NameHash, RULES, Rules, TableCopy};
use std::sync::Arc;

#[derive(Default)]
pub struct RulesCopy {
    rules: Arc<Rules>,
    /// They have this change, unless `recover` has undone that.
    serial: u64,
    /// The front ends share their copy again each second, and the node may have read a later one itself.
    shared_serial: u64,
    /// The system range's latest era in which they are known to need no admin's confirmation.
    confirmed_era: u64,
    /// An era of the system range, and the serial that its recovery kept, until an admin has confirmed that.
    kept_by_recovery: (u64, Option<u64>),
}

impl RulesCopy {
    /// It ignores other tables.
    pub fn share(&mut self, copy: &TableCopy) {
        if copy.table == NameHash::of(RULES) && copy.serial != self.shared_serial {
            self.shared_serial = copy.serial;
            self.replace(copy.serial, &copy.bytes);
        }
    }

    pub fn replace(&mut self, serial: u64, table: &[u8]) {
        (self.serial, self.rules) = (serial, Arc::new(serde_json::from_slice(table).expect("a front end wrote it")));
    }

    /// Ask [`Replica::knows_rules`](crate::replicas::Replica::knows_rules) before acting on them.
    pub fn latest(&self) -> &Arc<Rules> {
        &self.rules
    }

    pub fn confirmed_era(&self) -> u64 {
        self.confirmed_era
    }

    pub fn confirm(&mut self, era: u64) {
        self.confirmed_era = era;
    }

    pub fn kept_by_recovery(&self) -> (u64, Option<u64>) {
        self.kept_by_recovery
    }

    /// A range that waited for the confirmation has noted no change meanwhile, so the rules must be read again.
    pub fn note_kept_by_recovery(&mut self, era: u64, serial: Option<u64>) {
        if std::mem::replace(&mut self.kept_by_recovery, (era, serial)).1.is_some() && serial.is_none() {
            self.serial = 0;
        }
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }
}
