//! Entity tags, and the headers that make a request conditional or partial (RFC 9110, sections 13 and 14).

use crate::failure::Failure;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use oncekv_types::{Condition, Version, Versions};
use std::ops::Range;

/// A condition goes into the log, so it must stay small.
const MAX_TAGS: usize = 100;

pub fn etag(version: Version) -> HeaderValue {
    format!("\"{version}\"").try_into().expect("a version is plain text")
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
    })
}

/// A well-formed tag that we never gave out matches nothing. A malformed one is refused, not ignored.
fn versions(headers: &HeaderMap, name: HeaderName) -> Result<Option<Versions>, Failure> {
    let malformed = || Failure::bad("bad_header", format!("{name} must be `*`, or up to {MAX_TAGS} quoted versions"));
    let mut versions = Vec::new();
    for line in headers.get_all(&name) {
        for tag in line.to_str().map_err(|_| malformed())?.split(',').map(str::trim) {
            if tag == "*" {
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
    Ok(headers.contains_key(&name).then_some(Versions::OneOf(versions)))
}

/// The part of the value to send. `None` for all of it: HTTP lets us ignore several ranges, or a malformed one.
pub fn part(headers: &HeaderMap, version: Version, size: u64) -> Result<Option<Range<u64>>, Failure> {
    let current = headers.get(header::IF_RANGE).is_none_or(|tag| tag == etag(version));
    let wanted = headers.get(header::RANGE).filter(|_| current).and_then(|text| clip(text.to_str().ok()?, size));
    if wanted.as_ref().is_some_and(Range::is_empty) {
        let whole = format!("bytes */{size}").try_into().expect("plain text");
        let failure =
            Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", format!("the value has {size} bytes"));
        return Err(failure.with(header::CONTENT_RANGE, whole));
    }
    Ok(wanted)
}

fn clip(text: &str, size: u64) -> Option<Range<u64>> {
    let number = |digits: &str| {
        (!digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()))
            .then(|| digits.parse().unwrap_or(u64::MAX))
    };
    match text.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", last_bytes) => Some(size.saturating_sub(number(last_bytes)?)..size),
        (first, "") => Some(number(first)?..size),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| first..size.min(last.saturating_add(1)))
        }
    }
}
