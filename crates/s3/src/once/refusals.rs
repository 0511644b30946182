//! Keeps a copy or a completion refused once it has been, though what it was refused for may change.
//!
//! Such a refusal comes before any write, so it makes one: a put that can't apply, whose body names the error. That takes
//! the first of the call's rounds that is still open, and so no attempt can write after it. If a full store turns that put away, the
//! call gets 507 instead, which decides nothing.

use super::{Target, is_passing};
use crate::{conditions::applied, error::failed, write::put};
use oncekv_types::{Attributes, Change, Condition, FirstWrite, Outcome, Value, Version};
use s3s::{S3Error, S3ErrorCode, S3Result};

/// Those that depend on what is stored. Any other comes again by itself, or tells the client to try again.
const KEPT: [S3ErrorCode; 9] = [
    S3ErrorCode::BadDigest,
    S3ErrorCode::EntityTooLarge,
    S3ErrorCode::EntityTooSmall,
    S3ErrorCode::InvalidArgument,
    S3ErrorCode::InvalidPart,
    S3ErrorCode::InvalidRange,
    S3ErrorCode::InvalidRequest,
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

    /// For a call that has one round, and writes under other names than its own.
    pub async fn unless_refused(&self) -> S3Result {
        let Some(name) = self.large.idempotency_key(0) else { return Ok(()) };
        self.large.receipt(0).await.map_err(failed)?.map_or(Ok(()), |first| refuse_again(&name, &first))
    }
}

fn body(name: &str, code: &S3ErrorCode) -> Change {
    put(Value::new(format!("{name}\n{}", code.as_str()).into()), Attributes::new())
}

fn refuse_again(name: &str, first: &FirstWrite) -> S3Result {
    match KEPT.into_iter().find(|code| body(name, code).fingerprint() == first.body) {
        Some(code) => Err(S3Error::with_message(code, "an earlier attempt at this call was refused so")),
        None => Ok(()),
    }
}
