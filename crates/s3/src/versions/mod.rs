//! Versioning. It is a rule for the bucket's prefix, so writes through the HTTP API keep their versions too.

mod lifecycle;
mod list;

use crate::{
    call::{Call, Reply, bucket_of},
    error::{self, failed},
    once::Written,
};
use http::HeaderName;
use oncekv_access::Role;
use oncekv_types::{BucketRules, Error, Item, Key, Scan, VersionId, Versioning};
use s3s::{S3Error, S3Response, S3Result, dto::*, s3_error};

const NULL: &str = "null";
const DELETE_MARKER: HeaderName = HeaderName::from_static("x-amz-delete-marker");

pub fn text(id: VersionId) -> String {
    match id {
        VersionId::Null => NULL.into(),
        VersionId::Named(version) => version.to_string(),
    }
}

fn parse(text: &str) -> S3Result<VersionId> {
    let named =
        || text.parse().map(VersionId::Named).map_err(|_| s3_error!(InvalidArgument, "Invalid version id specified"));
    if text == NULL { Ok(VersionId::Null) } else { named() }
}

/// Only a version that is asked for by its id can be one.
pub fn refuse_marker(item: &Item) -> S3Result {
    if !item.is_marker() {
        return Ok(());
    }
    Err(error::with_header(s3_error!(MethodNotAllowed, "this version is a delete marker"), DELETE_MARKER, "true"))
}

impl Call<'_> {
    /// No status is how S3 says that versioning has never been on.
    pub async fn get_bucket_versioning(&self, input: GetBucketVersioningInput) -> Reply<GetBucketVersioningOutput> {
        self.require_bucket(&input.bucket).await?;
        let status = self.versioning(&input.bucket).await?.map(|versioning| match versioning {
            Versioning::Enabled => BucketVersioningStatus::from_static(BucketVersioningStatus::ENABLED),
            Versioning::Suspended => BucketVersioningStatus::from_static(BucketVersioningStatus::SUSPENDED),
        });
        Ok(S3Response::new(GetBucketVersioningOutput { status, mfa_delete: None }))
    }

    pub async fn put_bucket_versioning(&self, input: PutBucketVersioningInput) -> Reply<PutBucketVersioningOutput> {
        let VersioningConfiguration { mfa_delete, status } = input.versioning_configuration;
        if mfa_delete.is_some_and(|it| it.as_str() != MFADelete::DISABLED) {
            return Err(s3_error!(
                NotImplemented,
                "MFA delete is not supported; only an owner's key destroys versions"
            ));
        }
        let (versioning, role) = match status.as_ref().map(BucketVersioningStatus::as_str) {
            Some(BucketVersioningStatus::ENABLED) => (Versioning::Enabled, Role::ReadWrite),
            Some(BucketVersioningStatus::SUSPENDED) => (Versioning::Suspended, Role::Owner),
            _ => return Err(s3_error!(MalformedXML, "the status is Enabled or Suspended")),
        };
        let set = |rules: &mut BucketRules| rules.versioning = Some(versioning);
        self.change_rules(role, &input.bucket, format!("{versioning:?}"), false, set).await?;
        Ok(S3Response::new(PutBucketVersioningOutput {}))
    }

    /// For a bucket that has just been looked for.
    async fn rules_of(&self, bucket: &str) -> S3Result<BucketRules> {
        match self.store.buckets.cached(bucket).is_some_and(|record| record.has_rules) {
            true => Ok(Box::pin(self.store.access.bucket_rules(bucket)).await.map_err(failed)?.unwrap_or_default()),
            false => Ok(BucketRules::default()),
        }
    }

    pub async fn versioning(&self, bucket: &str) -> S3Result<Option<Versioning>> {
        Ok(self.rules_of(bucket).await?.versioning)
    }

    /// `None` for the object itself. That is what `null` names until the bucket has versioning.
    pub async fn asked_version(&self, bucket: &str, text: Option<&str>) -> S3Result<Option<VersionId>> {
        match text.map(parse).transpose()? {
            Some(VersionId::Null) if self.versioning(bucket).await?.is_none() => Ok(None),
            Some(id) => Ok(Some(id)),
            None => Ok(None),
        }
    }

    /// As [`Call::object`], for a read of the version that the request names.
    pub async fn version_to_read(&self, bucket: &str, name: &str, text: Option<&str>) -> S3Result<Key> {
        let key = self.object(Role::ReadOnly, bucket, name).await?;
        Ok(self.asked_version(bucket, text).await?.map(|id| key.at(id)).unwrap_or(key))
    }

    /// What a read's answer says.
    pub async fn id_of_item(&self, key: &Key, item: &Item) -> S3Result<Option<String>> {
        if self.versioning(&bucket_of(key)).await?.is_none() {
            return Ok(None);
        }
        Ok(Some(text(Box::pin(self.shown_id(&key.client_key(), item)).await?)))
    }

    /// Several versions may have been written under no rule. Only the newest of those is `null`.
    async fn shown_id(&self, key: &Key, item: &Item) -> S3Result<VersionId> {
        if item.id() != VersionId::Null || item.replaced_unix_ms().is_none() {
            return Ok(item.id());
        }
        let is_null = self.store.head(&key.at(VersionId::Null)).await?.is_some_and(|null| null.version == item.version);
        Ok(if is_null { VersionId::Null } else { VersionId::Named(item.first_version()) })
    }

    /// What the answer says to a write that has stored an object.
    pub async fn id_of_write(&self, bucket: &str, written: Written) -> S3Result<Option<String>> {
        let versioning = self.versioning(bucket).await.map_err(|_| failed(Error::OutcomeUnknown))?;
        // Only the leader knows which rules the write met. A bucket with no versioning shows no ids, even under a rule.
        let is_kept = versioning.is_some_and(|now| written.is_kept.unwrap_or(now == Versioning::Enabled));
        Ok(written.id.filter(|_| is_kept).map(text))
    }

    /// For a read that has found nothing under the key.
    pub async fn not_found(&self, key: &Key) -> S3Error {
        if key.selector().is_some() {
            return s3_error!(NoSuchVersion, "the object has no such version");
        }
        match Box::pin(self.is_marked(key)).await {
            Ok(is_marked) => {
                error::with_header(error::no_such_key(), DELETE_MARKER, if is_marked { "true" } else { "false" })
            }
            Err(error) => error,
        }
    }

    async fn is_marked(&self, key: &Key) -> S3Result<bool> {
        if self.grant.is_anonymous() || self.versioning(&bucket_of(key)).await?.is_none() {
            return Ok(false);
        }
        let newest = self.store.list(&self.caller, &Scan::of_versions(key.history()), 1).await?;
        Ok(newest.items().any(|(_, item)| item.is_marker()))
    }
}
