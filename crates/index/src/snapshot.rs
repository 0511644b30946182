//! Reads the index as of one commit. A snapshot never changes, and takes no lock but the block cache's.

use super::{
    block::Entry,
    filter::KeyHash,
    table::{Miss, Reach, Table},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{DiskError, Pair, Tables};
use std::sync::Arc;

/// Tables in key order that don't overlap.
#[derive(Clone, Default)]
pub struct Run {
    pub tables: Vec<Arc<Table>>,
    /// Keys below this have been merged into another run, and no longer count here.
    pub floor: Bytes,
}

impl Run {
    pub fn len_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.file.layout.len_bytes() as u64).sum()
    }

    pub fn tables_from(&self, key: &[u8]) -> &[Arc<Table>] {
        &self.tables[self.tables.partition_point(|table| *table.summary.last < *key)..]
    }

    fn range(&self, start: &Bytes, end: &Bytes) -> impl Iterator<Item = Result<Entry, DiskError>> + use<'_> {
        let (start, end) = (start.max(&self.floor).clone(), end.clone());
        let tables = self.tables_from(&start);
        let tables = &tables[..tables.partition_point(|table| table.summary.first < end)];
        let entries = tables.iter().flat_map(move |table| table.clone().entries(start.clone(), Reach::Disk));
        entries.take_while(move |entry| !matches!(entry, Ok((key, _)) if *key >= end))
    }

    /// Reads the whole run past the cache, and lets go of each table once it is through.
    pub fn into_entries(self) -> impl Iterator<Item = Result<Entry, DiskError>> {
        self.tables.into_iter().flat_map(move |table| table.entries(self.floor.clone(), Reach::DiskOnce))
    }
}

/// Each key's entry from the first stream that has it, in key order. An error comes at once, and ends the stream.
pub fn newest(
    streams: impl Iterator<Item = impl Iterator<Item = Result<Entry, DiskError>>>,
) -> impl Iterator<Item = Result<Entry, DiskError>> {
    let ranked = streams.enumerate().map(|(rank, entries)| entries.map(move |entry| (entry, rank)));
    ranked
        .kmerge_by(|left, right| match (left, right) {
            ((Ok((left, _)), left_rank), (Ok((right, _)), right_rank)) => (left, left_rank) < (right, right_rank),
            ((left, _), (right, _)) => left.is_err() && right.is_ok(),
        })
        .map(|(entry, _)| entry)
        .take_while_inclusive(Result::is_ok)
        .dedup_by(|left, right| matches!((left, right), (Ok((left, _)), Ok((right, _))) if left == right))
}

/// Newest run first.
pub struct Snapshot(pub Vec<Run>);

impl Snapshot {
    fn find(&self, key: &[u8], reach: Reach) -> Result<Option<Bytes>, Miss> {
        let hash = KeyHash::of(key);
        let candidates = self.0.iter().filter(|run| *key >= *run.floor).filter_map(|run| run.tables_from(key).first());
        for table in candidates.filter(|table| *table.summary.first <= *key) {
            if let Some(value) = table.get(key, hash, reach)? {
                return Ok(value);
            }
        }
        Ok(None)
    }
}

impl Tables for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.find(key, Reach::Disk)?)
    }

    fn get_without_waiting(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.find(key, Reach::Memory).ok()
    }

    /// The pairs are copies, so that keeping one doesn't keep its whole block in memory.
    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_> {
        let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
        let runs = self.0.iter().map(|run| run.range(&start, &end)).collect_vec();
        Box::new(newest(runs.into_iter()).filter_map_ok(|(key, value)| {
            value.map(|value| (Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)))
        }))
    }
}
