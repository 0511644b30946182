//! Makes a call's retries take effect once, and never takes two calls for one.

mod chosen_keys;
mod objects;
mod queued;
mod refusals;
mod shared_ids;

pub use queued::LongReceipts;

use crate::{
    attributes,
    call::{Call, is_from},
    conditions::Conditions,
    digests::md5_hex,
    error::{self, failed},
    screen,
};
use http::StatusCode;
use oncekv_large::{ATTEMPTS_WITHIN, FIRST_LOOK_WITHIN, Large, ReceiveError};
use oncekv_types::{
    Attributes, Change, Condition, FirstWrite, Item, Keep, Key, MAX_IDEMPOTENCY_KEY_BYTES, Outcome, ReceiptOptions,
    Space, VersionId, Write, checksum,
    timeouts::{LONG_RECEIPT_LASTS, REPEAT_TAKES},
};
use s3s::{S3Error, S3Result, s3_error};
use shared_ids::SharedId;
use std::{collections::BTreeSet, time::SystemTime};
use time::{OffsetDateTime, format_description::well_known::Iso8601};

// Each attempt has a date of its own. So all receipts last long: the last attempt may be sent five minutes after the first, by a
// clock that is five minutes fast, and be held until its date is five minutes old.
const _: () = assert!(3 * ATTEMPTS_WITHIN.as_secs() + REPEAT_TAKES.as_secs() <= LONG_RECEIPT_LASTS.as_secs());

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
        self.idempotency_key_unless_old(|signed_at| self.may_have_queued_since(signed_at))
    }

    fn idempotency_key_unless_old(&self, is_excused: impl Fn(SystemTime) -> bool) -> S3Result<Option<String>> {
        let invocation = || self.headers.get("amz-sdk-invocation-id").filter(|_| is_from(&self.headers, &UNIQUE_IDS));
        let chosen = ["idempotency-key", "x-amz-client-token"].into_iter().find_map(|name| self.headers.get(name));
        let Some(key) = chosen.or_else(invocation) else { return Ok(None) };
        if self.late_since().is_some_and(|signed_at| !is_excused(signed_at)) {
            return Err(crate::signature::age::too_old_to_tell(&self.headers));
        }
        if self.signed_for_now().is_some_and(|time| time > self.store.gate.time_of_day() + ATTEMPTS_WITHIN) {
            return Err(s3_error!(
                RequestTimeTooSkewed,
                "it is signed over five minutes ahead; is the client's clock fast?"
            ));
        }
        match str::from_utf8(key.as_bytes()) {
            Ok(key) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Some(key.into())),
            _ => {
                Err(s3_error!(InvalidArgument, "an idempotency key is 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes of UTF-8"))
            }
        }
    }

    /// When it was signed, if that is longer ago than a receipt is sure to cover.
    fn late_since(&self) -> Option<SystemTime> {
        self.signed_for_now().filter(|time| *time < self.store.gate.time_of_day() - ATTEMPTS_WITHIN)
    }

    /// A presigned URL may be sent at any time.
    fn signed_for_now(&self) -> Option<SystemTime> {
        self.signed_at().filter(|_| self.headers.contains_key("authorization"))
    }

    /// For a call whose repeat can't be told by its body. A client may give one key to several calls, so what this one
    /// asks for goes into it.
    pub fn idempotency_key_for(&self, asked: impl FnOnce() -> String) -> S3Result<Option<String>> {
        let is_chosen = self.headers.contains_key("idempotency-key");
        let with_asked = |key| if is_chosen { md5_hex(format!("{key}\n{}", asked()).as_bytes()) } else { key };
        Ok(self.idempotency_key_unless_old(|_| false)?.map(with_asked))
    }

    /// For a call whose body names its keys, so that nobody could look for their receipts while that arrived.
    pub fn refuse_if_unwatched(&self) -> S3Result {
        let has_id = ["idempotency-key", "amz-sdk-invocation-id"].iter().any(|name| self.headers.contains_key(*name));
        if has_id && self.arrived.elapsed() > FIRST_LOOK_WITHIN {
            let message = "the body took over 35 s, so another attempt may have been applied and forgotten";
            return Err(s3_error!(ServiceUnavailable, "{message}; send fewer keys"));
        }
        Ok(())
    }

    /// All in the headers that bears on what a write leaves, or on whether it may, but for a copy's source.
    pub fn asked(&self) -> String {
        let starts = [
            "if-",
            "x-amz-copy-source-",
            "x-amz-metadata-directive",
            "x-amz-tagging-directive",
            "x-amz-checksum-",
            "x-amz-sdk-checksum-",
        ];
        let headers = self.headers.iter().filter(|(name, _)| starts.iter().any(|it| name.as_str().starts_with(it)));
        let headers: BTreeSet<_> = headers.map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
        serde_json::to_string(&(attributes::from_headers(&self.headers).ok(), headers))
            .expect("they are only text and bytes")
    }

    fn signed_at(&self) -> Option<SystemTime> {
        let time = screen::parameter(&self.uri, "X-Amz-Date").or(self.header("x-amz-date").map(Into::into))?;
        OffsetDateTime::parse(&time, &Iso8601::DEFAULT).ok().map(SystemTime::from)
    }

    /// For a call that writes `key`.
    pub fn target(&self, key: Key, idempotency_key: Option<String>) -> Target {
        let is_late = idempotency_key.is_some() && self.late_since().is_some();
        let large = self.large().keyed(&key, idempotency_key);
        Target { large, key, shared_id: None, chosen_key: None, is_late }
    }

    /// For a call whose outcome depends on what is stored. Its receipt has a name of its own, so if `is_chosen`, it also
    /// [takes](Target::take_chosen_key) its client's key.
    pub fn conditional_target(&self, key: Key, idempotency_key: Option<String>, is_chosen: bool) -> Target {
        let name = idempotency_key.as_ref().map(|text| md5_hex(format!("0 {text}").as_bytes()));
        Target { chosen_key: idempotency_key.filter(|_| is_chosen), ..self.target(key, name) }
    }

    pub fn attempt_number(&self) -> Option<u32> {
        self.header("amz-sdk-request")?.split(';').find_map(|it| it.trim().strip_prefix("attempt="))?.parse().ok()
    }

    /// For a put, a copy or a delete of an object. `size_bytes` is that of its body.
    pub async fn object_target(
        &self,
        key: Key,
        idempotency_key: Option<String>,
        conditions: &Conditions,
        is_onto_itself: bool,
        size_bytes: Option<u64>,
    ) -> S3Result<Target> {
        // With a condition, one call's success must never pass for another's.
        let shared_id = match idempotency_key.is_none() && *conditions == Conditions::default() {
            true => self.shared_id(&key, size_bytes).await?,
            false => None,
        };
        let target = match is_onto_itself || !conditions.are_plain() {
            true => {
                let is_chosen = !is_onto_itself && self.headers.contains_key("idempotency-key");
                self.conditional_target(key, idempotency_key, is_chosen)
            }
            false => self.target(key, idempotency_key),
        };
        Ok(Target { shared_id, ..target })
    }

    /// What an applied copy was answered with, now that this attempt at it has failed.
    pub async fn first_copy(&self, target: &Target, error: S3Error) -> S3Result<(Attributes, Written)> {
        if let Some(own) = target.shared_id.as_ref().filter(|own| own.may_have_applied() && !is_passing(&error)) {
            return Err(self.leave_unknown(own).await);
        }
        let FirstWrite { outcome: outcome @ Outcome::Stored { version, .. }, answer, .. } =
            target.settle(error).await?
        else {
            return Err(mismatch());
        };
        let digests = match answer.and_then(|answer| oncekv_api::decode_pairs(&answer).ok()) {
            Some(digests) => digests.into_iter().collect(),
            // A receipt of format 4 has none. They are known while the key has the version that it wrote.
            None => {
                let item = self.store.head(&target.key).await?.filter(|item| item.version == version);
                item.as_ref().map(derived).unwrap_or_default()
            }
        };
        Ok((digests, applied(outcome)?.expect("it was stored")))
    }
}

