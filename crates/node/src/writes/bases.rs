//! What a leader remembers in order to make deltas cheaply: recent bases, and where deltas have been paying.

use lru::LruCache;
use oncekv_types::{Key, RangeId, Value, Version};
use std::collections::{BTreeMap, HashMap, hash_map::Entry};

/// What one cached base takes in memory, beyond its bytes.
const OVERHEAD_BYTES: u64 = 160;

/// Bases in their stored form. The least recently used goes first.
pub struct BaseCache {
    blobs: LruCache<Version, Value>,
    room_bytes: i64,
}

impl BaseCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { blobs: LruCache::unbounded(), room_bytes: capacity_bytes as i64 }
    }

    pub fn get(&mut self, version: Version) -> Option<Value> {
        self.blobs.get(&version).cloned()
    }

    pub fn insert(&mut self, version: Version, blob: Value) {
        self.remove(version);
        self.room_bytes -= weight(&blob);
        self.blobs.put(version, blob);
        while self.room_bytes < 0 {
            self.room_bytes += weight(&self.blobs.pop_lru().expect("an empty cache has room").1);
        }
    }

    pub fn remove(&mut self, version: Version) {
        self.room_bytes += self.blobs.pop(&version).as_ref().map_or(0, weight);
    }
}

fn weight(blob: &Value) -> i64 {
    (blob.size_bytes() + OVERHEAD_BYTES) as i64
}

/// For each range, whether its overwrites tend to resemble what they replace. Finding out costs a read of the base.
#[derive(Default)]
pub struct Odds(BTreeMap<RangeId, Credit>);

struct Credit {
    /// Failures that may still come before it stops trying.
    tries: u8,
    skipped: u8,
}

impl Odds {
    /// So it goes on trying while one overwrite in five resembles its base.
    const TRIES_FOR_A_SUCCESS: u8 = 4;
    const MOST_TRIES: u8 = 32;
    /// With no credit left, it still tries this seldom, in case the traffic has changed.
    const SKIPS: u8 = 50;

    fn of(&mut self, range: RangeId) -> &mut Credit {
        self.0.entry(range).or_insert(Credit { tries: Self::TRIES_FOR_A_SUCCESS, skipped: 0 })
    }

    pub fn are_good(&mut self, range: RangeId) -> bool {
        self.of(range).tries > 0
    }

    pub fn should_try(&mut self, range: RangeId) -> bool {
        let credit = self.of(range);
        credit.skipped = (credit.skipped + 1) % Self::SKIPS;
        credit.tries > 0 || credit.skipped == 0
    }

    pub fn note(&mut self, range: RangeId, resembled: bool) {
        let Credit { tries, .. } = self.of(range);
        *tries =
            if resembled { Self::MOST_TRIES.min(*tries + Self::TRIES_FOR_A_SUCCESS) } else { tries.saturating_sub(1) };
    }

    pub fn forget(&mut self, range: RangeId) {
        self.0.remove(&range);
    }
}

/// Keys whose base is about to go, since a write that is no delta is on its way through the log.
#[derive(Default)]
pub struct Replacing(HashMap<Key, u32>);

impl Replacing {
    pub fn contains(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn begin(&mut self, key: Key) {
        *self.0.entry(key).or_default() += 1;
    }

    pub fn end(&mut self, key: Key) {
        match self.0.entry(key) {
            Entry::Occupied(writes) if *writes.get() == 1 => drop(writes.remove()),
            writes => drop(writes.and_modify(|writes| *writes -= 1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_base_in_use_outlives_newer_ones() {
        let (mut cache, version) =
            (BaseCache::new(3 * (1000 + OVERHEAD_BYTES)), |serial| Version { serial, ..Version::default() });
        for serial in 0..10 {
            cache.insert(version(serial), Value::new(vec![0; 1000].into()));
            cache.get(version(0));
        }
        assert_eq!(Vec::from_iter((0..10).filter(|&serial| cache.get(version(serial)).is_some())), [0, 8, 9]);
    }

    #[test]
    fn deltas_are_seldom_tried_where_they_fail_and_always_once_they_work() {
        let (mut odds, range) = (Odds::default(), RangeId(7));
        let mut tries = |resembled| {
            (0..1000).filter(|_| odds.should_try(range).then(|| odds.note(range, resembled)).is_some()).count()
        };
        assert!(tries(false) < 30);
        assert!(tries(true) > 950);
    }
}
