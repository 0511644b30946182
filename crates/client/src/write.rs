//! Puts and deletes.

use crate::{
    Attributes, Client, Error, MAX_OBJECT_BYTES, Period, Record,
    payload::Payload,
    transport::{Call, version},
};
use bytes::Bytes;
use futures_util::Stream;
use http::{HeaderName, HeaderValue, Method, Response, header};
use oncekv_api::{ATTRIBUTES, CONTENT_TYPE, DeleteMany, IDEMPOTENCY_KEY, MODIFIED, RESTORE, RESTORE_PARTS, Skipped};
use rand::{TryRng, rngs::SysRng};
use std::{fmt::Write as _, io, pin::Pin, time::SystemTime};

/// From the operating system, since forked processes would draw the same from a generator of their own.
pub(crate) fn new_idempotency_key() -> String {
    let mut bytes = [0; 16];
    SysRng.try_fill_bytes(&mut bytes).expect("the operating system has random bytes");
    format!("{:x}", u128::from_le_bytes(bytes))
}

/// A put, an edit, a delete or a batch. Set its options, then `await` it. All but a delete give the new versions.
#[must_use = "a write is sent when it is awaited"]
pub struct Write<T> {
    client: Client,
    call: Result<Call, Error>,
    answer: fn(Response<Bytes>) -> Option<T>,
    is_at_most_once: bool,
}

impl Client {
    /// Stores a value. It succeeds once a majority of the key's replicas has it on disk.
    pub fn put(&self, key: &str, value: impl Into<Bytes>) -> Write<String> {
        self.put_payload(key, Payload::Whole(value.into()))
    }

    /// Stores a value without holding it in memory: up to 5 GiB, or 1 TiB with [`Write::restoring`]. Each attempt calls
    /// `open`, for the same bytes from their beginning. Nothing is stored if they end with an error, or are more or fewer
    /// than `size`.
    pub fn put_stream<S>(
        &self,
        key: &str,
        size: Option<u64>,
        open: impl Fn() -> io::Result<S> + Send + Sync + 'static,
    ) -> Write<String>
    where
        S: Stream<Item = io::Result<Bytes>> + Send + 'static,
    {
        self.put_payload(key, Payload::streamed(size, open))
    }

    fn put_payload(&self, key: &str, body: Payload) -> Write<String> {
        let call = match body.size() > Some(MAX_OBJECT_BYTES) {
            true => Err(Error::invalid("a value may have at most 1 TiB")),
            false => Call::for_key(Method::PUT, key).map(|call| Call { body, ..call }),
        };
        Write::new(self.clone(), call, |response| version(&response))
    }

    /// Deletes a key. It succeeds also if the key was absent.
    pub fn delete(&self, key: &str) -> Write<()> {
        Write::new(self.clone(), Call::for_key(Method::DELETE, key), |_| Some(()))
    }

    /// Deletes up to 1,000 keys in one request, though not at one moment. After [`Error::OutcomeUnknown`], any of them
    /// may be gone.
    pub async fn delete_many(&self, keys: &[String]) -> Result<(), Error> {
        self.send_deletes(DeleteMany { keys: keys.into(), versions: None }).await.map(drop)
    }

    /// Like [`Client::delete_many`], for keys from a scan. One that has been written since is left alone, so this is
    /// tried again also when its outcome is unknown. Returns the keys that were left alone.
    pub async fn delete_listed(&self, records: &[Record]) -> Result<Vec<String>, Error> {
        let (keys, versions) = records.iter().map(|record| (record.key.clone(), record.version.clone())).unzip();
        self.send_deletes(DeleteMany { keys, versions: Some(versions) }).await
    }

    async fn send_deletes(&self, deletes: DeleteMany) -> Result<Vec<String>, Error> {
        let call = Call {
            body: Payload::Whole(serde_json::to_vec(&deletes).map_err(Error::invalid)?.into()),
            key: deletes.keys.first().cloned(),
            repeatable: deletes.versions.is_some(),
            ..Call::new(Method::POST, "/v1/delete".into())
        };
        let response = self.0.fetch(&call).await?;
        if response.body().is_empty() {
            return Ok(Vec::new());
        }
        Ok(serde_json::from_slice::<Skipped>(response.body()).map_err(Error::protocol)?.skipped)
    }
}

impl<T> Write<T> {
    pub(crate) fn new(client: Client, call: Result<Call, Error>, answer: fn(Response<Bytes>) -> Option<T>) -> Self {
        Self { client, call, answer, is_at_most_once: false }
    }

    pub(crate) fn header(mut self, name: HeaderName, text: &str) -> Self {
        self.call = self.call.and_then(|mut call| {
            let value = HeaderValue::from_bytes(text.as_bytes());
            call.headers.insert(&name, value.map_err(|_| Error::invalid(format!("{text:?} can't be sent as {name}")))?);
            Ok(call)
        });
        self
    }

