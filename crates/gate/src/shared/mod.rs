//! Serves a shared connection: many calls at once, each through the same handler as a request of its own would be.
//!
//! One task reads, runs all the calls, and writes. So many calls come in one read, and many answers leave in one write.
//!
//! Invariant: it never stops reading. So no call lies in the socket behind another, and ages there unseen.
//! A body that its handler doesn't take at once is *parked*, and the client's credit bounds those: see `inflow.rs`.

mod inflow;
mod reply;
mod upgrade;
mod wire;

pub(crate) use inflow::{Inflow, PARKED_BYTES};
pub use upgrade::{offer_sharing, switch_to_sharing};

use crate::{
    Gate, Upload, alarm::Alarm, connection::WARM_FOR, echo::Echoes, listen::last_call, rare::rare, socket::Link,
    socket::Socket, upload::Source,
};
use bytes::BytesMut;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use http::{Request, Response};
use hyper::body::Body;
use inflow::Account;
use oncekv_calls::{Frame, HEADER_BYTES, HEARTBEAT, Kind, MAX_HEAD_BYTES, Malformed, Parser, RequestHead};
use std::{
    error::Error,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::SemaphorePermit,
    task::unconstrained,
    time::Instant,
};
use wire::{Wire, lock};

/// For one of the few hundred connections that may have large buffers.
const WARM_READ_BYTES: usize = 128 << 10;
/// After this many reads in a row, other tasks get a turn.
const READS_IN_A_TURN: usize = 8;

/// A call that has been read, for its handler.
struct Taken<'a> {
    id: u32,
    head: RequestHead,
    link: Arc<Link>,
    /// Without one it is refused.
    seat: Option<SemaphorePermit<'a>>,
}

/// What outlasts a connection's rests.
struct Session<'a> {
    gate: &'a Gate,
    link: &'a Link,
    parser: Parser,
    account: Arc<Account>,
    has_said_hello: bool,
    taken_total: u64,
    /// The client has been told that no more requests are taken.
    is_closing: bool,
}

/// What a connection has only while it is in use.
struct Spell<C> {
    input: BytesMut,
    read_bytes: usize,
    calls: FuturesUnordered<C>,
    /// The calls that have been given bytes of `input`.
    fed: Vec<Arc<Link>>,
    /// Each has timers that are costly to set afresh.
    spare_links: Vec<Arc<Link>>,
    /// How long the first calls have waited for the connection's seat.
    waited: Duration,
    /// Since when the client has been sending, or waiting, and has been sent nothing.
    mute_since: Option<Instant>,
    /// When it last looked for answers to break off.
    shed_at: Option<Instant>,
    /// When it last had a call, or bytes.
    busy_at: Instant,
    alarm: Alarm,
}

enum Pause {
    Resting,
    Yielding,
    Closed,
}

impl Gate {
    pub(crate) async fn share<S, H, F, B>(&self, socket: Socket<'_, S>, link: &Link, handler: &H)
    where
        S: AsyncRead + AsyncWrite + Unpin,
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let (wire, draining) = (Mutex::new(Wire::new(socket)), self.draining.child_token());
        let (parser, account) = (Parser::default(), Account::new(self.parked.clone()));
        let mut session =
            Session { gate: self, link, parser, account, has_said_hello: false, taken_total: 0, is_closing: false };
        let (mut last_call, drained) = (pin!(last_call(&draining)), pin!(draining.cancelled()));
        let (mut drained, echoes) = (pin!(rare(drained)), Echoes::new());
        let run = |call| self.run_call(&wire, handler, call);
        loop {
            let has_more = poll_fn(|cx| lock(&wire).socket.poll_has_more(cx, !self.seats.has_busy_seat()));
            tokio::select! {
                biased;
                has_more = has_more => if !has_more { return },
                () = tokio::time::sleep_until(link.begin_idle() + self.limits.idle) => break,
                () = &mut last_call => break,
            }
            link.end_idle();
            let Some(_seat) = self.seats.busy(link).await else { break };
            let warm_place = self.warm.try_acquire().ok();
            link.set_has_buffers(true);
            lock(&wire).set_warm(warm_place.is_some());
            let mut spell = Spell::new(warm_place.is_some(), link.take_wait());
            let pause = loop {
                let turn = poll_fn(|cx| {
                    if !session.is_closing && drained.as_mut().poll(cx).is_ready() {
                        session.close(&mut lock(&wire));
                    }
                    echoes.absorb(cx, |cx| session.poll_turn(cx, &wire, &mut spell, &run))
                });
                match unconstrained(turn).await {
                    Ok(Pause::Yielding) => tokio::task::yield_now().await,
                    Ok(pause) => break pause,
                    Err(error) => {
                        tracing::debug!(%error, "a shared connection ended badly");
                        break Pause::Closed;
                    }
                }
            };
            if let Pause::Closed = pause {
                // A call whose client has left still runs to its end, so that its bytes stay counted.
                lock(&wire).break_off();
                return spell.calls.count().map(drop).await;
            }
            lock(&wire).rest();
            link.set_has_buffers(false);
        }
        // So the client knows that a request which is on its way has had no effect.
        session.close(&mut lock(&wire));
        let _or_it_is_not_reading = poll_fn(|cx| Poll::Ready(lock(&wire).poll_flush(cx))).await;
    }
}

