//! Decides where a batch's header goes, and makes the batch's writes.

use super::{Log, Unhashed, annexes::LONGEST_HEADER_BYTES, queue::Queued};
use crate::{
    budget::BatchSize,
    disk::{BLOCK_BYTES, Job},
    format::header,
    jobs::Jobs,
    model::{Batch, Extent, Note, Place, Site},
    space::{self, Space, Target},
};
use bytes::Bytes;
use oncekv_types::Value;

/// Beside more blobs than this many times its length, a header's write and sync matter little, and its hole would be
/// too small a part of the segment to be used again soon.
const MOST_BLOBS_PER_HEADER: u64 = 8;

pub struct Laid {
    pub batch: Batch,
    pub job: Job,
    pub size: BatchSize,
    /// The blocks that were taken for its header in an annex.
    pub header: Option<Extent>,
}

impl Log {
    pub(super) fn lay_out(
        &mut self,
        number: u64,
        riders: Vec<Note>,
        mut queued: Vec<Queued>,
        space: &mut Space,
        jobs: &mut Jobs,
    ) -> Laid {
        let blobs = Vec::from_iter(queued.iter().filter_map(|queued| queued.unplaced.clone()));
        let hashed = Vec::from_iter(queued.iter().filter_map(|queued| queued.blob().cloned()));
        let rest = queued.iter_mut().flat_map(|queued| &mut queued.begun).flat_map(|begun| begun.take_runs(u64::MAX));
        let rest = Vec::from_iter(rest);
        let seeds = header::seeds(&hashed);
        let notes = riders.iter().chain(queued.iter().map(Queued::note));
        let wanted = self.header_beside(&blobs, notes, header::seeds_bytes(&seeds), space);
        let granted = wanted.filter(|&bytes| space.next_in_one_piece(bytes).is_some_and(|id| self.annexes.has(id)));

        let sizes = Vec::from_iter(granted.into_iter().chain(blobs.iter().map(|blob| blob.size_bytes() as u32)));
        let extents = space.place(&sizes, Target::Holes);
        let (of_header, of_blobs) = extents.split_at(sizes.len() - blobs.len());
        let mut places = of_blobs.iter().map(|extents| Place(Site::Extents(extents.clone())));
        let notes = riders.into_iter().chain(queued.into_iter().map(|queued| queued.into_note(&mut places))).collect();
        // The blobs keep the file from being removed while a replay would look for it.
        let to_name = wanted.filter(|_| granted.is_none()).map(|_| of_blobs[0][0].segment);
        let annex = to_name.and_then(|id| self.annexes.name(id, space.segments()[id].size, jobs));
        let blobs_hash = (!hashed.is_empty()).then_some(header::NO_HASH_YET);
        let (synced, checkpoint) = (self.journal.synced().batch, Some(self.journal.checkpoint()));
        let batch = Batch { number, synced, notes, annex, blobs_hash, checkpoint, seeds };

        let encoded = batch.encode(self.journal.salt());
        let header_bytes = encoded.len() as u64;
        let taken = of_header.first().map(|extents| extents[0]);
        // Blobs that had to be cut up may have made it too long after all. Its blocks then get zeros.
        let fits = taken.is_some_and(|taken| header_bytes <= taken.len_bytes.into());
        let padded = taken.map(|taken| {
            let mut bytes = Vec::with_capacity(taken.len_bytes as usize);
            bytes.extend_from_slice(if fits { &encoded } else { &[] });
            bytes.resize(taken.len_bytes as usize, 0);
            Bytes::from(bytes)
        });
        let mut runs = space::runs(padded.iter().chain(blobs.iter().map(Value::bytes)).zip(&extents));
        runs.extend(rest);
        let segment_bytes = runs.iter().map(|run| run.region.len_bytes).sum::<u64>();
        let taken_bytes = granted.map_or(0, u64::from);
        self.annexes.on_header(taken_bytes);
        match fits {
            true => self.journal.pass(number),
            false => runs.push(self.journal.append(number, encoded.clone())),
        }
        let size = BatchSize { blob_bytes: segment_bytes - taken_bytes, segment_bytes, header_bytes };
        let header = padded.filter(|_| fits).map_or(encoded, |padded| padded.slice(..header_bytes as usize));
        let (bytes_after_hash, salt) = (batch.bytes_after_hash(), self.journal.salt());
        let job = match hashed.is_empty() {
            true => Job::Write(runs),
            false => Job::HashAndWrite(Box::new(Unhashed { runs, header, bytes_after_hash, salt, blobs: hashed })),
        };
        Laid { batch, job, size, header: taken }
    }

    /// The whole blocks that the header of these notes would take beside their blobs, if it had better lie there.
    fn header_beside<'a>(
        &self,
        blobs: &[Value],
        notes: impl Iterator<Item = &'a Note>,
        seeds_bytes: u64,
        space: &Space,
    ) -> Option<u32> {
        if blobs.is_empty() {
            return None;
        }
        let len_bytes = header::len_bytes(notes, blobs.len() as u64) + seeds_bytes;
        let blocks_bytes = len_bytes.next_multiple_of(BLOCK_BYTES);
        let blob_bytes: u64 = blobs.iter().map(|blob| blob.size_bytes().next_multiple_of(BLOCK_BYTES)).sum();
        let pays = len_bytes > self.settings.annex_above_bytes && blob_bytes <= MOST_BLOBS_PER_HEADER * blocks_bytes;
        // Blobs were promised their room, and a header was not.
        let has_room = self.queued_bytes() + blob_bytes + blocks_bytes <= space.ready_bytes();
        (pays && has_room && blocks_bytes <= LONGEST_HEADER_BYTES).then_some(blocks_bytes as u32)
    }
}
