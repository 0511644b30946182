//! Every answer begins in time, however many calls to the store it takes.
//!
//! The clock stands still only while we wait for a client to send more of its body.

use crate::{Caller, Upload, alarm::Alarm};
use http::Request;
use oncekv_types::Error;
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::Instant;

/// Just over what one call to the store may take, and short of the 10 s that are promised.
const ANSWER_WITHIN: Duration = Duration::from_millis(9300);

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
pub(crate) struct Clock(Arc<Mutex<Due>>);

impl Default for Clock {
    fn default() -> Self {
        Self::after(Duration::ZERO)
    }
}

impl Clock {
    /// For a request that has already waited.
    pub fn after(wait: Duration) -> Self {
        Self(Arc::new(Mutex::new(Due::At(Instant::now() + ANSWER_WITHIN.saturating_sub(wait)))))
    }

    pub fn left(&self) -> Duration {
        match *self.due() {
            Due::At(at) => at.saturating_duration_since(Instant::now()),
            Due::Paused(left) => left,
        }
    }

    pub fn spent(&self) -> Duration {
        ANSWER_WITHIN.saturating_sub(self.left())
    }

    pub fn set_paused(&self, paused: bool) {
        let mut due = self.due();
        *due = match (*due, paused) {
            (Due::At(at), true) => Due::Paused(at.saturating_duration_since(Instant::now())),
            (Due::Paused(left), false) => Due::At(Instant::now() + left),
            (same, _) => same,
        };
    }

    /// Returns once it runs with no more than `rest` left. A pause only puts that off, so nothing needs to wake this sooner.
    pub async fn run_down_to(&self, rest: Duration, alarm: &Alarm) {
        while !matches!(*self.due(), Due::At(at) if at <= Instant::now() + rest) {
            alarm.until(Instant::now() + self.left().saturating_sub(rest).max(LOOK_AGAIN)).await;
        }
    }

    fn due(&self) -> MutexGuard<'_, Due> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Caller {
    /// Starts the request's time afresh, for a body that is stored bit by bit and has just made progress.
    pub fn renew_time(&self) {
        *self.clock.due() = Due::At(Instant::now() + ANSWER_WITHIN);
    }
}

/// Gives up on an answer that would be late. A request that changes things may then have been applied.
pub async fn in_time<F: Future>(
    request: Request<Upload>,
    answer: impl FnOnce(Request<Upload>) -> F,
) -> Result<F::Output, Error> {
    let late = if request.method().is_safe() { Error::Unavailable } else { Error::OutcomeUnknown };
    let caller = request.extensions().get::<Caller>().expect("the gate names the caller").clone();
    tokio::select! {
        biased;
        answer = answer(request) => Ok(answer),
        () = caller.clock.run_down_to(Duration::ZERO, &caller.link.lateness) => Err(late),
    }
}
