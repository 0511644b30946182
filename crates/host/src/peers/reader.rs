//! Buffers a lane, so that small messages come many at a time, and yet large values are not copied through the buffer.

use std::{
    io,
    ops::Range,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};

/// To copy this much costs about as much as a read of its own.
const LARGE_BYTES: usize = 32 << 10;
/// After a large value another is likely. So little more than its head is read ahead, and then twice as much each time.
const LEAST_AHEAD_BYTES: usize = 2 << 10;

pub struct Reader<S> {
    stream: S,
    buffer: Box<[u8]>,
    unread: Range<usize>,
    ahead_bytes: usize,
}

impl<S> Reader<S> {
    pub fn new(stream: S, buffer_bytes: usize) -> Self {
        Self { stream, buffer: vec![0; buffer_bytes].into(), unread: 0..0, ahead_bytes: buffer_bytes }
    }
}

impl<S: AsyncRead + Unpin> AsyncBufRead for Reader<S> {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let Self { stream, buffer, unread, ahead_bytes } = self.get_mut();
        if unread.start == unread.end {
            let mut room = ReadBuf::new(&mut buffer[..*ahead_bytes]);
            ready!(Pin::new(stream).poll_read(cx, &mut room))?;
            *unread = 0..room.filled().len();
            *ahead_bytes = buffer.len().min(2 * *ahead_bytes);
        }
        Poll::Ready(Ok(&buffer[unread.clone()]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Reader<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if into.remaining() >= LARGE_BYTES {
            self.ahead_bytes = LEAST_AHEAD_BYTES;
        }
        if self.unread.is_empty() && into.remaining() >= self.ahead_bytes {
            ready!(Pin::new(&mut self.stream).poll_read(cx, into))?;
            self.ahead_bytes = self.buffer.len().min(2 * self.ahead_bytes);
            return Poll::Ready(Ok(()));
        }
        let unread = ready!(self.as_mut().poll_fill_buf(cx))?;
        let bytes = unread.len().min(into.remaining());
        into.put_slice(&unread[..bytes]);
        self.consume(bytes);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    #[tokio::test]
    async fn it_reads_little_ahead_among_large_values_and_much_among_small_ones() {
        let sent = Vec::from_iter((0..1 << 20).map(|at| (at % 251) as u8));
        let (mut reader, mut received) = (Reader::new(&sent[..], 64 << 10), Vec::new());
        let mut most_ahead = async |sizes: &[usize]| {
            let mut most_bytes = 0;
            for &size in sizes {
                let start = received.len();
                received.resize(start + size, 0);
                reader.read_exact(&mut received[start..]).await.unwrap();
                most_bytes = reader.unread.len().max(most_bytes);
            }
            most_bytes
        };
        assert!(most_ahead(&[150_000, 200, 40_000, 200, 150_000]).await < 2 * LEAST_AHEAD_BYTES);
        assert!(most_ahead(&[3000; 50]).await > 60_000);
        assert!(sent.starts_with(&received));
    }
}
