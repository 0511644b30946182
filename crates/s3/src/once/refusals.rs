//! Keeps a call refused once it has been, though what it was refused for may change.
//!
//! The store keeps a failed condition by itself. A refusal that comes before any write *settles* the call: it leaves the
//! call's receipt, with the error's code for an answer. No attempt can write after that.

use super::{Target, is_passing, mismatch};
use crate::{
    call::{Call, span},
    conditions::failed_on,
    error::{TOO_MANY_VERSIONS, failed},
};
use oncekv_types::{Error, FirstWrite, Outcome, ReceiptOptions, checksum};
use s3s::{S3Error, S3ErrorCode, S3Result};

/// Those that depend on what is stored. Any other comes again by itself, or tells the client to try again.
const KEPT: [S3ErrorCode; 11] = [
    S3ErrorCode::BadDigest,
    S3ErrorCode::EntityTooLarge,
    S3ErrorCode::EntityTooSmall,
    S3ErrorCode::InvalidArgument,
    S3ErrorCode::InvalidPart,
    S3ErrorCode::InvalidRange,
    S3ErrorCode::InvalidRequest,
    S3ErrorCode::NoSuchBucket,
    S3ErrorCode::NoSuchKey,
    S3ErrorCode::NoSuchVersion,
    S3ErrorCode::PreconditionFailed,
];

impl Target {
    /// The call's answer, now that this attempt has failed: the write of another attempt, or the first refusal.
    pub async fn settle(&self, error: S3Error) -> S3Result<FirstWrite> {
        match self.decision(&error).await? {
            Some(first) if first.outcome.took_effect() => Ok(first),
            Some(first) => Err(self.kept_refusal(&first).or_else(|| failed_condition(&first)).unwrap_or(error)),
            None => Err(error),
        }
    }

    /// The receipt that decides the call. Unless there is one, a refusal that is kept makes it.
    async fn decision(&self, error: &S3Error) -> S3Result<Option<FirstWrite>> {
        if is_passing(error) || self.large.idempotency_key().is_none() {
            return Ok(None);
        }
        let is_open = self.large.receipt().await.map_err(failed)?.is_none();
        let is_kept = KEPT.contains(error.code()) || error.code().as_str() == TOO_MANY_VERSIONS;
        if is_open && is_kept {
            Box::pin(self.take_chosen_key()).await?;
            self.keep(error.code()).await?;
        }
        self.large.receipt().await.map_err(failed)
    }

    async fn keep(&self, code: &S3ErrorCode) -> S3Result<FirstWrite> {
        let (request, answer) = (Some(checksum(code.as_str().as_bytes())), Some(code.as_str().into()));
        self.large
            .settle(ReceiptOptions { request, answer, lasts_long: true, is_late: self.is_late, ..Default::default() })
            .await
            .map_err(failed)
    }

    fn kept_refusal(&self, first: &FirstWrite) -> Option<S3Error> {
        let answer = first
            .answer
            .as_ref()
            .filter(|it| first.outcome == Outcome::Unchanged && !it.starts_with(crate::tags::NAMES));
        if first.outcome.or_error().is_err() || answer.is_some_and(|answer| answer == TOO_MANY_VERSIONS) {
            return Some(failed(Error::TooManyVersions));
        }
        answer.and_then(|answer| S3ErrorCode::from_bytes(answer.as_bytes())).map(refused_before)
    }

    /// For the write of a put or a delete. Its bucket may have just gone, or an earlier attempt may have found none.
    pub async fn keeping_no_bucket<T>(&self, write: impl Future<Output = S3Result<T>>) -> S3Result<T> {
        match write.await {
            Err(error) if error.code() == mismatch().code() => {
                let first = Box::pin(self.decision(&error)).await?;
                Err(first.and_then(|first| self.kept_refusal(&first)).unwrap_or(error))
            }
            Err(error) if *error.code() == S3ErrorCode::NoSuchBucket => {
                Box::pin(self.settle(error)).await?;
                Err(failed(Error::OutcomeUnknown))
            }
            answer => answer,
        }
    }

    /// For a call that writes under another idempotency key than its own.
    pub async fn unless_refused(&self) -> S3Result {
        self.large.receipt().await.map_err(failed)?.and_then(|first| self.kept_refusal(&first)).map_or(Ok(()), Err)
    }
}

impl Call<'_> {
    /// For a change of a bucket, which may be refused in these ways. The receipt is on the key that no object can have.
    pub async fn keeping_refusals(
        &self,
        bucket: &str,
        once: Option<&str>,
        kept: &[S3ErrorCode],
        change: impl Future<Output = S3Result>,
    ) -> S3Result {
        let Some(once) = once else { return change.await };
        let target = self.target(span(bucket, "").start, Some(format!("{}\n{once}", kept[0].as_str())));
        target.unless_refused().await?;
        let answer = change.await;
        if let Some(refusal) = answer.as_ref().err().filter(|refusal| kept.contains(refusal.code())) {
            target.keep(refusal.code()).await?;
        }
        answer
    }
}

fn failed_condition(first: &FirstWrite) -> Option<S3Error> {
    let Outcome::ConditionFailed { current } = first.outcome else { return None };
    Some(failed_on(current.is_some()))
}

fn refused_before(code: S3ErrorCode) -> S3Error {
    S3Error::with_message(code, "an earlier attempt at this call was refused so")
}
