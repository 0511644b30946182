//! The new names of moved values for which a copy has had no room, so that a forced recovery can name them.
//!
//! The old name may be gone here: it was in another range, or nothing shows that it had the same value. The index is short just
//! then, so these are only in memory.

use oncekv_types::{Key, Span, Stamp, Unique};
use std::collections::BTreeMap;

const MOST_BYTES: usize = 16 << 20;
const ENTRY_BYTES: usize = 100;

#[derive(Default)]
pub struct LeftOut {
    /// Each with its item's stamp, and the last snapshot that had it.
    keys: BTreeMap<Key, (Stamp, Unique)>,
    bytes: usize,
}

fn weight_bytes(key: &Key) -> usize {
    ENTRY_BYTES + key.raw().len()
}

impl LeftOut {
    pub fn note(&mut self, key: Key, stamp: Stamp, snapshot: Unique) {
        if let Some(known) = self.keys.get_mut(&key) {
            *known = (stamp, snapshot);
        } else if self.bytes < MOST_BYTES {
            self.bytes += weight_bytes(&key);
            self.keys.insert(key, (stamp, snapshot));
        }
    }

    /// A copy of that snapshot has gone through the span. What it didn't note has been taken or deleted.
    pub fn keep_only(&mut self, span: &Span, snapshot: Unique) {
        let outdated =
            self.keys.extract_if(span.start.clone()..span.end.clone(), |_, (_, noted_in)| *noted_in != snapshot);
        self.bytes -= outdated.map(|(key, _)| weight_bytes(&key)).sum::<usize>();
    }

    pub fn within(&self, span: &Span) -> Vec<(Key, Stamp)> {
        self.keys.range(&span.start..&span.end).map(|(key, &(stamp, _))| (key.clone(), stamp)).collect()
    }
}
