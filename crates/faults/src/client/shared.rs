//! Sends requests as calls, on one shared connection to each node, which many clients use at once.

use super::{Access, PATIENCE, Reply, Silence};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use oncekv_calls::{Connection, Failure, Outgoing, RequestHead};
use std::{
    collections::HashMap,
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{
    net::TcpStream,
    runtime::Runtime,
    sync::Mutex,
    task::AbortHandle,
    time::{Instant, timeout, timeout_at},
};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;
use ureq::http::{Request, header, uri::Authority};

/// The others keep a connection of their own, so that both kinds meet on the same keys.
const SHARED_ODDS: f64 = 0.6;
/// A node of the last release may be replaced at any time.
const DECLINED_FOR: Duration = Duration::from_secs(1);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("threads can be started")
});

pub struct Shared {
    tls: Option<TlsConnector>,
    /// That a connection breaks just before a call, under all those that it has.
    break_odds: f64,
    nodes: parking_lot::Mutex<HashMap<Authority, Arc<Mutex<Node>>>>,
}

#[derive(Default)]
enum Node {
    #[default]
    Unconnected,
    Declined(Instant),
    Connected(Connection<Full<Bytes>>, AbortHandle),
}

impl Shared {
    pub fn new(access: &Access, break_odds: f64) -> Arc<Self> {
        Arc::new(Self { tls: access.connector(), break_odds, nodes: Default::default() })
    }

    /// `None` if the request is to go over plain HTTP. It calls `on_answer` as the answer begins.
    pub(super) fn send(
        &self,
        request: &Request<&[u8]>,
        patience: Duration,
        on_answer: impl FnOnce(),
    ) -> Option<Result<Reply, Silence>> {
        let authority = request.uri().authority().filter(|_| rand::random_bool(SHARED_ODDS))?;
        let mut call = request.clone().map(Bytes::copy_from_slice);
        call.headers_mut().insert(header::HOST, authority.as_str().try_into().expect("it is plain text"));
        let body_bytes = call.body().len();
        let head = RequestHead::encode(&call, body_bytes as u64)?;
        let call = Outgoing { head, body: Full::new(call.into_body()), body_bytes };
        let (node, end) = (self.nodes.lock().entry(authority.clone()).or_default().clone(), Instant::now() + patience);
        RUNTIME.block_on(async {
            let begin = async {
                let mut node = node.lock().await;
                self.connect(&mut node, authority).await?;
                let Node::Connected(connection, _) = &*node else { return Ok(None) };
                connection.call(call).map(Some).map_err(io::Error::other)
            };
            let Ok(Ok(pending)) = timeout_at(end, begin).await else { return Some(Err(Silence::NeverTaken)) };
            let (head, mut stream) = match timeout_at(end, pending?.answer()).await {
                Ok(Ok(answer)) => answer.into_parts(),
                Ok(Err(Failure::NotTaken(_))) => return Some(Err(Silence::NeverTaken)),
                Ok(Err(Failure::Broken(_))) | Err(_) => return Some(Err(Silence::Lost)),
            };
            on_answer();
            let mut body = Vec::new();
            let read = async {
                while let Some(frame) = stream.frame().await {
                    body.extend_from_slice(&frame?.into_data().unwrap_or_default());
                }
                Ok::<_, Failure>(())
            };
            let whole = timeout(PATIENCE * 2, read).await == Ok(Ok(()));
            Some(Ok(Reply { status: head.status.as_u16(), headers: head.headers, body, whole }))
        })
    }

    async fn connect(&self, node: &mut Node, authority: &Authority) -> io::Result<()> {
        match node {
            Node::Connected(_, driver) if rand::random_bool(self.break_odds) => driver.abort(),
            Node::Connected(connection, _) if connection.is_fit() => return Ok(()),
            Node::Declined(at) if at.elapsed() < DECLINED_FOR => return Ok(()),
            _ => {}
        }
        *node = Node::Unconnected;
        let tcp = TcpStream::connect(authority.as_str()).await?;
        tcp.set_nodelay(true)?;
        let mut stream = match &self.tls {
            None => Either::Left(tcp),
            Some(tls) => Either::Right(
                tls.connect(authority.host().to_owned().try_into().map_err(io::Error::other)?, tcp).await?,
            ),
        };
        *node = match oncekv_calls::upgrade(&mut stream, authority.as_str().as_bytes()).await? {
            true => Connection::open(stream)
                .await
                .map(|(it, driver)| Node::Connected(it, tokio::spawn(driver).abort_handle()))?,
            false => Node::Declined(Instant::now()),
        };
        Ok(())
    }
}
