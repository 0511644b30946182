//! Labels a drive, for `oncekv init --drive`. Its node may be running, and takes it within seconds.

use super::{
    claim::DriveName,
    folder::{DriveFolder, cold_file},
};
use crate::{
    Config,
    disk::{self, StoppedDisk},
    errors::retry_while,
    files::sync_folder,
    folder::read_identity,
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
const PATIENCE: Duration = Duration::from_secs(4);

/// Returns false if the node can use it as it is. `erase` allows deleting values that this data directory doesn't know.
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

    let (folder, failed) =
        (DriveFolder::open(path).with_context(|| format!("cannot open {shown}"))?, || format!("cannot read {shown}"));
    let label = folder.label().with_context(failed)?;
    if label.filter(|label| label.owner.is_some()).map_or(Ok(false), |label| is_own(config, &label))? {
        ensure!(
            !erase,
            "{shown} is one of {}'s drives, and may hold a value's last copy; to empty it, take it off the list",
            config.name
        );
        return Ok(false);
    }
    if let Some(label) = label.filter(|label| label.owner.is_some()) {
        folder
            .name(&label)
            .and_then(DriveName::check_unclaimed)
            .with_context(|| format!("{shown} is left as it is"))?;
    }
    let began = Instant::now();
    let is_busy = |error: &io::Error| error.kind() == ErrorKind::WouldBlock && began.elapsed() < PATIENCE;
    retry_while(is_busy, || folder.lock()).with_context(|| format!("{shown} is left as it is"))?;
    ensure!(folder.label().with_context(failed)? == label, "the label of {shown} has just changed; try again");
    let names = folder.names().with_context(failed)?;
    if let Some(name) = names.iter().find(|name| cold_file(name).is_none()) {
        bail!("{shown} holds {name:?}, which is not a drive's; use an empty folder");
    }
    let advice = "if `oncekv status` shows that no value on it is needed, add --erase";
    match label.map(|label| label.owner) {
        Some(None) if names.is_empty() => return Ok(false),
        Some(Some(_)) => ensure!(erase, "{shown} is a drive of another data directory; {advice}"),
        _ => ensure!(erase || names.is_empty(), "{shown} holds values, but no label says whose; {advice}"),
    }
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

/// By the last checkpoint, which names a drive before any value is written there. The node may be running.
fn is_own(config: &Config, label: &Label) -> Result<bool> {
    let identity = read_identity(&config.dir)?.filter(|identity| identity.charter.is_some());
    let (Some(identity), began) = (identity, Instant::now()) else { return Ok(false) };
    let owns = || StoppedDisk::open(&config.dir, identity.disk).and_then(|disk| owns_drive(&disk, label));
    // A merge may remove a table just as it is to be opened.
    retry_while(|_| began.elapsed() < PATIENCE, owns)
        .with_context(|| format!("cannot tell which drives {} has", config.dir.display()))
}
