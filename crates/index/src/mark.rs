//! An empty file whose name says in which table a read has met damage beyond the parity.
//!
//! The index doesn't open beside one. So the next start salvages it, however the run that met the damage ended.

use oncekv_storage::disk::{Damage, DiskError};
use oncekv_system::{
    errors::{if_present, io_error},
    files::FileSystem,
};
use std::path::{Path, PathBuf};

const SUFFIX: &str = ".damaged";

fn path(folder: &Path, table: u64) -> PathBuf {
    folder.join(format!("{table:08}{SUFFIX}"))
}

fn tables(files: &dyn FileSystem, folder: &Path) -> Result<Vec<u64>, DiskError> {
    let names = if_present(files.list(folder)).map_err(|error| io_error(folder.display(), error))?;
    Ok(names.iter().flatten().filter_map(|name| name.to_str()?.strip_suffix(SUFFIX)?.parse().ok()).collect())
}

/// If it fails, the next start goes on until it meets the damage itself.
pub fn set(files: &dyn FileSystem, folder: &Path, table: u64) {
    if let Err(error) = files.write(&path(folder, table), &[], 0).and_then(|()| files.sync_folder(folder)) {
        tracing::warn!(%error, table, "cannot mark a table of the index as damaged");
    }
}

pub fn check(files: &dyn FileSystem, folder: &Path) -> Result<(), DiskError> {
    tables(files, folder)?.into_iter().min().map_or(Ok(()), |table| {
        let cause =
            format!("{} marks a table that has lost more than its parity covers", path(folder, table).display());
        Err(DiskError::IndexDamaged(Damage { cause, table: Some(table) }))
    })
}

/// Once a salvage has ended. A mark that a power cut brings back costs only another.
pub fn clear(files: &dyn FileSystem, folder: &Path) -> Result<(), DiskError> {
    let removed = tables(files, folder)?.into_iter().try_for_each(|table| files.remove(&path(folder, table)));
    removed.map_err(|error| io_error(folder.display(), error))
}
