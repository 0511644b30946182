//! Connections to nodes. A node that offers it gets a few shared ones, and any other a plain one for each open request, up to a limit.

use crate::{
    lanes::{self, Lane, Lanes, Unopened},
    payload::Body,
    plain::{self, Plain},
    routes::Url,
};
use bytes::Bytes;
use http::{HeaderValue, Request, Response, header};
use hyper::body::{Body as _, Frame, SizeHint};
use oncekv_calls::{Connection, OFFER, Outgoing, PROTOCOL, RequestHead};
use std::{
    collections::BTreeMap,
    error::Error,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

/// A longer body has a connection of its own, which costs little beside it.
const MOST_SHARED_BYTES: u64 = 4 << 20;
/// So many requests go to a node before it has shown whether it shares connections. Others wait for that.
const FIRST_REQUESTS: usize = 4;
/// A node may keep a new connection waiting for 3 s, and so may the network.
const UPGRADE_TIME: Duration = Duration::from_secs(7);
const HELLO_TIME: Duration = Duration::from_secs(1);
/// A caller waits no longer for both, since their task may be on a runtime that rests.
const OPENING_TIME: Duration = UPGRADE_TIME.saturating_add(HELLO_TIME.saturating_mul(2));

pub(crate) type Cause = Arc<dyn Error + Send + Sync>;

pub(crate) enum Failure {
    /// The node has not got the request, and never will.
    NotSent(Cause),
    Broken(Cause),
}

/// In a request's extensions: it needs a connection of its own, since its body may be slow, or its answer long in coming.
#[derive(Clone)]
pub(crate) struct Alone;

/// How far a request has got.
#[derive(Default)]
pub(crate) struct Sending {
    /// Set before any of it can leave.
    pub is_connected: AtomicBool,
    /// It has had its turn at a plain connection, so its sender must see whether that stalls. A shared one fails by itself.
    pub is_plain: AtomicBool,
}

pub(crate) struct Pool {
    plain: Plain,
    may_share: bool,
    nodes: Mutex<BTreeMap<Url, Node>>,
}

struct Node {
    /// Closed once any request to it has ended.
    first_requests: Arc<Semaphore>,
    /// Its name as `Host`, if its last plain answer offered to share.
    offered_by: Option<HeaderValue>,
    lanes: Lanes,
    /// Whether the last try at sharing has failed, as it does through a proxy. `None` until one has ended.
    is_declined: Option<bool>,
}

enum Way {
    Shared(HeaderValue),
    Plain,
    Unknown(Arc<Semaphore>),
}

enum Choice {
    /// With the request's head, and the length of its body.
    Shared(Arc<Connection<Body>>, Vec<u8>, usize),
    /// It may be one of the first requests, and may have found an idle connection.
    Plain(Option<OwnedSemaphorePermit>, Option<plain::Connection>),
}

impl From<oncekv_calls::Failure> for Failure {
    fn from(failure: oncekv_calls::Failure) -> Self {
        match failure {
            oncekv_calls::Failure::NotTaken(_) => Self::NotSent(Arc::new(failure)),
            oncekv_calls::Failure::Broken(_) => Self::Broken(Arc::new(failure)),
        }
    }
}

/// An answer's body.
pub(crate) enum Answer {
    Plain(plain::Answer),
    Shared(oncekv_calls::Answer<Body>),
}

impl Pool {
    pub fn new(plain: Plain, may_share: bool) -> Self {
        Self { plain, may_share, nodes: Mutex::default() }
    }

    fn nodes(&self) -> MutexGuard<'_, BTreeMap<Url, Node>> {
        self.nodes.lock().expect("nothing panics under this lock")
    }

    /// The request has only a path. Dropping the future withdraws it.
    pub async fn send(
        &self,
        url: &Url,
        mut request: Request<Body>,
        sending: &Sending,
    ) -> Result<Response<Answer>, Failure> {
        let (_first, idle) = match self.choose(url, &mut request).await? {
            Choice::Plain(first, idle) => (first, idle),
            Choice::Shared(connection, head, body_bytes) => {
                let pending = connection.call(Outgoing { head, body: request.into_body(), body_bytes })?;
                drop(connection);
                sending.is_connected.store(true, Relaxed);
                return Ok(pending.answer().await?.map(Answer::Shared));
            }
        };
        let response = Box::pin(self.plain.send(url, idle, request, sending)).await;
        if self.may_share {
            self.note_offer(url, response.as_ref().ok());
        }
        Ok(response?.map(Answer::Plain))
    }

    async fn choose(&self, url: &Url, request: &mut Request<Body>) -> Result<Choice, Failure> {
        const PLAIN: Result<Choice, Failure> = Ok(Choice::Plain(None, None));
        let stated = || request.headers().get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok();
        let size = request.body().size_hint().exact().or_else(stated).filter(|&size| size <= MOST_SHARED_BYTES);
        let Some(size) = size.filter(|_| self.may_share && request.extensions().get::<Alone>().is_none()) else {
            return PLAIN;
        };
        let host = loop {
            match self.way_to(url) {
                Way::Shared(host) => break host,
                Way::Plain => return PLAIN,
                Way::Unknown(first_requests) => {
                    if let Ok(place) = Box::pin(first_requests.acquire_owned()).await {
                        return Ok(Choice::Plain(Some(place), None));
                    }
                }
            }
        };
        request.headers_mut().insert(header::HOST, host);
        let Some(head) = RequestHead::encode(request, size) else { return PLAIN };
        let connection = match self.lane_to(url, size as usize) {
            Some(Lane::Open(connection)) => connection,
            // So a lone caller never waits for an upgrade. A crowd does, or it would take the connections that probes make.
            Some(Lane::Opening(_)) if let idle @ Some(_) = self.plain.reuse_if_quiet(url) => {
                return Ok(Choice::Plain(None, idle));
            }
            Some(Lane::Opening(opening)) => match Box::pin(timeout(OPENING_TIME, opening)).await {
                Ok(Ok(connection)) => connection,
                Ok(Err(Unopened::NoConnection(cause))) => return Err(Failure::NotSent(cause)),
                Ok(Err(Unopened::Declined(_))) | Err(_) => return PLAIN,
            },
            None => return PLAIN,
        };
        Ok(Choice::Shared(connection, head, size as usize))
    }

    fn way_to(&self, url: &Url) -> Way {
        let mut nodes = self.nodes();
        let Some(node) = nodes.get(url) else {
            return Way::Unknown(nodes.entry(url.clone()).or_default().first_requests.clone());
        };
        match &node.offered_by {
            _ if !node.first_requests.is_closed() => Way::Unknown(node.first_requests.clone()),
            Some(host) => Way::Shared(host.clone()),
            None => Way::Plain,
        }
    }

    /// `None` if the node has just declined.
    fn lane_to(&self, url: &Url, body_bytes: usize) -> Option<Lane> {
        let mut nodes = self.nodes();
        let node = nodes.get_mut(url)?;
        let lane = node.lanes.choose(body_bytes, || lanes::open(share(self.plain.clone(), url.clone())));
        if !matches!(lane, Some(Lane::Opening(_))) {
            node.is_declined = Some(lane.is_none());
        }
        lane
    }

    /// Nothing else shows a proxy that adds no header.
    pub fn has_been_declined(&self) -> bool {
        self.nodes().values().any(|node| node.is_declined == Some(true))
    }

    /// Makes sure that [that](Self::has_been_declined) goes by a try at this address, if it has offered to share.
    pub async fn try_sharing(&self, url: &Url) {
        let is_untried =
            self.nodes().get(url).is_some_and(|node| node.offered_by.is_some() && node.is_declined.is_none());
        if is_untried
            && let Some(Lane::Opening(opening)) = self.lane_to(url, 0)
            && let Ok(Err(Unopened::Declined(_))) = timeout(OPENING_TIME, opening).await
        {
            self.nodes().entry(url.clone()).or_default().is_declined = Some(true);
        }
    }

    fn note_offer(&self, url: &Url, response: Option<&Response<plain::Answer>>) {
        let mut nodes = self.nodes();
        let node = nodes.entry(url.clone()).or_default();
        if let Some(response) = response {
            let offers = response.headers().get(OFFER).is_some_and(|protocol| protocol == PROTOCOL);
            node.offered_by = offers.then(|| response.body().host());
        }
        node.first_requests.close();
    }
}

