//! Remembers which versions the target may have erased by a rule that the source had lengthened. A mirror can't copy a kept version,
//! so a [sweep](super::versions) counts each that the source still has as a conflict.
//!
//! Invariant: the note of records has such a rule's mark before the target loses that rule.

use super::claims::replaced_unix_ms;
use crate::rules::{Policy, Table, prefixes_of, spans_that_differ};
use oncekv_api::mirror::{Notes, Plan};
use oncekv_client::Record;
use std::collections::BTreeMap;

/// With a prefix, it names the time up to which that one's replaced versions may be gone.
const MARK: &str = "erased/";

pub fn is_mark(name: &str) -> bool {
    name.starts_with(MARK)
}

/// For a target whose rules change from `old` to `new` by that time. Says whether any version may be gone.
pub fn mark(note: &mut BTreeMap<String, u64>, [old, new]: [&Table; 2], unix_ms: u64) -> bool {
    let mut is_any = false;
    for span in spans_that_differ(old, new) {
        if let Some(up_to) = Policy::of(old, &span).erased_early_up_to(&Policy::of(new, &span), unix_ms) {
            let noted = note.entry(format!("{MARK}{span}")).or_default();
            (*noted, is_any) = (up_to.max(*noted), true);
        }
    }
    is_any
}

pub struct Erased {
    up_to: BTreeMap<String, u64>,
    /// What the source replaced before then was never at the target.
    from_unix_ms: u64,
}

impl Erased {
    pub fn new(notes: &Notes, plan: &Plan) -> Self {
        let names = notes.records().into_iter().flat_map(|(note, _)| note);
        Self {
            up_to: names.filter_map(|(name, &up_to)| Some((name.strip_prefix(MARK)?.into(), up_to))).collect(),
            from_unix_ms: if plan.generation == 1 { plan.began_unix_ms } else { 0 },
        }
    }

    pub fn is_empty(&self) -> bool {
        self.up_to.values().all(|&up_to| up_to < self.from_unix_ms)
    }

    /// For one of the source's.
    pub fn covers(&self, record: &Record) -> bool {
        let mut marks = prefixes_of(&record.key).filter_map(|prefix| self.up_to.get(prefix));
        let is_within = |&up_to| replaced_unix_ms(record).is_some_and(|it| (self.from_unix_ms..=up_to).contains(&it));
        !record.deleted && marks.any(is_within)
    }
}
