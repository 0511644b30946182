//! Sends a put as edits to a value that the client [has kept](crate::bases), or else compressed, or else as it is.
//!
//! Invariant: all of these are attempts at one write. They have the same idempotency key, and leave the same receipt. A refusal
//! of one says nothing of those before it, so it ends no doubt.

use crate::{
    Error,
    bases::{Entry, SIZES, Sent},
    payload::Payload,
    transport::{Call, Transport, version},
};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, header};
use oncekv_api::{
    ATTRIBUTES, CONTENT_TYPE, CodedValue, EDITS_CODING, EXPIRES, IDEMPOTENCY_KEY, NEEDS_VALUE, ZSTD_CODING,
};
use oncekv_types::{Value, Version};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

/// Work on a longer value would hold up the runtime's other tasks.
const INLINE_BYTES: usize = 256 << 10;
/// Puts go as they are for this long, once one has passed only so.
const PAUSE_S: u64 = 60;
/// A put with any other header is a restore's.
const PLAIN_HEADERS: [&str; 6] = [ATTRIBUTES, CONTENT_TYPE, EXPIRES, IDEMPOTENCY_KEY, "if-match", "if-none-match"];

/// Which codings the nodes have offered. Those of release 0.6.0 offer none.
pub(crate) struct Codings {
    takes_edits: AtomicBool,
    takes_zstd: AtomicBool,
    began: Instant,
    /// Counted from then.
    paused_until_s: AtomicU64,
}

/// What goes in place of a put.
pub(crate) struct Shorter {
    first: Call,
    is_edits: bool,
    /// Set once edits have been refused: the put compressed, if that pays.
    second: OnceLock<Option<Call>>,
    /// For any reason but that the edits' base has gone.
    is_refused: AtomicBool,
}

impl Codings {
    pub fn new(sends_whole_values: bool) -> Self {
        let paused_until_s = if sends_whole_values { u64::MAX } else { 0 }.into();
        Self { takes_edits: false.into(), takes_zstd: false.into(), began: Instant::now(), paused_until_s }
    }

    pub fn note_answer(&self, headers: &HeaderMap) {
        let Some(offer) = headers.get(header::ACCEPT_ENCODING).and_then(|text| text.to_str().ok()) else { return };
        for (is_taken, coding) in [(&self.takes_edits, EDITS_CODING), (&self.takes_zstd, ZSTD_CODING)] {
            if is_taken.load(Relaxed) != offer.contains(coding) {
                is_taken.store(offer.contains(coding), Relaxed);
            }
        }
    }

    fn are_offered(&self) -> bool {
        self.takes_zstd.load(Relaxed) && self.began.elapsed().as_secs() >= self.paused_until_s.load(Relaxed)
    }

    fn pause(&self) {
        self.takes_zstd.store(false, Relaxed);
        self.paused_until_s.store(self.began.elapsed().as_secs() + PAUSE_S, Relaxed);
    }
}

impl Transport {
    /// As [`Transport::fetch`], for any write.
    pub async fn write(self: &Arc<Self>, mut call: Call) -> Result<Response<Bytes>, Error> {
        let taken = call.key.as_deref().and_then(|key| self.bases.take(key));
        let Some(value) = call.plain_value() else { return self.fetch(&call).await };
        if self.codings.are_offered() {
            let edits = match &taken {
                Some(Entry::Base(base, old)) if self.codings.takes_edits.load(Relaxed) && call.may_replace(*base) => {
                    call.as_edits(*base, old.clone(), value.clone()).await
                }
                _ => None,
            };
            let is_edits = edits.is_some();
            let first = if is_edits { edits } else { call.compressed(value.clone()).await };
            let shorter = |first| Shorter { first, is_edits, second: OnceLock::new(), is_refused: false.into() }.into();
            call.shorter = first.map(shorter);
        }
        let taken = taken.filter(|entry| matches!(entry, Entry::Rivalled(_)));
        let response = self.fetch(&call).await?;
        let sent = match call.shorter.as_deref() {
            Some(shorter) if shorter.is_refused.load(Relaxed) => {
                self.codings.pause();
                Sent::Value
            }
            Some(shorter) if shorter.second.get().is_some() => Sent::ValueAfterAll,
            Some(Shorter { is_edits: true, .. }) => Sent::Edits,
            _ => Sent::Value,
        };
        if let Some((key, version)) = call.key.as_deref().zip(version(&response).and_then(|text| text.parse().ok())) {
            self.bases.note_put(key, (version, &value), taken, sent);
        }
        Ok(response)
    }
}

