//! Carries out a drive's jobs, as operations of about a MiB that each have a deadline.
//!
//! A failure counts as damage only if the drive then still gives its label. Any other ends the mount, unless the drive is just full.

use super::{
    ahead::{Ahead, Stream},
    bad_blocks::BadBlocks,
    bay::Prober,
    census::Census,
    claim::DriveName,
    folder::{DriveFolder, Space, cold_file},
    queue::Queue,
};
use crate::errors::{if_present, io_error, is_media_error, patiently, read_error};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_storage::disk::{BLOCK_BYTES, DiskError, Done, DriveJob, FileId, Label, MountId, Purpose, Region, Run};
use oncekv_types::ValueBuffer;
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};
use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

/// A get waits for at most one of these, which takes a drive 5 ms.
const PIECE_BYTES: usize = 1 << 20;

pub struct Device {
    pub mount: MountId,
    pub name: DriveName,
    folder: DriveFolder,
    pub queue: Queue,
    pub label: Mutex<Label>,
    pub space: Mutex<Space>,
    pub ahead: Mutex<Ahead>,
    census: Census,
    bad_blocks: Arc<Mutex<BadBlocks>>,
    /// Held while the label is written or checked.
    labelling: Mutex<()>,
    /// From its first job on. Until then it may be another's, and is neither locked nor written to.
    is_ours: AtomicBool,
    /// The mount has ended because something else is at the path, and not for a fault.
    has_moved: AtomicBool,
    is_writable: bool,
}

impl Device {
    pub fn new(
        mount: MountId,
        folder: DriveFolder,
        label: Label,
        is_writable: bool,
        prober: &Prober,
    ) -> io::Result<Self> {
        let space = folder.space()?;
        Ok(Self {
            mount,
            name: folder.name(&label)?,
            folder,
            queue: Queue::default(),
            label: label.into(),
            space: space.into(),
            ahead: Ahead::new((space.capacity_bytes / 16).clamp(8 << 20, 64 << 20)).into(),
            census: Census::default(),
            labelling: Mutex::default(),
            is_ours: false.into(),
            has_moved: false.into(),
            is_writable,
            bad_blocks: prober.bad_blocks.clone(),
        })
    }

    /// Only gets and checks may run beside another job.
    pub fn run(&self, job: DriveJob) -> Done {
        self.try_run(job).unwrap_or_else(Done::Failed)
    }

    fn try_run(&self, job: DriveJob) -> Result<Done, DiskError> {
        if !self.is_ours.load(Relaxed) {
            self.folder.lock().map_err(|error| self.queue.end(error.to_string()))?;
            self.check()?;
            // Or a drive that fails only writes would come back again and again, and never be given up.
            if self.is_writable {
                self.set_label(None).map_err(|error| self.queue.end(format!("its label: {error}")))?;
            }
            self.is_ours.store(true, Relaxed);
        }
        let began = Instant::now();
        let changed = match job {
            DriveJob::Read { regions, purpose } => return self.read_all(&regions, purpose).map(Done::Read),
            DriveJob::List => return self.list().map_err(|error| self.queue.end(format!("listing it: {error}"))),
            DriveJob::Check => return self.check().map(|()| Done::Ok),
            _ if !self.is_writable => return Err(DiskError::Io("the drive is open only for reading".into())),
            DriveJob::Append(run) => self
                .append(&run)
                .map(|()| Done::Written { took: began.elapsed() })
                .map_err(|error| io_error(run.region.file, error)),
            DriveJob::Refill { file, runs, lengths } => {
                self.refill(file, &runs, lengths).map(|()| Done::Ok).map_err(|error| io_error(file, error))
            }
            DriveJob::Remove(file) => self.remove(file).map(|()| Done::Ok).map_err(|error| io_error(file, error)),
            DriveJob::Zero(regions) => self.zero_all(&regions).map(|()| Done::Ok),
            DriveJob::SetLabel(label) => self
                .set_label(Some(label))
                .map(|()| Done::Ok)
                .map_err(|error| DiskError::Io(format!("its label: {error}"))),
        };
        if let Err(DiskError::Io(cause)) = changed {
            return Err(self.queue.end(cause));
        }
        self.measure()?;
        changed
    }

