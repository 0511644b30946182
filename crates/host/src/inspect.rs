//! Reads a stopped node's folder through, and changes nothing in it.

use crate::{disk::StoppedDisk, folder::Folder};
use anyhow::Result;
use oncekv_storage::{Inspection, disk::DiskError};
use serde::Serialize;
use std::path::Path;

#[derive(Debug, Serialize)]
pub struct FolderReport {
    pub name: String,
    pub cluster: String,
    #[serde(flatten)]
    pub found: Inspection,
}

/// Damage is part of the report. `progress` is told the bytes checked so far.
pub fn inspect(path: &Path, progress: impl Fn(u64)) -> Result<FolderReport> {
    let folder = Folder::visit(path)?;
    let mut found = Inspection::default();
    if folder.identity.charter.is_some() {
        match StoppedDisk::open(path).and_then(|disk| found.run(&disk, |so_far| progress(so_far.live_bytes))) {
            Err(damage @ (DiskError::IndexDamaged(_) | DiskError::Unreadable(_))) => found.note_fault(damage),
            other => other?,
        }
    }
    Ok(FolderReport { name: folder.identity.name, cluster: folder.identity.cluster, found })
}
