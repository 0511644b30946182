//! Keeps a call refused once it has been, though what it was refused for may change.
//!
//! A refusal that comes before any write makes one: a put that can't apply, whose body names the error. That takes
//! the first of the call's rounds that is still open, and so no attempt can write after it. If a full store turns that put away, the
//! call gets 507 instead, which decides nothing.

use super::{Target, is_passing};
use crate::{
    call::{Call, span},
    conditions::{applied, mismatch},
    digests::md5_hex,
    error::failed,
    write::put,
};
use oncekv_types::{Attributes, Change, Condition, Error, FirstWrite, Outcome, Value, Version};
use s3s::{S3Error, S3ErrorCode, S3Result};

/// Those that depend on what is stored. Any other comes again by itself, or tells the client to try again.
const KEPT: [S3ErrorCode; 10] = [
    S3ErrorCode::BadDigest,
    S3ErrorCode::EntityTooLarge,
    S3ErrorCode::EntityTooSmall,
    S3ErrorCode::InvalidArgument,
    S3ErrorCode::InvalidPart,
    S3ErrorCode::InvalidRange,
    S3ErrorCode::InvalidRequest,
    S3ErrorCode::NoSuchBucket,
    S3ErrorCode::NoSuchKey,
    S3ErrorCode::PreconditionFailed,
];

impl Target {
    /// The call's answer, now that this attempt has failed: the write of another attempt, or the first refusal.
    pub async fn settle(&self, error: S3Error) -> S3Result<Outcome> {
        if is_passing(&error) {
            return Err(error);
        }
        if let Some(applied) = self.applied_despite(&error).await? {
            return Ok(applied);
        }
        for (round, name) in (0..).map_while(|round| Some((round, self.large.idempotency_key(round)?))) {
            if KEPT.contains(error.code()) {
                let taken =
                    self.write(round, body(&name, error.code()), Condition::version(Version::default())).await?;
                if let Outcome::ConditionFailed { .. } = taken {
                    break;
                }
            }
            let Some(first) = self.large.receipt(round).await.map_err(failed)? else { break };
            if applied(first.outcome)?.is_some() {
                return Ok(first.outcome);
            }
            refuse_again(&name, &first)?;
        }
        Err(error)
    }

    /// For the write of a put or a delete. Its bucket may have just gone, or an earlier attempt may have found none.
    pub async fn keeping_no_bucket<T>(&self, write: impl Future<Output = S3Result<T>>) -> S3Result<T> {
        match write.await {
            Err(error) if [&S3ErrorCode::NoSuchBucket, mismatch().code()].contains(&error.code()) => {
                let is_mismatch = error.code() == mismatch().code();
                Box::pin(self.settle(error)).await?;
                Err(if is_mismatch { mismatch() } else { failed(Error::OutcomeUnknown) })
            }
            answer => answer,
        }
    }

    /// For a call that has one round, and writes under other names than its own.
    pub async fn unless_refused(&self) -> S3Result {
        let Some(name) = self.large.idempotency_key(0) else { return Ok(()) };
        self.large.receipt(0).await.map_err(failed)?.map_or(Ok(()), |first| refuse_again(&name, &first))
    }
}

impl Call<'_> {
    /// For a change of a bucket, which may be refused in these ways. Each has a mark, on the key that no object can have,
    /// so they are kept on a full store too.
    pub async fn keeping_refusals(
        &self,
        bucket: &str,
        once: Option<&str>,
        kept: &[S3ErrorCode],
        change: impl Future<Output = S3Result>,
    ) -> S3Result {
        let Some(once) = once else { return change.await };
        let name = |code: &S3ErrorCode| md5_hex(format!("{}\n{once}", code.as_str()).as_bytes());
        let mark = |code: &S3ErrorCode| self.target(span(bucket, "").start, Some(name(code)));
        for code in kept {
            if mark(code).large.first_write().await.map_err(failed)?.is_some() {
                return Err(refused_before(code.clone()));
            }
        }
        let answer = change.await;
        if let Some(refusal) = answer.as_ref().err().filter(|refusal| kept.contains(refusal.code())) {
            mark(refusal.code()).leave_mark().await?;
        }
        answer
    }
}

fn refused_before(code: S3ErrorCode) -> S3Error {
    S3Error::with_message(code, "an earlier attempt at this call was refused so")
}

fn body(name: &str, code: &S3ErrorCode) -> Change {
    put(Value::new(format!("{name}\n{}", code.as_str()).into()), Attributes::new())
}

fn refuse_again(name: &str, first: &FirstWrite) -> S3Result {
    match KEPT.into_iter().find(|code| body(name, code).fingerprint() == first.body) {
        Some(code) => Err(refused_before(code)),
        None => Ok(()),
    }
}