    /// Ends the mount unless the drive is still at its path, has its files, and gives its label. Mends a damaged copy of that.
    pub fn check(&self) -> Result<(), DiskError> {
        let _labelling = self.labelling.lock();
        let (folder, label) = (&self.folder, *self.label.lock());
        let moved = |cause| {
            self.has_moved.store(true, Relaxed);
            Err(io::Error::other(cause))
        };
        let check = || {
            if !folder.is_mounted()? {
                moved("it has been unmounted, moved or deleted")
            } else if self.census.lacks_file(folder)? {
                moved("files of it have been deleted")
            } else if folder.has_whole(&label) {
                Ok(())
            } else if folder.label()? != Some(label) {
                moved("its label has gone, or has changed")
            } else if self.is_writable && self.is_ours.load(Relaxed) {
                folder.set_label(&label)
            } else {
                Ok(())
            }
        };
        self.queue.operate(check).map_err(|error| self.queue.end(error.to_string()))
    }

    pub fn has_moved(&self) -> bool {
        self.has_moved.load(Relaxed)
    }

    pub fn measure(&self) -> Result<(), DiskError> {
        let space = self.queue.operate(|| self.folder.space()).map_err(|error| self.queue.end(error.to_string()))?;
        *self.space.lock() = space;
        Ok(())
    }

    /// With `None`, writes the same one again.
    fn set_label(&self, label: Option<Label>) -> io::Result<()> {
        let _labelling = self.labelling.lock();
        let label = label.unwrap_or_else(|| *self.label.lock());
        self.queue.operate(|| self.folder.set_label(&label))?;
        *self.label.lock() = label;
        Ok(())
    }

    fn list(&self) -> io::Result<Done> {
        let names = self.queue.operate(|| self.folder.names())?;
        self.census.files.lock().extend(names.iter().filter_map(cold_file));
        let info = |file| self.queue.operate(|| if_present(self.folder.info(file))).transpose();
        Ok(Done::Listed(names.iter().filter_map(cold_file).filter_map(info).try_collect()?))
    }

    fn read_all(&self, regions: &[Region], purpose: Purpose) -> Result<Vec<Result<Bytes, DiskError>>, DiskError> {
        let read = |&region: &Region| {
            let read = if purpose == Purpose::Get { self.read(region, false) } else { self.read_on(region) };
            let place = || format!("{}/{} at byte {}", self.folder.path.display(), region.file, region.offset_bytes);
            match read.map_err(|error| read_error(place(), error)) {
                Err(DiskError::Io(cause)) => Err(self.queue.end(cause)),
                Err(damage) => self.check().map(|()| Err(damage)),
                Ok(bytes) => Ok(Ok(bytes)),
            }
        };
        regions.iter().map(read).collect()
    }

    fn read(&self, region: Region, gives_way: bool) -> io::Result<Bytes> {
        let mut buffer = ValueBuffer::zeroed(region.len_bytes as usize);
        match self.fill(region.file, region.offset_bytes, buffer.as_mut(), gives_way)? == region.len_bytes as usize {
            true => Ok(buffer.finish()),
            false => Err(ErrorKind::UnexpectedEof.into()),
        }
    }

    /// Returns how much the file had.
    fn fill(&self, file: FileId, offset_bytes: u64, into: &mut [u8], gives_way: bool) -> io::Result<usize> {
        let (handle, mut filled) = (self.queue.operate(|| self.folder.to_read(file))?, 0);
        while filled < into.len() && filled % BLOCK_BYTES as usize == 0 {
            if gives_way {
                self.queue.give_way();
            }
            let end = into.len().min(filled + PIECE_BYTES);
            let piece = &mut into[filled..end];
            match self.read_piece(file, &handle, offset_bytes + filled as u64, piece)? {
                0 => break,
                bytes => filled += bytes,
            }
        }
        Ok(filled)
    }

