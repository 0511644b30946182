//! Takes space from the file system before it is needed, and gives back what is not.
//!
//! Blocks are handed out only from files whose space is reserved, so a full file system can refuse a new file, but
//! never half a batch.

use super::{Extent, Segment, Space, blocks, bytes};
use crate::{
    Result,
    disk::{BLOCK_BYTES, FileId, Job, SegmentId, SegmentKind},
    index::View,
};

/// Punching locks the file and fills the file system's journal, so it is done a little at a time.
const HOLES_PER_JOB: usize = 64;

/// A change of size that is under way.
#[derive(Clone, Copy, Debug)]
pub enum Resize {
    Grow {
        id: SegmentId,
        blocks: u32,
    },
    /// A retired segment has its holes filled in again.
    Revive(SegmentId),
    Punch {
        id: SegmentId,
        blocks: u32,
    },
    Remove(SegmentId),
}

impl Space {
    pub fn used_bytes(&self) -> u64 {
        self.totals.backed as u64 + self.settings.journal_bytes + self.usage.index_bytes
    }

    /// What new files may still take. Negative if the index's reserve has been eaten into.
    pub fn growable_bytes(&self) -> i64 {
        let allowed = self.settings.capacity_bytes as i64 - self.used_bytes() as i64;
        let reserve = self.settings.index_reserve_bytes + self.usage.index_bytes / 4;
        allowed.min(self.usage.free_bytes as i64) - reserve as i64
    }

    /// What is neither live nor out of reach: free, about to be, or still with the file system.
    pub fn available_bytes(&self) -> u64 {
        (self.totals.backed - self.totals.live + self.growable_bytes()).max(0) as u64
    }

    pub fn usual_segment_bytes(&self) -> u64 {
        (self.totals.backed as u64 / 32).clamp(self.settings.min_segment_bytes, self.settings.max_segment_bytes)
    }

    /// A new file, of `least_bytes` or more if the disk allows.
    pub fn grow(&mut self, kind: SegmentKind, least_bytes: u64) -> Option<(Resize, Job)> {
        let settings = &self.settings;
        let wanted = self.usual_segment_bytes().max(least_bytes.next_multiple_of(BLOCK_BYTES));
        let len_bytes = wanted.min(self.growable_bytes().max(0) as u64) / BLOCK_BYTES * BLOCK_BYTES;
        let enough = if kind == SegmentKind::Sorted { least_bytes } else { settings.min_segment_bytes / 4 };
        if len_bytes < enough.max(BLOCK_BYTES) {
            return None;
        }
        let id = SegmentId { number: self.next_number, kind };
        self.next_number += 1;
        Some((Resize::Grow { id, blocks: blocks(len_bytes) }, Job::Create { file: FileId::Segment(id), len_bytes }))
    }

    /// Takes back the retired segment with the most holes, if it would be roomy. That is what keeps the number of
    /// files in proportion to the data, however often space has been given back. No punch may be under way.
    pub fn revive(&mut self, wanted_bytes: u64) -> Option<(Resize, Job)> {
        if self.is_shrinking() {
            return None;
        }
        let holes = |segment: &Segment| segment.size - segment.backed.min(segment.size);
        let most_bytes = self.growable_bytes().min(2 * self.usual_segment_bytes().max(wanted_bytes) as i64);
        let candidates = self.retired().filter(|(_, segment)| {
            !segment.reserved && holes(segment) > segment.size / 4 && bytes(holes(segment)) as i64 <= most_bytes
        });
        let (id, &Segment { size, .. }) = candidates.max_by_key(|(_, segment)| holes(segment))?;
        // From now on its dead blocks are not punched, but neither are they used yet.
        self.update(id, |segment| {
            (segment.retired, segment.reserved, segment.free) = (false, true, size - segment.live - segment.busy)
        });
        Some((Resize::Revive(id), Job::Create { file: FileId::Segment(id), len_bytes: bytes(size) }))
    }

