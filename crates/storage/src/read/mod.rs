//! Reads blobs. A whole one is handed on only if it matches the fingerprint that it was stored with.

mod assembly;
mod cache;
mod split;

use crate::{
    Result,
    disk::{Done, Job, JobId, Purpose, ReadJob},
    jobs::{Jobs, Task},
    model::{BLOCK, Extent, Located, Site},
};
pub use assembly::Assembly;
use bytes::Bytes;
use cache::Cache;
use oncekv_types::{Fingerprint, Value, Version};
pub use split::DriveReads;
use split::Splits;
use std::collections::BTreeMap;

/// Reading across a gap this short is cheaper than a second read.
const GAP_BYTES: u32 = 4 * BLOCK;
/// On a drive that holds for far longer ones. But what a caller reads stays in its memory, gaps and all.
const COLD_GAP_BYTES: u32 = 16 * BLOCK;
const BACKGROUND_COLD_GAP_BYTES: u32 = 256 * BLOCK;
/// Longer reads are cut up, so that they run side by side.
const READ_BYTES: u32 = 256 * BLOCK;

pub enum Reading {
    /// `None` for each blob that is absent or damaged here.
    Ready(Vec<Option<Value>>),
    /// The blobs will come as [`crate::Finished::Read`].
    Started(JobId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// Memory if it can be, and what is read is kept there.
    Cache,
    Disk,
    /// The disk, for parts of a blob. Whoever asked checks them.
    Parts,
}

#[derive(Default)]
pub struct Found {
    pub wanted: Vec<Located>,
    pub values: Vec<Option<Value>>,
    /// The position of each blob that could not be read, and why not.
    pub faults: Vec<(usize, String)>,
    /// Those of them that were read, and have other bytes. A failed read may have met only a neighbour's bad sector.
    pub mismatched: Vec<usize>,
    /// The position of each that is listed for repair, and that a drive has given intact.
    pub recovered: Vec<usize>,
    /// Then some blobs have no value, and yet no fault.
    pub met_away_drive: bool,
}

impl Found {
    pub fn into_intact(self) -> Vec<(Located, Value)> {
        self.wanted.into_iter().zip(self.values).filter_map(|(blob, value)| Some((blob, value?))).collect()
    }
}

pub struct Reads {
    cache: Cache,
    /// Blobs that the log has yet to sync. They can be read from nowhere else.
    unsynced: foldhash::HashMap<Version, Value>,
    /// Those that touch only the flash.
    running: BTreeMap<JobId, Assembly>,
    pub splits: Splits,
}

impl Reads {
    pub fn new(cache_bytes: u64) -> Self {
        let (unsynced, running, splits) = Default::default();
        Self { cache: Cache::new(cache_bytes), unsynced, running, splits }
    }

    pub fn recent(&self, version: Version) -> Option<&Value> {
        self.unsynced.get(&version).or_else(|| self.cache.peek(version))
    }

    pub fn bytes_in_memory<'a>(&'a self, blob: &'a Located) -> Option<&'a Bytes> {
        match &blob.place().0 {
            Site::Inline(bytes) => Some(bytes).filter(|bytes| bytes.len() == blob.fingerprint.size_bytes as usize),
            _ => self.recent(blob.version).map(Value::bytes),
        }
    }

    pub fn on_append(&mut self, version: Version, value: Value) {
        self.unsynced.insert(version, value);
    }

    pub fn on_sync(&mut self, version: Version) {
        if let Some(value) = self.unsynced.remove(&version) {
            self.cache.insert(version, value);
        }
    }

    /// Frees what the cache has let go, off the loop.
    pub fn flush(&mut self, jobs: &mut Jobs) {
        if let Some(evicted) = self.cache.take_evicted() {
            jobs.work(Task::Drop, move || drop(evicted));
        }
    }

