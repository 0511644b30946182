//! What a node can't run without, checked before it starts so that the lack has a name.

use anyhow::{Result, bail, ensure};
use oncekv_storage::disk::BLOCK_BYTES;
use rustix::{
    fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl, statfs},
    io::{Errno, ReadWriteFlags, pwritev2},
    process::{Resource, getrlimit},
};
use std::{
    fs::{self, File},
    io::IoSlice,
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
    let block = oncekv_types::ValueBuffer::zeroed(BLOCK_BYTES as usize);
    explain_write(folder, pwritev2(&file, &[IoSlice::new(block.as_ref())], BLOCK_BYTES, ReadWriteFlags::DSYNC))
}

/// For a write such as the log's smallest: one block, direct and durable, at an odd block's offset.
fn explain_write(folder: &Path, result: rustix::io::Result<usize>) -> Result<()> {
    match result {
        Err(Errno::NOSYS | Errno::OPNOTSUPP | Errno::PERM) => {
            bail!(
                "a node needs the system call pwritev2 with RWF_DSYNC; use Linux 4.7 or later, and allow that call in any sandbox"
            )
        }
        Err(Errno::INVAL) => bail!(
            "the disk of {} takes no direct write of {BLOCK_BYTES} bytes; use one whose logical sectors are no larger than that",
            folder.display()
        ),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From now on `pwritev2` fails in this way, on this thread alone.
    #[expect(unsafe_code, reason = "rustix installs no filter")]
    fn fail_pwritev2(error: i32) {
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, libc::SYS_pwritev2 as u32),
            step(libc::BPF_RET | libc::BPF_K, 0, libc::SECCOMP_RET_ERRNO | error as u32),
            step(libc::BPF_RET | libc::BPF_K, 0, libc::SECCOMP_RET_ALLOW),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // SAFETY: the kernel copies the program, which outlives the call.
        let results = unsafe {
            [
                libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
                libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program),
            ]
        };
        assert_eq!(results, [0, 0]);
    }

    #[test]
    fn a_missing_system_call_and_sectors_that_are_too_large_are_named_but_a_full_disk_is_no_lack() {
        let check_beside = |error| {
            let folder = tempfile::tempdir().unwrap();
            let checking = std::thread::spawn(move || (fail_pwritev2(error), check(folder.path())).1);
            checking.join().unwrap().map_err(|error| error.to_string())
        };
        assert!(check_beside(libc::ENOSYS).unwrap_err().contains("pwritev2"));
        assert!(check_beside(libc::EINVAL).unwrap_err().contains("logical sectors"));
        assert_eq!(check_beside(libc::ENOSPC), Ok(()));
    }

    #[test]
    fn only_a_file_system_that_copies_on_write_is_refused() {
        let [btrfs, ext4, xfs] =
            [0x9123_683e, 0xef53, 0x5846_5342].map(|magic| refuse_copy_on_write("data".as_ref(), magic));
        assert!(btrfs.unwrap_err().to_string().starts_with("data is on btrfs") && ext4.is_ok() && xfs.is_ok());
    }
}
