//! Keeps hyper's read buffer small, for the connections of a crowd.
//!
//! hyper doubles that buffer whenever a read fills it, and has it still while the request waits for the store. No
//! budget counts it. So these reads stop just short of filling it, until the body is far larger than the buffer gets.
//! A head must fit into the buffer whole, so a long one first waits for a seat of its own.

use crate::{MAX_HEAD_BYTES, seats::Seats, socket::Link};
use futures_util::{FutureExt, future::BoxFuture};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, ReadBuf},
    sync::SemaphorePermit,
};

/// hyper begins with room for one more.
const SIP_BYTES: u64 = (8 << 10) - 1;
const LARGE_BYTES: usize = 4 * MAX_HEAD_BYTES;
/// The longest key and all its attributes take less.
const LONG_HEAD_BYTES: usize = 2 * SIP_BYTES as usize;
/// How a read fails if a long head has found no seat.
pub(crate) const NO_SEAT: io::ErrorKind = io::ErrorKind::QuotaExceeded;

enum HeadSeat<'a> {
    Unneeded,
    Awaited(BoxFuture<'a, Option<SemaphorePermit<'a>>>),
    Taken { _seat: SemaphorePermit<'a> },
}

pub(crate) struct Sips<'a, S> {
    stream: S,
    seats: &'a Seats,
    link: &'a Link,
    head_seat: HeadSeat<'a>,
    is_crowded: bool,
    read_bytes: usize,
}

impl<'a, S> Sips<'a, S> {
    pub fn new(stream: S, seats: &'a Seats, link: &'a Link, is_crowded: bool) -> Self {
        Self { stream, seats, link, head_seat: HeadSeat::Unneeded, is_crowded, read_bytes: 0 }
    }

    fn poll_head_seat(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let is_long_head = self.is_crowded && self.read_bytes >= LONG_HEAD_BYTES && self.link.idle_since().is_some();
        if is_long_head && matches!(self.head_seat, HeadSeat::Unneeded) {
            self.head_seat = HeadSeat::Awaited(self.seats.long_head(self.link).boxed());
        }
        if let HeadSeat::Awaited(wait) = &mut self.head_seat {
            let seat = ready!(wait.poll_unpin(cx));
            self.head_seat = HeadSeat::Unneeded;
            self.head_seat = HeadSeat::Taken { _seat: seat.ok_or(NO_SEAT)? };
        }
        Poll::Ready(Ok(()))
    }

    pub fn into_inner(self) -> S {
        self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sips<'_, S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_head_seat(cx))?;
        let most_bytes = if self.is_crowded && self.read_bytes < LARGE_BYTES { SIP_BYTES } else { u64::MAX };
        let before = buffer.filled().len();
        ready!(Pin::new(&mut (&mut self.stream).take(most_bytes)).poll_read(cx, buffer))?;
        self.read_bytes += buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

crate::pass_writes::pass_writes!(Sips);

#[cfg(test)]
mod tests {
    use super::*;
    use http_body_util::{BodyExt, Empty};
    use hyper::{body::Incoming, server::conn::http1, service::service_fn};
    use hyper_util::rt::TokioIo;
    use std::{cell::RefCell, convert::Infallible};

    /// The chunks in which hyper hands over a body that has all arrived.
    async fn chunks(size_bytes: usize, is_crowded: bool) -> Vec<usize> {
        let head = format!("PUT / HTTP/1.1\r\ncontent-length: {size_bytes}\r\n\r\n");
        let request = [head.into_bytes(), vec![0; size_bytes]].concat();
        let (stream, chunks) = (tokio::io::join(&request[..], tokio::io::sink()), RefCell::new(Vec::new()));
        let service = service_fn(async |mut request: http::Request<Incoming>| {
            while let Some(frame) = request.body_mut().frame().await {
                chunks.borrow_mut().push(frame.unwrap().into_data().unwrap().len());
            }
            Ok::<_, Infallible>(http::Response::new(Empty::<bytes::Bytes>::new()))
        });
        let (seats, link) = (Seats::new(1), Link::default());
        let stream = TokioIo::new(Sips::new(stream, &seats, &link, is_crowded));
        http1::Builder::new().half_close(true).serve_connection(stream, service).await.unwrap();
        assert_eq!(chunks.borrow().iter().sum::<usize>(), size_bytes);
        chunks.into_inner()
    }

    #[tokio::test]
    async fn in_a_crowd_only_a_large_body_is_read_in_large_chunks() {
        let largest = async |size_bytes, is_crowded| chunks(size_bytes, is_crowded).await.into_iter().max().unwrap();
        assert!(largest(200_000, true).await < 8 << 10);
        assert!(largest(200_000, false).await >= 64 << 10);
        assert!(largest(2_000_000, true).await >= 64 << 10);
    }
}
