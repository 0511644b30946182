//! Takes in a request. Each header that would change its meaning is honoured or refused, never ignored.

use crate::{Api, Call, Route, failure::Failure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header, request::Parts};
use http_body_util::BodyStream;
use hyper::body::{Body as _, Frame};
use oncekv_api::{
    ATTEMPT, ATTRIBUTES, EXPIRES, IDEMPOTENCY_KEY, MAX_PARTS, MODIFIED, MODIFIED_SHARED, NOW, RESTORE, RESTORE_PARTS,
};
use oncekv_gate::{Reservation, Upload};
use oncekv_large::{
    ATTEMPTS_WITHIN, Body, ClaimError, Claims, DIGEST_HEADERS, FIRST_LOOK_WITHIN, Large, MAX_LARGE_BYTES,
    MAX_PUT_BYTES, Staged,
};
use oncekv_types::{Key, MAX_IDEMPOTENCY_KEY_BYTES, Write, timeouts::LONGEST_PAUSE};
use serde::de::DeserializeOwned;
use std::{io, pin::pin};

/// Refuses the headers that the request's handler would not honour.
pub fn check_headers(head: &Parts, route: &Route) -> Result<(), Failure> {
    let (path, reads) = (head.uri.path(), head.method.is_safe());
    let names_key = path.starts_with("/v1/kv/");
    for (name, text) in &head.headers {
        let instead = match name.as_str() {
            "content-encoding" if head.headers.contains_key(crate::coded::VALUE) => continue,
            oncekv_api::VALUE if !names_key || head.method != Method::PUT => "only a put by itself sets that",
            "content-encoding" if !text.as_bytes().eq_ignore_ascii_case(b"identity") => {
                "a value is stored as it is sent, so note its coding in Oncekv-Attributes"
            }
            "trailer" => "send the field as a header",
            "content-range" | "range" | "if-range" if !reads => {
                "a put replaces the whole value, and the body of a PATCH has its offsets"
            }
            "if-match" | "if-none-match" if path == "/v1/delete" => "give `versions` in the body",
            "if-match" | "if-none-match" if path == "/v1/batch" => "give each operation its own condition",
            "if-match" | "if-unmodified-since" if !names_key => "only keys have versions",
            "if-none-match" if !names_key && !reads => "only keys have versions",
            "if-unmodified-since" if !reads => "a date can't tell two writes in one second apart, so use If-Match",
            IDEMPOTENCY_KEY if !reads && !route.keeps_idempotency_key => {
                "only puts, patches, deletes and batches keep one"
            }
            ATTEMPT if !names_key || !head.headers.contains_key(IDEMPOTENCY_KEY) => {
                "it goes with a write's Idempotency-Key"
            }
            oncekv_api::DATE if !head.headers.contains_key(IDEMPOTENCY_KEY) || parse_date(text).is_none() => {
                "it goes with a write's Idempotency-Key, and has the form of Date"
            }
            MODIFIED | MODIFIED_SHARED | RESTORE | oncekv_api::RULE_SINCE if path == "/v1/batch" => {
                "only a put by itself sets that"
            }
            EXPIRES if !names_key || head.method != Method::PUT => "only a put by itself sets that",
            oncekv_api::RESTORE_ID if !names_key || !matches!(head.method, Method::PUT | Method::DELETE) => {
                "only a put or a delete by itself sets that"
            }
            ATTRIBUTES if !reads && !names_key => "only values have attributes",
            _ => continue,
        };
        return Err(Failure::bad("bad_header", format!("this request can't take {name}: {instead}")));
    }
    Ok(())
}

/// The store judges a condition by the version that is to go, and not by the key's current one. Only a restore means that.
pub fn check_erasure(headers: &HeaderMap) -> Result<(), Failure> {
    let has_condition = headers.contains_key(header::IF_MATCH) || headers.contains_key(header::IF_NONE_MATCH);
    if has_condition && !headers.contains_key(oncekv_api::RESTORE_ID) {
        return Err(Failure::bad(
            "bad_header",
            "a condition can't go with `version`, since it would not see a later save",
        ));
    }
    Ok(())
}

pub fn text<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>, Failure> {
    let decode = |value: &'a HeaderValue| str::from_utf8(value.as_bytes());
    oncekv_gate::header_lines(headers, name)
        .next()
        .map(decode)
        .transpose()
        .map_err(|_| Failure::bad("bad_header", format!("{name} is not UTF-8")))
}

/// Call it once the keys to write are known.
pub fn idempotency_key(call: &Call) -> Result<Option<String>, Failure> {
    let headers = &call.head.headers;
    match text(headers, IDEMPOTENCY_KEY)? {
        Some(text) if !(1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&text.len()) => {
            Err(Failure::bad("bad_header", format!("an Idempotency-Key has 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes")))
        }
        Some(_) if let Some(message) = fault_of_date(call) => {
            let (name, now) = now_header(call);
            Err(Failure::bad("bad_header", format!("{message}; nothing changed")).with(name, now))
        }
        Some(_) if call.began.elapsed() > FIRST_LOOK_WITHIN => {
            let message =
                "the body took over 35 s, so another attempt may have been applied and forgotten; send fewer keys";
            Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message))
        }
        text => Ok(text.map(String::from)),
    }
}

fn parse_date(text: &HeaderValue) -> Option<std::time::SystemTime> {
    httpdate::parse_http_date(text.to_str().ok()?).ok()
}

