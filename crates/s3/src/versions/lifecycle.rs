//! A bucket's lifecycle rules, as far as they expire things by a prefix. Leaders carry them out.

use crate::call::{Call, Reply, span};
use oncekv_access::Role;
use oncekv_types::{BucketRules, LATEST_UNIX_MS, Lifecycle, MAX_KEY_BYTES};
use s3s::{S3Response, S3Result, dto::*, s3_error};
use std::{collections::BTreeSet, time::Duration};

const MAX_RULES: usize = 1000;
const MAX_ID_BYTES: usize = 255;
const DAY_S: u64 = 86_400;

impl Call<'_> {
    pub async fn get_bucket_lifecycle_configuration(
        &self,
        input: GetBucketLifecycleConfigurationInput,
    ) -> Reply<GetBucketLifecycleConfigurationOutput> {
        self.require_bucket(&input.bucket).await?;
        // The others name other users' folders.
        let is_shown = |rule: &Lifecycle| self.grant.overlaps(&span(&input.bucket, &rule.prefix));
        let rules =
            Vec::from_iter(self.rules_of(&input.bucket).await?.lifecycle.into_iter().filter(is_shown).map(described));
        if rules.is_empty() {
            return Err(s3_error!(NoSuchLifecycleConfiguration, "the bucket has no lifecycle rules"));
        }
        Ok(S3Response::new(GetBucketLifecycleConfigurationOutput { rules: Some(rules), ..Default::default() }))
    }

    pub async fn put_bucket_lifecycle_configuration(
        &self,
        input: PutBucketLifecycleConfigurationInput,
    ) -> Reply<PutBucketLifecycleConfigurationOutput> {
        let sent = input.lifecycle_configuration.map(|it| it.rules).unwrap_or_default();
        if !(1..=MAX_RULES).contains(&sent.len()) {
            return Err(s3_error!(MalformedXML, "a lifecycle has 1 to {MAX_RULES} rules"));
        }
        let rules: Vec<_> =
            sent.into_iter().zip(1..).map(|(rule, number)| checked(rule, number)).collect::<S3Result<_>>()?;
        if BTreeSet::from_iter(rules.iter().map(|rule| &rule.id)).len() < rules.len() {
            return Err(s3_error!(InvalidArgument, "two rules have one id"));
        }
        let lifetime = self.store.upload_lifetime;
        if rules
            .iter()
            .filter_map(|rule| rule.abort_upload_days)
            .any(|days| Duration::from_secs(DAY_S) * days < lifetime)
        {
            return Err(s3_error!(
                NotImplemented,
                "uploads are aborted only after s3.upload_lifetime, which is longer"
            ));
        }
        self.set_lifecycle(&input.bucket, rules).await?;
        Ok(S3Response::new(PutBucketLifecycleConfigurationOutput::default()))
    }

    pub async fn delete_bucket_lifecycle(
        &self,
        input: DeleteBucketLifecycleInput,
    ) -> Reply<DeleteBucketLifecycleOutput> {
        self.set_lifecycle(&input.bucket, Vec::new()).await?;
        Ok(S3Response::new(DeleteBucketLifecycleOutput {}))
    }

    async fn set_lifecycle(&self, bucket: &str, lifecycle: Vec<Lifecycle>) -> S3Result {
        let set = |rules: &mut BucketRules| rules.lifecycle = lifecycle.clone();
        self.change_rules(Role::Owner, bucket, format!("{lifecycle:?}"), !lifecycle.is_empty(), set).await
    }
}

