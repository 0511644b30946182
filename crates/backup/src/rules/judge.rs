//! Works out the table that a target gets.
//!
//! Invariant: nothing goes sooner by it than by the target's old table, but for what was copied there. That goes no sooner than at the source.

use super::{
    Setting, Table,
    policy::{Policy, bearing_on, spans_that_differ},
};
use anyhow::Result;
use oncekv_types::{BucketRules, History, PrefixRules, Rule, Versioning};
use std::collections::{BTreeSet, HashMap};

pub struct Verdict {
    pub table: Table,
    /// The differences that stay, since the target chose them.
    pub own: BTreeSet<Setting>,
    /// Those that stay, since following the source would delete something.
    pub withheld: BTreeSet<Setting>,
    /// The prefixes under which the target still deletes values or versions earlier than the source.
    pub endangered: Vec<String>,
    /// The settings of `table` that the target has from the source, and that follow its later changes.
    pub copied: BTreeSet<Setting>,
}

impl Verdict {
    /// A change may shorten one life and lengthen another. While it is withheld, the target must not go on deleting or dropping what
    /// the source keeps. So it gets a setting that keeps the versions of both, with no limits of time.
    pub fn bridge_withheld(&mut self, source: &Table) {
        let is_early = |one: &Table, other: &Table, span: &str| {
            Policy::of(one, span).deletes_early(&Policy::of(other, span), 0).is_some()
        };
        for setting in &self.withheld {
            // It would hide a rule of the target's own, whose versions would then pass for the source's.
            let nearest = bearing_on(&self.table, &setting.prefix).into_iter().rfind(|(_, it)| it.rule.is_some());
            if let Some((prefix, PrefixRules { rule: Some(Rule { history: Some(_), .. }), .. })) = nearest
                && !self.copied.contains(&Setting { prefix, is_of_bucket: false })
            {
                continue;
            }
            let mut bridged = self.table.clone();
            setting
                .copy(&[(setting.prefix.clone(), bridge(&self.table, source, &setting.prefix))].into(), &mut bridged);
            let (mut helps, mut harms) = (false, false);
            for span in spans_that_differ(&self.table, &bridged) {
                let [old, new, wanted] = [&self.table, &bridged, source].map(|table| Policy::of(table, &span));
                helps |= old.drops_more(&wanted) && !new.drops_more(&wanted);
                harms |= new.is_harsher(&old);
            }
            if !harms && (helps || self.endangered.iter().any(|span| is_early(&self.table, &bridged, span))) {
                self.table = bridged;
                self.copied.insert(setting.clone());
                self.endangered.retain(|span| is_early(&self.table, source, span));
            }
        }
    }
}

/// The prefix's record between two tables. Its rule hides any wider one.
fn bridge(old: &Table, new: &Table, prefix: &str) -> PrefixRules {
    let history = |table| bearing_on(table, prefix).into_values().filter_map(|it| it.rule).next_back()?.history;
    let periods = [old, new].into_iter().filter_map(history).map(|it| it.every_s);
    let every_s = periods.reduce(|one, other| one.filter(|_| one == other));
    let buckets = [new, old].into_iter().filter_map(|table| table.get(prefix)?.bucket.clone());
    let bucket = buckets.max_by_key(|it| (it.versioning == Some(Versioning::Enabled), it.versioning.is_some()));
    PrefixRules {
        rule: Some(Rule { history: every_s.map(|every_s| History { every_s, for_s: None }), expire: None }),
        bucket: bucket.map(|bucket| BucketRules { lifecycle: Vec::new(), ..bucket }),
        ..PrefixRules::default()
    }
}

/// What a target has noted of where its settings came from.
pub struct Origins {
    /// Any other was set there, and stays.
    pub copied: BTreeSet<Setting>,
    /// Those that equal the source's count as copied too.
    pub adopts: bool,
}

