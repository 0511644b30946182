//! A connection's bytes. This counts them, and sees from hyper's reads and writes when it is between requests.
//!
//! An answer that shows data goes out only while its access key holds.

use crate::alarm::Alarm;
use bytes::{Buf, Bytes};
use futures_util::future::BoxFuture;
use oncekv_access::Grant;
use oncekv_types::Error;
use std::{
    future::poll_fn,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

/// As much as hyper reads at first.
const FIRST_READ_BYTES: usize = 8 << 10;
/// For a connection that may have to wait with what it has read.
const SPARING_READ_BYTES: usize = 64;

/// What a connection's socket, its requests and the memory budget share.
#[derive(Default)]
pub(crate) struct Link {
    pub hang_up: CancellationToken,
    /// For a request whose body has stopped arriving.
    pub silence: Alarm,
    /// For a request whose answer is due.
    pub lateness: Alarm,
    moved_bytes: AtomicUsize,
    answered: AtomicBool,
    reads_again: AtomicBool,
    unflushed: AtomicBool,
    has_buffers: AtomicBool,
    /// How long the next request has waited for a seat.
    waited_ms: AtomicU64,
    idle_since: Mutex<Option<Instant>>,
    /// The grant of the request that is being answered, if it can be revoked.
    grant: Mutex<Option<Arc<Grant>>>,
    shows_data: AtomicBool,
    /// Nothing of the request's body is left on the connection.
    read_whole: AtomicBool,
}

impl Link {
    /// Both ways.
    pub fn moved_bytes(&self) -> usize {
        self.moved_bytes.load(Relaxed)
    }

    pub fn count(&self, bytes: usize) {
        self.moved_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn begin_request(&self) {
        self.answered.store(false, Relaxed);
        self.reads_again.store(false, Relaxed);
    }

    pub fn set_read_whole(&self, read_whole: bool) {
        self.read_whole.store(read_whole, Relaxed);
    }

    pub fn is_read_whole(&self) -> bool {
        self.read_whole.load(Relaxed)
    }

    /// Call it only if the request's body has been read to its end.
    pub fn begin_answer(&self) {
        self.answered.store(true, Relaxed);
    }

    /// It has no request, or only a part of one's head. Gives since when.
    pub fn begin_idle(&self) -> Instant {
        *self.idle().get_or_insert_with(Instant::now)
    }

    pub fn end_idle(&self) {
        *self.idle() = None;
    }

    pub fn idle_since(&self) -> Option<Instant> {
        *self.idle()
    }

    fn idle(&self) -> MutexGuard<'_, Option<Instant>> {
        self.idle_since.lock().expect("nothing panics under this lock")
    }

    pub fn add_wait(&self, wait: Duration) {
        self.waited_ms.fetch_add(wait.as_millis() as u64, Relaxed);
    }

    pub fn take_wait(&self) -> Duration {
        Duration::from_millis(self.waited_ms.swap(0, Relaxed))
    }

    pub fn set_has_buffers(&self, has_buffers: bool) {
        self.has_buffers.store(has_buffers, Relaxed);
    }

    pub fn has_buffers(&self) -> bool {
        self.has_buffers.load(Relaxed)
    }

    pub fn set_grant(&self, grant: Option<Arc<Grant>>) {
        *self.grant() = grant;
    }

    pub fn set_shows_data(&self, shows_data: bool) {
        self.shows_data.store(shows_data, Relaxed);
    }

    fn grant(&self) -> MutexGuard<'_, Option<Arc<Grant>>> {
        self.grant.lock().expect("nothing panics under this lock")
    }

    /// Whether all of the last answer has been sent, and hyper wants the next request. Set to allow half-closed
    /// connections, it does not read in between.
    pub fn is_between_requests(&self) -> bool {
        self.reads_again.load(Relaxed) && !self.unflushed.load(Relaxed)
    }
}

pub(crate) struct Socket<'a, S> {
    stream: S,
    link: &'a Link,
    /// Taken from the stream, but not yet by hyper.
    unread: Bytes,
    confirming: Option<BoxFuture<'static, Result<(), Error>>>,
}

impl<'a, S: AsyncRead + Unpin> Socket<'a, S> {
    pub fn new(stream: S, link: &'a Link) -> Self {
        Self { stream, link, unread: Bytes::new(), confirming: None }
    }

    /// Makes `bytes` the next to be read.
    pub fn put_back(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }

    /// Waits, with no buffer, until there is something to read. False if the stream has ended instead.
    pub async fn has_more(&mut self, may_wait: impl Fn() -> bool) -> bool {
        poll_fn(|cx| {
            if self.unread.is_empty() {
                let mut memory = [MaybeUninit::uninit(); FIRST_READ_BYTES];
                let room_bytes = if may_wait() { SPARING_READ_BYTES } else { FIRST_READ_BYTES };
                let mut buffer = ReadBuf::uninit(&mut memory[..room_bytes]);
                let _leaves_it_empty = ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer));
                self.unread = Bytes::copy_from_slice(buffer.filled());
            }
            Poll::Ready(!self.unread.is_empty())
        })
        .await
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<'_, S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.link.reads_again.store(self.link.answered.load(Relaxed), Relaxed);
        let before = buffer.filled().len();
        if self.unread.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        } else {
            let length = self.unread.len().min(buffer.remaining());
            buffer.put_slice(&self.unread.copy_to_bytes(length));
        }
        self.link.count(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S> Socket<'_, S> {
    fn poll_allowed(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.confirming.is_none()
            && self.link.shows_data.load(Relaxed)
            && let Some(grant) = self.link.grant().clone()
        {
            self.confirming = Some(Box::pin(async move { grant.confirm().await }));
        }
        let Some(confirming) = &mut self.confirming else { return Poll::Ready(Ok(())) };
        let confirmed = ready!(confirming.as_mut().poll(cx));
        self.confirming = None;
        Poll::Ready(confirmed.map_err(io::Error::other))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.link.unflushed.store(true, Relaxed);
        ready!(self.poll_allowed(cx))?;
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices))?;
        self.link.count(written);
        Poll::Ready(Ok(written))
    }

    /// So hyper queues bodies and does not copy them, and they hold their reservation until they are sent.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.link.unflushed.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
