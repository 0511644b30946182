//! Closes the gaps in `s3s` 0.14, before the library sees a request.
//!
//! Left alone it would take version 2 signatures, `x-amz-` headers that the signature doesn't cover, and presigned URLs that
//! never expire. It would also overlook a header or a parameter that is given twice.

use crate::{error, signature};
use http::{HeaderMap, HeaderName, HeaderValue, Request, StatusCode, Uri, header};
use oncekv_large::MAX_PUT_BYTES;
use s3s::{
    Body, S3Error, S3Result,
    dto::{Timestamp, TimestampFormat},
    s3_error,
};
use std::{borrow::Cow, collections::BTreeSet};

/// Room for a batch delete of 1,000 keys of the greatest length, or for 10,000 parts with their checksums.
pub const MAX_XML_BYTES: usize = 3 << 20;
pub const MAX_PRESIGNED_SECONDS: u64 = 7 * 24 * 3600;

/// The query parameters that make up a version 4 signature.
const SIGNATURE_PARAMETERS: [&str; 7] = [
    "X-Amz-Algorithm",
    "X-Amz-Content-Sha256",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
];

/// Each of these has one value, as has any header of Amazon's that is not metadata. The gate checks HTTP's others.
const SINGLE_HEADERS: [&str; 3] = ["amz-sdk-invocation-id", "content-disposition", "expires"];
/// The SDK for Go sends a line for each item of these.
const LIST_HEADERS: [&str; 2] = ["x-amz-object-attributes", "x-amz-optional-object-attributes"];

pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).and_then(|value| str::from_utf8(value.as_bytes()).ok())
}

pub fn parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

pub fn parameter<'a>(uri: &'a Uri, wanted: &str) -> Option<Cow<'a, str>> {
    parameters(uri).find(|(name, _)| name == wanted).map(|(_, value)| value)
}

/// Whether it is one of S3's own. CloudFront adds its `x-amz-cf-` headers after a request was signed, and they mean nothing here.
pub fn is_amazon(name: &str) -> bool {
    let begins_with = |start: &str| name.get(..start.len()).is_some_and(|own| own.eq_ignore_ascii_case(start));
    begins_with("x-amz-") && !begins_with("x-amz-cf-")
}

/// Whether a query parameter is part of a signature, or stands for a header.
pub fn is_signature_or_header(uri: &Uri, name: &str) -> bool {
    is_amazon(name) || ((signature::V2_PARAMETERS.contains(&name) || stands_for_header(name)) && signature::is_v2(uri))
}

fn stands_for_header(name: &str) -> bool {
    is_amazon(name) || signature::V2_HEADERS.contains(&name)
}

pub fn use_version_4() -> S3Error {
    s3_error!(
        InvalidRequest,
        "The authorization mechanism you have provided is not supported. Please use AWS4-HMAC-SHA256 \
         (in boto3: Config(signature_version='s3v4'))."
    )
}

pub fn lasts_too_long() -> S3Error {
    let message = format!("a presigned URL may last at most {MAX_PRESIGNED_SECONDS} seconds");
    error::custom(StatusCode::BAD_REQUEST, "AuthorizationQueryParametersError", message)
}

pub fn screen(request: Request<Body>) -> S3Result<Request<Body>> {
    let (mut head, body) = request.into_parts();
    join_lists(&mut head.headers);
    check_fields(&head.uri, &head.headers, |_| true)?;
    if !signature::is_v2(&head.uri) {
        check_coverage(&head.headers, &signed_headers(&head.uri, &head.headers)?)?;
    } else if head.headers.contains_key("x-amz-content-sha256") {
        // Only the library can check such a body, or take it out of its framing.
        return Err(use_version_4());
    }
    chunked_bytes(&head.headers)?;
    lift_headers(&head.uri, &mut head.headers)?;
    if let Some(time) = text(&head.headers, "date").and_then(signing_time).filter(|_| !signature::is_v2(&head.uri)) {
        head.headers.entry("x-amz-date").or_insert(time);
    }
    Ok(Request::from_parts(head, body))
}

/// As a signature joins them.
fn join_lists(headers: &mut HeaderMap) {
    for name in LIST_HEADERS {
        let lines = Vec::from_iter(headers.get_all(name).iter().map(|line| line.as_bytes()));
        if lines.len() > 1 {
            let joined = lines.join(&b',').try_into().expect("a header may have commas");
            headers.insert(name, joined);
        }
    }
}

/// Of the parameters, it looks at those that are `heeded`.
pub fn check_fields(uri: &Uri, headers: &HeaderMap, heeded: fn(&str) -> bool) -> S3Result {
    let mut seen = BTreeSet::new();
    if let Some((name, _)) = parameters(uri).find(|(name, _)| heeded(name) && !seen.insert(name.clone())) {
        return Err(s3_error!(InvalidArgument, "the parameter {name:?} is given twice"));
    }
    let is_single =
        |name: &str| SINGLE_HEADERS.contains(&name) || (is_amazon(name) && !name.starts_with("x-amz-meta-"));
    for (name, value) in headers.iter().filter(|(name, _)| is_single(name.as_str())) {
        if headers.len() > headers.keys_len() && headers.get_all(name).iter().count() > 1 {
            return Err(s3_error!(InvalidArgument, "the header {name} is given twice"));
        }
        // The library leaves such a header out of the signature, and we would take it for absent.
        if str::from_utf8(value.as_bytes()).is_err() {
            return Err(s3_error!(InvalidArgument, "the header {name} is not UTF-8"));
        }
    }
    Ok(())
}

