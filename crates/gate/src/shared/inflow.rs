//! The bodies of a shared connection's calls, on their way to the handlers.
//!
//! A handler that has no memory for its body leaves it unread, and over HTTP that stays in the kernel. Here it is parked.
//! The client gets no credit for parked bytes, so it soon stops sending. All connections share one allowance for them,
//! and a body that finds none is refused.

use bytes::Bytes;
use futures_util::task::AtomicWaker;
use oncekv_calls::{MAX_DATA_BYTES, Malformed};
use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How much of its bodies a connection may have on their way, or parked. Over a round trip of 3 ms that allows 1.4 GB a second.
pub const WINDOW_BYTES: usize = 4 << 20;
/// For all connections together.
pub(crate) const PARKED_BYTES: usize = 32 << 20;
/// What a parked chunk takes beside its bytes.
const CHUNK_BYTES: usize = 128;

/// One connection's credit.
pub struct Account {
    allowance: Arc<Semaphore>,
    /// Received since the last credit, or parked at that time.
    owed_bytes: AtomicUsize,
    parked_bytes: AtomicUsize,
    connection: AtomicWaker,
}

impl Account {
    pub fn new(allowance: Arc<Semaphore>) -> Arc<Self> {
        let (owed_bytes, parked_bytes, connection) = Default::default();
        Arc::new(Self { allowance, owed_bytes, parked_bytes, connection })
    }

    pub fn wake_for_credit(&self, cx: &Context<'_>) {
        self.connection.register(cx.waker());
    }

    pub fn owe(&self, bytes: usize) {
        self.owed_bytes.fetch_add(bytes, Relaxed);
    }

    fn due_bytes(&self) -> usize {
        self.owed_bytes.load(Relaxed) - self.parked_bytes.load(Relaxed)
    }

    /// Whether the client may soon be short of credit, and some is due.
    pub fn owes_much(&self) -> bool {
        let due_bytes = self.due_bytes();
        due_bytes >= WINDOW_BYTES / 8 || (due_bytes > 0 && self.owed_bytes.load(Relaxed) >= WINDOW_BYTES)
    }

    pub fn take_due(&self) -> u32 {
        let due_bytes = self.due_bytes().min(u32::MAX as usize);
        self.owed_bytes.fetch_sub(due_bytes, Relaxed);
        due_bytes as u32
    }
}

struct Parked {
    bytes: Vec<u8>,
    account: Arc<Account>,
    _allowed: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Parked {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.account.parked_bytes.fetch_sub(self.bytes.len(), Relaxed);
        self.account.connection.wake();
    }
}

/// One call's body.
#[derive(Default)]
pub(crate) struct Inflow(Mutex<State>);

#[derive(Default)]
struct State {
    parked: VecDeque<Bytes>,
    /// These follow the parked ones, and still lie in the connection's buffer.
    fresh: VecDeque<Bytes>,
    unsent_bytes: u64,
    /// What its handler gets in place of any more.
    failure: Option<io::ErrorKind>,
    handler: Option<Waker>,
}

impl State {
    fn fail(&mut self, failure: io::ErrorKind) {
        self.parked.clear();
        self.fresh.clear();
        self.failure.get_or_insert(failure);
        self.handler.take().into_iter().for_each(Waker::wake);
    }
}

impl Inflow {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn expect(&self, body_bytes: u64) {
        let mut state = self.state();
        (state.unsent_bytes, state.failure) = (body_bytes, None);
    }

    /// Returns whether these are its first bytes that lie in the buffer. Call [`Self::park`] before that is used again.
    pub fn feed(&self, bytes: Bytes) -> Result<bool, Malformed> {
        let mut state = self.state();
        let unsent_bytes = state.unsent_bytes.checked_sub(bytes.len() as u64);
        state.unsent_bytes = unsent_bytes.ok_or(Malformed("a body is longer than its head says"))?;
        if state.failure.is_some() || bytes.is_empty() {
            return Ok(false);
        }
        state.fresh.push_back(bytes);
        state.handler.take().into_iter().for_each(Waker::wake);
        Ok(state.fresh.len() == 1)
    }

    /// Copies what the handler has left in the connection's buffer.
    pub fn park(&self, account: &Arc<Account>) -> Result<(), Malformed> {
        let mut state = self.state();
        let length: usize = state.fresh.iter().map(Bytes::len).sum();
        if length == 0 {
            return Ok(());
        }
        if account.parked_bytes.load(Relaxed) + length > WINDOW_BYTES + MAX_DATA_BYTES {
            return Err(Malformed("the client sent more than it had credit for"));
        }
        let Ok(_allowed) = account.allowance.clone().try_acquire_many_owned((length + CHUNK_BYTES) as u32) else {
            state.fail(io::ErrorKind::OutOfMemory);
            return Ok(());
        };
        let bytes = state.fresh.make_contiguous().concat();
        account.parked_bytes.fetch_add(length, Relaxed);
        state.fresh.clear();
        state.parked.push_back(Bytes::from_owner(Parked { bytes, account: account.clone(), _allowed }));
        Ok(())
    }

    /// No more will come, so one that has not come whole fails.
    pub fn cut_off(&self) {
        let mut state = self.state();
        if state.unsent_bytes > 0 {
            state.fail(io::ErrorKind::UnexpectedEof);
        }
    }

    /// Its handler has ended.
    pub fn discard(&self) {
        let mut state = self.state();
        state.handler = None;
        state.fail(io::ErrorKind::BrokenPipe);
    }

    /// Call it only while the body has more.
    pub fn poll_chunk(&self, cx: &Context<'_>) -> Poll<io::Result<Bytes>> {
        let mut state = self.state();
        if let Some(chunk) = state.parked.pop_front().or_else(|| state.fresh.pop_front()) {
            return Poll::Ready(Ok(chunk));
        }
        if let Some(failure) = state.failure {
            return Poll::Ready(Err(failure.into()));
        }
        state.handler = Some(cx.waker().clone());
        Poll::Pending
    }
}
