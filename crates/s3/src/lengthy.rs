//! Begins an answer in time when its work takes longer, as a large copy's does.
//!
//! As on Amazon, the status is then 200, spaces keep the connection busy, and the XML that follows them is either the
//! result or an error. SDKs look for both.

use bytes::Bytes;
use futures_util::{StreamExt, future::BoxFuture, stream};
use http::{HeaderValue, Response, header};
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::Body;
use std::{convert::Infallible, time::Duration};
use tokio::time::timeout;

/// By then the gate has ended any request that is not making progress.
const BEGIN_AFTER: Duration = Duration::from_millis(9500);
const SPACE_EVERY: Duration = Duration::from_secs(2);
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

pub async fn begin_in_time(mut answer: BoxFuture<'static, Response<Body>>) -> Response<Body> {
    if let Ok(response) = timeout(BEGIN_AFTER, &mut answer).await {
        return response;
    }
    let rest = stream::unfold(Some(answer), |answer| async {
        let mut answer = answer?;
        let Ok(response) = timeout(SPACE_EVERY, &mut answer).await else { return Some((" ".into(), Some(answer))) };
        let xml = response.body().bytes().unwrap_or_default();
        Some((xml.slice_ref(xml.strip_prefix(DECLARATION.as_bytes()).unwrap_or(&xml)), None))
    });
    let chunks = stream::iter([Bytes::from(DECLARATION)]).chain(rest);
    let frames = chunks.map(|chunk| Ok::<_, Infallible>(Frame::data(chunk)));
    let mut response = Response::new(Body::http_body_unsync(StreamBody::new(frames)));
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}
