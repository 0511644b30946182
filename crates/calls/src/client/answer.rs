//! A caller's hold on its call. Dropping it withdraws the call, or tells the node that nobody waits for it.

use super::{
    Failure, Shared,
    driver::{DEAD_BEATS, SILENT_BEATS},
};
use crate::{AnswerHead, HEARTBEAT};
use bytes::Bytes;
use http::Response;
use hyper::body::{Body, Frame, SizeHint};
use std::{
    future::poll_fn,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
};
use tokio::time::{Instant, Sleep, sleep};

/// Far more than the longest attributes take.
const MOST_HEAD_BYTES: usize = 256 << 10;

/// A call whose answer has yet to begin.
pub struct Pending<B> {
    shared: Arc<Shared<B>>,
    id: usize,
    /// The driver may be on another runtime, which rests. So each caller has a timer of its own.
    timer: Option<Pin<Box<Sleep>>>,
    driver_beats: usize,
    missed_beats: usize,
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
        Self { shared, id, timer: None, driver_beats: 0, missed_beats: 0 }
    }

    fn poll_chunk(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Failure>> {
        const UNDRIVEN: &str = "the connection's task is not being run";
        if let chunk @ Poll::Ready(_) = self.shared.change(|table| table.poll_chunk(self.id, cx)) {
            return chunk;
        }
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(HEARTBEAT)));
        while timer.as_mut().poll(cx).is_ready() {
            timer.as_mut().reset(Instant::now() + HEARTBEAT);
            let before = std::mem::replace(&mut self.driver_beats, self.shared.beats.load(Relaxed));
            self.missed_beats = if before == self.driver_beats { self.missed_beats + 1 } else { 0 };
            if self.missed_beats > DEAD_BEATS {
                return Poll::Ready(Err(broken(UNDRIVEN)));
            }
            if self.missed_beats == SILENT_BEATS + 1 {
                let callers = self.shared.change(|table| {
                    table.turn_back(&UNDRIVEN.into());
                    std::mem::take(&mut table.to_wake)
                });
                callers.into_iter().for_each(Waker::wake);
            }
        }
        Poll::Pending
    }

    pub async fn answer(mut self) -> Result<Response<Answer<B>>, Failure> {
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
