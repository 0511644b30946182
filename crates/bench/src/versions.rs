//! The user's own files, each in the versions that it has had.

use anyhow::{Context, Result, ensure};
use std::{collections::BTreeMap, fs, path::PathBuf};
use walkdir::WalkDir;

const MAX_BYTES: u64 = 2 << 30;

/// One version of one file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Saved {
    file: usize,
    number: usize,
}

/// Each file's versions, oldest first.
pub struct Versions(Vec<Vec<Vec<u8>>>);

impl Versions {
    /// The files in one folder are the versions of one file, in the order of their names.
    pub fn read(paths: &[PathBuf], most_bytes: u64) -> Result<Self> {
        let (mut folders, mut read_bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for entry in paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name()) {
            let entry = entry?;
            if entry.file_type().is_file() {
                let (path, size_bytes) = (entry.path(), entry.metadata()?.len());
                read_bytes += size_bytes;
                ensure!(size_bytes <= most_bytes, "{} has over {most_bytes} bytes", path.display());
                ensure!(read_bytes <= MAX_BYTES, "--versions may name up to 2 GiB");
                let bytes = fs::read(path).context(path.display().to_string())?;
                folders.entry(path.with_file_name("")).or_default().push(bytes);
            }
        }
        Ok(Self(folders.into_values().filter(|versions| versions.len() > 1).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of the first versions.
    pub fn mean_bytes(&self) -> u64 {
        self.0.iter().map(|versions| versions[0].len() as u64).sum::<u64>() / self.0.len() as u64
    }

    /// Documents take the files in turn.
    pub fn first(&self, document: u64) -> Saved {
        Saved { file: document as usize % self.0.len(), number: 0 }
    }

    /// The first follows the last.
    pub fn next(&self, saved: Saved) -> Saved {
        Saved { number: (saved.number + 1) % self.0[saved.file].len(), ..saved }
    }

    pub fn bytes(&self, saved: Saved) -> &[u8] {
        &self.0[saved.file][saved.number]
    }
}
