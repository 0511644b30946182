//! The commands that read and write keys.

mod archive;
pub mod backup;
pub mod copy;
pub mod list;
pub mod remove;
pub mod restore;
pub mod single;
mod transfer;

use anyhow::{Result, ensure};
use oncekv_client::MAX_VALUE_BYTES;
use std::io::Read;

/// Reads no more than it takes to see that the value is too large.
fn read_value(source: impl Read, expected_bytes: u64) -> Result<Vec<u8>> {
    const TOO_LARGE: &str = "a value may have at most 16 MiB";
    ensure!(expected_bytes <= MAX_VALUE_BYTES as u64, TOO_LARGE);
    let mut value = Vec::with_capacity(expected_bytes as usize);
    source.take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut value)?;
    ensure!(value.len() <= MAX_VALUE_BYTES, TOO_LARGE);
    Ok(value)
}

fn read_file(path: &std::path::Path) -> Result<Vec<u8>> {
    let file = std::fs::File::open(path)?;
    read_value(&file, file.metadata()?.len())
}

fn content_type(path: &std::path::Path) -> Option<&'static str> {
    mime_guess::from_path(path).first_raw()
}

/// The prefix of the keys in a folder: `a` holds `a/b`, but not `ab`.
fn folder_prefix(folder: &str) -> String {
    if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") }
}

/// Whether a name, taken as a path, stays below the folder that it starts from and is the only name for its file.
fn is_plain_path(name: &str) -> bool {
    name.split('/').all(|part| !matches!(part, "" | "." | "..") && !part.contains('\0'))
}
