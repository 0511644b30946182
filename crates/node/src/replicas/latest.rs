//! The latest of a stream of pairs, for when each entry adds one. Adding one only appends it, since most are never asked for.

use rustc_hash::FxHashMap;
use std::hash::Hash;

pub struct Latest<K, V> {
    newer: Generation<K, V>,
    older: Generation<K, V>,
}

struct Generation<K, V> {
    pairs: Vec<(K, V)>,
    /// The places of the first `indexed` pairs. It grows only when someone asks, as a leader does for each brief key.
    index: FxHashMap<K, u32>,
    indexed: u32,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        let empty = || Generation { pairs: Vec::new(), index: FxHashMap::default(), indexed: 0 };
        Self { newer: empty(), older: empty() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Latest<K, V> {
    /// It keeps at least the last `count`, and at most twice as many. `forget` sees each that it lets go.
    pub fn push(&mut self, key: K, value: V, count: usize, forget: impl FnMut((K, V))) {
        if self.newer.pairs.len() >= count {
            self.older.pairs.drain(..).for_each(forget);
            self.older.index.clear();
            self.older.indexed = 0;
            std::mem::swap(&mut self.newer, &mut self.older);
        }
        let pairs = &mut self.newer.pairs;
        pairs.reserve_exact(count.saturating_sub(pairs.len()));
        pairs.push((key, value));
    }

    /// The last that was pushed for the key.
    pub fn get(&mut self, key: K) -> Option<V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Generation<K, V> {
    fn get(&mut self, key: K) -> Option<V> {
        let first = std::mem::replace(&mut self.indexed, self.pairs.len() as u32);
        self.index.extend(self.pairs[first as usize..].iter().map(|(key, _)| *key).zip(first..));
        Some(self.pairs[*self.index.get(&key)? as usize].1)
    }
}
