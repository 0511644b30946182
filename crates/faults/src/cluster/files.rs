//! What can happen to a node's data folder. Only the names of its files are known here, not their formats.

use anyhow::{Context, Result, ensure};
use rand::{RngExt, rngs::SmallRng, seq::IndexedRandom};
use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    process::Command,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    FlipBits,
    Truncate,
    Remove,
}

/// Harm picks a kind of file first, so that the many files of values don't draw all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Values,
    Journal,
    Index,
    Other,
}

impl Harm {
    pub const ALL: [Self; 3] = [Self::FlipBits, Self::Truncate, Self::Remove];
}

impl Part {
    pub const ALL: [Self; 4] = [Self::Values, Self::Journal, Self::Index, Self::Other];

    fn of(relative: &Path) -> Self {
        match relative.extension().and_then(|ending| ending.to_str()) {
            _ if relative.starts_with("index") => Self::Index,
            _ if relative.starts_with("journal") => Self::Journal,
            Some("log" | "sorted" | "cold") => Self::Values,
            _ => Self::Other,
        }
    }
}

/// Replaces `to` with a copy of `from` that keeps its holes.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    let copied = Command::new("cp").arg("-a").arg(from.join(".")).arg(to).status()?;
    ensure!(copied.success(), "could not copy {}", from.display());
    Ok(())
}

pub fn empty(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(fs::create_dir(folder)?)
}

fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(list(&path)?);
        } else if path.metadata().is_ok_and(|file| file.len() > 0) {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

pub fn allocated_bytes(folder: &Path) -> Result<u64> {
    Ok(list(folder)?.iter().filter_map(|path| path.metadata().ok()).map(|file| file.blocks() * 512).sum())
}

/// The files of one kind that are not empty.
pub fn of_part(folder: &Path, part: Part) -> Result<Vec<PathBuf>> {
    let mut files = list(folder)?;
    files.retain(|path| path.strip_prefix(folder).is_ok_and(|relative| Part::of(relative) == part));
    Ok(files)
}

/// Harms one file, and says how. The node must be stopped or frozen.
pub fn harm(folder: &Path, part: Part, harm: Harm, rng: &mut SmallRng) -> Result<String> {
    let Some(path) = of_part(folder, part)?.choose(rng).cloned() else { return Ok(format!("has no file of {part:?}")) };
    harm_file(&path, harm, rng).with_context(|| format!("harming {}", path.display()))
}

pub fn harm_file(path: &Path, harm: Harm, rng: &mut SmallRng) -> Result<String> {
    let file = File::options().read(true).write(true).open(path)?;
    let (len_bytes, name) = (file.metadata()?.len(), path.display());
    let told = match harm {
        Harm::FlipBits => {
            let offsets: Vec<_> = (0..rng.random_range(1..=8)).map(|_| rng.random_range(0..len_bytes)).collect();
            for &offset in &offsets {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
            }
            format!("bits flipped in {name} at {offsets:?}")
        }
        Harm::Truncate => {
            let anywhere = rng.random_range(0..len_bytes);
            let kept_bytes = if rng.random() { anywhere } else { anywhere / 4096 * 4096 };
            file.set_len(kept_bytes)?;
            format!("{name} cut from {len_bytes} to {kept_bytes} bytes")
        }
        Harm::Remove => {
            fs::remove_file(path)?;
            format!("{name} removed")
        }
    };
    file.sync_all()?;
    Ok(told)
}
