//! A wrong time of day for one process, through libfaketime. The machine's own clock is never set.

use anyhow::Result;
use std::{fs, path::Path, process::Command};

/// Has a process add what `file` says to the time of day. It reads the file again each second.
pub fn follow(command: &mut Command, library: &Path, file: &Path) -> Result<()> {
    if !file.exists() {
        set(file, 0)?;
    }
    command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", file).env("FAKETIME_CACHE_DURATION", "1");
    command.envs(["FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM", "NO_FAKE_STAT"].map(|name| (name, "1")));
    Ok(())
}

pub fn set(file: &Path, ahead_seconds: i64) -> Result<()> {
    let new = file.with_extension("new");
    fs::write(&new, format!("{ahead_seconds:+}\n"))?;
    Ok(fs::rename(new, file)?)
}