    fn has_idempotency_key(&self) -> bool {
        self.call.as_ref().is_ok_and(|call| call.headers.contains_key(IDEMPOTENCY_KEY))
    }

    /// Only if the key still has this version. Otherwise it fails with [`Error::ConditionFailed`].
    pub fn if_version(self, version: &str) -> Self {
        self.header(header::IF_MATCH, &format!("\"{version}\"")).exactly_once()
    }

    /// Has the store keep the write's outcome for five minutes, and not just briefly. So it can be tried again after
    /// any failure, even of all its replicas. That costs the store a record.
    pub fn exactly_once(self) -> Self {
        if self.has_idempotency_key() { self } else { self.idempotency_key(&new_idempotency_key()) }
    }

    /// Only if the key has no value. Otherwise it fails with [`Error::ConditionFailed`].
    pub fn if_absent(self) -> Self {
        self.header(header::IF_NONE_MATCH, "*").exactly_once()
    }

    /// For a put or a delete: makes the version with this [id](Record::id), and keeps the value that it replaces. It takes an owner's key.
    pub fn restoring_id(self, id: &str) -> Self {
        self.header(HeaderName::from_static(oncekv_api::RESTORE_ID), id)
    }

    /// Sends no idempotency key at all. If the write's outcome is unknown, it then fails with
    /// [`Error::OutcomeUnknown`].
    pub fn at_most_once(mut self) -> Self {
        if let Ok(call) = &mut self.call {
            call.headers.remove(IDEMPOTENCY_KEY);
        }
        Self { is_at_most_once: true, ..self }
    }

    /// Like [`Write::exactly_once`], with a text of yours: repeat the write within five minutes, even from another
    /// process, and it gets its first answer.
    pub fn idempotency_key(self, text: &str) -> Self {
        self.header(HeaderName::from_static(IDEMPOTENCY_KEY), text)
    }
}

impl Write<String> {
    /// Kept with the value.
    pub fn content_type(self, text: &str) -> Self {
        self.header(HeaderName::from_static(CONTENT_TYPE), text)
    }

    /// Named texts to keep with the value: 8 KiB in all. S3's ETag and checksums are dropped from among them.
    pub fn attributes(self, attributes: &Attributes) -> Self {
        self.header(HeaderName::from_static(ATTRIBUTES), &oncekv_api::encode_pairs(attributes))
    }

    /// Has the key deleted after this long, unless it has been put again. An edit keeps the expiry.
    pub fn expires_in(self, time: Period) -> Self {
        self.header(HeaderName::from_static(oncekv_api::EXPIRES), &time.to_string())
    }

    /// Keeps this time, from 1970 to 9999, as when the value was last modified. One that lies ahead counts as the present.
    pub fn modified(self, time: SystemTime) -> Self {
        self.time_header(MODIFIED, time)
    }

    /// Beside that time: the rule of expiry with [this date](oncekv_api::Record::rule_since) treats the value here as at its source.
    pub fn rule_since(self, time: SystemTime) -> Self {
        self.time_header(oncekv_api::RULE_SINCE, time)
    }

    fn time_header(mut self, name: &'static str, time: SystemTime) -> Self {
        let mut text = String::new();
        if time < SystemTime::UNIX_EPOCH || write!(text, "{}", humantime::format_rfc3339_millis(time)).is_err() {
            self.call = Err(Error::invalid("a time must be from 1970 to 9999"));
        }
        self.header(HeaderName::from_static(name), &text)
    }

    /// Says that this time was [shared](oncekv_api::Record::modified_shared), so that it proves nothing here either.
    pub fn modified_shared(self) -> Self {
        self.header(HeaderName::from_static(oncekv_api::MODIFIED_SHARED), "true")
    }

    /// Says that these are the very bytes that the attributes were read with, so that S3's ETag and checksums are kept.
    pub fn restoring(self) -> Self {
        self.header(HeaderName::from_static(RESTORE), "true")
    }

    /// Like [`Write::restoring`], for a value with [`Record::parts`]. The bytes must begin with that many sizes, in 8
    /// big-endian bytes each.
    pub fn restoring_parts(self, count: usize) -> Self {
        self.header(HeaderName::from_static(RESTORE), &format!("{RESTORE_PARTS}{count}"))
    }
}

impl<T: 'static> IntoFuture for Write<T> {
    type Output = Result<T, Error>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output> + Send>>;

    fn into_future(self) -> Self::IntoFuture {
        let is_unnamed = !self.has_idempotency_key();
        let write = if self.is_at_most_once { self } else { self.exactly_once() };
        let (repeatable, Self { client, call, answer, .. }) = (write.has_idempotency_key(), write);
        Box::pin(async move {
            let call = Call { repeatable, is_keyed_unasked: is_unnamed && repeatable, ..call? };
            let response = client.0.write(call).await?;
            answer(response).ok_or(Error::protocol("a put was answered without a version"))
        })
    }
}
