//! A small record kept in two files, `NAME.a` and `NAME.b`, so that it survives a crash or damage to either.
//!
//! Each is overwritten in place and synced, `a` before `b`. So a whole `a` is the latest; if `a` is torn, `b` is the
//! last write that finished; and if `a` was damaged later, `b` is its equal. Unlike a rename, this needs no free
//! space and no commit of the file system's journal.

use crate::seal::{seal, unseal};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub struct Twin {
    folder: PathBuf,
    paths: [PathBuf; 2],
}

impl Twin {
    pub fn new(folder: &Path, name: &str) -> Self {
        Self { folder: folder.into(), paths: ["a", "b"].map(|side| folder.join(format!("{name}.{side}"))) }
    }

    pub fn owns(&self, path: &Path) -> bool {
        self.paths.iter().any(|own| own == path)
    }

    /// `None` if neither copy is whole. Write it back before acting on it, since the copies may differ.
    pub fn read<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        Ok(self.read_copy(0)?.or(self.read_copy(1)?))
    }

    fn read_copy<T: DeserializeOwned>(&self, side: usize) -> io::Result<Option<T>> {
        Ok(if_present(fs::read(&self.paths[side]))?.and_then(|bytes| unseal(&bytes)))
    }

    /// Writes the record as it was read, ending with the copy that it came from, which may be the only whole one.
    pub fn mend<T: Serialize + DeserializeOwned>(&self, record: &T) -> io::Result<()> {
        let order = if self.read_copy::<T>(0)?.is_some() { [1, 0] } else { [0, 1] };
        self.write_in(order, record)
    }

    /// If this fails for lack of space, neither copy has changed.
    pub fn write(&self, record: &impl Serialize) -> io::Result<()> {
        self.write_in([0, 1], record)
    }

    fn write_in(&self, order: [usize; 2], record: &impl Serialize) -> io::Result<()> {
        let bytes = seal(record);
        let files = [self.reserve(order[0], bytes.len())?, self.reserve(order[1], bytes.len())?];
        files.iter().try_for_each(|file| file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()))
    }

    fn reserve(&self, side: usize, len_bytes: usize) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.paths[side])?;
        if file.metadata()?.len() < len_bytes as u64 {
            fallocate(&file, FallocateFlags::empty(), 0, len_bytes.next_multiple_of(4096) as u64)?;
            sync_folder(&self.folder)?;
        }
        Ok(file)
    }

    pub fn remove(&self) -> io::Result<()> {
        for path in self.paths.iter().rev() {
            if_present(fs::remove_file(path))?;
        }
        if_present(sync_folder(&self.folder)).map(drop)
    }
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
