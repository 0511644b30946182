//! A request's body, which each attempt sends from its beginning.

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream::BoxStream};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use std::io;

type Frames = BoxStream<'static, io::Result<Frame<Bytes>>>;
pub(crate) type Body = Either<Full<Bytes>, StreamBody<Frames>>;

pub(crate) enum Payload {
    Whole(Bytes),
    Streamed { size: Option<u64>, open: Box<dyn Fn() -> io::Result<Frames> + Send + Sync> },
}

impl Payload {
    pub fn streamed<S>(size: Option<u64>, open: impl Fn() -> io::Result<S> + Send + Sync + 'static) -> Self
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        Self::Streamed { size, open: Box::new(move || Ok(open()?.map(|chunk| chunk.map(Frame::data)).boxed())) }
    }

    pub fn size(&self) -> Option<u64> {
        match self {
            Self::Whole(bytes) => Some(bytes.len() as u64),
            Self::Streamed { size, .. } => *size,
        }
    }

    pub fn open(&self) -> io::Result<Body> {
        match self {
            Self::Whole(bytes) => Ok(Either::Left(Full::new(bytes.clone()))),
            Self::Streamed { open, .. } => Ok(Either::Right(StreamBody::new(open()?))),
        }
    }
}
