//! Spans whose snapshots a scan has yet to confirm: whether they have changed since, and whether writes wait for them.

use oncekv_types::{Key, Moment, Span, Unique};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Guards {
    /// A guard ends as soon as its span changes.
    unchanged: BTreeMap<Unique, (Span, Moment)>,
    holds: BTreeMap<Unique, (Span, Moment)>,
}

impl Guards {
    pub fn guard(&mut self, id: Unique, span: Span, until: Moment) {
        self.unchanged.insert(id, (span, until));
    }

    /// Has new writes to the span wait.
    pub fn hold(&mut self, id: Unique, span: Span, until: Moment) {
        self.holds.insert(id, (span, until));
    }

    /// Ends the guard and the hold. Returns whether the span is known to be unchanged.
    pub fn release(&mut self, id: Unique) -> bool {
        self.holds.remove(&id);
        self.unchanged.remove(&id).is_some()
    }

    pub fn holds_back(&self, key: &Key) -> bool {
        self.holds.values().any(|(span, _)| span.contains(key))
    }

    pub(super) fn on_write(&mut self, key: &Key) {
        self.unchanged.retain(|_, (span, _)| !span.contains(key));
    }

    pub(super) fn on_change(&mut self, changed: &Span) {
        self.unchanged.retain(|_, (span, _)| !span.overlaps(changed));
    }

    pub(super) fn expire(&mut self, now: Moment) {
        self.unchanged.retain(|_, (_, until)| now < *until);
        self.holds.retain(|_, (_, until)| now < *until);
    }
}
