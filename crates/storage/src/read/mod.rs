//! Reads blobs. A whole one is handed on only if it matches the fingerprint that it was stored with.

mod cache;

use crate::{
    Result,
    disk::{Job, JobId},
    jobs::{Jobs, Task},
    model::{BLOCK, Extent, Located, Site, total_bytes},
};
use bytes::Bytes;
use cache::Cache;
use oncekv_types::{Fingerprint, Value, Version};
use std::collections::BTreeMap;

/// Reading across a gap this short is cheaper than a second read.
const GAP_BYTES: u32 = 4 * BLOCK;
/// Longer reads are cut up, so that they run side by side.
const READ_BYTES: u32 = 256 * BLOCK;
/// A smaller blob is cached as a copy, since the aligned buffer that it was read into may be ten times its size.
const COPY_BELOW_BYTES: u64 = 16 << 10;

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

struct Read {
    source: Source,
    wanted: Vec<Located>,
    values: Vec<Option<Value>>,
    /// What the job reads, in order.
    covers: Vec<Extent>,
}

pub struct Found {
    pub wanted: Vec<Located>,
    pub values: Vec<Option<Value>>,
    /// The position of each blob that could not be read, and why not.
    pub faults: Vec<(usize, String)>,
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
    running: BTreeMap<JobId, Read>,
}

impl Reads {
    pub fn new(cache_bytes: u64) -> Self {
        Self { cache: Cache::new(cache_bytes), unsynced: Default::default(), running: BTreeMap::new() }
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

    /// Also returns how many bytes the disk is asked for.
    pub fn start(&mut self, wanted: Vec<Located>, source: Source, task: Task, jobs: &mut Jobs) -> (Reading, u64) {
        let in_memory = |located: &Located| match &located.place().0 {
            Site::Inline(bytes) => Value::checked(bytes.clone(), located.fingerprint),
            _ if source != Source::Cache => None,
            _ => self.cache.get(located.version).or_else(|| self.unsynced.get(&located.version)).cloned(),
        };
        let values: Vec<_> = wanted.iter().map(in_memory).collect();
        let covers = cover(wanted.iter().zip(&values).filter(|(_, value)| value.is_none()).map(|(blob, _)| blob));
        if covers.is_empty() {
            return (Reading::Ready(values), 0);
        }
        let (job, bytes) =
            (jobs.start(Job::Read(covers.iter().map(Extent::region).collect()), task), total_bytes(&covers));
        self.running.insert(job, Read { source, wanted, values, covers });
        (Reading::Started(job), bytes)
    }

    pub fn oldest(&self) -> Option<JobId> {
        self.running.keys().next().copied()
    }

    pub fn finish(&mut self, job: JobId, regions: &[Result<Bytes>]) -> Found {
        let Read { source, wanted, mut values, covers } = self.running.remove(&job).expect("it was under way");
        let piece = |extent: &Extent| {
            let starts = |cover: &Extent| (cover.segment, cover.offset_bytes);
            let at = covers.partition_point(|cover| starts(cover) <= starts(extent)) - 1;
            Ok(cut(regions[at].as_ref().map_err(ToString::to_string)?, covers[at], *extent))
        };
        let mut faults = Vec::new();
        for (at, (blob, value)) in wanted.iter().zip(&mut values).enumerate() {
            if value.is_some() || blob.place().is_nowhere() {
                continue;
            }
            let pieces: std::result::Result<Vec<Bytes>, String> = blob.place().extents().iter().map(piece).collect();
            if source == Source::Parts {
                *value = pieces.ok().map(|pieces| Value::new(join(pieces)));
                continue;
            }
            match pieces.and_then(|pieces| assemble(pieces, blob.fingerprint).ok_or_else(|| "wrong checksum".into())) {
                Ok(found) => *value = Some(found),
                Err(cause) => faults.push((at, cause)),
            }
            // Blobs that were read together share a buffer, which the cache would keep without counting it.
            let one_value = wanted.len() <= 2 && wanted[0].key == wanted[wanted.len() - 1].key;
            if let Some(value) = value.as_ref().filter(|_| source == Source::Cache && one_value) {
                let small = value.size_bytes() < COPY_BELOW_BYTES;
                let kept = if small { value.copied() } else { value.clone() };
                self.cache.insert(blob.version, kept);
            }
        }
        Found { wanted, values, faults }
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
    let mut covers = Vec::from_iter(blobs.into_iter().flat_map(|blob| blob.place().extents()).map(Extent::blocks));
    covers.sort_unstable();
    covers.dedup_by(|next, last| {
        let reach_bytes = if last.len_bytes < READ_BYTES { GAP_BYTES + 1 } else { 0 };
        let joined = last.segment == next.segment && next.offset_bytes < last.end_bytes() + reach_bytes;
        if joined {
            last.len_bytes = last.end_bytes().max(next.end_bytes()) - last.offset_bytes;
        }
        joined
    });
    covers
}
