//! A caller's hold on its call. Dropping it withdraws the call, or tells the node that nobody waits for it.

use super::{Failure, Shared};
use crate::AnswerHead;
use bytes::Bytes;
use http::Response;
use hyper::body::{Body, Frame, SizeHint};
use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

/// Far more than the longest attributes take.
const MOST_HEAD_BYTES: usize = 256 << 10;

/// A call whose answer has yet to begin.
pub struct Pending<B> {
    shared: Arc<Shared<B>>,
    id: usize,
}

/// An answer's body. It ends well only at its stated length.
pub struct Answer<B> {
    call: Pending<B>,
    /// What came with the head.
    first: Bytes,
    left_bytes: Option<u64>,
}

fn broken(why: impl ToString) -> Failure {
    Failure::Broken(why.to_string().into())
}

impl<B> Pending<B> {
    pub(super) fn new(shared: Arc<Shared<B>>, id: usize) -> Self {
        Self { shared, id }
    }

    fn poll_chunk(&self, cx: &Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        self.shared.change(|table| table.poll_chunk(self.id, cx))
    }

    pub async fn answer(self) -> Result<Response<Answer<B>>, Failure> {
        let mut first = Bytes::new();
        let head = loop {
            match AnswerHead::length(&first) {
                Some(length) if length > MOST_HEAD_BYTES => return Err(broken("the answer's head is too long")),
                // A copy, or the headers would keep a whole buffer.
                Some(length) if length < first.len() => break Bytes::copy_from_slice(&first.split_to(length)),
                Some(length) if length == first.len() => break std::mem::take(&mut first),
                _ => {}
            }
            let more = poll_fn(|cx| self.poll_chunk(cx)).await?.ok_or_else(|| broken("the answer has no head"))?;
            first = if first.is_empty() { more } else { [first, more].concat().into() };
        };
        let AnswerHead { parts, body_bytes } = AnswerHead::decode(head).map_err(broken)?;
        Ok(Response::from_parts(parts, Answer { call: self, first, left_bytes: body_bytes }))
    }
}

impl<B> Drop for Pending<B> {
    fn drop(&mut self) {
        self.shared.change(|table| table.release(self.id));
    }
}

impl<B> Body for Answer<B> {
    type Data = Bytes;
    type Error = Failure;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Failure>>> {
        let chunk = match std::mem::take(&mut self.first) {
            first if !first.is_empty() => Some(first),
            _ if self.left_bytes == Some(0) => None,
            _ => ready!(self.call.poll_chunk(cx))?,
        };
        self.left_bytes = match (self.left_bytes, chunk.as_ref().map(|chunk| chunk.len() as u64)) {
            (None, _) | (Some(0), None) => self.left_bytes,
            (Some(left), Some(length)) if length <= left => Some(left - length),
            _ => return Poll::Ready(Some(Err(broken("the answer is not of its stated length")))),
        };
        Poll::Ready(chunk.map(|chunk| Ok(Frame::data(chunk))))
    }

    fn size_hint(&self) -> SizeHint {
        self.left_bytes.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
