//! This node's copy of the rules, which its front ends keep fresh.
//!
//! A change of the rules is answered only once each range that it bears on has noted its serial. So a leader needs no lease to
//! know that its copy is good, and writes go on while the system range is down.

use oncekv_types::{NameHash, RULES, Rules, TableCopy, Version};
use std::sync::Arc;

#[derive(Default)]
pub struct RulesCopy {
    rules: Arc<Rules>,
    serial: u64,
    version: Option<Version>,
    /// The system range had no other copy, at a time after this change.
    confirmed: u64,
}

impl RulesCopy {
    /// It ignores other tables.
    pub fn share(&mut self, copy: &TableCopy) {
        if copy.table != NameHash::of(RULES) {
            return;
        }
        if copy.serial != self.serial {
            self.rules = Arc::new(serde_json::from_slice(&copy.bytes).expect("the front end has parsed it"));
        }
        (self.serial, self.version) = (copy.serial, copy.version);
    }

    /// Ask [`Replica::knows_rules`](crate::replicas::Replica::knows_rules) before acting on them.
    pub fn latest(&self) -> &Arc<Rules> {
        &self.rules
    }

    /// It has this change, unless `recover` has undone that.
    pub fn serial(&self) -> u64 {
        self.serial.max(self.confirmed)
    }

    /// A read that began after the change has found this version of the table.
    pub fn confirm(&mut self, serial: u64, found: Option<Version>) {
        if found == self.version {
            self.confirmed = serial;
        }
    }
}
