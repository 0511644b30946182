//! Reads the index as of one commit. A snapshot never changes, and takes no lock but the block cache's.

use super::table::{Entry, Table};
use bytes::Bytes;
use itertools::{Either, Itertools};
use lsm_tree::{SeqNo, Slice, table::filter::standard_bloom};
use oncekv_storage::disk::{DiskError, Pair, Tables};
use std::{iter, sync::Arc};

/// Tables in key order that don't overlap.
#[derive(Clone, Default)]
pub struct Run {
    pub tables: Vec<Arc<Table>>,
    /// Keys below this have been merged into another run, and no longer count here.
    pub floor: Slice,
}

impl Run {
    pub fn tables_from(&self, key: &[u8]) -> &[Arc<Table>] {
        &self.tables[self.tables.partition_point(|table| **table.inner.metadata.key_range.max() < *key)..]
    }

    fn range(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = Entry> + use<'_> {
        let (start, end) = (Slice::from(start.max(&self.floor)), Slice::from(end));
        let tables = self.tables_from(&start);
        let tables = &tables[..tables.partition_point(|table| *table.inner.metadata.key_range.min() < end)];
        tables
            .iter()
            .flat_map(move |table| table.inner.range(start.clone()..).map(|entry| entry.map_err(|e| table.error(e))))
            .take_while(move |entry| !matches!(entry, Ok(entry) if entry.key.user_key >= end))
    }

    /// Reads the whole run past the cache, and lets go of each table once it is through.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        let Self { tables, floor } = self;
        let scan = |table: Arc<Table>| match table.inner.scan() {
            Ok(entries) => Either::Left(entries.map(move |entry| entry.map_err(|error| table.error(error)))),
            Err(error) => Either::Right(iter::once(Err(table.error(error)))),
        };
        tables.into_iter().flat_map(scan).skip_while(move |entry| matches!(entry, Ok(e) if e.key.user_key < floor))
    }
}

/// Each key's entry from the first stream that has it, in key order. An error comes at once, and ends the stream.
pub fn newest(streams: impl Iterator<Item = impl Iterator<Item = Entry>>) -> impl Iterator<Item = Entry> {
    let ranked = streams.enumerate().map(|(age, entries)| entries.map(move |entry| (entry, age)));
    ranked
        .kmerge_by(|left, right| match (left, right) {
            ((Ok(left), left_age), (Ok(right), right_age)) => {
                (&left.key.user_key, left_age) < (&right.key.user_key, right_age)
            }
            ((left, _), (right, _)) => left.is_err() && right.is_ok(),
        })
        .map(|(entry, _)| entry)
        .take_while_inclusive(Result::is_ok)
        .dedup_by(|left, right| matches!((left, right), (Ok(l), Ok(r)) if l.key.user_key == r.key.user_key))
}

/// Newest run first.
pub struct Snapshot(pub Vec<Run>);

impl Tables for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let hash = standard_bloom::Builder::get_hash(key);
        let candidates = self.0.iter().filter(|run| *key >= *run.floor).filter_map(|run| run.tables_from(key).first());
        for table in candidates.filter(|table| **table.inner.metadata.key_range.min() <= *key) {
            if let Some(entry) = table.inner.get(key, SeqNo::MAX, hash).map_err(|error| table.error(error))? {
                return Ok((!entry.key.is_tombstone()).then(|| Bytes::copy_from_slice(&entry.value)));
            }
        }
        Ok(None)
    }

    /// The pairs are copies, so that keeping one doesn't keep its whole block in memory.
    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_> {
        let runs: Vec<_> = self.0.iter().map(|run| run.range(start, end)).collect();
        Box::new(newest(runs.into_iter()).filter_map_ok(|entry| {
            let pair = || (Bytes::copy_from_slice(&entry.key.user_key), Bytes::copy_from_slice(&entry.value));
            (!entry.key.is_tombstone()).then(pair)
        }))
    }
}
