//! Takes connections from peers: greets them, and hands their messages to the node.

use super::{
    HELLO_TIMEOUT, Peers, frame,
    hello::{self, Card, Purpose, Refusal, Reply, Standing, Welcome},
    progress::Tally,
    reader::Reader,
    relief::Relief,
    socket,
};
use crate::inbox::Inbox;
use anyhow::{Context, Result};
use oncekv_node::Event;
use oncekv_types::{NodeId, NodeInfo};
use oncekv_wire::Lane;
use std::{convert::Infallible, future::poll_fn, io, pin::pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::{io::InspectReader, sync::CancellationToken};

const READ_BUFFER_BYTES: usize = 16 << 10;
/// Many small values come at once on this lane.
const LOG_BUFFER_BYTES: usize = 64 << 10;
/// Three for each of a thousand peers, and as many again.
const MAX_CONNECTIONS: usize = 6000;
/// Large messages from all peers share this much in each lane, or a hundred peers could each be sending 16 MiB at once.
pub const ARRIVING_BYTES: usize = 32 << 20;
const LARGE_BYTES: usize = 2 << 20;
/// A large message gives up its room once its sender has taken this long, so that a paused peer stops no other.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(5);

impl Peers {
    /// Dropping this closes every connection that it took.
    pub async fn listen(self: Arc<Self>, listener: Arc<TcpListener>) -> Infallible {
        let (mut connections, mut quiet_until) = (JoinSet::new(), Instant::now());
        let mut watch_load = pin!(self.relief.watch());
        loop {
            let failure = tokio::select! {
                never = &mut watch_load => match never {},
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                    Ok((tcp, from)) => {
                        let served = self.relief.clone().run(self.clone().serve(tcp));
                        connections.spawn(async move { served.await.with_context(|| format!("from {from}")) });
                        None
                    }
                    Err(error) => {
                        sleep(Duration::from_millis(50)).await;
                        Some(error.into())
                    }
                },
                Some(ended) = connections.join_next() => ended.unwrap_or_else(|panic| Err(panic.into())).err(),
            };
            if let Some(error) = failure.filter(|error| !is_hang_up(error) && Instant::now() >= quiet_until) {
                tracing::warn!(error = format!("{error:#}"), "a connection to the peer port failed");
                quiet_until = Instant::now() + COMPLAINT_PAUSE;
            }
        }
    }

    async fn serve(self: Arc<Self>, tcp: TcpStream) -> Result<()> {
        let greeting = async {
            let mut stream = socket::accept(tcp, self.tls.as_deref()).await?;
            anyhow::Ok((hello::accept(&mut stream).await?, stream))
        };
        let (hello, mut stream) = timeout(HELLO_TIMEOUT, greeting).await.context("it did not greet us in time")??;
        let Some(hello) = hello else { return Ok(()) };
        let judged = self.judge(&hello).await;
        let standing = matches!(hello.purpose, Purpose::Ask).then(|| self.standing());
        let verdict = async {
            judged?;
            match (hello.purpose, &standing) {
                (Purpose::Link { lane, .. }, _) => {
                    let inbox = self.note_caller(&hello.from.info)?;
                    self.prepare_for_member(&hello.from).await?;
                    return Ok(Some((lane, self.open_lane(&hello.from, lane, &inbox)?, inbox)));
                }
                (_, Some(Standing::Running { .. })) if hello.cluster_id.is_some() => {
                    self.prepare_for_member(&hello.from).await?;
                    self.introduce(hello.from.info.clone());
                }
                (_, Some(Standing::Running { .. })) => self.prepare_for_joiner().await?,
                (_, Some(Standing::Fresh { .. })) => _ = self.state.lock().askers.insert(hello.from.boot),
                (_, Some(Standing::Opening) | None) => {}
            }
            Ok::<_, Refusal>(None)
        };
        let verdict = verdict.await;
        let reply: Reply = verdict.clone().map(|_| Welcome { from: self.card(), standing, accepts: true });
        hello::send(&mut stream, &reply).await?;

        let Ok(Some((lane, session, inbox))) = verdict else { return Ok(()) };
        let (peer, arriving) = (hello.from.info, &self.arriving[lane as usize]);
        let receiver = Receiver { from: peer.id(), lane, inbox: &inbox, arriving, relief: &self.relief };
        let received = receiver.run(stream);
        let Some(Err(error)) = session.run_until_cancelled(received).await else {
            return Ok(());
        };
        // Its sender may not know that the lane has broken, so the others are closed too. But a sender that closes
        // one by itself closes all, and they may still have its last messages.
        let is_closed = error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::UnexpectedEof);
        if !is_closed {
            session.cancel();
        }
        if lane == Lane::Control || !is_closed {
            inbox.post(Event::LinkDown(peer.id()));
        }
        Err(error.context(peer.name))
    }

    /// Refuses unless the node runs.
    fn note_caller(&self, caller: &NodeInfo) -> Result<Inbox, Refusal> {
        let mut state = self.state.lock();
        state.callers.insert(caller.id(), caller.clone());
        state.inbox.clone().ok_or(Refusal::NotReady)
    }

    fn open_lane(&self, card: &Card, lane: Lane, inbox: &Inbox) -> Result<CancellationToken, Refusal> {
        let (mut state, caller) = (self.state.lock(), &card.info);
        // The news may have come while it was being judged.
        if caller.is_among(&state.forgotten) || self.formats.borrow().encryption.check(caller).is_err() {
            return Err(Refusal::NotReady);
        }
        if lane == Lane::Control {
            // The peer has given up its earlier connections, though we may never have heard them close.
            state.sessions.remove(&caller.id()).inspect(CancellationToken::cancel);
            state.holders.insert(caller.id(), card.clone());
            inbox.post(Event::Met(caller.clone()));
        }
        Ok(state.sessions.entry(caller.id()).or_default().clone())
    }
}

