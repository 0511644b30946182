//! Takes the list of buckets into a backup and back. What comes back is held to the rules of `CreateBucket`,
//! `PutBucketCors` and `PutBucketPolicy`.

use crate::catalog::{self, BucketRecord, Catalog, MAX_BUCKETS, MAX_BYTES_WITH_RULES};
use futures_util::future::BoxFuture;
use oncekv_access::{AccessError, Exported, Grant, REFRESH_INTERVAL, Records, Role};
use oncekv_service::Service;
use serde::de::{self, Deserializer as _, MapAccess};
use serde_json::value::{RawValue, to_raw_value};
use std::{fmt, sync::Arc};

/// Buckets without rules can be added to a list that is full of them, and take under 128 bytes each.
const MAX_BYTES: usize = MAX_BYTES_WITH_RULES + MAX_BUCKETS * 128;

const TOO_MUCH: AccessError = AccessError::Invalid("the cluster would hold more buckets or CORS rules than it may");
const MALFORMED: AccessError =
    AccessError::Invalid("there are over 10,000 buckets, or one has an invalid name, date, CORS rule or policy");

impl Exported for Catalog {
    fn export(&self) -> BoxFuture<'_, Result<Box<RawValue>, AccessError>> {
        Box::pin(async { Ok(to_raw_value(&self.valid_records().await?).expect("records have text keys")) })
    }

    fn check<'a>(&'a self, caller: &'a Grant, records: &'a RawValue) -> BoxFuture<'a, Result<usize, AccessError>> {
        Box::pin(async {
            let mut present = self.valid_records().await?;
            let _turn = self.parsing.lock().await;
            let more = self.parse(records)?;
            if more.values().any(|record| record.policy.is_some()) {
                caller.require(Role::Owner)?;
            }
            let count = more.len();
            add_parsed(&mut present, more).map(|()| count)
        })
    }

    fn import<'a>(
        &'a self,
        through: Arc<dyn Service>,
        records: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>> {
        // Edits take turns, so only one request at a time holds its records parsed.
        Box::pin(async { self.through(through).edit(None, |present| add_parsed(present, self.parse(records)?)).await })
    }

    fn replace_grants<'a>(
        &'a self,
        through: Arc<dyn Service>,
        name: &'a str,
        old: &'a RawValue,
        records: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>> {
        let replace = move |present: &mut Records<BucketRecord>| {
            let grants = |record: &BucketRecord| serde_json::json!([record.policy, record.cors]);
            let old = Some(old.get()).filter(|text| text.len() <= MAX_BYTES).ok_or(TOO_MUCH)?;
            let (old, new) = (serde_json::from_str(old).map_err(|_| MALFORMED)?, self.parse(records)?.remove(name));
            let (new, own) = (new.ok_or(MALFORMED)?, present.get_mut(name));
            let own = own.filter(|own| [&old, &new].map(grants).contains(&grants(own)));
            let own = own.ok_or(AccessError::Invalid("the bucket has been changed meanwhile"))?;
            *own =
                BucketRecord { created_unix_ms: own.created_unix_ms, has_rules: own.has_rules, mark: own.mark, ..new };
            add_parsed(present, Records::new())
        };
        Box::pin(async move {
            self.through(through).edit(None, replace).await?;
            Ok(self.registry.settle().await?)
        })
    }

    fn held(&self) -> usize {
        let is_held = |it: &BucketRecord| it.is_cors_held || (it.is_policy_held && it.policy.is_some());
        self.registry.cached_names(is_held).len()
    }

    fn release(&self, through: Arc<dyn Service>) -> BoxFuture<'_, Result<(), AccessError>> {
        Box::pin(async move { Ok(self.registry.release(&*through, |_| true).await?) })
    }

    fn replace<'a>(
        &'a self,
        caller: &'a Grant,
        through: Arc<dyn Service>,
        prefix: &'a str,
        records: &'a RawValue,
    ) -> BoxFuture<'a, Result<(), AccessError>> {
        let replace = move |present: &mut Records<BucketRecord>| {
            present.retain(|name, _| !format!("{name}/").starts_with(prefix));
            let mut more = for_copy(self.parse(records)?, caller, prefix);
            more.retain(|name, _| !present.contains_key(name));
            add_parsed(present, more)
        };
        Box::pin(async move {
            self.through(through).edit(None, replace).await?;
            // A node with the old record would hide a bucket's versions.
            let _or_each_has_refreshed = tokio::time::timeout(REFRESH_INTERVAL * 3 / 2, self.registry.settle()).await;
            Ok(())
        })
    }

    fn export_for<'a>(
        &'a self,
        caller: &'a Grant,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Box<RawValue>, AccessError>> {
        Box::pin(async {
            let own = for_copy(self.valid_records().await?, caller, prefix);
            Ok(to_raw_value(&own).expect("records have text keys"))
        })
    }
}

/// The buckets within the prefix, and one in which it lies if the caller covers that. The copy never changes that one
/// again, so it gets no policy: nothing would take that away when the source does.
fn for_copy(buckets: Records<BucketRecord>, caller: &Grant, prefix: &str) -> Records<BucketRecord> {
    let copied = |(name, record): (String, BucketRecord)| match format!("{name}/") {
        keys if keys.starts_with(prefix) => Some((name, record.unmarked())),
        keys if prefix.starts_with(&keys) && keys.starts_with(&caller.prefix) => {
            Some((name, BucketRecord { policy: None, is_policy_held: false, ..record.unmarked() }))
        }
        _ => None,
    };
    buckets.into_iter().filter_map(copied).collect()
}

impl Catalog {
    fn parse(&self, records: &RawValue) -> Result<Records<BucketRecord>, AccessError> {
        if records.get().len() > MAX_BYTES {
            return Err(TOO_MUCH);
        }
        let buckets = serde_json::Deserializer::from_str(records.get()).deserialize_map(ValidBuckets);
        buckets.map_err(|_| MALFORMED)
    }
}

fn add_parsed(present: &mut Records<BucketRecord>, more: Records<BucketRecord>) -> Result<(), AccessError> {
    for (name, record) in more {
        let has_rules = record.has_rules;
        present.entry(name).or_insert(record.unmarked()).has_rules |= has_rules;
    }
    if present.len() <= MAX_BUCKETS && catalog::size_bytes(present) <= MAX_BYTES { Ok(()) } else { Err(TOO_MUCH) }
}

/// Stops at the first record that is invalid, or one too many.
struct ValidBuckets;

impl<'de> de::Visitor<'de> for ValidBuckets {
    type Value = Records<BucketRecord>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("valid buckets by their names")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut buckets = Records::new();
        while let Some((name, record)) = map.next_entry::<String, BucketRecord>()? {
            if buckets.len() == MAX_BUCKETS || !catalog::is_name(&name) || !record.is_valid() {
                return Err(de::Error::invalid_value(de::Unexpected::Map, &self));
            }
            buckets.insert(name, record);
        }
        Ok(buckets)
    }
}
