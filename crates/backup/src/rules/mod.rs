//! Copies the rules for versions and expiry from one cluster, the source, to another, the target. Restores and mirrors share this.
//!
//! A key's fate depends on the whole table: on a wider rule, an exemption from that, and a bucket's versioning. So no rule is judged alone.

mod judge;
mod policy;
pub mod restore;

pub use judge::{Origins, Verdict, judge};
pub use policy::{Policy, if_sooner, prefixes_of, spans_that_differ};

use oncekv_api::mirror::{RULES, SwapRecord};
use oncekv_types::{BucketRules, PrefixRules};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

pub type Table = BTreeMap<String, PrefixRules>;

/// The half of a prefix's record that is set in one go: its rule, or what S3 has set for its bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setting {
    pub prefix: String,
    pub is_of_bucket: bool,
}

impl Setting {
    pub fn all_in(table: &Table) -> impl Iterator<Item = Self> {
        let halves = |prefix: &String| [false, true].map(|is_of_bucket| Self { prefix: prefix.clone(), is_of_bucket });
        table.keys().flat_map(halves).filter(|setting| setting.of(table).is_some())
    }

    fn differing(one: &Table, other: &Table) -> BTreeSet<Self> {
        Self::all_in(one).chain(Self::all_in(other)).filter(|it| it.of(one) != it.of(other)).collect()
    }

    /// A record with only this half. Each site's bucket has a date of its own, which doesn't count.
    fn of(&self, table: &Table) -> Option<PrefixRules> {
        let PrefixRules { rule, bucket, .. } = table.get(&self.prefix)?;
        Some(match self.is_of_bucket {
            true => PrefixRules {
                bucket: Some(BucketRules { created_unix_ms: 0, ..bucket.clone()? }),
                ..PrefixRules::default()
            },
            false => PrefixRules { rule: Some((*rule)?), ..PrefixRules::default() },
        })
    }

    /// What a target notes of one that it has from its source. Any other was set there.
    pub fn digest(&self, table: &Table) -> Option<u64> {
        let text = serde_json::to_vec(&(&self.prefix, self.of(table)?)).expect("it is plain data");
        Some(xxhash_rust::xxh3::xxh3_64(&text))
    }

    pub fn copy(&self, from: &Table, to: &mut Table) {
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

/// Gives each bucket's rules the date of that bucket, if it is among these. Otherwise they would outlive it.
pub fn tie_to_buckets(table: &mut Table, buckets: &BTreeMap<String, Value>) {
    for (prefix, record) in table {
        let date = buckets.get(prefix.trim_end_matches('/')).and_then(|bucket| bucket["created_unix_ms"].as_u64());
        record.bucket.iter_mut().zip(date).for_each(|(rules, date)| rules.created_unix_ms = date);
    }
}

/// The swaps that make one table into the other. In this order, nothing is ever due sooner than by both. So stop at one that fails.
pub fn swaps(present: &Table, wanted: &Table) -> Vec<SwapRecord> {
    // A rule or a bucket's versioning hides the rules of shorter prefixes. So it comes before those do, and goes after them.
    let hides = |setting: &Setting| {
        setting.of(wanted).is_some_and(|half| half.bucket.is_none_or(|bucket| bucket.versioning.is_some()))
    };
    let all = BTreeSet::from_iter(Setting::all_in(present).chain(Setting::all_in(wanted)));
    let ((coming, going), mut table) = (all.into_iter().partition::<Vec<_>, _>(hides), present.clone());
    let swap = |setting: Setting| {
        let from = table.get(&setting.prefix).map(|record| json!(record));
        setting.copy(wanted, &mut table);
        let to = table.get(&setting.prefix).map(|record| json!(record));
        (from != to).then(|| SwapRecord { registry: RULES.into(), name: setting.prefix, from, to })
    };
    coming.into_iter().rev().chain(going).filter_map(swap).collect()
}
