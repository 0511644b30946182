//! Sends values by lending their pages to the socket, where a write would copy them. See `journal/lent-pages.md`.
//!
//! Invariant: a lent page doesn't change until the receiver has reported that it has read it. Only a [`Loan`] can be
//! lent, the lane's gauge has it from before the first page goes, and only a report repays it.
//!
//! TCP's own acknowledgement would not do: on one machine, the receiver's queue holds the sender's very pages.

#![expect(unsafe_code, reason = "`vmsplice` is unsafe, since the kernel reads the memory after the call")]

use super::{frame::write_all, progress::Gauge};
use bytes::{BufMut, Bytes};
use oncekv_types::{
    ValueBuffer,
    pool::{self, Loan},
};
use parking_lot::Mutex;
use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};
use std::{
    io::{self, ErrorKind, IoSlice},
    os::fd::OwnedFd,
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncWrite, Interest},
    net::TcpStream,
    sync::{Semaphore, SemaphorePermit},
};

/// To copy less is cheaper than two calls and the count of each page.
const LEAST_BYTES: usize = 64 << 10;
/// Loans keep values in memory that no budget counts. Past these limits, as when a receiver has paused, values are copied.
const LANE_BYTES: usize = 16 << 20;
static LENDABLE_BYTES: Semaphore = Semaphore::const_new(48 << 20);
/// The pipes of all of a user's processes have 64 MiB between them.
const PIPE_BYTES: usize = 512 << 10;
static PIPES: Semaphore = Semaphore::const_new(8);
static EMPTY_PIPES: Mutex<Vec<Pipe>> = Mutex::new(Vec::new());
/// Some sandboxes refuse these calls, and a later kernel might copy.
static IS_POSSIBLE: LazyLock<bool> = LazyLock::new(|| Pipe::passes_pages().unwrap_or(false));
/// What one call takes.
const MAX_SLICES: usize = 1024;

/// The pages that one write has lent.
pub struct Loans {
    loans: Vec<Loan>,
    room: SemaphorePermit<'static>,
}

impl Loans {
    pub fn bytes(&self) -> usize {
        self.room.num_permits()
    }

    pub fn repay(self) {
        self.loans.into_iter().for_each(Loan::repay);
    }
}

/// A write that has all that it needs.
pub struct Lending {
    /// The loans' bytes, in order.
    pieces: Vec<Bytes>,
    loans: Loans,
    pipe: Pipe,
    _has_pipe: SemaphorePermit<'static>,
}

impl Lending {
    /// `None` if the pieces had better be copied.
    pub fn of<'a>(pieces: impl Iterator<Item = (&'a [u8], Option<&'a Bytes>)> + Clone, gauge: &Gauge) -> Option<Self> {
        let pieces = pieces.map(|(bytes, value)| (bytes, value.filter(|value| pool::holds(value))));
        let total_bytes: usize = pieces.clone().map(|(bytes, _)| bytes.len()).sum();
        let pooled_bytes: usize = pieces.clone().flat_map(|(_, value)| value).map(Bytes::len).sum();
        let pays = pooled_bytes >= LEAST_BYTES.max(total_bytes / 2);
        if !pays || gauge.lent_bytes() + total_bytes > LANE_BYTES || !*IS_POSSIBLE {
            return None;
        }
        let (room, has_pipe) = (LENDABLE_BYTES.try_acquire_many(total_bytes as u32).ok()?, PIPES.try_acquire().ok()?);
        // Heads and small values are gathered in the pool, so that one call takes all.
        let mut others = ValueBuffer::aligned(total_bytes - pooled_bytes);
        pieces.clone().filter(|(_, value)| value.is_none()).for_each(|(bytes, _)| others.end().put_slice(bytes));
        let mut others = Some(others.finish()).filter(|others| pool::holds(others))?;
        let empty_pipe = EMPTY_PIPES.lock().pop();
        let pipe = empty_pipe.or_else(|| Pipe::new().ok())?;
        let pieces = pieces.filter(|(bytes, _)| !bytes.is_empty());
        let pieces =
            Vec::from_iter(pieces.map(|(bytes, value)| value.cloned().unwrap_or_else(|| others.split_to(bytes.len()))));
        let loans = Loans { loans: pieces.iter().map(Loan::of).collect::<Option<_>>()?, room };
        Some(Self { pieces, loans, pipe, _has_pipe: has_pipe })
    }

    /// If it fails or is dropped, so is its pipe, with whatever is in it.
    pub async fn write(self, tcp: &TcpStream, frames: u64, gauge: &Gauge) -> io::Result<()> {
        gauge.note_loans(self.loans);
        let slices = self.pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        write_all(&mut Lender { tcp, pipe: &self.pipe, piped_bytes: 0 }, slices, frames, gauge).await?;
        EMPTY_PIPES.lock().push(self.pipe);
        Ok(())
    }
}

struct Pipe {
    out: OwnedFd,
    into: OwnedFd,
}

impl Pipe {
    fn new() -> io::Result<Self> {
        let (out, into) = pipe_with(PipeFlags::NONBLOCK | PipeFlags::CLOEXEC)?;
        fcntl_setpipe_size(&into, PIPE_BYTES)?;
        Ok(Self { out, into })
    }

    /// # Safety
    ///
    /// Whoever reads the pipe gets what the memory holds at that time.
    unsafe fn lend(&self, slices: &[IoSlice]) -> io::Result<usize> {
        let slices = Vec::from_iter(slices.iter().take(MAX_SLICES).map(|slice| IoSliceRaw::from_slice(slice)));
        // SAFETY: at the end that is written to, the call only reads the memory.
        Ok(unsafe { vmsplice(&self.into, &slices, SpliceFlags::NONBLOCK) }?)
    }

    fn passes_pages() -> io::Result<bool> {
        let (first, second, mut lent, mut read) = (Self::new()?, Self::new()?, [0], [0]);
        // SAFETY: the byte outlives its reading.
        unsafe { first.lend(&[IoSlice::new(&lent)]) }?;
        std::hint::black_box(&mut lent)[0] = 1;
        splice(&first.out, None, &second.into, None, 1, SpliceFlags::NONBLOCK)?;
        Ok(rustix::io::read(&second.out, &mut read)? == 1 && read == lent)
    }
}

/// Only [`Lending::write`] makes one, and gives it nothing but loans.
struct Lender<'a> {
    tcp: &'a TcpStream,
    pipe: &'a Pipe,
    piped_bytes: usize,
}

impl AsyncWrite for Lender<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(cx))?;
        // SAFETY: these are loans.
        self.piped_bytes = unsafe { self.pipe.lend(slices) }?;
        Poll::Ready(Ok(self.piped_bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.piped_bytes > 0 {
            ready!(self.tcp.poll_write_ready(cx))?;
            let send = || Ok(splice(&self.pipe.out, None, self.tcp, None, self.piped_bytes, SpliceFlags::NONBLOCK)?);
            match self.tcp.try_io(Interest::WRITABLE, send) {
                Ok(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Ok(bytes) => self.piped_bytes -= bytes,
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

#[cfg(test)]
mod tests;
