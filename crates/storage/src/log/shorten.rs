//! Gives back the journal's far end while a store opens, if nothing else makes room for the first checkpoint.

use super::{replay::find_batches, seal};
use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, FileId, Job, Region},
    model::Checkpoint,
};

/// Punches out the ring from `from_bytes` on. Its headers and the seal stay, so a replay finds what it would
/// have found. Blocks.
pub fn give_back_now(disk: &dyn Disk, last: &Checkpoint, from_bytes: u64) -> Result<()> {
    let end_bytes = seal::ring_bytes(last.journal_bytes);
    let headers = find_batches(disk, last, &disk.files()?)?.journal_headers;
    let headers = headers.into_iter().map(|(at, len)| (u64::from(at), u64::from(len)));
    let (mut regions, mut at) = (Vec::new(), from_bytes);
    for (header_at, len_bytes) in headers.chain([(end_bytes, BLOCK_BYTES)]) {
        if header_at > at {
            regions.push(Region { file: FileId::Journal, offset_bytes: at, len_bytes: header_at - at });
        }
        at = at.max(header_at + len_bytes);
    }
    disk.run(Job::Punch(regions)).into_result()
}
