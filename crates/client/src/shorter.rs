//! Sends a put as edits to a value that the client [has kept](crate::bases), or else compressed, or else as it is.
//!
//! Invariant: all of these are attempts at one write. They have the same idempotency key, and leave the same receipt. A refusal
//! of one says nothing of those before it, so it ends no doubt.

use crate::{
    Error,
    bases::{Entry, Kept, SIZES, Sent},
    lines::Turn,
    payload::Payload,
    transport::{Call, Transport, version},
};
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Response, header};
use oncekv_api::{
    ATTRIBUTES, CHECKED_EDITS_CODING, CONTENT_TYPE, CodedValue, EDITS_CODING, EXPIRES, IDEMPOTENCY_KEY, NEEDS_VALUE,
    ZSTD_CODING,
};
use oncekv_codec::{Packed, looks_compressible};
use oncekv_types::{Fingerprint, Value, Version};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

/// Work on a longer value would hold up the runtime's other tasks.
const INLINE_BYTES: usize = 256 << 10;
/// Puts go as they are for this long, once so many in a row have passed only so. One alone may have met a passing trouble.
const PAUSE_S: u64 = 10;
const REFUSALS_BEFORE_PAUSE: u64 = 16;
/// A put with any other header is a restore's.
const PLAIN_HEADERS: [&str; 6] = [ATTRIBUTES, CONTENT_TYPE, EXPIRES, IDEMPOTENCY_KEY, "if-match", "if-none-match"];

/// Which codings the nodes have offered. Those of release 0.6.0 offer none.
pub(crate) struct Codings {
    takes_edits: AtomicBool,
    takes_checked_edits: AtomicBool,
    takes_zstd: AtomicBool,
    refusals: AtomicU64,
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
        Self {
            takes_edits: false.into(),
            takes_checked_edits: false.into(),
            takes_zstd: false.into(),
            refusals: 0.into(),
            began: Instant::now(),
            paused_until_s,
        }
    }

    pub fn note_answer(&self, headers: &HeaderMap) {
        let Some(offer) = headers.get(header::ACCEPT_ENCODING).and_then(|text| text.to_str().ok()) else { return };
        for (is_taken, coding) in [
            (&self.takes_edits, EDITS_CODING),
            (&self.takes_checked_edits, CHECKED_EDITS_CODING),
            (&self.takes_zstd, ZSTD_CODING),
        ] {
            if is_taken.load(Relaxed) != offer.contains(coding) {
                is_taken.store(offer.contains(coding), Relaxed);
            }
        }
    }

    fn are_offered(&self) -> bool {
        self.takes_zstd.load(Relaxed) && self.began.elapsed().as_secs() >= self.paused_until_s.load(Relaxed)
    }

    /// For a put that had a coding, and has succeeded with it or without.
    fn note_put(&self, was_refused: bool) {
        if !was_refused {
            self.refusals.fetch_update(Relaxed, Relaxed, |refusals| (refusals > 0).then_some(0)).ok();
        } else if self.refusals.fetch_add(1, Relaxed) + 1 >= REFUSALS_BEFORE_PAUSE {
            self.refusals.store(0, Relaxed);
            self.takes_zstd.store(false, Relaxed);
            self.paused_until_s.store(self.began.elapsed().as_secs() + PAUSE_S, Relaxed);
        }
    }
}

