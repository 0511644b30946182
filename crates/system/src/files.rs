//! The calls that the index and the small records make on files. The simulator has its own, which tears writes.
//!
//! A file's bytes are durable once a write has returned. Its name, or its removal, is durable once its folder is synced.

use crate::errors::patiently;
use rustix::{
    fs::{Advice, OFlags, fadvise},
    io::{ReadWriteFlags, preadv2},
};
use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File},
    io::{self, IoSliceMut},
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

/// How far a read goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// The page cache will do. That shows what other programs have done to the file, but not what the device has.
    Cache,
    Device,
}

/// Each call waits out a shortage.
pub trait FileSystem: Send + Sync {
    /// For reading, with no reading ahead. With [`Depth::Device`], reads must be aligned to blocks, in the file and in memory.
    fn open(&self, path: &Path, depth: Depth) -> io::Result<Box<dyn OpenFile>>;

    fn read(&self, path: &Path, depth: Depth) -> io::Result<Vec<u8>>;

    /// Makes the file if need be, writes each piece at its offset, cuts off anything past `most_bytes`, and syncs it.
    fn write(&self, path: &Path, pieces: &[(u64, &[u8])], most_bytes: u64) -> io::Result<()>;

    /// A folder has some length too.
    fn len_bytes(&self, path: &Path) -> io::Result<u64>;

    fn remove(&self, path: &Path) -> io::Result<()>;

    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>>;

    /// Its parent must exist. Returns false if it does too.
    fn make_folder(&self, folder: &Path) -> io::Result<bool>;

    fn rename_folder(&self, from: &Path, to: &Path) -> io::Result<()>;

    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
}

/// It can be read even once it has been removed.
pub trait OpenFile: Send + Sync {
    /// If the file ends too soon, that is an error, and `into` has what there was.
    fn read(&self, into: &mut [u8], offset_bytes: u64) -> io::Result<()>;

    /// Whether the page cache had it all.
    fn read_without_waiting(&self, into: &mut [u8], offset_bytes: u64) -> bool;
}

/// The machine's own.
pub fn real() -> Arc<dyn FileSystem> {
    Arc::new(Real)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    patiently(|| File::open(folder))?.sync_all()
}

/// Grows the process's table of file handles to more than a node uses. That takes no time before any thread has started.
///
/// Linux doubles that table on demand. With threads, each doubling holds up every new socket and file for 25 to 75 ms.
pub fn grow_handle_table() {
    const HANDLES: u64 = 1 << 15;
    let handles = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(HANDLES).min(HANDLES);
    // If that fails, the table grows when it has to.
    rustix::io::fcntl_dupfd_cloexec(io::stderr(), handles as i32 - 1).ok();
}

struct Real;

impl FileSystem for Real {
    fn open(&self, path: &Path, depth: Depth) -> io::Result<Box<dyn OpenFile>> {
        let flags = if depth == Depth::Device { OFlags::DIRECT } else { OFlags::empty() };
        let file = patiently(|| File::options().read(true).custom_flags(flags.bits() as i32).open(path))?;
        // Or a read that happens to follow cached pages brings in up to megabytes.
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Box::new(file))
    }

    fn read(&self, path: &Path, depth: Depth) -> io::Result<Vec<u8>> {
        if depth == Depth::Device {
            fadvise(patiently(|| File::open(path))?, 0, None, Advice::DontNeed)?;
        }
        patiently(|| fs::read(path))
    }

    fn write(&self, path: &Path, pieces: &[(u64, &[u8])], most_bytes: u64) -> io::Result<()> {
        patiently(|| {
            let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
            for &(offset_bytes, bytes) in pieces {
                file.write_all_at(bytes, offset_bytes)?;
            }
            if file.metadata()?.len() > most_bytes {
                file.set_len(most_bytes)?;
            }
            file.sync_data()
        })
    }

    fn len_bytes(&self, path: &Path) -> io::Result<u64> {
        Ok(patiently(|| path.metadata())?.len())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        patiently(|| fs::remove_file(path))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<OsString>> {
        patiently(|| fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name())).collect())
    }

    fn make_folder(&self, folder: &Path) -> io::Result<bool> {
        match patiently(|| DirBuilder::new().mode(0o700).create(folder)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            made => made.map(|()| true),
        }
    }

    fn rename_folder(&self, from: &Path, to: &Path) -> io::Result<()> {
        patiently(|| fs::rename(from, to))
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        sync_folder(folder)
    }
}

impl OpenFile for File {
    fn read(&self, into: &mut [u8], offset_bytes: u64) -> io::Result<()> {
        patiently(|| self.read_exact_at(into, offset_bytes))
    }

    fn read_without_waiting(&self, into: &mut [u8], offset_bytes: u64) -> bool {
        let len_bytes = into.len();
        preadv2(self, &mut [IoSliceMut::new(into)], offset_bytes, ReadWriteFlags::NOWAIT) == Ok(len_bytes)
    }
}