impl Call {
    /// What its next attempt sends.
    pub fn to_send(&self) -> &Self {
        let Some(shorter) = self.shorter.as_deref().filter(|it| !it.is_refused.load(Relaxed)) else { return self };
        shorter.second.get().map_or(&shorter.first, |second| second.as_ref().unwrap_or(self))
    }

    /// Whether the refusal may be only of what was sent in its place, so that the next attempt sends more.
    pub async fn falls_back(&self, error: &Error) -> bool {
        let Some(shorter) = self.shorter.as_deref().filter(|_| !std::ptr::eq(self.to_send(), self)) else {
            return false;
        };
        match error {
            Error::Refused { code, .. } if code == NEEDS_VALUE && shorter.second.get().is_none() => {
                let compressed = self.compressed(self.plain_value().expect("it has been shortened")).await;
                shorter.second.get_or_init(|| compressed);
            }
            // The second is a gateway's refusal.
            Error::Refused { .. } | Error::OutcomeUnknown(_) => shorter.is_refused.store(true, Relaxed),
            _ => return false,
        }
        true
    }

    /// That of an ordinary put, which may be sent again, and is worth shortening.
    fn plain_value(&self) -> Option<Bytes> {
        let Payload::Whole(value) = &self.body else { return None };
        let is_plain = self.method == Method::PUT
            && self.repeatable
            && SIZES.contains(&value.len())
            && self.headers.keys().all(|name| PLAIN_HEADERS.contains(&name.as_str()));
        is_plain.then(|| value.clone())
    }

    /// Whether its condition holds for that version.
    fn may_replace(&self, base: Version) -> bool {
        !self.headers.contains_key(header::IF_NONE_MATCH)
            && self.headers.get(header::IF_MATCH).is_none_or(|wanted| *wanted == format!("\"{base}\""))
    }

    async fn as_edits(&self, base: Version, old: Bytes, new: Bytes) -> Option<Self> {
        let differ = |new: Bytes| {
            move || {
                let (patch, new) = (oncekv_codec::edits_to_send(&old, &new)?, Value::new(new));
                Some((patch, CodedValue::Edited { fingerprint: new.fingerprint(), digest: new.digest(), base }))
            }
        };
        Some(self.coded(work_on(new.len(), differ(new)).await?))
    }

    async fn compressed(&self, value: Bytes) -> Option<Self> {
        let bytes = oncekv_codec::looks_compressible(&value).then_some(value.len())?;
        let compress =
            || Some((oncekv_codec::compress_to_send(&value)?, CodedValue::Compressed(Value::new(value).fingerprint())));
        Some(self.coded(work_on(bytes, compress).await?))
    }

    fn coded(&self, (body, value): (Bytes, CodedValue)) -> Self {
        let mut headers = self.headers.clone();
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(value.coding()));
        let text = value.to_string().try_into().expect("it is plain text");
        headers.insert(const { HeaderName::from_static(oncekv_api::VALUE) }, text);
        Self {
            headers,
            body: Payload::Whole(body),
            key: self.key.clone(),
            repeatable: true,
            is_keyed_unasked: self.is_keyed_unasked,
            ..Self::new(Method::PUT, self.path.clone())
        }
    }
}

async fn work_on<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    if bytes <= INLINE_BYTES { work() } else { tokio::task::spawn_blocking(work).await.ok()? }
}