fn fault_of_date(call: &Call) -> Option<&'static str> {
    let headers = &call.head.headers;
    let date = parse_date(headers.get(oncekv_api::DATE).or(headers.get(header::DATE))?)?;
    if date < call.arrived - ATTEMPTS_WITHIN {
        return Some("the Date is over five minutes old, so another attempt may have been applied and forgotten");
    }
    // A receipt allows for that long in a socket, and a date is checked only after that.
    (date > call.arrived + LONGEST_PAUSE)
        .then_some("the Date is over 10 s ahead, so an attempt with it could outlast this one's record")
}

/// Not `Date`, which is by this node's own clock, or by a proxy's.
pub fn now_header(call: &Call) -> (HeaderName, HeaderValue) {
    (HeaderName::from_static(NOW), httpdate::fmt_http_date(call.arrived).try_into().expect("a date is plain text"))
}

pub fn claims(headers: &HeaderMap) -> Result<Claims, ClaimError> {
    Claims::of(headers, DIGEST_HEADERS.into_iter().chain(["content-md5"]))
}

impl From<ClaimError> for Failure {
    fn from(error: ClaimError) -> Self {
        match error {
            ClaimError::Malformed(_) => Self::bad("bad_header", error),
            ClaimError::Mismatch => Self::bad("bad_digest", error),
        }
    }
}

/// What `Oncekv-Restore` says.
#[derive(Clone, Copy, PartialEq)]
pub enum Restoring {
    No,
    Whole,
    Parts(usize),
}

impl Restoring {
    pub fn of(headers: &HeaderMap) -> Result<Self, Failure> {
        let Some(text) = text(headers, RESTORE)? else { return Ok(Self::No) };
        match text.strip_prefix(RESTORE_PARTS).map(str::parse) {
            None if text == "true" => Ok(Self::Whole),
            Some(Ok(count @ 1..=MAX_PARTS)) => Ok(Self::Parts(count)),
            _ => Err(Failure::bad(
                "bad_header",
                format!("{RESTORE} is `true`, or `parts=` and a count up to {MAX_PARTS}"),
            )),
        }
    }
}

impl Api {
    /// Reads and verifies a request's body. Keep the reservation until the store has answered.
    pub(crate) async fn receive(&self, call: &Call, upload: Upload) -> Result<(Bytes, Reservation), Failure> {
        claimed_body(&self.large(call), call.route.body_bytes, upload, claims(&call.head.headers)?).await
    }

    /// A delete's body might hold what was meant to narrow it, as `curl -d version=...` sends that.
    pub(crate) async fn refuse_body(&self, call: &Call, upload: Upload) -> Result<(), Failure> {
        if upload.is_end_stream() || matches!(Box::pin(self.receive(call, upload)).await?.0.trim_ascii(), b"" | b"{}") {
            return Ok(());
        }
        Err(Failure::bad("bad_body", "this request takes no body; give its parameters in the query"))
    }

    /// For a body that is too short to need counting once it is parsed.
    pub(crate) async fn read_json<T: DeserializeOwned>(&self, call: &Call, upload: Upload) -> Result<T, Failure> {
        json(&self.receive(call, upload).await?.0)
    }

    pub(crate) fn large(&self, call: &Call) -> Large {
        Large::new(call.service.clone(), self.gate.clone(), call.caller().clone())
    }

    /// For a write whose body is yet to come.
    pub(crate) fn large_for(&self, call: &Call, write: &Write) -> Large {
        self.large(call).keyed(&write.key, write.idempotency_key.clone())
    }
}

pub fn json<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    serde_json::from_slice(body).map_err(|error| Failure::bad("bad_body", error))
}

pub async fn claimed_body(
    large: &Large,
    limit_bytes: usize,
    upload: Upload,
    claims: Claims,
) -> Result<(Bytes, Reservation), Failure> {
    let body = body(upload, limit_bytes as u64)?;
    let (bytes, reservation, claims) = large.watching(pin!(large.gather(limit_bytes, body, claims))).await?;
    claims.verify()?;
    Ok((bytes, reservation))
}

/// Reads and verifies a value, which may be too large for memory.
pub async fn value(large: &Large, headers: &HeaderMap, key: &Key, upload: Upload) -> Result<Staged, Failure> {
    // A value that was put in parts must come back from a backup.
    let restoring = Restoring::of(headers)?;
    let limit_bytes = if restoring == Restoring::No { MAX_PUT_BYTES } else { MAX_LARGE_BYTES };
    let (claims, body) = (claims(headers)?, body(upload, limit_bytes)?);
    let (staged, claims) = match restoring {
        Restoring::Parts(count) => Box::pin(large.watching(large.receive_runs(key, count, body, claims))).await?,
        _ => large.watching(pin!(large.receive(key, body, claims))).await?,
    };
    claims.verify()?;
    Ok(staged)
}

fn body(upload: Upload, limit_bytes: u64) -> Result<Body<impl Stream<Item = io::Result<Bytes>> + Unpin>, Failure> {
    let declared_bytes = upload.size_hint().exact();
    Ok(Body::new(chunks(upload), declared_bytes, limit_bytes)?)
}

pub fn chunks(upload: Upload) -> impl Stream<Item = io::Result<Bytes>> + Unpin {
    let data = |frame: Frame<Bytes>| frame.into_data().map_err(|_| io::Error::other("trailers are not supported"));
    BodyStream::new(upload).map(move |frame| data(frame?))
}
