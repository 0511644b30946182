//! A shared connection's socket, and the calls that may write to it. All of them run in the connection's task.
//!
//! Short answers are copied together, and leave at the end of the turn. A long one is written from where it lies, in frames,
//! and only while the socket takes it. So no more than one frame of it is ever ahead of a short one here.

use super::inflow::Account;
use crate::socket::{Link, Socket};
use oncekv_calls::{ANSWER_WINDOW_BYTES, HEADER_BYTES, Kind, MAX_OPEN_CALLS, Malformed};
use rustc_hash::FxHashMap;
use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker, ready},
};
use tokio::{io::AsyncWrite, time::Instant};

/// The longest frame, and so the most that is copied of any answer at once.
const WARM_FRAME_BYTES: usize = 64 << 10;
/// For a connection of a crowd. No budget counts its buffer.
const COLD_FRAME_BYTES: usize = 8 << 10;
const FRAMES_AT_ONCE: usize = 32;
/// So many of the calls that wait are woken whenever the socket has taken everything.
const WOKEN_AT_ONCE: usize = 4;
/// An answer may wait this long for its client, however few seats are free.
const STALL: std::time::Duration = std::time::Duration::from_secs(2);

pub struct Wire<'a, S> {
    pub socket: Socket<'a, S>,
    /// The socket knows only one waker, and that must be the connection's own.
    task: Waker,
    buffer: Vec<u8>,
    frame_bytes: usize,
    /// The socket has refused bytes in this turn.
    is_blocked: bool,
    is_unflushed: bool,
    has_written: bool,
    is_broken: bool,
    /// The calls whose answers have not ended.
    open: FxHashMap<u32, Open>,
    /// Those that wait for the socket.
    writers: VecDeque<u32>,
}

struct Open {
    link: Arc<Link>,
    credit_bytes: usize,
    is_given_up: bool,
    is_in_line: bool,
    writer: Option<Waker>,
    /// Since when none of its answer could be sent.
    stalled_since: Option<Instant>,
}

/// Why a call can't write now.
pub enum Wait {
    ForSocket,
    ForCredit,
}

impl Open {
    fn wake(&mut self) {
        self.writer.take().into_iter().for_each(Waker::wake);
    }

    fn give_up(&mut self) {
        self.is_given_up = true;
        self.link.leave(std::time::Duration::ZERO);
        self.link.inflow.cut_off();
        self.wake();
    }
}

pub fn lock<'a, 'b, S>(wire: &'a Mutex<Wire<'b, S>>) -> MutexGuard<'a, Wire<'b, S>> {
    wire.lock().expect("nothing panics under this lock")
}

impl<'a, S> Wire<'a, S> {
    pub fn new(socket: Socket<'a, S>) -> Self {
        let (buffer, is_blocked, is_unflushed, has_written, is_broken, open, writers) = Default::default();
        let (task, frame_bytes) = (Waker::noop().clone(), COLD_FRAME_BYTES);
        Self { socket, task, buffer, frame_bytes, is_blocked, is_unflushed, has_written, is_broken, open, writers }
    }

    pub fn set_warm(&mut self, is_warm: bool) {
        self.frame_bytes = if is_warm { WARM_FRAME_BYTES } else { COLD_FRAME_BYTES };
    }

    /// Frees its memory.
    pub fn rest(&mut self) {
        assert!(self.open.is_empty() && self.is_flushed(), "a connection rests only without calls");
        (self.buffer, self.open, self.writers) = Default::default();
    }

    pub fn begin_turn(&mut self, cx: &Context<'_>) {
        self.task.clone_from(cx.waker());
        self.is_blocked = false;
    }

    pub fn is_flushed(&self) -> bool {
        self.buffer.is_empty() && !self.is_unflushed
    }

    /// Whether answers wait for the client to read others.
    pub fn is_backed_up(&self) -> bool {
        !self.writers.is_empty()
    }

    pub fn take_has_written(&mut self) -> bool {
        std::mem::take(&mut self.has_written)
    }

    /// Sends a frame that has no data.
    pub fn tell(&mut self, kind: Kind, call: u32, number: u32) {
        self.buffer.extend_from_slice(&kind.header(call, number));
    }

