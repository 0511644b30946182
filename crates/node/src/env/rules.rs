//! This node's copy of the rules, which its front ends keep fresh.
//!
//! A change of the rules is answered only once every lease on an older copy has ended, and each range that it bears on has
//! noted its serial. So a copy is good for a range by either of the two, and writes go on while the system range is down.

use oncekv_types::{Moment, NameHash, RULES, Rules, TableCopy};
use std::sync::Arc;

#[derive(Default)]
pub struct RulesCopy {
    rules: Arc<Rules>,
    serial: u64,
    leased_until: Moment,
}

impl RulesCopy {
    /// It ignores other tables.
    pub fn share(&mut self, copy: &TableCopy, leased_until: Moment) {
        if copy.table != NameHash::of(RULES) {
            return;
        }
        if copy.serial != self.serial {
            self.rules = Arc::new(serde_json::from_slice(&copy.bytes).expect("the front end has parsed it"));
        }
        (self.serial, self.leased_until) = (copy.serial, leased_until);
    }

    /// Ask [`Replica::knows_rules`](crate::replicas::Replica::knows_rules) before acting on them.
    pub fn latest(&self) -> &Arc<Rules> {
        &self.rules
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    pub fn is_leased(&self, now: Moment) -> bool {
        now < self.leased_until
    }
}
