//! Ties a bucket's versioning and lifecycle to the bucket. Leaders obey the table of rules, and know nothing of buckets.
//!
//! Rules are *stray* if no bucket of their name has `has_rules`. Each write here reads the rules, then the
//! bucket, and fails if the rules have been written since. A bucket's deletion ends with such a write, and its creation begins
//! with one. So a change that races either of them is dropped by it, or sees it.

use crate::{
    call::{Call, span},
    catalog::no_such_bucket,
    error::{self, denied, failed},
    store::Store,
};
use oncekv_access::{AccessError, Role};
use oncekv_types::{BucketRules, Error};
use s3s::{S3ErrorCode, S3Result};
use std::{collections::BTreeSet, sync::Weak, time::Duration};

/// A restore and a mirror write a bucket's rules before the bucket. So a sweep drops no versioning, and nothing at all while more strays appear.
const SWEEP_EVERY: Duration = Duration::from_secs(30);

impl Call<'_> {
    /// `asked` tells the change from others.
    pub async fn change_rules(
        &self,
        role: Role,
        name: &str,
        asked: String,
        edit: impl Fn(&mut BucketRules),
    ) -> S3Result {
        self.grant.require_span(role, &span(name, "")).map_err(denied)?;
        error::needs_format_5(&self.store.gate)?;
        let once = self.idempotency_key_for(|| format!("rules {name} {asked}"))?;
        let Store { access, buckets, service, .. } = self.store;
        let change = async {
            // Or they would become this bucket's own.
            if access.all_rules().await.map_err(failed)?.get(&format!("{name}/")).is_some_and(|it| it.bucket.is_some())
            {
                self.store.drop_stray_rules(name).await.map_err(|_| failed(Error::Unavailable))?;
            }
            // A missing bucket is refused only below, once it is known that no other attempt was applied.
            let created_unix_ms = buckets.note_rules(name).await?;
            let is_there = || async {
                let bucket = buckets.current(name).await?;
                Ok(bucket.is_some_and(|it| it.has_rules && Some(it.created_unix_ms) == created_unix_ms))
            };
            let edit = |rules: &mut Option<BucketRules>| {
                let rules = rules.get_or_insert_default();
                rules.created_unix_ms = created_unix_ms.expect("the bucket is there");
                edit(rules);
            };
            let change = access.change_bucket_rules(&**service, name, once.as_deref(), is_there, edit);
            let (changed, settled) = tokio::join!(change, buckets.settle());
            if changed.map_err(denied)? { settled } else { Err(no_such_bucket()) }
        };
        self.keeping_refusals(name, once.as_deref(), &[S3ErrorCode::NoSuchBucket], Box::pin(change)).await
    }
}

impl Store {
    /// It writes the table even if there are none, unless the bucket has rules.
    pub async fn drop_stray_rules(&self, name: &str) -> Result<(), AccessError> {
        self.change_stray_rules(name, |rules| *rules = None).await
    }

    async fn change_stray_rules(&self, name: &str, edit: fn(&mut Option<BucketRules>)) -> Result<(), AccessError> {
        let are_stray = || async { Ok(self.buckets.current(name).await?.is_none_or(|bucket| !bucket.has_rules)) };
        Box::pin(self.access.change_bucket_rules(&*self.service, name, None, are_stray, edit)).await.map(drop)
    }
}

fn drop_lifecycle(rules: &mut Option<BucketRules>) {
    rules.take_if(|rules| rules.versioning.is_none());
    rules.iter_mut().for_each(|rules| rules.lifecycle.clear());
}

/// Drops the stray lifecycles of release 0.5.0, and of deletions that were cut short. It runs until the store is dropped.
pub async fn keep_sweeping(store: Weak<Store>) {
    let mut earlier = BTreeSet::new();
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(store) = store.upgrade() else { return };
        let mut stray = store.access.buckets_with_lifecycles();
        stray.retain(|name| store.buckets.cached(name).is_none_or(|bucket| !bucket.has_rules));
        let due = if stray.is_subset(&earlier) { stray.clone() } else { BTreeSet::new() };
        for bucket in &due {
            let outcome = store.change_stray_rules(bucket, drop_lifecycle).await;
            tracing::warn!(bucket, ?outcome, "dropping a lifecycle that belongs to no bucket");
        }
        earlier = stray;
    }
}
