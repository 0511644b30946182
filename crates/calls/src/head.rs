//! The heads of requests and answers. Numbers are little-endian, and a *text* is its length in two bytes and its bytes.
//!
//! A header is its name's place in [`NAMES`], counted from 1, and its value as a text. Any other name is 0 and a text.
//! As in HTTP, the spaces and tabs around a value are no part of it. Both ends drop them.

use crate::{MAX_HEAD_BYTES, Malformed};
use bytes::{Buf, BufMut, Bytes};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, header, request, response};

/// These are part of the protocol, so the list never changes.
static NAMES: [HeaderName; 22] = [
    header::HOST,
    header::CONTENT_LENGTH,
    HeaderName::from_static("oncekv-cluster"),
    header::ETAG,
    header::DATE,
    header::AUTHORIZATION,
    HeaderName::from_static("idempotency-key"),
    HeaderName::from_static("oncekv-attempt"),
    header::CONTENT_TYPE,
    header::LAST_MODIFIED,
    header::CACHE_CONTROL,
    header::CONTENT_SECURITY_POLICY,
    header::X_CONTENT_TYPE_OPTIONS,
    header::ACCEPT_RANGES,
    header::IF_MATCH,
    header::IF_NONE_MATCH,
    header::RANGE,
    header::CONTENT_RANGE,
    HeaderName::from_static("oncekv-attributes"),
    HeaderName::from_static("oncekv-expires"),
    HeaderName::from_static("oncekv-priority"),
    HeaderName::from_static("oncekv-timeout"),
];

/// As over HTTP/1.1.
const MAX_HEADERS: usize = 100;
const USUAL_HEADERS: usize = 12;
const USUAL_BYTES: usize = 384;
const UNKNOWN_LENGTH: u64 = u64::MAX;
const CUT_SHORT: Malformed = Malformed("a head is cut short");

/// The body's length in eight bytes, the method and the path as texts, and then the headers.
pub struct RequestHead {
    pub parts: request::Parts,
    pub body_bytes: u64,
}

impl RequestHead {
    /// `None` if no node would take one so long.
    pub fn encode<B>(request: &Request<B>, body_bytes: u64) -> Option<Vec<u8>> {
        let mut head = Vec::with_capacity(USUAL_BYTES);
        head.put_u64_le(body_bytes);
        put_text(&mut head, request.method().as_str().as_bytes())?;
        put_text(&mut head, request.uri().path_and_query()?.as_str().as_bytes())?;
        put_headers(&mut head, request.headers())?;
        (head.len() <= MAX_HEAD_BYTES).then_some(head)
    }

    pub fn decode(mut head: Bytes) -> Result<Self, Malformed> {
        let (mut parts, body_bytes) = (Request::new(()).into_parts().0, head.try_get_u64_le().or(Err(CUT_SHORT))?);
        parts.method = Method::from_bytes(&text(&mut head)?).or(Err(Malformed("a method is malformed")))?;
        let path = Uri::from_maybe_shared(text(&mut head)?).ok().filter(|uri| uri.authority().is_none());
        (parts.uri, parts.headers) = (path.ok_or(Malformed("a path is malformed"))?, headers(head)?);
        Ok(Self { parts, body_bytes })
    }
}

/// An answer's data begins with its head: the length of the rest in four bytes, the status in two, the body's length in
/// eight, which are all ones if that is unknown, and then the headers.
pub struct AnswerHead {
    pub parts: response::Parts,
    pub body_bytes: Option<u64>,
}

impl AnswerHead {
    /// `None` if it has more or longer headers than any answer does.
    pub fn encode(&self) -> Option<Vec<u8>> {
        let mut head = Vec::with_capacity(USUAL_BYTES);
        head.put_u32_le(0);
        head.put_u16_le(self.parts.status.as_u16());
        head.put_u64_le(self.body_bytes.unwrap_or(UNKNOWN_LENGTH));
        put_headers(&mut head, &self.parts.headers)?;
        let rest = head.len() as u32 - 4;
        head[..4].copy_from_slice(&rest.to_le_bytes());
        Some(head)
    }

    /// The length of the head that `data` begins with, once that shows.
    pub fn length(data: &[u8]) -> Option<usize> {
        Some((u32::from_le_bytes(*data.first_chunk()?) as usize).saturating_add(4))
    }

    pub fn decode(mut head: Bytes) -> Result<Self, Malformed> {
        let mut numbers = || Ok((head.try_get_u32_le()?, head.try_get_u16_le()?, head.try_get_u64_le()?));
        let (_, status, length) = numbers().map_err(|_: bytes::TryGetError| CUT_SHORT)?;
        let mut parts = Response::new(()).into_parts().0;
        parts.status = StatusCode::from_u16(status).or(Err(Malformed("a status is malformed")))?;
        parts.headers = headers(head)?;
        Ok(Self { parts, body_bytes: (length != UNKNOWN_LENGTH).then_some(length) })
    }
}

fn put_text(head: &mut Vec<u8>, text: &[u8]) -> Option<()> {
    head.put_u16_le(text.len().try_into().ok()?);
    head.extend_from_slice(text);
    Some(())
}

fn put_headers(head: &mut Vec<u8>, headers: &HeaderMap) -> Option<()> {
    for (name, value) in headers {
        let place = NAMES.iter().position(|known| known == name);
        head.push(place.map_or(0, |place| place as u8 + 1));
        if place.is_none() {
            put_text(head, name.as_ref())?;
        }
        put_text(head, value.as_bytes().trim_ascii())?;
    }
    (headers.len() <= MAX_HEADERS).then_some(())
}

fn text(head: &mut Bytes) -> Result<Bytes, Malformed> {
    let length = head.try_get_u16_le().or(Err(CUT_SHORT))?.into();
    if length <= head.len() { Ok(head.split_to(length)) } else { Err(CUT_SHORT) }
}

fn headers(mut head: Bytes) -> Result<HeaderMap, Malformed> {
    let mut headers = HeaderMap::with_capacity(USUAL_HEADERS);
    while let Ok(place) = head.try_get_u8() {
        let name = match usize::from(place).checked_sub(1) {
            Some(index) => NAMES.get(index).cloned(),
            None => HeaderName::from_bytes(&text(&mut head)?).ok(),
        };
        let padded = text(&mut head)?;
        let value = match padded.trim_ascii() {
            value if value.len() < padded.len() => HeaderValue::from_bytes(value).ok(),
            _ => HeaderValue::from_maybe_shared(padded).ok(),
        };
        let (name, value) = name.zip(value).ok_or(Malformed("a header is malformed"))?;
        if headers.len() == MAX_HEADERS {
            return Err(Malformed("a head has too many headers"));
        }
        headers.append(name, value);
    }
    Ok(headers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_end_drops_the_padding_of_a_value() {
        let request = |value| Request::builder().header("idempotency-key", value).body(()).unwrap();
        let head = RequestHead::encode(&request("order 17"), 0).unwrap();
        assert_eq!(RequestHead::encode(&request("\torder 17 "), 0).unwrap(), head);
        let padded = [&head[..head.len() - 2], b" \t"].concat();
        assert_eq!(RequestHead::decode(padded.into()).unwrap().parts.headers["idempotency-key"], "order");
    }
}
