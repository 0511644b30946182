//! A connection's bytes. This counts them, and sees from hyper's reads and writes when it is between requests.
//!
//! An answer that shows data goes out only while its access key holds. One whose memory is wanted goes through a
//! [`Backlog`], which hyper takes for sent.

use crate::{alarm::Alarm, backlog::Backlog, shared::Inflow, spool::Spool};
use bytes::{Buf, Bytes};
use futures_util::{future::BoxFuture, task::AtomicWaker};
use oncekv_access::Grant;
use oncekv_types::Error;
use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{
            AtomicBool, AtomicU64, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::Notify,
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
    /// The client has closed its half.
    pub left: CancellationToken,
    /// Set by then. From this time on, no request of that client begins to change anything.
    gone_at: OnceLock<Instant>,
    /// For a request whose body has stopped arriving.
    pub silence: Alarm,
    /// For a request whose answer is due.
    pub lateness: Alarm,
    /// For a body that has too little time left to be stored.
    pub haste: Alarm,
    /// For what a front end does now and then while a body arrives.
    pub chores: Alarm,
    /// The body of a call on a shared connection. Each call there has a link of its own.
    pub inflow: Inflow,
    is_shared: AtomicBool,
    /// Of the request that is being answered.
    note: Mutex<crate::Note>,
    moved_bytes: AtomicUsize,
    answered: AtomicBool,
    /// An earlier request was answered on it.
    is_reused: AtomicBool,
    reads_again: AtomicBool,
    unflushed: AtomicBool,
    has_buffers: AtomicBool,
    gives_up_seat: AtomicBool,
    /// How long the next request has waited for a seat.
    waited_ms: AtomicU64,
    idle_since: Mutex<Option<Instant>>,
    /// The grant of the request that is being answered, if it can be revoked.
    grant: Mutex<Option<Arc<Grant>>>,
    shows_data: AtomicBool,
    /// Nothing of the request's body is left on the connection.
    read_whole: AtomicBool,
    /// Until then, what the client doesn't take at once goes to the spool.
    spools_until: Mutex<Option<Instant>>,
    writer: AtomicWaker,
    has_backlog: AtomicBool,
    backlog_sent: Notify,
}

impl crate::Caller {
    /// Whether this request is not the first on its connection.
    pub fn has_reused_connection(&self) -> bool {
        self.link.is_reused.load(Relaxed)
    }
}

impl Link {
    /// The connection is shared from now on, or this is a call on one.
    pub fn set_shared(&self) {
        self.is_shared.store(true, Relaxed);
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared.load(Relaxed)
    }

    pub fn leave(&self, grace: Duration) {
        self.gone_at.get_or_init(|| Instant::now() + grace);
        self.left.cancel();
    }

    pub fn gone_at(&self) -> Option<Instant> {
        self.gone_at.get().copied()
    }

    /// Readies a call's link for another call. False if anything still refers to the first.
    pub fn renew(link: &mut Arc<Self>) -> bool {
        let Some(link) = Arc::get_mut(link) else { return false };
        (link.note, link.grant, link.spools_until, link.has_backlog, link.gives_up_seat) = Default::default();
        !link.left.is_cancelled()
    }

    pub fn note(&self) -> impl std::ops::DerefMut<Target = crate::Note> {
        self.note.lock().expect("nothing panics under this lock")
    }

    /// Both ways.
    pub fn moved_bytes(&self) -> usize {
        self.moved_bytes.load(Relaxed)
    }

    pub fn count(&self, bytes: usize) {
        self.moved_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn spool_until(&self, end: Instant) {
        *self.spools_until.lock().expect("nothing panics under this lock") = Some(end);
        self.writer.wake();
    }

    /// If not, the task is woken when it should.
    pub fn should_spool(&self, cx: &Context<'_>) -> bool {
        self.writer.register(cx.waker());
        self.spools_until.lock().expect("nothing panics under this lock").is_some_and(|end| Instant::now() < end)
    }

    /// Returns once nothing waits in the spool for this client.
    pub async fn catch_up(&self) {
        while self.has_backlog.load(SeqCst) {
            let sent = self.backlog_sent.notified();
            if self.has_backlog.load(SeqCst) {
                sent.await;
            }
        }
    }

    pub fn begin_request(&self) {
        if self.answered.swap(false, Relaxed) {
            self.is_reused.store(true, Relaxed);
        }
        self.reads_again.store(false, Relaxed);
        self.gives_up_seat.store(false, Relaxed);
    }

    /// Its answer is about to wait for long, with no work.
    pub fn give_up_seat(&self) {
        self.gives_up_seat.store(true, Relaxed);
    }

    pub fn has_given_up_seat(&self) -> bool {
        self.gives_up_seat.load(Relaxed)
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
    spool: &'a Arc<Spool>,
    backlog: Option<Box<Backlog>>,
}

impl<'a, S> Socket<'a, S> {
    pub fn new(stream: S, link: &'a Link, spool: &'a Arc<Spool>) -> Self {
        Self { stream, link, unread: Bytes::new(), confirming: None, spool, backlog: None }
    }
}

impl<S: AsyncRead + Unpin> Socket<'_, S> {
    /// Makes `bytes` the next to be read.
    pub fn put_back(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }

    /// Waits, with no buffer, until there is something to read. False if the stream has ended instead.
    pub fn poll_has_more(&mut self, cx: &mut Context<'_>, may_wait: bool) -> Poll<bool> {
        if self.unread.is_empty() {
            let mut memory = [MaybeUninit::uninit(); FIRST_READ_BYTES];
            let room_bytes = if may_wait { SPARING_READ_BYTES } else { FIRST_READ_BYTES };
            let mut buffer = ReadBuf::uninit(&mut memory[..room_bytes]);
            let _leaves_it_empty = ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer));
            self.unread = Bytes::copy_from_slice(buffer.filled());
        }
        Poll::Ready(!self.unread.is_empty())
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

impl<S: AsyncWrite + Unpin> Socket<'_, S> {
    /// Ready once more may be sent.
    fn poll_backlog(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(backlog) = &mut self.backlog {
            ready!(backlog.poll_send(cx, Pin::new(&mut self.stream)))?;
            self.backlog = None;
            self.link.has_backlog.store(false, SeqCst);
            self.link.backlog_sent.notify_waiters();
        }
        Poll::Ready(Ok(()))
    }

    /// For bytes that the client can't take now.
    fn poll_spool(&mut self, cx: &Context<'_>, slices: &[IoSlice<'_>]) -> Poll<usize> {
        let should_spool = self.link.should_spool(cx);
        if should_spool && self.backlog.is_none() {
            self.backlog = Backlog::for_all_of(self.spool, slices).map(Box::new);
            self.link.has_backlog.store(self.backlog.is_some(), SeqCst);
        }
        self.backlog.as_mut().and_then(|backlog| backlog.take(slices, should_spool)).map_or(Poll::Pending, Poll::Ready)
    }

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
        if self.poll_backlog(cx)?.is_ready()
            && let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(cx, slices)?
        {
            self.link.count(written);
            return Poll::Ready(Ok(written));
        }
        self.poll_spool(cx, slices).map(Ok)
    }

    /// So hyper queues bodies and does not copy them, and they hold their reservation until they are sent.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.backlog.is_some() {
            ready!(self.poll_allowed(cx))?;
            ready!(self.poll_backlog(cx))?;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.link.unflushed.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