    fn read_piece(&self, file: FileId, handle: &File, offset_bytes: u64, into: &mut [u8]) -> io::Result<usize> {
        let (drive, region) = (self.label.lock().id, Region { file, offset_bytes, len_bytes: into.len() as u64 });
        if self.bad_blocks.lock().refuses(drive, region) {
            return Err(Errno::IO.into());
        }
        let read = self.queue.read(|| patiently(|| handle.read_at(into, offset_bytes)));
        if read.as_ref().is_err_and(is_media_error) && self.queue.cause_of_end().is_some() {
            self.bad_blocks.lock().note(drive, self.mount, region);
        }
        read
    }

    /// Reads ahead, if this goes on from an earlier read.
    fn read_on(&self, region: Region) -> io::Result<Bytes> {
        let stream = self.ahead.lock().take(region);
        // Damage in what lies ahead is none of this read's business.
        let (bytes, stream) = match stream.and_then(|stream| self.go_on(stream, region).ok()) {
            Some(found) => found,
            None => (self.read(region, true)?, Stream::after(region)),
        };
        self.ahead.lock().put(stream);
        Ok(bytes)
    }

    /// The region is copied out, since a value may be held for long.
    fn go_on(&self, mut stream: Stream, region: Region) -> io::Result<(Bytes, Stream)> {
        let len = region.len_bytes as usize;
        stream.skip_to(region.offset_bytes);
        if stream.bytes.len() < len {
            self.extend(&mut stream, len)?;
        }
        let mut wanted = ValueBuffer::zeroed(len);
        wanted.as_mut().copy_from_slice(stream.bytes.get(..len).ok_or(ErrorKind::UnexpectedEof)?);
        stream.skip_to(region.offset_bytes + region.len_bytes);
        Ok((wanted.finish(), stream))
    }

    /// Reads until the stream has `least` bytes, and then its reach.
    fn extend(&self, stream: &mut Stream, least: usize) -> io::Result<()> {
        stream.reach_bytes = self.ahead.lock().next_reach_bytes(stream);
        let held = stream.bytes.len();
        let mut buffer = ValueBuffer::zeroed(least.max(held) + stream.reach_bytes as usize);
        let (first, rest) = buffer.as_mut().split_at_mut(held);
        first.copy_from_slice(&stream.bytes);
        let filled = self.fill(stream.file, stream.end_bytes(), rest, true)?;
        stream.has_ended = filled < rest.len();
        stream.read_at = if held > 0 { stream.read_at } else { Instant::now() };
        stream.bytes = buffer.finish().slice(..held + filled - filled % BLOCK_BYTES as usize);
        Ok(())
    }

    /// So a lone scan keeps all its drives at work, and doesn't wait for each in turn. Only gets may run beside it.
    pub fn read_ahead_while_idle(&self) {
        while self.queue.has_no_job() {
            let Some(mut stream) = self.ahead.lock().take_hungry() else { return };
            if self.extend(&mut stream, 0).is_ok() {
                self.ahead.lock().put(stream);
            }
        }
    }

    fn append(&self, run: &Run) -> io::Result<()> {
        let Region { file, offset_bytes, len_bytes } = run.region;
        let handle = self.queue.operate(|| self.folder.to_change(file, offset_bytes == 0))?;
        self.census.files.lock().insert(file);
        // Writing past its end would hide that it is an old copy.
        if self.queue.operate(|| handle.metadata())?.len() != offset_bytes {
            return Err(io::Error::other("it is not as long as it was left"));
        }
        #[cfg(feature = "phantom")]
        if crate::disk::phantom::is_enabled() {
            return handle.set_len(offset_bytes + len_bytes);
        }
        // Asked for a piece at a time, ext4 fills its small holes, and an aged drive then seeks every MiB or two.
        let reserve = || Ok(fallocate(&handle, FallocateFlags::KEEP_SIZE, offset_bytes, len_bytes)?);
        self.queue.operate(|| patiently(reserve))?;
        self.write(&handle, run)?;
        self.settle(file, &handle)?;
        if offset_bytes == 0 { self.queue.operate(|| self.folder.sync()) } else { Ok(()) }
    }

