//! The client's end of a shared connection. Callers on any thread leave their requests in a table, and one task moves the bytes.
//!
//! Invariant: a call fails as [`Failure::NotTaken`] only if the node can't have begun it, now or later.

mod answer;
mod driver;
mod output;
mod table;
mod upgrade;

pub use answer::{Answer, Pending};
pub use upgrade::upgrade;

use crate::{HEADER_BYTES, Kind};
use bytes::Bytes;
use hyper::body::Body;
use std::{
    error::Error,
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use table::Table;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    /// The call has had no effect, and will have none.
    #[error("{0}")]
    NotTaken(Arc<str>),
    /// The node may have begun it.
    #[error("{0}")]
    Broken(Arc<str>),
}

/// A request that a shared connection can carry.
pub struct Outgoing<B> {
    /// From [`RequestHead::encode`](crate::RequestHead::encode).
    pub head: Vec<u8>,
    /// Bodies are sent one after another, so this one should not keep the connection waiting.
    pub body: B,
    pub body_bytes: usize,
}

/// What a connection's open calls amount to.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Their bodies, and a little for each call.
    pub bytes: usize,
    /// Whether any has a large body or answer, which a new call might have to wait behind.
    pub has_large: bool,
    /// Whether requests wait for the socket.
    pub is_backed_up: bool,
}

struct Shared<B> {
    table: Mutex<Table<B>>,
    /// These three follow the table, and can be read without its lock.
    load_bytes: AtomicUsize,
    large_calls: AtomicUsize,
    is_retired: AtomicBool,
    is_backed_up: AtomicBool,
    /// How often the driver's timer has run out, which shows that it runs.
    beats: AtomicUsize,
}

impl<B> Shared<B> {
    fn table(&self) -> MutexGuard<'_, Table<B>> {
        self.table.lock().expect("nothing panics under this lock")
    }

    /// Changes the table, and then wakes the driver if that has work.
    fn change<T>(&self, change: impl FnOnce(&mut Table<B>) -> T) -> T {
        let mut table = self.table();
        let result = change(&mut table);
        self.load_bytes.store(table.load_bytes, Relaxed);
        self.large_calls.store(table.large_calls, Relaxed);
        self.is_retired.store(table.is_retired, Relaxed);
        let driver = table.driver_to_wake();
        drop(table);
        driver.into_iter().for_each(std::task::Waker::wake);
        result
    }
}

/// Once it is dropped, the connection closes as soon as its calls have ended.
pub struct Connection<B>(Arc<Shared<B>>);

impl<B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin> Connection<B> {
    /// For a stream that has just been upgraded. The future moves the bytes, and ends with the connection.
    ///
    /// It fails unless a frame has passed each way, so a proxy that only seems to pass the upgrade on never gets a call.
    pub async fn open<S: AsyncRead + AsyncWrite + Unpin>(
        mut stream: S,
    ) -> io::Result<(Self, impl Future<Output = ()> + use<B, S>)> {
        stream.write_all(&Kind::Hello.header(0, 0)).await?;
        stream.flush().await?;
        let mut header = [0; HEADER_BYTES];
        stream.read_exact(&mut header).await?;
        let Ok(Some(crate::Frame::Credit { bytes, .. })) = crate::Parser::default().next(&mut header[..].into()) else {
            return Err(io::Error::other("the node did not agree to share the connection"));
        };
        let (load_bytes, large_calls, is_retired, is_backed_up, beats) = Default::default();
        let table = Table::new(bytes).into();
        let shared = Arc::new(Shared { table, load_bytes, large_calls, is_retired, is_backed_up, beats });
        Ok((Self(shared.clone()), driver::Driver::new(shared, stream).run()))
    }
}

impl<B> Connection<B> {
    /// It fails if the connection takes no more calls.
    pub fn call(&self, request: Outgoing<B>) -> Result<Pending<B>, Failure> {
        Ok(Pending::new(self.0.clone(), self.0.change(|table| table.add(request))?))
    }

    /// Whether it still takes calls. A runtime that runs only during those gives the driver no time to find it idle.
    pub fn is_fit(&self) -> bool {
        if self.0.load_bytes.load(Relaxed) == 0 {
            self.0.change(Table::retire_if_idle);
        }
        self.load().is_some()
    }

    /// `None` once it takes no more calls.
    pub fn load(&self) -> Option<Load> {
        let Shared { load_bytes, large_calls, is_retired, is_backed_up, .. } = &*self.0;
        let load = Load {
            bytes: load_bytes.load(Relaxed),
            has_large: large_calls.load(Relaxed) > 0,
            is_backed_up: is_backed_up.load(Relaxed),
        };
        (!is_retired.load(Relaxed)).then_some(load)
    }
}

impl<B> Drop for Connection<B> {
    fn drop(&mut self) {
        self.0.change(|table| table.is_retired = true);
    }
}
