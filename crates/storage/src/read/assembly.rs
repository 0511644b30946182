//! Makes checked blobs of the regions that a job has read.
//!
//! That takes time for each byte, so a disk may do it on the thread that read them. Otherwise the loop does, with the same result.

use super::{Found, Source, assemble, cut, join};
use crate::{Result, disk::DiskError, model::Extent};
use bytes::Bytes;
use oncekv_types::{Value, Version};
use smallvec::SmallVec;
use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard},
};

/// A smaller blob is cached as a copy, since the aligned buffer that it was read into may be ten times its size.
const COPY_BELOW_BYTES: u64 = 16 << 10;

pub(super) type ToCache = SmallVec<[(Version, Value); 2]>;

#[derive(Clone)]
pub struct Assembly(Arc<Mutex<State>>);

struct State {
    source: Source,
    /// What the job reads, in order. `None` once that has been assembled.
    covers: Option<Vec<Extent>>,
    found: Found,
    to_cache: ToCache,
}

impl Assembly {
    /// `found` has the blobs that were in memory.
    pub(super) fn new(source: Source, covers: Vec<Extent>, found: Found) -> Self {
        Self(Arc::new(Mutex::new(State { source, covers: Some(covers), found, to_cache: ToCache::new() })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under it")
    }

    /// Does nothing the second time.
    pub fn run(&self, regions: &[Result<Bytes>]) {
        let State {
            source,
            covers,
            found: Found { wanted, values, faults, mismatched, recovered, met_away_drive },
            to_cache,
        } = &mut *self.state();
        let Some(covers) = covers.take() else { return };
        let piece = |extent: &Extent| {
            let starts = |cover: &Extent| (cover.segment, cover.offset_bytes);
            let at = covers.partition_point(|cover| starts(cover) <= starts(extent)) - 1;
            Ok(cut(regions[at].as_ref()?, covers[at], *extent))
        };
        for (at, (blob, value)) in wanted.iter().zip(values).enumerate() {
            if value.is_some() || blob.place().is_nowhere() {
                continue;
            }
            let pieces: std::result::Result<Vec<Bytes>, &DiskError> =
                blob.place().extents().iter().map(piece).collect();
            if *source == Source::Parts {
                *value = pieces.ok().map(|pieces| Value::new(join(pieces)));
                continue;
            }
            match pieces.map(|pieces| assemble(pieces, blob.fingerprint)) {
                Ok(Some(found)) => {
                    *value = Some(found);
                    recovered.extend((blob.slot.damaged && !blob.place().is_on_flash()).then_some(at));
                }
                Ok(None) => {
                    faults.push((at, "wrong checksum".into()));
                    mismatched.push(at);
                }
                Err(DiskError::Away(_)) => *met_away_drive = true,
                Err(error) => faults.push((at, error.to_string())),
            }
            // Blobs that were read together share a buffer, which the cache would keep without counting it.
            let one_value = wanted.len() <= 2 && wanted[0].key == wanted[wanted.len() - 1].key;
            if let Some(value) = value.as_ref().filter(|_| *source == Source::Cache && one_value) {
                let small = value.size_bytes() < COPY_BELOW_BYTES;
                to_cache.push((blob.version, if small { value.copied() } else { value.clone() }));
            }
        }
    }

    pub(super) fn finish(self, regions: &[Result<Bytes>]) -> (Found, ToCache) {
        self.run(regions);
        let State { found, to_cache, .. } = &mut *self.state();
        (std::mem::take(found), std::mem::take(to_cache))
    }
}

impl fmt::Debug for Assembly {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Assembly")
    }
}
