//! The journal and the segments. They bypass the page cache, so a run is exactly one write to the device.

use super::{
    aio::{self, Operation},
    buffers::Buffers,
    requirements::open_file_limit,
};
use crate::{
    errors::{if_present, io_error, patiently, read_error},
    twin::sync_folder,
};
use bytes::Bytes;
use itertools::Itertools;
use lru::LruCache;
use oncekv_storage::disk::{BLOCK_BYTES, DiskError, Done, FileId, FileInfo, Region, Run};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, IoSlice},
    num::NonZero,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

const MAX_OPEN_FILES: u64 = 1024;

const BLOCK: usize = BLOCK_BYTES as usize;

/// Under what one vectored write takes.
const MAX_SLICES: usize = 1000;

pub struct Files {
    folder: PathBuf,
    writable: bool,
    open: Mutex<LruCache<FileId, Arc<File>>>,
    buffers: Buffers,
}

impl Files {
    pub fn new(folder: &Path, writable: bool) -> Self {
        // Handles that are only kept in case must not be what uses up the process's limit.
        let handles = (open_file_limit() / 4).min(MAX_OPEN_FILES) as usize;
        Self {
            folder: folder.into(),
            writable,
            open: Mutex::new(LruCache::new(NonZero::new(handles).unwrap_or(NonZero::<usize>::MIN))),
            buffers: Buffers::default(),
        }
    }

    /// Writes the runs side by side, and then syncs their files side by side.
    pub fn write(&self, runs: &[Run]) -> Result<(), DiskError> {
        let mut files = BTreeMap::new();
        for run in runs {
            files.insert(run.region.file, self.get(run.region.file).map_err(|error| self.failed(run.region, error))?);
        }
        let runs: Vec<_> = runs.iter().filter(|run| run.region.len_bytes > 0).collect();
        let mut buffers: Vec<_> = runs.iter().map(|run| self.buffers.take(copied_bytes(run))).collect();
        let slices: Vec<_> = runs.iter().zip(&mut buffers).map(|(run, buffer)| lay_out(run, buffer.as_mut())).collect();
        let writes = runs.iter().zip(&slices).map(|(run, from)| Operation::Write {
            file: &files[&run.region.file],
            offset_bytes: run.region.offset_bytes,
            from,
        });
        for (run, result) in runs.iter().zip(aio::run(&mut writes.collect_vec())) {
            result.map_err(|error| self.failed(run.region, error))?;
        }
        let synced = aio::run(&mut files.values().map(|file| Operation::Sync(file)).collect_vec());
        // Even for lack of space, a failed sync is final.
        let failed = |id, error| DiskError::Io(format!("{}: {error}", self.path(id).display()));
        files.keys().zip(synced).try_for_each(|(&id, result)| result.map_err(|error| failed(id, error)))
    }

    /// Reads the regions side by side.
    pub fn read(&self, regions: &[Region]) -> Done {
        let opened =
            regions.iter().map(|region| Ok((self.get(region.file)?, self.buffers.take(region.len_bytes as usize))));
        let mut opened: Vec<io::Result<_>> = opened.collect();
        let reads = regions.iter().zip(&mut opened).filter_map(|(region, opened)| {
            let (file, buffer) = opened.as_mut().ok()?;
            Some(Operation::Read { file, offset_bytes: region.offset_bytes, into: buffer.as_mut() })
        });
        let mut results = aio::run(&mut reads.collect_vec()).into_iter();
        let read = regions.iter().zip(opened).map(|(&region, opened)| {
            let filled =
                opened.and_then(|(_, buffer)| results.next().expect("each read has a result").map(|()| buffer));
            filled.map(Bytes::from_owner).map_err(|error| read_error(self.place(region), error))
        });
        Done::Read(read.collect())
    }

    pub fn punch(&self, region: Region) -> Result<(), DiskError> {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let punched = patiently(|| Ok(fallocate(self.get(region.file)?, mode, region.offset_bytes, region.len_bytes)?));
        punched.map_err(|error| self.failed(region, error))
    }

