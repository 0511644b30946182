//! A request's body, which fails if its client falls silent.

use crate::Caller;
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::time::Instant;

pub const STALLED: &str = "no more of the body came for too long";

/// A request's body. It fails with `TimedOut` if its client falls silent.
pub struct Upload {
    body: Incoming,
    idle: Duration,
    silent_since: Option<Instant>,
    caller: Caller,
}

impl Upload {
    pub(crate) fn new(body: Incoming, idle: Duration, caller: Caller) -> Self {
        caller.link.set_read_whole(body.is_end_stream());
        Self { body, idle, silent_since: None, caller }
    }

    fn poll_silence(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let end = *self.silent_since.get_or_insert_with(Instant::now) + self.idle;
        self.caller.link.silence.poll_until(cx, end)
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        // hyper would say so only after it has run again.
        if self.body.is_end_stream() {
            return Poll::Ready(None);
        }
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        self.caller.clock.set_paused(polled.is_pending());
        let Poll::Ready(frame) = polled else {
            ready!(self.poll_silence(cx));
            return Poll::Ready(Some(Err(io::Error::new(io::ErrorKind::TimedOut, STALLED))));
        };
        self.silent_since = None;
        if frame.is_none() || self.body.is_end_stream() {
            self.caller.link.set_read_whole(true);
        }
        Poll::Ready(frame.map(|frame| frame.map_err(io::Error::other)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