/// The options of a write that asks for more than its body says: its conditions, or a copy with these digests. They are
/// what a copy is answered with.
pub fn options(digests: Option<&Attributes>) -> ReceiptOptions {
    let answer = digests.map(|it| oncekv_api::encode_pairs(it.iter()));
    ReceiptOptions {
        request: Some(checksum(answer.as_deref().unwrap_or_default().as_bytes())),
        answer,
        ..ReceiptOptions::default()
    }
}

pub fn derived(item: &Item) -> Attributes {
    item.attributes.clone().into_iter().filter(|(name, _)| oncekv_api::is_derived(name)).collect()
}

/// The key that a call changes.
#[derive(Clone)]
pub struct Target {
    pub key: Key,
    pub large: Large,
    pub shared_id: Option<Box<SharedId>>,
    /// Its client's `Idempotency-Key`, if its receipt is filed under another.
    pub chosen_key: Option<String>,
    is_late: bool,
}

impl Target {
    /// Runs what takes in the call's body, so that no receipt of its write comes and goes unseen.
    pub async fn watching<T, E>(
        &self,
        receive: impl Future<Output = Result<T, ReceiveError<E>>>,
    ) -> Result<T, ReceiveError<E>> {
        self.shared_id.as_ref().map_or(self, |own| &own.named).large.watching(receive).await
    }

