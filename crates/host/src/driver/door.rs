//! The [`Service`] that front ends call. It outlives each boot of the node, and answers in time whatever that does.

use super::Inbox;
use oncekv_types::{Answer, Error, Request, Service};
use parking_lot::RwLock;
use std::{pin::Pin, time::Duration};
use tokio::time::timeout;

/// The node answers sooner by itself, unless a stalled disk holds up its loop.
const LAST_MOMENT: Duration = Duration::from_millis(8900);

#[derive(Default)]
pub struct Door(RwLock<Option<Inbox>>);

impl Door {
    pub fn lead_to(&self, inbox: Option<Inbox>) {
        *self.0.write() = inbox;
    }
}

impl Service for Door {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let unanswered = if matches!(request, Request::Write(_)) { Error::OutcomeUnknown } else { Error::Unavailable };
        let answer = self.0.read().as_ref().map(|inbox| inbox.call(request));
        Box::pin(async move {
            let answer = timeout(LAST_MOMENT, answer.ok_or(Error::Unavailable)?).await;
            answer.ok().and_then(Result::ok).unwrap_or(Err(unanswered))
        })
    }
}
