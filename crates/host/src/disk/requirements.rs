//! What a node can't run without, checked before it starts so that the lack has a name.

use anyhow::{Result, bail, ensure};
use oncekv_storage::disk::BLOCK_BYTES;
use rustix::{
    fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl},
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

pub fn check(folder: &Path) -> Result<()> {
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
