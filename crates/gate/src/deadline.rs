//! Every answer begins in time, however many calls to the store it takes.
//!
//! The clock stands still only while we wait for a client to send more of its body.

use crate::{Caller, Upload, alarm::Alarm};
use http::Request;
use oncekv_types::{Error, Limit, timeouts::FRONT_END_ANSWERS_WITHIN};
use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::Instant;

/// A request that has stood in line for longer than this no longer leaves the store all the time that it may take.
const SPARE: Duration = Duration::from_secs(1);

/// How often a paused clock with almost no time left is looked at.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// When a request's time is up.
#[derive(Clone, Copy)]
enum Due {
    At(Instant),
    /// With this much left.
    Paused(Duration),
}

/// One request's time. It runs from when it is made.
#[derive(Clone)]
pub(crate) struct Clock(Arc<Mutex<State>>);

struct State {
    due: Due,
    /// How long it has stood in line, for a seat or for memory to read into.
    queued: Duration,
}

impl Default for Clock {
    fn default() -> Self {
        Self::after(Duration::ZERO)
    }
}

impl Clock {
    /// For a request that has already waited.
    pub fn after(wait: Duration) -> Self {
        let due = Due::At(Instant::now() + FRONT_END_ANSWERS_WITHIN.saturating_sub(wait));
        Self(Arc::new(Mutex::new(State { due, queued: wait })))
    }

    /// Counts the time that `wait` takes as time in line, even if the request runs out of time meanwhile.
    pub async fn in_line<T>(&self, wait: impl Future<Output = T>) -> T {
        let (mut wait, mut since) = (pin!(wait), None::<Instant>);
        poll_fn(|cx| {
            let polled = wait.as_mut().poll(cx);
            if let Some(since) = since.take() {
                self.state().queued += since.elapsed();
            }
            since = polled.is_pending().then(Instant::now);
            polled
        })
        .await
    }

    pub fn left(&self) -> Duration {
        match self.state().due {
            Due::At(at) => at.saturating_duration_since(Instant::now()),
            Due::Paused(left) => left,
        }
    }

    pub fn spent(&self) -> Duration {
        FRONT_END_ANSWERS_WITHIN.saturating_sub(self.left())
    }

    pub fn set_paused(&self, paused: bool) {
        let due = &mut self.state().due;
        *due = match (*due, paused) {
            (Due::At(at), true) => Due::Paused(at.saturating_duration_since(Instant::now())),
            (Due::Paused(left), false) => Due::At(Instant::now() + left),
            (same, _) => same,
        };
    }

    /// Returns once it runs with no more than `rest` left. A pause only puts that off, so nothing needs to wake this sooner.
    pub async fn run_down_to(&self, rest: Duration, alarm: &Alarm) {
        while !matches!(self.state().due, Due::At(at) if at <= Instant::now() + rest) {
            alarm.until(Instant::now() + self.left().saturating_sub(rest).max(LOOK_AGAIN)).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Caller {
    /// Starts the request's time afresh, for a body that is stored bit by bit and has just made progress.
    pub fn renew_time(&self) {
        self.clock.state().due = Due::At(Instant::now() + FRONT_END_ANSWERS_WITHIN);
    }

    /// A sleep that costs next to nothing if it is cut short. A connection may have only one at a time.
    pub async fn doze(&self, time: Duration) {
        self.link.chores.until(Instant::now() + time).await;
    }

    /// As [`in_time`].
    pub async fn in_time<F: Future>(&self, is_read: bool, answer: impl FnOnce() -> F) -> Result<F::Output, Error> {
        tokio::select! {
            biased;
            answer = answer() => Ok(answer),
            () = self.clock.run_down_to(Duration::ZERO, &self.link.lateness) => Err(match is_read {
                true if self.clock.state().queued > SPARE => Error::Overloaded(Limit::Memory),
                true => Error::Unavailable,
                false => Error::OutcomeUnknown,
            }),
        }
    }
}

/// Gives up on an answer that would be late. A request that changes things may then have been applied. A read that has
/// spent the store's time in line is late because of overload, and says nothing about whether a majority can be reached.
pub async fn in_time<F: Future>(
    request: Request<Upload>,
    answer: impl FnOnce(Request<Upload>) -> F,
) -> Result<F::Output, Error> {
    let caller = request.extensions().get::<Caller>().expect("the gate names the caller").clone();
    caller.in_time(request.method().is_safe(), || answer(request)).await
}
