//! The loop that drives the node: it feeds in everything that waits, flushes once, and carries out the effects.
//! So the busier the node is, the larger its batches become.

mod door;
mod inbox;

pub use door::Door;
pub use inbox::Inbox;

use crate::{
    disk::RealDisk,
    peers::{Link, Peers},
    pool::Pool,
};
use futures_util::future::join_all;
use inbox::Input;
use oncekv_node::{Effect, Event, Node, Now, RequestId, TICK};
use oncekv_storage::disk::DiskError;
use oncekv_types::{Answer, Moment, NodeId};
use std::{
    collections::HashMap,
    io,
    pin::pin,
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};
use tokio::{
    sync::{mpsc::UnboundedReceiver, oneshot},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

const INPUTS_PER_FLUSH: usize = 1024;
/// How long a clean stop may take, and then how long its last messages may.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const FAREWELL_PATIENCE: Duration = Duration::from_millis(300);

pub fn now(began: Instant) -> Now {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { moment: Moment(began.elapsed()), unix_ms: unix.as_millis() as u64 }
}

pub struct Driver {
    pub inbox: Inbox,
    inputs: UnboundedReceiver<Input>,
    node: Node,
    disk: Arc<RealDisk>,
    peers: Arc<Peers>,
    compute: Pool,
    began: Instant,
    links: HashMap<NodeId, (String, Link)>,
    callers: HashMap<u64, oneshot::Sender<Answer>>,
    requests: u64,
    stopped: bool,
}

impl Driver {
    pub fn new(node: Node, disk: Arc<RealDisk>, peers: Arc<Peers>, began: Instant) -> io::Result<Self> {
        let compute = Pool::new("compute", thread::available_parallelism()?.get())?;
        let (inbox, inputs) = Inbox::new();
        let (links, callers) = Default::default();
        Ok(Self { inbox, inputs, node, disk, peers, compute, began, links, callers, requests: 0, stopped: false })
    }

    /// Returns once the node has stopped or failed.
    pub async fn run(mut self, stop: CancellationToken) -> Result<(), DiskError> {
        let (mut inputs, mut tick) = (Vec::new(), pin!(sleep(Duration::ZERO)));
        let mut stop_began = None;
        while !self.stopped {
            let wake_at = self.node.wake_at().map(|moment| self.began + moment.0);
            tokio::select! {
                biased;
                _ = self.inputs.recv_many(&mut inputs, INPUTS_PER_FLUSH) => {}
                () = &mut tick => {}
                () = tokio::time::sleep_until(wake_at.unwrap_or(self.began).into()), if wake_at.is_some() => {}
            }
            let now = now(self.began);
            inputs.drain(..).try_for_each(|input| self.feed(now, input))?;
            // The tick comes last, so that after a pause the node hears its peers before it judges them silent.
            if tick.deadline() <= tokio::time::Instant::now() {
                tick.as_mut().reset(tokio::time::Instant::now() + TICK);
                self.disk.check_index()?;
                self.node.handle(now, Event::Tick)?;
                if stop.is_cancelled() && stop_began.is_none() {
                    stop_began = Some(now.moment);
                    self.node.handle(now, Event::Stop)?;
                }
                self.stopped = stop_began.is_some_and(|began| now.moment - began > STOP_PATIENCE);
            }
            for effect in self.node.flush(now)? {
                self.carry_out(effect);
            }
            self.inbox.set_wants_log(self.node.wants_log());
            // The tasks that we have just woken wait on this thread.
            if !self.inputs.is_empty() {
                tokio::task::yield_now().await;
            }
        }
        let _ = timeout(FAREWELL_PATIENCE, join_all(self.links.into_values().map(|(_, link)| link.finish()))).await;
        Ok(())
    }

    fn feed(&mut self, now: Now, input: Input) -> Result<(), DiskError> {
        match input {
            Input::Event(event, _room) => self.node.handle(now, event),
            Input::Call(request, reply) => {
                self.requests += 1;
                self.callers.insert(self.requests, reply);
                self.node.handle(now, Event::Request { id: RequestId(self.requests), request })
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Reply { id, answer } => {
                let _ = self.callers.remove(&id.0).expect("a request is answered once").send(answer);
            }
            Effect::Send { to, message } => self.links.get(&to).expect("a peer is met first").1.send(message),
            Effect::Disk { id, job } => {
                let inbox = self.inbox.clone();
                self.disk.submit(job, move |done| inbox.post(Event::Disk { id, done }));
            }
            Effect::Compute { id, work } => {
                let inbox = self.inbox.clone();
                self.compute.spawn(move || {
                    work.run();
                    inbox.post(Event::Computed(id));
                });
            }
            Effect::Meet(peer) => {
                if self.links.get(&peer.id()).is_none_or(|(address, _)| *address != peer.peer_address) {
                    let link = Link::new(self.peers.clone(), peer.clone(), self.inbox.clone());
                    self.links.insert(peer.id(), (peer.peer_address.clone(), link));
                }
                self.peers.meet(peer);
            }
            Effect::StoreFormats(formats) => self.peers.learn_formats(formats),
            Effect::Stopped => self.stopped = true,
        }
    }
}
