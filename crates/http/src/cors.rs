//! Lets the pages of `http.cors_origins` call the API. A request still needs its token, and no cookie counts.

use crate::{
    body::{self, Reply},
    failure::Failure,
};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, header};

/// What one request's answer needs.
pub struct Cors {
    /// `None` unless it comes from a listed origin.
    origin: Option<HeaderValue>,
    is_preflight: bool,
}

impl Cors {
    /// A request from a listed origin then no longer looks like a stranger's, which an open cluster would refuse.
    pub fn take<B>(origins: &[String], request: &mut Request<B>) -> Self {
        let is_listed = |origin: &&HeaderValue| origins.iter().any(|it| it == "*" || it == *origin);
        let origin = request.headers().get(header::ORIGIN).filter(is_listed).cloned();
        if origin.is_some() {
            request.headers_mut().remove(header::ORIGIN);
            request.headers_mut().remove("sec-fetch-site");
        }
        let asks = request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD);
        Self { origin, is_preflight: request.method() == Method::OPTIONS && asks }
    }

    /// `None` unless the request is one.
    pub fn answer_preflight(&self) -> Option<Result<Reply, Failure>> {
        self.is_preflight.then(|| {
            if self.origin.is_none() {
                return Err(Failure::new(
                    StatusCode::FORBIDDEN,
                    "forbidden",
                    "this origin is not in http.cors_origins",
                ));
            }
            let mut reply = body::empty(StatusCode::NO_CONTENT);
            let lines = [
                (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, PUT, PATCH, POST, DELETE"),
                // The wildcard leaves out just this one.
                (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
                // The most that Chromium takes. A preflight is for one URL, so each document has its own.
                (header::ACCESS_CONTROL_MAX_AGE, "7200"),
            ];
            reply.headers_mut().extend(lines.map(|(name, text)| (name, HeaderValue::from_static(text))));
            Ok(reply)
        })
    }

    pub fn add_to(self, answer: &mut HeaderMap) {
        // Or a cache would give a page the answer that another got.
        answer.append(header::VARY, HeaderValue::from_static("Origin"));
        if let Some(origin) = self.origin {
            answer.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
            answer.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
        }
    }
}
