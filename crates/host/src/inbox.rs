//! The one queue into the node's loop. What peers put in it is bounded in bytes, lane by lane.

use crate::callers::Callers;
use oncekv_node::{Event, RequestId};
use oncekv_service::{Answer, Request};
use oncekv_types::{Arrival, NodeId};
use oncekv_wire::{Lane, Message};
use parking_lot::{Condvar, Mutex};
use std::{sync::Arc, time::Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

const LANE_BYTES: u64 = 16 << 20;
/// So much is worth a turn, even if more is arriving.
const ANNOUNCED_BYTES: u64 = 256 << 10;

/// A peer's message holds its share of the queue until the node has taken it.
pub type Input = (Event, Option<OwnedSemaphorePermit>);

/// Once it is closed, what is put in is dropped.
#[derive(Clone)]
pub struct Inbox(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    input_came: Condvar,
    room: [Arc<Semaphore>; 3],
    wants_log: watch::Sender<bool>,
    callers: Callers,
}

#[derive(Default)]
struct Queue {
    inputs: Vec<Input>,
    /// Clients' requests, and what must follow those.
    requests: Vec<Input>,
    /// That of the most urgent input.
    due: Due,
    /// Of peers' messages that are not due yet.
    delivered_bytes: u64,
    /// A few messages of the log lane are worth no turn.
    puts_off_entries: bool,
    /// The loop sleeps, and must be woken for what is at least this urgent.
    wakes_for: Option<Due>,
    is_closed: bool,
}

impl Queue {
    fn urgency_of_delivered(&self, lane: Lane) -> Due {
        if self.delivered_bytes == 0 || (lane == Lane::Log && self.puts_off_entries) { Due::Never } else { Due::Now }
    }
}

/// When an input is worth a turn.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    #[default]
    Never,
    /// When the loop next takes requests.
    Soon,
    Now,
}

impl Default for Inbox {
    fn default() -> Self {
        let room = Lane::ALL.map(|_| Arc::new(Semaphore::new(LANE_BYTES as usize)));
        let (queue, wants_log) = (Mutex::default(), watch::Sender::new(true));
        Self(Arc::new(Shared { queue, input_came: Condvar::new(), room, wants_log, callers: Callers::default() }))
    }
}

impl Inbox {
    fn change(&self, change: impl FnOnce(&mut Queue) -> Due) {
        let mut queue = self.0.queue.lock();
        if queue.is_closed {
            return;
        }
        let due = change(&mut queue);
        queue.due = queue.due.max(due);
        if queue.wakes_for.take_if(|least| due >= *least).is_some() {
            drop(queue);
            self.0.input_came.notify_one();
        }
    }

    fn push(&self, event: Event, due: Due) {
        self.change(|queue| {
            let is_request = matches!(event, Event::Request { .. } | Event::Left(_));
            (if is_request { &mut queue.requests } else { &mut queue.inputs }).push((event, None));
            due
        });
    }

    /// Swaps what waits for the empty `taken`, as soon as any is due, or at the deadline. Requests gather until `requests_at`.
    /// Returns how many of those it took, or `None` once it is closed.
    pub fn take(&self, taken: &mut Vec<Input>, deadline: Instant, requests_at: Option<Instant>) -> Option<usize> {
        let (mut queue, mut now) = (self.0.queue.lock(), Instant::now());
        let gathers = loop {
            let (least, until) = match requests_at.filter(|&at| now < at) {
                Some(at) => (Due::Now, at.min(deadline)),
                None => (Due::Soon, deadline),
            };
            if queue.due >= least || queue.is_closed || now >= deadline {
                break least == Due::Now;
            }
            queue.wakes_for = Some(least);
            self.0.input_came.wait_until(&mut queue, until);
            (queue.wakes_for, now) = (None, Instant::now());
        };
        std::mem::swap(&mut queue.inputs, taken);
        let requests = if gathers { 0 } else { queue.requests.len() };
        taken.extend(queue.requests.drain(..requests));
        queue.due = if queue.requests.is_empty() { Due::Never } else { Due::Soon };
        queue.delivered_bytes = 0;
        (!queue.is_closed).then_some(requests)
    }

    pub fn callers(&self) -> &Callers {
        &self.0.callers
    }

    pub fn close(&self) {
        self.0.callers.close();
        let _unread = std::mem::replace(&mut *self.0.queue.lock(), Queue { is_closed: true, ..Queue::default() });
        self.0.input_came.notify_one();
    }

    pub fn post(&self, event: Event) {
        self.push(event, Due::Now);
    }

    /// For the node's next turn, whenever that comes.
    pub fn leave(&self, event: Event) {
        self.push(event, Due::Never);
    }

    pub fn call(&self, arrival: Arrival, request: Request) -> (RequestId, oneshot::Receiver<Answer>) {
        let (id, answer) = self.0.callers.add();
        self.push(Event::Request { id, arrival, request }, Due::Soon);
        (id, answer)
    }

    /// Waits for room, which holds back the connection that the message came from. [`Inbox::announce_delivered`] must follow.
    pub async fn deliver(&self, from: NodeId, lane: Lane, message: Message, weight_bytes: u64) {
        if lane == Lane::Log && !*self.0.wants_log.borrow() {
            let _ = self.0.wants_log.subscribe().wait_for(|&wanted| wanted).await;
        }
        let share = weight_bytes.clamp(1, LANE_BYTES) as u32;
        let permit = self.0.room[lane as usize].clone().acquire_many_owned(share).await.ok();
        self.change(|queue| {
            queue.inputs.push((Event::Message { from, message }, permit));
            queue.delivered_bytes += u64::from(share);
            if queue.delivered_bytes >= ANNOUNCED_BYTES { Due::Now } else { Due::Never }
        });
    }

    pub fn announce_delivered(&self, lane: Lane) {
        self.change(|queue| queue.urgency_of_delivered(lane));
    }

    /// While it does, the loop must come for them by itself.
    pub fn put_off_entries(&self, puts_off: bool) {
        self.change(|queue| {
            queue.puts_off_entries = puts_off;
            queue.urgency_of_delivered(Lane::Log)
        });
    }

    pub fn set_wants_log(&self, wanted: bool) {
        self.0.wants_log.send_if_modified(|current| std::mem::replace(current, wanted) != wanted);
    }
}
