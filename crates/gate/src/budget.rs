//! Bounds the memory that bodies take. A request that doesn't fit waits its turn, before any of its body is read.
//!
//! While someone waits, slow clients may hold half of the budget. A wait ends if it grows too long, or if the line
//! stands still.

use crate::{
    Caller, Urgency,
    ledger::{Ledger, Line, Ticket},
    transfers::{LOOK_AGAIN, Transfers},
};
use oncekv_types::{Error, Limit, MAX_VALUE_BYTES, PageSize};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// The wait counts towards the ten seconds in which an answer begins: a body that we have not read may have been sent.
const MOST_PATIENCE: Duration = Duration::from_secs(5);
/// A larger body costs more to send again, and its client expects it to take longer.
const PATIENCE_PER_MB: Duration = Duration::from_secs(10);
/// Longer than a transfer can hold its memory without counting as slow.
const STANDSTILL: Duration = Duration::from_secs(3);
/// An upload goes to the store only with twice the time left that the slowest has lately taken there, within these.
pub(crate) const LEAST_TIME_TO_STORE: Duration = Duration::from_secs(2);
const MOST_TIME_TO_STORE: Duration = Duration::from_secs(7);
const LATELY: Duration = Duration::from_secs(5);
/// Twice the largest page of a scan, with room for its keys and attributes.
const LEAST_BYTES: usize = 2 * (MAX_VALUE_BYTES + PageSize::VALUE_BYTES as usize + (10 << 20));

/// How a wait for memory ended.
#[derive(Debug, PartialEq)]
pub(crate) enum Wait {
    Granted,
    TooLong,
    /// The disks could take more, but slow clients hold the memory.
    BehindSlowClients,
}

pub(crate) fn patience(bytes: usize) -> Duration {
    MOST_PATIENCE.min(LEAST_PATIENCE + PATIENCE_PER_MB.mul_f64(bytes as f64 / 1e6))
}

pub(crate) struct Budget {
    state: Mutex<State>,
    /// Sends those who wait elsewhere.
    draining: CancellationToken,
}

struct State {
    ledger: Ledger,
    transfers: Transfers,
    waited: Duration,
    /// The longest that the store has lately kept an upload, and when that ended.
    slowest: (Duration, Instant),
}

impl State {
    fn slowest_lately(&self, now: Instant) -> Duration {
        if now - self.slowest.1 < LATELY { self.slowest.0 } else { Duration::ZERO }
    }
}

/// A share of the memory budget, given back when dropped.
pub struct Reservation {
    budget: Arc<Budget>,
    line: Line,
    ticket: Ticket,
    /// When an upload went to the store.
    arrived_at: Option<Instant>,
}

impl Budget {
    pub fn new(total_bytes: usize, draining: CancellationToken) -> Arc<Self> {
        let total_bytes = total_bytes.max(LEAST_BYTES);
        let state = Mutex::new(State {
            ledger: Ledger::new(total_bytes),
            transfers: Transfers::default(),
            waited: Duration::ZERO,
            slowest: (Duration::ZERO, Instant::now()),
        });
        Arc::new(Self { state, draining })
    }

    /// Those who hold more keep it, and others wait until enough of that is given back.
    pub fn resize(&self, total_bytes: usize) {
        self.state().ledger.resize(total_bytes.max(LEAST_BYTES));
    }

    /// Says whether the spool may lack the room for all that reads could hold.
    pub fn set_spool_short(&self, is_short: bool) {
        self.state().ledger.set_spool_short(is_short);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    pub fn used_bytes(&self) -> usize {
        self.state().ledger.used_bytes()
    }

    pub fn waited(&self) -> Duration {
        self.state().waited
    }

    /// What is free beyond half of the budget. Guesses are taken from this, so that they never cause a wait.
    pub fn spare_bytes(&self) -> usize {
        let ledger = &self.state().ledger;
        (ledger.total_bytes() / 2).saturating_sub(ledger.used_bytes())
    }

    /// An empty reservation. Its place in line is that of this moment, whenever it grows.
    pub fn reservation(self: &Arc<Self>, line: Line) -> Reservation {
        let ticket = self.state().ledger.draw();
        Reservation { budget: self.clone(), line, ticket, arrived_at: None }
    }

    pub async fn reserve(self: &Arc<Self>, line: Line, bytes: usize) -> Result<Reservation, Error> {
        self.reservation(line).filled(bytes, patience(bytes)).await
    }
}

impl Reservation {
    pub(crate) fn try_resize(&mut self, bytes: usize) -> bool {
        self.budget.state().ledger.try_resize(self.line, self.ticket, bytes)
    }

