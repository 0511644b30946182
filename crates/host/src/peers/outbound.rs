//! Sends messages to one peer. If any lane breaks, all are closed, what waits is dropped, and the node is told.

use super::{Peers, frame::Batch, hello::Purpose, loss::Loss, progress::Gauge, relief::Relief, socket};
use crate::{inbox::Inbox, shared_task::SharedTask};
use anyhow::{Context, Result, anyhow, bail};
use futures_util::future::try_join_all;
use oncekv_node::Event;
use oncekv_types::{NodeId, NodeInfo};
use oncekv_wire::{Lane, Message};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    mem::{replace, take},
    os::fd::RawFd,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{
        Notify, SetOnce,
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    },
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The node keeps well below this. Should a lane hold so much all the same, the link is broken, so that both ends
/// know that messages were lost.
const MAX_QUEUED_BYTES: u64 = 256 << 20;
const LOSS_LOOK_EVERY: Duration = Duration::from_secs(1);
/// A link is closed after so many of those looks with nothing sent, not even a ping or a pong. So neither end needs the other.
const IDLE_AFTER_LOOKS: u32 = 5;
/// A connection that fails sooner was closed, and has not lost the frame.
const LARGE_FRAME_PATIENCE: Duration = Duration::from_secs(2);
const LOSES_LARGE: &str = "small packets reach it and large ones don't; check the MTU along the way";
/// A small part of a feed's window. The follower's answer to so much wakes the node soon enough.
const FEW_BYTES: u64 = 64 << 10;
/// Writing this much takes about as long as waking the link's task.
const HELPED_BYTES: u64 = 64 << 10;
const BATCH_BYTES: u64 = 1 << 20;

/// Messages of one lane that were sent together.
type Parcel = (Vec<Message>, PlaceInQueue);

/// Why a link that works is closed. The next message opens it again.
#[derive(Debug, thiserror::Error)]
#[error("it is idle")]
struct Idle;

/// Dropping it closes the connections at once.
pub struct Link {
    lanes: [Outlet; 3],
    overflowed: Arc<Notify>,
    task: AbortOnDropHandle<()>,
}

/// The node's end of a lane.
struct Outlet {
    queue: UnboundedSender<Parcel>,
    backlog: Arc<Backlog>,
    unflushed: Option<Parcel>,
    writer: Arc<SharedTask<io::Result<()>>>,
}

struct Backlog {
    lane: Lane,
    peer: NodeId,
    bytes: AtomicU64,
    inbox: Inbox,
}

/// Dropped when its message has been written or given up, which is how the node hears of either exactly once.
struct PlaceInQueue {
    bytes: u64,
    /// What the node counts for it.
    counted_bytes: u64,
    backlog: Arc<Backlog>,
}

impl PlaceInQueue {
    /// Takes over another of the same lane, so that the node hears once of a whole batch.
    fn absorb(&mut self, mut other: Self) {
        self.bytes += take(&mut other.bytes);
        self.counted_bytes += take(&mut other.counted_bytes);
    }
}

impl Drop for PlaceInQueue {
    fn drop(&mut self) {
        self.backlog.bytes.fetch_sub(self.bytes, Relaxed);
        let (bytes, Backlog { peer, lane, inbox, .. }) = (self.counted_bytes, &*self.backlog);
        let drained = Event::Drained { peer: *peer, lane: *lane, bytes };
        match (lane, bytes) {
            (_, 0) => {}
            (Lane::Log, ..=FEW_BYTES) => inbox.leave(drained),
            _ => inbox.post(drained),
        }
    }
}

struct Queue {
    lane: Lane,
    parcels: Mutex<UnboundedReceiver<Parcel>>,
    writer: Arc<SharedTask<io::Result<()>>>,
    backlog: Arc<Backlog>,
    /// Since the last look for losses.
    batches: AtomicU32,
}

impl Queue {
    async fn next(&self) -> Option<Parcel> {
        poll_fn(|context| self.parcels.lock().poll_recv(context)).await
    }

