//! Response bodies: counted against the memory budget until their last byte has left.

use crate::{Caller, Gate, Lease, budget::patience, ledger::Line};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, header};
use oncekv_types::{Error, Item, Key, Limit, MAX_VALUE_BYTES, Request, Response, Service, Value};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// The least that a read is charged before its size is known.
pub(crate) const LEAST_GUESS_BYTES: usize = 32 << 10;
/// A get's guess is this share of the spare memory: 512 KiB on an idle node.
const GET_SHARE: usize = 128;
/// A read is made again only for a value that is larger than any it has met.
const ATTEMPTS: usize = 8;

/// The memory that something takes once it is whole.
pub(crate) struct Need {
    pub bytes: usize,
    /// False if a value was left out for lack of room.
    pub whole: bool,
}

pub struct Download {
    pub item: Item,
    /// Holds its share of the budget until it, and every slice of it, is dropped.
    pub bytes: Bytes,
}

struct Leased {
    bytes: Bytes,
    _lease: Arc<Lease>,
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(crate) fn leased(bytes: Bytes, lease: Arc<Lease>) -> Bytes {
    Bytes::from_owner(Leased { bytes, _lease: lease })
}

impl Gate {
    /// Reads a value that is to be sent to `caller`.
    pub async fn get(&self, service: &dyn Service, key: &Key, caller: &Caller) -> Result<Option<Download>, Error> {
        self.get_sized(service, key, self.guess(GET_SHARE), caller).await
    }

    /// The same, for a value whose size is likely to be `expected_bytes`.
    pub async fn get_sized(
        &self,
        service: &dyn Service,
        key: &Key,
        expected_bytes: usize,
        caller: &Caller,
    ) -> Result<Option<Download>, Error> {
        let read = |room_bytes| async move {
            match service.call(Request::GetWithin { key: key.clone(), room_bytes }).await? {
                Response::Found { item, value } => Ok(Some((item, value))),
                Response::Absent => Ok(None),
                other => panic!("a get was answered with {other:?}"),
            }
        };
        let need = |found: &Option<(Item, Option<Value>)>| match found {
            Some((item, value)) => Need { bytes: item.size_bytes() as usize, whole: value.is_some() },
            None => Need { bytes: 0, whole: true },
        };
        let (found, lease) = self.fetch(caller, expected_bytes, Duration::ZERO, read, need).await?;
        Ok(found.and_then(|(item, value)| Some(Download { item, bytes: leased(value?.bytes().clone(), lease) })))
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
    ) -> Result<(T, Arc<Lease>), Error> {
        // One lease keeps its place in line, and all its waits together last no longer than one may.
        let (mut lease, began) = (self.budget.lease(Line::Reads), Instant::now());
        for _ in 0..ATTEMPTS {
            lease = lease
                .filled(room_bytes, patience(room_bytes).max(least_patience).saturating_sub(began.elapsed()))
                .await?;
            let found = read(room_bytes as u32).await?;
            let need = need(&found);
            if need.whole && lease.try_resize(need.bytes) {
                lease.begin_transfer(caller, caller.link.hang_up.clone());
                return Ok((found, Arc::new(lease)));
            }
            room_bytes = need.bytes;
            drop(found);
            lease.try_resize(0);
        }
        Err(Error::Overloaded(Limit::Memory))
    }
}

/// For an answer with stored bytes: a browser shows them with no scripts, in an origin of their own. Call it once the
/// answer has its `Content-Type`.
pub fn sandbox(headers: &mut HeaderMap) {
    // Chromium's player fetches the link again, which an origin of its own may not. Of a list, a browser takes the last type.
    let plays = |kind: &str| (kind.starts_with("audio/") || kind.starts_with("video/")) && !kind.contains([',', '+']);
    let kind = headers.get(header::CONTENT_TYPE).map(|kind| String::from_utf8_lossy(kind.as_bytes()).to_lowercase());
    let policy = if kind.is_some_and(|kind| plays(&kind)) { "sandbox allow-same-origin" } else { "sandbox" };
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(policy));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
}
