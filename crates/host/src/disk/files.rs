//! The journal and the segments. They bypass the page cache, so a run is exactly one write to the device.

use super::{buffers::Buffers, io_error};
use crate::twin::{if_present, sync_folder};
use bytes::Bytes;
use lru::LruCache;
use oncekv_storage::disk::{BLOCK_BYTES, DiskError, FileId, FileInfo, Region, Run};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use std::{
    fs::{self, File},
    io::{self, IoSlice},
    num::NonZero,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

const MAX_OPEN_FILES: NonZero<usize> = NonZero::new(1024).unwrap();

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
        Self {
            folder: folder.into(),
            writable,
            open: Mutex::new(LruCache::new(MAX_OPEN_FILES)),
            buffers: Buffers::default(),
        }
    }

    /// Whole blocks that are aligned in memory go to the device from where they are. The rest are copied and padded.
    pub fn write(&self, run: &Run) -> Result<(), DiskError> {
        const BLOCK: usize = BLOCK_BYTES as usize;
        let aligned = |part: &Bytes| part.as_ptr().align_offset(BLOCK) == 0 && run.parts.len() <= MAX_SLICES / 2;
        let in_place = |part: &Bytes| if aligned(part) { part.len() / BLOCK * BLOCK } else { 0 };
        let mut buffer =
            self.buffers.take(run.region.len_bytes as usize - run.parts.iter().map(in_place).sum::<usize>());
        let (mut rest, mut gathered, mut slices) = (buffer.as_mut(), 0, Vec::new());
        for part in &run.parts {
            let (whole, end) = part.split_at(in_place(part));
            if !whole.is_empty() {
                let copied;
                (copied, rest) = rest.split_at_mut(std::mem::take(&mut gathered));
                slices.extend([IoSlice::new(copied), IoSlice::new(whole)]);
            }
            let blocks = &mut rest[gathered..][..end.len().next_multiple_of(BLOCK)];
            blocks[..end.len()].copy_from_slice(end);
            blocks[end.len()..].fill(0);
            gathered += blocks.len();
        }
        rest[gathered..].fill(0);
        slices.push(IoSlice::new(rest));
        slices.retain(|slice| !slice.is_empty());
        self.at(run.region, |file| {
            let (mut unwritten, mut offset_bytes) = (&mut slices[..], run.region.offset_bytes);
            while !unwritten.is_empty() {
                let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, unwritten, offset_bytes))?;
                IoSlice::advance_slices(&mut unwritten, written);
                offset_bytes += written as u64;
            }
            Ok(())
        })
    }

    pub fn sync(&self, id: FileId) -> Result<(), DiskError> {
        self.get(id).and_then(|file| file.sync_data()).map_err(|error| io_error(self.path(id).display(), error))
    }

    pub fn read(&self, region: Region) -> Result<Bytes, DiskError> {
        let mut buffer = self.buffers.take(region.len_bytes as usize);
        self.at(region, |file| file.read_exact_at(buffer.as_mut(), region.offset_bytes))?;
        Ok(Bytes::from_owner(buffer))
    }

    pub fn punch(&self, region: Region) -> Result<(), DiskError> {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.at(region, |file| Ok(fallocate(file, mode, region.offset_bytes, region.len_bytes)?))
    }

    pub fn create(&self, id: FileId, len_bytes: u64) -> Result<(), DiskError> {
        let path = self.path(id);
        let is_new = !path.try_exists().map_err(|error| io_error(path.display(), error))?;
        let reserve = || {
            let file = self.open(id, true)?;
            fallocate(&file, FallocateFlags::empty(), 0, len_bytes)?;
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
        if_present(fs::remove_file(&path)).map(drop).map_err(|error| io_error(path.display(), error))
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
        list().map_err(|error| io_error(self.folder.display(), error))
    }

    fn at(&self, region: Region, act: impl FnOnce(&File) -> io::Result<()>) -> Result<(), DiskError> {
        self.get(region.file).and_then(|file| act(&file)).map_err(|error| {
            io_error(format_args!("{} at byte {}", self.path(region.file).display(), region.offset_bytes), error)
        })
    }

    fn get(&self, id: FileId) -> io::Result<Arc<File>> {
        let cached = self.open.lock().get(&id).cloned();
        cached.map_or_else(|| self.open(id, false), Ok)
    }

    fn open(&self, id: FileId, create: bool) -> io::Result<Arc<File>> {
        let mut options = File::options();
        options.read(true).write(self.writable).create(create).mode(0o600).custom_flags(OFlags::DIRECT.bits() as i32);
        let file = Arc::new(options.open(self.path(id))?);
        let _evicted = self.open.lock().push(id, file.clone());
        Ok(file)
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.folder.join(id.to_string())
    }
}
