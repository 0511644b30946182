//! Recent values, by version. A version's bytes never change, so nothing here can be stale.

use oncekv_types::{Value, Version};
use std::collections::{HashMap, VecDeque};

/// What one cached value takes in memory, beyond its bytes.
const OVERHEAD_BYTES: u64 = 200;

/// First in, first out: its main job is to feed followers that are a little behind.
pub struct Cache {
    values: HashMap<Version, Value>,
    order: VecDeque<Version>,
    room_bytes: i64,
}

impl Cache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { values: HashMap::new(), order: VecDeque::new(), room_bytes: capacity_bytes as i64 }
    }

    pub fn get(&self, version: Version) -> Option<&Value> {
        self.values.get(&version)
    }

    pub fn insert(&mut self, version: Version, value: Value) {
        let weight = |value: &Value| (value.size_bytes() + OVERHEAD_BYTES) as i64;
        if self.values.contains_key(&version) {
            return;
        }
        self.room_bytes -= weight(&value);
        self.values.insert(version, value);
        self.order.push_back(version);
        while self.room_bytes < 0 {
            let oldest = self.order.pop_front().and_then(|oldest| self.values.remove(&oldest));
            self.room_bytes += weight(&oldest.expect("an empty cache has room"));
        }
    }
}
