//! Gets.

use crate::{
    Attributes, Client, Error,
    transport::{Arriving, Call, version},
};
use bytes::Bytes;
use http::{Method, Response};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE};
use std::time::SystemTime;

/// A key's value, and what is known about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The stored bytes.
    pub value: Bytes,
    /// Opaque, and never used twice for one key.
    pub version: String,
    /// To the second, by the clock of the node that took the write.
    pub modified: SystemTime,
    /// Among them is `content-type`.
    pub attributes: Attributes,
}

/// One version of a key's value, of any size, as it arrives.
pub struct Download {
    /// Of the value, in bytes.
    pub size: u64,
    /// As in [`Object`].
    pub version: String,
    /// As in [`Object`].
    pub modified: SystemTime,
    /// As in [`Object`].
    pub attributes: Attributes,
    body: Arriving,
}

impl Download {
    /// The value's next piece, or `None` once all of it has come. A value of up to 16 MiB is one piece.
    ///
    /// After an error it gives only errors, so begin a new download.
    pub async fn next_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        self.body.next_chunk().await.map_err(|why| Error::Unavailable(format!("the value broke off: {why}")))
    }
}

impl Client {
    /// The key's latest value, or `None` if it has none.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Error> {
        let Some(response) = found(self.0.fetch(&Call::for_key(Method::GET, key)?).await)? else { return Ok(None) };
        let (version, modified, attributes) = about(&response).ok_or_else(no_headers)?;
        Ok(Some(Object { version, modified, attributes, value: response.into_body() }))
    }

    /// Like [`Client::get`], for a value that may be too large to hold in memory.
    pub async fn download(&self, key: &str) -> Result<Option<Download>, Error> {
        let Some(response) = found(self.0.open(&Call::for_key(Method::GET, key)?).await)? else { return Ok(None) };
        let (version, modified, attributes) = about(&response).ok_or_else(no_headers)?;
        let size = text(&response, "content-length").and_then(|text| text.parse().ok()).ok_or_else(no_headers)?;
        Ok(Some(Download { size, version, modified, attributes, body: response.into_body() }))
    }
}

fn found<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Refused { code, .. }) if code == "not_found" => Ok(None),
        answer => answer.map(Some),
    }
}

fn no_headers() -> Error {
    Error::protocol("a value came without its headers")
}

fn text<'a, B>(response: &'a Response<B>, name: &str) -> Option<&'a str> {
    str::from_utf8(response.headers().get(name)?.as_bytes()).ok()
}

fn about<B>(response: &Response<B>) -> Option<(String, SystemTime, Attributes)> {
    let text = |name| text(response, name);
    let mut attributes = Attributes::from_iter(oncekv_api::decode_pairs(text(ATTRIBUTES).unwrap_or_default()).ok()?);
    attributes.insert(CONTENT_TYPE.into(), text(CONTENT_TYPE)?.into());
    Some((version(response)?, httpdate::parse_http_date(text("last-modified")?).ok()?, attributes))
}
