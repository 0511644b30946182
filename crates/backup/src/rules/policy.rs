//! Compares what two tables do to the same keys. It asks the functions by which a leader decides.

use super::{Setting, Table};
use oncekv_types::{Attributes, Item, Keep, Key, LATEST_UNIX_MS, Lifecycle, PrefixRules, Rules, Space};
use std::collections::BTreeSet;

fn lifecycle(record: &PrefixRules) -> impl Iterator<Item = &Lifecycle> {
    record.bucket.iter().flat_map(|bucket| &bucket.lifecycle)
}

/// The shortest first.
pub fn prefixes_of(key: &str) -> impl DoubleEndedIterator<Item = &str> {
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

/// The first of two times, if that is the earlier. `None` is never.
pub fn if_sooner([own, other]: [Option<u64>; 2]) -> Option<u64> {
    own.filter(|&own| other.is_none_or(|other| own < other))
}

impl Policy {
    pub fn of(table: &Table, key: &str) -> Self {
        let table = bearing_on(table, key);
        let dates = table.values().filter_map(|record| Some(record.rule?.expire?.since_unix_ms));
        let counts = table.values().flat_map(lifecycle).filter_map(|rule| rule.newer_noncurrent);
        let (dates, counts) = (dates.chain([0, LATEST_UNIX_MS]).collect(), counts.chain([0]).collect());
        Self { key: Key::new(Space::User, key), rules: table.into(), dates, counts }
    }

    pub fn keep(&self) -> Option<Keep> {
        self.rules.keep(&self.key)
    }

    pub fn expiry_unix_ms(&self, modified_unix_ms: u64, attributes: Attributes) -> Option<u64> {
        let (version, fingerprint, form, tail, stamped, versioning) = Default::default();
        let item = Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning };
        self.rules.expiry_unix_ms(&self.key, &item)
    }

    /// The first time at which it expires a value that the other would still keep.
    fn expires_early(&self, other: &Self) -> Option<u64> {
        let of_date =
            |&date: &u64| if_sooner([self, other].map(|policy| policy.expiry_unix_ms(date, Attributes::new())));
        self.dates.union(&other.dates).filter_map(of_date).min()
    }

    /// The same for a version that was replaced at this time or later.
    fn erases_early(&self, other: &Self, replaced_unix_ms: u64) -> Option<u64> {
        let end = |policy: &Self, newer| policy.rules.end_of_version_unix_ms(&policy.key, replaced_unix_ms, newer);
        self.counts.union(&other.counts).filter_map(|&newer| if_sooner([self, other].map(|it| end(it, newer)))).min()
    }

    /// The earlier of those two.
    pub fn deletes_early(&self, other: &Self, replaced_unix_ms: u64) -> Option<u64> {
        self.expires_early(other).into_iter().chain(self.erases_early(other, replaced_unix_ms)).min()
    }

    /// The latest time at which a version was replaced that it has erased by now, and that the other would keep for longer.
    pub fn erased_early_up_to(&self, other: &Self, now_unix_ms: u64) -> Option<u64> {
        let is_gone = |&replaced: &u64| self.erases_early(other, replaced).is_some_and(|end| end <= now_unix_ms);
        let bits = (0..=now_unix_ms.checked_ilog2()?).rev();
        Some(bits.fold(0, |found, bit| Some(found | 1 << bit).filter(is_gone).unwrap_or(found))).filter(is_gone)
    }

    /// Whether a write drops a value that the other would keep as a version.
    pub fn drops_more(&self, other: &Self) -> bool {
        match [self, other].map(Self::keep) {
            [_, None] => false,
            [own, other] => own != other && own != Some(Keep::default()),
        }
    }

    /// Whether it drops or erases a version that the other would still keep.
    pub fn keeps_fewer_versions(&self, other: &Self) -> bool {
        self.drops_more(other) || self.erases_early(other, 0).is_some()
    }

    /// Whether any value or version goes by it that the other would still keep.
    pub fn is_harsher(&self, other: &Self) -> bool {
        self.keeps_fewer_versions(other) || self.expires_early(other).is_some()
    }
}
