//! Labels a drive, for `oncekv init --drive`. Its node may be running, and takes it within seconds.

use super::folder::{DriveFolder, cold_file};
use crate::{
    Config,
    disk::{self, StoppedDisk},
    errors::retry_while,
    files::sync_folder,
    folder::{lock, read_identity},
};
use anyhow::{Context, Result, bail, ensure};
use oncekv_storage::{disk::Label, owns_drive};
use std::{
    fs::DirBuilder,
    io::{self, ErrorKind},
    os::unix::fs::DirBuilderExt,
    path::{Path, absolute},
    time::{Duration, Instant},
};

/// A running node lets go of a drive that was wiped at its next check.
const LOCK_PATIENCE: Duration = Duration::from_secs(4);

/// Returns false if it has a new label already. `erase` allows deleting the values that it holds.
pub fn init_drive(config: &Config, path: &Path, erase: bool) -> Result<bool> {
    let shown = path.display();
    let real = |path: &Path| path.canonicalize().or_else(|_| absolute(path)).ok();
    // The others are touched only if their names don't tell, since one may hang.
    let is_listed = config.drives.iter().any(|listed| absolute(listed).ok() == absolute(path).ok())
        || config.drives.iter().any(|listed| real(listed) == real(path));
    ensure!(is_listed, "{shown} is not among the `drives` of {}; add it to the settings first", config.name);
    disk::check_encrypted(config, path)?;
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => made.and_then(|()| sync_folder(&path.join(".."))).with_context(|| format!("cannot make {shown}"))?,
    }

    let (folder, began) = (DriveFolder::open(path).with_context(|| format!("cannot open {shown}"))?, Instant::now());
    let is_busy = |error: &io::Error| error.kind() == ErrorKind::WouldBlock && began.elapsed() < LOCK_PATIENCE;
    retry_while(is_busy, || folder.lock()).with_context(|| format!("{shown} is left as it is"))?;
    let failed = || format!("cannot read {shown}");
    let (label, names) = (folder.label().with_context(failed)?, folder.names().with_context(failed)?);
    if let Some(name) = names.iter().find(|name| cold_file(name).is_none()) {
        bail!("{shown} holds {name:?}, which is not a drive's; use an empty folder");
    }
    let advice = "if `oncekv status` shows that no value on it is needed, add --erase";
    match label.map(|label| label.owner) {
        Some(None) if names.is_empty() => return Ok(false),
        Some(Some(_)) => ensure!(erase, "{shown} is a node's drive already; {advice}"),
        _ => ensure!(erase || names.is_empty(), "{shown} holds values, but no label says whose; {advice}"),
    }
    ensure!(
        !label.map_or(Ok(false), |label| is_needed(config, &label))?,
        "{shown} is one of {}'s drives, and may hold a value's last copy; to empty it, take it off the list",
        config.name
    );
    disk::check_writes_in_place(path)?;
    disk::check_requirements(path)?;
    // The new label comes last, so that it never stands beside another's files.
    let write = || {
        names.iter().filter_map(cold_file).try_for_each(|file| folder.remove(file))?;
        folder.sync()?;
        folder.set_label(&Label::blank(rand::random()))
    };
    write().with_context(|| format!("cannot write to {shown}"))?;
    Ok(true)
}

/// By a stopped node. A running one has locked each drive that it can use.
fn is_needed(config: &Config, label: &Label) -> Result<bool> {
    let Some(identity) = read_identity(&config.dir)?.filter(|it| it.charter.is_some()) else { return Ok(false) };
    let Ok(_lock) = lock(&config.dir) else { return Ok(false) };
    let owns = StoppedDisk::open(&config.dir, identity.disk).and_then(|disk| owns_drive(&disk, label));
    owns.with_context(|| format!("cannot tell which drives {} has", config.dir.display()))
}