/// One lane, after its greeting.
pub struct Receiver<'a> {
    pub from: NodeId,
    pub lane: Lane,
    pub inbox: &'a Inbox,
    /// Room for large messages.
    pub arriving: &'a Semaphore,
    /// The sender lends its pages, and knows an early report from a regular one.
    pub relief: &'a Relief,
}

impl Receiver<'_> {
    pub async fn run(&self, stream: impl AsyncRead + AsyncWrite) -> Result<Infallible> {
        let ((lane, reports), tally) = (tokio::io::split(stream), Tally::default());
        let lane = InspectReader::new(lane, |bytes| tally.note_bytes(bytes.len()));
        let buffer_bytes = if self.lane == Lane::Log { LOG_BUFFER_BYTES } else { READ_BUFFER_BYTES };
        let mut receive = pin!(self.receive(Reader::new(lane, buffer_bytes), &tally));
        // The node is woken once the lane has run dry, so that what was sent together shares a turn.
        let receive = poll_fn(|context| {
            let polled = receive.as_mut().poll(context);
            self.inbox.announce_delivered();
            polled
        });
        tokio::select! {
            biased;
            ended = receive => ended,
            never = tally.keep_reporting(self.lane, reports) => match never {},
        }
    }

    async fn receive(&self, mut stream: Reader<impl AsyncRead + Unpin>, tally: &Tally) -> Result<Infallible> {
        loop {
            let Some(head) = frame::read_head(&mut stream).await? else {
                tally.note_frame();
                tally.report_at_once();
                continue;
            };
            let weight_bytes = head.weight_bytes();
            let value_bytes: usize = head.value_sizes().iter().sum();
            if value_bytes > 0 {
                self.relief.note_carried(value_bytes as u64);
            }
            let mut values = pin!(frame::read_values(&mut stream, head));
            let (message, _room) = if value_bytes <= LARGE_BYTES {
                (values.await, None)
            } else {
                let room = tally.holding(self.arriving.acquire_many(value_bytes.min(ARRIVING_BYTES) as u32)).await?;
                match timeout(ARRIVAL_TIME, &mut values).await {
                    Ok(message) => (message, Some(room)),
                    Err(_slow) => {
                        drop(room);
                        (values.await, None)
                    }
                }
            };
            tally.note_frame();
            tally.holding(self.inbox.deliver(self.from, self.lane, message?, weight_bytes)).await;
        }
    }
}

/// Callers do that when they stop, or have had their answer from someone else.
fn is_hang_up(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, folder::Folder, peers::hello::Hello, uptime::Uptime};
    use socket2::{SockFilter, SockRef};
    use tokio::io::AsyncReadExt;

    /// Returns n1, and the control and log lanes that n2 has opened to it.
    async fn two_lanes(root: &tempfile::TempDir) -> (Arc<Peers>, TcpStream, TcpStream) {
        let [callee, caller] = ["n1", "n2"].map(|name| {
            let config = Config::new(name, "test", root.path().join(name));
            Peers::new(&config, None, Uptime::start(), Folder::claim(&config).unwrap().into())
        });
        let listener = Arc::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
        callee.admit(Inbox::default());
        tokio::spawn(callee.clone().listen(listener.clone()));
        let open = async |lane| {
            let mut tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let purpose = Purpose::Link { to: callee.info.id(), lane };
            let greeting = Hello { cluster: "test".into(), cluster_id: None, from: caller.card(), purpose };
            hello::exchange(&mut tcp, &greeting).await.unwrap().unwrap();
            tcp
        };
        (callee.clone(), open(Lane::Control).await, open(Lane::Log).await)
    }

    #[tokio::test]
    async fn a_peer_that_the_node_has_forgotten_must_call_again() {
        let root = tempfile::tempdir().unwrap();
        let (callee, mut control, _log) = two_lanes(&root).await;
        callee.forget(oncekv_types::NodeId::of("n2"));
        timeout(Duration::from_secs(30), control.read_u8()).await.expect("its lane stays open").unwrap_err();
    }

    #[tokio::test]
    async fn a_lane_whose_packets_are_all_lost_ends_the_others_from_that_peer() {
        let root = tempfile::tempdir().unwrap();
        let (_callee, mut control, log) = two_lanes(&root).await;
        let drop_all = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        SockRef::from(&log).attach_filter(&[drop_all]).unwrap();
        let ended = timeout(Duration::from_secs(60), control.read_u8()).await.expect("the dead lane went unnoticed");
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
