//! The one queue into the node's loop. What peers put in it is bounded in bytes, lane by lane.

use crate::callers::Callers;
use oncekv_node::{Event, RequestId};
use oncekv_types::{Answer, Arrival, NodeId, Request};
use oncekv_wire::{Lane, Message};
use parking_lot::{Condvar, Mutex};
use std::{sync::Arc, time::Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

const LANE_BYTES: u64 = 16 << 20;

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
    /// Whether any of them is worth a turn of its own.
    is_due: bool,
    is_closed: bool,
}

impl Default for Inbox {
    fn default() -> Self {
        let room = Lane::ALL.map(|_| Arc::new(Semaphore::new(LANE_BYTES as usize)));
        let (queue, wants_log) = (Mutex::default(), watch::Sender::new(true));
        Self(Arc::new(Shared { queue, input_came: Condvar::new(), room, wants_log, callers: Callers::default() }))
    }
}

impl Inbox {
    fn push(&self, input: Input, is_due: bool) {
        let mut queue = self.0.queue.lock();
        if queue.is_closed {
            return;
        }
        queue.inputs.push(input);
        if is_due && !std::mem::replace(&mut queue.is_due, true) {
            drop(queue);
            self.0.input_came.notify_one();
        }
    }

    /// Swaps all that waits for the empty `taken`, as soon as any is due, or at the deadline. False once it is closed.
    pub fn take(&self, taken: &mut Vec<Input>, deadline: Instant) -> bool {
        let mut queue = self.0.queue.lock();
        self.0.input_came.wait_while_until(&mut queue, |queue| !queue.is_due && !queue.is_closed, deadline);
        std::mem::swap(&mut queue.inputs, taken);
        queue.is_due = false;
        !queue.is_closed
    }

    pub fn is_due(&self) -> bool {
        self.0.queue.lock().is_due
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
        self.push((event, None), true);
    }

    /// For the node's next turn, whenever that comes.
    pub fn leave(&self, event: Event) {
        self.push((event, None), false);
    }

    pub fn call(&self, arrival: Arrival, request: Request) -> (RequestId, oneshot::Receiver<Answer>) {
        let (id, answer) = self.0.callers.add();
        self.post(Event::Request { id, arrival, request });
        (id, answer)
    }

    /// Waits for room, which holds back the connection that the message came from.
    pub async fn deliver(&self, from: NodeId, lane: Lane, message: Message, weight_bytes: u64) {
        if lane == Lane::Log && !*self.0.wants_log.borrow() {
            let _ = self.0.wants_log.subscribe().wait_for(|&wanted| wanted).await;
        }
        let share = weight_bytes.clamp(1, LANE_BYTES) as u32;
        let permit = self.0.room[lane as usize].clone().acquire_many_owned(share).await.ok();
        self.push((Event::Message { from, message }, permit), true);
    }

    pub fn set_wants_log(&self, wanted: bool) {
        self.0.wants_log.send_if_modified(|current| std::mem::replace(current, wanted) != wanted);
    }
}
