//! The way to one site, and all else that a copy takes from its machine.

use bytes::Bytes;
use futures_util::stream::BoxStream;
use http::Method;
use std::{io, time::Duration};

pub type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// One of the HTTP API.
pub struct Request {
    pub method: Method,
    /// With its query.
    pub path: String,
    /// A key whose range's leader serves it best.
    pub near: Option<String>,
    /// It should get only what others leave.
    pub is_bulk: bool,
    /// It may be sent again, though an attempt may have taken effect.
    pub is_repeatable: bool,
    pub body: Bytes,
    /// So many more bytes of its body, for a large value.
    pub rest: Option<(u64, Chunks)>,
}

pub struct Response {
    pub status: u16,
    pub body: Chunks,
}

/// No answer came, for this reason.
#[derive(Debug)]
pub enum Lost {
    NotSent(String),
    Unknown(String),
}

#[expect(async_fn_in_trait, reason = "the simulator's futures stay on one thread")]
pub trait Transport: Clone {
    /// To any node of the site. One attempt will do.
    async fn send(&self, request: Request) -> Result<Response, Lost>;

    /// Since any fixed moment. It decides only who works, and when.
    fn now(&self) -> Duration;

    async fn sleep(&self, time: Duration);

    fn random(&self) -> u64;
}
