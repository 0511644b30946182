//! Records that have lately been read from the tables, so that the loop need not read them again.
//!
//! Invariant: a key leaves as soon as it changes. So a record here is current, whatever checkpoints have done since.

use super::Change;
use oncekv_types::Key;

/// What a record takes here, beyond its own bytes.
const OVERHEAD_BYTES: u64 = 80;
/// Each half has the records of about 5,000 requests, which is more than are ever under way.
const HALF_BYTES: u64 = 3 << 20;

#[derive(Default)]
pub struct Recent {
    newer: foldhash::HashMap<Key, Change>,
    newer_bytes: u64,
    older: foldhash::HashMap<Key, Change>,
}

pub fn memory_bytes(key: &Key, record: &Change) -> u64 {
    let patch_bytes = record.iter().filter_map(|it| it.item.tail.as_ref()).map(|tail| tail.patches.size_bytes());
    let bytes = key.raw().len() + record.as_ref().map_or(0, |it| it.memory_bytes()) + patch_bytes.sum::<usize>();
    OVERHEAD_BYTES + bytes as u64
}

impl Recent {
    pub fn get(&self, key: &Key) -> Option<&Change> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// None of these pushes another of them out.
    pub fn extend(&mut self, records: impl IntoIterator<Item = (Key, Change)>) {
        if self.newer_bytes > HALF_BYTES {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        for (key, record) in records {
            let bytes = memory_bytes(&key, &record);
            self.newer_bytes += self.newer.insert(key, record).map_or(bytes, |_| 0);
        }
    }

    pub fn remove(&mut self, key: &Key) {
        self.newer_bytes -= self.newer.remove(key).map_or(0, |record| memory_bytes(key, &record));
        if !self.older.is_empty() {
            self.older.remove(key);
        }
    }

    /// A replay may have needed far more room.
    pub fn shrink(&mut self) {
        self.newer.shrink_to((HALF_BYTES / OVERHEAD_BYTES) as usize);
    }
}
