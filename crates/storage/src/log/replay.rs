//! Reads the journal and its annexes when a store opens. It blocks, and changes nothing.
//!
//! A torn end is dropped. So is everything from a damaged header on, but the caller is told. A failure that is not
//! damage, such as a lack of memory or a header that can't be decoded, drops nothing: it is an error.

use super::{annexes::LONGEST_HEADER_BYTES, groups::Groups, mark, taken::Taken};
use crate::{
    Result,
    disk::{BLOCK_BYTES, Disk, DiskError, FileId, FileInfo, Job, Region, Run},
    format::header::hash_blobs,
    index::Index,
    model::{Batch, Checkpoint, Extent, Note},
    read,
    salvage::Loss,
};
use bytes::Bytes;
use itertools::Itertools;
use oncekv_types::BlobHash;
use std::collections::BTreeMap;

/// How much of an annex is in memory at a time.
const PIECE_BYTES: u32 = 8 << 20;

pub struct Replayed {
    /// The last batch that was replayed.
    pub batch: u64,
    /// Batches that had been synced are lost.
    pub damaged: bool,
    /// Headers may be lost with a file, though none that is left says so.
    pub lacks_annex: bool,
    /// What another replay needs, until the next checkpoint: headers, and the blobs of entries that later ones replaced.
    pub still_needed: Vec<Extent>,
}

/// Folds the batches since the checkpoint into `groups`. Those up to `witnessed` are known to have been synced.
pub fn replay(
    disk: &dyn Disk,
    last: &Checkpoint,
    files: &[FileInfo],
    witnessed: u64,
    (index, loss): (&Index, &Loss),
    groups: &mut Groups,
) -> Result<Replayed> {
    let Found { batches: found, synced, headers: mut still_needed, lacks_annex, .. } = find_batches(disk, last, files)?;
    let mut synced = synced.max(witnessed);
    let of_earlier_releases = found.values().filter(|batch| batch.checkpoint.is_none());
    let mut taken = Taken::load(index, loss, groups.held_extents(), of_earlier_releases)?;
    let mut replayed = last.replay_from.batch;
    for batch in found.into_values() {
        if batch.number != replayed + 1 || (batch.number > synced && !sync_values(disk, &batch, last.salt)?) {
            break;
        }
        if batch.checkpoint.is_none() && !taken.take(&batch) {
            synced = synced.max(batch.number);
            break;
        }
        replayed = batch.number;
        still_needed.extend(batch.notes.into_iter().flat_map(|note| groups.fold(note)));
    }
    Ok(Replayed { batch: replayed, damaged: replayed < synced, lacks_annex, still_needed })
}

/// What follows a checkpoint.
#[derive(Default)]
pub struct Found {
    /// Every intact header, by number.
    pub batches: BTreeMap<u64, Batch>,
    /// The last batch that a header, or the mark, knows to have been synced.
    pub synced: u64,
    /// Where those in the journal lie, in order, as offset and length.
    pub(super) journal_headers: Vec<(u32, u32)>,
    /// The blocks of those that lie in annexes.
    headers: Vec<Extent>,
    /// The file of an annex is missing, or has been cut short since it was named.
    pub lacks_annex: bool,
}

impl Found {
    /// Looks at each block of `bytes` before `until`. Returns where the headers were, as offset and length.
    fn search(&mut self, bytes: &[u8], until: usize, last: &Checkpoint) -> Result<Vec<(u32, u32)>> {
        let (mut places, mut at) = (Vec::new(), 0);
        while at < until.min(bytes.len()) {
            let (batch, len_bytes) = Batch::decode(&bytes[at..], last.salt)?.unzip();
            let len_bytes = len_bytes.unwrap_or(1).next_multiple_of(BLOCK_BYTES) as usize;
            self.synced = self.synced.max(batch.as_ref().map_or(0, |batch| batch.synced));
            match batch.filter(|batch| batch.number > last.replay_from.batch) {
                // The index is older than the journal, as when a folder is copied file by file under a running node.
                Some(batch) if batch.checkpoint > Some(last.number) => self.synced = self.synced.max(batch.number),
                Some(batch) => {
                    self.batches.insert(batch.number, batch);
                    places.push((at as u32, len_bytes as u32));
                }
                None => {}
            }
            at += len_bytes;
        }
        Ok(places)
    }
}

