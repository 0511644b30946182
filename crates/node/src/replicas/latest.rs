//! The latest of a stream of pairs, for when each entry adds one and hardly anyone asks. Adding one only appends it.

use rustc_hash::FxHashMap;
use std::hash::Hash;

pub struct Latest<K, V> {
    newer: Vec<(K, V)>,
    older: Vec<(K, V)>,
    /// Of all of `older`, and the first `indexed` of `newer`. It is made only when someone asks.
    index: Option<FxHashMap<K, V>>,
    indexed: usize,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { newer: Vec::new(), older: Vec::new(), index: None, indexed: 0 }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Latest<K, V> {
    /// It keeps at least the last `count`, and at most twice as many. `forget` sees each that it lets go.
    pub fn push(&mut self, key: K, value: V, count: usize, forget: impl FnMut((K, V))) {
        if self.newer.len() >= count {
            self.older.drain(..).for_each(forget);
            std::mem::swap(&mut self.newer, &mut self.older);
            (self.index, self.indexed) = (None, 0);
        }
        self.newer.reserve_exact(count.saturating_sub(self.newer.len()));
        self.newer.push((key, value));
    }

    /// The last that was pushed for the key.
    pub fn get(&mut self, key: K) -> Option<V> {
        let index = self.index.get_or_insert_with(|| self.older.iter().copied().collect());
        index.extend(self.newer[std::mem::replace(&mut self.indexed, self.newer.len())..].iter().copied());
        index.get(&key).copied()
    }
}
