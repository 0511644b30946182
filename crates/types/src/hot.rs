//! Keeps the values that are read again and again, so that a reader need only check their versions.
//!
//! It says nothing of what is current. Nodes and the client both use it: see `journal/hot-values.md`.

use crate::Key;
use std::{collections::BTreeMap, time::Duration};

/// A smaller value costs little more than its check.
const LEAST_BYTES: u64 = 16 << 10;
const MOST_VALUE_BYTES: u64 = 4 << 20;
/// For each of the two generations.
const GENERATION_BYTES: u64 = 8 << 20;
const GENERATION_TIME: Duration = Duration::from_secs(5);
/// What an entry takes, besides its key and value.
const ENTRY_BYTES: u64 = 256;

struct Entry<N, V> {
    version: N,
    /// With its size. `None` until this version has been read twice.
    value: Option<(V, u64)>,
}

/// `N` names a version, and `V` has its value. An entry goes once it has been unused for a whole generation.
pub struct HotValues<N, V> {
    newer: BTreeMap<Key, Entry<N, V>>,
    older: BTreeMap<Key, Entry<N, V>>,
    newer_bytes: u64,
    newer_since: Duration,
}

impl<N, V> Default for HotValues<N, V> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new(), newer_bytes: 0, newer_since: Duration::ZERO }
    }
}

impl<N: PartialEq, V: Clone> HotValues<N, V> {
    /// `now` is by any steady clock.
    pub fn age(&mut self, now: Duration) {
        match now.saturating_sub(self.newer_since) {
            age if age < GENERATION_TIME => return,
            age if age < 2 * GENERATION_TIME => self.begin_generation(),
            _ => *self = Self::default(),
        }
        self.newer_since = now;
    }

    /// The version that was last read, if that is hot.
    pub fn get(&mut self, key: &Key) -> Option<V> {
        if let Some((key, entry)) = self.older.remove_entry(key) {
            self.insert(key, entry);
        }
        Some(self.newer.get(key)?.value.as_ref()?.0.clone())
    }

    /// Call it with each whole value that had to be fetched.
    pub fn note_read(&mut self, key: &Key, version: N, size_bytes: u64, value: impl FnOnce() -> V) {
        let is_again = self.remove(key).is_some_and(|last| last.version == version);
        if (LEAST_BYTES..=MOST_VALUE_BYTES).contains(&size_bytes) {
            self.insert(key.clone(), Entry { version, value: is_again.then(|| (value(), size_bytes)) });
        }
    }

    pub fn forget(&mut self, key: &Key) {
        self.remove(key);
    }

    fn remove(&mut self, key: &Key) -> Option<Entry<N, V>> {
        let newer = self.newer.remove(key).inspect(|entry| self.newer_bytes -= entry.bytes(key));
        newer.or_else(|| self.older.remove(key))
    }

    fn insert(&mut self, key: Key, entry: Entry<N, V>) {
        if self.newer_bytes + entry.bytes(&key) > GENERATION_BYTES {
            self.begin_generation();
        }
        self.newer_bytes += entry.bytes(&key);
        self.newer.insert(key, entry);
    }

    fn begin_generation(&mut self) {
        (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
    }
}

impl<N, V> Entry<N, V> {
    fn bytes(&self, key: &Key) -> u64 {
        ENTRY_BYTES + key.raw().len() as u64 + self.value.as_ref().map_or(0, |(_, size_bytes)| *size_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u32) -> Key {
        Key::user(&number.to_string()).unwrap()
    }

    #[test]
    fn a_version_is_kept_from_its_second_read_until_it_has_long_been_unused() {
        let mut hot = HotValues::default();
        let mut read = |version| {
            hot.note_read(&key(0), version, LEAST_BYTES, || version);
            hot.get(&key(0))
        };
        assert_eq!([1, 1, 2, 2].map(&mut read), [None, Some(1), None, Some(2)]);
        let mut get_at = |seconds| {
            hot.age(Duration::from_secs(seconds));
            hot.get(&key(0))
        };
        assert_eq!([6, 12, 22].map(&mut get_at), [Some(2), Some(2), None]);
    }

    #[test]
    fn a_value_in_use_outlasts_a_crowd_that_fills_the_memory() {
        let mut hot = HotValues::default();
        for number in 0..100 {
            (0..2).for_each(|_| hot.note_read(&key(number), 1, 1 << 20, || number));
            assert_eq!(hot.get(&key(0)), Some(0));
        }
        assert!(hot.newer.len() + hot.older.len() <= 16);
    }
}