/// `must_stay` names more settings that stay as the target has them, or absent. `has_own_data` says whether the target may have
/// values or versions under a prefix that the source's rules have no say in.
pub async fn judge(
    source: &Table,
    target: &Table,
    Origins { mut copied, adopts }: Origins,
    must_stay: impl Fn(&Setting) -> bool,
    mut has_own_data: impl AsyncFnMut(&str) -> Result<bool>,
) -> Result<Verdict> {
    copied.extend(Setting::all_in(target).filter(|setting| adopts && setting.of(source) == setting.of(target)));
    let is_own = |setting: &Setting| must_stay(setting) || (setting.of(target).is_some() && !copied.contains(setting));
    let (own, followed): (BTreeSet<_>, _) = Setting::differing(source, target).into_iter().partition(is_own);
    let (spans, mut table) = (spans_that_differ(source, target), target.clone());
    followed.iter().for_each(|setting| setting.copy(source, &mut table));
    let (mut withheld, mut answers, mut is_settled) = (BTreeSet::new(), HashMap::new(), false);
    while !std::mem::replace(&mut is_settled, true) {
        for span in &spans {
            let [new, old] = [&table, target].map(|table| Policy::of(table, span));
            if !new.is_harsher(&old) {
                continue;
            }
            if !answers.contains_key(span) {
                answers.insert(span, has_own_data(span).await?);
            }
            if answers[span] || new.is_harsher(&Policy::of(source, span)) {
                let setting = culprit(&table, target, span);
                setting.copy(target, &mut table);
                withheld.insert(setting);
                is_settled = false;
            }
        }
    }
    let is_endangered = |span: &String| Policy::of(&table, span).deletes_early(&Policy::of(source, span), 0).is_some();
    let copied = Setting::all_in(&table).filter(|it| copied.contains(it) || it.of(target).is_none()).collect();
    Ok(Verdict { endangered: spans.into_iter().filter(is_endangered).collect(), table, own, withheld, copied })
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
    use futures_util::FutureExt;
    use oncekv_types::{Expire, Item, Key, Lifecycle, Rules};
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
            let expire = any(rng, &lives).map(|after_s| Expire {
                after_s,
                since_unix_ms: any(rng, &[10, 20]),
                since_serial: None,
            });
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
    fn at_no_step_of_a_copy_does_own_data_go_sooner_than_before_or_other_data_sooner_than_at_both_sites() {
        for seed in 0..5000 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (source, target) = (table(rng), table(rng));
            let own = Vec::from_iter(Setting::all_in(&target).filter(|_| rng.random_bool(0.2)));
            let own_keys = Vec::from_iter(KEYS.into_iter().filter(|_| rng.random_bool(0.15)));
            let has_own_data = async |prefix: &str| Ok(own_keys.iter().any(|key| key.starts_with(prefix)));
            let copied = Setting::all_in(&target).filter(|it| !own.contains(it)).collect();
            let verdict = judge(&source, &target, Origins { copied, adopts: false }, |_| false, has_own_data);
            let verdict = verdict.now_or_never().unwrap().unwrap();
            assert!(own.iter().all(|setting| !verdict.copied.contains(setting)), "seed {seed}");
            assert!(verdict.table == source || !own.is_empty() || !own_keys.is_empty(), "seed {seed}");
            assert!(own.iter().all(|setting| setting.of(&verdict.table) == setting.of(&target)), "seed {seed}");

            let mut table = target.clone();
            for swap in crate::rules::swaps(&target, &verdict.table) {
                table.remove(&swap.name);
                table.extend(swap.to.map(|to| (swap.name, serde_json::from_value(to).unwrap())));
                for key in KEYS {
                    for (now, before, there) in
                        itertools::izip!(ends(&table, key), ends(&target, key), ends(&source, key))
                    {
                        assert!(now >= before || (now >= there && !own_keys.contains(&key)), "seed {seed}, {key}");
                    }
                }
            }
            assert_eq!(table, verdict.table, "seed {seed}");
            let is_early =
                |key| ends(&table, key).into_iter().zip(ends(&source, key)).any(|(here, there)| here < there);
            assert_eq!(!verdict.endangered.is_empty(), KEYS.into_iter().any(is_early), "seed {seed}");
        }
    }
}
