//! The [`Service`] that front ends call. It outlives each boot of the node, and answers in time whatever that does.

use crate::{inbox::Inbox, uptime::Uptime};
use oncekv_node::Event;
use oncekv_types::{Answer, Error, Moment, Outlook, Request, Service, timeouts::HOST_ANSWERS_WITHIN};
use std::{pin::Pin, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

/// How long a request waits for a node that is starting, so that a restart refuses nobody.
const OPEN_WITHIN: Duration = Duration::from_secs(4);

pub struct Door {
    began: Uptime,
    inbox: watch::Sender<Option<Inbox>>,
    /// When the node's last absence ended.
    pub back_at: watch::Sender<Moment>,
    pub outlook: watch::Sender<Outlook>,
    pub memory_is_short: watch::Sender<bool>,
    pub cluster_id: watch::Sender<Option<u128>>,
}

impl Door {
    pub fn new(began: Uptime) -> Self {
        Self {
            began,
            inbox: Default::default(),
            back_at: Default::default(),
            outlook: Default::default(),
            memory_is_short: Default::default(),
            cluster_id: Default::default(),
        }
    }

    pub fn lead_to(&self, inbox: Option<Inbox>) {
        self.inbox.send_replace(inbox);
    }

    /// Dropped unless the node is running.
    pub fn post(&self, event: Event) {
        if let Some(inbox) = self.inbox.borrow().as_ref() {
            inbox.post(event);
        }
    }
}

impl Service for Door {
    fn call(&self, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let back_at = *self.back_at.borrow();
        self.call_sent_after(back_at, request)
    }

    fn cluster_id(&self) -> Option<u128> {
        *self.cluster_id.borrow()
    }

    fn now(&self) -> Moment {
        Moment(self.began.elapsed())
    }

    fn call_sent_after(&self, sent_after: Moment, request: Request) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        let unanswered = request.if_unanswered();
        let deadline = Instant::now() + HOST_ANSWERS_WITHIN;
        let posted = match self.inbox.borrow().as_ref() {
            Some(inbox) => Ok(inbox.call(sent_after, request)),
            None => Err((self.inbox.subscribe(), request)),
        };
        Box::pin(async move {
            let answer = match posted {
                Ok(answer) => answer,
                Err((_, Request::Metrics)) => return Err(Error::Unavailable),
                Err((mut door, request)) => {
                    let opened = timeout(OPEN_WITHIN, door.wait_for(Option::is_some)).await;
                    opened
                        .ok()
                        .and_then(|inbox| inbox.ok()?.clone())
                        .ok_or(Error::Unavailable)?
                        .call(sent_after, request)
                }
            };
            timeout_at(deadline, answer).await.ok().and_then(Result::ok).unwrap_or(Err(unanswered))
        })
    }
}
