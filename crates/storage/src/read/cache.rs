//! Recent blobs, by version. A version's bytes never change, so nothing here can be stale.

use oncekv_types::{Value, Version, pool};
use std::collections::VecDeque;

/// What one cached blob takes in memory, beyond its bytes.
const OVERHEAD_BYTES: u64 = 200;
const EVICTED_BYTES: u64 = 2 << 20;

/// First in, first out, as its main job is to feed followers that are a little behind. But a blob that a client has
/// read, such as a delta's base, goes round again.
pub struct Cache {
    blobs: foldhash::HashMap<Version, Cached>,
    order: VecDeque<Version>,
    room_bytes: i64,
    /// Freeing heap memory that has gone cold is slow, so that is left to whoever takes these.
    evicted: Vec<Value>,
    evicted_bytes: u64,
}

struct Cached {
    value: Value,
    used: bool,
}

fn weight(value: &Value) -> i64 {
    (value.size_bytes() + OVERHEAD_BYTES) as i64
}

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            blobs: Default::default(),
            order: VecDeque::new(),
            room_bytes: capacity_bytes as i64,
            evicted: Vec::new(),
            evicted_bytes: 0,
        }
    }

    pub fn peek(&self, version: Version) -> Option<&Value> {
        self.blobs.get(&version).map(|cached| &cached.value)
    }

    pub fn get(&mut self, version: Version) -> Option<&Value> {
        let cached = self.blobs.get_mut(&version)?;
        cached.used = true;
        Some(&cached.value)
    }

    pub fn insert(&mut self, version: Version, value: Value) {
        let std::collections::hash_map::Entry::Vacant(entry) = self.blobs.entry(version) else { return };
        self.room_bytes -= weight(&value);
        entry.insert(Cached { value, used: false });
        self.order.push_back(version);
        while self.room_bytes < 0 {
            let oldest = self.order.pop_front().expect("an empty cache has room");
            let cached = self.blobs.remove(&oldest).expect("it is in the order");
            if cached.used {
                self.blobs.insert(oldest, Cached { used: false, ..cached });
                self.order.push_back(oldest);
            } else {
                self.room_bytes += weight(&cached.value);
                if !pool::holds(cached.value.bytes()) {
                    self.evicted_bytes += weight(&cached.value) as u64;
                    self.evicted.push(cached.value);
                }
            }
        }
    }

    /// The blobs that it has let go, once there are enough to be worth a job.
    pub fn take_evicted(&mut self) -> Option<Vec<Value>> {
        if self.evicted_bytes < EVICTED_BYTES {
            return None;
        }
        self.evicted_bytes = 0;
        Some(std::mem::take(&mut self.evicted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_that_was_read_outlasts_newer_ones_that_were_not() {
        let version = |serial| Version { serial, ..Version::default() };
        let mut cache = Cache::new(3 * (1000 + OVERHEAD_BYTES));
        for serial in 0..10 {
            cache.insert(version(serial), Value::new(vec![0; 1000].into()));
            assert!(cache.get(version(0)).is_some());
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&serial| cache.peek(version(serial)).is_some())), [0, 8, 9]);
    }
}
