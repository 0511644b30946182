//! `If-Match` and its kin. A conditional write is decided in commit order, like one through the HTTP API.
//!
//! The store compares versions, and S3 clients compare MD5s. So we read the item, judge it, and write on the
//! condition that its version is still the one that we judged. If it isn't, we judge the new one.

use crate::{attributes, call::Call, error};
use http::{HeaderMap, StatusCode};
use oncekv_types::{Change, Condition, Item, Key, Outcome, Write};
use s3s::{S3Error, S3Result, s3_error};
use std::time::SystemTime;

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
    /// From the headers whose names are `start`, then `if-match` and so on.
    pub fn of(headers: &HeaderMap, start: &str) -> S3Result<Self> {
        let list = |name| {
            let lines = headers.get_all(format!("{start}{name}")).iter();
            let lines = lines.map(|line| String::from_utf8_lossy(line.as_bytes()).into_owned());
            lines.reduce(|list, line| format!("{list},{line}"))
        };
        let date = |name| {
            let date = list(name).map(|text| httpdate::parse_http_date(&text)).transpose();
            date.map_err(|_| s3_error!(InvalidArgument, "{start}{name} is not an HTTP date"))
        };
        Ok(Self {
            if_match: list("if-match"),
            if_none_match: list("if-none-match"),
            unmodified_since: date("if-unmodified-since")?,
            modified_since: date("if-modified-since")?,
        })
    }

    pub fn for_write(headers: &HeaderMap) -> S3Result<Self> {
        Ok(Self { modified_since: None, ..Self::of(headers, "")? })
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
        let (etag, modified) = (attributes::etag(item), attributes::time(item.modified_unix_ms));
        let is_it = |tag: &str| tag == "*" || tag.trim_matches('"') == etag.value();
        let wanted = match &self.if_match {
            Some(tags) => tags.split(',').any(|tag| is_it(tag.trim())),
            None => self.unmodified_since.is_none_or(|since| modified <= since),
        };
        let known = match &self.if_none_match {
            Some(tags) => tags.split(',').any(|tag| is_it(tag.trim().trim_start_matches("W/"))),
            None => self.modified_since.is_some_and(|since| modified <= since),
        };
        match (wanted, known) {
            (false, _) => Verdict::Failed,
            (true, true) => Verdict::NotModified,
            (true, false) => Verdict::Holds,
        }
    }

    /// The same condition in the store's terms, if it has them.
    fn exact(&self) -> Option<Condition> {
        let absent = Self { if_none_match: Some("*".into()), ..Self::default() };
        (*self == Self::default()).then(Condition::default).or((*self == absent).then(Condition::absent))
    }
}

impl Call<'_> {
    /// Returns the time of a put.
    pub async fn write_if(&self, key: Key, change: Change, conditions: &Conditions) -> S3Result<u64> {
        if let Some(condition) = conditions.exact() {
            let write = Write { key, change, condition, idempotency_key: self.idempotency_key()? };
            return applied(self.store.write(write).await?)?.ok_or_else(precondition_failed);
        }
        for _ in 0..ATTEMPTS {
            let current = self.store.head(&key).await?;
            if let Some(modified_unix_ms) = self.write_over(&key, current.as_ref(), change.clone(), conditions).await? {
                return Ok(modified_unix_ms);
            }
        }
        Err(conflict())
    }

    /// One attempt. `None` if the key no longer holds `current`.
    pub async fn write_over(
        &self,
        key: &Key,
        current: Option<&Item>,
        change: Change,
        conditions: &Conditions,
    ) -> S3Result<Option<u64>> {
        let condition = match current {
            Some(item) if conditions.judge(item) == Verdict::Holds => Condition::version(item.version),
            Some(_) => return Err(precondition_failed()),
            None if change == Change::Delete => return Ok(Some(0)),
            None if conditions.if_match.is_some() => return Err(error::no_such_key()),
            None => Condition::absent(),
        };
        applied(self.store.write(Write { key: key.clone(), change, condition, idempotency_key: None }).await?)
    }
}

/// `None` if the condition failed.
pub fn applied(outcome: Outcome) -> S3Result<Option<u64>> {
    match outcome {
        Outcome::Stored { modified_unix_ms, .. } => Ok(Some(modified_unix_ms)),
        Outcome::Deleted => Ok(Some(0)),
        Outcome::ConditionFailed { .. } => Ok(None),
        Outcome::IdempotencyMismatch => Err(error::custom(
            StatusCode::UNPROCESSABLE_ENTITY,
            "IdempotentParameterMismatch",
            "this idempotency key was first used with another body",
        )),
    }
}
