//! Reads values. A value is handed on only if it matches the fingerprint that it entered the cluster with.

use crate::{
    Place, Result, Store,
    disk::{DiskError, Job, JobId},
    items::Site,
    space::{self, Extent},
    store::Task,
};
use bytes::Bytes;
use oncekv_types::{Fingerprint, Key, Value, Version};

/// Reading across a gap this short is cheaper than a second read.
const GAP_BLOCKS: u32 = 4;

/// Longer reads are cut up, so that they run side by side.
const READ_BLOCKS: u32 = 256;
/// A smaller value is cached as a copy, since the aligned buffer that it was read into may be ten times its size.
const COPY_BELOW_BYTES: u64 = 16 << 10;

/// A value, and where this node keeps it.
#[derive(Clone, Debug)]
pub struct Located {
    pub key: Key,
    pub version: Version,
    pub fingerprint: Fingerprint,
    pub(crate) place: Place,
}

pub enum Reading {
    /// `None` for each value that is absent or damaged here.
    Ready(Vec<Option<Value>>),
    /// The values will come as [`crate::Finished::Read`].
    Started(JobId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Client,
    /// Bypasses the cache, to see what the disk holds.
    Check,
    Cleanup,
}

pub(crate) struct Read {
    pub reader: Reader,
    pub wanted: Vec<Located>,
    values: Vec<Option<Value>>,
    /// What the job reads, in order.
    covers: Vec<Extent>,
}

impl Store {
    /// The values must have been located just now, or in a pinned snapshot.
    pub fn read(&mut self, wanted: Vec<Located>) -> Reading {
        self.start_read(wanted, Reader::Client)
    }

    /// Like [`Store::read`], but always from the disk.
    pub fn read_uncached(&mut self, wanted: Vec<Located>) -> Reading {
        self.start_read(wanted, Reader::Check)
    }

    /// The value, if it is in memory.
    pub fn recent(&self, version: Version) -> Option<&Value> {
        self.cache.get(version).or_else(|| self.log.unsynced_value(version))
    }

    pub(crate) fn start_read(&mut self, wanted: Vec<Located>, reader: Reader) -> Reading {
        let in_memory = |located: &Located| match &located.place.0 {
            Site::Inline(bytes) => Value::checked(bytes.clone(), located.fingerprint),
            _ if reader == Reader::Client => self.recent(located.version).cloned(),
            _ => None,
        };
        let values: Vec<_> = wanted.iter().map(in_memory).collect();
        let on_disk = wanted.iter().zip(&values).filter(|(_, value)| value.is_none());
        let covers = cover(on_disk.flat_map(|(located, _)| located.place.extents()).copied().collect());
        if covers.is_empty() {
            return Reading::Ready(values);
        }
        if reader != Reader::Cleanup {
            self.activity.add(space::total_bytes(&covers));
        }
        let job = Job::Read(covers.iter().map(Extent::region).collect());
        Reading::Started(self.start(job, Task::Read(Read { reader, wanted, values, covers })))
    }

    pub(crate) fn finish_read(
        &mut self,
        read: &mut Read,
        regions: &[std::result::Result<Bytes, DiskError>],
    ) -> Result<Vec<Option<Value>>> {
        let mut values = std::mem::take(&mut read.values);
        for (located, value) in read.wanted.iter().zip(&mut values).filter(|(_, value)| value.is_none()) {
            let piece = |extent: &Extent| {
                let at =
                    read.covers.partition_point(|cover| (cover.segment, cover.start) <= (extent.segment, extent.start));
                let skipped = space::bytes(extent.start - read.covers[at - 1].start) as usize;
                let region = regions[at - 1].as_ref().map_err(DiskError::to_string)?;
                Ok(region.slice(skipped..skipped + space::bytes(extent.blocks) as usize))
            };
            if located.place.0 == Site::Nowhere {
                continue;
            }
            let pieces: std::result::Result<Vec<Bytes>, String> = located.place.extents().iter().map(piece).collect();
            match pieces.and_then(|pieces| assemble(pieces, located.fingerprint).ok_or("wrong checksum".into())) {
                Ok(found) => *value = Some(found),
                Err(cause) => self.note_damage(located, &cause)?,
            }
        }
        // Values that were read together share a buffer, which the cache would keep without counting it.
        if let (Reader::Client, [located], [Some(value)]) = (read.reader, &read.wanted[..], &values[..]) {
            let small = value.size_bytes() < COPY_BELOW_BYTES;
            let kept = if small { Value::new(Bytes::copy_from_slice(value.bytes())) } else { value.clone() };
            self.cache.insert(located.version, kept);
        }
        Ok(values)
    }

    fn note_damage(&mut self, located: &Located, cause: &str) -> Result<()> {
        let Some(old) = self.view().item(&located.key)? else { return Ok(()) };
        if old.item.version == located.version && old.place == located.place && !old.needs_repair {
            let region = located.place.extents().first().map(Extent::region);
            tracing::warn!(key = ?located.key, ?region, cause, "a value is damaged, and will be repaired from a peer");
            self.metrics.damaged_values_total += 1;
            self.replace(&located.key, Some(&old), Some(crate::Record { needs_repair: true, ..old.clone() }));
        }
        Ok(())
    }
}

/// The value that whole blocks hold, if it is intact.
pub(crate) fn assemble(mut pieces: Vec<Bytes>, fingerprint: Fingerprint) -> Option<Value> {
    let mut bytes = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
    bytes.truncate(fingerprint.size_bytes as usize);
    Value::checked(bytes, fingerprint)
}

/// The reads that fetch these extents, in order.
pub(crate) fn cover(mut extents: Vec<Extent>) -> Vec<Extent> {
    extents.sort_unstable();
    extents.dedup();
    let mut covers: Vec<Extent> = Vec::with_capacity(extents.len());
    for extent in extents {
        match covers.last_mut() {
            Some(last)
                if last.segment == extent.segment
                    && last.blocks < READ_BLOCKS
                    && extent.start <= last.start + last.blocks + GAP_BLOCKS =>
            {
                last.blocks = extent.start + extent.blocks - last.start;
            }
            _ => covers.push(extent),
        }
    }
    covers
}
