//! Writes blobs to a drive: at the end of a file, or [over dead ones](super::refill). One write runs at a time.

use super::{Context, Origin, account::Account, refill::Refill};
use crate::{
    cleanup::search::disk_bytes,
    disk::{Done, DriveJob, FileId, Job, SegmentId},
    jobs::{ColdTask, Task},
    model::{BLOCK, Extent, Extents, Located, Place, Site, padded, total_bytes},
    space::runs,
};
use oncekv_types::Value;
use smallvec::smallvec;

pub(super) struct Write {
    origin: Origin,
    pub file: SegmentId,
    /// The file's, before and after.
    pub lengths: (u32, u32),
    pub blob_bytes: u64,
    blobs: Vec<(Located, Extents)>,
    /// It follows the job that is running, if that ends well.
    next: Option<Job>,
}

/// A blob with its synced copy, which is busy. It has none if the write has failed.
type Written = (Located, Option<Place>);

/// A file that has been lengthened this far is not refilled.
const MOST_FILE_BYTES: u32 = 3 << 29;

impl Account {
    pub fn can_write(&self, origin: Origin, first_bytes: u64, cx: &Context) -> bool {
        let has_place = match self.refill_for(origin, first_bytes, cx) {
            Some(refill) => refill.is_surveyed(),
            None => self.saved.as_ref().is_some_and(|saved| self.known.next_file < saved.next_file),
        };
        self.takes_blobs() && has_place && self.write.is_none() && !self.needs_listing && cx.now >= self.rests_until
    }

    /// Survivors are appended, unless not even the first of them fits: freeing space must not need free space.
    pub fn refill_for(&self, origin: Origin, first_bytes: u64, cx: &Context) -> Option<&Refill> {
        let is_full = || self.free_bytes(&cx.space.cold, &cx.settings.cold) < first_bytes;
        self.refill.as_ref().filter(|_| origin == Origin::Flash || is_full())
    }

    /// [`Account::can_write`] must hold. Returns the blobs that it has no place for.
    pub fn write(
        &mut self,
        origin: Origin,
        mut blobs: Vec<(Located, Value)>,
        cx: &mut Context,
    ) -> Vec<(Located, Value)> {
        let is_refill = self.refill_for(origin, disk_bytes([&blobs[0].0]), cx).is_some();
        blobs.sort_by(|(a, _), (b, _)| a.key.cmp(&b.key));
        let sizes = Vec::from_iter(blobs.iter().map(|(_, value)| value.size_bytes() as u32));
        let places = if is_refill { self.place_in_holes(&sizes, cx) } else { self.place_at_end(origin, &sizes, cx) };
        let (mut placed, mut left) = (Vec::new(), Vec::new());
        for (blob, place) in blobs.into_iter().zip(places) {
            match place {
                Some(place) => placed.push((blob, place)),
                None => left.push(blob),
            }
        }
        let Some(id) = placed.first().map(|(_, place)| place[0].segment) else { return left };
        let (mut runs, blob_bytes) = (
            runs(placed.iter().map(|((_, value), place)| (value.bytes(), place))),
            total_bytes(placed.iter().flat_map(|(_, place)| place)),
        );
        let (file, size) = (FileId::Segment(id), cx.space.cold.get(id).map_or(0, |file| file.size));
        let lengths = |more: u32| u64::from(size)..u64::from(size + more);
        let (job, next, more_bytes) = match is_refill {
            true => {
                let next = DriveJob::Refill { file, runs, lengths: lengths(2 * BLOCK) };
                (DriveJob::Refill { file, runs: Vec::new(), lengths: lengths(BLOCK) }, Some(next), 2 * BLOCK)
            }
            false => (DriveJob::Append(runs.remove(0)), None, blob_bytes as u32),
        };
        let on_drive = |job| Job::OnDrive(self.mount.expect("it is up").id, job);
        cx.jobs.start(on_drive(job), Task::Cold(ColdTask::Write(self.known.number)));
        let (blobs, next) = (placed.into_iter().map(|((blob, _), place)| (blob, place)).collect(), next.map(on_drive));
        self.write = Some(Write { origin, file: id, lengths: (size, size + more_bytes), blob_bytes, blobs, next });
        left
    }

    /// Side by side.
    fn place_at_end(&mut self, origin: Origin, sizes: &[u32], cx: &Context) -> Vec<Option<Extents>> {
        let settings = &cx.settings.cold;
        let full_bytes = self.unit_bytes(settings).min(settings.max_file_bytes).saturating_sub(settings.step_bytes / 2);
        let open = self.open[origin as usize].and_then(|id| Some((id, cx.space.cold.get(id)?.size)));
        let (segment, mut end) = open.filter(|&(_, size)| u64::from(size) < full_bytes).unwrap_or_else(|| {
            self.known.next_file += 1;
            (SegmentId::cold(self.known.number, self.known.next_file - 1), 0)
        });
        self.open[origin as usize] = Some(segment);
        let place = |&size| {
            let extent = Extent { segment, offset_bytes: end, len_bytes: padded(size) };
            end = extent.end_bytes();
            Some(smallvec![extent])
        };
        sizes.iter().map(place).collect()
    }

    fn place_in_holes(&mut self, sizes: &[u32], cx: &mut Context) -> Vec<Option<Extents>> {
        let refill = self.refill.as_mut().expect("it has one");
        let (files, places) = (cx.space.cold.on_mut(self.known.number), refill.place(sizes, &cx.settings.cold));
        refill.is_begun |= places.iter().any(Option::is_some);
        // Its holes are of no use. It would be chosen again and again, unless it was copied.
        if !refill.is_begun || files[refill.id].size > MOST_FILE_BYTES {
            files.seal(refill.id);
        }
        self.refill.take_if(|refill| refill.free_bytes() == 0);
        places
    }

    /// Once the write has ended, returns its blobs.
    pub fn on_write(&mut self, done: Done, cx: &mut Context) -> Option<(Origin, Vec<Written>)> {
        let (write, result) = (self.write.as_mut().expect("one was started"), done.into_result());
        if let Some(next) = write.next.take().filter(|_| result.is_ok()) {
            cx.jobs.start(next, Task::Cold(ColdTask::Write(self.known.number)));
            return None;
        }
        let Write { origin, file, lengths, blob_bytes, blobs, .. } = self.write.take()?;
        if let Err(error) = result {
            self.on_failed_change(file, &error, cx);
            return Some((origin, blobs.into_iter().map(|(blob, _)| (blob, None)).collect()));
        }
        self.written_bytes_total += blob_bytes;
        let grown_bytes = u64::from(lengths.1 - lengths.0);
        self.mount.iter_mut().for_each(|mount| mount.free_bytes = mount.free_bytes.saturating_sub(grown_bytes));
        let files = cx.space.cold.on_mut(self.known.number);
        files.lengthen(file, lengths.1);
        let copy = |(blob, extents): (_, Extents)| {
            extents.iter().for_each(|&extent| files.hold(extent));
            (blob, Some(Place(Site::Extents(extents))))
        };
        Some((origin, blobs.into_iter().map(copy).collect()))
    }
}
