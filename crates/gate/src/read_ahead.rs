//! Reads ahead beneath TLS, since rustls asks its socket for only 4 KiB at a time.
//!
//! A connection has the buffer only until rustls has taken all of it, and only a few hundred have one at a time.

use bytes::{Buf, BytesMut};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, ReadBuf},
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

crate::pass_writes::pass_writes!(ReadAhead);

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
