//! The commands that read and write keys.

pub mod copy;
mod file;
pub mod list;
pub mod remove;
pub mod rename;
mod rights;
pub mod single;
mod target;
pub mod usage;
pub mod versions;
pub mod watch;

use oncekv_command::{is_plain_path, stream, transfer};

/// The prefix of the keys in a folder: `a` holds `a/b`, but not `ab`.
fn folder_prefix(folder: &str) -> String {
    if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") }
}