impl Transport {
    /// As [`Transport::fetch`], for any write.
    pub async fn write(self: &Arc<Self>, mut call: Call) -> Result<Response<Bytes>, Error> {
        let (value, is_offered, began) = (call.plain_value(), self.codings.are_offered(), Instant::now());
        self.set_clock_for(&call).await?;
        let takes_edits = is_offered && self.codings.takes_edits.load(Relaxed) && self.bases.keeps_any();
        let patience = self.deadline.unwrap_or(self.timeout).min(self.timeout) / 2;
        let mut turn = match call.key.as_deref() {
            Some(key) => self.lines.join(key, value.as_ref().filter(|_| takes_edits), patience).await,
            None => None,
        };
        call.waited = began.elapsed();
        let (taken, packs) = call.key.as_deref().map(|key| self.bases.take(key)).unwrap_or_default();
        let Some(value) = value else { return self.fetch_in_turn(&call, &mut turn).await };
        let (rivalry, size_bytes, is_text) =
            (taken.as_ref().map_or(0, Entry::rivalry), value.len(), looks_compressible(&value));
        let base = match taken {
            Some(Entry::Base { version, kept, .. }) if takes_edits => {
                call.may_replace(version).then_some((version, kept))
            }
            _ => None,
        };
        let keeps = self.bases.is_worth_keeping(size_bytes, is_text);
        let has_work = base.is_some() || keeps || (is_offered && is_text);
        let checks = self.codings.takes_checked_edits.load(Relaxed);
        let work = Work { value, base, checks, compresses: is_offered && is_text, keeps, packs: packs && is_text };
        let (coded, kept) =
            work_on(if has_work { size_bytes } else { 0 }, || Some(work.run())).await.unwrap_or_default();
        call.shorter = coded.map(|coded| {
            let is_edits = matches!(coded.1, CodedValue::Edited { .. });
            Shorter { first: call.coded(coded), is_edits, second: OnceLock::new(), is_refused: false.into() }.into()
        });
        let response = self.fetch_in_turn(&call, &mut turn).await?;
        call.shorter.iter().for_each(|shorter| self.codings.note_put(shorter.is_refused.load(Relaxed)));
        let sent = match call.shorter.as_deref() {
            Some(shorter) if shorter.is_refused.load(Relaxed) => Sent::Value,
            Some(shorter) if shorter.second.get().is_some() => Sent::ValueAfterAll,
            Some(Shorter { is_edits: true, .. }) => Sent::Edits,
            _ => Sent::Value,
        };
        if sent == Sent::Edits {
            self.bases.note_edits(size_bytes, is_text);
        }
        if let Some((key, version)) = call.key.as_deref().zip(version(&response).and_then(|text| text.parse().ok())) {
            self.bases.note_put(key, version, kept, rivalry, sent);
        }
        Ok(response)
    }

    async fn fetch_in_turn(
        self: &Arc<Self>,
        call: &Call,
        turn: &mut Option<Turn<'_>>,
    ) -> Result<Response<Bytes>, Error> {
        let fetch = std::pin::pin!(self.fetch(call));
        match turn {
            Some(turn) => turn.take(fetch).await,
            None => fetch.await,
        }
    }
}

/// All that a put does with its value's bytes, while those are in the processor's cache.
struct Work {
    value: Bytes,
    base: Option<(Version, Kept)>,
    checks: bool,
    compresses: bool,
    keeps: bool,
    packs: bool,
}

/// A body, and what it stands for.
type Coded = (Bytes, CodedValue);

impl Work {
    /// What to send, and what to keep.
    fn run(self) -> (Option<Coded>, Option<Kept>) {
        let Self { value, base, checks, compresses, keeps, packs } = self;
        let (version, old, packed) = match base {
            Some((version, Kept::Plain(old))) => (version, Some(old), None),
            Some((version, Kept::Packed(packed))) => (version, packed.unpack(), Some(packed)),
            None => Default::default(),
        };
        if let Some(patch) = old.as_ref().and_then(|old| oncekv_codec::edits_to_send(old, &value)) {
            let new = Value::new(value.clone());
            let (fingerprint, digest) = (new.fingerprint(), new.digest());
            let base_check = old
                .as_deref()
                .filter(|_| checks)
                .map(|old| oncekv_types::checksum_after(oncekv_types::checksum(old), &patch));
            let packed =
                || packed.and_then(|it| it.patched(&patch, fingerprint)).or_else(|| compress(&value).map(pack));
            let kept = packs.then(packed).flatten().map_or_else(|| Kept::copy_of(&value, old), Kept::Packed);
            return (Some((patch, CodedValue::Edited { fingerprint, digest, base: version, base_check })), Some(kept));
        }
        let compressed = compresses.then(|| compress(&value)).flatten();
        let kept = || match compressed.clone().filter(|_| packs) {
            Some(compressed) => Kept::Packed(pack(compressed)),
            None => Kept::copy_of(&value, old),
        };
        let kept = keeps.then(kept);
        (compressed.map(|(blob, fingerprint)| (blob, CodedValue::Compressed(fingerprint))), kept)
    }
}

fn compress(value: &Bytes) -> Option<(Bytes, Fingerprint)> {
    Some((oncekv_codec::compress_to_send(value)?, Value::new(value.clone()).fingerprint()))
}

fn pack((blob, fingerprint): (Bytes, Fingerprint)) -> Packed {
    Packed::new(blob, fingerprint)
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
                let value = self.plain_value().expect("it has been shortened");
                let compressed = work_on(value.len(), move || compress(&value)).await;
                let coded = |(blob, fingerprint)| self.coded((blob, CodedValue::Compressed(fingerprint)));
                shorter.second.get_or_init(|| compressed.map(coded));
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

    fn coded(&self, (body, value): Coded) -> Self {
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
