//! Accepts connections and speaks HTTP/1.1 on them, within the gate's limits.
//!
//! A client that is refused while still sending gets to read why, and one that is busy when the node stops is told to
//! reconnect before its connection closes.

use crate::{Gate, MAX_HEAD_BYTES, Upload, deadline::Clock};
use http::{HeaderValue, Request, Response, header};
use hyper::{
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{
    convert::Infallible,
    error::Error,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tokio_util::{
    either::Either,
    io::{InspectReader, InspectWriter},
    sync::CancellationToken,
};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// How long we go on discarding a refused upload. Closing sooner would reset the connection, and lose our answer.
const LINGER: Duration = Duration::from_secs(10);
/// After a stop begins, how long a quiet connection may still bring a request.
const LAST_CALL: Duration = Duration::from_millis(500);
const TOO_MANY: &str = r#"{"error":"overloaded","message":"the node has too many connections; try again shortly"}"#;

/// Who a request came from. It is among every request's extensions.
#[derive(Clone, Default)]
pub struct Caller {
    pub(crate) hang_up: CancellationToken,
    /// Counts the connection's traffic, both ways.
    pub(crate) moved_bytes: Arc<AtomicUsize>,
    pub(crate) clock: Clock,
}

impl Gate {
    /// Answers requests on `listener` in the background, until the gate is drained.
    pub fn listen<H, F, B>(self: &Arc<Self>, listener: TcpListener, tls: Option<Arc<ServerConfig>>, handler: H)
    where
        H: Fn(Request<Upload>) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Response<B>> + Send + 'static,
        B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
    {
        let gate = self.clone();
        self.tasks.spawn(async move {
            loop {
                // Connections that the kernel has already accepted are served, also when stopping.
                let accepted = tokio::select! {
                    biased;
                    accepted = listener.accept() => accepted,
                    () = gate.draining.cancelled() => return,
                };
                match accepted {
                    Ok((socket, _)) => drop(gate.tasks.spawn(gate.clone().admit(socket, tls.clone(), handler.clone()))),
                    Err(error) => {
                        tracing::warn!(%error, "can't accept a connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
    }

    async fn admit<H, F, B>(self: Arc<Self>, socket: TcpStream, tls: Option<Arc<ServerConfig>>, handler: H)
    where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let place = self.connections.clone().try_acquire_owned();
        let patience = |full: Duration| if place.is_ok() { full } else { Duration::from_secs(1) };
        let _already_closed = socket.set_nodelay(true);
        let mut socket = TimeoutWriter::new(socket);
        socket.set_timeout(Some(self.limits.idle));
        let socket = pin!(socket);
        let mut stream = match tls {
            None => Either::Left(socket),
            Some(tls) => match timeout(patience(HANDSHAKE_TIME), TlsAcceptor::from(tls).accept(socket)).await {
                Ok(Ok(stream)) => Either::Right(Box::new(stream)),
                Ok(Err(error)) => return tracing::debug!(%error, "a TLS handshake failed"),
                Err(_) => return,
            },
        };
        let caller = Caller::default();
        if place.is_err() {
            let head = "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\nretry-after: 1";
            let length = TOO_MANY.len();
            let answer =
                format!("{head}\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n{TOO_MANY}");
            let _client_left = stream.write_all(answer.as_bytes()).await;
        } else if caller.hang_up.run_until_cancelled(self.converse(&mut stream, &caller, handler)).await.is_none() {
            return;
        }
        let linger = async {
            let _already_shut = stream.shutdown().await;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        tokio::select! {
            _ = timeout(patience(LINGER), linger) => {}
            () = self.last_call() => {}
        }
    }

    async fn last_call(&self) {
        self.draining.cancelled().await;
        sleep(LAST_CALL).await;
    }

    async fn converse<H, F, B>(&self, stream: impl AsyncRead + AsyncWrite + Unpin, caller: &Caller, handler: H)
    where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let service = service_fn(|request: Request<Incoming>| {
            let (mut head, body) = request.into_parts();
            let clock = Clock::default();
            let (upload, read_whole) = Upload::new(body, self.limits.idle, clock.clone());
            head.extensions.insert(Caller { clock, ..caller.clone() });
            let answer = handler(Request::from_parts(head, upload));
            async move {
                let mut response = answer.await;
                if self.is_draining() || !read_whole.load(Ordering::Relaxed) {
                    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, Infallible>(response)
            }
        });
        let count = |bytes: &[u8]| _ = caller.moved_bytes.fetch_add(bytes.len(), Ordering::Relaxed);
        let stream = InspectReader::new(InspectWriter::new(stream, count), count);
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(self.limits.idle)
                .max_buf_size(MAX_HEAD_BYTES)
                .max_header_size(MAX_HEAD_BYTES)
                // A request whose client has left still runs to its end, so that its bytes stay counted.
                .half_close(true)
                // Bodies are queued and not copied, so that they hold their lease until they are sent.
                .writev(true)
                .serve_connection(TokioIo::new(stream), service)
        );
        let ended = tokio::select! {
            biased;
            ended = connection.as_mut() => ended,
            () = self.last_call() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = ended {
            tracing::debug!(%error, "a connection ended badly");
        }
    }
}
