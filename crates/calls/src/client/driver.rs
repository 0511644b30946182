//! The task that moves a connection's bytes. It always reads, so no caller's pace holds up another's answer.

use super::{Shared, output::Output};
use crate::{HEARTBEAT, Parser};
use bytes::{Bytes, BytesMut};
use hyper::body::Body;
use std::{
    error::Error,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task::yield_now,
    time::{Instant, Sleep, sleep},
};

/// The buffer doubles whenever a read fills it.
const FIRST_READ_BYTES: usize = 8 << 10;
const MOST_READ_BYTES: usize = 256 << 10;
/// After so many heartbeats that did not come, new calls go elsewhere. The connection may have died unseen.
pub const SILENT_BEATS: usize = 3;
/// After so many, its calls fail. That is longer than any answer takes to begin.
pub const DEAD_BEATS: usize = 24;
/// What has been sent may still wait in buffers and tunnels. It is given time to pass a link of 25 KB a second.
const MOST_BUFFERED_BYTES: usize = 8 << 20;
const SLOWEST_BYTES_A_BEAT: usize = 12_500;

pub struct Driver<B, S> {
    shared: Arc<Shared<B>>,
    stream: S,
    parser: Parser,
    input: BytesMut,
    read_bytes: usize,
    output: Output,
    silent_beats: usize,
    to_wake: Vec<Waker>,
    why_closed: Arc<str>,
}

enum Turn {
    /// Other callers are likely to add calls at once, which can then leave in the same write.
    Gather,
    Done,
}

impl<B, S> Driver<B, S> {
    pub fn new(shared: Arc<Shared<B>>, stream: S) -> Self {
        let (parser, input, output, silent_beats, to_wake) = Default::default();
        let why_closed = "the connection's task has ended".into();
        Self { shared, stream, parser, input, read_bytes: FIRST_READ_BYTES, output, silent_beats, to_wake, why_closed }
    }

    fn wake_callers(&mut self) {
        self.to_wake.drain(..).for_each(Waker::wake);
    }
}

impl<B, S> Driver<B, S>
where
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin,
    S: AsyncRead + AsyncWrite + Unpin,
{
    pub async fn run(mut self) {
        let (mut beat, mut has_gathered) = (pin!(sleep(HEARTBEAT)), false);
        loop {
            match poll_fn(|cx| self.poll_turn(cx, beat.as_mut(), std::mem::take(&mut has_gathered))).await {
                Ok(Turn::Gather) => yield_now().await,
                Ok(Turn::Done) => return,
                Err(error) => return self.why_closed = error.to_string().into(),
            }
            has_gathered = true;
        }
    }

    fn poll_turn(&mut self, cx: &mut Context<'_>, beat: Pin<&mut Sleep>, has_gathered: bool) -> Poll<io::Result<Turn>> {
        // First, so that no call is sent on a connection that is known to have closed.
        self.read(cx)?;
        self.count_beats(cx, beat)?;
        let mut may_gather = !has_gathered;
        loop {
            let (is_done, is_crowded) = self.shared.change(|table| {
                table.fill(&mut self.output, cx);
                table.driver = (!table.is_done()).then(|| cx.waker().clone());
                (table.is_done(), table.wanted_calls() > 1)
            });
            let was_empty = self.output.is_empty();
            if std::mem::take(&mut may_gather) && is_crowded && !was_empty && self.output.has_room() {
                return Poll::Ready(Ok(Turn::Gather));
            }
            let was_full = !self.output.has_room();
            let written = self.output.poll_write(Pin::new(&mut self.stream), cx)?;
            self.shared.is_backed_up.store(written.is_pending(), Relaxed);
            if is_done {
                return Poll::Ready(Ok(Turn::Done));
            }
            if written.is_pending() || !was_full {
                return Poll::Pending;
            }
        }
    }

    fn read(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        loop {
            if self.input.capacity() - self.input.len() < self.read_bytes / 4 {
                self.input.reserve(self.read_bytes);
            }
            let room_bytes = self.input.capacity() - self.input.len();
            let Poll::Ready(read) = tokio_util::io::poll_read_buf(Pin::new(&mut self.stream), cx, &mut self.input)?
            else {
                return Ok(());
            };
            if read == 0 {
                return Err(io::Error::other("the node closed the connection"));
            }
            if read == room_bytes && read >= self.read_bytes / 2 {
                self.read_bytes = MOST_READ_BYTES.min(2 * self.read_bytes);
            }
            self.silent_beats = 0;
            let received = self.shared.change(|table| {
                while let Some(frame) = self.parser.next(&mut self.input)? {
                    table.receive(frame)?;
                }
                std::mem::swap(&mut table.to_wake, &mut self.to_wake);
                Ok::<_, crate::Malformed>(())
            });
            self.wake_callers();
            received.map_err(io::Error::other)?;
        }
    }

    /// It counts turns and not time, so a pause of the client's own is not taken for the node's silence.
    fn count_beats(&mut self, cx: &mut Context<'_>, mut beat: Pin<&mut Sleep>) -> io::Result<()> {
        while beat.as_mut().poll(cx).is_ready() {
            beat.as_mut().reset(Instant::now() + HEARTBEAT);
            self.shared.beats.fetch_add(1, Relaxed);
            let buffered_bytes = self.shared.change(|table| {
                self.silent_beats = if table.load_bytes > 0 { self.silent_beats + 1 } else { 0 };
                table.is_retired |= self.silent_beats > SILENT_BEATS;
                table.retire_if_idle();
                table.unconfirmed_bytes().min(MOST_BUFFERED_BYTES)
            });
            if self.silent_beats > DEAD_BEATS + buffered_bytes / SLOWEST_BYTES_A_BEAT {
                return Err(io::Error::other("the connection fell silent"));
            }
        }
        Ok(())
    }
}

/// So its callers also hear if its runtime has ended.
impl<B, S> Drop for Driver<B, S> {
    fn drop(&mut self) {
        self.shared.change(|table| {
            table.close(&self.why_closed, None);
            self.to_wake.append(&mut table.to_wake);
        });
        self.wake_callers();
    }
}
