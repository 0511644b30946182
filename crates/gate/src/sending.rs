//! The large values that are on their way to clients. However many ask for one of them, it takes its memory once.

use crate::{Caller, Reservation, download::reserved};
use bytes::Bytes;
use oncekv_types::{Item, Key, Version};
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

/// The kernel takes smaller ones off our hands almost at once.
const LEAST_BYTES: u64 = 1 << 20;

struct Value {
    bytes: Bytes,
    reservation: Arc<Reservation>,
}

struct Shared(Arc<Value>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

type Values = HashMap<(Key, Version), Weak<Value>>;

#[derive(Default)]
pub(crate) struct Sending(Mutex<Values>);

impl Sending {
    /// The item's whole value, for `caller` too.
    pub fn join(&self, key: &Key, item: &Item, caller: &Caller) -> Option<Bytes> {
        let name = (item.size_bytes() >= LEAST_BYTES).then(|| (key.clone(), item.version))?;
        let value = self.values().get(&name)?.upgrade()?;
        value.reservation.share_transfer(caller);
        Some(Bytes::from_owner(Shared(value)))
    }

    /// Makes some or all of the item's value keep the reservation.
    pub fn begin(&self, key: &Key, item: &Item, bytes: Bytes, reservation: Arc<Reservation>) -> Bytes {
        if (bytes.len() as u64) < item.size_bytes().max(LEAST_BYTES) {
            return reserved(bytes, reservation);
        }
        let (value, mut values) = (Arc::new(Value { bytes, reservation }), self.values());
        values.retain(|_, value| value.strong_count() > 0);
        values.insert((key.clone(), item.version), Arc::downgrade(&value));
        Bytes::from_owner(Shared(value))
    }

    fn values(&self) -> MutexGuard<'_, Values> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
