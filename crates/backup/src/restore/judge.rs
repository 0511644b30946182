//! Works out which of a backup's rules a cluster with rules or keys of its own can take.
//!
//! A key's fate depends on the whole table: on a wider rule, an exemption from that, and a bucket's versioning. So no rule is judged alone.
//!
//! Invariant: nothing that the cluster has goes sooner than before. Nothing else goes sooner than by both tables.

use super::policy::{Policy, bearing_on, spans_that_differ};
use anyhow::Result;
use oncekv_types::{BucketRules, PrefixRules};
use std::collections::{BTreeMap, BTreeSet, HashMap};

pub type Table = BTreeMap<String, PrefixRules>;

/// The half of a prefix's record that is set in one go: its rule, or what S3 has set for its bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setting {
    pub prefix: String,
    is_of_bucket: bool,
}

impl Setting {
    pub fn all_in(table: &Table) -> impl Iterator<Item = Self> {
        let halves = |prefix: &String| [false, true].map(|is_of_bucket| Self { prefix: prefix.clone(), is_of_bucket });
        table.keys().flat_map(halves).filter(|setting| setting.of(table).is_some())
    }

    pub fn differing(one: &Table, other: &Table) -> BTreeSet<Self> {
        Self::all_in(one).chain(Self::all_in(other)).filter(|it| it.of(one) != it.of(other)).collect()
    }

    /// A record with only this half. Each site's bucket has a date of its own, which doesn't count.
    pub fn of(&self, table: &Table) -> Option<PrefixRules> {
        let (PrefixRules { rule, bucket, .. }, none) = (table.get(&self.prefix)?, PrefixRules::default());
        Some(match self.is_of_bucket {
            true => PrefixRules { bucket: Some(BucketRules { created_unix_ms: 0, ..bucket.clone()? }), ..none },
            false => PrefixRules { rule: Some((*rule)?), ..none },
        })
    }

    fn copy(&self, from: &Table, to: &mut Table) {
        let (new, record) = (from.get(&self.prefix), to.entry(self.prefix.clone()).or_default());
        match self.is_of_bucket {
            true => record.bucket = new.and_then(|new| new.bucket.clone()),
            false => record.rule = new.and_then(|new| new.rule),
        }
        if *record == PrefixRules::default() {
            to.remove(&self.prefix);
        }
    }
}

/// The `target` with what it can take of the `source`, and the source's settings that are left out. `has_own_data` says whether
/// the target has values or versions under a prefix.
pub fn judge(
    source: &Table,
    target: &Table,
    mut has_own_data: impl FnMut(&str) -> Result<bool>,
) -> Result<(Table, BTreeSet<Setting>)> {
    let differing = Setting::all_in(source).filter(|it| it.of(source) != it.of(target));
    let (mut left, added): (BTreeSet<_>, _) = differing.partition(|it| it.of(target).is_some());
    let (spans, mut table) = (spans_that_differ(source, target), target.clone());
    added.iter().for_each(|setting| setting.copy(source, &mut table));
    let (mut answers, mut is_settled) = (HashMap::new(), false);
    while !std::mem::replace(&mut is_settled, true) {
        for span in &spans {
            let [new, old] = [&table, target].map(|table| Policy::of(table, span));
            if !new.is_harsher(&old) {
                continue;
            }
            if !answers.contains_key(span) {
                answers.insert(span, has_own_data(span)?);
            }
            if answers[span] || new.is_harsher(&Policy::of(source, span)) {
                let setting = culprit(&table, target, span);
                setting.copy(target, &mut table);
                left.insert(setting);
                is_settled = false;
            }
        }
    }
    Ok((table, left))
}

/// A change without which the span would be as safe as before. If no single one is, any that bears on it.
fn culprit(new: &Table, old: &Table, span: &str) -> Setting {
    let [new, old] = [new, old].map(|table| bearing_on(table, span));
    let is_cure = |setting: &Setting| {
        let mut without = new.clone();
        setting.copy(&old, &mut without);
        !Policy::of(&without, span).is_harsher(&Policy::of(&old, span))
    };
    Setting::differing(&new, &old).into_iter().max_by_key(is_cure).expect("the tables treat the span differently")
}

