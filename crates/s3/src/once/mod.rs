//! Makes a call's retries take effect once, and never takes two calls for one.

mod refusals;
mod shared_ids;

use crate::{
    attributes,
    call::{Call, is_from},
    conditions::{ATTEMPTS, Conditions, applied, mismatch},
    digests::md5_hex,
    error::{self, failed},
    screen,
    write::put,
};
use http::StatusCode;
use oncekv_large::{ATTEMPTS_WITHIN, FIRST_LOOK_WITHIN, Large, ReceiveError};
use oncekv_types::{
    Attributes, Change, Condition, Format, Item, Key, MAX_IDEMPOTENCY_KEY_BYTES, Outcome, Value, Version, Write,
};
use s3s::{S3Error, S3Result, s3_error};
use shared_ids::SharedId;
use std::{collections::BTreeSet, time::SystemTime};
use time::{OffsetDateTime, format_description::well_known::Iso8601};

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
        // A presigned URL may be sent at any time.
        let signed_at = self.signed_at().filter(|_| self.headers.contains_key("authorization"));
        if signed_at.is_some_and(|time| time < self.store.gate.time_of_day() - ATTEMPTS_WITHIN) {
            return Err(crate::signature::age::too_old_to_tell(&self.headers));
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

    /// For a call whose body names its keys, so that nobody could look for their receipts while that arrived.
    pub fn refuse_if_unwatched(&self) -> S3Result {
        let has_id = ["idempotency-key", "amz-sdk-invocation-id"].iter().any(|name| self.headers.contains_key(*name));
        if has_id && self.arrived.elapsed() > FIRST_LOOK_WITHIN {
            let message = "the body took over 35 s, so another attempt may have been applied and forgotten";
            return Err(s3_error!(ServiceUnavailable, "{message}; send fewer keys"));
        }
        Ok(())
    }

    /// Whether the client's next request may go to a node of release 0.3.0, and so must find things named as by that.
    pub fn is_beside_old_nodes(&self) -> bool {
        self.store.gate.format() < Format::FOURTH
    }

    /// An attempt that has begun since the upgrade ended has another name, so the store would take both.
    pub fn refuse_if_renamed(&self, target: &Target) -> S3Result {
        match target.has_old_name && !self.is_beside_old_nodes() {
            true => Err(s3_error!(ServiceUnavailable, "the cluster's upgrade ended during this attempt; try again")),
            false => Ok(()),
        }
    }

    /// All in the headers that bears on what a write leaves, or on whether it may, but for a copy's source.
    pub fn asked(&self) -> String {
        let starts =
            ["if-", "x-amz-copy-source-", "x-amz-metadata-directive", "x-amz-checksum-", "x-amz-sdk-checksum-"];
        let headers = self.headers.iter().filter(|(name, _)| starts.iter().any(|it| name.as_str().starts_with(it)));
        let headers: BTreeSet<_> = headers.map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
        serde_json::to_string(&(attributes::from_headers(&self.headers).ok(), headers))
            .expect("they are only text and bytes")
    }

    fn signed_at(&self) -> Option<SystemTime> {
        let time = screen::parameter(&self.uri, "X-Amz-Date").or(self.header("x-amz-date").map(Into::into))?;
        OffsetDateTime::parse(&time, &Iso8601::DEFAULT).ok().map(SystemTime::from)
    }

    /// For a call that writes `key` once.
    pub fn target(&self, key: Key, idempotency_key: Option<String>) -> Target {
        self.target_under(key, Vec::from_iter(idempotency_key))
    }

    /// For one that writes again whenever it loses a race. Each round has an idempotency key of its own. A retry goes
    /// through the same ones, and so meets the one that took effect.
    pub fn target_in_rounds(&self, key: Key, idempotency_key: Option<String>) -> Target {
        let of_rounds = |text| (0..ATTEMPTS).map(move |round| md5_hex(format!("{round} {text}").as_bytes()));
        self.target_under(key, idempotency_key.into_iter().flat_map(of_rounds).collect())
    }

    fn target_under(&self, key: Key, idempotency_keys: Vec<String>) -> Target {
        let large = self.large().keyed(&key, idempotency_keys);
        Target { large, key, shared_id: None, bare_name: None, has_old_name: false }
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
        let is_in_rounds = is_onto_itself || conditions.exact().is_none();
        // With a condition, one call's success must never pass for another's.
        let shared_id = match idempotency_key.is_none() && *conditions == Conditions::default() {
            true => self.shared_id(&key, if is_in_rounds { ATTEMPTS } else { 1 }, size_bytes).await?,
            false => None,
        };
        let is_chosen = self.headers.contains_key("idempotency-key");
        let bare_name = idempotency_key.clone().filter(|_| is_in_rounds && is_chosen);
        let target = match is_in_rounds {
            true => self.target_in_rounds(key, idempotency_key),
            false => self.target(key, idempotency_key),
        };
        let has_old_name = shared_id.as_ref().is_some_and(|own| own.has_old_name);
        Ok(Target { shared_id, bare_name, has_old_name, ..target })
    }

    /// Rounds have names of their own. So before them, a call takes the name that one with no rounds would write under.
    pub async fn take_bare_name(&self, target: &Target) -> S3Result {
        let Some(name) = target.bare_name.clone() else { return Ok(()) };
        let mark = put(Value::new(format!("in rounds\n{name}").into()), Attributes::new());
        match self.target(target.key.clone(), Some(name)).write(0, mark, Condition::version(Version::default())).await {
            Ok(Outcome::ConditionFailed { .. }) => Ok(()),
            Ok(_) => Err(mismatch()),
            // The store refuses for room only what it has no receipt for.
            Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The digests and the time that an applied copy was answered with. The digests go with the version that it wrote.
    pub async fn first_copy(&self, target: &Target, error: S3Error) -> S3Result<(Attributes, u64)> {
        if let Some(own) = target.shared_id.as_ref().filter(|own| own.may_have_applied() && !is_passing(&error)) {
            return Err(self.leave_unknown(own).await);
        }
        let Outcome::Stored { version, modified_unix_ms } = target.settle(error).await? else {
            return Err(mismatch());
        };
        let written = self.store.head(&target.key).await?.filter(|item| item.version == version);
        Ok((written.as_ref().map(derived).unwrap_or_default(), modified_unix_ms))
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
    /// The client's own idempotency key, if the call writes in rounds. It may have given it to another call too.
    bare_name: Option<String>,
    /// It is named as by release 0.3.0, since an upgrade was under way when it arrived.
    pub has_old_name: bool,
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
