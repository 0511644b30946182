//! How a folder that must not run again stays out, however often a supervisor starts it.
//!
//! Only a file says so. The data stays as it is, and an operator who needs the folder after all deletes that file.
//!
//! It is then on [`Probation`]. If `recover` goes on with it alone, its ranges may outrank those of the cluster that wrote
//! it off. So it is first *set apart*: it serves clients, for a backup, and talks to no peer.

use crate::{errors::if_present, files::sync_folder};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};
use tokio_util::sync::CancellationToken;

/// It has the reason, as text.
const MARK: &str = "written-off";
/// Empty. It outlasts the mark.
const ON_PROBATION: &str = "was-written-off";
/// What that becomes. Only an operator deletes it.
const SET_APART: &str = "set-apart";

/// The node has ended, and to start it again unchanged would do no good.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct StaysOut(pub(crate) String);

pub fn mark(folder: &Path, reason: &str) -> StaysOut {
    let write = || -> io::Result<()> {
        let mut file = File::create(folder.join(MARK))?;
        File::create(folder.join(ON_PROBATION))?;
        // The name is enough, and a full disk may have room for no more.
        sync_folder(folder)?;
        writeln!(file, "{reason}").and_then(|()| file.sync_all())
    };
    if let Err(error) = write() {
        tracing::error!(folder = %folder.display(), %error, "cannot note that the folder is written off");
    }
    explain(folder, reason)
}

pub fn ensure_unmarked(folder: &Path) -> Result<()> {
    let path = folder.join(MARK);
    let Some(text) = if_present(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))? else {
        return Ok(());
    };
    let text = String::from_utf8_lossy(&text);
    Err(explain(folder, Some(text.trim()).filter(|it| !it.is_empty()).unwrap_or("its node's log says why")).into())
}

fn explain(folder: &Path, reason: &str) -> StaysOut {
    let (shown, mark) = (folder.display(), folder.join(MARK));
    StaysOut(format!(
        "{shown} is written off: {reason}. Leave it stopped. It may have data that no other node has, so see \
         \"Folders that are written off\" in docs/recovery.md before you erase it, or delete {}",
        mark.display()
    ))
}

/// Lasts from the deletion of a folder's mark until a working cluster has accepted it.
pub struct Probation {
    folder: PathBuf,
    lasts: Mutex<bool>,
    /// Cancelled once the folder is set apart.
    pub links: CancellationToken,
}

impl Probation {
    pub fn read(folder: &Path) -> Result<Self> {
        let has = |name| fs::exists(folder.join(name)).with_context(|| format!("cannot read {}", folder.display()));
        let probation =
            Self { folder: folder.into(), lasts: has(ON_PROBATION)?.into(), links: CancellationToken::new() };
        if has(SET_APART)? {
            probation.end_links();
        }
        Ok(probation)
    }

    /// Should the file stay, the next run ends it again.
    pub fn end(&self) {
        if std::mem::take(&mut *self.lasts.lock()) {
            fs::remove_file(self.folder.join(ON_PROBATION)).ok();
        }
    }

    /// Call it before a range is recovered with no other survivor.
    pub fn set_apart_if_it_lasts(&self) -> io::Result<()> {
        let mut lasts = self.lasts.lock();
        if *lasts {
            // It is gone if only the sync failed the last time.
            if_present(fs::rename(self.folder.join(ON_PROBATION), self.folder.join(SET_APART)))?;
            sync_folder(&self.folder)?;
            *lasts = false;
            self.end_links();
        }
        Ok(())
    }

    fn end_links(&self) {
        self.links.cancel();
        tracing::warn!(
            "this node talks to no peer, since `recover` has run on it alone after it was written off. Back it up, and erase it. \
             Only if its cluster is gone for good, delete {} and restart it",
            self.folder.join(SET_APART).display()
        );
    }
}
