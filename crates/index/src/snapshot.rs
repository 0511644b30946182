//! Reads the index as of one commit. A snapshot never changes, and takes no lock but the block cache's.

use super::{
    block::{Block, Entry},
    cursor::{Cursor, Newest},
    filter::KeyHash,
    table::{Miss, Reach, Table},
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{DiskError, Pair, Tables};
use oncekv_types::{ShortBytes, Stamp};
use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering::Relaxed},
};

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

    /// With the key at which its entries begin to count.
    fn blocks(
        &self,
        start: &Bytes,
        end: &Bytes,
    ) -> (Bytes, impl Iterator<Item = Result<Arc<Block>, DiskError>> + use<'_>) {
        let (start, end) = (start.max(&self.floor).clone(), end.clone());
        let tables = self.tables_within(&start, &end);
        (start.clone(), tables.iter().flat_map(move |table| table.clone().blocks(start.clone(), Some(end.clone()))))
    }

    /// The same for the whole run, past the cache. It lets go of each table once it is through.
    pub fn into_blocks(self) -> (Bytes, impl Iterator<Item = Result<Arc<Block>, DiskError>>) {
        (self.floor.clone(), self.tables.into_iter().flat_map(move |table| table.blocks(self.floor.clone(), None)))
    }
}

/// Rises while more than one lookup in nine has to wait for the device, and falls otherwise.
#[derive(Default)]
pub struct Misses(AtomicU8);

impl Misses {
    /// Threads may overwrite each other's notes.
    fn note(&self, has_missed: bool) {
        let before = self.0.load(Relaxed);
        let after = if has_missed { before.saturating_add(8) } else { before.saturating_sub(1) };
        if after != before {
            self.0.store(after, Relaxed);
        }
    }

    fn are_many(&self) -> bool {
        self.0.load(Relaxed) > u8::MAX / 2
    }
}

pub struct Snapshot {
    /// Newest first.
    pub runs: Vec<Run>,
    /// All snapshots of an index share it.
    pub misses: Arc<Misses>,
}

impl Snapshot {
    /// Begins at the run `from`, and leaves that at the one that it could not get past.
    fn find(&self, key: &[u8], reach: Reach, from: &mut usize) -> Result<Option<Bytes>, Miss> {
        let hash = KeyHash::of(key);
        for run in &self.runs[*from..] {
            let table = run.tables_from(key).first().filter(|table| *table.summary.first <= *key && *run.floor <= *key);
            if let Some(value) = table.map_or(Ok(None), |table| table.get(key, hash, reach))? {
                return Ok(value);
            }
            *from += 1;
        }
        Ok(None)
    }
}

impl Tables for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.find(key, Reach::Disk, &mut 0)?)
    }

    /// A lookup that won't wait still starts its read. So all are begun before the first is waited for.
    fn get_all(&self, keys: &[ShortBytes]) -> Result<Vec<Option<Bytes>>, DiskError> {
        let begin = |key: &ShortBytes| {
            let mut run = 0;
            let found = self.find(key, Reach::Memory, &mut run).map_err(|_| run);
            self.misses.note(found.is_err());
            found
        };
        let finish = |(key, begun): (&ShortBytes, Result<_, usize>)| {
            begun.or_else(|mut run| Ok(self.find(key, Reach::Disk, &mut run)?))
        };
        keys.iter().zip(keys.iter().map(begin).collect_vec()).map(finish).collect()
    }

    /// Starting a read takes the caller longer than all the rest of a request.
    fn get_without_waiting(&self, key: &[u8]) -> Option<Option<Bytes>> {
        if self.misses.are_many() {
            return None;
        }
        let found = self.find(key, Reach::Memory, &mut 0).ok();
        self.misses.note(found.is_none());
        found
    }

    fn split_keys(&self, start: &[u8], end: &[u8]) -> Vec<Bytes> {
        let firsts = self.runs.iter().flat_map(|run| run.tables_within(start, end)).map(|table| &table.summary.first);
        firsts.filter(|first| ***first > *start).sorted().dedup().cloned().collect()
    }

    /// The pairs are copies, so that keeping one doesn't keep its whole block in memory.
    fn range(&self, start: &[u8], end: &[u8]) -> Box<dyn Iterator<Item = Result<Pair, DiskError>> + '_> {
        let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
        let mut entries = match Newest::new(self.runs.iter().map(|run| run.blocks(&start, &end))) {
            Ok(entries) => entries,
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        let mut has_begun = false;
        let mut next = move || loop {
            if std::mem::replace(&mut has_begun, true) {
                entries.advance()?;
            }
            match entries.entry().filter(|(key, _)| **key < *end) {
                Some((key, Some(value))) => {
                    return Ok(Some((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
                }
                Some((_, None)) => {}
                None => return Ok(None),
            }
        };
        Box::new(std::iter::from_fn(move || next().transpose()).fuse().take_while_inclusive(Result::is_ok))
    }

    fn stamped_after(
        &self,
        start: &[u8],
        end: &[u8],
        after: Stamp,
    ) -> Box<dyn Iterator<Item = Result<Bytes, DiskError>> + '_> {
        let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
        let runs = self
            .runs
            .iter()
            .map(|run| run.stamped_after(&start, &end, after).map_ok(|(key, _)| Bytes::copy_from_slice(&key)));
        // An error comes first, so that no key after a gap is given.
        let keys = runs.kmerge_by(|one, other| one.as_ref().ok() < other.as_ref().ok());
        Box::new(keys.take_while_inclusive(Result::is_ok).dedup())
    }
}

#[cfg(test)]
mod cold_tests;

#[cfg(test)]
mod tests {
    use crate::{Index, SteppedIndex};
    use oncekv_storage::disk::{Changes, stamp_of};
    use oncekv_system::files::real;
    use oncekv_types::{Stamp, Tombstone, format};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn a_range_is_split_where_the_tables_of_any_run_begin_within_it() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("index");
        Index::create_if_absent(real(), &path).unwrap();
        let stepped = SteppedIndex::open(real(), &path, 0).unwrap();
        for first in ["e", "a", "b", "d", "c", "d", "f"] {
            stepped.index.commit(&Changes::from_iter([first, "z"].map(|key| (key, Some("row"))))).unwrap();
        }
        assert_eq!(stepped.index.tables().split_keys(b"b", b"e"), ["c", "d"]);
    }

    #[test]
    fn a_search_by_stamp_finds_what_a_walk_does_at_every_step_of_a_merge() {
        let (scratch, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let (path, key) = (scratch.path().join("index"), |number: u32| format!("q{number:05}").into_bytes());
        Index::create_if_absent(real(), &path).unwrap();
        let (stepped, mut last) = (SteppedIndex::open(real(), &path, 0).unwrap(), 0);
        for rows in [20_000, 5000, 300, 20, 1] {
            let mut changes = Vec::new();
            for _ in 0..rows {
                last += 1;
                let row = format::encode(&Tombstone { stamp: Stamp(last), ..Tombstone::default() });
                changes.push((key(rng.random_range(0..20_000)), Some(row)));
            }
            stepped.index.commit(&Changes::from_iter(changes)).unwrap();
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
