//! Response bodies: counted against the memory budget until their last byte has left.

use crate::{Caller, Gate, Reservation, budget::patience, ledger::Line};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, header};
use oncekv_service::{Request, Response, Service};
use oncekv_types::{ByteRange, Error, Item, Key, Limit, MAX_VALUE_BYTES, Value};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::Instant;

/// The least that a read is charged before its size is known.
pub(crate) const LEAST_GUESS_BYTES: usize = 32 << 10;
/// A get's guess is this share of the spare memory: 512 KiB on an idle node.
const GET_SHARE: usize = 128;
/// A smaller answer seldom waits for its client, since the kernel takes it.
const LINGERING_BYTES: usize = 1 << 20;
/// A read is made again only for a value that is larger than any it has met.
const ATTEMPTS: usize = 8;

/// The memory that something takes once it is whole.
pub(crate) struct Need {
    pub bytes: usize,
    /// False if a value was left out for lack of room.
    pub whole: bool,
}

/// What one try at a get has found.
enum Read {
    Own(Item, Value),
    /// Another client is being sent the whole value.
    Shared(Item, Bytes),
    /// For this much room.
    TooLarge(Item, u64),
    Absent,
}

pub struct Download {
    pub item: Item,
    /// Holds its share of the budget until it, and every slice of it, is dropped.
    pub bytes: Bytes,
    /// Where in the value `bytes` start. They are all of it, unless a range was asked for.
    pub start: u64,
}

impl Download {
    pub fn is_whole(&self) -> bool {
        self.bytes.len() as u64 == self.item.size_bytes()
    }

    /// `wanted` counts from the value's start, and lies within what was asked for.
    pub fn slice(&self, wanted: Range<u64>) -> Bytes {
        self.bytes.slice((wanted.start - self.start) as usize..(wanted.end - self.start) as usize)
    }
}

struct Reserved {
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) fn reserved(bytes: Bytes, reservation: Arc<Reservation>) -> Bytes {
    Bytes::from_owner(Reserved { bytes, _reservation: reservation })
}

impl Reservation {
    /// Makes `bytes` keep as much of it as they take, until they have been sent to `caller`.
    pub fn hold(mut self, bytes: Bytes, caller: &Caller) -> Bytes {
        self.try_resize(bytes.len());
        self.begin_transfer(caller, None);
        reserved(bytes, self.into())
    }
}

impl Gate {
    /// Reads a value that is to be sent to `caller`.
    pub async fn get(&self, service: &dyn Service, key: &Key, caller: &Caller) -> Result<Option<Download>, Error> {
        self.get_range(service, key, None, None, caller).await
    }

    /// The same, but it may give only the `range` of the value. `expected_bytes` is its likely size.
    pub async fn get_range(
        &self,
        service: &dyn Service,
        key: &Key,
        range: Option<ByteRange>,
        expected_bytes: Option<usize>,
        caller: &Caller,
    ) -> Result<Option<Download>, Error> {
        let asked = |item: &Item| range.map_or(0..item.size_bytes(), |range| range.within(item.size_bytes()));
        let read = |room_bytes| async move {
            match service.call(Request::GetWithin { key: key.clone(), room_bytes, range }).await? {
                Response::Found { item, value } => Ok(match (self.sending.join(key, &item, caller), value) {
                    (Some(bytes), _) => Read::Shared(item, bytes),
                    (None, Some(value)) => Read::Own(item, value),
                    (None, None) => Read::TooLarge(item, room_bytes.into()),
                }),
                Response::Absent => Ok(Read::Absent),
                other => panic!("a get was answered with {other:?}"),
            }
        };
        let need = |read: &Read| match read {
            Read::Own(_, value) => Need { bytes: value.bytes().len(), whole: true },
            Read::TooLarge(item, room_bytes) => {
                // If there was room for the range, then this value can only be read whole.
                let range_bytes = asked(item).end - asked(item).start;
                let bytes = if range_bytes > *room_bytes { range_bytes } else { item.size_bytes() };
                Need { bytes: bytes as usize, whole: false }
            }
            Read::Shared(..) | Read::Absent => Need { bytes: 0, whole: true },
        };
        let guess_bytes = expected_bytes.unwrap_or_else(|| self.guess(GET_SHARE));
        let (read, reservation) = self.fetch(caller, guess_bytes, Duration::ZERO, read, need).await?;
        Ok(match read {
            Read::Own(item, value) => {
                let start = if value.size_bytes() < item.size_bytes() { asked(&item).start } else { 0 };
                Some(Download {
                    bytes: self.sending.begin(key, &item, value.bytes().clone(), reservation),
                    item,
                    start,
                })
            }
            Read::Shared(item, bytes) => Some(Download { item, bytes, start: 0 }),
            Read::TooLarge(..) => unreachable!("it is read again"),
            Read::Absent => None,
        })
    }

