//! The part of an answer that waits for a slow client in the spool, so that its memory can go to others.

use crate::spool::{Spool, Spooled};
use bytes::{Buf, Bytes};
use futures_util::{FutureExt, future::BoxFuture};
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::io::AsyncWrite;

/// No budget counts these, so they are no larger than a connection's buffers.
const CHUNK_BYTES: usize = 64 << 10;

pub(crate) struct Backlog {
    /// `None` while `work` has it.
    spooled: Option<Spooled>,
    /// It also gives what it has read.
    work: Option<BoxFuture<'static, io::Result<(Spooled, Bytes)>>>,
    read_bytes: usize,
    /// Read, and not yet sent.
    ahead: Bytes,
}

fn total_bytes(slices: &[IoSlice<'_>]) -> usize {
    slices.iter().map(|slice| slice.len()).sum()
}

impl Backlog {
    /// `None` unless the spool has room for all the slices, since to take a part of a value frees none of its memory.
    pub fn for_all_of(spool: &Arc<Spool>, slices: &[IoSlice<'_>]) -> Option<Self> {
        let mut spooled = spool.empty();
        let has_room = spooled.claim_for_download(total_bytes(slices));
        has_room.then(|| Self { spooled: Some(spooled), work: None, read_bytes: 0, ahead: Bytes::new() })
    }

    /// Takes the first bytes, if it has already claimed room for them, or if it `may_grow` by all the slices. It takes
    /// none while [`Self::poll_send`] waits for the file.
    pub fn take(&mut self, slices: &[IoSlice<'_>], may_grow: bool) -> Option<usize> {
        let has_room =
            |it: &mut Spooled| it.room_bytes() > 0 || (may_grow && it.claim_for_download(total_bytes(slices)));
        let spooled = self.spooled.take_if(has_room)?;
        let (mut chunk, most_bytes) = (Vec::new(), spooled.room_bytes().min(CHUNK_BYTES));
        slices.iter().for_each(|slice| chunk.extend_from_slice(&slice[..slice.len().min(most_bytes - chunk.len())]));
        let taken_bytes = chunk.len();
        self.work = Some(spooled.append(chunk.into()).map(|spooled| Ok((spooled?, Bytes::new()))).boxed());
        Some(taken_bytes)
    }

    /// Ready once all that it has taken is sent.
    pub fn poll_send(&mut self, cx: &mut Context<'_>, mut stream: Pin<&mut impl AsyncWrite>) -> Poll<io::Result<()>> {
        loop {
            if let Some(work) = &mut self.work {
                let done = ready!(work.as_mut().poll(cx));
                // After a failure it has no file, and so fails again.
                self.work = None;
                let (spooled, read) = done?;
                self.read_bytes += read.len();
                self.spooled = Some(spooled);
                if !read.is_empty() {
                    self.ahead = read;
                }
            }
            while !self.ahead.is_empty() {
                let sent_bytes = ready!(stream.as_mut().poll_write(cx, &self.ahead))?;
                if sent_bytes == 0 {
                    return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
                }
                self.ahead.advance(sent_bytes);
            }
            let spooled = self.spooled.take().ok_or(io::ErrorKind::BrokenPipe)?;
            let left_bytes = spooled.len_bytes() - self.read_bytes;
            if left_bytes == 0 {
                return Poll::Ready(Ok(()));
            }
            self.work = Some(spooled.read_part(self.read_bytes, left_bytes.min(CHUNK_BYTES)).boxed());
        }
    }
}
