//! The folders that stand for the hard disks beside a node's flash.

use super::{Cluster, files, name};
use crate::output_of;
use anyhow::Result;
use rustix::fs::{CWD, Mode, mkfifoat};
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

pub const DRIVES: usize = 2;
/// The least that a node accepts.
pub const FLASH_MIB: u64 = 64;

impl Cluster {
    /// None, unless the bench has drives.
    pub fn drives(&self, node: usize) -> Vec<PathBuf> {
        let count = if self.bench.drives { DRIVES } else { 0 };
        (1..=count).map(|drive| self.folder.join(format!("{}-drive{drive}", name(node)))).collect()
    }

    /// Erases whatever is there.
    pub fn label_drive(&self, node: usize, drive: &Path) -> Result<()> {
        let mut init = Command::new(&self.bench.binary);
        init.args(["init", "--erase", "--config"]).arg(self.file(node, "toml")).arg("--drive").arg(drive);
        output_of(&mut init).map(drop)
    }
}

/// Leaves an empty mount point, and returns where the drive is meanwhile.
pub fn unmount(drive: &Path) -> Result<PathBuf> {
    let aside = drive.with_extension("unmounted");
    fs::rename(drive, &aside)?;
    files::empty(drive)?;
    Ok(aside)
}

/// Has every look at the drive's label wait, since to open a pipe is to wait for its other end. The function ends that.
pub fn hang(drive: &Path) -> Result<impl FnOnce() -> Result<()> + use<>> {
    let (label, kept, pipe) = (drive.join("label.a"), drive.with_extension("label"), drive.with_extension("pipe"));
    fs::hard_link(&label, &kept)?;
    mkfifoat(CWD, &pipe, Mode::RWXU)?;
    let replacement = drive.with_extension("next");
    fs::hard_link(&pipe, &replacement)?;
    fs::rename(replacement, &label)?;
    Ok(move || {
        fs::rename(kept, label)?;
        File::options().read(true).write(true).open(&pipe)?;
        Ok(fs::remove_file(pipe)?)
    })
}