    /// This share of the spare memory.
    pub(crate) fn guess(&self, share: usize) -> usize {
        (self.budget.spare_bytes() / share).clamp(LEAST_GUESS_BYTES, MAX_VALUE_BYTES)
    }

    /// Reads something whose size is not known yet, with room for a guess. If that is too little, it waits for enough
    /// while holding none, and reads again. So no value is read before its memory has been set aside.
    pub(crate) async fn fetch<T, F: Future<Output = Result<T, Error>>>(
        &self,
        caller: &Caller,
        mut room_bytes: usize,
        least_patience: Duration,
        read: impl Fn(u32) -> F,
        need: impl Fn(&T) -> Need,
    ) -> Result<(T, Arc<Reservation>), Error> {
        // Or a scan or a large value would be read into the spool far ahead of its client.
        caller.link.catch_up().await;
        // One reservation keeps its place in line, and all its waits together last no longer than one may.
        let (mut reservation, began) = (self.budget.reservation(Line::Reads), Instant::now());
        let mut wanted_bytes = room_bytes;
        for attempt in 0..ATTEMPTS {
            if wanted_bytes >= LINGERING_BYTES {
                self.budget.set_spool_short(self.spool.is_short_of(self.limits.memory_bytes));
            }
            if !reservation.try_resize(wanted_bytes) {
                let patience = patience(wanted_bytes).max(least_patience).saturating_sub(began.elapsed());
                reservation = Box::pin(caller.clock.in_line(reservation.filled(wanted_bytes, patience))).await?;
            }
            let found = read(room_bytes as u32).await?;
            let need = need(&found);
            if need.whole && reservation.try_resize(need.bytes) {
                reservation.begin_transfer(caller, None);
                return Ok((found, Arc::new(reservation)));
            }
            wanted_bytes = need.bytes;
            // A page goes a little over its room. With more room it would be longer, and go over that again.
            if !need.whole {
                // What has outgrown its own size is still growing.
                let spare_bytes =
                    if attempt == 0 { 0 } else { need.bytes.min(MAX_VALUE_BYTES.saturating_sub(need.bytes)) };
                room_bytes = need.bytes + spare_bytes;
                wanted_bytes = room_bytes;
            }
            drop(found);
            reservation.try_resize(0);
        }
        Err(Error::Overloaded(Limit::Memory))
    }
}

/// For an answer with stored bytes: a browser shows them with no scripts, in an origin of their own. Call it once the
/// answer has its `Content-Type`.
pub fn sandbox(headers: &mut HeaderMap) {
    // Chromium's player fetches the link again, which an origin of its own may not. Of a list, a browser takes the last type.
    let is_medium = |start: &[u8; 6]| [b"audio/", b"video/"].iter().any(|it| start.eq_ignore_ascii_case(*it));
    let plays = |kind: &[u8]| kind.first_chunk().is_some_and(is_medium) && !kind.iter().any(|it| b",+".contains(it));
    let kind = headers.get(header::CONTENT_TYPE).map(HeaderValue::as_bytes);
    let policy = if kind.is_some_and(plays) { "sandbox allow-same-origin" } else { "sandbox" };
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(policy));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
}