    /// Gives the credit that is due. With none, that is a heartbeat. A client that doesn't read gets neither.
    pub fn grant(&mut self, account: &Account) {
        if self.buffer.len() <= 3 * self.frame_bytes {
            self.tell(Kind::Credit, 0, account.take_due());
        }
    }

    pub fn open(&mut self, id: u32, link: Arc<Link>) -> Result<(), Malformed> {
        if self.open.contains_key(&id) {
            return Err(Malformed("a call has the id of one that is open"));
        }
        if self.open.len() >= MAX_OPEN_CALLS {
            return Err(Malformed("too many calls are open"));
        }
        let credit_bytes = ANSWER_WINDOW_BYTES;
        self.open.insert(
            id,
            Open { link, credit_bytes, is_given_up: false, is_in_line: false, writer: None, stalled_since: None },
        );
        Ok(())
    }

    pub fn link(&self, id: u32) -> Option<&Arc<Link>> {
        Some(&self.open.get(&id)?.link)
    }

    pub fn add_credit(&mut self, id: u32, bytes: u32) {
        if let Some(call) = self.open.get_mut(&id) {
            call.credit_bytes = call.credit_bytes.saturating_add(bytes as usize);
            call.wake();
        }
    }

    pub fn give_up(&mut self, id: u32) {
        self.open.get_mut(&id).into_iter().for_each(Open::give_up);
    }

    /// Breaks off up to `count` answers that have stood still for long, and returns whether there were any.
    pub fn give_up_stalled(&mut self, count: usize) -> bool {
        let now = Instant::now();
        let is_stalled = |call: &&mut Open| !call.is_given_up && call.stalled_since.is_some_and(|at| now - at >= STALL);
        self.open.values_mut().filter(is_stalled).take(count).map(Open::give_up).count() > 0
    }

    /// The connection has ended.
    pub fn break_off(&mut self) {
        self.is_broken = true;
        self.open.values_mut().for_each(Open::give_up);
    }

    /// Ends a call with a frame that has no data. Its id is then the client's to use again.
    pub fn end(&mut self, id: u32, kind: Kind) {
        self.open.remove(&id);
        // Such frames wait for no room, so a client that reads nothing could have them pile up.
        self.is_broken |= self.buffer.len() > 4 * WARM_FRAME_BYTES;
        if !self.is_broken {
            self.tell(kind, id, 0);
        }
    }

    /// Returns whether any waited.
    pub fn wake_writers(&mut self) -> bool {
        let count = WOKEN_AT_ONCE.min(self.writers.len());
        for id in self.writers.drain(..count) {
            if let Some(call) = self.open.get_mut(&id) {
                call.is_in_line = false;
                call.wake();
            }
        }
        count > 0
    }
}

