//! Connections of plain HTTP/1.1, each for one request at a time. The task that makes a request also drives its connection.
//!
//! hyper's own pool gives each connection a task, so a request changes threads twice, and its body once for each chunk.
//! See `journal/front-end-cpu.md`.

use crate::{
    lookups::Resolver,
    payload::Body,
    pool::{Alone, Failure, Sending},
    routes::Url,
};
use bytes::Bytes;
use futures_util::FutureExt;
use http::{HeaderValue, Request, Response, Uri, header};
use http_body_util::Either;
use hyper::{
    body::{Frame, Incoming, SizeHint},
    client::conn::http1,
};
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, Weak, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::BufReader,
    net::TcpStream,
    sync::Semaphore,
    task::{JoinHandle, unconstrained},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tower_service::Service;

/// Well under the time after which a node closes a quiet connection.
const KEEP_IDLE: Duration = Duration::from_secs(20);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// So many requests may wait for one node's answers. More would only slow both ends down, and so bring on yet more.
const MOST_OPEN: usize = 256;
/// So many connections are made to one node at once. Whoever waits for a turn at that mostly finds one that has come free.
const MOST_DIALS: usize = 8;
/// Or all would wait in turn to find that a node is gone.
const DIAL_TURN_TIME: Duration = Duration::from_secs(1);
/// rustls asks its socket for only 4 KiB at a time.
const TLS_READ_BYTES: usize = 32 << 10;

type Cause = Box<dyn std::error::Error + Send + Sync>;
pub(crate) type Stream = tokio_util::either::Either<TcpStream, Box<TlsStream<BufReader<TcpStream>>>>;
type Driver = Box<http1::Connection<TokioIo<Stream>, Body>>;

#[derive(Clone)]
pub(crate) struct Plain {
    tcp: HttpConnector<Resolver>,
    tls: TlsConnector,
    idle: Arc<Mutex<Idle>>,
}

#[derive(Default)]
struct Idle {
    /// Each with the end of its last use. The latest comes last.
    by_node: BTreeMap<Url, Vec<(Instant, Connection)>>,
    turns: BTreeMap<Url, Arc<Turns>>,
    sweeper: Option<JoinHandle<()>>,
}

/// One node's.
struct Turns {
    open: Semaphore,
    dials: Semaphore,
}

pub(crate) struct Connection {
    url: Url,
    host: HeaderValue,
    sender: http1::SendRequest<Body>,
    /// `None` once it has ended, or has a task of its own.
    driver: Option<Driver>,
}

/// An answer's body. If it has been read to its end, dropping it frees the connection for another request.
pub(crate) struct Answer {
    body: Incoming,
    connection: Option<Connection>,
    idle: Arc<Mutex<Idle>>,
}

#[cfg(target_os = "linux")]
pub(crate) fn socket_of(stream: &Stream) -> &TcpStream {
    match stream {
        Stream::Left(tcp) => tcp,
        Stream::Right(tls) => tls.get_ref().0.get_ref(),
    }
}

fn lock(idle: &Mutex<Idle>) -> MutexGuard<'_, Idle> {
    idle.lock().expect("nothing panics under this lock")
}

impl Connection {
    /// A request or a body gets any error.
    fn drive(&mut self, cx: &mut Context<'_>) {
        self.driver.take_if(|driver| driver.poll_unpin(cx).is_ready());
    }

    /// It first takes in whatever has happened since it was last driven.
    fn is_ready(&mut self) -> bool {
        self.driver.take_if(|driver| unconstrained(driver).now_or_never().is_some());
        self.sender.is_ready()
    }
}

impl Plain {
    pub fn new(tcp: HttpConnector<Resolver>, tls: TlsConnector) -> Self {
        Self { tcp, tls, idle: Arc::default() }
    }

    /// The request has only a path.
    pub async fn send(
        &self,
        url: &Url,
        idle: Option<Connection>,
        mut request: Request<Body>,
        sending: &Sending,
    ) -> Result<Response<Answer>, Failure> {
        let turns = self.turns(url);
        // These may stay open for hours.
        let is_alone = request.extensions().get::<Alone>().is_some();
        let _open = if is_alone { None } else { turns.open.acquire().await.ok() };
        sending.is_plain.store(true, Relaxed);
        let mut connection = match idle.or_else(|| self.reuse(url)) {
            Some(connection) => connection,
            None => Box::pin(self.connect(url, &turns)).await.map_err(|cause| Failure::NotSent(cause.into()))?,
        };
        sending.is_connected.store(true, Relaxed);
        // A long upload needs a core of its own, and must go on while its caller is busy.
        if let Either::Right(_) = request.body() {
            connection.driver.take().map(tokio::spawn);
        }
        request.headers_mut().insert(header::HOST, connection.host.clone());
        let mut response = pin!(connection.sender.send_request(request));
        let response = poll_fn(|cx| {
            connection.drive(cx);
            response.as_mut().poll(cx)
        });
        let response = response.await.map_err(|error| Failure::Broken(Arc::new(error)))?;
        Ok(response.map(|body| Answer { body, connection: Some(connection), idle: self.idle.clone() }))
    }

