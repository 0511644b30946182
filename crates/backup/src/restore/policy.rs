//! Compares what two tables do to the same keys. It asks the functions by which a leader decides.

use super::judge::{Setting, Table};
use oncekv_types::{Item, Keep, Key, LATEST_UNIX_MS, Lifecycle, PrefixRules, Rules, Space};
use std::collections::BTreeSet;

fn lifecycle(record: &PrefixRules) -> impl Iterator<Item = &Lifecycle> {
    record.bucket.iter().flat_map(|bucket| &bucket.lifecycle)
}

/// The shortest first.
fn prefixes_of(key: &str) -> impl DoubleEndedIterator<Item = &str> {
    key.char_indices().map(|(at, _)| &key[..at]).chain([key])
}

/// The prefixes whose keys the two tables may treat differently. Each stands for those of its keys that have none of the longer ones.
pub fn spans_that_differ(one: &Table, other: &Table) -> BTreeSet<String> {
    let changed = BTreeSet::from_iter(Setting::differing(one, other).into_iter().map(|setting| setting.prefix));
    let spans = one.iter().chain(other).flat_map(|(prefix, record)| {
        lifecycle(record).map(move |rule| format!("{prefix}{}", rule.prefix)).chain([prefix.clone()])
    });
    spans.filter(|span| prefixes_of(span).any(|prefix| changed.contains(prefix))).collect()
}

/// The records that bear on the key.
pub(super) fn bearing_on(table: &Table, key: &str) -> Table {
    prefixes_of(key).filter_map(|prefix| Some((prefix.into(), table.get(prefix)?.clone()))).collect()
}

/// What a table does to one key.
pub struct Policy {
    key: Key,
    rules: Rules,
    /// The dates of values, and the numbers of newer versions, from which on some rule holds.
    dates: BTreeSet<u64>,
    counts: BTreeSet<u32>,
}

/// `None` is never.
fn is_sooner([own, other]: [Option<u64>; 2]) -> bool {
    own.is_some_and(|own| other.is_none_or(|other| own < other))
}

impl Policy {
    pub fn of(table: &Table, key: &str) -> Self {
        let table = bearing_on(table, key);
        let dates = table.values().filter_map(|record| Some(record.rule?.expire?.since_unix_ms));
        let counts = table.values().flat_map(lifecycle).filter_map(|rule| rule.newer_noncurrent);
        let (dates, counts) = (dates.chain([0, LATEST_UNIX_MS]).collect(), counts.chain([0]).collect());
        Self { key: Key::new(Space::User, key), rules: table.into(), dates, counts }
    }

    /// Whether any value or version goes by it that the other would still keep.
    pub fn is_harsher(&self, other: &Self) -> bool {
        let both = [self, other];
        let drops_more = match both.map(|it| it.rules.keep(&it.key)) {
            [_, None] => false,
            [own, other] => own != other && own != Some(Keep::default()),
        };
        let erases_early = |&newer: &u32| is_sooner(both.map(|it| it.rules.end_of_version_unix_ms(&it.key, 0, newer)));
        let expires_early = |&date: &u64| is_sooner(both.map(|it| it.expiry_unix_ms(date)));
        drops_more
            || self.counts.union(&other.counts).any(erases_early)
            || self.dates.union(&other.dates).any(expires_early)
    }

    fn expiry_unix_ms(&self, modified_unix_ms: u64) -> Option<u64> {
        let (version, fingerprint, attributes, form, tail, stamped, versioning) = Default::default();
        let item = Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning };
        self.rules.expiry_unix_ms(&self.key, &item)
    }
}
