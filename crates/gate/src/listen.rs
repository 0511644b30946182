//! Accepts connections, within the gate's limits.
//!
//! A client that is refused while still sending gets to read why, and one that is busy when the node stops is told to
//! reconnect before its connection closes.

use crate::{
    Gate, Upload,
    connection::Ending,
    dating::{DatingListener, OPENED_AFTER},
    rare::rare,
    read_ahead::ReadAhead,
    socket::Link,
    stall::Watched,
};
use http::{Request, Response};
use hyper::body::Body;
use std::{
    error::Error,
    future::pending,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::OwnedSemaphorePermit,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tokio_util::{either::Either, sync::CancellationToken};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// How long we go on discarding a refused upload. Closing sooner would reset the connection, and lose our answer.
const LINGER: Duration = Duration::from_secs(10);
const SWAMPED_LINGER: Duration = Duration::from_millis(100);
/// A client that closes its half of the connection after the request looks like one that has left. So its write may still begin
/// for this long.
const HALF_CLOSE_GRACE: Duration = Duration::from_millis(500);
/// After a stop begins, how long a quiet connection may still bring a request.
const LAST_CALL: Duration = Duration::from_millis(500);
/// The reason of a refusal for too many connections or requests.
pub const NO_SEAT: &str = "connections";
const TOO_MANY: &str = r#"{"error":"overloaded","message":"the node has too many connections; try again shortly"}"#;
const NO_SEAT_HEADERS: [(&str, &str); 3] =
    [("retry-after", "1"), (oncekv_api::OVERLOAD, NO_SEAT), ("content-type", "application/json")];

impl Gate {
    /// The answer to a call that has found no seat.
    pub(crate) fn turn_away(&self) -> Response<String> {
        self.turned_away.fetch_add(1, Ordering::Relaxed);
        let answer = Response::builder().status(http::StatusCode::TOO_MANY_REQUESTS);
        let answer = NO_SEAT_HEADERS.into_iter().fold(answer, |answer, (name, text)| answer.header(name, text));
        answer.body(TOO_MANY.into()).expect("its headers are valid")
    }

    /// Answers requests on `listener` in the background, until the gate is drained.
    pub fn listen<H, F, B>(self: &Arc<Self>, listener: TcpListener, tls: Option<Arc<ServerConfig>>, handler: H)
    where
        H: Fn(Request<Upload>) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Response<B>> + Send + 'static,
        B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
    {
        let gate = self.clone();
        let mut listener = DatingListener::new(listener, self);
        self.tasks.spawn(async move {
            loop {
                let in_lobby = gate.lobby.clone().acquire_owned().await.expect("it is never closed");
                // Connections that the kernel has already accepted are served, also when stopping.
                let accepted = tokio::select! {
                    biased;
                    accepted = listener.accept() => accepted,
                    () = gate.draining.cancelled() => return,
                };
                match accepted {
                    Ok((socket, opened_after)) => {
                        let connection = gate.clone().admit(socket, in_lobby, tls.clone(), handler.clone());
                        gate.tasks.spawn(OPENED_AFTER.scope(opened_after, connection));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "can't accept a connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
    }

    /// Nobody may stay in the lobby then, or the kernel's backlog would take many such stays to pass through it.
    fn is_swamped(&self) -> bool {
        self.lobby.available_permits() < self.lobby_size / 2 && self.seats.has_just_run_out()
    }

    async fn admit<H, F, B>(
        self: Arc<Self>,
        socket: TcpStream,
        in_lobby: OwnedSemaphorePermit,
        tls: Option<Arc<ServerConfig>>,
        handler: H,
    ) where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let link = Arc::new(Link::default());
        link.note().address = socket.peer_addr().ok().map(|address| address.ip().to_canonical());
        let seat = if self.is_swamped() { None } else { self.seats.open(&link).await };
        let _until_refused = seat.is_none().then_some(in_lobby);
        let hung_up = pin!(link.hang_up.cancelled());
        tokio::select! {
            biased;
            () = self.attend(socket, tls, handler, &link, seat.is_some()) => {}
            () = rare(hung_up) => {}
        }
    }

    async fn attend<H, F, B>(
        &self,
        socket: TcpStream,
        tls: Option<Arc<ServerConfig>>,
        handler: H,
        link: &Arc<Link>,
        is_seated: bool,
    ) where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let patience = |full: Duration| if is_seated { full } else { Duration::from_secs(1) };
        let _already_closed = socket.set_nodelay(true);
        let socket = Watched::new(socket, self.limits.idle);
        let (closed, limit_unsent) = (pin!(socket.closed()), socket.unsent_limiter());
        let note_leaving = async {
            link.leave(HALF_CLOSE_GRACE.saturating_sub(rare(closed).await));
            pending().await
        };
        let mut stream = match tls {
            None => Either::Left(socket),
            Some(tls) => {
                let handshake = Box::pin(TlsAcceptor::from(tls).accept(ReadAhead::new(socket, &self.tls_buffers)));
                match timeout(patience(HANDSHAKE_TIME), handshake).await {
                    Ok(Ok(stream)) => Either::Right(Box::new(stream)),
                    Ok(Err(error)) => return tracing::debug!(%error, "a TLS handshake failed"),
                    Err(_) => return,
                }
            }
        };
        let ending = tokio::select! {
            biased;
            () = async {}, if !is_seated => Ending::NoSeat,
            ending = note_leaving => ending,
            ending = self.converse(&mut stream, link, handler, limit_unsent) => ending,
        };
        if ending == Ending::NoSeat {
            self.turned_away.fetch_add(1, Ordering::Relaxed);
            let headers = String::from_iter(NO_SEAT_HEADERS.map(|(name, text)| format!("{name}: {text}\r\n")));
            let (head, length) = ("HTTP/1.1 429 Too Many Requests\r\nconnection: close", TOO_MANY.len());
            let answer = format!("{head}\r\n{headers}content-length: {length}\r\n\r\n{TOO_MANY}");
            let _client_left = stream.write_all(answer.as_bytes()).await;
        }
        link.set_has_buffers(false);
        link.begin_idle();
        if link.left.is_cancelled() {
            // Thousands may close together, and requests would wait behind all of them.
            let _turn = self.closing.lock().await;
            tokio::task::yield_now().await;
        }
        let linger = async {
            let _already_shut = stream.shutdown().await;
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        let longest = if !is_seated && self.is_swamped() { SWAMPED_LINGER } else { patience(LINGER) };
        tokio::select! {
            _ = timeout(longest, linger) => {}
            () = last_call(&self.draining) => {}
        }
    }
}

pub(crate) async fn last_call(draining: &CancellationToken) {
    rare(pin!(draining.cancelled())).await;
    sleep(LAST_CALL).await;
}
