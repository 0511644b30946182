//! How a connection comes to be shared. One through a proxy never is, so that the proxy still sees each request.
//!
//! A proxy need not add any header. So a node agrees with a 101 that lacks the headers which HTTP requires of it, and that HAProxy
//! therefore fails. nginx would open a tunnel for any 101, so it is told to answer from another path. Our clients look only at the status.

use crate::{Caller, is_through_proxy};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Version, header};
use hyper::body::Body;
use oncekv_calls::{OFFER, PATH, PROTOCOL};

fn may_share<B>(request: &Request<B>) -> bool {
    let is_shared = request.extensions().get::<Caller>().is_none_or(|caller| caller.link.is_shared());
    !is_shared && request.version() == Version::HTTP_11 && !is_through_proxy(request.headers())
}

/// What to add to the request's answer, so that its client knows that it may ask.
pub fn offer_sharing<B>(request: &Request<B>) -> Option<(HeaderName, HeaderValue)> {
    may_share(request).then_some(const { (HeaderName::from_static(OFFER), HeaderValue::from_static(PROTOCOL)) })
}

/// If the request asks for that, the answer that makes its connection a shared one. It needs no key, since each call does.
pub fn switch_to_sharing(request: &Request<impl Body>) -> Option<Response<()>> {
    let asks = |headers: &HeaderMap| headers.get(header::UPGRADE).is_some_and(|protocol| protocol == PROTOCOL);
    let is_bare = request.method() == Method::GET && request.body().is_end_stream();
    (request.uri() == PATH && is_bare && asks(request.headers()) && may_share(request)).then(|| {
        // Not a broken head, for which nginx would take the node out of its pool.
        let agreed = Response::builder().status(StatusCode::SWITCHING_PROTOCOLS).header("x-accel-redirect", "/healthz");
        agreed.body(()).expect("its head is valid")
    })
}
