//! The [`Service`] that front ends call. It outlives each boot of the node, and answers in time whatever that does.

use crate::{inbox::Inbox, uptime::Uptime};
use futures_util::FutureExt;
use oncekv_node::{Event, RequestId};
use oncekv_service::{Answer, Request, Service};
use oncekv_types::{
    Arrival, BlobHasher, Certainty, Change, Departure, Error, Moment, Outlook, Write,
    timeouts::{HOST_ANSWERS_WITHIN, OPEN_WITHIN},
};
use std::pin::Pin;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, timeout, timeout_at},
};

/// For a shorter value, the seed in each replica's log would cost more than the two passes that it saves.
const HASHED_FROM_BYTES: u64 = 16 << 10;

pub struct Door {
    began: Uptime,
    hasher: BlobHasher,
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
            hasher: BlobHasher { seed: rand::random(), least_bytes: HASHED_FROM_BYTES },
            inbox: Default::default(),
            back_at: Default::default(),
            outlook: watch::Sender::new(Outlook { certainty: Certainty::Unknown, ..Outlook::default() }),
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
        let sent_after = *self.back_at.borrow();
        self.call_for(Arrival { sent_after, ..Arrival::default() }, None, request)
    }

    fn cluster_id(&self) -> Option<u128> {
        *self.cluster_id.borrow()
    }

    fn now(&self) -> Moment {
        Moment(self.began.elapsed())
    }

    fn call_for(
        &self,
        arrival: Arrival,
        departure: Option<Departure>,
        mut request: Request,
    ) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        for value in request.new_values() {
            self.hasher.give_hash(value);
        }
        let unanswered = request.if_unanswered();
        if let Some(inbox) = self.inbox.borrow().as_ref() {
            let call = Call::post(inbox, arrival, departure, request);
            return Box::pin(call.answer().map(move |answer| answer.unwrap_or(Err(unanswered))));
        }
        let (mut door, deadline) = (self.inbox.subscribe(), Instant::now() + HOST_ANSWERS_WITHIN);
        Box::pin(async move {
            if request == Request::Metrics {
                return Err(Error::Unavailable);
            }
            let opened = timeout(OPEN_WITHIN, door.wait_for(Option::is_some)).await.ok();
            let inbox = opened.and_then(|inbox| inbox.ok()?.clone()).ok_or(Error::Unavailable)?;
            let call = Call::post(&inbox, arrival, departure, request);
            timeout_at(deadline, call.answer()).await.ok().flatten().unwrap_or(Err(unanswered))
        })
    }
}

/// A request that the node has been given.
struct Call {
    id: RequestId,
    answer: oneshot::Receiver<Answer>,
    /// While the node should be told if the caller leaves.
    watched: Option<(Departure, Inbox)>,
}

impl Call {
    fn post(inbox: &Inbox, arrival: Arrival, departure: Option<Departure>, mut request: Request) -> Self {
        if let Request::Write(Write {
            change: Change::Put { value, guard: None, .. },
            idempotency_key: Some(_),
            brief: None,
            ..
        }) = &mut request
        {
            value.take_digest();
        }
        if let Request::Write(Write { change: Change::Put { value, .. }, .. }) = &mut request {
            value.set_sampled(oncekv_codec::looks_compressible(value.bytes()));
        }
        let (id, answer) = inbox.call(arrival, request);
        Self { id, answer, watched: departure.map(|departure| (departure, inbox.clone())) }
    }

    async fn answer(mut self) -> Option<Answer> {
        if let Some((departure, _)) = &mut self.watched {
            tokio::select! {
                biased;
                answer = &mut self.answer => {
                    self.watched = None;
                    return answer.ok();
                }
                () = departure => self.leave(),
            }
        }
        (&mut self.answer).await.ok()
    }

    fn leave(&mut self) {
        self.watched.take().into_iter().for_each(|(_, inbox)| inbox.post(Event::Left(self.id)));
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.leave();
    }
}
