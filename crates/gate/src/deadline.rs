//! Every answer begins in time, however many calls to the store it takes.
//!
//! The clock stands still only while we wait for a client to send more of its body.

use crate::{Caller, Upload};
use http::Request;
use oncekv_types::Error;
use std::time::Duration;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};

/// Just over what one call to the store may take, and short of the 10 s that are promised.
const ANSWER_WITHIN: Duration = Duration::from_millis(9300);

/// When a request's time is up.
#[derive(Clone, Copy)]
enum Due {
    At(Instant),
    /// With this much left.
    Paused(Duration),
}

/// One request's time. It runs from when it is made.
#[derive(Clone)]
pub(crate) struct Clock(watch::Sender<Due>);

impl Default for Clock {
    fn default() -> Self {
        Self(watch::Sender::new(Due::At(Instant::now() + ANSWER_WITHIN)))
    }
}

impl Clock {
    pub fn left(&self) -> Duration {
        match *self.0.borrow() {
            Due::At(at) => at.saturating_duration_since(Instant::now()),
            Due::Paused(left) => left,
        }
    }

    pub fn spent(&self) -> Duration {
        ANSWER_WITHIN.saturating_sub(self.left())
    }

    pub fn set_paused(&self, paused: bool) {
        self.0.send_if_modified(|due| {
            *due = match (*due, paused) {
                (Due::At(at), true) => Due::Paused(at.saturating_duration_since(Instant::now())),
                (Due::Paused(left), false) => Due::At(Instant::now() + left),
                _ => return false,
            };
            // The timer need only be woken when the clock starts again.
            !paused
        });
    }
}

impl Caller {
    /// Starts the request's time afresh, for a body that is stored bit by bit and has just made progress.
    pub fn renew_time(&self) {
        self.clock.0.send_replace(Due::At(Instant::now() + ANSWER_WITHIN));
    }
}

/// Gives up on an answer that would be late. A request that changes things may then have been applied.
pub async fn in_time<F: Future>(
    request: Request<Upload>,
    answer: impl FnOnce(Request<Upload>) -> F,
) -> Result<F::Output, Error> {
    let late = if request.method().is_safe() { Error::Unavailable } else { Error::OutcomeUnknown };
    let Clock(due) = request.extensions().get::<Caller>().expect("the gate names the caller").clock.clone();
    let overdue = async {
        let mut changes = due.subscribe();
        loop {
            let now = *changes.borrow_and_update();
            match now {
                Due::At(at) if at <= Instant::now() => return,
                Due::At(at) => sleep_until(at).await,
                Due::Paused(_) => _ = changes.changed().await,
            }
        }
    };
    tokio::select! {
        biased;
        answer = answer(request) => Ok(answer),
        () = overdue => Err(late),
    }
}
