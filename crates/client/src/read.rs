//! Gets.

use crate::{
    Attributes, Client, Entry, Error, Record,
    ahead::Ahead,
    transport::{Call, version},
};
use bytes::Bytes;
use http::{Method, Response, header};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE};
use oncekv_types::{HotValues, Key};
use std::{
    ops::{Bound, RangeBounds},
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
    /// `None` once it has failed for good.
    rest: Option<Box<Rest>>,
}

/// What has yet to come of a download.
struct Rest {
    client: Client,
    key: Option<String>,
    path: String,
    bytes: std::ops::Range<u64>,
}

impl Download {
    /// The value's next piece, or `None` once all of it has come. A value of up to 16 MiB is one piece.
    ///
    /// If its node fails, it goes on at another, unless the value has been replaced. After an error it gives only errors.
    pub async fn next_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        let broke_off = |why| Error::Unavailable(format!("the value broke off: {why}"));
        let chunk = match self.body.next_chunk().await {
            Ok(chunk) => chunk,
            Err(why) => {
                let resumed = self.resume().await;
                let Some(Self { body, rest, .. }) = resumed else {
                    self.rest = None;
                    return Err(broke_off(why));
                };
                (self.body, self.rest) = (body, rest);
                self.body.next_chunk().await.inspect_err(|_| self.rest = None).map_err(broke_off)?
            }
        };
        self.rest.iter_mut().for_each(|rest| rest.bytes.start += chunk.as_ref().map_or(0, Bytes::len) as u64);
        Ok(chunk)
    }

    async fn resume(&self) -> Option<Self> {
        let Rest { client, key, path, bytes } = self.rest.as_deref()?;
        let call = Ok(Call { key: key.clone(), ..Call::new(Method::GET, path.clone()) });
        let read = Read { client: client.clone(), call, known_version: None };
        let found = read.range(bytes.clone()).if_version(&self.version).download().await.ok()??;
        (found.version == self.version && found.rest.as_ref()?.bytes == *bytes).then_some(found)
    }
}

/// The options of a get that asks for a part, a version or a condition. Set them, then call [`Read::get`] or [`Read::download`].
#[must_use = "a read begins with `get` or `download`"]
pub struct Read {
    client: Client,
    call: Result<Call, Error>,
    /// What the key has if the answer is 304.
    known_version: Option<String>,
}

impl Read {
    fn with(mut self, name: header::HeaderName, text: String) -> Self {
        self.call = self.call.and_then(|mut call| {
            call.headers.insert(name, text.try_into().map_err(|_| Error::invalid("this is no version"))?);
            Ok(call)
        });
        self
    }

    /// Only these bytes, or those of them that the value has. If it has none, the read is refused with `bad_range`.
    pub fn range(self, bytes: impl RangeBounds<u64>) -> Self {
        let first = match bytes.start_bound() {
            Bound::Included(&first) => first,
            Bound::Excluded(before) => before.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let last = match bytes.end_bound() {
            Bound::Unbounded => return self.with(header::RANGE, format!("bytes={first}-")),
            Bound::Included(&last) => Some(last),
            Bound::Excluded(end) => end.checked_sub(1),
        };
        match last.filter(|last| first <= *last) {
            Some(last) => self.with(header::RANGE, format!("bytes={first}-{last}")),
            None => Self { call: Err(Error::invalid("a range may not be empty")), ..self },
        }
    }

    /// It fails with [`Error::ConditionFailed`] unless the key has this version. So several ranges are of one value.
    pub fn if_version(self, version: &str) -> Self {
        self.with(header::IF_MATCH, format!("\"{version}\""))
    }

    /// It fails with [`Error::ConditionFailed`], and fetches no bytes, if the key still has this version.
    pub fn unless_version(self, version: &str) -> Self {
        Self { known_version: Some(version.into()), ..self.with(header::IF_NONE_MATCH, format!("\"{version}\"")) }
    }

    /// `None` if there is no such value.
    pub async fn get(self) -> Result<Option<Object>, Error> {
        let answer = found(self.client.0.fetch(&self.call?).await);
        unless_known(answer, self.known_version)?.map(Object::of).transpose()
    }

    /// Its `size` is that of the range.
    pub async fn download(self) -> Result<Option<Download>, Error> {
        unless_known(self.client.begin_download(&self.call?).await, self.known_version)
    }
}

fn unless_known<T>(answer: Result<T, Error>, known_version: Option<String>) -> Result<T, Error> {
    match answer {
        Err(Error::Refused { status: 304, .. }) => Err(Error::ConditionFailed { current: known_version }),
        answer => answer,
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
            Err(Error::Refused { status: 304, .. }) if let Some(object) = kept => {
                self.0.bases.note_read(key, &object);
                return Ok(Some(object));
            }
            answer => found(answer)?,
        };
        let Some(response) = response else {
            self.0.hot.values().forget(&name);
            return Ok(None);
        };
        let object = Object::of(response)?;
        self.0.bases.note_read(key, &object);
        self.0.hot.values().note_read(&name, object.version.clone(), object.value.len() as u64, || object.clone());
        Ok(Some(object))
    }

    /// Like [`Client::get`], for a value that may be too large to hold in memory.
    pub async fn download(&self, key: &str) -> Result<Option<Download>, Error> {
        self.begin_download(&Call::for_key(Method::GET, key)?).await
    }

    /// A get with options, of the key's latest value or of one `version`.
    pub fn read(&self, key: &str, version: Option<&str>) -> Read {
        let call = match version {
            Some(version) => crate::versions::call(Method::GET, key, version),
            None => Call::for_key(Method::GET, key),
        };
        Read { client: self.clone(), call, known_version: None }
    }

    /// All about the key's latest value but its bytes, or `None` if it has none.
    pub async fn head(&self, key: &str) -> Result<Option<Record>, Error> {
        // The refusal of a HEAD has no body, so a proxy's 404 could pass for the store's.
        Key::user(key).map_err(Error::invalid)?;
        let (mut scanner, mut found) = (self.scan(key).end(&format!("{key}\0")).attributes().await?, None);
        while let Some(Entry::Key(record, _)) = scanner.next().await? {
            found = Some(record);
        }
        Ok(found)
    }

    pub(crate) async fn begin_download(&self, call: &Call) -> Result<Option<Download>, Error> {
        let Some(response) = found(self.0.open(call).await)? else { return Ok(None) };
        let (version, modified, attributes) = about(&response).ok_or_else(no_headers)?;
        let size = text(&response, "content-length").and_then(|text| text.parse().ok()).ok_or_else(no_headers)?;
        let first = text(&response, "content-range").and_then(|it| it.strip_prefix("bytes ")?.split('-').next());
        let first: u64 = first.and_then(|it| it.parse().ok()).unwrap_or(0);
        let (client, key, path) = (self.clone(), call.key.clone(), call.path.clone());
        let rest = Some(Rest { client, key, path, bytes: first..first.saturating_add(size) }.into());
        let body = Ahead::new(response.into_body());
        if size > crate::MAX_VALUE_BYTES as u64 {
            body.keep_moving();
        }
        Ok(Some(Download { size, version, modified, attributes, body, rest }))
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
