//! How a folder that must not run again stays out, however often a supervisor starts it.
//!
//! Only a file says so, and the data stays as it is. An operator may delete that file. But if `recover` then went on with
//! the folder, its ranges could outrank those of the cluster that wrote it off. So a second file makes `recover` refuse,
//! until that cluster has accepted the folder again, or [`rescue`] has taken it out of the cluster.

use crate::{
    Config,
    disk::DiskId,
    errors::if_present,
    files::sync_folder,
    folder::{Charter, ClusterId, Folder, Identity, identity_file},
};
use anyhow::{Context, Result};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// It has the reason, as text.
const MARK: &str = "written-off";
/// Empty. It outlasts the mark.
const PAST_MARK: &str = "was-written-off";
/// Release 0.4.0 left it in a folder that was recovered after a write-off, and must never reach its cluster.
const RECOVERED_MARK: &str = "set-apart";

/// The node has ended, and to start it again unchanged would do no good.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct StaysOut(pub(crate) String);

pub fn mark(folder: &Path, reason: &str) -> StaysOut {
    let write = || -> io::Result<()> {
        let mut file = File::create(folder.join(MARK))?;
        File::create(folder.join(PAST_MARK))?;
        // The name is enough, and a full disk may have room for no more.
        sync_folder(folder)?;
        writeln!(file, "{reason}").and_then(|()| file.sync_all())
    };
    if let Err(error) = write() {
        tracing::error!(folder = %folder.display(), %error, "cannot note that the folder is written off");
    }
    explain(folder, MARK, reason)
}

pub fn ensure_unmarked(folder: &Path) -> Result<()> {
    for (mark, default) in [(MARK, "its node's log says why"), (RECOVERED_MARK, "`recover` has since run on it alone")]
    {
        let path = folder.join(mark);
        if let Some(text) = if_present(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))? {
            let text = String::from_utf8_lossy(&text);
            return Err(explain(folder, mark, Some(text.trim()).filter(|it| !it.is_empty()).unwrap_or(default)).into());
        }
    }
    Ok(())
}

fn explain(folder: &Path, mark: &str, reason: &str) -> StaysOut {
    let (shown, mark) = (folder.display(), folder.join(mark));
    StaysOut(format!(
        "{shown} is written off: {reason}. Leave it stopped. It may have data that no other node has, so see \
         \"Written-off data directories\" in docs/recovery.md before you erase it, run `oncekv rescue`, or delete {}",
        mark.display()
    ))
}

pub fn has_past_mark(folder: &Path) -> Result<bool> {
    fs::exists(folder.join(PAST_MARK)).with_context(|| format!("cannot read {}", folder.display()))
}

/// Should the file stay, the next run removes it.
pub fn remove_past_mark(folder: &Path) {
    fs::remove_file(folder.join(PAST_MARK)).ok();
}

/// Makes a stopped node's folder the only one of a new cluster, for good. Its data stays as it is.
///
/// Nodes and clients keep to one cluster id, so nothing that it does afterwards can reach the cluster that it came from.
pub fn rescue(config: &Config) -> Result<()> {
    let (folder, shown) = (Folder::visit(&config.dir)?, config.dir.display());
    folder.identity.ensure_fits(config)?;
    let charter =
        folder.charter().with_context(|| format!("{shown} has never been in a cluster, so it has no data"))?;
    let charter = Some(Charter { id: ClusterId(rand::random()), is_rescued: Some(true), ..charter });
    let identity = Identity { disk: DiskId(rand::random()), charter, ..folder.identity.clone() };
    let write = || {
        identity_file(&config.dir).write(&identity.to_bytes())?;
        // Only now, or a crash could leave the old ids with no mark.
        for mark in [MARK, PAST_MARK, RECOVERED_MARK] {
            if_present(fs::remove_file(config.dir.join(mark)))?;
        }
        sync_folder(&config.dir)
    };
    write().with_context(|| format!("cannot write to {shown}"))
}
