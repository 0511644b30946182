//! A request's body, which fails if its client falls silent.

use crate::deadline::Clock;
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::time::Sleep;

/// A request's body. It fails with `TimedOut` if its client falls silent.
pub struct Upload {
    body: Incoming,
    idle: Duration,
    silence: Option<Pin<Box<Sleep>>>,
    read_whole: Arc<AtomicBool>,
    clock: Clock,
}

impl Upload {
    /// The flag is set once nothing of the body is left on the connection.
    pub(crate) fn new(body: Incoming, idle: Duration, clock: Clock) -> (Self, Arc<AtomicBool>) {
        let read_whole = Arc::new(AtomicBool::new(body.is_end_stream()));
        (Self { body, idle, silence: None, read_whole: read_whole.clone(), clock }, read_whole)
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        self.clock.set_paused(polled.is_pending());
        let Poll::Ready(frame) = polled else {
            let idle = self.idle;
            ready!(self.silence.get_or_insert_with(|| Box::pin(tokio::time::sleep(idle))).as_mut().poll(cx));
            return Poll::Ready(Some(Err(io::ErrorKind::TimedOut.into())));
        };
        self.silence = None;
        if frame.is_none() || self.body.is_end_stream() {
            self.read_whole.store(true, Ordering::Relaxed);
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
