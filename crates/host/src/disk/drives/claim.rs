//! Says that a running node counts a drive as its own, whatever the drive's state.
//!
//! The lock on the drive itself can't: a node lets go of one that has failed, so that it can be unmounted. So this is a lock
//! on an empty file beside the witnesses. A node that can keep no witness does without.

use crate::{disk::witness, errors::if_present};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
};

/// Stays the same wherever the drive is mounted. A copy in another folder has another.
#[derive(Clone, Copy, PartialEq)]
pub struct DriveName {
    pub label_id: u64,
    pub inode: u64,
}

pub struct Claim {
    pub name: DriveName,
    file: Option<File>,
}

impl DriveName {
    fn path(self) -> PathBuf {
        witness::folder().join(format!("oncekv-drive-{:016x}-{}", self.label_id, self.inode))
    }

    /// Fails if a running node claims the drive, or if that can't be told.
    pub fn check_unclaimed(self) -> io::Result<()> {
        match if_present(witness::options().open(self.path()))?.map(|file| file.try_lock().map_err(io::Error::from)) {
            Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => Err(io::Error::other("a running node has it")),
            locked => locked.unwrap_or(Ok(())),
        }
    }
}

impl Claim {
    pub fn new(name: DriveName) -> Self {
        let file = witness::options().write(true).create(true).open(name.path());
        // A drive that moves between two of the node's paths is claimed by both.
        Self { name, file: file.ok().filter(|file| file.try_lock_shared().is_ok()) }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.file.as_ref().is_some_and(|file| file.try_lock().is_ok()) {
            _ = fs::remove_file(self.name.path());
        }
    }
}
