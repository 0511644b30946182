//! Request bodies: gathered with one copy, within the memory budget, from clients that keep sending.

use crate::{Caller, Gate, Lease, deadline::Clock, ledger::Line};
use bytes::{BufMut, Bytes};
use futures_util::{Stream, StreamExt};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use oncekv_types::{MAX_VALUE_BYTES, ValueBuffer};
use std::{
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::time::Sleep;
use tokio_util::sync::CancellationToken;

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

/// In every case nothing was stored.
#[derive(Debug, thiserror::Error)]
pub enum UploadError<E> {
    #[error("a value may have at most {MAX_VALUE_BYTES} bytes")]
    TooLarge,
    #[error("the node has no memory to spare for this upload; nothing changed, so try again shortly")]
    Overloaded,
    #[error("the body is not of its declared length")]
    WrongLength,
    #[error("the upload was cut short: {0}")]
    Broken(E),
}

impl Gate {
    /// Reads a whole value, into a buffer of just its size. Keep the lease until the store has answered.
    pub async fn gather<E>(
        &self,
        caller: &Caller,
        chunks: impl Stream<Item = Result<Bytes, E>>,
        declared_bytes: Option<u64>,
    ) -> Result<(Bytes, Lease), UploadError<E>> {
        let declared_bytes = match declared_bytes {
            Some(bytes) if bytes > MAX_VALUE_BYTES as u64 => return Err(UploadError::TooLarge),
            declared => declared.map(|bytes| bytes as usize),
        };
        caller.clock.set_paused(true);
        let reserved = self.budget.reserve(Line::Uploads, declared_bytes.unwrap_or(0)).await;
        caller.clock.set_paused(false);
        let mut lease = reserved.map_err(|_| UploadError::Overloaded)?;
        let cut_off = CancellationToken::new();
        lease.begin_transfer(caller, cut_off.clone());
        let read = cut_off.run_until_cancelled(read_all(chunks, declared_bytes, lease)).await;
        let (value, mut lease) = read.ok_or(UploadError::Overloaded)??;
        lease.arrived(value.len());
        Ok((value, lease))
    }
}

async fn read_all<E>(
    chunks: impl Stream<Item = Result<Bytes, E>>,
    declared_bytes: Option<usize>,
    mut lease: Lease,
) -> Result<(Bytes, Lease), UploadError<E>> {
    let mut room_bytes = declared_bytes.unwrap_or(0);
    let (mut chunks, mut value) = (pin!(chunks), ValueBuffer::with_capacity(room_bytes));
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(UploadError::Broken)?;
        let length = value.filled_bytes() + chunk.len();
        if length > room_bytes {
            match declared_bytes {
                Some(_) => return Err(UploadError::WrongLength),
                None if length > MAX_VALUE_BYTES => return Err(UploadError::TooLarge),
                None => room_bytes = length.next_power_of_two(),
            }
            lease = lease.grow(room_bytes).await.map_err(|_| UploadError::Overloaded)?;
        }
        value.end().put_slice(&chunk);
    }
    match declared_bytes {
        Some(declared) if declared != value.filled_bytes() => Err(UploadError::WrongLength),
        _ => Ok((value.finish(), lease)),
    }
}