    fn try_next(&self) -> Option<Parcel> {
        self.parcels.lock().try_recv().ok()
    }
}

impl Outlet {
    fn flush(&mut self) {
        let Some(parcel) = self.unflushed.take() else { return };
        let queue = || _ = self.queue.send(parcel);
        if self.backlog.bytes.load(Relaxed) <= HELPED_BYTES { self.writer.help(queue) } else { queue() }
    }
}

impl Link {
    pub fn new(peers: Arc<Peers>, to: NodeInfo, inbox: Inbox) -> Self {
        let mut receivers = Vec::new();
        let lanes = Lane::ALL.map(|lane| {
            let ((queue, parcels), writer) = (unbounded_channel(), Arc::new(SharedTask::default()));
            let backlog = Arc::new(Backlog { lane, peer: to.id(), bytes: AtomicU64::new(0), inbox: inbox.clone() });
            receivers.push(Arc::new(Queue {
                lane,
                parcels: parcels.into(),
                writer: writer.clone(),
                backlog: backlog.clone(),
                batches: 0.into(),
            }));
            Outlet { queue, backlog, unflushed: None, writer }
        });
        let overflowed = Arc::new(Notify::new());
        let work = peers.relief.clone().run(run(peers, to, inbox, receivers, overflowed.clone()));
        let task = AbortOnDropHandle::new(tokio::spawn(work));
        Self { lanes, overflowed, task }
    }

    /// It may wait for [`Link::flush`].
    pub fn send(&mut self, message: Message) {
        let lane = &mut self.lanes[message.lane() as usize];
        let counted_bytes = message.counted_bytes();
        let bytes = counted_bytes.unwrap_or_else(|| message.weight_bytes());
        if lane.backlog.bytes.fetch_add(bytes, Relaxed) >= MAX_QUEUED_BYTES {
            self.overflowed.notify_one();
        }
        let empty = || (Vec::new(), PlaceInQueue { bytes: 0, counted_bytes: 0, backlog: lane.backlog.clone() });
        let (messages, place) = lane.unflushed.get_or_insert_with(empty);
        messages.push(message);
        place.bytes += bytes;
        place.counted_bytes += counted_bytes.unwrap_or(0);
        if place.bytes >= BATCH_BYTES {
            lane.flush();
        }
    }

    /// The caller writes what is little and needs no wait, and the link's task the rest.
    pub fn flush(&mut self) {
        self.lanes.iter_mut().for_each(Outlet::flush);
    }

    /// Sends what waits, and closes.
    pub async fn finish(self) {
        drop(self.lanes);
        let _ = self.task.await;
    }
}

async fn run(peers: Arc<Peers>, to: NodeInfo, inbox: Inbox, queues: Vec<Arc<Queue>>, overflowed: Arc<Notify>) {
    let (mut last_error, loss) = (String::new(), Mutex::new(Loss::new(to.id(), inbox.clone())));
    loop {
        let session = Session {
            peers: &peers,
            to: &to,
            queues: &queues,
            loss: &loss,
            wanted: SetOnce::new(),
            control_up: SetOnce::new(),
        };
        let pumped = tokio::select! {
            biased;
            () = overflowed.notified() => Err(anyhow!("too many messages are waiting for it")),
            pumped = try_join_all(queues.iter().map(|queue| session.pump(queue))) => pumped,
        };
        let Err(error) = pumped else { return };
        if !error.is::<Idle>() {
            peers.link_failed.notify_one();
            let error = format!("{error:#}");
            if session.control_up.initialized() || error != last_error {
                tracing::info!(peer = to.name, address = to.peer_address, error, "no link to a peer");
            }
            last_error = error;
        }
        for queue in &queues {
            while queue.try_next().is_some() {}
        }
        inbox.post(Event::LinkDown(to.id()));
        sleep(RETRY_PAUSE).await;
    }
}

/// Lists a peer as linked for as long as it lives.
struct OpenLink<'a>(&'a Peers, NodeId);