/// Searches the journal and its mark, and then the annexes that it and the checkpoint name.
pub fn find_batches(disk: &dyn Disk, last: &Checkpoint, files: &[FileInfo]) -> Result<Found> {
    let len_bytes = |file| Some(files.iter().find(|info| info.file == file)?.len_bytes / BLOCK_BYTES * BLOCK_BYTES);
    let journal_bytes = len_bytes(FileId::Journal).unwrap_or(0).min(last.journal_bytes);
    let journal = Region { file: FileId::Journal, offset_bytes: 0, len_bytes: journal_bytes };
    let read_journal = || {
        read_what_is_left(disk, journal)?
            .ok_or_else(|| DiskError::Io("no block of the journal can be read; check the device".into()))
    };
    let mut found = Found::default();
    found.journal_headers = found.search(&read_journal()?, usize::MAX, last)?;
    for mark in read_regions(disk, mark::blocks().into())?.into_iter().flatten() {
        found.search(&mark, usize::MAX, last)?;
    }

    let named = found.batches.values().filter_map(|batch| batch.annex).chain(last.annexes.iter().copied());
    let named = named.map(|annex| (annex.segment, annex.seen_bytes.unwrap_or(0))).sorted();
    // Each with the most that was seen of it.
    for (segment, seen_bytes) in BTreeMap::from_iter(named) {
        let end_bytes = len_bytes(FileId::Segment(segment));
        found.lacks_annex |= end_bytes < Some(seen_bytes.into());
        let end_bytes = end_bytes.unwrap_or(0) as u32;
        for from in (0..end_bytes).step_by(PIECE_BYTES as usize) {
            let piece = Extent::between(segment, from, end_bytes.min(from + PIECE_BYTES + LONGEST_HEADER_BYTES as u32));
            let Some(bytes) = read_what_is_left(disk, piece.region())? else {
                // It is damaged only if the device is still there.
                read_journal()?;
                continue;
            };
            let places = found.search(&bytes, PIECE_BYTES as usize, last)?;
            found
                .headers
                .extend(places.into_iter().map(|(at, len)| Extent::between(segment, from + at, from + at + len)));
        }
    }
    Ok(found)
}

/// A block that can't be read comes as zeros, so that it costs no header but its own. `None` if that goes for all.
pub fn read_what_is_left(disk: &dyn Disk, region: Region) -> Result<Option<Bytes>> {
    if region.len_bytes == 0 {
        return Ok(Some(Bytes::new()));
    }
    let read_whole = || read_regions(disk, vec![region]).map(|mut regions| regions.remove(0));
    if let Some(whole) = read_whole()? {
        return Ok(Some(whole));
    }
    let block = |at| Region { offset_bytes: region.offset_bytes + at * BLOCK_BYTES, len_bytes: BLOCK_BYTES, ..region };
    let pieces = read_regions(disk, (0..region.len_bytes / BLOCK_BYTES).map(block).collect())?;
    // A device that drops out for a moment fails reads just as bad sectors do.
    if let Some(whole) = read_whole()? {
        return Ok(Some(whole));
    }
    if pieces.iter().all(Option::is_none) {
        return Ok(None);
    }
    let zeros = Bytes::from_static(&[0; BLOCK_BYTES as usize]);
    Ok(Some(pieces.into_iter().map(|piece| piece.unwrap_or_else(|| zeros.clone())).collect_vec().concat().into()))
}

/// `None` for each region that is unreadable. Any other failure must end the start, which would void the journal.
fn read_regions(disk: &dyn Disk, regions: Vec<Region>) -> Result<Vec<Option<Bytes>>> {
    let if_readable = |region| match region {
        Err(DiskError::Unreadable(_)) => Ok(None),
        other => other.map(Some),
    };
    disk.run(Job::Read(regions.into())).into_regions()?.into_iter().map(if_readable).collect()
}

/// For a batch whose sync may not have ended: whether its values are all there. If so, they are synced now.
fn sync_values(disk: &dyn Disk, batch: &Batch, salt: u64) -> Result<bool> {
    let (mut files, mut blobs) = (Vec::new(), Vec::new());
    for value in batch.notes.iter().filter_map(Note::value).filter(|value| !value.place.extents().is_empty()) {
        let regions = value.place.extents().iter().map(Extent::region).collect_vec();
        files.extend(regions.iter().map(|region| region.file));
        let pieces: Option<Vec<_>> = read_regions(disk, regions)?.into_iter().collect();
        let cut = |(blocks, extent): (&Bytes, &Extent)| read::cut(blocks, extent.blocks(), *extent);
        let pieces = pieces.map(|pieces| pieces.iter().zip(value.place.extents()).map(cut).collect());
        let Some(blob) = pieces.and_then(|pieces| read::assemble(pieces, value.fingerprint)) else { return Ok(false) };
        blobs.push(blob);
    }
    for (blob, seed) in blobs.iter_mut().zip(&batch.seeds) {
        blob.set_hash(seed.map(|seed| BlobHash::of(seed, blob.bytes())));
    }
    if batch.blobs_hash.is_some_and(|hash| hash != hash_blobs(salt, &blobs)) {
        return Ok(false);
    }
    let only_sync = |file| Run { region: Region { file, offset_bytes: 0, len_bytes: 0 }, parts: Vec::new() };
    if !files.is_empty() {
        disk.run(Job::Write(files.into_iter().unique().map(only_sync).collect())).into_result()?;
    }
    Ok(true)
}
