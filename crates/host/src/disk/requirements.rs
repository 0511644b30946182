//! What a node can't run without, checked before it starts so that the lack has a name.

use anyhow::{Result, bail, ensure};
use oncekv_storage::disk::BLOCK_BYTES;
use rustix::{
    fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl, statfs},
    io::Errno,
    process::{Resource, getrlimit},
};
use std::{
    fs::{self, File},
    path::Path,
};

const LEAST_OPEN_FILES: u64 = 1024;

pub fn open_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// For a new folder. A node reuses its files' blocks and punches holes in them. A file system that copies on write takes
/// new space for the first and may free none for the second, so overwrites would fill it.
pub fn check_writes_in_place(folder: &Path) -> Result<()> {
    refuse_copy_on_write(folder, statfs(folder)?.f_type as u32)
}

/// `magic` is the file system's type, as `statfs` gives it.
fn refuse_copy_on_write(folder: &Path, magic: u32) -> Result<()> {
    let name = match magic {
        0x9123_683e => "btrfs",
        0x2fc1_2fc1 => "ZFS",
        0xca45_1a4e => "bcachefs",
        _ => return Ok(()),
    };
    bail!("{} is on {name}, which copies on write, so that overwrites would fill it; use ext4 or XFS", folder.display())
}

pub fn check(folder: &Path) -> Result<()> {
    if let Err(error) = check_writes_in_place(folder) {
        tracing::warn!("{error}");
    }
    let limit = open_file_limit();
    ensure!(
        limit >= LEAST_OPEN_FILES,
        "this process may open only {limit} files, and a node needs {LEAST_OPEN_FILES}; raise `ulimit -n`, or systemd's LimitNOFILE"
    );
    // Any other failure, such as a full disk, proves no lack. Whatever meets it later deals with it.
    let path = folder.join("probe");
    let Ok(file) = File::create(&path) else { return Ok(()) };
    let _ = fs::remove_file(path);
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    for (feature, result) in [
        ("direct I/O (O_DIRECT)", fcntl_setfl(&file, OFlags::DIRECT)),
        ("reserving space (fallocate)", fallocate(&file, FallocateFlags::empty(), 0, BLOCK_BYTES)),
        ("punching holes (fallocate)", fallocate(&file, punch, 0, BLOCK_BYTES)),
    ] {
        if let Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) = result {
            bail!("the file system of {} does not support {feature}; use ext4 or XFS", folder.display());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_system_that_copies_on_write_is_refused() {
        let [btrfs, ext4, xfs] =
            [0x9123_683e, 0xef53, 0x5846_5342].map(|magic| refuse_copy_on_write("data".as_ref(), magic));
        assert!(btrfs.unwrap_err().to_string().starts_with("data is on btrfs") && ext4.is_ok() && xfs.is_ok());
    }
}
