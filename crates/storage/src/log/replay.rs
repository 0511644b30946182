//! Reads the journal when a store opens. It blocks, and changes nothing.
//!
//! A torn end is dropped. So is everything from a damaged header on, but the caller is told. A failure that is not
//! damage, such as a lack of memory or a header that can't be decoded, drops nothing: it is an error.

use super::groups::Groups;
use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, Job, Region, Run},
    model::{Batch, Checkpoint, Extent, Note},
    read,
};
use bytes::Bytes;
use itertools::Itertools;
use std::collections::BTreeMap;

pub struct Replayed {
    /// The last batch that was replayed.
    pub batch: u64,
    /// Batches that had been synced are lost.
    pub damaged: bool,
    /// The blobs of entries that later ones replaced. Another replay may check them, until the next checkpoint.
    pub overwritten: Vec<Extent>,
}

/// Folds the batches since the checkpoint into `groups`. Those up to `witnessed` are known to have been synced.
pub fn replay(
    disk: &dyn Disk,
    last: &Checkpoint,
    len_bytes: u64,
    witnessed: u64,
    groups: &mut Groups,
) -> Result<Replayed> {
    let found = find_batches(disk, last, len_bytes)?;
    let synced = found.values().map(|batch| batch.synced).fold(witnessed, u64::max);
    let mut replayed = last.replay_from.batch;
    let mut overwritten = Vec::new();
    for batch in found.into_values() {
        if batch.number != replayed + 1 || (batch.number > synced && !sync_values(disk, &batch)?) {
            break;
        }
        replayed = batch.number;
        overwritten.extend(batch.notes.into_iter().flat_map(|note| groups.fold(note)));
    }
    Ok(Replayed { batch: replayed, damaged: replayed < synced, overwritten })
}

/// Every intact header after the checkpoint, by number. `len_bytes` is the length of the journal's file.
pub fn find_batches(disk: &dyn Disk, last: &Checkpoint, len_bytes: u64) -> Result<BTreeMap<u64, Batch>> {
    let journal = read_journal(disk, len_bytes.min(last.journal_bytes) / BLOCK_BYTES)?;
    let (mut found, mut at) = (BTreeMap::new(), 0);
    while at < journal.len() {
        let (batch, len_bytes) = Batch::decode(&journal[at..], last.salt)?.unzip();
        found.extend(batch.filter(|batch| batch.number > last.replay_from.batch).map(|batch| (batch.number, batch)));
        at += len_bytes.unwrap_or(1).next_multiple_of(BLOCK_BYTES) as usize;
    }
    Ok(found)
}

/// A block that can't be read comes as zeros, so that it costs no header but its own.
fn read_journal(disk: &dyn Disk, blocks: u64) -> Result<Bytes> {
    let region = |first, count| Region {
        file: FileId::Journal,
        offset_bytes: first * BLOCK_BYTES,
        len_bytes: count * BLOCK_BYTES,
    };
    if blocks == 0 {
        return Ok(Bytes::new());
    }
    let read_whole = || read_regions(disk, vec![region(0, blocks)]).map(|mut regions| regions.remove(0));
    if let Some(whole) = read_whole()? {
        return Ok(whole);
    }
    let pieces = read_regions(disk, (0..blocks).map(|block| region(block, 1)).collect())?;
    // A device that drops out for a moment fails reads just as bad sectors do.
    if let Some(whole) = read_whole()? {
        return Ok(whole);
    }
    if pieces.iter().all(Option::is_none) {
        return Err(DiskError::Io("no block of the journal can be read; check the device".into()));
    }
    let zeros = Bytes::from_static(&[0; BLOCK_BYTES as usize]);
    Ok(pieces.into_iter().map(|piece| piece.unwrap_or_else(|| zeros.clone())).collect_vec().concat().into())
}

/// `None` for each region that is unreadable. Any other failure must end the start, which would void the journal.
fn read_regions(disk: &dyn Disk, regions: Vec<Region>) -> Result<Vec<Option<Bytes>>> {
    let if_readable = |region| match region {
        Err(DiskError::Unreadable(_)) => Ok(None),
        other => other.map(Some),
    };
    disk.run(Job::Read(regions)).into_regions()?.into_iter().map(if_readable).collect()
}

/// For a batch whose sync may not have ended: whether its values are all there. If so, they are synced now.
fn sync_values(disk: &dyn Disk, batch: &Batch) -> Result<bool> {
    let mut files = Vec::new();
    for value in batch.notes.iter().filter_map(Note::value).filter(|value| !value.place.extents().is_empty()) {
        let regions = value.place.extents().iter().map(Extent::region).collect_vec();
        files.extend(regions.iter().map(|region| region.file));
        let pieces: Option<Vec<_>> = read_regions(disk, regions)?.into_iter().collect();
        let cut = |(blocks, extent): (&Bytes, &Extent)| read::cut(blocks, extent.blocks(), *extent);
        let pieces = pieces.map(|pieces| pieces.iter().zip(value.place.extents()).map(cut).collect());
        if pieces.and_then(|pieces| read::assemble(pieces, value.fingerprint)).is_none() {
            return Ok(false);
        }
    }
    let only_sync = |file| Run { region: Region { file, offset_bytes: 0, len_bytes: 0 }, parts: Vec::new() };
    if !files.is_empty() {
        disk.run(Job::Write(files.into_iter().unique().map(only_sync).collect())).into_result()?;
    }
    Ok(true)
}
