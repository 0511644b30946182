//! Drafts cut from the user's own files, so that they compress, and change from save to save, as real ones do.

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{fs::File, io::Read, path::PathBuf};
use walkdir::WalkDir;

/// No more than this is read.
const MAX_BYTES: usize = 256 << 20;

/// A passage of the text, after some edits. The same passage with more edits is a later save of the same draft.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Draft {
    pub passage: u64,
    pub edits: u32,
}

/// The files' bytes, one after another. A passage that reaches the end goes on at the beginning.
pub struct Text(Vec<u8>);

impl Text {
    /// A folder stands for all the files below it.
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let mut bytes = Vec::new();
        for entry in paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name()) {
            let (entry, room) = (entry?, (MAX_BYTES - bytes.len()) as u64);
            let (path, is_named) = (entry.path(), entry.depth() == 0);
            if entry.file_type().is_file() || (is_named && !path.is_dir()) {
                let read = File::open(path).and_then(|file| file.take(room).read_to_end(&mut bytes));
                read.context(path.display().to_string())?;
            }
            if bytes.len() == MAX_BYTES {
                break;
            }
        }
        Ok(Self(bytes))
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// Fills `value` up to `size`. Each edit replaces up to 40 bytes with 20 to 200 from elsewhere, so all that
    /// follows it shifts.
    pub fn fill(&self, value: &mut Vec<u8>, size: usize, draft: Draft) {
        let (mut rng, anywhere) = (SmallRng::seed_from_u64(draft.passage), 0..self.0.len());
        let start = rng.random_range(anywhere.clone());
        let edit = |_| [0..size, 0..41, anywhere.clone(), 20..201].map(|range| rng.random_range(range));
        let mut edits: Vec<_> = (0..draft.edits).map(edit).collect();
        edits.sort_unstable();
        let mut copy = |from: usize, length: usize| {
            let (mut from, end) = (from % self.0.len(), size.min(value.len() + length));
            while value.len() < end {
                value.extend_from_slice(&self.0[from..self.0.len().min(from + end - value.len())]);
                from = 0;
            }
        };
        let mut done = 0;
        for [at, removed, source, added] in edits {
            copy(start + done, at.saturating_sub(done));
            copy(source, added);
            done = done.max(at + removed);
        }
        copy(start + done, size);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn the_next_save_differs_by_its_edits_alone() {
        let text = Text(std::iter::repeat_with(rand::random).take(50_000).collect());
        let save = |passage, edits| {
            let mut value = Vec::new();
            text.fill(&mut value, 40_000, Draft { passage, edits });
            assert_eq!(value.len(), 40_000);
            value
        };
        for passage in 0..20 {
            let (earlier, later) = (save(passage, 10), save(passage, 11));
            let known: HashSet<_> = earlier.windows(8).collect();
            assert!(later.windows(8).filter(|piece| !known.contains(piece)).count() < 300);
            assert_eq!(earlier, save(passage, 10));
        }
        assert_ne!(save(0, 0), save(0, 3));
    }
}
