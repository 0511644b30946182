//! `If-Match` and its kin. A read's are judged here, and a write's by the store, as the write's entry applies.

use crate::error;
use http::{HeaderMap, StatusCode};
use oncekv_types::{Condition, Item, Version, Versions};
use s3s::{S3Error, S3Result, s3_error};
use std::time::{SystemTime, UNIX_EPOCH};

/// A write's ETags go into the log with it.
const MAX_ETAG_BYTES: usize = 4096;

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

    pub fn for_renamed(headers: &HeaderMap) -> S3Result<Self> {
        Self::strictly(headers, "x-amz-rename-source-")?.within_limit()
    }

    pub fn for_write(headers: &HeaderMap) -> S3Result<Self> {
        Self { modified_since: None, ..Self::strictly(headers, "")? }.within_limit()
    }

    pub fn if_match(etag: Option<&str>) -> S3Result<Self> {
        Self { if_match: etag.map(String::from), ..Self::default() }.within_limit()
    }

    fn within_limit(self) -> S3Result<Self> {
        match self.if_match.iter().chain(&self.if_none_match).map(String::len).sum::<usize>() <= MAX_ETAG_BYTES {
            true => Ok(self),
            false => Err(s3_error!(InvalidArgument, "a write's conditions may name {MAX_ETAG_BYTES} bytes of ETags")),
        }
    }

    /// Whether the client may have the bytes already.
    pub fn revalidates(&self) -> bool {
        self.if_none_match.is_some() || self.modified_since.is_some()
    }

    /// As in HTTP, a date counts only where no ETag was given.
    pub fn judge(&self, item: &Item) -> Verdict {
        let is_unmodified = |since| item.is_unmodified_since(unix_s(since));
        let wanted = match &self.if_match {
            Some(list) => versions(list, false).matches(Some(item)),
            None => self.unmodified_since.is_none_or(is_unmodified),
        };
        let known = match &self.if_none_match {
            Some(list) => versions(list, true).matches(Some(item)),
            None => self.modified_since.is_some_and(is_unmodified),
        };
        match (wanted, known) {
            (false, _) => Verdict::Failed,
            (true, true) => Verdict::NotModified,
            (true, false) => Verdict::Holds,
        }
    }

    /// A write's, as the store takes them.
    pub fn for_store(&self) -> Condition {
        Condition {
            if_match: self.if_match.as_ref().map(|list| versions(list, false)),
            if_none_match: self.if_none_match.as_ref().map(|list| versions(list, true)),
            unmodified_since_unix_s: self.unmodified_since.filter(|_| self.if_match.is_none()).map(unix_s),
        }
    }

    /// Whether a write has no condition, or only that there is no object.
    pub fn are_plain(&self) -> bool {
        *self == Self::default() || *self == Self { if_none_match: Some("*".into()), ..Self::default() }
    }

    /// For a write that is made from the key's `current` item, and so can only replace that one.
    pub fn pinned_to(&self, current: Option<&Item>) -> S3Result<Condition> {
        match self.for_store().holds(current) {
            true => Ok(current.map_or_else(Condition::absent, |item| Condition::version(item.version))),
            false => Err(self.refusal(current.is_some())),
        }
    }

    /// For a write whose conditions have failed.
    pub fn refusal(&self, was_present: bool) -> S3Error {
        match self.for_store().unmodified_since_unix_s {
            Some(_) if self.if_none_match.is_none() => {
                let message =
                    "the object was written since, or within that very second and perhaps twice; use If-Match";
                s3_error!(PreconditionFailed, "{message}")
            }
            _ => failed_on(was_present),
        }
    }
}

/// Only `If-Match` can fail on an absent object.
pub fn failed_on(was_present: bool) -> S3Error {
    if was_present { precondition_failed() } else { error::no_such_key() }
}

/// From a header's list. A weak ETag counts only where `is_weak_enough`.
fn versions(list: &str, is_weak_enough: bool) -> Versions {
    let etags = list.split(',').map(str::trim).map(|it| if is_weak_enough { it.trim_start_matches("W/") } else { it });
    match etags.clone().any(|etag| etag == "*") {
        true => Versions::Any,
        false => Versions::WithS3Etag(etags.map(|etag| respelled(etag.trim_matches('"'))).collect()),
    }
}

/// A client may have kept an ETag from release 0.3.0 or earlier, which was a version with a dash for its dot.
pub fn respelled(etag: &str) -> String {
    let version = etag.replace('-', ".").parse::<Version>().ok().filter(|_| !etag.contains('.'));
    version.map_or_else(|| etag.into(), |version| format!("{version}-1"))
}

fn unix_s(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
