//! Ties a bucket's versioning and lifecycle to the bucket. Leaders obey the table of rules, and know nothing of buckets.
//!
//! Rules are *stray* if no bucket of their name has `has_rules`. Each write here reads the rules, then the
//! bucket, and fails if the rules have been written since. A bucket's deletion ends with such a write, and its creation begins
//! with one. So a change that races either of them is dropped by it, or sees it.
//!
//! A deletion may be cut short at any step. So it first *pauses* the lifecycle, which resumes once the bucket has lost its mark.

use crate::{
    call::{Call, span},
    catalog::no_such_bucket,
    error::{denied, failed},
    store::Store,
};
use oncekv_access::{AccessError, Role, RulesChange};
use oncekv_types::{BucketRules, Error};
use s3s::{S3ErrorCode, S3Result};
use std::{
    collections::BTreeSet,
    sync::{
        Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// A restore and a mirror write a bucket's rules before the bucket. So a sweep drops no versioning, and nothing at all while more strays appear.
const SWEEP_EVERY: Duration = Duration::from_secs(30);

impl Call<'_> {
    /// `asked` tells the change from others.
    pub async fn change_rules(
        &self,
        role: Role,
        name: &str,
        asked: String,
        may_be_long: bool,
        edit: impl Fn(&mut BucketRules),
    ) -> S3Result {
        self.grant.require_span(role, &span(name, "")).map_err(denied)?;
        self.refuse_in_copy(name, "").await?;
        let once = self.idempotency_key_for(|| format!("rules {name} {asked}"))?;
        let Store { access, buckets, .. } = self.store;
        let change = async {
            // Or they would become this bucket's own.
            if access.all_rules().await.map_err(failed)?.get(&format!("{name}/")).is_some_and(|it| it.bucket.is_some())
            {
                self.store.drop_stray_rules(name).await.map_err(|_| failed(Error::Unavailable))?;
            }
            // A missing bucket is refused only below, once it is known that no other attempt was applied.
            let created_unix_ms = buckets.note_rules(name).await?;
            let edit = |rules: &mut Option<BucketRules>| {
                let rules = rules.get_or_insert_default();
                rules.created_unix_ms = created_unix_ms.expect("the bucket is there");
                edit(rules);
            };
            let within_share_of = may_be_long.then_some(&self.grant);
            let how = RulesChange { once: once.as_deref(), is_shown: true, within_share_of };
            let change = self.store.change_own_rules(name, created_unix_ms, how, edit);
            let (changed, settled) = tokio::join!(change, buckets.settle());
            if changed.map_err(denied)? { settled } else { Err(no_such_bucket()) }
        };
        self.keeping_refusals(name, once.as_deref(), &[S3ErrorCode::NoSuchBucket], Box::pin(change)).await
    }
}

impl Store {
    /// False unless the bucket of that date is there.
    async fn change_own_rules(
        &self,
        name: &str,
        created_unix_ms: Option<u64>,
        how: RulesChange<'_>,
        edit: impl Fn(&mut Option<BucketRules>),
    ) -> Result<bool, AccessError> {
        let pauses = AtomicBool::new(false);
        let is_there = || async {
            let Some(bucket) = self.buckets.current(name).await? else { return Ok(false) };
            pauses.store(bucket.is_being_deleted(), Relaxed);
            Ok(bucket.has_rules && Some(bucket.created_unix_ms) == created_unix_ms)
        };
        let edit = |rules: &mut Option<BucketRules>| {
            edit(rules);
            rules.iter_mut().for_each(|rules| rules.is_paused = pauses.load(Relaxed));
        };
        self.access.change_bucket_rules(&*self.service, name, how, is_there, edit).await
    }

    /// Pauses it if the bucket is marked, and resumes it if not. A bucket's first rules see the mark for themselves.
    pub async fn align_lifecycle(&self, name: &str) -> Result<(), AccessError> {
        if let Some(bucket) = self.buckets.cached(name).filter(|bucket| bucket.has_rules) {
            Box::pin(self.change_own_rules(name, Some(bucket.created_unix_ms), RulesChange::default(), |_| ())).await?;
        }
        Ok(())
    }

    pub fn paused_buckets(&self) -> BTreeSet<String> {
        self.access.buckets_with(|rules| rules.is_paused)
    }

    /// It writes the table even if there are none, unless the bucket has rules.
    pub async fn drop_stray_rules(&self, name: &str) -> Result<(), AccessError> {
        self.change_stray_rules(name, |rules| *rules = None).await
    }

    async fn change_stray_rules(&self, name: &str, edit: fn(&mut Option<BucketRules>)) -> Result<(), AccessError> {
        let are_stray = || async { Ok(self.buckets.current(name).await?.is_none_or(|bucket| !bucket.has_rules)) };
        let how = RulesChange { is_shown: true, ..RulesChange::default() };
        Box::pin(self.access.change_bucket_rules(&*self.service, name, how, are_stray, edit)).await.map(drop)
    }
}

fn drop_lifecycle(rules: &mut Option<BucketRules>) {
    rules.take_if(|rules| rules.versioning.is_none());
    rules.iter_mut().for_each(|rules| rules.lifecycle.clear());
}

/// Drops the stray lifecycles of release 0.5.0, and drops or resumes those of deletions that were cut short. It runs until the store is dropped.
pub async fn keep_sweeping(store: Weak<Store>) {
    let (mut earlier, mut paused) = (BTreeSet::new(), BTreeSet::new());
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        let Some(store) = store.upgrade() else { return };
        for bucket in std::mem::replace(&mut paused, store.paused_buckets()).intersection(&paused) {
            if store.buckets.keep(bucket).await.is_ok_and(|is_there| is_there) {
                let _or_the_next_sweep_does = store.align_lifecycle(bucket).await;
            }
        }
        let mut stray = store.access.buckets_with(|rules| !rules.lifecycle.is_empty());
        stray.retain(|name| store.buckets.cached(name).is_none_or(|bucket| !bucket.has_rules));
        let due = if stray.is_subset(&earlier) { stray.clone() } else { BTreeSet::new() };
        for bucket in &due {
            let outcome = store.change_stray_rules(bucket, drop_lifecycle).await;
            tracing::warn!(bucket, ?outcome, "dropping a lifecycle that belongs to no bucket");
        }
        earlier = stray;
    }
}
