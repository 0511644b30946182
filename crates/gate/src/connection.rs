//! Speaks HTTP/1.1 on one connection.
//!
//! hyper keeps a connection's buffers, of up to 136 KiB, until it closes. So while many are open, each is taken away
//! from hyper between its requests, and waits with no buffer.

use crate::{
    Gate, MAX_HEAD_BYTES, Upload,
    deadline::Clock,
    socket::{Link, Socket},
};
use http::{HeaderValue, Request, Response, Version, header};
use hyper::{
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use oncekv_access::Grant;
use std::{
    convert::Infallible,
    error::Error,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{Arc, atomic::Ordering},
    task::Poll,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::timeout,
};

/// With no more than this many open, connections keep their buffers.
const FEW_CONNECTIONS: usize = 256;

#[derive(PartialEq)]
pub(crate) enum Ending {
    Closed,
    /// A request has begun to arrive, and must be refused.
    NoSeat,
}

/// Who a request came from. It is among every request's extensions.
#[derive(Clone, Default)]
pub struct Caller {
    pub(crate) link: Arc<Link>,
    pub(crate) clock: Clock,
}

impl Caller {
    /// If the request is a read, its answer is broken off when the grant's key is revoked.
    pub fn answer_under(&self, grant: &Grant) {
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
    ) -> Ending
    where
        H: Fn(Request<Upload>) -> F,
        F: Future<Output = Response<B>>,
        B: Body<Error: Into<Box<dyn Error + Send + Sync>>> + 'static,
    {
        let service = service_fn(|request| self.answer(request, link, &handler));
        let (mut socket, mut last_call) = (Socket::new(stream, link), pin!(self.last_call()));
        let may_wait = || !self.seats.has_busy_seat();
        loop {
            tokio::select! {
                biased;
                more = timeout(self.limits.idle, socket.has_more(may_wait)) => if more != Ok(true) { return Ending::Closed },
                () = &mut last_call => return Ending::Closed,
            }
            link.end_idle();
            let Some(_seat) = self.seats.busy(link).await else { return Ending::NoSeat };
            link.begin_idle();
            link.set_has_buffers(true);
            link.begin_request();
            let mut connection = Box::new(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.limits.idle)
                    .max_buf_size(MAX_HEAD_BYTES)
                    .max_header_size(MAX_HEAD_BYTES)
                    // A request whose client has left still runs to its end, so that its bytes stay counted.
                    .half_close(true)
                    .serve_connection(TokioIo::new(socket), service),
            );
            let until_end_or_rest = poll_fn(|cx| match Pin::new(&mut connection).poll(cx) {
                Poll::Pending if link.is_between_requests() => {
                    link.begin_idle();
                    if self.open_connections() > FEW_CONNECTIONS { Poll::Ready(None) } else { Poll::Pending }
                }
                polled => polled.map(Some),
            });
            let ended = tokio::select! {
                biased;
                ended = until_end_or_rest => ended,
                () = &mut last_call => {
                    Pin::new(&mut *connection).graceful_shutdown();
                    Some((&mut connection).await)
                }
            };
            if let Some(ended) = ended {
                ended.unwrap_or_else(|error| tracing::debug!(%error, "a connection ended badly"));
                return Ending::Closed;
            }
            link.set_has_buffers(false);
            let parts = connection.into_parts();
            socket = parts.io.into_inner();
            socket.put_back(&parts.read_buf);
        }
    }

    fn answer<F: Future<Output = Response<B>>, B>(
        &self,
        request: Request<Incoming>,
        link: &Arc<Link>,
        handler: &impl Fn(Request<Upload>) -> F,
    ) -> impl Future<Output = Result<Response<B>, Infallible>> {
        link.begin_request();
        link.end_idle();
        let ((mut head, body), clock) = (request.into_parts(), Clock::after(link.take_wait()));
        let (upload, read_whole) = Upload::new(body, self.limits.idle, clock.clone());
        let (is_old, reads) = (head.version == Version::HTTP_10, head.method.is_safe());
        head.extensions.insert(Caller { link: link.clone(), clock });
        let answer = Box::pin(handler(Request::from_parts(head, upload)));
        async move {
            // hyper comes here only once it has sent the body of the answer before.
            link.set_grant(None);
            link.set_shows_data(false);
            let mut response = answer.await;
            link.set_shows_data(reads && response.status().is_success());
            // An HTTP/1.0 request is refused if it does not say where its body ends.
            let body_is_left = !read_whole.load(Ordering::Relaxed) || (is_old && response.status().is_client_error());
            if self.is_draining() || self.is_outdated() || body_is_left {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            } else {
                link.begin_answer();
            }
            Ok(response)
        }
    }
}