/// The names that a version 4 signature claims to cover, joined by `;`. The library checks the claim.
fn signed_headers<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> S3Result<Cow<'a, str>> {
    let authorization = text(headers, "authorization");
    if authorization.is_some_and(|text| !text.starts_with("AWS4-HMAC-SHA256 ")) {
        return Err(use_version_4());
    }
    if parameter(uri, "X-Amz-Signature").is_some() {
        let seconds = parameter(uri, "X-Amz-Expires").and_then(|seconds| seconds.parse::<i64>().ok());
        if seconds.is_some_and(i64::is_negative) {
            return Err(signature::age::expired());
        }
        if seconds.is_none_or(|seconds| seconds as u64 > MAX_PRESIGNED_SECONDS) {
            return Err(lasts_too_long());
        }
        return Ok(parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default());
    }
    let authorization = authorization.ok_or_else(crate::policy::must_be_signed)?;
    // With a second list, the library might read another one than we do.
    match authorization.split("SignedHeaders=").collect::<Vec<_>>()[..] {
        [_, list] => Ok(list.split(',').next().unwrap_or_default().into()),
        _ => Err(s3_error!(AuthorizationHeaderMalformed, "the header must name its SignedHeaders once")),
    }
}

/// Or the holder of a presigned PUT could add `x-amz-copy-source`, and so read any object.
fn check_coverage(headers: &HeaderMap, signed: &str) -> S3Result {
    // The library copies a header for each time that it is named, before it knows who has sent it.
    let (lower_case, signed) = (signed.to_ascii_lowercase(), Vec::from_iter(signed.split(';')));
    let mut names = Vec::from_iter(lower_case.split(';'));
    names.sort_unstable();
    if names.windows(2).any(|pair| pair[0] == pair[1]) {
        return Err(s3_error!(AuthorizationHeaderMalformed, "SignedHeaders names a header twice"));
    }
    for name in headers.keys() {
        let matters = name == header::HOST || (is_amazon(name.as_str()) && name != "x-amz-content-sha256");
        if matters && !signed.contains(&name.as_str()) {
            return Err(s3_error!(AccessDenied, "the header {name} must be signed"));
        }
    }
    Ok(())
}

/// The size of an `aws-chunked` body without its framing.
pub fn chunked_bytes(headers: &HeaderMap) -> S3Result<Option<u64>> {
    let chunked = text(headers, "x-amz-content-sha256").is_some_and(|payload| payload.starts_with("STREAMING-"));
    let decoded_bytes = text(headers, "x-amz-decoded-content-length").map(str::parse::<u64>);
    match (chunked, decoded_bytes) {
        (false, None) => Ok(None),
        (true, Some(Ok(bytes))) if bytes > MAX_PUT_BYTES => Err(error::too_large(MAX_PUT_BYTES)),
        (true, Some(Ok(bytes))) => Ok(Some(bytes)),
        (true, _) => Err(s3_error!(MissingContentLength, "a chunked body needs x-amz-decoded-content-length")),
        // The framing would be stored as content.
        (false, Some(_)) => Err(s3_error!(InvalidRequest, "a chunked body needs x-amz-content-sha256: STREAMING-...")),
    }
}

/// A signature may take its time from `Date`, but the library reads only `x-amz-date`. The signature covers the time.
fn signing_time(date: &str) -> Option<HeaderValue> {
    let (time, mut text) = (httpdate::parse_http_date(&date.replace("-0000", "GMT")).ok()?, Vec::new());
    Timestamp::from(time).format(TimestampFormat::DateTime, &mut text).ok()?;
    let digits = text.into_iter().take_while(|byte| *byte != b'.').filter(u8::is_ascii_alphanumeric);
    digits.chain(*b"Z").collect::<Vec<u8>>().try_into().ok()
}

/// Presigners move headers into the query, which is signed too. This moves them back.
fn lift_headers(uri: &Uri, headers: &mut HeaderMap) -> S3Result {
    for (name, value) in
        parameters(uri).filter(|(name, _)| stands_for_header(name) && is_signature_or_header(uri, name))
    {
        // Amazon's JavaScript SDK puts the checksum of an empty body into every presigned PUT.
        let placeholder = name == "x-amz-checksum-crc32" && value == "AAAAAA==";
        if placeholder || SIGNATURE_PARAMETERS.contains(&&*name) {
            continue;
        }
        let (Ok(name), Ok(value)) = (HeaderName::try_from(&*name), HeaderValue::from_bytes(value.as_bytes())) else {
            return Err(s3_error!(InvalidArgument, "the parameter {name:?} is not a valid header"));
        };
        // These decide how the body is read, and were checked above.
        if name == "x-amz-content-sha256" || name == "x-amz-decoded-content-length" {
            return Err(s3_error!(InvalidArgument, "{name} must be a header"));
        }
        headers.try_entry(name).map_err(|_| s3_error!(InvalidArgument, "too many parameters"))?.or_insert(value);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_names_no_header_twice() {
        let code = |names: &str, is_presigned| {
            let request = match is_presigned {
                true => Request::get(format!("/?X-Amz-Signature=0&X-Amz-Expires=9&X-Amz-SignedHeaders={names}")),
                false => Request::get("/").header("authorization", format!("AWS4-HMAC-SHA256 SignedHeaders={names}")),
            };
            screen(request.header("a", "long").body(Body::empty()).unwrap()).err().map(|error| error.code().clone())
        };
        for is_presigned in [false, true] {
            assert_eq!(code("a;host", is_presigned), None);
            assert_eq!(code("a;host;A", is_presigned), Some(s3s::S3ErrorCode::AuthorizationHeaderMalformed));
        }
    }
}
