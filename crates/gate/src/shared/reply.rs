//! Sends a call's answer. It goes through a [`Socket`] of its own, as over HTTP. So it stops when its key is revoked,
//! and goes to the spool when its memory is wanted.

use super::wire::{Wait, Wire, lock};
use crate::{
    Gate,
    socket::{Link, Socket},
};
use bytes::Buf;
use http::{Response, StatusCode, header};
use hyper::body::Body;
use oncekv_calls::{AnswerHead, Kind};
use std::{
    error::Error,
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::Mutex,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::Instant,
};

/// One call's part of the connection. If it is dropped before the answer's end, that is broken off.
struct Sink<'a, 'b, S> {
    wire: &'a Mutex<Wire<'b, S>>,
    id: u32,
    link: &'a Link,
    /// Of the head and the body. With 0 the call has ended, and its id may be another's.
    left_bytes: Option<u64>,
    idle: Duration,
    /// Since when the client has given no credit.
    stalled_since: Option<Instant>,
}

impl Gate {
    pub(super) async fn reply<S, B>(
        &self,
        wire: &Mutex<Wire<'_, S>>,
        id: u32,
        link: &Link,
        response: Response<B>,
        is_head: bool,
    ) where
        S: AsyncWrite + Unpin,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let (parts, body) = response.into_parts();
        let has_body = !is_head && !matches!(parts.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
        let stated = || parts.headers.get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
        let body_bytes = if has_body { body.size_hint().exact().or_else(stated) } else { Some(0) };
        let Some(head) = (AnswerHead { parts, body_bytes }).encode() else { return lock(wire).end(id, Kind::Reset) };
        let left_bytes = body_bytes.map(|bytes| bytes.saturating_add(head.len() as u64));
        let sink = Sink { wire, id, link, left_bytes, idle: self.limits.idle, stalled_since: None };
        let socket = Socket::new(sink, link, &self.spool);
        if let Err(error) = send(socket, &head, (body_bytes != Some(0)).then_some(body)).await {
            tracing::debug!(%error, "an answer was broken off");
        }
    }
}

async fn send<B>(mut socket: impl AsyncWrite + Unpin, mut head: &[u8], body: Option<B>) -> io::Result<()>
where
    B: Body<Error: Into<Box<dyn Error + Send + Sync>>>,
{
    let mut body = pin!(body);
    while let Some(mut body) = body.as_mut().as_pin_mut() {
        // The head goes with the first chunk, but doesn't wait for it.
        let next = poll_fn(|cx| match body.as_mut().poll_frame(cx) {
            Poll::Pending if head.is_empty() => Poll::Pending,
            polled => {
                Poll::Ready(polled.map_err(io::Error::other).map(|it| it.map(|it| it.map(|it| it.into_data().ok()))))
            }
        });
        match next.await {
            Poll::Ready(None) => break,
            Poll::Ready(Some(Ok(Some(chunk)))) => socket.write_all_buf(&mut (&mut head).chain(chunk)).await?,
            Poll::Ready(Some(Err(error))) => {
                socket.write_all_buf(&mut head).await?;
                return Err(error);
            }
            Poll::Pending | Poll::Ready(Some(Ok(None))) => socket.write_all_buf(&mut head).await?,
        }
        // What went to the spool is sent now, with the chunk's memory given back.
        socket.flush().await?;
    }
    socket.write_all_buf(&mut head).await?;
    socket.shutdown().await
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sink<'_, '_, S> {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.left_bytes == Some(0) {
            return Poll::Ready(Err(io::Error::other("an answer is longer than its head says")));
        }
        let sent = lock(self.wire).send(self.id, slices, self.left_bytes, cx.waker())?;
        match sent {
            Ok(bytes) => {
                (self.left_bytes, self.stalled_since) = (self.left_bytes.map(|left| left - bytes as u64), None);
                Poll::Ready(Ok(bytes))
            }
            Err(Wait::ForSocket) => Poll::Pending,
            Err(Wait::ForCredit) => {
                let end = *self.stalled_since.get_or_insert_with(Instant::now) + self.idle;
                ready!(self.link.silence.poll_until(cx, end));
                Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
            }
        }
    }

    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.left_bytes {
            Some(0) => {}
            Some(_) => return Poll::Ready(Err(io::Error::other("an answer is shorter than its head says"))),
            None => lock(self.wire).end(self.id, Kind::LastData),
        }
        self.left_bytes = Some(0);
        Poll::Ready(Ok(()))
    }
}

impl<S> Drop for Sink<'_, '_, S> {
    fn drop(&mut self) {
        // The lock is poisoned if the task is unwinding.
        if let (Ok(mut wire), false) = (self.wire.lock(), self.left_bytes == Some(0)) {
            wire.end(self.id, Kind::Reset);
        }
    }
}