    /// Changes nothing, and leaves a receipt.
    pub async fn leave_receipt(&self) -> S3Result {
        self.write(Try::new(Change::Nothing, Condition::default())).await.map(drop)
    }

    pub async fn write(&self, Try { change, condition, options, keep }: Try) -> S3Result<Outcome> {
        if matches!(&change, Change::Put { attributes, .. } if !attributes.could_be_stored()) {
            return Err(s3_error!(MetadataTooLarge, "the object's other attributes leave no room for these"));
        }
        let idempotency_key = self.large.idempotency_key();
        let tells_if_kept = matches!(change, Change::Put { .. }) && self.key.is_in(Space::User);
        let options = ReceiptOptions { lasts_long: true, is_late: self.is_late, tells_if_kept, ..options };
        let options = if idempotency_key.is_some() { options } else { options.without_receipt() };
        let has_options = options != ReceiptOptions::default();
        let write = Write::new(self.key.clone(), change, condition);
        self.large
            .write(Write { idempotency_key, options: has_options.then(|| options.into()), keep, ..write })
            .await
            .map_err(failed)
    }

    /// The write of another attempt that was applied. That may be the very reason why this one was refused.
    pub async fn applied_despite(&self, refusal: &S3Error) -> S3Result<Option<FirstWrite>> {
        if is_passing(refusal) {
            return Ok(None);
        }
        Ok(self.large.first_write().await.map_err(failed)?.filter(|first| first.outcome.took_effect()))
    }
}

/// One write to a [`Target`].
#[derive(Clone)]
pub struct Try {
    pub change: Change,
    pub condition: Condition,
    pub options: ReceiptOptions,
    /// Without it, the leader goes by the rules.
    pub keep: Option<Box<Keep>>,
}

impl Try {
    pub fn new(change: Change, condition: Condition) -> Self {
        Self { change, condition, options: ReceiptOptions::default(), keep: None }
    }
}

/// What an applied write has made, or erased.
#[derive(Clone, Copy, Default)]
pub struct Written {
    pub id: Option<VersionId>,
    pub modified_unix_ms: u64,
    pub is_marker: bool,
    /// Unknown in a receipt from before format 6.
    pub is_kept: Option<bool>,
}

/// `None` if the condition failed.
pub fn applied(outcome: Outcome) -> S3Result<Option<Written>> {
    match outcome {
        Outcome::Stored { version, modified_unix_ms, is_kept } => {
            Ok(Some(Written { id: Some(VersionId::Named(version)), modified_unix_ms, is_marker: false, is_kept }))
        }
        Outcome::Deleted => Ok(Some(Written::default())),
        Outcome::Marked { id } => Ok(Some(Written { id: Some(id), is_marker: true, ..Written::default() })),
        Outcome::Erased { was_marker } => Ok(Some(Written { is_marker: was_marker, ..Written::default() })),
        Outcome::ConditionFailed { .. } => Ok(None),
        Outcome::TooManyVersions => Err(failed(oncekv_types::Error::TooManyVersions)),
        Outcome::IdempotencyMismatch
        | Outcome::Misfit(_)
        | Outcome::Unchanged
        | Outcome::Batch(_)
        | Outcome::NotMirrored(_)
        | Outcome::Staged => Err(mismatch()),
    }
}

pub fn mismatch() -> S3Error {
    let message = "this idempotency key was first used with another body or condition";
    error::custom(StatusCode::UNPROCESSABLE_ENTITY, "IdempotentParameterMismatch", message)
}

/// Whether the client will try again, so that the answer is not its last.
pub fn is_passing(error: &S3Error) -> bool {
    error::is_unknown(error) || error.status_code() == Some(StatusCode::SERVICE_UNAVAILABLE)
}
