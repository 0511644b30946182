//! Reads a stopped node's folder through, and changes nothing in it.

use crate::{
    disk::{RealDisk, StoppedDisk},
    folder::Folder,
};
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
        let mut run = || {
            RealDisk::inspect_index(path)?.into_iter().for_each(|fault| found.note_fault(fault));
            found.run(&StoppedDisk::open(path)?, |so_far| progress(so_far.live_bytes))
        };
        match run() {
            Err(damage @ (DiskError::IndexDamaged(_) | DiskError::Unreadable(_))) => found.note_fault(damage),
            other => other?,
        }
    }
    Ok(FolderReport { name: folder.identity.name, cluster: folder.identity.cluster, found })
}
