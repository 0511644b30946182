//! `RenameObject`: a batch of one move. The library doesn't know it, and parses it as a put.

use crate::{
    call::{Call, Reply},
    catalog::no_such_bucket,
    conditions::Conditions,
    error::{self, failed},
    screen,
};
use http::{StatusCode, Uri, header};
use oncekv_access::Role;
use oncekv_large::ShareError;
use oncekv_types::{Action, Batch, BatchOutcome, Operation, ReceiptOptions, Source, checksum, format};
use s3s::{S3Response, S3Result, dto::*, s3_error, stream::ByteStream};

const SOURCE: &str = "x-amz-rename-source";

pub fn is_asked(uri: &Uri) -> bool {
    screen::parameter(uri, "renameObject").is_some()
}

impl Call<'_> {
    pub async fn rename_object(&self, input: PutObjectInput) -> Reply<PutObjectOutput> {
        if input.body.is_some_and(|body| body.remaining_length().exact() != Some(0)) {
            return Err(s3_error!(InvalidRequest, "RenameObject takes no body"));
        }
        if self.headers.contains_key(header::IF_MODIFIED_SINCE) {
            return Err(s3_error!(NotImplemented, "RenameObject does not support If-Modified-Since"));
        }
        let (bucket, conditions) = (&input.bucket, Conditions::for_write(&self.headers)?);
        let (from, of_source) = (self.source_name(bucket)?, Conditions::for_renamed(&self.headers)?);
        let source =
            Source { condition: of_source.for_store(), ..Source::new(self.key(Role::ReadWrite, bucket, &from)?) };
        self.grant.require(Role::ReadOnly).map_err(error::denied)?;
        let key = self.key(Role::ReadWrite, bucket, &input.key)?;
        let operation = Operation { key, condition: conditions.for_store(), action: Action::Move(source) };
        let (digest, idempotency_key) = (checksum(&format::encode(&operation)), self.idempotency_key_for(String::new)?);
        let options =
            idempotency_key.is_some().then(|| ReceiptOptions { lasts_long: true, ..Default::default() }.into());
        let batch = Batch { digest, idempotency_key: idempotency_key.clone(), options, ..Batch::new(vec![operation]) };
        batch.check().map_err(|_| s3_error!(InvalidRequest, "an object can't be renamed to its own name"))?;
        let target = self.target(batch.home().clone(), idempotency_key);
        if !self.store.buckets.keep(bucket).await? {
            return target.settle(no_such_bucket()).await.map(|_| S3Response::new(PutObjectOutput::default()));
        }
        match self.large().batch(batch).await {
            Ok(BatchOutcome::Applied(_)) if matches!(self.store.buckets.keep(bucket).await, Ok(true)) => {
                Ok(S3Response::new(PutObjectOutput::default()))
            }
            Ok(BatchOutcome::Applied(_)) => Err(error::bucket_may_be_gone()),
            Ok(BatchOutcome::ConditionFailed { is_source: true, current: None, .. }) => Err(error::no_such_key()),
            Ok(BatchOutcome::ConditionFailed { is_source, current, .. }) => {
                Err(if is_source { of_source } else { conditions }.refusal(current.is_some()))
            }
            Ok(BatchOutcome::IdempotencyMismatch) => {
                target.unless_refused().await?;
                let message = "this client token was first used with other parameters";
                Err(error::custom(StatusCode::BAD_REQUEST, "IdempotencyParameterMismatch", message))
            }
            Ok(BatchOutcome::TooManyVersions) => Err(failed(oncekv_types::Error::TooManyVersions)),
            Ok(other @ (BatchOutcome::Misfit { .. } | BatchOutcome::TooLarge { .. } | BatchOutcome::GuardFailed)) => {
                unreachable!("one move ended with {other:?}")
            }
            Err(error @ ShareError::TooMany) => Err(s3_error!(InvalidRequest, "{error}")),
            Err(ShareError::Store(error)) => Err(failed(error)),
        }
    }

    /// Amazon's examples give the name alone, and its API's model has the bucket before it.
    fn source_name(&self, bucket: &str) -> S3Result<String> {
        let sent = self.header(SOURCE).map(|text| text.strip_prefix('/').unwrap_or(text));
        let name = sent.and_then(|text| oncekv_api::decode_text(text).ok());
        let name = name.ok_or_else(|| s3_error!(InvalidArgument, "{SOURCE} must name an object, percent-encoded"))?;
        Ok(name.strip_prefix(&format!("{bucket}/")).unwrap_or(&name).into())
    }
}
