//! Speaks HTTP/1.1 on one connection.
//!
//! hyper keeps a connection's buffers, of up to 136 KiB, until it closes. So a connection is taken away from hyper
//! between its requests, and waits with no buffer. Only a few hundred may keep theirs, while requests follow closely.
//! The others' buffers also stay small: see [`Sips`].

use crate::{
    Gate, MAX_HEAD_BYTES, Upload, Urgency,
    alarm::Alarm,
    deadline::Clock,
    echo::Echoes,
    head,
    listen::last_call,
    sips::{self, Sips},
    socket::{Link, Socket},
    upload::Source,
    with_urgency,
};
use http::{HeaderValue, Request, Response, StatusCode, Version, header, request::Parts};
use hyper::{
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use oncekv_access::Grant;
use std::{
    convert::Infallible,
    error::Error,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

/// This many connections may keep their buffers between requests.
pub(crate) const WARM_CONNECTIONS: usize = 512;
/// And for this long.
pub(crate) const WARM_FOR: Duration = Duration::from_millis(500);
/// Between requests. A proxy must be the one to close, or its next request may meet our close, and fail. Envoy waits longest, for an hour.
/// A connection that rests has no buffers, and gives up its seat to a new one.
const KEEP_ALIVE: Duration = Duration::from_mins(65);

/// Why hyper's turn with a connection ended.
enum Turn {
    Ended(hyper::Result<()>),
    /// A request's head has not come in time.
    Silent,
    Resting,
}

#[derive(PartialEq)]
pub(crate) enum Ending {
    Closed,
    /// A request has begun to arrive, and must be refused.
    NoSeat,
}

fn found_no_seat(error: &hyper::Error) -> bool {
    error.source().and_then(|cause| cause.downcast_ref::<io::Error>()).is_some_and(|it| it.kind() == sips::NO_SEAT)
}

/// Who a request came from. It is among every request's extensions.
#[derive(Clone, Default)]
pub struct Caller {
    pub(crate) link: Arc<Link>,
    pub(crate) clock: Clock,
}

/// What is known of a request beyond its head, for the audit log and the metrics.
#[derive(Default)]
pub struct Note {
    pub address: Option<std::net::IpAddr>,
    /// Once its sender has proved to have it.
    pub access_key: Option<Arc<str>>,
    pub token: Option<Arc<oncekv_access::Token>>,
    pub remark: Option<String>,
}

impl Caller {
    pub fn remark(&self, text: String) {
        self.link.note().remark = Some(text);
    }

    /// For a request whose body names the keys that it deletes.
    pub fn remark_deletes(&self, mut names: impl ExactSizeIterator<Item: std::fmt::Debug>) {
        let count = names.len();
        self.link.note().remark = names.next().map(|first| format!("deletes {count}, from {first:?}"));
    }

    /// Call it once the request has its answer.
    pub fn take_note(&self) -> Note {
        let mut note = self.link.note();
        Note {
            address: note.address,
            access_key: note.access_key.take(),
            token: note.token.take(),
            remark: note.remark.take(),
        }
    }

    /// If the request is a read, its answer is broken off when the grant's key is revoked.
    pub fn answer_under(&self, grant: &Grant) {
        let mut note = self.link.note();
        (note.access_key, note.token) = ((!grant.is_anonymous()).then(|| grant.key_id.clone()), grant.token().cloned());
        drop(note);
        if grant.is_revocable() {
            self.link.set_grant(Some(Arc::new(grant.clone())));
        }
    }
}

impl Gate {
    pub(crate) async fn converse<H, F, B>(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        link: &Arc<Link>,
        handler: H,
        on_sharing: impl FnOnce(),
    ) -> Ending
    where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        // Every look at a token takes its lock, so each connection has its own.
        let draining = self.draining.child_token();
        let service = service_fn(|request| self.answer(request, link, &draining, &handler));
        let (mut socket, mut last_call) = (Socket::new(stream, link, &self.spool), pin!(last_call(&draining)));
        let (alarm, echoes) = (Alarm::default(), Echoes::new());
        let mut patience = self.limits.idle;
        loop {
            tokio::select! {
                biased;
                has_more = poll_fn(|cx| socket.poll_has_more(cx, !self.seats.has_busy_seat())) => if !has_more { return Ending::Closed },
                () = alarm.until(link.begin_idle() + patience) => return Ending::Closed,
                () = &mut last_call => return Ending::Closed,
            }
            link.end_idle();
            let mut seat @ Some(_) = self.seats.busy(link).await else { return Ending::NoSeat };
            let mut warm_place = self.warm.try_acquire().ok();
            link.begin_idle();
            link.set_has_buffers(true);
            link.begin_request();
            let mut connection = Box::new(
                http1::Builder::new()
                    .header_read_timeout(None)
                    .max_buf_size(MAX_HEAD_BYTES)
                    .max_header_size(MAX_HEAD_BYTES)
                    // A request whose client has left still runs to its end, so that its bytes stay counted.
                    .half_close(true)
                    .serve_connection(
                        TokioIo::new(Sips::new(socket, &self.seats, link, warm_place.is_none())),
                        service,
                    ),
            );
            let turn = poll_fn(|cx| {
                if let Poll::Ready(ended) = echoes.absorb(cx, |cx| Pin::new(&mut connection).poll(cx)) {
                    return Poll::Ready(Turn::Ended(ended));
                }
                if link.has_given_up_seat() {
                    drop((seat.take(), warm_place.take()));
                }
                match (link.is_between_requests(), link.idle_since()) {
                    (true, _) if warm_place.is_none() => Poll::Ready(Turn::Resting),
                    (true, _) => alarm.poll_until(cx, link.begin_idle() + WARM_FOR).map(|()| Turn::Resting),
                    (false, Some(since)) => alarm.poll_until(cx, since + self.limits.idle).map(|()| Turn::Silent),
                    (false, None) => Poll::Pending,
                }
            });
            let turn = tokio::select! {
                biased;
                turn = turn => turn,
                () = &mut last_call => {
                    Pin::new(&mut *connection).graceful_shutdown();
                    Turn::Ended((&mut connection).await)
                }
            };
            match turn {
                Turn::Ended(Err(error)) if found_no_seat(&error) => return Ending::NoSeat,
                Turn::Ended(Err(error)) => {
                    tracing::debug!(%error, "a connection ended badly");
                    return Ending::Closed;
                }
                Turn::Ended(Ok(())) if link.is_shared() => {}
                Turn::Ended(Ok(())) | Turn::Silent => return Ending::Closed,
                Turn::Resting => patience = self.limits.idle.max(KEEP_ALIVE),
            }
            link.set_has_buffers(false);
            let parts = connection.into_parts();
            socket = parts.io.into_inner().into_inner();
            socket.put_back(&parts.read_buf);
            if link.is_shared() {
                break;
            }
        }
        on_sharing();
        Box::pin(self.share(socket, link, &handler)).await;
        Ending::Closed
    }

    fn answer<F: Future<Output = Response<B>>, B>(
        &self,
        request: Request<Incoming>,
        link: &Arc<Link>,
        draining: &CancellationToken,
        handler: &impl Fn(Request<Upload>) -> F,
    ) -> impl Future<Output = Result<Response<B>, Infallible>> {
        link.begin_request();
        link.end_idle();
        let (head, body) = request.into_parts();
        let is_old = head.version == Version::HTTP_10;
        let answer = self.handle(head, Source::Http(body), link, handler);
        async move {
            let mut response = answer.await;
            // An HTTP/1.0 request is refused if it does not say where its body ends.
            let body_is_left = !link.is_read_whole() || (is_old && response.status().is_client_error());
            if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                link.set_shared();
            } else if draining.is_cancelled() || self.is_outdated() || body_is_left {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            } else {
                link.begin_answer();
            }
            Ok(response)
        }
    }

    /// Every request comes through here, whether or not its connection is shared.
    pub(crate) fn handle<F: Future<Output = Response<B>>, B>(
        &self,
        mut head: Parts,
        body: Source,
        link: &Arc<Link>,
        handler: &impl Fn(Request<Upload>) -> F,
    ) -> impl Future<Output = Response<B>> {
        let waited = link.take_wait();
        let caller = Caller { link: link.clone(), clock: Clock::after(waited) };
        // The handler refuses a request for which this fails.
        let (timeout, is_bulk) = head::load(&head.headers).unwrap_or_default();
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout.saturating_sub(waited)));
        let urgency = Urgency::new(deadline, is_bulk, link.clone());
        let (upload, is_safe) = (Upload::new(body, self.limits.idle, caller.clone()), head.method.is_safe());
        head.extensions.insert(caller);
        let answer = with_urgency(urgency, Box::pin(handler(Request::from_parts(head, upload))));
        async move {
            // hyper comes here only once it has sent the body of the answer before.
            link.set_grant(None);
            link.set_shows_data(false);
            let mut response = answer.await;
            let reads = is_safe || response.extensions().get::<crate::ShowsData>().is_some();
            link.set_shows_data(reads && response.status().is_success());
            self.correct_date(response.headers_mut());
            response
        }
    }
}
