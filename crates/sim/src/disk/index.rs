//! The index as of one commit, in memory.

use bytes::Bytes;
use oncekv_storage::disk::{Changes, DiskError, Pair, Tables};
use std::ops::Bound;

#[derive(Clone, Default)]
pub struct Index {
    pub rows: imbl::OrdMap<Bytes, Bytes>,
    pub size_bytes: u64,
    pub damaged: bool,
}

impl Index {
    pub fn with(&self, changes: &Changes) -> Self {
        let mut next = self.clone();
        let size = |key: &Bytes, value: Option<&Bytes>| value.map_or(0, |value| (key.len() + value.len()) as u64);
        for (key, value) in changes {
            let old = match value {
                Some(value) => next.rows.insert(key.clone(), value.clone()),
                None => next.rows.remove(key),
            };
            next.size_bytes = next.size_bytes + size(key, value.as_ref()) - size(key, old.as_ref());
        }
        next
    }

    fn check(&self) -> Result<(), DiskError> {
        if self.damaged { Err(DiskError::IndexDamaged("a simulated table fails its checksum".into())) } else { Ok(()) }
    }
}

impl Tables for Index {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.check().map(|()| self.rows.get(key).cloned())
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_> {
        assert!(start < end, "the index was asked for an empty span");
        let rows = self.rows.range::<_, [u8]>((Bound::Included(start), Bound::Excluded(end)));
        Box::new(
            self.check().err().map(Err).into_iter().chain(rows.map(|(key, value)| Ok((key.clone(), value.clone())))),
        )
    }
}
