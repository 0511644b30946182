//! Bounds the connections that are open, and those among them that are busy with a request and so have buffers.
//!
//! One that finds no seat waits for it, and meanwhile the connections that have been idle for longest are closed.
//! A connection is idle until the whole head of a request has come.

use crate::socket::Link;
use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

/// A connection that has been idle for less is likely to have a request on its way.
const GRACE: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// The wait counts towards the ten seconds in which an answer begins.
const PATIENCE: Duration = Duration::from_secs(3);
/// A quarter of the connections may be busy, or this many.
const LEAST_BUSY: usize = 4096;
/// A shared connection keeps so many, however slowly its client reads.
const FEW_CALLS: usize = 16;
/// So many busy ones may have a long head, beside the connections that keep their buffers.
const LONG_HEADS: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Open,
    Busy,
}

pub(crate) struct Seats {
    open_limit: usize,
    open: Semaphore,
    busy: Semaphore,
    long_heads: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    links: HashMap<u64, Arc<Link>>,
    last_number: u64,
    /// When a connection last waited in vain to be open.
    ran_out_at: Option<Instant>,
    /// These are by `Kind`.
    waiting: [usize; 2],
    last_look: [Option<Instant>; 2],
}

/// An open connection's.
pub(crate) struct Seat<'a> {
    seats: &'a Seats,
    number: u64,
    _permit: SemaphorePermit<'a>,
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.seats.state().links.remove(&self.number);
    }
}

/// Counts one who waits.
struct Waiting<'a>(&'a Seats, Kind);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state().waiting[self.1 as usize] -= 1;
    }
}

impl Seats {
    pub fn new(open_limit: usize) -> Self {
        let busy = Semaphore::new(LEAST_BUSY.max(open_limit / 4));
        Self {
            open_limit,
            open: Semaphore::new(open_limit),
            busy,
            long_heads: Semaphore::new(LONG_HEADS),
            state: Mutex::default(),
        }
    }

    pub fn open_count(&self) -> usize {
        self.open_limit - self.open.available_permits()
    }

    pub fn has_busy_seat(&self) -> bool {
        self.busy.available_permits() > 0
    }

    pub fn has_just_run_out(&self) -> bool {
        self.open.available_permits() == 0 && self.state().ran_out_at.is_some_and(|at| at.elapsed() < PATIENCE)
    }

    /// `None` if all stay taken by connections that are in use.
    pub async fn open(&self, link: &Arc<Link>) -> Option<Seat<'_>> {
        let Some(_permit) = self.take(&self.open, Kind::Open, link).await else {
            self.state().ran_out_at = Some(Instant::now());
            return None;
        };
        link.begin_idle();
        let mut state = self.state();
        state.last_number += 1;
        let number = state.last_number;
        state.links.insert(number, link.clone());
        Some(Seat { seats: self, number, _permit })
    }

    pub async fn busy(&self, link: &Link) -> Option<SemaphorePermit<'_>> {
        self.take(&self.busy, Kind::Busy, link).await
    }

    /// For a call on a shared connection, which can't be left unread while it waits. A connection that has `held` calls
    /// gets no seat unless more are free.
    pub fn try_busy(&self, held: usize) -> Option<SemaphorePermit<'_>> {
        (self.busy.available_permits() > held).then(|| self.busy.try_acquire().ok()).flatten()
    }

    /// How many of its `held` seats a connection must give up, to have no more than are free. It does so only with answers
    /// that its client doesn't read. So it takes hundreds of such connections to use them all up.
    pub fn excess(&self, held: usize) -> usize {
        held.saturating_sub(self.busy.available_permits().max(FEW_CALLS)).div_ceil(2)
    }

    /// The wait is ours, so the connection does not count as idle meanwhile.
    pub async fn long_head(&self, link: &Link) -> Option<SemaphorePermit<'_>> {
        let began = Instant::now();
        link.end_idle();
        let seat = timeout(PATIENCE, self.long_heads.acquire()).await.ok()?.ok();
        link.add_wait(began.elapsed());
        link.begin_idle();
        seat
    }

    async fn take<'a>(&self, seats: &'a Semaphore, kind: Kind, link: &Link) -> Option<SemaphorePermit<'a>> {
        match seats.try_acquire() {
            Ok(seat) => Some(seat),
            Err(_) => Box::pin(self.wait(seats, kind, link)).await,
        }
    }

    async fn wait<'a>(&self, seats: &'a Semaphore, kind: Kind, link: &Link) -> Option<SemaphorePermit<'a>> {
        self.state().waiting[kind as usize] += 1;
        let _waiting = Waiting(self, kind);
        let (mut seat, began) = (pin!(seats.acquire()), Instant::now());
        while began.elapsed() < PATIENCE {
            self.close_idle(kind);
            if let Ok(seat) = timeout(LOOK_AGAIN, &mut seat).await {
                link.add_wait(began.elapsed());
                return seat.ok();
            }
        }
        None
    }

    /// Looking through all connections takes a while, so it is done seldom, and frees a few more than are wanted.
    fn close_idle(&self, kind: Kind) {
        let (mut state, now) = (self.state(), Instant::now());
        if state.last_look[kind as usize].is_some_and(|last| now - last < LOOK_AGAIN / 2) {
            return;
        }
        state.last_look[kind as usize] = Some(now);
        let seated = state.links.values().filter(|link| kind == Kind::Open || link.has_buffers());
        let mut idle: Vec<_> = seated.filter_map(|link| Some((link.idle_since()?, link))).collect();
        idle.retain(|&(since, _)| now - since >= GRACE);
        idle.sort_unstable_by_key(|&(since, _)| since);
        for (_, link) in idle.into_iter().take(state.waiting[kind as usize] + self.open_limit / 128) {
            link.hang_up.cancel();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

#[test]
fn a_connection_with_a_few_calls_loses_none_to_a_crowd() {
    let seats = Seats::new(100);
    let _crowd = seats.busy.try_acquire_many(LEAST_BUSY as u32).unwrap();
    assert_eq!([1, FEW_CALLS, FEW_CALLS + 10].map(|held| seats.excess(held)), [0, 0, 5]);
}