#[cfg(test)]
mod tests {
    use super::*;
    use oncekv_types::{Expire, History, Item, Key, Lifecycle, Rule, Rules, Versioning};
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    const KEYS: [&str; 5] = ["x", "b/x", "b/in/x", "b/in/cycle/x", "b/cycle/x"];
    const DAY_S: u32 = 86_400;

    fn table(rng: &mut StdRng) -> Table {
        fn any<T: Clone>(rng: &mut StdRng, choices: &[T]) -> T {
            choices.choose(rng).unwrap().clone()
        }
        let mut record = |prefix: &str| {
            let lives = [None, None, Some(DAY_S), Some(9 * DAY_S)];
            let history = History { every_s: any(rng, &[None, Some(60)]), for_s: any(rng, &lives) };
            let expire = any(rng, &lives).map(|after_s| Expire::new(after_s, any(rng, &[10, 20])));
            let rule = Rule { history: any(rng, &[None, Some(history)]), expire };
            let lifecycle = Lifecycle {
                prefix: any(rng, &["", "cycle/", "in/cycle/"]).into(),
                is_enabled: rng.random(),
                expire_days: any(rng, &[None, Some(3)]),
                noncurrent_days: any(rng, &[None, Some(3)]),
                newer_noncurrent: any(rng, &[None, Some(2)]),
                ..Lifecycle::default()
            };
            let versioning = any(rng, &[None, Some(Versioning::Enabled), Some(Versioning::Suspended)]);
            let bucket = BucketRules { versioning, lifecycle: vec![lifecycle], ..BucketRules::default() };
            let bucket = any(rng, &[None, Some(bucket)]).filter(|_| prefix == "b/");
            (prefix.to_owned(), PrefixRules { rule: any(rng, &[None, Some(rule)]), bucket, ..PrefixRules::default() })
        };
        ["", "b/", "b/in/"].map(&mut record).into_iter().filter(|it| it.1 != PrefixRules::default()).collect()
    }

    /// When each of some values and versions of the key goes.
    fn ends(table: &Table, key: &str) -> Vec<u64> {
        let (rules, key) = (Rules::from(table.clone()), Key::user(key).unwrap());
        let of_values = [5, 15, 1 << 40].map(|modified_unix_ms| {
            let (version, fingerprint, attributes, form, tail, stamped, versioning) = Default::default();
            let item = Item { version, fingerprint, modified_unix_ms, attributes, form, tail, stamped, versioning };
            rules.expiry_unix_ms(&key, &item)
        });
        let of_versions = [1, 5].map(|newer| rules.end_of_version_unix_ms(&key, 1 << 40, newer));
        of_values.into_iter().chain(of_versions).map(|end| end.unwrap_or(u64::MAX)).collect()
    }

    #[test]
    fn own_data_goes_no_sooner_than_before_and_other_data_no_sooner_than_by_both_tables() {
        for seed in 0..5000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (source, mut target) = (table(rng), table(rng));
            target.retain(|_, _| rng.random_bool(0.5));
            let own_keys = Vec::from_iter(KEYS.into_iter().filter(|_| rng.random_bool(0.15)));
            let (table, left) =
                judge(&source, &target, |prefix| Ok(own_keys.iter().any(|key| key.starts_with(prefix)))).unwrap();
            assert!(table == source || !target.is_empty() || !own_keys.is_empty(), "seed {seed}");
            assert!(Setting::all_in(&target).all(|it| it.of(&table) == it.of(&target)), "seed {seed}");
            assert!(
                Setting::all_in(&source).all(|it| left.contains(&it) == (it.of(&table) != it.of(&source))),
                "seed {seed}"
            );
            for key in KEYS {
                for (now, before, there) in itertools::izip!(ends(&table, key), ends(&target, key), ends(&source, key))
                {
                    assert!(now >= before || (now >= there && !own_keys.contains(&key)), "seed {seed}, {key}");
                }
            }
        }
    }
}
