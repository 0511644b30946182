//! Reads a stopped node's folder through, and changes nothing in it.

use crate::{
    disk::{RealDisk, StoppedDisk},
    folder::Folder,
};
use anyhow::{Context, Result};
use oncekv_storage::{
    Inspection, Remnant,
    disk::{Disk, DiskError},
};
use serde::Serialize;
use std::{
    fs::{DirBuilder, File},
    io::{BufWriter, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

#[derive(Debug, Serialize)]
pub struct FolderReport {
    pub name: String,
    pub cluster: String,
    #[serde(flatten)]
    pub found: Inspection,
}

/// Where the machine keeps the witness of this folder, and of all its copies.
pub fn witness_path(path: &Path) -> Result<PathBuf> {
    Ok(crate::disk::witness_path(Folder::visit(path)?.identity.disk))
}

fn open(folder: &Folder, drives: &[PathBuf]) -> Result<StoppedDisk, DiskError> {
    let disk = StoppedDisk::open(&folder.path, folder.identity.disk)?;
    drives.iter().for_each(|drive| disk.watch_drive(&drive.to_string_lossy(), true));
    Ok(disk)
}

/// Damage is part of the report. `progress` is told the bytes checked so far. Drives are looked for at `drives`, and then where
/// they were last seen.
pub fn inspect(path: &Path, drives: &[PathBuf], progress: impl Fn(u64)) -> Result<FolderReport> {
    let folder = Folder::visit(path)?;
    let mut found = Inspection::default();
    if folder.identity.charter.is_some() {
        let mut run = || {
            RealDisk::inspect_index(path)?.into_iter().for_each(|fault| found.note_fault(fault));
            found.run(&open(&folder, drives)?, |so_far| progress(so_far.live_bytes))
        };
        match run() {
            Err(damage @ (DiskError::IndexDamaged(_) | DiskError::Unreadable(_))) => found.note_fault(damage),
            other => other?,
        }
    }
    Ok(FolderReport { name: folder.identity.name, cluster: folder.identity.cluster, found })
}

#[derive(Serialize)]
struct SavedPiece<'a> {
    key: &'a str,
    file: &'a str,
}

#[derive(Default, Serialize)]
pub struct Saved {
    pub pieces: u64,
    /// Of stretches whose keys are not known.
    pub unnamed_bytes: u64,
}

/// Copies into a new folder what is left of the values whose rows the index has lost, with or without their keys.
pub fn save_remnants(path: &Path, drives: &[PathBuf], to: &Path) -> Result<Saved> {
    let folder = Folder::visit(path)?;
    let disk = open(&folder, drives)?;
    DirBuilder::new().mode(0o700).create(to).with_context(|| format!("cannot make {}", to.display()))?;
    let mut list = BufWriter::new(File::create_new(to.join("keys.jsonl"))?);
    let mut saved = Saved::default();
    oncekv_storage::read_remnants(&disk, |Remnant { key, file, offset_bytes, bytes }| -> Result<()> {
        let name = format!("{}{file}-{offset_bytes}", if key.is_none() { "unnamed-" } else { "" });
        std::fs::write(to.join(&name), &bytes).with_context(|| format!("cannot write to {}", to.display()))?;
        if let Some(key) = key {
            writeln!(list, "{}", serde_json::to_string(&SavedPiece { key: &key.name(), file: &name })?)?;
            saved.pieces += 1;
        } else {
            saved.unnamed_bytes += bytes.len() as u64;
        }
        Ok(())
    })?;
    list.flush()?;
    // The operator may give up the originals next.
    rustix::fs::syncfs(list.get_ref())?;
    Ok(saved)
}
