//! Response bodies: counted against the memory budget until their last byte has left.

use crate::{Caller, Gate, Lease};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, header};
use oncekv_types::{Error, Item, Key, Request, Response, Service};
use std::sync::Arc;

/// What a read is charged before its size is known.
const FIRST_GUESS_BYTES: usize = 32 << 10;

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
        let read = || async {
            match service.call(Request::Get { key: key.clone(), value: true }).await? {
                Response::Found { item, value: Some(value) } => Ok(Some((item, value.bytes().clone()))),
                Response::Absent => Ok(None),
                other => panic!("a get was answered with {other:?}"),
            }
        };
        let (found, lease) = self.fetch(caller, read, |found| found.as_ref().map_or(0, |found| found.1.len())).await?;
        Ok(found.map(|(item, bytes)| Download { item, bytes: leased(bytes, lease) }))
    }

    /// Reads something whose size shows only once it is here. If there is no room for it, it is dropped, so that
    /// waiting takes no memory, and read again once there is.
    pub(crate) async fn fetch<T, F: Future<Output = Result<T, Error>>>(
        &self,
        caller: &Caller,
        read: impl Fn() -> F,
        size_bytes: impl Fn(&T) -> usize,
    ) -> Result<(T, Arc<Lease>), Error> {
        let mut lease = self.reserve(FIRST_GUESS_BYTES).await?;
        let mut found = read().await?;
        let needed_bytes = size_bytes(&found);
        if !lease.try_resize(needed_bytes) {
            drop(found);
            lease.resize(needed_bytes).await?;
            found = read().await?;
            if !lease.try_resize(size_bytes(&found)) {
                return Err(Error::Overloaded);
            }
        }
        lease.begin_transfer(caller.hang_up.clone());
        Ok((found, Arc::new(lease)))
    }
}

/// For an answer with stored bytes: a browser shows them with no scripts, in an origin of their own.
pub fn sandbox(headers: &mut HeaderMap) {
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
}