    fn turns(&self, url: &Url) -> Arc<Turns> {
        let new = || Arc::new(Turns { open: Semaphore::new(MOST_OPEN), dials: Semaphore::new(MOST_DIALS) });
        lock(&self.idle).turns.entry(url.clone()).or_insert_with(new).clone()
    }

    /// An idle connection, if no request is open on any other.
    pub fn reuse_if_quiet(&self, url: &Url) -> Option<Connection> {
        (self.turns(url).open.available_permits() == MOST_OPEN).then(|| self.reuse(url)).flatten()
    }

    fn reuse(&self, url: &Url) -> Option<Connection> {
        loop {
            let (used_at, mut connection) = lock(&self.idle).by_node.get_mut(url)?.pop()?;
            if used_at.elapsed() < KEEP_IDLE && connection.is_ready() {
                return Some(connection);
            }
        }
    }

    /// A new connection, and what its requests must name as `Host`.
    pub async fn dial(&self, url: &Url) -> Result<(Stream, HeaderValue), Cause> {
        let origin: Uri = url.parse()?;
        let authority = origin.authority().ok_or("the URL has no host")?;
        let (host, tcp) = (authority.as_str().try_into()?, self.tcp.clone().call(origin.clone()).await?.into_inner());
        let stream = match origin.scheme_str() {
            Some("http") => Stream::Left(tcp),
            _ => {
                let name = authority.host().trim_matches(['[', ']']).to_owned().try_into()?;
                Stream::Right(self.tls.connect(name, BufReader::with_capacity(TLS_READ_BYTES, tcp)).await?.into())
            }
        };
        Ok((stream, host))
    }

    async fn connect(&self, url: &Url, turns: &Turns) -> Result<Connection, Cause> {
        let _turn = timeout(DIAL_TURN_TIME, turns.dials.acquire()).await;
        if let Some(connection) = self.reuse(url) {
            return Ok(connection);
        }
        let (stream, host) = self.dial(url).await?;
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        let sweeper = &mut lock(&self.idle).sweeper;
        if sweeper.as_ref().is_none_or(JoinHandle::is_finished) {
            *sweeper = Some(tokio::spawn(sweep(Arc::downgrade(&self.idle))));
        }
        Ok(Connection { url: url.clone(), host, sender, driver: Some(Box::new(driver)) })
    }
}

/// Lets go of the connections that have been idle for too long, or that their nodes have closed.
async fn sweep(idle: Weak<Mutex<Idle>>) {
    loop {
        sleep(SWEEP_EVERY).await;
        let Some(idle) = idle.upgrade() else { return };
        lock(&idle).turns.retain(|_, turns| Arc::strong_count(turns) > 1);
        lock(&idle).by_node.retain(|_, connections| {
            connections.retain_mut(|(used_at, connection)| match used_at.elapsed() {
                unused if unused < SWEEP_EVERY => true,
                unused => unused < KEEP_IDLE && connection.is_ready(),
            });
            !connections.is_empty()
        });
    }
}

impl Answer {
    /// What its request named as `Host`.
    pub fn host(&self) -> HeaderValue {
        self.connection.as_ref().expect("only dropping takes it").host.clone()
    }
}

impl hyper::body::Body for Answer {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        if let frame @ Poll::Ready(_) = Pin::new(&mut self.body).poll_frame(cx) {
            return frame;
        }
        self.connection.as_mut().expect("only dropping takes it").drive(cx);
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        // One with a task of its own may be just about to get ready.
        let is_fit = |it: &mut Connection| {
            it.sender.is_ready() || it.is_ready() || (it.driver.is_none() && !it.sender.is_closed())
        };
        if let Some(connection) = self.connection.take_if(is_fit) {
            lock(&self.idle).by_node.entry(connection.url.clone()).or_default().push((Instant::now(), connection));
        }
    }
}