    pub fn create(&self, id: FileId, len_bytes: u64) -> Result<(), DiskError> {
        let path = self.path(id);
        let is_new = !patiently(|| path.try_exists()).map_err(|error| io_error(path.display(), error))?;
        let reserve = || {
            let file = self.open(id, true)?;
            patiently(|| Ok(fallocate(&file, FallocateFlags::empty(), 0, len_bytes)?))?;
            file.sync_all()?;
            sync_folder(&self.folder)
        };
        let result = reserve().map_err(|error| io_error(path.display(), error));
        if result.is_err() && is_new {
            self.remove(id)?;
        }
        result
    }

    pub fn remove(&self, id: FileId) -> Result<(), DiskError> {
        // Closing the last handle frees the blocks, which is slow, so it must not happen under the lock.
        let _handle = self.open.lock().pop(&id);
        let path = self.path(id);
        if_present(patiently(|| fs::remove_file(&path))).map(drop).map_err(|error| io_error(path.display(), error))
    }

    pub fn list(&self) -> Result<Vec<FileInfo>, DiskError> {
        let list = || {
            let mut files = Vec::new();
            for entry in fs::read_dir(&self.folder)? {
                let entry = entry?;
                if let Some(file) = entry.file_name().to_str().and_then(FileId::from_name) {
                    let metadata = entry.metadata()?;
                    // The block count includes the file system's own records of the file.
                    let backed_bytes = (metadata.blocks() * 512).min(metadata.len());
                    files.push(FileInfo { file, len_bytes: metadata.len(), backed_bytes });
                }
            }
            files.sort_unstable_by_key(|info| info.file);
            Ok(files)
        };
        patiently(list).map_err(|error| io_error(self.folder.display(), error))
    }

    fn failed(&self, region: Region, error: io::Error) -> DiskError {
        io_error(self.place(region), error)
    }

    fn place(&self, region: Region) -> String {
        format!("{} at byte {}", self.path(region.file).display(), region.offset_bytes)
    }

    fn get(&self, id: FileId) -> io::Result<Arc<File>> {
        let cached = self.open.lock().get(&id).cloned();
        cached.map_or_else(|| self.open(id, false), Ok)
    }

    fn open(&self, id: FileId, create: bool) -> io::Result<Arc<File>> {
        let mut options = File::options();
        options.read(true).write(self.writable).create(create).mode(0o600).custom_flags(OFlags::DIRECT.bits() as i32);
        let file = Arc::new(patiently(|| options.open(self.path(id)))?);
        let _evicted = self.open.lock().push(id, file.clone());
        Ok(file)
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.folder.join(id.to_string())
    }
}

/// How much of the part can go to the device from where it is: its whole blocks, if it is aligned in both places.
fn in_place_bytes(run: &Run, (offset, part): &(usize, Bytes)) -> usize {
    let aligned = offset % BLOCK == 0 && part.as_ptr().align_offset(BLOCK) == 0 && run.parts.len() <= MAX_SLICES / 2;
    if aligned { part.len() / BLOCK * BLOCK } else { 0 }
}

fn copied_bytes(run: &Run) -> usize {
    run.region.len_bytes as usize - run.parts.iter().map(|part| in_place_bytes(run, part)).sum::<usize>()
}

/// The run as aligned slices. What can't stay where it is gets copied into `spare`, and padded.
fn lay_out<'a>(run: &'a Run, mut spare: &'a mut [u8]) -> Vec<IoSlice<'a>> {
    // `spare` stands for the run from `sliced` on, and is ready up to `gathered`.
    let (mut sliced, mut gathered, mut slices) = (0, 0, Vec::new());
    for part @ (offset, bytes) in &run.parts {
        let (whole, rest) = bytes.split_at(in_place_bytes(run, part));
        spare[gathered..offset - sliced].fill(0);
        gathered = offset - sliced;
        if !whole.is_empty() {
            let copied;
            (copied, spare) = spare.split_at_mut(gathered);
            slices.extend([IoSlice::new(copied), IoSlice::new(whole)]);
            (sliced, gathered) = (offset + whole.len(), 0);
        }
        spare[gathered..][..rest.len()].copy_from_slice(rest);
        gathered += rest.len();
    }
    spare[gathered..].fill(0);
    slices.push(IoSlice::new(spare));
    slices.retain(|slice| !slice.is_empty());
    slices
}