    pub(crate) async fn filled(mut self, bytes: usize, patience: Duration) -> Result<Self, Error> {
        if self.wait_for(bytes, patience, false).await == Wait::Granted {
            Ok(self)
        } else {
            Err(Error::Overloaded(Limit::Memory))
        }
    }

    /// Unless the memory is granted, the reservation stays in line until it is dropped.
    pub(crate) async fn wait_for(&mut self, bytes: usize, patience: Duration, can_spool: bool) -> Wait {
        let granted = {
            let state = &mut *self.budget.state();
            let ledger = &mut state.ledger;
            if bytes > ledger.in_turn_limit_bytes() {
                return Wait::TooLong;
            }
            if ledger.try_resize(self.line, self.ticket, bytes) {
                return Wait::Granted;
            }
            let slowest = state.slowest_lately(Instant::now());
            // One that can't go to the spool has come from there, and took long to send.
            if can_spool && state.ledger.refuses(self.line, self.ticket, bytes, slowest) {
                return Wait::TooLong;
            }
            state.ledger.join(self.line, self.ticket, bytes)
        };
        let began = Instant::now();
        let outcome = self.stand_in_line(granted, began, patience, can_spool).await;
        self.budget.state().waited += began.elapsed();
        Urgency::note_current_wait(began.elapsed());
        outcome
    }

    async fn stand_in_line(
        &self,
        mut granted: oneshot::Receiver<()>,
        began: Instant,
        patience: Duration,
        can_spool: bool,
    ) -> Wait {
        let budget = &self.budget;
        while timeout(LOOK_AGAIN, &mut granted).await.is_err() {
            let State { ledger, transfers, .. } = &mut *budget.state();
            let allowed_bytes = ledger.bytes_beside_next().min(ledger.total_bytes() / 2);
            transfers.review(ledger, allowed_bytes);
            let stands_still = began.max(ledger.moved).elapsed() >= STANDSTILL;
            if stands_still || began.elapsed() >= patience || budget.draining.is_cancelled() {
                return Wait::TooLong;
            }
            if can_spool && transfers.were_slow_lately() && ledger.is_open(self.line) && granted.is_empty() {
                return Wait::BehindSlowClients;
            }
        }
        Wait::Granted
    }

    /// From now on it is up to `caller` how long the reservation is held. An upload must let go at `cut_off`.
    pub(crate) fn begin_transfer(&mut self, caller: &Caller, cut_off: Option<CancellationToken>) {
        self.budget.state().transfers.begin(self.ticket, caller, cut_off);
    }

    /// It is up to `caller` too.
    pub(crate) fn share_transfer(&self, caller: &Caller) {
        self.budget.state().transfers.share(self.ticket, caller);
    }

    /// An upload has arrived whole, with this size. Returns whether it has the time to go to the store.
    pub(crate) fn arrived(&mut self, bytes: usize, time_left: Duration) -> bool {
        let (mut state, now) = (self.budget.state(), Instant::now());
        if time_left < (2 * state.slowest_lately(now)).clamp(LEAST_TIME_TO_STORE, MOST_TIME_TO_STORE) {
            return false;
        }
        self.arrived_at = Some(now);
        state.transfers.end(self.ticket);
        state.ledger.try_resize(self.line, self.ticket, bytes);
        state.ledger.set_queued(self.ticket, true);
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.budget.state();
        state.transfers.end(self.ticket);
        state.ledger.leave(self.line, self.ticket);
        if let Some(arrived_at) = self.arrived_at {
            let now = Instant::now();
            if now - arrived_at >= state.slowest_lately(now) {
                state.slowest = (now - arrived_at, now);
            }
        }
    }
}

#[cfg(test)]
mod tests;
