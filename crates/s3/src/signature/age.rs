//! How old a signature may be. Every age here is by most nodes' clocks, so one wrong clock refuses nothing.

use crate::{error, screen};
use http::{HeaderMap, StatusCode};
use oncekv_types::Clocks;
use s3s::{S3Error, S3Result, s3_error};
use std::time::{Duration, SystemTime};
use time::{OffsetDateTime, format_description::well_known::Iso8601};

/// How far a signer's clock may be from ours, as on Amazon.
pub const SKEW: Duration = Duration::from_secs(15 * 60);

pub fn parse(amz_date: &str) -> Option<SystemTime> {
    OffsetDateTime::parse(amz_date, &Iso8601::DEFAULT).ok().map(SystemTime::from)
}

/// For a signature in a header.
pub fn check_skew(headers: &HeaderMap, now: SystemTime) -> S3Result {
    let signed_at = screen::text(headers, "x-amz-date").and_then(parse);
    let signed_at = signed_at.ok_or_else(|| s3_error!(InvalidRequest, "a signature needs a valid x-amz-date"))?;
    match (now - SKEW..=now + SKEW).contains(&signed_at) {
        true => Ok(()),
        false => Err(skewed()),
    }
}

/// For a link's or a form's time. It fails if that depends on which clock is right.
pub fn is_past(time: SystemTime, clocks: Clocks) -> S3Result<bool> {
    let unix_ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    clocks.have_reached((unix_ms + 1).try_into().unwrap_or(u64::MAX)).map_err(error::failed)
}

pub fn skewed() -> S3Error {
    s3_error!(RequestTimeTooSkewed, "the request's time is over 15 minutes from the cluster's")
}

pub fn expired() -> S3Error {
    s3_error!(AccessDenied, "Request has expired")
}

/// The refusal of an attempt that is older than the store remembers other attempts at its call.
///
/// An SDK may sign a call and then keep it in a queue. If this is its first attempt and it still waits for our answer, it
/// has made no other. So it may sign anew. Of all that it retries, `SlowDown` uses up the least of its quota.
pub fn too_old_to_tell(headers: &HeaderMap) -> S3Error {
    let message = "it was signed over five minutes ago, so another attempt may have been applied and forgotten";
    let mut fields = screen::text(headers, "amz-sdk-request").unwrap_or_default().split(';');
    match fields.any(|field| field.trim() == "attempt=1") && !headers.contains_key(oncekv_api::IDEMPOTENCY_KEY) {
        true => error::custom(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", format!("{message}; sign it anew")),
        false => s3_error!(RequestTimeTooSkewed, "{message}; is the client's clock slow?"),
    }
}
