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
/// What was due by the rules that the source had `lately` might as well have gone there, and doesn't count.
pub fn mark(note: &mut BTreeMap<String, u64>, [old, new]: [&Table; 2], lately: Option<&Table>, unix_ms: u64) -> bool {
    let up_to = |span: &str| {
        let by = |table| Policy::of(old, span).erased_early_up_to(&Policy::of(table, span), unix_ms);
        by(new).filter(|_| lately.is_none_or(|lately| by(lately).is_some()))
    };
    let mut spans = spans_that_differ(old, new);
    if spans.iter().all(|span| up_to(span).is_none()) {
        return false;
    }
    // A key goes by its longest prefix, so the spans that have lost nothing get a mark too.
    let before = marks(note);
    spans.extend(before.keys().cloned());
    note.extend(
        spans.iter().map(|span| (format!("{MARK}{span}"), up_to(span).max(of_key(&before, span)).unwrap_or(0))),
    );
    true
}

fn marks(note: &BTreeMap<String, u64>) -> BTreeMap<String, u64> {
    note.iter().filter_map(|(name, &up_to)| Some((name.strip_prefix(MARK)?.into(), up_to))).collect()
}

fn of_key(marks: &BTreeMap<String, u64>, key: &str) -> Option<u64> {
    prefixes_of(key).rev().find_map(|prefix| marks.get(prefix).copied())
}

pub struct Erased {
    up_to: BTreeMap<String, u64>,
    /// What the source replaced before then was never at the target.
    from_unix_ms: u64,
}

impl Erased {
    pub fn new(notes: &Notes, plan: &Plan) -> Self {
        Self {
            up_to: notes.records().map(|(note, _)| marks(note)).unwrap_or_default(),
            from_unix_ms: if plan.generation == 1 { plan.began_unix_ms } else { 0 },
        }
    }

    pub fn is_empty(&self) -> bool {
        self.up_to.values().all(|&up_to| up_to < self.from_unix_ms.max(1))
    }

    /// For one of the source's.
    pub fn covers(&self, record: &Record) -> bool {
        let times = replaced_unix_ms(record).zip(of_key(&self.up_to, &record.key));
        !record.deleted && times.is_some_and(|(replaced, up_to)| (self.from_unix_ms..=up_to).contains(&replaced))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{History, PrefixRules, Rule};

    fn table(for_s: u32) -> Table {
        let record = |for_s| {
            let history = Some(History { every_s: None, for_s });
            PrefixRules { rule: Some(Rule { history, expire: None }), ..PrefixRules::default() }
        };
        [("docs/".into(), record(Some(for_s))), ("docs/keep/".into(), record(None))].into()
    }

    #[test]
    fn a_mark_leaves_out_the_keys_of_a_longer_prefix_s_rule() {
        let mut note = BTreeMap::new();
        assert!(mark(&mut note, [&table(5), &table(9000)], None, 60_000));
        assert_eq!(["docs/a", "docs/keep/a"].map(|key| of_key(&marks(&note), key)), [Some(55_000), Some(0)]);
    }

    #[test]
    fn a_rule_that_is_copied_at_once_leaves_no_mark() {
        let marks = |lately| mark(&mut BTreeMap::new(), [&table(5), &table(9000)], Some(&table(lately)), 60_000);
        assert_eq!([5, 9000].map(marks), [false, true]);
    }
}