    /// Also returns how many bytes the flash is asked for.
    pub fn start(&mut self, wanted: Vec<Located>, source: Source, task: Task, jobs: &mut Jobs) -> (Reading, u64) {
        let in_memory = |located: &Located| match &located.place().0 {
            Site::Inline(bytes) => Value::checked(bytes.clone(), located.fingerprint),
            _ if source != Source::Cache => None,
            _ => self.cache.get(located.version).or_else(|| self.unsynced.get(&located.version)).cloned(),
        };
        let values: Vec<_> = wanted.iter().map(in_memory).collect();
        let on_disk = wanted.iter().zip(&values).filter(|(_, value)| value.is_none()).map(|(blob, _)| blob);
        let covers = cover_with(on_disk, if task == Task::Read { COLD_GAP_BYTES } else { BACKGROUND_COLD_GAP_BYTES });
        let Some(last) = covers.last() else { return (Reading::Ready(values), 0) };
        let (bytes, found) =
            (covers.iter().map(Extent::flash_bytes).sum(), Found { wanted, values, ..Found::default() });
        if last.segment.is_cold() {
            let purpose = match task {
                Task::Read if found.wanted.iter().all(|blob| blob.key == found.wanted[0].key) => Purpose::Get,
                Task::Read => Purpose::Scan,
                _ => Purpose::Background,
            };
            let assembly = Assembly::new(source, covers.clone(), found);
            return (Reading::Started(self.splits.start(&covers, assembly, purpose, task, jobs)), bytes);
        }
        let (regions, assembly) = (covers.iter().map(Extent::region).collect(), Assembly::new(source, covers, found));
        let job = jobs.start(Job::Read(ReadJob { regions, assembly: Some(assembly.clone()) }), task);
        self.running.insert(job, assembly);
        (Reading::Started(job), bytes)
    }

    pub fn oldest_on_flash(&self) -> Option<JobId> {
        self.running.keys().next().copied().into_iter().chain(self.splits.oldest_on_flash()).min()
    }

    pub fn finish(&mut self, job: JobId, done: Done) -> Result<Found> {
        let (found, to_cache) = match self.running.remove(&job) {
            Some(assembly) => assembly.finish(&done.into_regions()?),
            None => done.into_result().map(|()| self.splits.finish(job))?.finish(&[]),
        };
        to_cache.into_iter().for_each(|(version, value)| self.cache.insert(version, value));
        Ok(found)
    }
}

/// An extent's bytes, out of those that were read from `cover`.
pub fn cut(bytes: &Bytes, cover: Extent, extent: Extent) -> Bytes {
    let skipped = (extent.offset_bytes - cover.offset_bytes) as usize;
    bytes.slice(skipped..skipped + extent.len_bytes as usize)
}

fn join(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
}

/// The blob that its extents' bytes hold, if it is intact.
pub fn assemble(pieces: Vec<Bytes>, fingerprint: Fingerprint) -> Option<Value> {
    let mut bytes = join(pieces);
    bytes.truncate(fingerprint.size_bytes as usize);
    Value::checked(bytes, fingerprint)
}

/// The reads that fetch these blobs, in order.
pub fn cover<'a>(blobs: impl IntoIterator<Item = &'a Located>) -> Vec<Extent> {
    cover_with(blobs, COLD_GAP_BYTES)
}

fn cover_with<'a>(blobs: impl IntoIterator<Item = &'a Located>, cold_gap_bytes: u32) -> Vec<Extent> {
    let mut covers = Vec::from_iter(blobs.into_iter().flat_map(|blob| blob.place().extents()).map(Extent::blocks));
    covers.sort_unstable();
    covers.dedup_by(|next, last| {
        let reach_bytes = match () {
            // A drive has one arm, so pieces would not run side by side.
            () if last.segment.is_cold() => cold_gap_bytes + 1,
            () if last.len_bytes < READ_BYTES => GAP_BYTES + 1,
            () => 0,
        };
        let joined = last.segment == next.segment && next.offset_bytes < last.end_bytes() + reach_bytes;
        if joined {
            last.len_bytes = last.end_bytes().max(next.end_bytes()) - last.offset_bytes;
        }
        joined
    });
    covers
}
