//! How long a request's caller will wait, and whether it still does. The node is told with each call.

use crate::socket::Link;
use oncekv_types::{Departure, Error};
use std::{cell::RefCell, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until};

/// How long a write may wait in a queue, though its client has left.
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
    link: Arc<Link>,
    /// The request has made a write.
    has_begun: bool,
}

impl Urgency {
    pub(crate) fn new(deadline: Option<Instant>, is_bulk: bool, link: Arc<Link>) -> Self {
        Self { deadline, is_bulk, has_waited: false, link, has_begun: false }
    }

    /// Ends once the caller's connection has ended, or its call has been reset.
    pub async fn left(&self) {
        self.link.left.cancelled().await;
    }

    /// That of the request which this task serves.
    pub fn current() -> Option<Self> {
        URGENCY.try_with(|urgency| urgency.borrow().clone()).ok()
    }

    /// Whether the current request's caller has left, or has said that it would by now.
    pub fn is_over() -> bool {
        Self::current()
            .is_some_and(|it| it.link.gone_at().is_some() || it.deadline.is_some_and(|end| end <= Instant::now()))
    }

    /// For when the request's access key has turned out to be a bulk one.
    pub fn make_current_bulk() {
        let _is_no_request = URGENCY.try_with(|urgency| urgency.borrow_mut().is_bulk = true);
    }

    pub(crate) fn note_current_wait(time: Duration) {
        let _is_no_request = URGENCY.try_with(|urgency| urgency.borrow_mut().has_waited |= time >= LONG_WAIT);
    }

    /// For a write that is made now. It fails if the caller has gone, unless it changes only a front end's own records and
    /// follows another: those finish or undo what the first has begun.
    pub(crate) fn departure(self, is_of_client_s_keys: bool) -> Result<Departure, Error> {
        let (now, must_go_on) = (Instant::now(), self.has_begun && !is_of_client_s_keys);
        if !must_go_on && self.link.gone_at().is_some_and(|at| at <= now) {
            return Err(Error::Unavailable);
        }
        let _is_no_request = URGENCY.try_with(|urgency| urgency.borrow_mut().has_begun = true);
        Ok(Box::pin(async move {
            self.left().await;
            let gone_at = self.link.gone_at().filter(|_| !must_go_on);
            sleep_until(gone_at.map_or(now + GRACE, |at| at.min(now + GRACE))).await;
        }))
    }
}

/// Each call to the store that `serve` makes has this urgency.
pub fn with_urgency<F: Future>(urgency: Urgency, serve: F) -> impl Future<Output = F::Output> {
    URGENCY.scope(urgency.into(), serve)
}
