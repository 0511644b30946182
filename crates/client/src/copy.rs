//! Sends the requests of a mirror or a restore, which `oncekv-copy` makes. It is no part of the client's stable interface.

use crate::{Client, Error, payload::Payload, transport::Call};
use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use http::Method;
use std::{
    io,
    sync::{Arc, Mutex},
};

type Chunks = BoxStream<'static, io::Result<Bytes>>;

#[doc(hidden)]
impl Client {
    /// Gives the body of a successful answer. The request's is `body`, and then so many bytes of `rest`.
    pub async fn exchange(
        &self,
        (method, path): (Method, String),
        key: Option<String>,
        repeatable: bool,
        (body, rest): (Bytes, Option<(u64, Chunks)>),
    ) -> Result<Chunks, Error> {
        let body = match rest {
            None => Payload::Whole(body),
            Some((bytes, rest)) => once(body.len() as u64 + bytes, stream::iter([Ok(body)]).chain(rest).boxed()),
        };
        let answer = self.0.open(&Call { body, key, repeatable, ..Call::new(method, path) }).await?.into_body();
        let chunks = stream::try_unfold(answer, async |mut answer| {
            Ok(answer.next_chunk().await.map_err(io::Error::other)?.map(|chunk| (chunk, answer)))
        });
        Ok(chunks.boxed())
    }
}

/// An attempt that reaches no node takes nothing of it, so another can follow that.
fn once(size: u64, chunks: Chunks) -> Payload {
    let unread = Arc::new(Mutex::new(Some(chunks)));
    Payload::streamed(Some(size), move || {
        let unread = unread.clone();
        let taken = || stream::iter([Err(io::Error::other("another attempt has read the value"))]).boxed();
        let take = async move { unread.lock().expect("nothing panics under this lock").take().unwrap_or_else(taken) };
        Ok(stream::once(take).flatten())
    })
}