impl<S: AsyncWrite + Unpin> Wire<'_, S> {
    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.is_blocked && !self.buffer.is_empty() {
            self.write_after_buffer(&mut [IoSlice::new(&[])][..], cx);
        }
        if self.is_broken {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if self.is_blocked {
            return Poll::Pending;
        }
        if self.is_unflushed {
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
            self.is_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Writes the buffer in place of the first slice, and then the others. Returns how much of those the socket has taken.
    fn write_after_buffer(&mut self, slices: &mut [IoSlice<'_>], cx: &mut Context<'_>) -> usize {
        let mut all = [IoSlice::new(&[]); 1 + 2 * FRAMES_AT_ONCE];
        let mut all = &mut all[..slices.len()];
        all.copy_from_slice(slices);
        all[0] = IoSlice::new(&self.buffer);
        let mut total_bytes = 0;
        while !all.is_empty() && !self.is_blocked {
            match Pin::new(&mut self.socket).poll_write_vectored(cx, all) {
                Poll::Ready(Ok(written @ 1..)) => {
                    IoSlice::advance_slices(&mut all, written);
                    total_bytes += written;
                    (self.is_unflushed, self.has_written) = (true, true);
                }
                polled => (self.is_blocked, self.is_broken) = (true, self.is_broken || polled.is_ready()),
            }
        }
        total_bytes - self.buffer.drain(..total_bytes.min(self.buffer.len())).len()
    }

    /// Sends the first bytes of `slices`, as a part of an answer that has `left_bytes` to go. With its last byte, the call ends.
    pub fn send(
        &mut self,
        id: u32,
        slices: &[IoSlice<'_>],
        left_bytes: Option<u64>,
        writer: &Waker,
    ) -> io::Result<Result<usize, Wait>> {
        let call = self.open.get(&id).filter(|call| !call.is_given_up && !self.is_broken);
        let credit_bytes = call.ok_or(io::ErrorKind::BrokenPipe)?.credit_bytes;
        let total_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        if left_bytes.is_some_and(|left| total_bytes as u64 > left) {
            return Err(io::Error::other("an answer is longer than its head says"));
        }
        let header = |end: usize, length: usize| {
            if left_bytes == Some(end as u64) { Kind::LastData } else { Kind::Data }.header(id, length as u32)
        };
        let first = slices.iter().find(|slice| !slice.is_empty()).map_or(&[][..], |slice| slice);
        let sent_bytes = match &first[..first.len().min(credit_bytes)] {
            _ if total_bytes <= self.frame_bytes.min(credit_bytes) => {
                self.copy(slices, header(total_bytes, total_bytes))
            }
            [] => 0,
            short if short.len() <= self.frame_bytes => {
                self.copy(&[IoSlice::new(short)], header(short.len(), short.len()))
            }
            long => self.write_frames(long, header),
        };
        if sent_bytes > 0 && left_bytes == Some(sent_bytes as u64) {
            self.open.remove(&id);
            return Ok(Ok(sent_bytes));
        }
        let call = self.open.get_mut(&id).expect("it was just found");
        call.credit_bytes -= sent_bytes;
        if sent_bytes > 0 {
            call.stalled_since = None;
            return Ok(Ok(sent_bytes));
        }
        call.stalled_since.get_or_insert_with(Instant::now);
        call.writer = Some(writer.clone());
        if credit_bytes > 0 && !std::mem::replace(&mut call.is_in_line, true) {
            self.writers.push_back(id);
        }
        Ok(Err(if credit_bytes > 0 { Wait::ForSocket } else { Wait::ForCredit }))
    }

    /// Returns 0 if the buffer is full.
    fn copy(&mut self, slices: &[IoSlice<'_>], header: [u8; HEADER_BYTES]) -> usize {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        let fits = |wire: &Self| wire.buffer.len() + length <= 2 * wire.frame_bytes;
        if !fits(self) {
            let task = self.task.clone();
            let _seen_at_the_end_of_the_turn = self.poll_flush(&mut Context::from_waker(&task));
        }
        if !fits(self) {
            return 0;
        }
        self.buffer.extend_from_slice(&header);
        slices.iter().for_each(|slice| self.buffer.extend_from_slice(slice));
        length
    }

    /// Returns the bytes of the frames that the socket has begun to take. The rest of the last goes into the buffer.
    fn write_frames(&mut self, bytes: &[u8], header: impl Fn(usize, usize) -> [u8; HEADER_BYTES]) -> usize {
        let (frame_bytes, task) = (self.frame_bytes, self.task.clone());
        let frames = || bytes.chunks(frame_bytes).take(FRAMES_AT_ONCE);
        let mut headers = [[0; HEADER_BYTES]; FRAMES_AT_ONCE];
        for (index, frame) in frames().enumerate() {
            headers[index] = header(index * frame_bytes + frame.len(), frame.len());
        }
        let mut slices = [IoSlice::new(&[]); 1 + 2 * FRAMES_AT_ONCE];
        for (index, frame) in frames().enumerate() {
            (slices[1 + 2 * index], slices[2 + 2 * index]) = (IoSlice::new(&headers[index]), IoSlice::new(frame));
        }
        let slices = &mut slices[..1 + 2 * frames().count()];
        let (mut written, mut sent_bytes) = (self.write_after_buffer(slices, &mut Context::from_waker(&task)), 0);
        for (header, frame) in headers.iter().zip(frames()) {
            // With an empty buffer, nothing would show that the socket is still full, and its writers would be woken for ever.
            if written == 0 && (sent_bytes > 0 || !self.buffer.is_empty()) {
                break;
            }
            for part in [&header[..], frame] {
                self.buffer.extend_from_slice(&part[written.min(part.len())..]);
                written = written.saturating_sub(part.len());
            }
            sent_bytes += frame.len();
        }
        sent_bytes
    }
}
