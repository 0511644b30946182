//! The [`Service`] that front ends call. It outlives each boot of the node, and answers in time whatever that does.

use super::Inbox;
use oncekv_node::Event;
use oncekv_types::{Answer, Error, Request, Service};
use std::{pin::Pin, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

/// The node answers sooner by itself, unless a stalled disk holds up its loop.
const LAST_MOMENT: Duration = Duration::from_millis(8900);
/// How long a request waits for a node that is starting, so that a restart refuses nobody.
const OPEN_WITHIN: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Door(watch::Sender<Option<Inbox>>);

impl Door {
    pub fn lead_to(&self, inbox: Option<Inbox>) {
        self.0.send_replace(inbox);
    }

    /// Dropped unless the node is running.
    pub fn post(&self, event: Event) {
        if let Some(inbox) = self.0.borrow().as_ref() {
            inbox.post(event);
        }
    }
}

impl Service for Door {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let unanswered = if matches!(request, Request::Write(_)) { Error::OutcomeUnknown } else { Error::Unavailable };
        let deadline = Instant::now() + LAST_MOMENT;
        let posted = match self.0.borrow().as_ref() {
            Some(inbox) => Ok(inbox.call(request)),
            None => Err((self.0.subscribe(), request)),
        };
        Box::pin(async move {
            let answer = match posted {
                Ok(answer) => answer,
                Err((_, Request::Metrics)) => return Err(Error::Unavailable),
                Err((mut door, request)) => {
                    let opened = timeout(OPEN_WITHIN, door.wait_for(Option::is_some)).await;
                    opened.ok().and_then(|inbox| inbox.ok()?.clone()).ok_or(Error::Unavailable)?.call(request)
                }
            };
            timeout_at(deadline, answer).await.ok().and_then(Result::ok).unwrap_or(Err(unanswered))
        })
    }
}
