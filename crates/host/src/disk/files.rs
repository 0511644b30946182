//! The journal and the segments. They bypass the page cache, so a run is exactly one write to the device.

use super::{
    aio::{self, Operation},
    handles::{Handle, Handles},
};
use crate::{
    errors::{io_error, patiently, read_error},
    files::sync_folder,
};
use bytes::{BufMut, Bytes};
use itertools::Itertools;
use oncekv_storage::disk::{BLOCK_BYTES, DiskError, FileId, FileInfo, Region, Run};
use oncekv_types::ValueBuffer;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::ReadWriteFlags,
};
use std::{
    collections::BTreeMap,
    fs,
    io::{self, IoSlice},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

const BLOCK: usize = BLOCK_BYTES as usize;

/// Under what one vectored write takes.
const MAX_SLICES: usize = 1000;

/// How much of a file that exists is reserved at once.
const RESERVE_STEP_BYTES: u64 = 1 << 20;

pub struct Files {
    handles: Handles,
    /// As it was last reserved.
    journal_bytes: AtomicU64,
}

impl Files {
    pub fn new(folder: &Path, writable: bool) -> Result<Self, DiskError> {
        let handles = Handles::new(folder, writable).map_err(|error| io_error(folder.display(), error))?;
        Ok(Self { handles, journal_bytes: 0.into() })
    }

    /// Writes the runs side by side, and then syncs their files side by side. A file's only run is a durable write
    /// instead, which spares a round, and on a drive that can write through its cache, a flush.
    pub fn write(&self, runs: &[Run]) -> Result<(), DiskError> {
        loop {
            let mut files = BTreeMap::new();
            for &Run { region, .. } in runs {
                let handle = self.handles.get_or_create(region.file).map_err(|error| self.failed(region, error))?;
                files.entry(region.file).or_insert(handle);
            }
            self.write_through(&files, runs)?;
            if self.confirm(files)? {
                return Ok(());
            }
        }
    }

    /// Puts back the open files that have lost their names.
    pub fn relink(&self) -> Result<(), DiskError> {
        self.handles.check_folder().map_err(|error| io_error(self.handles.folder().display(), error))?;
        self.confirm(self.handles.all()).map(drop)
    }

    pub fn is_journal_cut_short(&self) -> bool {
        self.path(FileId::Journal).metadata().is_ok_and(|found| found.len() < self.journal_bytes.load(Relaxed))
    }

    /// Whether all still had their names. Any other is put back.
    fn confirm(&self, files: impl IntoIterator<Item = (FileId, Arc<Handle>)>) -> Result<bool, DiskError> {
        let mut all_named = true;
        for (id, handle) in files {
            all_named &= self.handles.confirm(id, &handle).map_err(|error| io_error(self.path(id).display(), error))?;
        }
        Ok(all_named)
    }

    fn write_through(&self, files: &BTreeMap<FileId, Arc<Handle>>, runs: &[Run]) -> Result<(), DiskError> {
        let by_file = runs.iter().into_group_map_by(|run| run.region.file);
        let needs_sync = |file: &FileId| !matches!(by_file[file][..], [only] if only.region.len_bytes > 0);
        let runs: Vec<_> = runs.iter().filter(|run| run.region.len_bytes > 0).collect();
        let mut buffers: Vec<_> = runs.iter().map(|run| ValueBuffer::aligned(copied_bytes(run))).collect();
        let slices: Vec<_> = runs.iter().zip(&mut buffers).map(|(run, buffer)| lay_out(run, buffer)).collect();
        let writes = runs.iter().zip(&slices).map(|(run, from)| Operation::Write {
            file: &files[&run.region.file].file,
            offset_bytes: run.region.offset_bytes,
            from,
            flags: if needs_sync(&run.region.file) { ReadWriteFlags::empty() } else { ReadWriteFlags::DSYNC },
        });
        for (run, result) in runs.iter().zip(aio::run(&mut writes.collect_vec())) {
            result.map_err(|error| self.failed(run.region, error))?;
        }
        let unsynced = files.iter().filter(|(id, _)| needs_sync(id)).collect_vec();
        let synced = aio::run(&mut unsynced.iter().map(|(_, handle)| Operation::Sync(&handle.file)).collect_vec());
        // Even for lack of space, a failed sync is final.
        let failed = |id, error| DiskError::Io(format!("{}: {error}", self.path(id).display()));
        unsynced.iter().zip(synced).try_for_each(|(&(&id, _), result)| result.map_err(|error| failed(id, error)))
    }

    /// Reads the regions side by side.
    pub fn read(&self, regions: &[Region]) -> Vec<Result<Bytes, DiskError>> {
        let opened = regions
            .iter()
            .map(|region| Ok((self.handles.get(region.file)?, ValueBuffer::aligned(region.len_bytes as usize))));
        let mut opened: Vec<io::Result<_>> = opened.collect();
        let reads = regions.iter().zip(&mut opened).filter_map(|(region, opened)| {
            let ((handle, into), len_bytes) = (opened.as_mut().ok()?, region.len_bytes as usize);
            Some(Operation::Read { file: &handle.file, offset_bytes: region.offset_bytes, len_bytes, into })
        });
        let mut results = aio::run(&mut reads.collect_vec()).into_iter();
        let read = regions.iter().zip(opened).map(|(&region, opened)| {
            let filled =
                opened.and_then(|(_, buffer)| results.next().expect("each read has a result").map(|()| buffer));
            filled.map(ValueBuffer::finish).map_err(|error| read_error(self.place(region), error))
        });
        read.collect()
    }

    pub fn punch(&self, region: Region) -> Result<(), DiskError> {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let punch = || loop {
            let handle = self.handles.get(region.file)?;
            patiently(|| Ok(fallocate(&handle.file, mode, region.offset_bytes, region.len_bytes)?))?;
            if self.handles.confirm(region.file, &handle)? {
                return Ok(());
            }
        };
        punch().map_err(|error| self.failed(region, error))
    }

    pub fn create(&self, id: FileId, len_bytes: u64) -> Result<(), DiskError> {
        let path = self.path(id);
        let exists = patiently(|| path.try_exists()).map_err(|error| io_error(path.display(), error))?;
        let is_new = !exists && !self.handles.is_open(id);
        let create = || loop {
            let handle = self.handles.get_or_create(id)?;
            let ask = |at, bytes| patiently(|| Ok(fallocate(&handle.file, FallocateFlags::empty(), at, bytes)?));
            match is_new {
                true => ask(0, len_bytes)?,
                false => reserve_again(&handle.file, len_bytes, ask)?,
            }
            handle.file.sync_all()?;
            if !is_new {
                sync_folder(self.handles.folder())?;
            }
            if self.handles.confirm(id, &handle)? {
                return Ok(());
            }
        };
        let result = create().map_err(|error| io_error(path.display(), error));
        if result.is_ok() && id == FileId::Journal {
            self.journal_bytes.store(len_bytes, Relaxed);
        }
        if result.is_err() && is_new {
            self.remove(id)?;
        }
        result
    }

    pub fn remove(&self, id: FileId) -> Result<(), DiskError> {
        self.handles.remove(id).map_err(|error| io_error(self.path(id).display(), error))
    }

    pub fn list(&self) -> Result<Vec<FileInfo>, DiskError> {
        let list = || {
            let mut files = Vec::new();
            for entry in fs::read_dir(self.handles.folder())? {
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
        patiently(list).map_err(|error| io_error(self.handles.folder().display(), error))
    }

    fn failed(&self, region: Region, error: io::Error) -> DiskError {
        io_error(self.place(region), error)
    }

    fn place(&self, region: Region) -> String {
        format!("{} at byte {}", self.path(region.file).display(), region.offset_bytes)
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.handles.path(id)
    }
}

/// XFS wants free space for all that one call covers, even for blocks that the file has. So it is asked in steps, and a
/// refusal doesn't count if the file lacks nothing.
fn reserve_again(file: &fs::File, len_bytes: u64, ask: impl Fn(u64, u64) -> io::Result<()>) -> io::Result<()> {
    let step = |at| ask(at, RESERVE_STEP_BYTES.min(len_bytes - at));
    let is_whole = |found: fs::Metadata| found.len().min(found.blocks() * 512) >= len_bytes;
    match (0..len_bytes).step_by(RESERVE_STEP_BYTES as usize).try_for_each(step) {
        Err(error) if error.kind() == io::ErrorKind::StorageFull && is_whole(file.metadata()?) => Ok(()),
        result => result,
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
fn lay_out<'a>(run: &'a Run, spare: &'a mut ValueBuffer) -> Vec<IoSlice<'a>> {
    // Each stretch that stays, and how much of `spare` goes before it.
    let (mut staying, mut laid_bytes) = (Vec::new(), 0);
    for part @ (offset, bytes) in &run.parts {
        let (whole, rest) = bytes.split_at(in_place_bytes(run, part));
        spare.end().put_bytes(0, offset - laid_bytes);
        if !whole.is_empty() {
            staying.push((spare.as_ref().len(), whole));
        }
        spare.end().put_slice(rest);
        laid_bytes = offset + bytes.len();
    }
    spare.end().put_bytes(0, run.region.len_bytes as usize - laid_bytes);
    let (copied, mut start, mut slices) = ((*spare).as_ref(), 0, Vec::new());
    for (end, whole) in staying {
        slices.extend([&copied[std::mem::replace(&mut start, end)..end], whole].map(IoSlice::new));
    }
    slices.push(IoSlice::new(&copied[start..]));
    slices.retain(|slice| !slice.is_empty());
    slices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_reserved_again_where_there_is_room_only_for_what_it_lacks() {
        const LEN_BYTES: u64 = 8 << 20;
        let file = tempfile::tempfile().unwrap();
        let reserve = |free_bytes| {
            let as_xfs_does = |at, bytes| match bytes <= free_bytes {
                true => Ok(fallocate(&file, FallocateFlags::empty(), at, bytes)?),
                false => Err(io::ErrorKind::StorageFull.into()),
            };
            reserve_again(&file, LEN_BYTES, as_xfs_does).is_ok()
        };
        assert!(reserve(LEN_BYTES) && reserve(0));
        fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 1 << 20).unwrap();
        assert!(!reserve(0) && reserve(2 << 20) && reserve(0));
    }
}
