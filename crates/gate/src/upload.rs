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
use tokio::time::{Instant, Sleep, sleep_until};

/// A request's body. It fails with `TimedOut` if its client falls silent.
pub struct Upload {
    body: Incoming,
    idle: Duration,
    silent_since: Option<Instant>,
    /// Moved only when it rings, and not for each chunk.
    alarm: Option<Pin<Box<Sleep>>>,
    read_whole: Arc<AtomicBool>,
    clock: Clock,
}

impl Upload {
    /// The flag is set once nothing of the body is left on the connection.
    pub(crate) fn new(body: Incoming, idle: Duration, clock: Clock) -> (Self, Arc<AtomicBool>) {
        let read_whole = Arc::new(AtomicBool::new(body.is_end_stream()));
        (Self { body, idle, silent_since: None, alarm: None, read_whole: read_whole.clone(), clock }, read_whole)
    }

    fn poll_silence(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let end = *self.silent_since.get_or_insert_with(Instant::now) + self.idle;
        let alarm = self.alarm.get_or_insert_with(|| Box::pin(sleep_until(end)));
        loop {
            ready!(alarm.as_mut().poll(cx));
            if alarm.deadline() >= end {
                return Poll::Ready(());
            }
            alarm.as_mut().reset(end);
        }
    }
}

impl Body for Upload {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        self.clock.set_paused(polled.is_pending());
        let Poll::Ready(frame) = polled else {
            ready!(self.poll_silence(cx));
            return Poll::Ready(Some(Err(io::ErrorKind::TimedOut.into())));
        };
        self.silent_since = None;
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
