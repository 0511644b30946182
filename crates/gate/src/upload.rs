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

pub(crate) enum Source {
    Http(Incoming),
    /// It comes through the caller's link.
    Shared {
        left_bytes: u64,
    },
}

/// A request's body. It fails with `TimedOut` if its client falls silent.
pub struct Upload {
    body: Source,
    idle: Duration,
    silent_since: Option<Instant>,
    caller: Caller,
}

impl Upload {
    pub(crate) fn new(body: Source, idle: Duration, caller: Caller) -> Self {
        let upload = Self { body, idle, silent_since: None, caller };
        upload.caller.link.set_read_whole(upload.is_end_stream());
        upload
    }

    fn poll_source(&mut self, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match &mut self.body {
            Source::Http(body) => Pin::new(body).poll_frame(cx).map_err(io::Error::other),
            Source::Shared { left_bytes } => {
                let chunk = ready!(self.caller.link.inflow.poll_chunk(cx))?;
                *left_bytes -= chunk.len() as u64;
                Poll::Ready(Some(Ok(Frame::data(chunk))))
            }
        }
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
        if self.is_end_stream() {
            return Poll::Ready(None);
        }
        let polled = self.poll_source(cx);
        self.caller.clock.set_paused(polled.is_pending());
        let Poll::Ready(frame) = polled else {
            ready!(self.poll_silence(cx));
            return Poll::Ready(Some(Err(io::Error::new(io::ErrorKind::TimedOut, STALLED))));
        };
        self.silent_since = None;
        if frame.is_none() || self.is_end_stream() {
            self.caller.link.set_read_whole(true);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        match &self.body {
            Source::Http(body) => body.is_end_stream(),
            Source::Shared { left_bytes } => *left_bytes == 0,
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.body {
            Source::Http(body) => body.size_hint(),
            Source::Shared { left_bytes } => SizeHint::with_exact(*left_bytes),
        }
    }
}
