//! Builds answers.

use crate::{Api, Call, failure::Failure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream::BoxStream};
use http::{HeaderValue, StatusCode, header};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use oncekv_large::Content;
use oncekv_types::Error;
use serde::Serialize;

pub type Frames = BoxStream<'static, Result<Frame<Bytes>, Error>>;
pub type Reply = http::Response<Either<Full<Bytes>, StreamBody<Frames>>>;

pub fn bytes(status: StatusCode, bytes: Bytes) -> Reply {
    let mut reply = Reply::new(Either::Left(Full::new(bytes)));
    *reply.status_mut() = status;
    reply
}

pub fn with_content(reply: Reply, content: Content) -> Reply {
    reply.map(|_| match content {
        Content::Whole(bytes) => Either::Left(Full::new(bytes)),
        Content::Pieces(pieces) => Either::Right(StreamBody::new(pieces.map_ok(Frame::data).boxed())),
    })
}

pub fn empty(status: StatusCode) -> Reply {
    bytes(status, Bytes::new())
}

pub fn text(content_type: &'static str, text: impl Into<Bytes>) -> Reply {
    typed(content_type, bytes(StatusCode::OK, text.into()))
}

pub fn json(value: &impl Serialize) -> Reply {
    let mut line = Vec::new();
    push_json_line(&mut line, value);
    text("application/json", line)
}

impl Api {
    /// For an answer that may be long. `make` may be called twice.
    pub(crate) async fn counted_json<T: Serialize, F: Future<Output = Result<T, Failure>>>(
        &self,
        call: &Call,
        make: impl Fn() -> F,
    ) -> Result<Reply, Failure> {
        let make = || async {
            let mut line = Vec::new();
            push_json_line(&mut line, &make().await?);
            Ok::<_, Failure>(Bytes::from(line))
        };
        let (line, share) = self.gate.counted(call.caller(), make, Bytes::len).await?;
        Ok(text("application/json", share.into_iter().fold(line, |line, share| share.hold(line))))
    }
}

pub fn stream(content_type: &'static str, frames: Frames) -> Reply {
    let mut reply = typed(content_type, Reply::new(Either::Right(StreamBody::new(frames))));
    // Or nginx would hold back the head of a wait for changes.
    reply.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    reply
}

pub fn push_json_line(buffer: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *buffer, value).expect("our answers have only text keys");
    buffer.push(b'\n');
}

fn typed(content_type: &'static str, mut reply: Reply) -> Reply {
    let headers = reply.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    oncekv_gate::sandbox(headers);
    reply
}