impl<'a> OpenLink<'a> {
    fn note(peers: &'a Peers, to: NodeId) -> Self {
        peers.state.lock().linked.insert(to);
        Self(peers, to)
    }
}

impl Drop for OpenLink<'_> {
    fn drop(&mut self) {
        self.0.state.lock().linked.remove(&self.1);
    }
}

/// The lanes from one attempt to connect until the first failure.
struct Session<'a> {
    peers: &'a Peers,
    to: &'a NodeInfo,
    queues: &'a [Arc<Queue>],
    loss: &'a Mutex<Loss>,
    wanted: SetOnce<()>,
    control_up: SetOnce<()>,
}

impl Session<'_> {
    /// Returns once the queue is closed and empty. The control lane opens first, whichever lane is wanted.
    async fn pump(&self, queue: &Arc<Queue>) -> Result<()> {
        let is_control = queue.lane == Lane::Control;
        let next = tokio::select! {
            biased;
            Some(first) = queue.next() => Some(first),
            _ = self.wanted.wait(), if is_control => None,
            else => return Ok(()),
        };
        if !is_control {
            let _ = self.wanted.set(());
            self.control_up.wait().await;
        }
        let (purpose, began) = (Purpose::Link { to: self.to.id(), lane: queue.lane }, Instant::now());
        let dialled = self.peers.dial(&self.to.peer_address.parse()?, purpose).await;
        let (stream, _) = dialled.inspect_err(|_| self.loss.lock().note_failed_call())?;
        // A greeting takes two round trips at least.
        let gauge = Arc::new(Gauge::new(queue.lane, began.elapsed() / 2));
        let (socket, (reports, mut lane)) = (socket::handle(&stream), socket::split(stream));
        let mut watch = pin!(gauge.watch(reports));
        if is_control {
            let began = Instant::now();
            let tried = tokio::select! {
                Err(error) = &mut watch => Err(error),
                tried = try_large_frame(&mut lane, &gauge) => tried,
            };
            let loses_large = tried.is_err() && began.elapsed() >= LARGE_FRAME_PATIENCE;
            self.loss.lock().set_loses_large(loses_large);
            tried.context(if loses_large { LOSES_LARGE } else { "just after its greeting" })?;
        }
        let _ = self.control_up.set(());
        let _open = is_control.then(|| OpenLink::note(self.peers, self.to.id()));

        tokio::select! {
            biased;
            Err(error) = &mut watch => match error.downcast_ref().map(io::Error::kind) {
                Some(io::ErrorKind::UnexpectedEof) => bail!("it closed the connection"),
                _ => return Err(error),
            },
            sent = queue.writer.run(Box::pin(send_all(next, queue.clone(), lane, gauge.clone(), self.peers.relief.clone()))) => sent?,
            Err(error) = self.keep_looking(socket), if is_control => return Err(error),
        }
        // To close with a report unread would reset the connection, and might lose the last messages.
        let _closed = watch.await;
        Ok(())
    }

    /// Counts the losses on the control lane's socket, and fails once the link is [`Idle`].
    async fn keep_looking(&self, socket: RawFd) -> Result<Infallible> {
        let (mut resent, mut idle_looks) = (0, 0);
        while idle_looks < IDLE_AFTER_LOOKS {
            sleep(LOSS_LOOK_EVERY).await;
            let batches = Vec::from_iter(self.queues.iter().map(|queue| queue.batches.swap(0, Relaxed)));
            let before = replace(&mut resent, socket::packets_resent(socket)?);
            // Each of that lane's batches is about one packet.
            self.loss.lock().note_look(batches[Lane::Control as usize], resent.wrapping_sub(before));
            let has_backlog = self.queues.iter().any(|queue| queue.backlog.bytes.load(Relaxed) > 0);
            // Only further looks can end the verdict that it loses packets.
            let is_used = has_backlog || batches.iter().any(|&count| count > 0) || self.loss.lock().is_lossy();
            idle_looks = if is_used { 0 } else { idle_looks + 1 };
        }
        Err(Idle.into())
    }
}