    /// Removes an empty file, or punches some holes.
    pub fn shrink(&mut self, view: &View) -> Result<Option<(Resize, Job)>> {
        if let Some(id) = self.emptied.pop_first() {
            self.unpunched.remove(&id);
            self.unsurveyed.retain(|&other| other != id);
            self.open.retain(|(open, _)| *open != id);
            self.sorted.take_if(|sorted| *sorted == id);
            return Ok(Some((Resize::Remove(id), Job::Remove(FileId::Segment(id)))));
        }
        if let Some(id) = self.unsurveyed.pop().filter(|id| self.retired.contains(id)) {
            self.unpunched.insert(id, self.holes(view, id)?);
            self.update(id, |segment| segment.backed = segment.size);
        }
        let Some(mut first) = self.unpunched.first_entry() else { return Ok(None) };
        let id = *first.key();
        let holes = std::iter::from_fn(|| first.get_mut().take(u32::MAX)).take(HOLES_PER_JOB);
        let extents: Vec<_> = holes.map(|(start, blocks)| Extent { segment: id, start, blocks }).collect();
        if first.get().largest() == 0 {
            first.remove();
        }
        let blocks = extents.iter().map(|extent| extent.blocks).sum();
        Ok(Some((Resize::Punch { id, blocks }, Job::Punch(extents.iter().map(Extent::region).collect()))))
    }

    pub fn is_shrinking(&self) -> bool {
        !(self.emptied.is_empty() && self.unsurveyed.is_empty() && self.unpunched.is_empty())
    }

    pub fn resized(&mut self, resize: Resize) {
        match resize {
            Resize::Grow { id, blocks } => {
                let reserved = id.kind == SegmentKind::Sorted;
                // A retired segment's free blocks are its unwritten end, which is what a sorted file needs.
                let retired = reserved;
                if reserved {
                    self.close_sorted();
                    self.sorted = Some(id);
                }
                self.segments.insert(id, Segment::default());
                self.update(id, |segment| {
                    *segment = Segment { size: blocks, free: blocks, backed: blocks, retired, reserved, ..*segment };
                });
                self.usage.free_bytes = self.usage.free_bytes.saturating_sub(bytes(blocks));
            }
            Resize::Revive(id) => {
                let Segment { size, backed, .. } = self.segments[&id];
                self.update(id, |segment| (segment.reserved, segment.backed) = (false, size));
                self.usage.free_bytes = self.usage.free_bytes.saturating_sub(bytes(size.saturating_sub(backed)));
            }
            Resize::Punch { id, blocks } => {
                self.update(id, |segment| segment.backed = segment.backed.saturating_sub(blocks))
            }
            Resize::Remove(id) => {
                self.totals.add(&self.segments.remove(&id).expect("only one job removes a file"), -1);
                self.emptied.remove(&id);
                self.retired.remove(&id);
            }
        }
    }

    /// Ends the sorted file being filled. Its free and dead blocks then serve the log, like any others.
    pub fn close_sorted(&mut self) {
        let Some(id) = self.sorted.take() else { return };
        self.update(id, |segment| {
            (segment.retired, segment.reserved, segment.free) =
                (false, false, segment.size - segment.live - segment.busy);
        });
        self.emptied.remove(&id);
    }

    /// The emptiest segment that is at least `least_percent` free, and whose loss would leave the log `keep_bytes`:
    /// in roomy segments, if it is one.
    pub fn emptiest_spare(&self, least_percent: u8, keep_bytes: i64) -> Option<SegmentId> {
        let candidates = self.emptiest().take_while(|&(emptiness, _)| emptiness >= least_percent);
        candidates.map(|(_, id)| id).find(|id| {
            let (segment, totals) = (&self.segments[id], self.totals);
            let ready_bytes = if segment.is_roomy(totals.roomy_percent) { totals.roomy } else { totals.free };
            ready_bytes - bytes(segment.free) as i64 >= keep_bytes
        })
    }

    /// Its free blocks come back only once it is removed, or after [`Space::punch`].
    pub fn retire(&mut self, id: SegmentId) {
        self.open.retain(|(open, _)| *open != id);
        self.update(id, |segment| (segment.retired, segment.reserved, segment.free) = (true, false, 0));
    }

    /// Has a retired segment's holes punched out.
    pub fn punch(&mut self, id: SegmentId) {
        self.unsurveyed.push(id);
    }
}
