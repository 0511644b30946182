//! A small record kept in two files, `NAME.a` and `NAME.b`, so that it survives a crash or damage to either.
//!
//! Invariant: a copy is overwritten only while the other is whole. Readers prefer `a`. Once a write has succeeded,
//! both hold its record. After one that failed, for whatever reason, either that record or an earlier one may be read.
//! Unlike a rename, overwriting needs no commit of the file system's journal, and on most needs no free space.

use crate::{
    errors::{if_present, is_media_error, patiently},
    seal::{body, prefix},
};
use rustix::fs::{Advice, OFlags, fadvise};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

const BLOCK_BYTES: usize = 4096;

/// How far a check of a file reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// The page cache will do. That finds what other programs have done to the file.
    Cache,
    Device,
}

pub struct Twin {
    folder: PathBuf,
    paths: [PathBuf; 2],
    /// The copy whose last write failed, so that it may be torn on the device however it reads. Otherwise `a`.
    suspect: AtomicUsize,
}

impl Twin {
    pub fn new(folder: &Path, name: &str) -> Self {
        let paths = ["a", "b"].map(|side| folder.join(format!("{name}.{side}")));
        Self { folder: folder.into(), paths, suspect: AtomicUsize::new(0) }
    }

    pub fn owns(&self, path: &Path) -> bool {
        self.paths.iter().any(|own| own == path)
    }

    /// `None` if neither copy is whole, and an error if the device then refuses one. The copies may differ, so
    /// [`Twin::write`] the record back before doing anything that an earlier one would not allow.
    pub fn read(&self) -> io::Result<Option<Vec<u8>>> {
        match self.read_copy(0) {
            Ok(None) => self.read_copy(1),
            Err(error) if is_media_error(&error) => self.read_copy(1)?.map(Some).ok_or(error),
            first => first,
        }
    }

    fn read_copy(&self, side: usize) -> io::Result<Option<Vec<u8>>> {
        // Zeros would pass for an empty record.
        let whole = |bytes: Vec<u8>| body(&bytes).filter(|body| !body.is_empty()).map(<[u8]>::to_vec);
        Ok(if_present(patiently(|| fs::read(&self.paths[side])))?.and_then(whole))
    }

    /// Whether both copies are whole, and the same.
    pub fn is_settled(&self) -> bool {
        matches!([0, 1].map(|side| self.read_copy(side)), [Ok(Some(a)), Ok(Some(b))] if a == b)
    }

    /// Whether both copies are whole, and hold this record.
    pub fn holds(&self, record: &[u8], depth: Depth) -> bool {
        if depth == Depth::Device {
            for file in self.paths.iter().filter_map(|path| File::open(path).ok()) {
                fadvise(file, 0, None, Advice::DontNeed).ok();
            }
        }
        (0..2).all(|side| self.read_copy(side).is_ok_and(|copy| copy.as_deref() == Some(record)))
    }

    /// Whether the device itself, and not the page cache, gives the start of either copy.
    pub fn is_within_reach(&self) -> bool {
        #[repr(align(4096))]
        struct Block([u8; BLOCK_BYTES]);
        self.paths.iter().any(|path| {
            let open = || File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
            patiently(|| open()?.read_at(&mut Block([0; _]).0, 0)).is_ok_and(|bytes| bytes > 0)
        })
    }

    pub fn write(&self, record: &[u8]) -> io::Result<()> {
        assert!(!record.is_empty(), "an empty record can't be told from zeros");
        let read = [0, 1].map(|side| self.read_copy(side));
        let refused = read.each_ref().map(|copy| copy.as_ref().is_err_and(is_media_error));
        let [a, b] = read.map(|copy| copy.or_else(|error| if is_media_error(&error) { Ok(None) } else { Err(error) }));
        let held = [a?, b?];
        let suspect = self.suspect.load(Relaxed);
        let first = match &held {
            [None, _] => 0,
            [a, b] if a != b => 1,
            _ => suspect,
        };
        // Writing part of a block would begin with reading it.
        let mut bytes = [&prefix(record)[..], record].concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for side in [first, 1 - first] {
            self.suspect.store(side, Relaxed);
            if refused[side] {
                fs::remove_file(&self.paths[side])?;
            }
            patiently(|| {
                let file = File::options().write(true).create(true).truncate(false).open(&self.paths[side])?;
                file.write_all_at(&bytes, 0)?;
                file.sync_data()?;
                if held[side].is_none() { sync_folder(&self.folder) } else { Ok(()) }
            })?;
        }
        self.suspect.store(0, Relaxed);
        Ok(())
    }
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    patiently(|| File::open(folder))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::ErrorKind, os::unix::fs::symlink};

    #[test]
    fn damage_anywhere_in_one_copy_costs_nothing_and_is_overwritten_first() {
        let folder = tempfile::tempdir().unwrap();
        let twin = Twin::new(folder.path(), "record");
        twin.write(b"first").unwrap();
        let whole = fs::read(&twin.paths[0]).unwrap();
        let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 4], &whole[at + 1..]].concat();
        for damaged in (0..17).map(flipped).chain([vec![0; BLOCK_BYTES], Vec::new()]) {
            for path in &twin.paths {
                fs::write(path, &damaged).unwrap();
                assert_eq!(twin.read().unwrap().unwrap(), b"first");
                twin.write(b"first").unwrap();
                assert_eq!(fs::read(path).unwrap(), whole);
            }
        }
    }

    #[test]
    fn the_only_whole_copy_is_not_touched_while_the_other_cannot_be_written() {
        for side in 0..2 {
            let folder = tempfile::tempdir().unwrap();
            let twin = Twin::new(folder.path(), "record");
            twin.write(b"first").unwrap();
            fs::remove_file(&twin.paths[side]).unwrap();
            symlink("missing/folder", &twin.paths[side]).unwrap();
            assert_eq!(twin.write(b"second").unwrap_err().kind(), ErrorKind::NotFound);
            assert_eq!(twin.read().unwrap().unwrap(), b"first");
        }
    }
}
