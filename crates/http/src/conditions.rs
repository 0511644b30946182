//! Entity tags, and the headers that make a request conditional or partial (RFC 9110, sections 13 and 14).

use crate::failure::Failure;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use oncekv_types::{ByteRange, Condition, Few, Item, Version, Versions};
use std::{fmt::Write, ops::Range, time::UNIX_EPOCH};

/// A condition goes into the log, so it must stay small.
const MAX_TAGS: usize = 100;

pub fn etag(version: Version) -> HeaderValue {
    let mut text = String::with_capacity(40);
    write!(text, "\"{version}\"").expect("a string grows");
    HeaderValue::from_str(&text).expect("a version is plain text")
}

pub fn failed(current: Option<Version>) -> Failure {
    let failure = Failure::new(StatusCode::PRECONDITION_FAILED, "condition_failed", "the condition does not hold");
    match current {
        Some(version) => failure.with(header::ETAG, etag(version)),
        None => failure,
    }
}

pub fn condition(headers: &HeaderMap) -> Result<Condition, Failure> {
    Ok(Condition {
        if_match: versions(headers, header::IF_MATCH)?,
        if_none_match: versions(headers, header::IF_NONE_MATCH)?,
        unmodified_since_unix_s: None,
    })
}

/// What a get or a head asks of the value.
pub struct ReadCondition {
    tags: Condition,
    /// In seconds of Unix time.
    unmodified_since: Option<u64>,
}

impl ReadCondition {
    /// `If-Modified-Since` is left out. Sending the value is always right, whereas a 304 by date may miss a write.
    pub fn of(headers: &HeaderMap) -> Result<Self, Failure> {
        // HTTP has an invalid date ignored (section 13.1.4).
        let date = headers.get(header::IF_UNMODIFIED_SINCE).and_then(|text| text.to_str().ok());
        let unmodified_since = date.and_then(|text| httpdate::parse_http_date(text).ok());
        let unmodified_since = unmodified_since.and_then(|date| Some(date.duration_since(UNIX_EPOCH).ok()?.as_secs()));
        Ok(Self { tags: condition(headers)?, unmodified_since })
    }

    /// Whether the client may have the bytes already.
    pub fn revalidates(&self) -> bool {
        self.tags.if_none_match.is_some()
    }

    /// The answer if the key has no value.
    pub fn absent(&self) -> Failure {
        match self.tags.if_match {
            Some(_) => failed(None),
            None => Failure::new(StatusCode::NOT_FOUND, "not_found", "the key has no value"),
        }
    }

    /// The date counts only where no `If-Match` was given.
    pub fn judge(&self, item: &Item) -> Result<StatusCode, Failure> {
        let current = Some(item.version);
        let is_wanted = match &self.tags.if_match {
            Some(wanted) => wanted.matches(Some(item)),
            None => self.unmodified_since.is_none_or(|since| item.is_unmodified_since(since)),
        };
        match (is_wanted, self.tags.holds(Some(item))) {
            (false, _) => Err(failed(current)),
            (true, true) => Ok(StatusCode::OK),
            (true, false) => Ok(StatusCode::NOT_MODIFIED),
        }
    }
}

/// A well-formed tag that we never gave out matches nothing. A malformed one is refused, not ignored.
fn versions(headers: &HeaderMap, name: HeaderName) -> Result<Option<Versions>, Failure> {
    let malformed = || Failure::bad("bad_header", format!("{name} must be `*`, or up to {MAX_TAGS} quoted versions"));
    let mut versions = Few::default();
    for line in headers.get_all(&name) {
        for tag in line.to_str().map_err(|_| malformed())?.split(',').map(str::trim) {
            if matches!(tag, "*" | "\"*\"") {
                return Ok(Some(Versions::Any));
            }
            let (weak, tag) = tag.strip_prefix("W/").map_or((false, tag), |tag| (true, tag));
            let version: Option<Version> = match tag.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
                Some(quoted) => quoted.parse().ok(),
                None => Some(tag.parse().map_err(|_| malformed())?),
            };
            versions.extend(version.filter(|_| !weak || name == header::IF_NONE_MATCH));
        }
    }
    if versions.len() > MAX_TAGS {
        return Err(malformed());
    }
    if !headers.contains_key(&name) {
        return Ok(None);
    }
    // An empty list marks the store's own flushes, which hold up large puts. No write has the default version.
    if versions.is_empty() {
        versions.push(Version::default());
    }
    Ok(Some(Versions::OneOf(versions)))
}

/// The part of the value to send. `None` for all of it: HTTP lets us ignore several ranges, or a malformed one.
pub fn part(headers: &HeaderMap, version: Version, size: u64) -> Result<Option<Range<u64>>, Failure> {
    let wanted = range(headers).filter(|_| range_applies(headers, version)).map(|range| range.within(size));
    if wanted.as_ref().is_some_and(Range::is_empty) {
        let whole = format!("bytes */{size}").try_into().expect("plain text");
        let failure =
            Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", format!("the value has {size} bytes"));
        return Err(failure.with(header::CONTENT_RANGE, whole));
    }
    Ok(wanted)
}

pub fn range_applies(headers: &HeaderMap, version: Version) -> bool {
    headers.get(header::IF_RANGE).is_none_or(|tag| tag == etag(version))
}

pub fn range(headers: &HeaderMap) -> Option<ByteRange> {
    let text = headers.get(header::RANGE)?.to_str().ok()?;
    let number = |digits: &str| {
        (!digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()))
            .then(|| digits.parse().unwrap_or(u64::MAX))
    };
    match text.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", last_bytes) => Some(ByteRange { start: None, len_bytes: number(last_bytes)? }),
        (first, "") => Some(ByteRange::between(number(first)?, None)),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| ByteRange::between(first, Some(last)))
        }
    }
}
