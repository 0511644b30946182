//! The one queue into the node's loop. What peers put in it is bounded in bytes, lane by lane.

use crate::callers::Callers;
use oncekv_node::{Event, RequestId};
use oncekv_types::{Answer, Arrival, NodeId, Request};
use oncekv_wire::{Lane, Message};
use parking_lot::{Condvar, Mutex};
use std::{sync::{Arc, OnceLock, LazyLock}, time::Instant};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot, watch};

const LANE_BYTES: u64 = 16 << 20;

/// A peer's message holds its share of the queue until the node has taken it.
pub type Input = (Event, Option<OwnedSemaphorePermit>);

/// Once it is closed, what is put in is dropped.
#[derive(Clone)]
pub struct Inbox(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    input_came: Condvar,
    /// For the task that takes turns in the loop's place.
    help_wanted: Notify,
    helper: OnceLock<Box<dyn Fn() + Send + Sync>>,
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
    is_quiet: bool,
    is_running: bool,
    deadline: Option<Instant>,
}
pub static X: LazyLock<u32> = LazyLock::new(|| std::env::var("X").map_or(0, |x| x.parse().unwrap()));

impl Default for Inbox {
    fn default() -> Self {
        let room = Lane::ALL.map(|_| Arc::new(Semaphore::new(LANE_BYTES as usize)));
        let (queue, wants_log) = (Mutex::default(), watch::Sender::new(true));
        Self(Arc::new(Shared { queue, input_came: Condvar::new(), help_wanted: Notify::new(), helper: OnceLock::new(), room, wants_log, callers: Callers::default() }))
    }
}

impl Inbox {
    fn push(&self, input: Input, is_due: bool, by: u32) {
        let mut queue = self.0.queue.lock();
        if queue.is_closed {
            return;
        }
        queue.inputs.push(input);
        if is_due && !std::mem::replace(&mut queue.is_due, true) && !queue.is_running {
            let by = if queue.is_quiet { by & *X } else { 0 };
            drop(queue);
            match by {
                1 => self.0.help_wanted.notify_one(),
                2 => self.help(),
                _ => _ = self.0.input_came.notify_one(),
            }
        }
    }

    pub fn set_helper(&self, helper: Box<dyn Fn() + Send + Sync>) {
        let _ = self.0.helper.set(helper);
    }

    fn help(&self) {
        self.0.helper.get().unwrap()();
    }

    pub async fn keep_helping(&self) {
        loop {
            self.0.help_wanted.notified().await;
            self.help();
        }
    }

    pub fn set_quiet(&self, is_quiet: bool) {
        self.0.queue.lock().is_quiet = is_quiet;
    }

    pub fn wait(&self) {
        let mut queue = self.0.queue.lock();
        while let Some(deadline) = queue.deadline.filter(|at| !queue.is_due && !queue.is_closed && Instant::now() < *at) {
            self.0.input_came.wait_until(&mut queue, deadline);
        }
    }

    pub fn take(&self, taken: &mut Vec<Input>) -> bool {
        let mut queue = self.0.queue.lock();
        std::mem::swap(&mut queue.inputs, taken);
        (queue.is_due, queue.is_running) = (false, true);
        !queue.is_closed
    }

    pub fn end_turn(&self, deadline: Instant) {
        let mut queue = self.0.queue.lock();
        queue.is_running = false;
        let is_sooner = queue.deadline.replace(deadline).is_some_and(|old| deadline + std::time::Duration::from_micros(50) < old);
        if queue.is_due || is_sooner {
            drop(queue);
            self.0.input_came.notify_one();
        }
    }

    pub fn finish(&self, event: Event) {
        self.push((event, None), true, 2);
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
        self.push((event, None), true, 0);
    }

    /// For the node's next turn, whenever that comes.
    pub fn leave(&self, event: Event) {
        self.push((event, None), false, 0);
    }

    pub fn call(&self, arrival: Arrival, request: Request) -> (RequestId, oneshot::Receiver<Answer>) {
        let (id, answer) = self.0.callers.add();
        self.push((Event::Request { id, arrival, request }, None), true, 1);
        (id, answer)
    }

    /// Waits for room, which holds back the connection that the message came from.
    pub async fn deliver(&self, from: NodeId, lane: Lane, message: Message, weight_bytes: u64) {
        if lane == Lane::Log && !*self.0.wants_log.borrow() {
            let _ = self.0.wants_log.subscribe().wait_for(|&wanted| wanted).await;
        }
        let share = weight_bytes.clamp(1, LANE_BYTES) as u32;
        let permit = self.0.room[lane as usize].clone().acquire_many_owned(share).await.ok();
        self.push((Event::Message { from, message }, permit), true, 1);
    }

    pub fn set_wants_log(&self, wanted: bool) {
        self.0.wants_log.send_if_modified(|current| std::mem::replace(current, wanted) != wanted);
    }
}
