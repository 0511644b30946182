//! The commands that read and write keys.

pub mod copy;
mod file;
pub mod list;
pub mod remove;
pub mod single;
pub mod stream;
pub mod transfer;

/// The prefix of the keys in a folder: `a` holds `a/b`, but not `ab`.
fn folder_prefix(folder: &str) -> String {
    if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") }
}

/// Whether a name, taken as a path, stays below the folder that it starts from and is the only name for its file.
pub fn is_plain_path(name: &str) -> bool {
    name.split('/').all(|part| !matches!(part, "" | "." | "..") && !part.contains('\0'))
}
