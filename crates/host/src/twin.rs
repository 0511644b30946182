//! A small record kept in two files, `NAME.a` and `NAME.b`, so that it survives a crash or damage to either.
//!
//! Each is overwritten in place and synced, `a` before `b`. So a whole `a` is the latest; if `a` is torn, `b` is the
//! last write that finished; and if `a` was damaged later, `b` is its equal. Unlike a rename, this needs no free
//! space and no commit of the file system's journal.

use crate::{
    errors::{if_present, is_media_error},
    seal::{seal, unseal},
};
use oncekv_types::format::Encoded;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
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

    /// `None` if neither copy is whole, and an error if the device then refuses one. Write it back before acting on
    /// it, since the copies may differ.
    pub fn read<T: Encoded>(&self) -> io::Result<Option<T>> {
        self.read_with(unseal)
    }

    /// As `read`, where `parse` is given a whole file.
    pub fn read_with<T>(&self, parse: impl Fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
        match self.read_copy(0, &parse) {
            Ok(None) => self.read_copy(1, &parse),
            Err(error) if is_media_error(&error) => self.read_copy(1, &parse)?.map(Some).ok_or(error),
            first => first,
        }
    }

    fn read_copy<T>(&self, side: usize, parse: impl Fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
        Ok(if_present(fs::read(&self.paths[side]))?.and_then(|bytes| parse(&bytes)))
    }

    /// Whether the device itself, and not the page cache, gives the start of either copy.
    pub fn is_within_reach(&self) -> bool {
        #[repr(align(4096))]
        struct Block([u8; 4096]);
        self.paths.iter().any(|path| {
            let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
            file.and_then(|file| file.read_at(&mut Block([0; _]).0, 0)).is_ok_and(|bytes| bytes > 0)
        })
    }

    /// Writes the record as it was read, ending with the copy that it came from, which may be the only whole one.
    pub fn mend<T: Encoded>(&self, record: &T) -> io::Result<()> {
        let order = match self.read_copy(0, unseal::<T>) {
            Ok(Some(_)) => [1, 0],
            Err(error) if !is_media_error(&error) => return Err(error),
            _ => [0, 1],
        };
        // Writing part of a block begins with reading it, so a copy that can't be read needs a new file.
        if self.read_copy(order[0], unseal::<T>).is_err_and(|error| is_media_error(&error)) {
            fs::remove_file(&self.paths[order[0]])?;
        }
        self.write_in(order, record)
    }

    /// If this fails for lack of space, neither copy has changed.
    pub fn write(&self, record: &impl Encoded) -> io::Result<()> {
        self.write_in([0, 1], record)
    }

    fn write_in(&self, order: [usize; 2], record: &impl Encoded) -> io::Result<()> {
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
