//! Deletes. Each key of a batch is a write of its own, with its own outcome.

use crate::{
    call::{Call, Reply},
    catalog::no_such_bucket,
    conditions::Conditions,
    digests::md5_hex,
    error::{denied, failed},
    once::{Target, Written, applied},
    versions,
};
use futures_util::future::join_all;
use oncekv_access::Role;
use oncekv_types::{Change, Key, MAX_KEY_BYTES, Outcome, VersionId};
use s3s::{S3ErrorCode, S3Response, S3Result, dto::*, s3_error};
use std::collections::BTreeMap;

pub const MAX_BATCH_KEYS: usize = 1000;

impl Call<'_> {
    pub async fn delete_object(&self, input: DeleteObjectInput) -> Reply<DeleteObjectOutput> {
        let conditions = Conditions::for_write(&self.headers)?;
        let written = self.delete(&input.bucket, &input.key, input.version_id.as_deref(), &conditions).await?;
        Ok(S3Response::new(DeleteObjectOutput {
            delete_marker: written.is_marker.then_some(true),
            version_id: input.version_id.or(written.id.map(versions::text)),
            request_charged: None,
        }))
    }

    pub async fn delete_objects(&self, input: DeleteObjectsInput) -> Reply<DeleteObjectsOutput> {
        let (bucket, Delete { objects, quiet }) = (&input.bucket, input.delete);
        // Each key keeps its own refusal for a missing bucket.
        let is_missing = match self.require_bucket(bucket).await {
            Err(error) if *error.code() != S3ErrorCode::NoSuchBucket => return Err(error),
            found => found.is_err(),
        };
        if objects.len() > MAX_BATCH_KEYS {
            return Err(s3_error!(MalformedXML, "a batch may name at most {MAX_BATCH_KEYS} objects"));
        }
        // Entries that name the same thing share a receipt, and so an outcome.
        let mut etags = BTreeMap::new();
        if objects.iter().any(|it| *etags.entry((&it.key, &it.version_id)).or_insert(&it.e_tag) != &it.e_tag) {
            return Err(s3_error!(InvalidRequest, "a batch may not name one object twice with different ETags"));
        }
        self.refuse_if_unwatched()?;
        self.caller.remark_deletes(objects.iter().map(|it| &it.key[..it.key.floor_char_boundary(MAX_KEY_BYTES)]));

        let outcomes = join_all(objects.iter().map(|object| self.delete_listed(bucket, object))).await;
        let statuses = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()?.status_code());
        let failure = statuses.filter(|status| status.is_server_error()).max();
        let was_missing =
            outcomes.iter().any(|it| it.as_ref().is_err_and(|it| *it.code() == S3ErrorCode::NoSuchBucket));
        if (is_missing || was_missing) && failure.is_none() && outcomes.iter().all(Result::is_err) {
            return Err(no_such_bucket());
        }
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for ((key, version_id), outcome) in objects.into_iter().map(|it| (Some(it.key), it.version_id)).zip(outcomes) {
            match outcome {
                Ok(_) if quiet == Some(true) => {}
                Ok(Written { id, is_marker, .. }) => deleted.push(DeletedObject {
                    key,
                    delete_marker: is_marker.then_some(true),
                    delete_marker_version_id: version_id.clone().or(id.map(versions::text)).filter(|_| is_marker),
                    version_id,
                }),
                Err(error) => {
                    let (code, message) = (Some(error.code().as_str().into()), error.message().map(String::from));
                    errors.push(Error { code, key, message, version_id });
                }
            }
        }
        let output = DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), request_charged: None };
        let mut response = S3Response::new(output);
        if let Some(status) = failure {
            response.extensions.insert(oncekv_gate::PartlyFailed(status));
        }
        Ok(response)
    }

    async fn delete_listed(&self, bucket: &str, object: &ObjectIdentifier) -> S3Result<Written> {
        let ObjectIdentifier { key, e_tag, last_modified_time, size, version_id } = object;
        if last_modified_time.is_some() || size.is_some() {
            return Err(s3_error!(NotImplemented, "deleting by size or time is not supported"));
        }
        self.delete(bucket, key, version_id.as_deref(), &Conditions::if_match(e_tag.as_ref().map(ETag::value))?).await
    }

    async fn delete(
        &self,
        bucket: &str,
        name: &str,
        version: Option<&str>,
        conditions: &Conditions,
    ) -> S3Result<Written> {
        let key = self.key(Role::ReadWrite, bucket, name)?;
        let found = self.require_bucket(bucket).await;
        let change = self.asked_version(bucket, version).await?.map_or(Change::Delete, Change::Erase);
        let target = match version {
            None => self.object_target(key, self.idempotency_key()?, conditions, false, None).await?,
            Some(_) => Box::pin(self.version_target(key, &change, conditions)).await?,
        };
        if let Err(refusal) = found {
            Box::pin(target.settle(refusal)).await?;
        }
        let has_versions = self.versioning(bucket).await?.is_some();
        let role = if change == Change::Delete { Role::ReadWrite } else { Role::Owner };
        let written = match self.grant.require(role) {
            Ok(()) => target.keeping_no_bucket(self.write_if(&target, change, conditions, None)).await,
            Err(error) => Err(denied(error)),
        };
        let written = match written {
            // With the versioning that another attempt found, `null` may have meant the other kind of delete.
            Err(refusal) if version.is_some() => {
                let first = Box::pin(target.applied_despite(&refusal))
                    .await?
                    .filter(|first| first.body.is_none_or(|body| body == oncekv_types::ERASURE_BODY));
                applied(first.ok_or(refusal)?.outcome)?.unwrap_or_default()
            }
            written => written?,
        };
        Ok(if has_versions { written } else { Written::default() })
    }

    /// One call may name several versions of a key, so a receipt's name has the id. It must not depend on the bucket's versioning.
    async fn version_target(&self, key: Key, change: &Change, conditions: &Conditions) -> S3Result<Target> {
        let (plain, id) = (self.idempotency_key()?, if let &Change::Erase(id) = change { id } else { VersionId::Null });
        let once = plain.as_ref().map(|text| md5_hex(format!("{text}\n{}", versions::text(id)).as_bytes()));
        if id != VersionId::Null {
            // No later write has that id, so a repeat does no harm.
            return Ok(self.target(key, once));
        }
        // Before format 6, the receipt of a plain delete had the plain name.
        let may_repeat = self.attempt_number() != Some(1) || self.headers.contains_key("idempotency-key");
        let is_plain = may_repeat && self.target(key.clone(), plain.clone()).is_plain_delete().await?;
        self.object_target(key, if is_plain { plain } else { once }, conditions, false, None).await
    }
}

impl Target {
    async fn is_plain_delete(&self) -> S3Result<bool> {
        Ok(self.large.first_write().await.map_err(failed)?.is_some_and(|first| first.outcome == Outcome::Deleted))
    }
}
