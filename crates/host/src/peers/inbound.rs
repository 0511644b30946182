//! Takes connections from peers: decides who may come in, and hands their messages to the node.

use super::{
    HELLO_TIMEOUT, Peers, frame,
    hello::{self, Card, Hello, Purpose, Refusal, Reply, Welcome},
    socket::{self, Stream},
};
use crate::inbox::Inbox;
use anyhow::{Context, Result};
use oncekv_node::Event;
use oncekv_types::NodeInfo;
use oncekv_wire::Lane;
use std::{convert::Infallible, io, pin::pin, sync::Arc, time::Duration};
use tokio::{
    io::BufReader,
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

/// Small, so that most of a large value is read straight into its own memory.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Three for each of a thousand peers, and as many again.
const MAX_CONNECTIONS: usize = 6000;
/// Large messages from all peers share this much in each lane, or a hundred peers could each be sending 16 MiB at once.
pub const ARRIVING_BYTES: usize = 32 << 20;
const LARGE_BYTES: usize = 2 << 20;
/// A large message gives up its room once its sender has taken this long, so that a paused peer stops no other.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(5);

impl Peers {
    /// Dropping this closes every connection that it took.
    pub async fn listen(self: Arc<Self>, listener: Arc<TcpListener>) -> Infallible {
        let (mut connections, mut quiet_until) = (JoinSet::new(), Instant::now());
        loop {
            let failure = tokio::select! {
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                    Ok((tcp, from)) => {
                        let served = self.clone().serve(tcp);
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
        let accepts =
            !matches!(hello.purpose, Purpose::Probe) && self.state.lock().members.contains_key(&hello.from.info.id());
        let verdict = self.judge(&hello).await.and_then(|()| match hello.purpose {
            Purpose::Link { lane, .. } => self.open_lane(&hello.from.info, lane).map(|way_in| Some((lane, way_in))),
            Purpose::Probe | Purpose::Ask => Ok(None),
        });
        if verdict.is_ok() && matches!(hello.purpose, Purpose::Ask) && hello.cluster_id.is_some() {
            self.introduce(hello.from.info.clone());
        }
        let standing = matches!(hello.purpose, Purpose::Ask).then(|| self.standing());
        let reply: Reply = verdict.clone().map(|_| Welcome { from: self.card(), standing, accepts });
        hello::send(&mut stream, &reply).await?;

        let Ok(Some((lane, (inbox, session)))) = verdict else { return Ok(()) };
        let peer = hello.from.info;
        let Some(Err(error)) = session.run_until_cancelled(self.receive(stream, &peer, lane, &inbox)).await else {
            return Ok(());
        };
        // When another lane breaks, its sender closes the control lane too.
        if lane == Lane::Control {
            inbox.post(Event::LinkDown(peer.id()));
        }
        Err(error.context(peer.name))
    }

    async fn receive(&self, stream: Stream, peer: &NodeInfo, lane: Lane, inbox: &Inbox) -> Result<Infallible> {
        let (mut stream, from) = (BufReader::with_capacity(READ_BUFFER_BYTES, stream), peer.id());
        loop {
            let head = frame::read_head(&mut stream).await?;
            let weight_bytes = head.weight_bytes();
            let value_bytes: usize = head.value_sizes().iter().sum();
            if value_bytes <= LARGE_BYTES {
                inbox.deliver(from, lane, frame::read_values(&mut stream, head).await?, weight_bytes).await;
                continue;
            }
            let room = self.arriving[lane as usize].acquire_many(value_bytes.min(ARRIVING_BYTES) as u32).await?;
            let mut values = pin!(frame::read_values(&mut stream, head));
            let message = match timeout(ARRIVAL_TIME, &mut values).await {
                Ok(message) => message,
                Err(_slow) => {
                    drop(room);
                    values.await
                }
            };
            inbox.deliver(from, lane, message?, weight_bytes).await;
        }
    }

    async fn judge(&self, hello: &Hello) -> Result<(), Refusal> {
        let ids_differ = self.state.lock().cluster_id().zip(hello.cluster_id).is_some_and(|(own, its)| own != its);
        if hello.cluster != self.cluster || ids_differ {
            return Err(Refusal::OtherCluster(self.cluster.clone()));
        }
        match hello.purpose {
            Purpose::Probe => Ok(()),
            Purpose::Link { to, .. } if to != self.info.id() => Err(Refusal::OtherNode(self.info.name.clone())),
            Purpose::Ask | Purpose::Link { .. } => match self.namesake(&hello.from).await {
                Some(other) if other.outranks(&hello.from) => Err(Refusal::NameTaken(other.info)),
                _ => self.card().agree(&hello.from),
            },
        }
    }

    /// Another live process with the caller's name. A node that has only moved leaves none at its old address.
    async fn namesake(&self, caller: &Card) -> Option<Card> {
        let other = if caller.info.name == self.info.name {
            self.card()
        } else {
            let known_at = self.state.lock().members.get(&caller.info.id())?.peer_address.clone();
            let old_address = Some(known_at).filter(|known| *known != caller.info.peer_address)?.parse().ok()?;
            timeout(PROBE_TIMEOUT, self.dial(&old_address, Purpose::Probe)).await.ok()?.ok()?.1.from
        };
        (other.info.name == caller.info.name && other.boot != caller.boot).then_some(other)
    }

    fn open_lane(&self, caller: &NodeInfo, lane: Lane) -> Result<(Inbox, CancellationToken), Refusal> {
        let mut state = self.state.lock();
        state.callers.insert(caller.id(), caller.clone());
        let inbox = state.inbox.clone().ok_or(Refusal::NotReady)?;
        if lane == Lane::Control {
            // The peer has given up its earlier connections, though we may never have heard them close.
            state.sessions.remove(&caller.id()).inspect(CancellationToken::cancel);
            inbox.post(Event::Met(caller.clone()));
        }
        Ok((inbox, state.sessions.entry(caller.id()).or_default().clone()))
    }
}

/// Callers do that when they stop, or have had their answer from someone else.
fn is_hang_up(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof))
}
