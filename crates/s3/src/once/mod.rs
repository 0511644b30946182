//! Makes a call's retries take effect once, and never takes two calls for one.

mod shared_ids;

use crate::{
    call::{Call, is_from},
    conditions::{ATTEMPTS, applied},
    digests::md5_hex,
    error::{self, failed},
};
use http::StatusCode;
use oncekv_large::{ATTEMPTS_WITHIN, Large};
use oncekv_types::{Attributes, Change, Condition, Item, Key, MAX_IDEMPOTENCY_KEY_BYTES, Outcome, Version, Write};
use s3s::{
    S3Error, S3Result,
    dto::{Timestamp, TimestampFormat},
    s3_error,
};
use std::time::SystemTime;

/// How the user agents begin whose SDK takes each invocation id from a cryptographic source. Others, such as those for
/// C++, Java and Rust, use a generator that a fork or a snapshot copies, and then give separate calls one id.
const UNIQUE_IDS: [&str; 9] = [
    "aws-cli/",
    "aws-sdk-dotnet",
    "aws-sdk-go-v2/",
    "aws-sdk-js/",
    "aws-sdk-ruby3/",
    "Boto3/",
    "Botocore/",
    "botocore/",
    "rclone/",
];

impl Call<'_> {
    /// What all attempts at this call have in common, and no other call has.
    pub fn idempotency_key(&self) -> S3Result<Option<String>> {
        let invocation = || self.headers.get("amz-sdk-invocation-id").filter(|_| is_from(&self.headers, &UNIQUE_IDS));
        let Some(key) = self.headers.get("idempotency-key").or_else(invocation) else { return Ok(None) };
        if self.signed_at().is_some_and(|time| time < Timestamp::from(SystemTime::now() - ATTEMPTS_WITHIN)) {
            let message = "it was signed over five minutes ago, so another attempt may have been applied and forgotten";
            return Err(s3_error!(RequestTimeTooSkewed, "{message}; is the client's clock slow?"));
        }
        match str::from_utf8(key.as_bytes()) {
            Ok(key) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Some(key.into())),
            _ => {
                Err(s3_error!(InvalidArgument, "an idempotency key is 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes of UTF-8"))
            }
        }
    }

    /// For a call whose repeat can't be told by its body. A client may give one key to several calls, so what this one
    /// asks for goes into it.
    pub fn idempotency_key_for(&self, asked: impl FnOnce() -> String) -> S3Result<Option<String>> {
        let is_chosen = self.headers.contains_key("idempotency-key");
        let with_asked = |key| if is_chosen { md5_hex(format!("{key}\n{}", asked()).as_bytes()) } else { key };
        Ok(self.idempotency_key()?.map(with_asked))
    }

    /// `None` for a presigned URL, which may be sent at any time.
    fn signed_at(&self) -> Option<Timestamp> {
        let time = self.header("x-amz-date").filter(|_| self.headers.contains_key("authorization"))?;
        let [year, month, day_and_hour, minute, second] =
            [0..4, 4..6, 6..11, 11..13, 13..16].map(|digits| time.get(digits));
        Timestamp::parse(
            TimestampFormat::DateTime,
            &format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, second?),
        )
        .ok()
    }

    /// For a call that writes `key` once.
    pub fn target(&self, key: Key, idempotency_key: Option<String>) -> Target {
        Target { large: self.large().keyed(&key, Vec::from_iter(idempotency_key)), key }
    }

    /// For one that writes again whenever it loses a race. Each round has an idempotency key of its own. A retry goes
    /// through the same ones, and so meets the one that took effect.
    pub fn target_in_rounds(&self, key: Key, idempotency_key: Option<String>) -> Target {
        let of_rounds = |text| (0..ATTEMPTS).map(move |round| md5_hex(format!("{round} {text}").as_bytes()));
        Target { large: self.large().keyed(&key, idempotency_key.into_iter().flat_map(of_rounds).collect()), key }
    }

    /// The digests and the time that an applied copy was answered with. The digests go with the version that it wrote.
    pub async fn first_copy(&self, target: &Target, refusal: S3Error) -> S3Result<(Attributes, u64)> {
        let Some(Outcome::Stored { version, modified_unix_ms }) = target.applied_despite(&refusal).await? else {
            return Err(refusal);
        };
        let written = self.store.head(&target.key).await?.filter(|item| item.version == version);
        Ok((written.as_ref().map(derived).unwrap_or_default(), modified_unix_ms))
    }
}

pub fn derived(item: &Item) -> Attributes {
    item.attributes.clone().into_iter().filter(|(name, _)| oncekv_api::is_derived(name)).collect()
}

/// The key that a call changes.
pub struct Target {
    pub key: Key,
    pub large: Large,
}

impl Target {
    /// Changes nothing, and leaves a receipt.
    pub async fn leave_mark(&self) -> S3Result {
        self.write(0, Change::Delete, Condition::version(Version::default())).await.map(drop)
    }

    pub async fn write(&self, round: usize, change: Change, condition: Condition) -> S3Result<Outcome> {
        let (key, idempotency_key) = (self.key.clone(), self.large.idempotency_key(round));
        self.large.write(Write { key, change, condition, idempotency_key, permit: None }).await.map_err(failed)
    }

    /// The outcome of another attempt that was applied. That may be the very reason why this one was refused.
    pub async fn applied_despite(&self, refusal: &S3Error) -> S3Result<Option<Outcome>> {
        if is_passing(refusal) {
            return Ok(None);
        }
        let first = self.large.first_write().await.map_err(failed)?;
        Ok(first.map(|first| first.outcome).filter(|outcome| matches!(applied(*outcome), Ok(Some(_)))))
    }
}

/// Whether the client will try again, so that the answer is not its last.
pub fn is_passing(error: &S3Error) -> bool {
    error::is_unknown(error) || error.status_code() == Some(StatusCode::SERVICE_UNAVAILABLE)
}
