//! How a folder that must not run again stays out, however often a supervisor starts it.
//!
//! Only a file says so. The data stays as it is, and an operator who needs the folder after all deletes that file.

use crate::{errors::if_present, files::sync_folder};
use anyhow::{Context, Result};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// It has the reason, as text.
const MARK: &str = "written-off";

/// The node has ended, and to start it again unchanged would do no good.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct StaysOut(pub(crate) String);

pub fn mark(folder: &Path, reason: &str) -> StaysOut {
    let write = || -> io::Result<()> {
        let mut file = File::create(folder.join(MARK))?;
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
