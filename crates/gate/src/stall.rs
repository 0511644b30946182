//! Fails a write once the client has taken nothing for too long, and tells when the client has left.
//!
//! The kernel calls a socket writable only when a third of its megabytes of buffer is free, which a slow reader may
//! take minutes to bring about. So a write that has waited is tried unasked, and succeeds if the client has taken any.

use crate::alarm::Alarm;
use rustix::net::Shutdown;
use std::{
    io::{self, ErrorKind, IoSlice},
    os::fd::AsFd,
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
    sync::watch,
    time::Instant,
};

/// How many tries in a row must fail.
const TRIES: u32 = 4;

pub(crate) struct Watched {
    reader: OwnedReadHalf,
    writer: watch::Sender<Arc<Writer>>,
    /// The thread of the crew whose runtime hears of the socket's events.
    home: Option<usize>,
    idle: Duration,
    alarm: Alarm,
    /// `None` while the kernel calls it writable.
    next_try: Option<Instant>,
    failed_tries: u32,
}

/// Unlike the half itself, it shuts nothing down when it is dropped.
struct Writer(Option<OwnedWriteHalf>);

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(OwnedWriteHalf::forget);
    }
}

fn split(socket: TcpStream) -> (OwnedReadHalf, Arc<Writer>) {
    let (reader, writer) = socket.into_split();
    (reader, Writer(Some(writer)).into())
}

impl Watched {
    pub fn new(socket: TcpStream, idle: Duration) -> Self {
        let (reader, writer) = split(socket);
        Self {
            reader,
            writer: watch::Sender::new(writer),
            home: None,
            idle,
            alarm: Alarm::default(),
            next_try: None,
            failed_tries: 0,
        }
    }

    /// Ends once the client has closed its half of the connection, however much of what it sent is unread.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut writers = self.writer.subscribe();
        async move {
            loop {
                let writer = writers.borrow_and_update().clone();
                tokio::select! {
                    biased;
                    Ok(()) = writers.changed() => {}
                    // The socket was not registered for urgent data, so only a close makes it ready for that.
                    _ = writer.0.as_ref().expect("only dropping takes it").ready(Interest::PRIORITY) => return,
                }
            }
        }
    }

    /// Or each of its events would wake the thread that it came from, and that one this.
    fn register_here(&mut self) -> io::Result<()> {
        let (reader, writer) = split(TcpStream::from_std(self.socket().as_fd().try_clone_to_owned()?.into())?);
        self.reader = reader;
        self.writer.send_replace(writer);
        Ok(())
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
        let here = oncekv_runtime::crew_thread();
        if std::mem::replace(&mut self.home, here) != here {
            let _only_slower_without = self.register_here();
        }
        Pin::new(&mut self.reader).poll_read(cx, buffer)
    }
}
