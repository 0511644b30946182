//! The node's loop. Each turn feeds in everything that waits, flushes once, and hands on the effects. So the busier
//! the node is, the larger its batches become.

use super::{
    courier::Delivery,
    inbox::{Inbox, Input},
};
use crate::{disk::RealDisk, pool::Pool};
use oncekv_node::{Effect, Event, Node, Now, RequestId, TICK};
use oncekv_storage::disk::DiskError;
use oncekv_types::{Answer, Moment};
use std::{
    collections::HashMap,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::sync::{mpsc::UnboundedSender, oneshot, watch};
use tokio_util::sync::CancellationToken;

/// How long a clean stop may take.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// These compress about 3 GB a second, and each keeps a few MiB.
const MAX_COMPUTE_THREADS: usize = 8;

pub fn now(began: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { moment: Moment(began.elapsed()), unix_ms: unix.as_millis() as u64 }
}

pub struct Loop {
    node: Node,
    disk: Arc<RealDisk>,
    compute: Pool,
    inbox: Inbox,
    outbox: UnboundedSender<Vec<Delivery>>,
    began: Instant,
    callers: HashMap<RequestId, oneshot::Sender<Answer>>,
    last_request: RequestId,
    stop_began: Option<Moment>,
    stopped: bool,
}

impl Loop {
    pub fn new(
        node: Node,
        disk: Arc<RealDisk>,
        inbox: Inbox,
        outbox: UnboundedSender<Vec<Delivery>>,
        began: Instant,
    ) -> io::Result<Self> {
        let compute = Pool::new("compute", thread::available_parallelism()?.get().min(MAX_COMPUTE_THREADS))?;
        let (callers, last_request) = (HashMap::new(), RequestId(0));
        Ok(Self { node, disk, compute, inbox, outbox, began, callers, last_request, stop_began: None, stopped: false })
    }

    /// Returns once the node has stopped or failed, or the inbox has been closed.
    pub fn run(mut self, stop: &CancellationToken, back_at: &watch::Sender<Moment>) -> Result<(), DiskError> {
        let (mut inputs, mut tick_at) = (Vec::new(), Moment::default());
        while !self.stopped {
            let wake_at = self.node.wake_at().map_or(tick_at, |at| at.min(tick_at));
            self.stopped = !self.inbox.take(&mut inputs, self.began + wake_at.0);
            let now = now(self.began);
            inputs.drain(..).try_for_each(|input| self.feed(now, input))?;
            // The tick comes last, so that after a pause the node hears its peers before it judges them silent.
            if now.moment >= tick_at {
                tick_at = now.moment + TICK;
                self.tick(now, stop)?;
            }
            let effects = self.node.flush(now)?;
            if self.node.back_at() > *back_at.borrow() {
                back_at.send_replace(self.node.back_at());
            }
            self.hand_on(effects);
            self.inbox.set_wants_log(self.node.wants_log());
        }
        Ok(())
    }

    fn feed(&mut self, now: Now, input: Input) -> Result<(), DiskError> {
        match input {
            Input::Event(event, _room) => self.node.handle(now, event),
            Input::Call { sent_after, request, reply } => {
                self.last_request.0 += 1;
                self.callers.insert(self.last_request, reply);
                self.node.handle(now, Event::Request { id: self.last_request, sent_after, request })
            }
        }
    }

    fn tick(&mut self, now: Now, stop: &CancellationToken) -> Result<(), DiskError> {
        self.disk.check_index()?;
        self.node.handle(now, Event::Tick)?;
        if stop.is_cancelled() && self.stop_began.is_none() {
            self.stop_began = Some(now.moment);
            self.node.handle(now, Event::Stop)?;
        }
        self.stopped |= self.stop_began.is_some_and(|began| now.moment - began > STOP_PATIENCE);
        Ok(())
    }

    /// Waking a thread costs more than most effects do, so those for one kind of thread go together.
    fn hand_on(&mut self, effects: Vec<Effect>) {
        let (mut deliveries, mut work) = (Vec::with_capacity(effects.len()), Vec::new());
        for effect in effects {
            match effect {
                Effect::Reply { id, answer } => {
                    deliveries.push(Delivery::Answer(self.callers.remove(&id).expect("it is answered once"), answer));
                }
                Effect::Send { to, message } => deliveries.push(Delivery::Message(to, message)),
                Effect::Meet(peer) => deliveries.push(Delivery::Address(peer)),
                Effect::StoreFormats(formats) => deliveries.push(Delivery::Formats(formats)),
                Effect::Disk { id, job } => {
                    let inbox = self.inbox.clone();
                    self.disk.submit(job, move |done| inbox.post(Event::Disk { id, done }));
                }
                Effect::Compute { id, work: next } => {
                    let inbox = self.inbox.clone();
                    work.push(move || {
                        next.run();
                        inbox.post(Event::Computed(id));
                    });
                }
                Effect::Stopped => self.stopped = true,
            }
        }
        self.compute.spawn_all(work);
        if !deliveries.is_empty() {
            self.outbox.send(deliveries).ok();
        }
    }
}
