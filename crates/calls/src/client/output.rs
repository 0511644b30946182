//! What the client is about to write. Short pieces are copied together, and long ones are written from where they lie.

use bytes::{Buf, Bytes, BytesMut};
use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::io::AsyncWrite;

/// Enough for the kernel to take much at once.
const ROOM_BYTES: usize = 512 << 10;
const COPIED_BYTES: usize = 1 << 10;
const BUFFER_BYTES: usize = 8 << 10;
const SLICES_AT_ONCE: usize = 128;

#[derive(Default)]
pub struct Output {
    pieces: VecDeque<Bytes>,
    /// It follows the pieces.
    copies: BytesMut,
    len_bytes: usize,
    is_unflushed: bool,
}

impl Output {
    pub fn has_room(&self) -> bool {
        self.len_bytes < ROOM_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.len_bytes == 0
    }

    pub fn copy(&mut self, bytes: &[u8]) {
        if self.copies.capacity() - self.copies.len() < bytes.len() {
            self.copies.reserve(bytes.len().max(BUFFER_BYTES));
        }
        self.copies.extend_from_slice(bytes);
        self.len_bytes += bytes.len();
    }

    pub fn push(&mut self, bytes: Bytes) {
        if bytes.len() < COPIED_BYTES {
            return self.copy(&bytes);
        }
        self.seal();
        self.len_bytes += bytes.len();
        self.pieces.push_back(bytes);
    }

    fn seal(&mut self) {
        if !self.copies.is_empty() {
            self.pieces.push_back(self.copies.split().freeze());
        }
    }

    /// Ready once all has been written.
    pub fn poll_write(&mut self, mut stream: Pin<&mut impl AsyncWrite>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.seal();
        while !self.pieces.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_AT_ONCE];
            slices.iter_mut().zip(&self.pieces).for_each(|(slice, piece)| *slice = IoSlice::new(piece));
            let slices = &slices[..SLICES_AT_ONCE.min(self.pieces.len())];
            let mut written = ready!(stream.as_mut().poll_write_vectored(cx, slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            (self.len_bytes, self.is_unflushed) = (self.len_bytes - written, true);
            while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= written) {
                written -= piece.len();
            }
            self.pieces.front_mut().into_iter().for_each(|piece| piece.advance(written));
        }
        if self.is_unflushed {
            ready!(stream.poll_flush(cx))?;
            self.is_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }
}
