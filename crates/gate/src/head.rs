//! Refuses a request whose head leaves open what its body is, or what it asks for.

use http::{HeaderMap, HeaderName, HeaderValue, Method, Version, header};
use oncekv_api::{BULK, HEADER_PREFIX, LONGEST_TIME, PRIORITY, REQUEST_HEADERS, TIMEOUT, parse_time};
use std::time::Duration;

/// Each of these takes one value, and a second line would be ignored. So would that of any `oncekv-` header.
const SINGLE: [&str; 13] = [
    "authorization",
    "content-md5",
    "content-range",
    "content-type",
    "expect",
    "host",
    "idempotency-key",
    "if-modified-since",
    "if-range",
    "if-unmodified-since",
    "origin",
    "range",
    "transfer-encoding",
];

const METHOD_OVERRIDES: [&str; 3] = ["x-http-method", "x-http-method-override", "x-method-override"];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadHead {
    #[error("{0} is given twice")]
    Repeated(HeaderName),
    #[error("{0} may only be `{1}`")]
    Unsupported(HeaderName, &'static str),
    #[error("{0} is not supported; send the method itself")]
    MethodOverride(HeaderName),
    #[error("{0} is no header of a request to this release; check its spelling")]
    Unknown(HeaderName),
    #[error("{TIMEOUT} must be a time, such as `1500ms`")]
    Timeout,
    #[error("in HTTP/1.0, a request with a body needs a Content-Length")]
    NoLength,
}

/// Call it before anything else is done with a request.
pub fn check_head<B>(request: &http::Request<B>) -> Result<(), BadHead> {
    let headers = request.headers();
    if let Some(name) = headers.keys().find(|name| METHOD_OVERRIDES.contains(&name.as_str())) {
        return Err(BadHead::MethodOverride(name.clone()));
    }
    if let Some(name) = headers.keys().find(|name| is_unknown(name.as_str())) {
        return Err(BadHead::Unknown(name.clone()));
    }
    if let Some(name) = repeated(headers) {
        return Err(BadHead::Repeated(name.clone()));
    }
    for (name, only) in [(header::TRANSFER_ENCODING, "chunked"), (header::EXPECT, "100-continue")] {
        if headers.get(&name).is_some_and(|text| !text.as_bytes().eq_ignore_ascii_case(only.as_bytes())) {
            return Err(BadHead::Unsupported(name, only));
        }
    }
    load(headers)?;
    // In HTTP/1.1 no length means no body. In 1.0 the client may mean all that follows, which hyper would not read.
    let has_body = [Method::PUT, Method::PATCH, Method::POST].contains(request.method());
    if request.version() == Version::HTTP_10 && has_body && !headers.contains_key(header::CONTENT_LENGTH) {
        return Err(BadHead::NoLength);
    }
    Ok(())
}

/// How long the caller will wait, and whether the request is bulk work.
pub(crate) fn load(headers: &HeaderMap) -> Result<(Option<Duration>, bool), BadHead> {
    let parse = |text: &HeaderValue| Some(parse_time(text.to_str().ok()?)?.min(LONGEST_TIME));
    let timeout = header_lines(headers, TIMEOUT).next().map(|text| parse(text).ok_or(BadHead::Timeout)).transpose()?;
    match header_lines(headers, PRIORITY).next() {
        Some(text) if !text.as_bytes().eq_ignore_ascii_case(BULK.as_bytes()) => {
            Err(BadHead::Unsupported(HeaderName::from_static(PRIORITY), BULK))
        }
        priority => Ok((timeout, priority.is_some())),
    }
}

/// For a `name` in lower case. A request has few headers, and the map's own lookup would first check and hash the name.
pub fn header_lines<'a>(headers: &'a HeaderMap, name: &str) -> impl Iterator<Item = &'a HeaderValue> {
    headers.keys().find(|key| key.as_str() == name).into_iter().flat_map(|key| headers.get_all(key))
}

/// Neither our clients nor the SDK for C++ send any of these. nginx adds only the last, unless it is told to.
pub fn is_through_proxy(headers: &HeaderMap) -> bool {
    headers.iter().any(|(name, value)| match name.as_str() {
        "forwarded" | "via" | "x-forwarded-for" | "x-forwarded-proto" | "x-real-ip" => true,
        "connection" => value == "close",
        _ => false,
    })
}

/// A slip in typing, or a header of a later release, must not be taken for honoured.
fn is_unknown(name: &str) -> bool {
    name.starts_with(HEADER_PREFIX) && !REQUEST_HEADERS.contains(&name)
}

fn repeated(headers: &HeaderMap) -> Option<&HeaderName> {
    if headers.len() == headers.keys_len() {
        return None;
    }
    let is_single = |name: &str| SINGLE.contains(&name) || name.starts_with(HEADER_PREFIX);
    headers.keys().find(|name| is_single(name.as_str()) && headers.get_all(*name).iter().nth(1).is_some())
}
