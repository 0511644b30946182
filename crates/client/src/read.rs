//! Gets.

use crate::{
    Attributes, Client, Error,
    ahead::Ahead,
    transport::{Call, version},
};
use bytes::Bytes;
use http::{Method, Response, header};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE};
use oncekv_types::{HotValues, Key};
use std::{
    sync::{Mutex, MutexGuard},
    time::{Instant, SystemTime},
};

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

impl Object {
    pub(crate) fn of(response: Response<Bytes>) -> Result<Self, Error> {
        let (version, modified, attributes) = about(&response).ok_or_else(no_headers)?;
        Ok(Self { version, modified, attributes, value: response.into_body() })
    }
}

/// One version of a key's value, of any size, as it arrives. While it is not read it goes on slowly, into up to 32 MiB of memory.
pub struct Download {
    /// Of the value, in bytes.
    pub size: u64,
    /// As in [`Object`].
    pub version: String,
    /// As in [`Object`].
    pub modified: SystemTime,
    /// As in [`Object`].
    pub attributes: Attributes,
    body: Ahead,
}

impl Download {
    /// The value's next piece, or `None` once all of it has come. A value of up to 16 MiB is one piece.
    ///
    /// After an error it gives only errors, so begin a new download.
    pub async fn next_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        self.body.next_chunk().await.map_err(|why| Error::Unavailable(format!("the value broke off: {why}")))
    }
}

/// The objects that this client reads again and again.
pub(crate) struct Hot {
    values: Mutex<HotValues<String, Object>>,
    began: Instant,
}

impl Default for Hot {
    fn default() -> Self {
        Self { values: Mutex::default(), began: Instant::now() }
    }
}

impl Hot {
    fn values(&self) -> MutexGuard<'_, HotValues<String, Object>> {
        let mut values = self.values.lock().expect("nothing panics under this lock");
        values.age(self.began.elapsed());
        values
    }
}

impl Client {
    /// The key's latest value, or `None` if it has none. Of a value that it reads again and again, the client keeps a
    /// copy, and asks only whether that is still the latest.
    pub async fn get(&self, key: &str) -> Result<Option<Object>, Error> {
        let (mut call, name) = (Call::for_key(Method::GET, key)?, Key::user(key).map_err(Error::invalid)?);
        let kept = self.0.hot.values().get(&name);
        let etag = kept.as_ref().and_then(|object| format!("\"{}\"", object.version).try_into().ok());
        call.headers.extend(etag.map(|etag| (header::IF_NONE_MATCH, etag)));
        let response = match self.0.fetch(&call).await {
            Err(Error::Refused { status: 304, .. }) if kept.is_some() => return Ok(kept),
            answer => found(answer)?,
        };
        let Some(response) = response else {
            self.0.hot.values().forget(&name);
            return Ok(None);
        };
        let object = Object::of(response)?;
        self.0.hot.values().note_read(&name, object.version.clone(), object.value.len() as u64, || object.clone());
        Ok(Some(object))
    }

    /// Like [`Client::get`], for a value that may be too large to hold in memory.
    pub async fn download(&self, key: &str) -> Result<Option<Download>, Error> {
        self.begin_download(&Call::for_key(Method::GET, key)?).await
    }

    pub(crate) async fn begin_download(&self, call: &Call) -> Result<Option<Download>, Error> {
        let Some(response) = found(self.0.open(call).await)? else { return Ok(None) };
        let (version, modified, attributes) = about(&response).ok_or_else(no_headers)?;
        let size = text(&response, "content-length").and_then(|text| text.parse().ok()).ok_or_else(no_headers)?;
        let body = Ahead::new(response.into_body());
        if size > crate::MAX_VALUE_BYTES as u64 {
            body.keep_moving();
        }
        Ok(Some(Download { size, version, modified, attributes, body }))
    }
}

pub(crate) fn found<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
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
