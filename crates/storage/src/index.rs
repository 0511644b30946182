//! The ordered index: changes in memory, over the tables of the last checkpoint.
//!
//! It has no recovery log of its own. What a crash takes from memory, the journal replays.

use crate::{
    Result,
    disk::{Changes, Pair, Tables},
    schema::{self, Shelf, Table},
};
use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use serde::{Serialize, de::DeserializeOwned};
use std::{cmp::Ordering, sync::Arc};

/// What one change takes in memory, beyond its bytes.
const CHANGE_OVERHEAD_BYTES: u64 = 140;

/// The index at one moment. A clone is a snapshot, and costs next to nothing.
#[derive(Clone)]
pub struct View {
    fresh: Changes,
    /// On their way into the tables.
    frozen: Changes,
    tables: Arc<dyn Tables>,
}

impl View {
    pub(crate) fn get<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> Result<Option<T>> {
        let key = table.key(key);
        let found = match self.fresh.get(&key).or_else(|| self.frozen.get(&key)) {
            Some(change) => change.clone(),
            None => self.tables.get(&key)?,
        };
        found.map(|bytes| schema::decode(&bytes)).transpose()
    }

    /// From `start` to before `end`, or to the table's end. Keys come without their tag.
    pub(crate) fn range<'a, T: DeserializeOwned>(
        &'a self,
        table: Table,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<(Bytes, T)>> + use<'a, T> {
        let start = table.key(start);
        let end = end.map_or_else(|| vec![table as u8 + 1].into(), |end| table.key(end));
        let merged = (start < end).then(|| {
            let bounds = start.clone()..end.clone();
            let older = overlay(&self.frozen, bounds.clone(), self.tables.range(&start, &end));
            overlay(&self.fresh, bounds, older)
        });
        merged.into_iter().flatten().map(|pair| {
            let (key, value) = pair?;
            Ok((key.slice(1..), schema::decode(&value)?))
        })
    }

    /// Whether the key's item can be looked up without waiting for the disk.
    pub fn is_cached(&self, key: &oncekv_types::Key) -> bool {
        let key = Table::Items.key(key.raw());
        self.fresh.contains_key(&key)
            || self.frozen.contains_key(&key)
            || self.tables.get_without_waiting(&key).is_some()
    }

    pub fn shelved<T: DeserializeOwned>(&self, shelf: Shelf, key: &[u8]) -> Result<Option<T>> {
        self.get(shelf.into(), key)
    }

    /// From `start` to before `end`.
    pub fn shelf<'a, T: DeserializeOwned>(
        &'a self,
        shelf: Shelf,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, T)>> + use<'a, T> {
        self.range(shelf.into(), start, Some(end))
    }
}

fn overlay<'a>(
    changes: &'a Changes,
    bounds: std::ops::Range<Bytes>,
    older: impl Iterator<Item = Result<Pair>> + 'a,
) -> impl Iterator<Item = Result<Pair>> + 'a {
    older
        .merge_join_by(changes.range(bounds), |old, new| old.as_ref().map_or(Ordering::Less, |old| old.0.cmp(new.0)))
        .filter_map(|pair| match pair {
            EitherOrBoth::Left(old) => Some(old),
            EitherOrBoth::Right((key, new)) | EitherOrBoth::Both(_, (key, new)) => {
                new.clone().map(|value| Ok((key.clone(), value)))
            }
        })
}

pub struct Index {
    view: View,
    fresh_bytes: u64,
    frozen_bytes: u64,
    /// Counts the times that `fresh` was started anew.
    freezes: u64,
}

impl Index {
    pub fn new(tables: Arc<dyn Tables>) -> Self {
        Self {
            view: View { fresh: Changes::new(), frozen: Changes::new(), tables },
            fresh_bytes: 0,
            frozen_bytes: 0,
            freezes: 0,
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The memory taken by changes that no checkpoint has picked up yet.
    pub fn fresh_bytes(&self) -> u64 {
        self.fresh_bytes
    }

    /// The memory that a snapshot taken now would keep, and a number that all snapshots which share it have.
    pub fn footprint(&self) -> (u64, u64) {
        (self.freezes, self.fresh_bytes + self.frozen_bytes)
    }

    pub fn insert(&mut self, table: Table, key: &[u8], value: &impl Serialize) {
        self.change(table.key(key), Some(schema::encode(value)));
    }

    pub fn remove(&mut self, table: Table, key: &[u8]) {
        self.change(table.key(key), None);
    }

    /// Adds a key that is absent, or removes one that is present, in a table without values. A key that comes and
    /// goes between two checkpoints leaves no tombstone for later walks to step over.
    pub fn flip(&mut self, table: Table, key: &[u8], present: bool) {
        let key = table.key(key);
        if self.view.fresh.remove(&key).is_none() {
            self.change(key, present.then(Bytes::new));
        }
    }

    fn change(&mut self, key: Bytes, value: Option<Bytes>) {
        self.fresh_bytes += CHANGE_OVERHEAD_BYTES + (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
        self.view.fresh.insert(key, value);
    }

    /// Everything that the tables lack, for a commit. It includes the changes of a commit that failed.
    pub fn freeze(&mut self) -> Changes {
        let fresh = std::mem::take(&mut self.view.fresh);
        match self.view.frozen.is_empty() {
            true => self.view.frozen = fresh,
            false => self.view.frozen.extend(fresh),
        }
        self.frozen_bytes += std::mem::take(&mut self.fresh_bytes);
        self.freezes += 1;
        self.view.frozen.clone()
    }

    pub fn committed(&mut self, tables: Arc<dyn Tables>) {
        self.view.frozen.clear();
        self.frozen_bytes = 0;
        self.refresh(tables);
    }

    /// Lets go of files that compaction has replaced.
    pub fn refresh(&mut self, tables: Arc<dyn Tables>) {
        self.view.tables = tables;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Empty;

    impl Tables for Empty {
        fn get(&self, _: &[u8]) -> Result<Option<Bytes>> {
            Ok(None)
        }

        fn range(&self, _: &[u8], _: &[u8]) -> Box<dyn Iterator<Item = Result<Pair>> + '_> {
            Box::new(std::iter::empty())
        }
    }

    #[test]
    fn a_key_flipped_back_is_as_the_last_checkpoint_had_it() {
        let mut index = Index::new(Arc::new(Empty));
        let mut after = |flips: &[bool]| {
            flips.iter().for_each(|&present| index.flip(Table::Damaged, b"key", present));
            let present = index.view().get::<()>(Table::Damaged, b"key").unwrap().is_some();
            (present, index.freeze().len())
        };
        assert_eq!(after(&[true, false]), (false, 0));
        assert_eq!(after(&[true]), (true, 1));
        assert_eq!(after(&[false, true]), (true, 1));
        assert_eq!(after(&[false]), (false, 1));
    }
}
