//! Tells why the source may lack a version that the target keeps.
//!
//! Invariant: a version counts as the source's only if the target has kept it by no rule but the source's, and the source can't have lost it.

use super::{records::Records, versions::first_version};
use crate::rules::{Policy, Table, prefixes_of, spans_that_differ};
use oncekv_api::mirror::{Notes, Plan, Swept};
use oncekv_client::Record;
use oncekv_types::{Rule, Versioning};
use std::{collections::BTreeMap, time::UNIX_EPOCH};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Which site decides when a mirrored version goes.
#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    Source,
    /// A rule that was set there keeps it.
    Target,
    /// The same, but that keeps no more than the source's. So whoever destroys it there may expect it to go here too.
    Both,
    /// The source may have lost it, or never kept it.
    Doubted,
}

pub fn digest(record: &Record) -> u64 {
    xxh3_64_with_seed(record.key.as_bytes(), xxh3_64(first_version(record).as_bytes()))
}

/// `None` for a key's present value.
pub fn replaced_unix_ms(record: &Record) -> Option<u64> {
    let time = humantime::parse_rfc3339(record.replaced.as_ref()?).ok()?;
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// Whether the plan's source has had it. One that was kept before may be from a site that this source has replaced.
pub fn came_by(record: &Record, plan: &Plan) -> bool {
    record.mirrored && replaced_unix_ms(record).is_none_or(|unix_ms| unix_ms >= plan.began_unix_ms)
}

pub struct Claims {
    /// The target's.
    pub rules: Table,
    /// Those of them that it has from the source.
    copied: Table,
    /// With the source's in place of its own.
    shared: Table,
    pub last: Swept,
}

impl Claims {
    pub fn new(notes: &Notes, source: &Records, target: &Records) -> Self {
        let (mut copied, mut shared, settings) = (Table::new(), Table::new(), target.copied_settings(notes));
        for setting in crate::rules::Setting::all_in(&target.rules) {
            let is_copied = settings.contains(&setting);
            if is_copied {
                setting.copy(&target.rules, &mut copied);
            }
            setting.copy(if is_copied { &target.rules } else { &source.rules }, &mut shared);
        }
        let last = notes.swept().map(|(last, _)| last.clone()).unwrap_or_default();
        Self { rules: target.rules.clone(), copied, shared, last }
    }

    fn keeps_more_than(&self, other: &Table, key: &str) -> bool {
        Policy::of(other, key).keeps_fewer_versions(&Policy::of(&self.rules, key))
    }

    fn keeps_by_own_rule(&self, key: &str) -> bool {
        // The copied ones keep nothing in this table, and still hide those of shorter prefixes.
        let mut table = Table::new();
        for (prefix, record) in prefixes_of(key).filter_map(|prefix| self.rules.get_key_value(prefix)) {
            let (mut record, copied) = (record.clone(), self.copied.get(prefix).cloned().unwrap_or_default());
            let is_versioned = record
                .bucket
                .take_if(|_| copied.bucket.is_some())
                .is_some_and(|it| it.versioning == Some(Versioning::Enabled));
            if copied.rule.is_some() || (is_versioned && record.rule.is_none()) {
                record.rule = Some(Rule::default());
            }
            table.insert(prefix.clone(), record);
        }
        Policy::of(&table, key).keep().is_some()
    }

    /// For [`Swept::own_rules`].
    pub fn own_rules(&self) -> BTreeMap<u64, bool> {
        let spans = spans_that_differ(&self.copied, &self.rules);
        spans.iter().map(|span| (xxh3_64(span.as_bytes()), self.keeps_more_than(&self.shared, span))).collect()
    }

    /// As far as the rules tell, for all of the key's.
    pub fn of_key(&self, key: &str) -> Claim {
        let noted = || prefixes_of(key).rev().find_map(|it| self.last.own_rules.get(&xxh3_64(it.as_bytes())).copied());
        if self.keeps_more_than(&self.shared, key) {
            Claim::Target
        // A rule that the last sweep didn't see may have come before the source's.
        } else if noted().unwrap_or_else(|| self.keeps_more_than(&self.copied, key)) {
            Claim::Doubted
        } else if self.keeps_by_own_rule(key) {
            Claim::Both
        } else {
            Claim::Source
        }
    }

    pub fn was_doubted(&self, record: &Record) -> bool {
        self.last.doubted.contains(&digest(record))
    }
}