impl Default for Node {
    fn default() -> Self {
        let (offered_by, lanes, is_declined) = Default::default();
        Self { first_requests: Semaphore::new(FIRST_REQUESTS).into(), offered_by, lanes, is_declined }
    }
}

async fn share(plain: Plain, url: Url) -> Result<(Connection<Body>, impl Future<Output = ()>), Unopened> {
    let upgrade = async {
        let (mut stream, host) = plain.dial(&url).await?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(plain::socket_of(&stream)).set_tcp_notsent_lowat(oncekv_calls::UNSENT_BYTES)?;
        Ok(oncekv_calls::upgrade(&mut stream, host.as_bytes()).await.unwrap_or(false).then_some(stream))
    };
    let late = Err(Box::<dyn Error + Send + Sync>::from("the node did not take the connection in time"));
    let (stream, declined) =
        (timeout(UPGRADE_TIME, upgrade).await.unwrap_or(late), || Unopened::Declined(Instant::now()));
    let stream = stream.map_err(|cause| Unopened::NoConnection(cause.into()))?.ok_or_else(declined)?;
    timeout(HELLO_TIME, Connection::open(stream)).await.ok().and_then(Result::ok).ok_or_else(declined)
}

impl hyper::body::Body for Answer {
    type Data = Bytes;
    type Error = Box<dyn Error + Send + Sync>;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        match self.get_mut() {
            Self::Plain(body) => Pin::new(body).poll_frame(cx).map_err(Into::into),
            Self::Shared(body) => Pin::new(body).poll_frame(cx).map_err(Into::into),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Plain(body) => body.size_hint(),
            Self::Shared(body) => body.size_hint(),
        }
    }
}