fn checked(rule: LifecycleRule, number: usize) -> S3Result<Lifecycle> {
    if rule.transitions.is_some() || rule.noncurrent_version_transitions.is_some() {
        return Err(s3_error!(NotImplemented, "there is one storage class, so there are no transitions"));
    }
    let (has_filter, prefix) = match (rule.filter, rule.prefix) {
        (Some(_), Some(_)) => return Err(s3_error!(MalformedXML, "a rule has a prefix or a filter, not both")),
        (Some(filter), None) => (true, prefix_of(filter)?),
        (None, prefix) => (false, prefix.unwrap_or_default()),
    };
    if prefix.len() > MAX_KEY_BYTES {
        return Err(s3_error!(InvalidArgument, "a rule's prefix has at most {MAX_KEY_BYTES} bytes"));
    }
    let is_enabled = match rule.status.as_str() {
        ExpirationStatus::ENABLED => true,
        ExpirationStatus::DISABLED => false,
        _ => return Err(s3_error!(MalformedXML, "a rule's status is Enabled or Disabled")),
    };
    let id = rule.id.filter(|id| !id.is_empty()).unwrap_or_else(|| format!("unnamed-{number}"));
    if id.len() > MAX_ID_BYTES {
        return Err(s3_error!(InvalidArgument, "a rule's id has at most {MAX_ID_BYTES} bytes"));
    }
    let LifecycleExpiration { date, days, expired_object_delete_marker } = rule.expiration.unwrap_or_default();
    if [date.is_some(), days.is_some(), expired_object_delete_marker == Some(true)].iter().filter(|it| **it).count() > 1
    {
        return Err(s3_error!(MalformedXML, "an expiration has only one of a date, days and delete markers"));
    }
    let (noncurrent, idle) = (
        rule.noncurrent_version_expiration.unwrap_or_default(),
        Lifecycle { id, prefix, has_filter, is_enabled, ..Lifecycle::default() },
    );
    let checked = Lifecycle {
        expire_days: positive(days)?,
        expire_unix_ms: date.map(midnight_unix_ms).transpose()?,
        noncurrent_days: positive(noncurrent.noncurrent_days)?,
        newer_noncurrent: positive(noncurrent.newer_noncurrent_versions)?,
        expires_lone_markers: expired_object_delete_marker,
        abort_upload_days: positive(rule.abort_incomplete_multipart_upload.and_then(|it| it.days_after_initiation))?,
        ..idle.clone()
    };
    if checked == idle || (checked.newer_noncurrent.is_some() && checked.noncurrent_days.is_none()) {
        return Err(s3_error!(InvalidRequest, "a rule needs an action, and that needs its days or its date"));
    }
    Ok(checked)
}

fn prefix_of(mut filter: LifecycleRuleFilter) -> S3Result<String> {
    let mut and = filter.and.take().unwrap_or_default();
    let prefix = filter.prefix.take().or_else(|| and.prefix.take());
    match filter == LifecycleRuleFilter::default() && and == LifecycleRuleAndOperator::default() {
        true => Ok(prefix.unwrap_or_default()),
        false => Err(s3_error!(NotImplemented, "a rule's filter can only be a prefix")),
    }
}

fn positive(number: Option<i32>) -> S3Result<Option<u32>> {
    let bad = || s3_error!(InvalidArgument, "days and counts must be 1 or more");
    number.map(|number| u32::try_from(number).ok().filter(|number| *number > 0).ok_or_else(bad)).transpose()
}

fn midnight_unix_ms(date: Timestamp) -> S3Result<u64> {
    let unix_s = u64::try_from(time::OffsetDateTime::from(date).unix_timestamp()).ok();
    let unix_ms =
        unix_s.filter(|unix_s| unix_s % DAY_S == 0).map(|unix_s| 1000 * unix_s).filter(|&it| it <= LATEST_UNIX_MS);
    unix_ms.ok_or_else(|| s3_error!(InvalidArgument, "a date must be a midnight of UTC, from 1970 to 9999"))
}

fn described(rule: Lifecycle) -> LifecycleRule {
    let signed = |number: Option<u32>| number.map(|number| number as i32);
    let expiration = LifecycleExpiration {
        date: rule.expire_unix_ms.and_then(crate::attributes::timestamp),
        days: signed(rule.expire_days),
        expired_object_delete_marker: rule.expires_lone_markers,
    };
    LifecycleRule {
        id: Some(rule.id),
        status: ExpirationStatus::from_static(if rule.is_enabled {
            ExpirationStatus::ENABLED
        } else {
            ExpirationStatus::DISABLED
        }),
        filter: rule
            .has_filter
            .then(|| LifecycleRuleFilter { prefix: Some(rule.prefix.clone()), ..Default::default() }),
        prefix: (!rule.has_filter).then_some(rule.prefix),
        expiration: Some(expiration).filter(|it| *it != LifecycleExpiration::default()),
        noncurrent_version_expiration: rule.noncurrent_days.map(|_| NoncurrentVersionExpiration {
            noncurrent_days: signed(rule.noncurrent_days),
            newer_noncurrent_versions: signed(rule.newer_noncurrent),
        }),
        abort_incomplete_multipart_upload: rule
            .abort_upload_days
            .map(|_| AbortIncompleteMultipartUpload { days_after_initiation: signed(rule.abort_upload_days) }),
        transitions: None,
        noncurrent_version_transitions: None,
    }
}
