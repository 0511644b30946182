//! Space held back for the index. Freeing space takes a checkpoint, and a checkpoint takes space, so without this a
//! file system that something else has filled would stay full.

use crate::errors::patiently;
use oncekv_storage::disk::DiskError;
use rustix::fs::{FallocateFlags, fallocate};
use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

pub const BALLAST_BYTES: u64 = 8 << 20;

pub struct Ballast {
    file: File,
    held: AtomicBool,
}

impl Ballast {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let file = patiently(|| File::options().write(true).create(true).truncate(false).open(folder.join("ballast")))?;
        // A copy of the folder may have its length and no blocks.
        Ok(Self { held: (file.metadata()?.blocks() * 512 >= BALLAST_BYTES).into(), file })
    }

    pub fn held_bytes(&self) -> u64 {
        if self.held.load(Relaxed) { BALLAST_BYTES } else { 0 }
    }

    /// What merges must leave of its space, once that has been given up.
    pub fn left_for_commits_bytes(&self) -> u64 {
        (BALLAST_BYTES - self.held_bytes()) / 4
    }

    /// If the work finds the file system full, gives up the ballast and tries it once more.
    pub fn make_room_for<T>(&self, work: impl Fn() -> Result<T, DiskError>) -> Result<T, DiskError> {
        match work() {
            Err(DiskError::Full) if self.give_up() => {
                tracing::warn!("the file system is full; using the space held back for the index");
                work()
            }
            result => result,
        }
    }

    /// Whether there was any to give.
    fn give_up(&self) -> bool {
        // Freed blocks can't be used until the file system has committed their release.
        self.held.swap(false, Relaxed) && self.file.set_len(0).and_then(|()| self.file.sync_all()).is_ok()
    }

    pub fn restore(&self) {
        let held = fallocate(&self.file, FallocateFlags::empty(), 0, BALLAST_BYTES).is_ok();
        self.held.store(true, Relaxed);
        if !held {
            self.give_up();
        }
    }
}
