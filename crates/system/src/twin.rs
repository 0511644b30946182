//! A small record kept in two files, `NAME.a` and `NAME.b`, so that it survives a crash or damage to either.
//!
//! Invariant: a copy is overwritten only while the other is whole. Readers prefer `a`. Once a write has succeeded,
//! both hold its record. After one that failed, for whatever reason, either that record or an earlier one may be read.
//! Unlike a rename, overwriting needs no commit of the file system's journal, and on most needs no free space.

use crate::{
    errors::{if_present, is_media_error},
    files::{Depth, FileSystem},
    seal::{body, prefix},
};
use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

const BLOCK_BYTES: usize = 4096;

pub struct Twin {
    files: Arc<dyn FileSystem>,
    folder: PathBuf,
    paths: [PathBuf; 2],
    /// This process has written both copies, and no write has failed since. Otherwise a copy may be whole in the page
    /// cache, and torn or missing on the device.
    is_synced: AtomicBool,
}

impl Twin {
    pub fn new(files: Arc<dyn FileSystem>, folder: &Path, name: &str) -> Self {
        let paths = ["a", "b"].map(|side| folder.join(format!("{name}.{side}")));
        Self { files, folder: folder.into(), paths, is_synced: false.into() }
    }

    pub fn owns(&self, path: &Path) -> bool {
        self.paths.iter().any(|own| own == path)
    }

    /// `None` if neither copy is whole, and an error if the device then refuses one. The copies may differ, so
    /// [`Twin::write`] the record back before doing anything that an earlier one would not allow.
    pub fn read(&self) -> io::Result<Option<Vec<u8>>> {
        match self.read_copy(0, Depth::Cache) {
            Ok(None) => self.read_copy(1, Depth::Cache),
            Err(error) if is_media_error(&error) => self.read_copy(1, Depth::Cache)?.map(Some).ok_or(error),
            first => first,
        }
    }

    fn read_copy(&self, side: usize, depth: Depth) -> io::Result<Option<Vec<u8>>> {
        // Zeros would pass for an empty record.
        let whole = |bytes: Vec<u8>| body(&bytes).filter(|body| !body.is_empty()).map(<[u8]>::to_vec);
        Ok(if_present(self.files.read(&self.paths[side], depth))?.and_then(whole))
    }

    /// Whether both copies are whole, and the same.
    pub fn is_settled(&self) -> bool {
        matches!([0, 1].map(|side| self.read_copy(side, Depth::Cache)), [Ok(Some(a)), Ok(Some(b))] if a == b)
    }

    /// Whether one record alone can be read: both copies have it, or the other is missing or damaged.
    pub fn is_unambiguous(&self) -> bool {
        match [0, 1].map(|side| self.read_copy(side, Depth::Cache)) {
            [Ok(Some(a)), Ok(Some(b))] => a == b,
            [Ok(a), Ok(b)] => a.or(b).is_some(),
            _ => false,
        }
    }

    /// Whether both copies are whole, and hold this record.
    pub fn holds(&self, record: &[u8], depth: Depth) -> bool {
        (0..2).all(|side| self.read_copy(side, depth).is_ok_and(|copy| copy.as_deref() == Some(record)))
    }

    /// Whether the device itself, and not the page cache, gives the start of either copy.
    pub fn is_within_reach(&self) -> bool {
        #[repr(align(4096))]
        struct Block([u8; BLOCK_BYTES]);
        let read = |path: &PathBuf| self.files.open(path, Depth::Device)?.read(&mut Block([0; _]).0, 0);
        self.paths.iter().any(|path| read(path).is_ok())
    }

    pub fn write(&self, record: &[u8]) -> io::Result<()> {
        assert!(!record.is_empty(), "an empty record can't be told from zeros");
        let read = match self.is_synced.swap(false, Relaxed) {
            true => [0, 1].map(|side| self.read_copy(side, Depth::Cache)),
            false => self.read_once_synced()?,
        };
        let refused = read.each_ref().map(|copy| copy.as_ref().is_err_and(is_media_error));
        let [a, b] = read.map(|copy| copy.or_else(|error| if is_media_error(&error) { Ok(None) } else { Err(error) }));
        let held = [a?, b?];
        let first = match &held {
            [None, _] => 0,
            [a, b] if a != b => 1,
            _ => 0,
        };
        // Writing part of a block would begin with reading it.
        let mut bytes = [&prefix(record)[..], record].concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for side in [first, 1 - first] {
            if refused[side] {
                self.files.remove(&self.paths[side])?;
            }
            // The end of a longer record may name keys that a purge has to erase.
            self.files.write(&self.paths[side], &[(0, &bytes)], bytes.len() as u64)?;
            if held[side].is_none() {
                self.files.sync_folder(&self.folder)?;
            }
        }
        self.is_synced.store(true, Relaxed);
        Ok(())
    }

    /// What the device holds of each copy. One that it refuses already is left alone, to be replaced.
    fn read_once_synced(&self) -> io::Result<[io::Result<Option<Vec<u8>>>; 2]> {
        let mut read = [0, 1].map(|side| self.read_copy(side, Depth::Cache));
        for (side, path) in self.paths.iter().enumerate() {
            if read[side].is_ok() && if_present(self.files.len_bytes(path))?.is_some() {
                self.files.write(path, &[], u64::MAX)?;
                read[side] = self.read_copy(side, Depth::Device);
            }
        }
        self.files.sync_folder(&self.folder)?;
        Ok(read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::real;
    use std::{fs, io::ErrorKind, os::unix::fs::symlink};

    #[test]
    fn damage_anywhere_in_one_copy_costs_nothing_and_is_overwritten_first() {
        let folder = tempfile::tempdir().unwrap();
        let twin = Twin::new(real(), folder.path(), "record");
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
            let twin = Twin::new(real(), folder.path(), "record");
            twin.write(b"first").unwrap();
            fs::remove_file(&twin.paths[side]).unwrap();
            symlink("missing/folder", &twin.paths[side]).unwrap();
            assert_eq!(twin.write(b"second").unwrap_err().kind(), ErrorKind::NotFound);
            assert_eq!(twin.read().unwrap().unwrap(), b"first");
            assert!(twin.is_unambiguous() && !twin.is_settled());
        }
    }
}
