//! `If-Match` and its kin. A conditional write is decided in commit order, like one through the HTTP API.
//!
//! The store compares versions, and S3 clients compare MD5s. So we read the item, judge it, and write on the
//! condition that its version is still the one that we judged. If it isn't, we judge the new one.

use crate::{
    attributes,
    call::{Call, bucket_of},
    catalog::no_such_bucket,
    error,
    once::Target,
    write::put,
};
use http::{HeaderMap, StatusCode};
use oncekv_types::{Attributes, Change, Condition, Item, Outcome, Value, Version};
use s3s::{S3Error, S3Result, s3_error};
use std::time::{SystemTime, UNIX_EPOCH};

/// Each failed attempt means that another write went through and left the condition true.
pub const ATTEMPTS: usize = 16;

#[derive(Default, PartialEq)]
pub struct Conditions {
    if_match: Option<String>,
    if_none_match: Option<String>,
    unmodified_since: Option<SystemTime>,
    modified_since: Option<SystemTime>,
}

#[derive(PartialEq)]
pub enum Verdict {
    Holds,
    Failed,
    NotModified,
}

pub fn precondition_failed() -> S3Error {
    s3_error!(PreconditionFailed, "At least one of the pre-conditions you specified did not hold")
}

pub fn conflict() -> S3Error {
    error::custom(StatusCode::CONFLICT, "ConditionalRequestConflict", "the object keeps changing; try again")
}

impl Conditions {
    /// From the headers whose names are `start`, then `if-match` and so on. Also names a date that it had to leave out.
    fn of(headers: &HeaderMap, start: &str) -> (Self, Option<String>) {
        let list = |name: &str| {
            let lines = headers.get_all(format!("{start}{name}")).iter();
            let lines = lines.map(|line| String::from_utf8_lossy(line.as_bytes()).into_owned());
            lines.reduce(|list, line| format!("{list},{line}"))
        };
        let date = |name| httpdate::parse_http_date(&list(name)?).ok();
        let dates = ["if-unmodified-since", "if-modified-since"];
        let invalid = dates.into_iter().find(|name| list(name).is_some() && date(name).is_none());
        let [unmodified_since, modified_since] = dates.map(date);
        // Some clients quote whatever they are given. No object has that ETag.
        let [if_match, if_none_match] =
            ["if-match", "if-none-match"].map(|name| Some(list(name)?.replace("\"*\"", "*")));
        (
            Self { if_match, if_none_match, unmodified_since, modified_since },
            invalid.map(|name| format!("{start}{name}")),
        )
    }

    /// Ignoring a date here could overwrite what the client meant to keep.
    fn strictly(headers: &HeaderMap, start: &str) -> S3Result<Self> {
        match Self::of(headers, start) {
            (_, Some(name)) => Err(s3_error!(InvalidArgument, "{name} is not an HTTP date")),
            (conditions, None) => Ok(conditions),
        }
    }

    /// As HTTP asks, an invalid date is ignored.
    pub fn for_read(headers: &HeaderMap) -> Self {
        Self::of(headers, "").0
    }

    pub fn for_source(headers: &HeaderMap) -> S3Result<Self> {
        Self::strictly(headers, "x-amz-copy-source-")
    }

    pub fn for_write(headers: &HeaderMap) -> S3Result<Self> {
        Ok(Self { modified_since: None, ..Self::strictly(headers, "")? })
    }

    pub fn if_match(etag: Option<&str>) -> Self {
        Self { if_match: etag.map(String::from), ..Self::default() }
    }

    /// Whether the client may have the bytes already.
    pub fn revalidates(&self) -> bool {
        self.if_none_match.is_some() || self.modified_since.is_some()
    }

