//! How long a request's caller will wait, and whether it still does. The node is told with each call.

use oncekv_types::Departure;
use std::{cell::RefCell, time::Duration};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// A client that closes its half of the connection after the request looks like one that has left. It is still served
/// if its write need not wait.
const GRACE: Duration = Duration::from_millis(100);
/// A refusal should come within 100 ms, and the body has yet to be read and forwarded.
const LONG_WAIT: Duration = Duration::from_millis(80);

tokio::task_local! {
    static URGENCY: RefCell<Urgency>;
}

#[derive(Clone, Default)]
pub struct Urgency {
    pub deadline: Option<Instant>,
    pub is_bulk: bool,
    /// See [`oncekv_types::Arrival::has_waited`].
    pub has_waited: bool,
    /// Cancelled once the caller's connection has ended.
    pub left: CancellationToken,
}

impl Urgency {
    /// That of the request which this task serves.
    pub fn current() -> Option<Self> {
        URGENCY.try_with(|urgency| urgency.borrow().clone()).ok()
    }

    /// Whether the current request's caller has left, or has said that it would by now.
    pub fn is_over() -> bool {
        Self::current().is_some_and(|it| it.left.is_cancelled() || it.deadline.is_some_and(|end| end <= Instant::now()))
    }

    /// For when the request's access key has turned out to be a bulk one.
    pub fn make_current_bulk() {
        let _is_no_request = URGENCY.try_with(|urgency| urgency.borrow_mut().is_bulk = true);
    }

    pub(crate) fn note_current_wait(time: Duration) {
        let _is_no_request = URGENCY.try_with(|urgency| urgency.borrow_mut().has_waited |= time >= LONG_WAIT);
    }

    /// For a call that is made now.
    pub(crate) fn departure(self) -> Departure {
        let graced_until = Instant::now() + GRACE;
        Box::pin(async move {
            self.left.cancelled().await;
            sleep_until(graced_until).await;
        })
    }
}

/// Each call to the store that `serve` makes has this urgency.
pub fn with_urgency<F: Future>(urgency: Urgency, serve: F) -> impl Future<Output = F::Output> {
    URGENCY.scope(urgency.into(), serve)
}
