//! Holds a body that is in no framing to the SHA-256 that was signed. It fails at its end, before anything is stored.

use crate::screen;
use bytes::Bytes;
use http::HeaderMap;
use hyper::body::{Frame, SizeHint};
use ring::digest::{Context as Hasher, SHA256};
use s3s::{Body, StdError};
use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

pub const HEADER: &str = "x-amz-content-sha256";
pub const UNSIGNED: &str = "UNSIGNED-PAYLOAD";
pub const UNSIGNED_CHUNKS: &str = "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
pub const MISMATCH: &str = "the body's SHA-256 is not the signed one";

/// Whether the headers say that the body is the content itself, and not `aws-chunked`.
pub fn is_unframed(headers: &HeaderMap) -> bool {
    screen::text(headers, HEADER).is_some_and(|payload| !payload.starts_with("STREAMING-"))
}

pub fn as_signed(body: Body, headers: &HeaderMap) -> Body {
    match screen::text(headers, HEADER).filter(|payload| *payload != UNSIGNED) {
        Some(hex) => Body::http_body_unsync(Hashed { body, hasher: Some(Hasher::new(&SHA256)), hex: hex.into() }),
        None => body,
    }
}

struct Hashed {
    body: Body,
    /// `None` once the end has been checked.
    hasher: Option<Hasher>,
    hex: String,
}

impl hyper::body::Body for Hashed {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()?;
        if let (Some(hasher), Some(data)) = (&mut self.hasher, frame.as_ref().and_then(Frame::data_ref)) {
            hasher.update(data);
        }
        let ended = self.hasher.take_if(|_| frame.is_none());
        if ended.is_some_and(|hasher| !hex::encode(hasher.finish()).eq_ignore_ascii_case(&self.hex)) {
            return Poll::Ready(Some(Err(MISMATCH.into())));
        }
        Poll::Ready(frame.map(Ok))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
