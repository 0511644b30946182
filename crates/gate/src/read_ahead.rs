//! Reads ahead beneath TLS, since rustls asks its socket for only 4 KiB at a time.
//!
//! A connection has the buffer only until rustls has taken all of it, and only a few hundred have one at a time.

use bytes::{Buf, BytesMut};
use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{Semaphore, SemaphorePermit},
};

pub(crate) const BUFFERS: usize = 256;
const BUFFER_BYTES: usize = 32 << 10;

pub(crate) struct ReadAhead<'a, S> {
    stream: S,
    buffers: &'a Semaphore,
    ahead: Option<(BytesMut, SemaphorePermit<'a>)>,
}

impl<'a, S> ReadAhead<'a, S> {
    pub fn new(stream: S, buffers: &'a Semaphore) -> Self {
        Self { stream, buffers, ahead: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<'_, S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { stream, buffers, ahead } = self.get_mut();
        let (mut bytes, permit) = match ahead.take() {
            Some(ahead) => ahead,
            None => {
                let Ok(permit) = buffers.try_acquire() else { return Pin::new(stream).poll_read(cx, buffer) };
                let mut bytes = BytesMut::with_capacity(BUFFER_BYTES);
                ready!(tokio_util::io::poll_read_buf(Pin::new(stream), cx, &mut bytes))?;
                (bytes, permit)
            }
        };
        let length = bytes.len().min(buffer.remaining());
        buffer.put_slice(&bytes[..length]);
        bytes.advance(length);
        *ahead = bytes.has_remaining().then_some((bytes, permit));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    #[tokio::test]
    async fn a_buffer_is_held_only_until_it_is_empty_and_a_reader_without_one_goes_on() {
        let buffers = Semaphore::new(1);
        let [mut first, mut second] = [(); 2].map(|()| ReadAhead::new(&b"ab"[..], &buffers));
        assert_eq!([first.read_u8().await.unwrap(), second.read_u8().await.unwrap()], *b"aa");
        assert_eq!((first.stream.len(), second.stream.len(), buffers.available_permits()), (0, 1, 0));
        assert_eq!((first.read_u8().await.unwrap(), buffers.available_permits()), (b'b', 1));
    }
}