impl<C> Spell<C> {
    fn new(is_warm: bool, waited: Duration) -> Self {
        let read_bytes = if is_warm { WARM_READ_BYTES } else { HEADER_BYTES + MAX_HEAD_BYTES };
        let (input, calls, fed, spare_links, mute_since, shed_at, alarm) = Default::default();
        Self { input, read_bytes, calls, fed, spare_links, waited, mute_since, shed_at, busy_at: Instant::now(), alarm }
    }

    fn is_warm(&self) -> bool {
        self.read_bytes == WARM_READ_BYTES
    }
}

impl<'a> Session<'a> {
    fn close<S>(&mut self, wire: &mut Wire<'_, S>) {
        if !std::mem::replace(&mut self.is_closing, true) {
            wire.tell(Kind::Closing, (self.taken_total >> 32) as u32, self.taken_total as u32);
        }
    }

    fn poll_turn<S: AsyncRead + AsyncWrite + Unpin, C: Future<Output = Arc<Link>>>(
        &mut self,
        cx: &mut Context<'_>,
        wire: &Mutex<Wire<'_, S>>,
        spell: &mut Spell<C>,
        run: &impl Fn(Taken<'a>) -> C,
    ) -> Poll<io::Result<Pause>> {
        lock(wire).begin_turn(cx);
        self.account.wake_for_credit(cx);
        let (mut reads, was_busy) = (0, !spell.calls.is_empty());
        loop {
            let has_read = match reads < READS_IN_A_TURN {
                true => self.read(cx, &mut lock(wire), spell, run)?,
                false => false,
            };
            reads += usize::from(has_read);
            while let Poll::Ready(Some(mut link)) = spell.calls.poll_next_unpin(cx) {
                spell.fed.retain(|fed| !Arc::ptr_eq(fed, &link));
                if Link::renew(&mut link) {
                    spell.spare_links.push(link);
                }
            }
            for link in spell.fed.drain(..) {
                link.inflow.park(&self.account).map_err(io::Error::other)?;
            }
            if !has_read && !self.write(cx, &mut lock(wire), spell, reads > 0)? {
                break;
            }
        }
        if reads == READS_IN_A_TURN {
            return Poll::Ready(Ok(Pause::Yielding));
        }
        if was_busy || reads > 0 {
            spell.busy_at = Instant::now();
        }
        self.poll_pause(cx, &mut lock(wire), spell)
    }

    /// Returns whether anything has come.
    fn read<S: AsyncRead + Unpin, C>(
        &mut self,
        cx: &mut Context<'_>,
        wire: &mut Wire<'_, S>,
        spell: &mut Spell<C>,
        run: &impl Fn(Taken<'a>) -> C,
    ) -> io::Result<bool> {
        // No call has a share in the buffer any more, so this only moves what is left of a head to its start.
        spell.input.reserve(spell.read_bytes - spell.input.len());
        match tokio_util::io::poll_read_buf(Pin::new(&mut wire.socket), cx, &mut spell.input)? {
            Poll::Pending => return Ok(false),
            Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Poll::Ready(_) => {}
        }
        // Changes would be refused, and a new connection is not from before the absence.
        if self.gate.is_outdated() {
            self.close(wire);
        }
        while let Some(frame) = self.parser.next(&mut spell.input).map_err(io::Error::other)? {
            self.take(frame, wire, spell, run).map_err(io::Error::other)?;
        }
        Ok(true)
    }

    fn take<S, C>(
        &mut self,
        frame: Frame,
        wire: &mut Wire<'_, S>,
        spell: &mut Spell<C>,
        run: &impl Fn(Taken<'a>) -> C,
    ) -> Result<(), Malformed> {
        match (frame, std::mem::replace(&mut self.has_said_hello, true)) {
            (Frame::Hello, false) => wire.tell(Kind::Credit, 0, inflow::WINDOW_BYTES as u32),
            (_, false) => return Err(Malformed("the first frame is no hello")),
            (Frame::Request { .. }, _) if self.is_closing => {}
            (Frame::Request { call: id, head }, _) => {
                let (head, link) = (RequestHead::decode(head)?, spell.spare_links.pop().unwrap_or_default());
                link.note().address = self.link.note().address;
                link.set_shared();
                link.add_wait(spell.waited);
                link.inflow.expect(head.body_bytes);
                wire.open(id, link.clone())?;
                self.taken_total += 1;
                let seat = self.gate.seats.try_busy(spell.calls.len() + 1);
                // Refusals take memory too, until the client has read them.
                if seat.is_none() && wire.is_backed_up() {
                    self.close(wire);
                }
                spell.calls.push(run(Taken { id, head, link, seat }));
            }
            (Frame::Data { call, bytes, is_last: false }, _) => {
                self.account.owe(bytes.len());
                // Its answer may have ended before its body.
                if let Some(link) = wire.link(call) {
                    link.count(bytes.len());
                    if link.inflow.feed(bytes)? {
                        spell.fed.push(link.clone());
                    }
                }
            }
            (Frame::Reset { call }, _) => wire.give_up(call),
            (Frame::Credit { call, bytes }, _) => wire.add_credit(call, bytes),
            (Frame::Hello | Frame::Data { .. } | Frame::Closing { .. }, _) => {
                return Err(Malformed("the client sent a frame that it may not"));
            }
        }
        Ok(())
    }

    /// Returns whether calls that waited to write have been woken.
    fn write<S: AsyncWrite + Unpin, C>(
        &mut self,
        cx: &mut Context<'_>,
        wire: &mut Wire<'_, S>,
        spell: &mut Spell<C>,
        has_read: bool,
    ) -> io::Result<bool> {
        spell.waited = Duration::ZERO;
        if has_read || !spell.calls.is_empty() {
            spell.mute_since.get_or_insert_with(Instant::now);
        }
        let is_due = spell.mute_since.is_some_and(|since| since.elapsed() >= HEARTBEAT);
        if is_due || self.account.owes_much() {
            wire.grant(&self.account);
        }
        let excess = self.gate.seats.excess(spell.calls.len());
        if excess > 0 && spell.shed_at.is_none_or(|at| at.elapsed() >= HEARTBEAT / 2) {
            spell.shed_at = Some(Instant::now());
            if wire.give_up_stalled(excess) {
                return Ok(true);
            }
        }
        if wire.poll_flush(cx)?.is_ready() && wire.wake_writers() {
            return Ok(true);
        }
        if wire.take_has_written() || is_due {
            spell.mute_since = (!spell.calls.is_empty()).then(Instant::now);
        }
        Ok(false)
    }

    fn poll_pause<S, C>(
        &self,
        cx: &mut Context<'_>,
        wire: &mut Wire<'_, S>,
        spell: &Spell<C>,
    ) -> Poll<io::Result<Pause>> {
        let is_quiet = spell.calls.is_empty() && wire.is_flushed();
        let (end, pause) = match spell.mute_since {
            _ if is_quiet && self.is_closing => return Poll::Ready(Ok(Pause::Closed)),
            _ if is_quiet && spell.input.is_empty() && !spell.is_warm() => return Poll::Ready(Ok(Pause::Resting)),
            Some(since) => (since + HEARTBEAT, Pause::Yielding),
            None if !is_quiet => return Poll::Pending,
            None if spell.input.is_empty() => (spell.busy_at + WARM_FOR, Pause::Resting),
            None => (spell.busy_at + self.gate.limits.idle, Pause::Closed),
        };
        // As over HTTP, one that has only a part of a head is idle.
        match spell.calls.is_empty() {
            true => _ = self.link.begin_idle(),
            false => self.link.end_idle(),
        }
        spell.alarm.poll_until(cx, end).map(|()| Ok(pause))
    }
}

impl Gate {
    /// Gives the link back, for another call.
    async fn run_call<S, H, F, B>(&self, wire: &Mutex<Wire<'_, S>>, handler: &H, call: Taken<'_>) -> Arc<Link>
    where
        S: AsyncWrite + Unpin,
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let Taken { id, head: RequestHead { parts, body_bytes }, link, mut seat } = call;
        let is_head = parts.method == http::Method::HEAD;
        if seat.is_some() {
            let response = self.handle(parts, Source::Shared { left_bytes: body_bytes }, &link, handler).await;
            link.inflow.discard();
            let mut reply = pin!(self.reply(wire, id, &link, response, is_head));
            let reply = poll_fn(|cx| {
                let polled = reply.as_mut().poll(cx);
                seat.take_if(|_| link.has_given_up_seat());
                polled
            });
            reply.await;
        } else {
            link.inflow.discard();
            Box::pin(self.reply(wire, id, &link, self.turn_away(), is_head)).await;
        }
        link
    }
}