    /// As in HTTP, a date counts only where no ETag was given.
    pub fn judge(&self, item: &Item) -> Verdict {
        let is_unmodified = |since: SystemTime| {
            item.is_unmodified_since(since.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
        };
        let is_it = |tag: &str| tag == "*" || attributes::has_etag(item, tag.trim_matches('"'));
        let wanted = match &self.if_match {
            Some(tags) => tags.split(',').any(|tag| is_it(tag.trim())),
            None => self.unmodified_since.is_none_or(is_unmodified),
        };
        let known = match &self.if_none_match {
            Some(tags) => tags.split(',').any(|tag| is_it(tag.trim().trim_start_matches("W/"))),
            None => self.modified_since.is_some_and(is_unmodified),
        };
        match (wanted, known) {
            (false, _) => Verdict::Failed,
            (true, true) => Verdict::NotModified,
            (true, false) => Verdict::Holds,
        }
    }

    /// What the store must find for a write to take effect, if the key holds `current`.
    fn pin(&self, current: Option<&Item>) -> S3Result<Condition> {
        let Some(item) = current else {
            return if self.if_match.is_some() { Err(error::no_such_key()) } else { Ok(Condition::absent()) };
        };
        if self.judge(item) != Verdict::Holds {
            return Err(precondition_failed());
        }
        if self.if_match.is_none() && self.unmodified_since == Some(attributes::time(item.modified_unix_ms)) {
            let message = "the object was written within that very second, and perhaps twice; use If-Match";
            return Err(s3_error!(PreconditionFailed, "{message}"));
        }
        Ok(Condition::version(item.version))
    }

    /// The same condition in the store's terms, if it has them.
    pub fn exact(&self) -> Option<Condition> {
        let absent = Self { if_none_match: Some("*".into()), ..Self::default() };
        (*self == Self::default()).then(Condition::default).or((*self == absent).then(Condition::absent))
    }
}

impl Call<'_> {
    /// Returns the time of a put. A retry gets the first answer, although the condition no longer holds.
    pub async fn write_if(&self, target: &Target, change: Change, conditions: &Conditions) -> S3Result<u64> {
        self.refuse_if_renamed(target)?;
        if let Some(condition) = conditions.exact() {
            return applied(self.write_object(target, 0, change, condition).await?)?.ok_or_else(precondition_failed);
        }
        self.take_bare_name(target).await?;
        let (mut first_refusal, mut outcomes) = (None, Vec::new());
        for round in 0..ATTEMPTS {
            let current = self.store.head(&target.key).await?;
            let (condition, refusal) = match conditions.pin(current.as_ref()) {
                Ok(condition) => (condition, None),
                Err(refusal) if target.large.idempotency_key(round).is_none() => return Err(refusal),
                // No write has this version. So it changes nothing, but is compared with any earlier attempt.
                Err(refusal) => (Condition::version(Version::default()), Some(refusal)),
            };
            let outcome = self.write_object(target, round, change.clone(), condition).await?;
            // The round before had this very body, so another attempt has closed the rounds.
            if let Some(refusal) = first_refusal.filter(|_| outcome == Outcome::IdempotencyMismatch) {
                return Err(refusal);
            }
            if let Some(modified_unix_ms) = applied(outcome)? {
                return Ok(modified_unix_ms);
            }
            outcomes.push(outcome);
            let was_absent = outcome == Outcome::ConditionFailed { current: None };
            first_refusal = Some(if was_absent { error::no_such_key() } else { precondition_failed() });
            // With another version, this may be the outcome of an earlier attempt, which then went on to the next round.
            let current = current.map(|item| item.version);
            let is_settled = outcome == Outcome::ConditionFailed { current };
            if let Some(refusal) = refusal
                && (round + 1 == ATTEMPTS || is_settled && close_rounds(target, round + 1, &change).await?)
            {
                return Err(refusal);
            }
        }
        // No race is lost twice to one version, so those rounds were used up by a refusal.
        Err(first_refusal
            .filter(|_| matches!(outcomes[..], [.., before, last] if before == last))
            .unwrap_or_else(conflict))
    }

    /// As `write_if`, but a refusal leaves no receipt, and looks for none.
    pub async fn write_unless_refused(&self, target: &Target, change: Change, conditions: &Conditions) -> S3Result {
        for round in 0..ATTEMPTS {
            let condition = match *conditions == Conditions::default() {
                true => Condition::default(),
                false => conditions.pin(self.store.head(&target.key).await?.as_ref())?,
            };
            if applied(self.write_object(target, round, change.clone(), condition).await?)?.is_some() {
                return Ok(());
            }
        }
        Err(conflict())
    }

    /// One round. `None` if the key no longer holds `current`.
    pub async fn write_over(
        &self,
        target: &Target,
        round: usize,
        current: &Item,
        change: Change,
        conditions: &Conditions,
    ) -> S3Result<Option<u64>> {
        applied(self.write_object(target, round, change, conditions.pin(Some(current))?).await?)
    }

    /// A put and the deletion of its bucket never both succeed, unless the object was deleted too.
    pub async fn write_object(
        &self,
        target: &Target,
        round: usize,
        change: Change,
        condition: Condition,
    ) -> S3Result<Outcome> {
        let bucket = bucket_of(&target.key);
        if change != Change::Delete && !self.store.buckets.keep(&bucket).await? {
            // A repeat only gets its first answer.
            target.applied_despite(&no_such_bucket()).await?.ok_or_else(no_such_bucket)?;
        }
        let outcome = match &target.shared_id {
            Some(own) => self.write_with_shared_id(own, round, change, condition).await?,
            None => target.write(round, change, condition).await?,
        };
        if matches!(outcome, Outcome::Stored { .. })
            && !matches!(self.store.buckets.keep(&bucket).await, Ok(true))
            && !matches!(self.store.head(&target.key).await, Ok(None))
        {
            let message = "the object was written, but its bucket may have been deleted meanwhile";
            return Err(error::custom(StatusCode::GATEWAY_TIMEOUT, "InternalError", message));
        }
        Ok(outcome)
    }
}

/// A refusal's receipt looks like that of a lost race. So it also takes the next round, with another kind of change than
/// its own. False if another attempt got there first. It is false too if a full store takes no put, and a delete then uses up
/// its rounds one by one.
async fn close_rounds(target: &Target, round: usize, own: &Change) -> S3Result<bool> {
    let other = if *own == Change::Delete { put(Value::default(), Attributes::new()) } else { Change::Delete };
    match target.write(round, other, Condition::version(Version::default())).await {
        Err(full) if full.status_code() == Some(StatusCode::INSUFFICIENT_STORAGE) => Ok(false),
        outcome => Ok(outcome? != Outcome::IdempotencyMismatch),
    }
}

/// `None` if the condition failed.
pub fn applied(outcome: Outcome) -> S3Result<Option<u64>> {
    match outcome {
        Outcome::Stored { modified_unix_ms, .. } => Ok(Some(modified_unix_ms)),
        Outcome::Deleted => Ok(Some(0)),
        Outcome::ConditionFailed { .. } => Ok(None),
        Outcome::IdempotencyMismatch | Outcome::Misfit(_) => Err(mismatch()),
    }
}

pub fn mismatch() -> S3Error {
    let message = "this idempotency key was first used with another body or condition";
    error::custom(StatusCode::UNPROCESSABLE_ENTITY, "IdempotentParameterMismatch", message)
}
