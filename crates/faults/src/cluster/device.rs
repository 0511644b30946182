//! A device in memory, with a write cache that a power cut loses. It appears as one file, through FUSE.
//!
//! A loop device passes each flush on to its file as an `fsync`. Whatever was written after the last one may be lost,
//! direct writes included, and each sector has a fate of its own.

use anyhow::{Context, Result};
use fuser::{
    BackgroundSession, Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request, SetAttr, WriteFlags,
};
use parking_lot::{Condvar, Mutex};
use rand::{RngExt, rngs::SmallRng};
use std::{
    fs::File,
    io,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

const SECTOR_BYTES: usize = 512;
/// Never torn: ext4 can't be mounted with half a superblock, until `e2fsck` has run.
const SUPERBLOCK_BYTES: usize = 4096;
/// An instant flush would leave almost no time in which a cut loses anything.
const FLUSH_TIME: Duration = Duration::from_millis(1);

/// The sectors, as reads see them, and what it takes to forget the unflushed ones.
struct Media {
    bytes: Vec<u8>,
    /// The offset of each write since the last flush, and the bytes that it replaced.
    unflushed: Vec<(usize, Vec<u8>)>,
    powered: bool,
    stalled: bool,
}

impl Media {
    fn new(size_bytes: usize) -> Self {
        Self { bytes: vec![0; size_bytes], unflushed: Vec::new(), powered: true, stalled: false }
    }

    fn span(&mut self, offset: usize, len: usize) -> Option<&mut [u8]> {
        self.bytes.get_mut(offset..offset + len).filter(|_| self.powered)
    }

    fn write(&mut self, offset: usize, data: &[u8]) -> Option<()> {
        let span = self.span(offset, data.len())?;
        let replaced = span.to_vec();
        span.copy_from_slice(data);
        self.unflushed.push((offset, replaced));
        Some(())
    }

    /// Leaves each sector as it was at some time since the last flush. Gives the number of bytes undone.
    fn lose_cache(&mut self, piece_bytes: usize, mut is_lost: impl FnMut() -> bool) -> usize {
        let mut lost_bytes = 0;
        while let Some((offset, replaced)) = self.unflushed.pop() {
            let piece_bytes = if offset < SUPERBLOCK_BYTES { usize::MAX } else { piece_bytes };
            let pieces = self.bytes[offset..].chunks_mut(piece_bytes).zip(replaced.chunks(piece_bytes));
            for (piece, old) in pieces.filter(|_| is_lost()) {
                piece[..old.len()].copy_from_slice(old);
                lost_bytes += old.len();
            }
        }
        lost_bytes
    }
}

struct Shared {
    media: Mutex<Media>,
    resumed: Condvar,
}

pub struct Device {
    shared: Arc<Shared>,
    _session: BackgroundSession,
}

impl Device {
    pub fn appear_at(path: &Path, size_bytes: usize) -> Result<Self> {
        File::create(path)?;
        let shared = Arc::new(Shared { media: Mutex::new(Media::new(size_bytes)), resumed: Condvar::new() });
        let session = fuser::spawn_mount(OneFile(shared.clone()), path, &Config::default());
        Ok(Self { shared, _session: session.context("mounting a device through FUSE")? })
    }

    /// While it is stalled, the next flush does not end, and everything else waits behind that.
    pub fn set_stalled(&self, stalled: bool) {
        self.shared.media.lock().stalled = stalled;
        self.shared.resumed.notify_all();
    }

    /// Loses all of the cache, or some of its writes, pages or sectors, and fails every request from then on.
    pub fn power_off(&self, rng: &mut SmallRng) -> String {
        let mut media = self.shared.media.lock();
        let (piece_bytes, chance) = match rng.random_range(0..4) {
            0 => (usize::MAX, 1.0),
            1 => (usize::MAX, 0.5),
            2 => (4096, rng.random()),
            _ => (SECTOR_BYTES, rng.random()),
        };
        let cached_bytes: usize = media.unflushed.iter().map(|(_, replaced)| replaced.len()).sum();
        let lost_bytes = media.lose_cache(piece_bytes, || rng.random_bool(chance));
        (media.powered, media.stalled) = (false, false);
        self.shared.resumed.notify_all();
        format!("{lost_bytes} of {cached_bytes} cached bytes")
    }

    pub fn power_on(&self) {
        self.shared.media.lock().powered = true;
    }
}

/// A file system whose root is the device.
struct OneFile(Arc<Shared>);

impl Filesystem for OneFile {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // If this process is killed while one of its threads waits for the device, the kernel then frees that thread.
        let _ = config.set_request_timeout(Duration::from_secs(120));
        Ok(())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let size = self.0.media.lock().bytes.len() as u64;
        let attributes = FileAttr {
            ino,
            size,
            blocks: size / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    /// `mkfs.xfs` truncates its file, which a device ignores.
    fn setattr(&self, request: &Request, ino: INodeNo, _: SetAttr, _: Option<FileHandle>, _: bool, reply: ReplyAttr) {
        self.getattr(request, ino, None, reply);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // The kernel must keep no copy, which would outlive a cut.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.0.media.lock().span(offset as usize, size as usize) {
            Some(span) => reply.data(span),
            None => reply.error(Errno::EIO),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.media.lock().write(offset as usize, data) {
            Some(()) => reply.written(data.len() as u32),
            None => reply.error(Errno::EIO),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        thread::sleep(FLUSH_TIME);
        let mut media = self.0.media.lock();
        self.0.resumed.wait_while(&mut media, |media| media.stalled);
        media.unflushed.clear();
        if media.powered { reply.ok() } else { reply.error(Errno::EIO) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_leaves_each_sector_as_it_once_was() {
        let mut media = Media::new(8192);
        media.write(4096, &[1; 2048]);
        media.unflushed.clear();
        media.write(4096, &[2; 1536]);
        media.write(4096, &[3; 1024]);
        // The later write loses its second sector, and the earlier one its third.
        let mut fates = [false, true, false, false, true].into_iter();
        assert_eq!(media.lose_cache(SECTOR_BYTES, || fates.next().unwrap()), 1024);
        let sectors: Vec<_> = media.bytes[4096..].iter().step_by(SECTOR_BYTES).take(5).collect();
        assert_eq!(sectors, [&3, &2, &1, &1, &0]);
    }
}
