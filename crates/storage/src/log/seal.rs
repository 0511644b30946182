//! The journal's last block, which lies outside the ring and never changes.
//!
//! Zeros look like a journal with nothing in it, and only a witness knows better. After a reboot, it is the seal that
//! shows a file that has been zeroed, overwritten or cut short. An earlier copy of the file has it too, and only the
//! [mark](super::mark) shows that.

use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, DiskError, Done, FileId, Job, Region, Run},
    model::Checkpoint,
};
use bytes::Bytes;

const BYTE: u8 = 0x5e;

/// What is left for headers of a file of this length, beside the seal.
pub fn ring_bytes(journal_bytes: u64) -> u64 {
    journal_bytes - BLOCK_BYTES
}

fn region(journal_bytes: u64) -> Region {
    Region { file: FileId::Journal, offset_bytes: journal_bytes - BLOCK_BYTES, len_bytes: BLOCK_BYTES }
}

/// Only once a checkpoint covers all that may have been lost with the last seal.
pub fn write(journal_bytes: u64) -> Job {
    let parts = vec![(0, Bytes::from_static(&[BYTE; BLOCK_BYTES as usize]))];
    Job::Write(vec![Run { region: region(journal_bytes), parts }])
}

pub fn read(journal_bytes: u64) -> Job {
    Job::Read(vec![region(journal_bytes)].into())
}

/// For the end of a [`read`]. A few wrong bits say nothing of the other blocks.
pub fn is_intact(read: Done) -> Result<bool> {
    match read.into_regions()?.remove(0) {
        Ok(block) => Ok(2 * block.iter().filter(|&&byte| byte == BYTE).count() > block.len()),
        Err(DiskError::Unreadable(_)) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Whether the journal had one at this checkpoint, and has none now. Blocks.
pub fn is_broken(disk: &dyn Disk, last: &Checkpoint) -> Result<bool> {
    Ok(last.is_sealed && !is_intact(disk.run(read(last.journal_bytes)))?)
}
