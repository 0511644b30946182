//! Reads the index as of one commit. A snapshot never changes, and takes no lock but the block cache's.

use super::{
    block::Entry,
    filter::KeyHash,
    table::{Miss, Reach, Table},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{DiskError, Pair, Tables};
use oncekv_types::Stamp;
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

    fn tables_within(&self, start: &[u8], end: &[u8]) -> &[Arc<Table>] {
        let tables = self.tables_from(start);
        &tables[..tables.partition_point(|table| table.summary.first < end)]
    }

    fn stamped_after(
        &self,
        start: &Bytes,
        end: &Bytes,
        after: Stamp,
    ) -> impl Iterator<Item = Result<Entry, DiskError>> + use<'_> {
        let bounds = start.max(&self.floor).clone()..end.clone();
        self.tables_within(&bounds.start, end).iter().flat_map(move |table| table.stamped_after(bounds.clone(), after))
    }

    fn range(&self, start: &Bytes, end: &Bytes) -> impl Iterator<Item = Result<Entry, DiskError>> + use<'_> {
        let (start, end) = (start.max(&self.floor).clone(), end.clone());
        let tables = self.tables_within(&start, &end);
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

    fn stamped_after(
        &self,
        start: &[u8],
        end: &[u8],
        after: Stamp,
    ) -> Box<dyn Iterator<Item = Result<Bytes, DiskError>> + '_> {
        let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
        let runs = self.0.iter().map(|run| run.stamped_after(&start, &end, after)).collect_vec();
        Box::new(newest(runs.into_iter()).map_ok(|(key, _)| Bytes::copy_from_slice(&key)))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Index, SteppedIndex};
    use oncekv_storage::disk::{Changes, stamp_of};
    use oncekv_system::files::real;
    use oncekv_types::{Stamp, Tombstone, format};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn a_search_by_stamp_finds_what_a_walk_does_at_every_step_of_a_merge() {
        let (scratch, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (path, key) = (scratch.path().join("index"), |number: u32| format!("q{number:05}").into_bytes());
        Index::create_if_absent(real(), &path).unwrap();
        let (stepped, mut last) = (SteppedIndex::open(real(), &path, 0).unwrap(), 0);
        for rows in [20_000, 5000, 300, 20, 1] {
            let mut changes = Changes::new();
            for _ in 0..rows {
                last += 1;
                let row = format::encode(&Tombstone { stamp: Stamp(last), ..Tombstone::default() });
                changes.insert(key(rng.random_range(0..20_000))[..].into(), Some(row));
            }
            stepped.index.commit(&changes).unwrap();
        }
        stepped.tidy(true);
        let mut steps = 0;
        loop {
            let tables = stepped.index.tables();
            for back in [0, 1, 2, 30, 400, 6000, last] {
                let (start, after) = (rng.random_range(0..20_000), Stamp(last - back));
                for (start, end) in [(key(start), key(start + rng.random_range(1..5000))), (key(0), key(20_000))] {
                    let rows = tables.range(&start, &end).map(Result::unwrap);
                    let walked = rows.filter(|(key, row)| stamp_of(key, row) > after).map(|(key, _)| key);
                    assert!(tables.stamped_after(&start, &end, after).map(Result::unwrap).eq(walked), "{after:?}");
                }
            }
            if stepped.merges() == 0 {
                break assert!(steps > 2, "the merge took {steps} steps");
            }
            stepped.step_merge(0, 32 << 10);
            steps += 1;
        }
    }
}
