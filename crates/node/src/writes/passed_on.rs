//! The attempts that have reached a leader through a go-between, or that their callers have barred.
//!
//! Invariant: an attempt is admitted or barred, and never both.

use oncekv_types::{ClusterTime, Version};
use std::collections::BTreeSet;

/// Each with its expiry.
#[derive(Default)]
pub struct PassedOn(BTreeSet<(ClusterTime, Version)>);

impl PassedOn {
    /// False if it has been barred. One that has expired is refused later.
    pub fn admit(&mut self, now: ClusterTime, expiry: ClusterTime, attempt: Version) -> bool {
        while self.0.first().is_some_and(|&(expiry, _)| expiry < now) {
            self.0.pop_first();
        }
        self.0.insert((expiry, attempt))
    }

    /// False if it may have been admitted.
    pub fn bar(&mut self, now: ClusterTime, expiry: ClusterTime, attempt: Version) -> bool {
        now <= expiry && self.admit(now, expiry, attempt)
    }
}

#[test]
fn an_attempt_is_never_both_admitted_and_barred() {
    let (mut passed_on, [now, expiry, later]) = (PassedOn::default(), [1, 2, 3].map(ClusterTime));
    let [first, second] = [1, 2].map(|serial| Version { serial, ..Version::default() });
    assert!(passed_on.admit(now, expiry, first) && !passed_on.bar(expiry, expiry, first));
    assert!(passed_on.bar(now, expiry, second) && !passed_on.admit(expiry, expiry, second));
    assert!(!passed_on.bar(later, expiry, first));
}
