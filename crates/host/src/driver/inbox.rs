//! The one queue into the node's loop. What peers put in it is bounded in bytes, lane by lane.

use oncekv_node::Event;
use oncekv_types::{Answer, NodeId, Request};
use oncekv_wire::{Lane, Message};
use std::sync::Arc;
use tokio::sync::{
    OwnedSemaphorePermit, Semaphore,
    mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    oneshot, watch,
};

const LANE_BYTES: u64 = 16 << 20;

pub enum Input {
    /// A peer's message holds its share of the queue until the node has taken it.
    Event(Event, Option<OwnedSemaphorePermit>),
    Call(Request, oneshot::Sender<Answer>),
}

/// Once the loop has ended, what is put in is dropped.
#[derive(Clone)]
pub struct Inbox(Arc<Shared>);

struct Shared {
    inputs: UnboundedSender<Input>,
    room: [Arc<Semaphore>; 3],
    wants_log: watch::Sender<bool>,
}

impl Inbox {
    pub fn new() -> (Self, UnboundedReceiver<Input>) {
        let (inputs, receiver) = unbounded_channel();
        let room = Lane::ALL.map(|_| Arc::new(Semaphore::new(LANE_BYTES as usize)));
        (Self(Arc::new(Shared { inputs, room, wants_log: watch::Sender::new(true) })), receiver)
    }

    pub fn post(&self, event: Event) {
        let _ = self.0.inputs.send(Input::Event(event, None));
    }

    pub fn call(&self, request: Request) -> oneshot::Receiver<Answer> {
        let (reply, answer) = oneshot::channel();
        let _ = self.0.inputs.send(Input::Call(request, reply));
        answer
    }

    /// Waits for room, which holds back the connection that the message came from.
    pub async fn deliver(&self, from: NodeId, lane: Lane, message: Message) {
        if lane == Lane::Log && !*self.0.wants_log.borrow() {
            let _ = self.0.wants_log.subscribe().wait_for(|&wanted| wanted).await;
        }
        let share = message.weight_bytes().clamp(1, LANE_BYTES) as u32;
        let permit = self.0.room[lane as usize].clone().acquire_many_owned(share).await.ok();
        let _ = self.0.inputs.send(Input::Event(Event::Message { from, message }, permit));
    }

    pub fn set_wants_log(&self, wanted: bool) {
        self.0.wants_log.send_if_modified(|current| std::mem::replace(current, wanted) != wanted);
    }
}
