//! Fails a write once the client has taken nothing for too long, and tells when the client has left.
//!
//! The kernel calls a socket writable only when a third of its megabytes of buffer is free, which a slow reader may
//! take minutes to bring about. So a write that has waited is tried unasked, and succeeds if the client has taken any.

use crate::alarm::Alarm;
use rustix::net::Shutdown;
use std::{
    io::{self, ErrorKind, IoSlice},
    os::fd::AsRawFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::Instant,
};

/// How many tries in a row must fail.
const TRIES: u32 = 4;
const TCP_ESTABLISHED: u8 = 1;

pub(crate) struct Watched {
    reader: OwnedReadHalf,
    writer: Arc<OwnedWriteHalf>,
    idle: Duration,
    alarm: Alarm,
    /// `None` while the kernel calls it writable.
    next_try: Option<Instant>,
    failed_tries: u32,
}

impl Watched {
    pub fn new(socket: TcpStream, idle: Duration) -> Self {
        let (reader, writer) = socket.into_split();
        Self { reader, writer: writer.into(), idle, alarm: Alarm::default(), next_try: None, failed_tries: 0 }
    }

    /// Ends once the client has closed its half of the connection, however much of what it sent is unread. Gives how long
    /// ago that was, since we may have stood still.
    pub fn closed(&self) -> impl Future<Output = Duration> + use<> {
        let writer = self.writer.clone();
        async move {
            let info = || oncekv_system::sockets::tcp_info((*writer).as_ref().as_raw_fd());
            // A new connection is read before the runtime has heard of its close.
            if !info().is_ok_and(|it| it.tcpi_state != TCP_ESTABLISHED) {
                // The socket was not registered for urgent data, so only a close makes it ready for that.
                _ = writer.ready(Interest::PRIORITY).await;
            }
            Duration::from_millis(info().map_or(0, |it| it.tcpi_last_ack_recv.min(it.tcpi_last_data_recv)).into())
        }
    }

    /// For when the connection comes to be shared.
    pub fn unsent_limiter(&self) -> impl FnOnce() + use<> {
        let writer = self.writer.clone();
        move || _ = socket2::SockRef::from((*writer).as_ref()).set_tcp_notsent_lowat(oncekv_calls::UNSENT_BYTES)
    }

    fn socket(&self) -> &TcpStream {
        self.reader.as_ref()
    }

    fn poll_write_once(&self, cx: &mut Context<'_>, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.socket().poll_write_ready(cx))?;
            match self.socket().try_write_vectored(slices) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }
}

impl AsyncWrite for Watched {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(written) = self.poll_write_once(cx, slices) {
            (self.next_try, self.failed_tries) = (None, 0);
            return Poll::Ready(written);
        }
        let pause = self.idle / TRIES;
        loop {
            let next_try = *self.next_try.get_or_insert_with(|| Instant::now() + pause);
            ready!(self.alarm.poll_until(cx, next_try));
            match rustix::io::writev(self.socket(), slices).map_err(io::Error::from) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                // The next is tried at once too, so that the buffer fills again.
                written => {
                    self.failed_tries = 0;
                    return Poll::Ready(written);
                }
            }
            (self.next_try, self.failed_tries) = (None, self.failed_tries + 1);
            if self.failed_tries > TRIES {
                return Poll::Ready(Err(ErrorKind::TimedOut.into()));
            }
        }
    }

    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(rustix::net::shutdown(self.socket(), Shutdown::Write)?))
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(cx, buffer)
    }
}
