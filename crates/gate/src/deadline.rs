//! Every answer begins in time, however many calls to the store it takes. Time spent waiting for the client is free.

use crate::Upload;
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
pub(crate) enum Due {
    At(Instant),
    /// The clock stands still, with this much left, while the client is awaited.
    Paused(Duration),
}

impl Due {
    pub fn start() -> watch::Sender<Self> {
        watch::Sender::new(Self::At(Instant::now() + ANSWER_WITHIN))
    }

    /// Says whether the clock has started again, which is the only change that its timer must be woken for.
    pub fn set_paused(&mut self, paused: bool) -> bool {
        *self = match (*self, paused) {
            (Self::At(due), true) => Self::Paused(due.saturating_duration_since(Instant::now())),
            (Self::Paused(left), false) => Self::At(Instant::now() + left),
            _ => return false,
        };
        !paused
    }
}

/// Gives up on an answer that would be late. A request that changes things may then have been applied.
pub async fn in_time<F: Future>(
    request: Request<Upload>,
    answer: impl FnOnce(Request<Upload>) -> F,
) -> Result<F::Output, Error> {
    let late = if request.method().is_safe() { Error::Unavailable } else { Error::OutcomeUnknown };
    let due = request.body().due.clone();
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