    fn refill(&self, file: FileId, runs: &[Run], lengths: Range<u64>) -> io::Result<()> {
        self.ahead.lock().forget(file);
        let handle = self.queue.operate(|| self.folder.to_change(file, false))?;
        let len_bytes = self.queue.operate(|| handle.metadata())?.len();
        if len_bytes < lengths.start {
            return Err(io::Error::other("it is shorter than it was left"));
        }
        runs.iter().try_for_each(|run| self.write(&handle, run))?;
        // This takes no block, so a purge works on a full file system. While it hangs, the lock keeps any later change out.
        self.queue.operate(|| patiently(|| handle.set_len(lengths.end.max(len_bytes))))?;
        self.settle(file, &handle)
    }

    fn write(&self, handle: &File, run: &Run) -> io::Result<()> {
        #[cfg(feature = "phantom")]
        if crate::disk::phantom::is_enabled() {
            return Ok(());
        }
        let (Region { offset_bytes, len_bytes, .. }, drive) = (run.region, self.label.lock().id);
        self.bad_blocks.lock().forget(drive, run.region);
        let mut buffer = ValueBuffer::zeroed(PIECE_BYTES);
        for start in (0..len_bytes as usize).step_by(PIECE_BYTES) {
            let piece = &mut buffer.as_mut()[..PIECE_BYTES.min(len_bytes as usize - start)];
            lay_out(run, start, piece);
            self.queue.give_way();
            self.queue.operate(|| patiently(|| handle.write_all_at(piece, offset_bytes + start as u64)))?;
        }
        Ok(())
    }

    fn settle(&self, file: FileId, handle: &File) -> io::Result<()> {
        // Even for lack of space, a failed sync is final.
        self.queue.operate(|| handle.sync_data()).map_err(io::Error::other)?;
        match self.queue.operate(|| self.folder.is_named(file, handle))? {
            true => Ok(()),
            false => Err(io::Error::other("it was deleted or replaced while it was written")),
        }
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        self.ahead.lock().forget(file);
        self.census.files.lock().remove(&file);
        self.queue.operate(|| self.folder.remove(file))?;
        self.queue.operate(|| self.folder.sync())
    }

    fn zero_all(&self, regions: &[Region]) -> Result<(), DiskError> {
        for (file, regions) in &regions.iter().chunk_by(|region| region.file) {
            self.zero(file, regions).map_err(|error| io_error(file, error))?;
        }
        Ok(())
    }

    fn zero<'a>(&self, file: FileId, regions: impl Iterator<Item = &'a Region>) -> io::Result<()> {
        self.ahead.lock().forget(file);
        let Some(handle) = self.queue.operate(|| if_present(self.folder.to_change(file, false)))? else {
            return Ok(());
        };
        for region in regions {
            let clear =
                |mode| fallocate(&handle, mode | FallocateFlags::KEEP_SIZE, region.offset_bytes, region.len_bytes);
            // Zeroed blocks stay in their place for a refill. But they may have to be taken anew, and a hole needs none.
            let zero = || match clear(FallocateFlags::ZERO_RANGE) {
                Err(Errno::NOSPC | Errno::DQUOT) => Ok(clear(FallocateFlags::PUNCH_HOLE)?),
                zeroed => Ok(zeroed?),
            };
            self.queue.give_way();
            self.queue.operate(|| patiently(zero))?;
        }
        self.settle(file, &handle)
    }
}

/// Fills the piece with the run's bytes from `start` on.
fn lay_out(run: &Run, start: usize, piece: &mut [u8]) {
    let (end, mut filled) = (start + piece.len(), 0);
    let first = run.parts.partition_point(|(offset, part)| offset + part.len() <= start);
    for (offset, part) in run.parts[first..].iter().take_while(|(offset, _)| *offset < end) {
        let (from, to) = (start.max(*offset), end.min(offset + part.len()));
        piece[filled..from - start].fill(0);
        piece[from - start..to - start].copy_from_slice(&part[from - offset..to - offset]);
        filled = to - start;
    }
    piece[filled..].fill(0);
}