/// A link that passes only small packets would carry pings, and nothing of use. It is better down.
async fn try_large_frame(lane: &mut (impl AsyncWrite + Unpin), gauge: &Gauge) -> Result<()> {
    let mut batch = Batch::default();
    batch.push_filler();
    batch.write(lane, gauge).await?;
    while gauge.has_unread() {
        gauge.next_report().await;
    }
    Ok(())
}

/// Ends the lane once the queue is closed and empty.
async fn send_all(
    mut next: Option<Parcel>,
    queue: Arc<Queue>,
    mut lane: socket::Writer,
    gauge: Arc<Gauge>,
    relief: Arc<Relief>,
) -> io::Result<()> {
    let mut batch = Batch::default();
    while let Some((messages, mut places)) = if next.is_some() { next.take() } else { queue.next().await } {
        messages.into_iter().for_each(|message| batch.push(&message));
        while places.bytes < BATCH_BYTES
            && let Some((messages, place)) = queue.try_next()
        {
            messages.into_iter().for_each(|message| batch.push(&message));
            places.absorb(place);
        }
        batch.send(&mut lane, &gauge).await?;
        queue.batches.fetch_add(1, Relaxed);
        relief.note_carried(places.bytes);
    }
    lane.shutdown().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, folder::Folder, uptime::Uptime};
    use bytes::Bytes;
    use oncekv_types::Unique;
    use oncekv_wire::Op;
    use std::time::Instant;
    use tokio::{net::TcpListener, task::yield_now};

    /// Lets the link's task run first. No time need pass, so no timeout can be the cause.
    async fn is_broken(inbox: &Inbox) -> bool {
        for _ in 0..10 {
            yield_now().await;
        }
        let mut inputs = Vec::new();
        inbox.take(&mut inputs, Instant::now(), None);
        inputs.iter().any(|input| matches!(input, (Event::LinkDown(_), _)))
    }

    #[tokio::test]
    async fn a_link_is_closed_while_it_is_idle_and_opens_for_the_next_message() {
        let folder = tempfile::tempdir().unwrap();
        let [callee, caller] = ["n1", "n2"].map(|name| {
            let config = Config::new(name, "test", folder.path().join(name));
            Peers::new(&config, None, Uptime::start(), Folder::claim(&config).unwrap().into())
        });
        let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let to = NodeInfo { peer_address: listener.local_addr().unwrap().to_string(), ..callee.info.clone() };
        callee.admit(Inbox::default());
        tokio::spawn(callee.listen(listener));
        let mut link = Link::new(caller.clone(), to, Inbox::default());
        for (sends, is_open) in [(true, true), (false, false), (true, true)] {
            let began = Instant::now();
            while caller.state.lock().linked.is_empty() == is_open {
                assert!(began.elapsed() < Duration::from_secs(60), "it should be open by now: {is_open}");
                if sends {
                    link.send(Message::Call { id: Unique::default(), op: Op::ReadStates(Vec::new()) });
                    link.flush();
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    #[tokio::test]
    async fn a_full_lane_breaks_its_link_and_drops_what_waits() {
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let to = NodeInfo { peer_address: silent.local_addr().unwrap().to_string(), ..NodeInfo::default() };
        let folder = tempfile::tempdir().unwrap();
        let config = Config::new("n1", "test", folder.path());
        let peers = Peers::new(&config, None, Uptime::start(), Folder::claim(&config).unwrap().into());
        let inbox = Inbox::default();
        let mut link = Link::new(peers, to, inbox.clone());
        let op =
            Op::ListRows { source: Unique::default(), from: Bytes::from(vec![0; 1 << 20]), new_only: None, kind: None };
        let message = Message::Call { id: Unique::default(), op };

        for _ in 0..MAX_QUEUED_BYTES.div_ceil(message.weight_bytes()) {
            link.send(message.clone());
        }
        assert!(!is_broken(&inbox).await);
        link.send(message);
        assert!(is_broken(&inbox).await);
        assert!(link.lanes.iter().all(|lane| lane.backlog.bytes.load(Relaxed) == 0));
    }
}
