//! Takes space from the file system before it is needed, and gives back what is not.
//!
//! Blocks are handed out only from files whose space is reserved, so a full file system can refuse a new file, but
//! never half a batch.

use super::{
    holes::Holes,
    segments::{Segment, Segments, State},
    survey::Survey,
};
use crate::{
    Result, Settings,
    disk::{BLOCK_BYTES, DiskError, FileId, Job, JobId, Run, SegmentId, SegmentKind, Usage},
    index::Index,
    jobs::{Jobs, Task},
    log::mark,
    model::{Extent, padded},
};
use std::collections::{BTreeMap, BTreeSet};

/// Punching locks the file and fills the file system's journal, so it is done a little at a time.
const HOLES_PER_JOB: usize = 64;

#[derive(Clone, Copy, Debug)]
enum Resize {
    Grow {
        id: SegmentId,
        bytes: u32,
        is_early: bool,
    },
    /// Some zeros go into the next file.
    Prime(SegmentId),
    /// A retired segment has its holes filled in again.
    Revive(SegmentId),
    Punch {
        id: SegmentId,
        bytes: u32,
    },
    Remove(SegmentId),
}

pub struct Files {
    settings: Settings,
    usage: Usage,
    /// Beyond its reserve.
    pub owed_to_index_bytes: i64,
    pub has_missing_blobs: bool,
    pub merged_away_bytes_total: u64,
    next_number: u32,
    /// At most one makes a log file, one a sorted file, and one gives space back.
    resizing: Vec<(JobId, Resize)>,
    /// The part that has no zeros yet of a log file that was made early. The file is reserved until the log needs it.
    unprimed: Option<Extent>,
    /// Dead blocks of retired segments that the file system hasn't been given back yet.
    unpunched: BTreeMap<SegmentId, Holes>,
    /// Retired segments that may hold more of those.
    unsurveyed: BTreeSet<SegmentId>,
    survey: Option<Survey>,
    has_left_files: bool,
}

impl Files {
    pub fn new(settings: Settings, segments: &Segments, least_number: u32) -> Self {
        let has_dead = |(_, segment): &(_, &Segment)| segment.backed > segment.live + segment.busy + segment.stranded;
        Self {
            settings,
            usage: Usage::default(),
            owed_to_index_bytes: 0,
            has_missing_blobs: false,
            merged_away_bytes_total: 0,
            next_number: segments.iter().next_back().map_or(1, |(id, _)| id.number + 1).max(least_number),
            resizing: Vec::new(),
            unprimed: None,
            unpunched: BTreeMap::new(),
            unsurveyed: segments.retired().filter(has_dead).map(|(id, _)| id).collect(),
            survey: None,
            has_left_files: false,
        }
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn set_usage(&mut self, usage: Usage) {
        let current_bytes = |usage: Usage| usage.index_bytes.saturating_sub(usage.index_replaced_bytes);
        self.merged_away_bytes_total += current_bytes(self.usage).saturating_sub(current_bytes(usage));
        self.usage = usage;
    }

    pub fn used_bytes(&self, segments: &Segments) -> u64 {
        segments.totals().backed as u64 + self.settings.journal_bytes + mark::FILE_BYTES + self.usage.index_bytes
    }

    /// What new files may still take. Negative if the index's reserve has been eaten into.
    pub fn growable_bytes(&self, segments: &Segments) -> i64 {
        let allowed = self.settings.capacity_bytes as i64 - self.used_bytes(segments) as i64;
        allowed.min(self.usage.free_bytes as i64) - self.index_reserve_bytes() + self.lent_bytes()
    }

    /// What repairs may take of the index's reserve. On the disk that they copy from, delete markers may have taken nearly as much.
    pub fn lent_bytes(&self) -> i64 {
        if self.has_missing_blobs { self.index_reserve_bytes() / 4 } else { 0 }
    }

    /// The same, as long as the index is owed what it is.
    fn unowed_bytes(&self, segments: &Segments) -> i64 {
        self.growable_bytes(segments) - self.growing_bytes(segments) - self.owed_to_index_bytes.max(0)
    }

    /// What the files that are being made or filled in will take of that.
    pub fn growing_bytes(&self, segments: &Segments) -> i64 {
        let bytes = |&(_, resize): &(_, Resize)| match resize {
            Resize::Grow { bytes, .. } => bytes,
            Resize::Revive(id) => segments[id].size.saturating_sub(segments[id].backed),
            Resize::Prime(_) | Resize::Punch { .. } | Resize::Remove(_) => 0,
        };
        self.resizing.iter().map(bytes).map(i64::from).sum()
    }

    pub fn index_reserve_bytes(&self) -> i64 {
        (self.settings.index_reserve_bytes + self.usage.index_bytes / 4) as i64
    }

    pub fn usual_segment_bytes(&self, segments: &Segments) -> u64 {
        (segments.totals().backed as u64 / 32).clamp(self.settings.min_segment_bytes, self.settings.max_segment_bytes)
    }

    pub fn is_growing(&self, kind: SegmentKind) -> bool {
        self.resizing.iter().any(|(_, resize)| match resize {
            Resize::Grow { id, .. } => id.kind == kind,
            Resize::Prime(_) | Resize::Revive(_) => kind == SegmentKind::Log,
            Resize::Punch { .. } | Resize::Remove(_) => false,
        })
    }

    fn is_giving_back(&self) -> bool {
        let gives_back = |(_, resize): &(_, Resize)| matches!(resize, Resize::Punch { .. } | Resize::Remove(_));
        self.survey.is_some() || self.resizing.iter().any(gives_back)
    }

    pub fn is_working_on(&self, segment: SegmentId) -> bool {
        use Resize::{Grow, Prime, Punch, Remove, Revive};
        self.survey.as_ref().is_some_and(|survey| survey.id() == segment)
            || self
                .resizing
                .iter()
                .any(|&(_, Grow { id, .. } | Prime(id) | Revive(id) | Punch { id, .. } | Remove(id))| id == segment)
    }

    /// Whether a file that no account lists any more could not be removed.
    pub fn has_left_files(&self) -> bool {
        self.has_left_files
    }

    pub fn has_more_to_give_back(&self, segments: &Segments) -> bool {
        self.survey.is_some()
            || !(segments.emptied().is_none() && self.unsurveyed.is_empty() && self.unpunched.is_empty())
    }

    fn start(&mut self, resize: Resize, job: Job, jobs: &mut Jobs) {
        self.resizing.push((jobs.start(job, Task::Resize), resize));
    }

    /// Begins a new file, of `least_bytes` or more, if the disk allows.
    pub fn grow(&mut self, kind: SegmentKind, least_bytes: u64, segments: &Segments, jobs: &mut Jobs) -> bool {
        self.create(kind, least_bytes, false, segments, jobs)
    }

    /// Begins a log file that is not needed yet, so that there is time to prime it.
    pub fn grow_early(&mut self, segments: &Segments, jobs: &mut Jobs) {
        self.create(SegmentKind::Log, 0, true, segments, jobs);
    }

    pub fn is_all_primed(&self) -> bool {
        self.unprimed.is_some_and(|rest| rest.len_bytes == 0)
    }

    /// Writes the next zeros of the early file. Returns how many.
    pub fn prime(&mut self, jobs: &mut Jobs) -> u64 {
        let rest = self.unprimed.expect("there is an early file");
        let step = Extent { len_bytes: rest.len_bytes.min(padded(self.settings.step_bytes as u32 / 2)), ..rest };
        self.unprimed = Some(Extent::between(rest.segment, step.end_bytes(), rest.end_bytes()));
        let job = Job::Write(vec![Run { region: step.region(), parts: Vec::new() }]);
        self.start(Resize::Prime(rest.segment), job, jobs);
        step.len_bytes.into()
    }

    pub fn early_file(&self) -> Option<SegmentId> {
        self.unprimed.map(|rest| rest.segment)
    }

    /// The caller takes the early file over, however far its zeros have got.
    pub fn stop_priming(&mut self, id: SegmentId) {
        // Zeros that are on their way would land on values.
        assert!(!self.is_working_on(id), "{id:?} is being written to");
        self.unprimed.take_if(|rest| rest.segment == id);
    }

    fn create(
        &mut self,
        kind: SegmentKind,
        least_bytes: u64,
        is_early: bool,
        segments: &Segments,
        jobs: &mut Jobs,
    ) -> bool {
        let wanted = self.usual_segment_bytes(segments).max(least_bytes.next_multiple_of(BLOCK_BYTES));
        let len_bytes = wanted.min(self.unowed_bytes(segments).max(0) as u64) / BLOCK_BYTES * BLOCK_BYTES;
        let enough = if kind == SegmentKind::Sorted { least_bytes } else { self.settings.min_segment_bytes / 4 };
        if len_bytes < enough.max(BLOCK_BYTES) {
            return false;
        }
        let id = SegmentId { number: self.next_number, kind };
        self.next_number += 1;
        let job = Job::Create { file: FileId::Segment(id), len_bytes };
        jobs.on_new_file(FileId::Segment(id), len_bytes);
        self.start(Resize::Grow { id, bytes: len_bytes as u32, is_early }, job, jobs);
        true
    }

    /// Takes back the retired segment with the most holes, if it would be roomy. That is what keeps the number of
    /// files in proportion to the data, however often space has been given back.
    pub fn revive(&mut self, wanted_bytes: u64, segments: &mut Segments, jobs: &mut Jobs) -> bool {
        let punched = |segment: &Segment| segment.size.saturating_sub(segment.backed);
        let most_bytes = 2 * self.usual_segment_bytes(segments).max(wanted_bytes) as i64;
        let most_bytes = most_bytes.min(self.unowed_bytes(segments));
        // An empty one is about to be removed.
        let fits = |&(id, it): &(_, &Segment)| {
            punched(it) > it.size / 4 && i64::from(punched(it)) <= most_bytes && it.live > 0 && !self.is_working_on(id)
        };
        let best = segments.retired().filter(fits).max_by_key(|(_, segment)| punched(segment));
        let Some((id, _)) = best else { return false };
        // Overwrites keep making holes in retired segments, so to wait until all are punched is to wait for ever.
        self.unpunched.remove(&id);
        self.unsurveyed.remove(&id);
        self.fill_in(id, segments, jobs);
        true
    }

    /// Has a segment's space reserved again, and then hands it to the log.
    pub fn fill_in(&mut self, id: SegmentId, segments: &mut Segments, jobs: &mut Jobs) {
        let size = segments[id].size;
        // From now on its dead blocks are not punched, but neither are they used yet.
        segments.set_state(id, State::Reserved);
        self.start(Resize::Revive(id), Job::Create { file: FileId::Segment(id), len_bytes: size.into() }, jobs);
    }

    /// Has a retired segment's holes punched out.
    pub fn punch(&mut self, id: SegmentId) {
        self.unsurveyed.insert(id);
    }

    pub fn is_punched(&self, id: SegmentId) -> bool {
        !(self.unsurveyed.contains(&id) || self.unpunched.contains_key(&id) || self.is_working_on(id))
    }

    /// For blocks of a retired segment.
    pub fn on_release(&mut self, blocks: Extent) {
        self.survey.iter_mut().for_each(|survey| survey.on_release(blocks));
        self.unpunched.entry(blocks.segment).or_default().add(blocks.offset_bytes, blocks.len_bytes);
    }

    /// Begins to remove an empty file, or to punch some holes. Returns whether it did.
    pub fn give_back(&mut self, segments: &Segments, index: &Index, jobs: &mut Jobs) -> bool {
        if self.is_giving_back() {
            return false;
        }
        if let Some(id) = segments.emptied() {
            self.unpunched.remove(&id);
            self.unsurveyed.remove(&id);
            self.start(Resize::Remove(id), Job::Remove(FileId::Segment(id)), jobs);
            return true;
        }
        while let Some(id) = self.unsurveyed.pop_first() {
            if segments.get(id).is_some_and(|segment| segment.state == State::Retired) {
                self.survey = Some(Survey::start(id, segments, index, jobs));
                return false;
            }
        }
        let Some(mut first) = self.unpunched.first_entry() else { return false };
        let id = *first.key();
        let extents = next_to_punch(id, first.get_mut());
        if first.get().total_bytes() == 0 {
            first.remove();
        }
        let bytes = extents.iter().map(|extent| extent.len_bytes).sum();
        self.start(Resize::Punch { id, bytes }, Job::Punch(extents.iter().map(Extent::region).collect()), jobs);
        true
    }

    pub fn on_survey(&mut self, job: JobId, segments: &mut Segments) -> Result<()> {
        let Some(survey) = self.survey.take_if(|survey| survey.job() == job) else { return Ok(()) };
        let (id, holes) = (survey.id(), survey.finish(segments)?);
        // Some of the holes may have been punched before, and it isn't known which.
        segments.set_backed(id, segments[id].size);
        if holes.total_bytes() > 0 {
            self.unpunched.insert(id, holes);
        }
        Ok(())
    }

    /// Returns the segment, if the job has made a new one that is needed now.
    pub fn on_resize(&mut self, job: JobId, result: Result<()>, segments: &mut Segments) -> Result<Option<SegmentId>> {
        let (_, resize) = self.resizing.extract_if(.., |(id, _)| *id == job).next().expect("it was under way");
        match (resize, result) {
            (Resize::Grow { id, bytes, is_early }, Ok(())) => {
                let is_reserved = is_early || id.kind == SegmentKind::Sorted;
                segments.insert(id, bytes, if is_reserved { State::Reserved } else { State::InUse });
                self.usage.free_bytes = self.usage.free_bytes.saturating_sub(bytes.into());
                if !is_early {
                    return Ok(Some(id));
                }
                self.unprimed = Some(Extent::between(id, 0, bytes));
            }
            (Resize::Prime(_), Ok(()) | Err(DiskError::Full)) => {}
            (Resize::Revive(id), Ok(())) => {
                let Segment { size, backed, .. } = segments[id];
                segments.set_backed(id, size);
                segments.set_state(id, State::InUse);
                self.usage.free_bytes = self.usage.free_bytes.saturating_sub(size.saturating_sub(backed).into());
            }
            (Resize::Grow { .. }, Err(DiskError::Full)) => self.usage.free_bytes = 0,
            (Resize::Revive(id), Err(DiskError::Full)) => {
                segments.set_state(id, State::Retired);
                self.punch(id);
                self.usage.free_bytes = 0;
            }
            (Resize::Grow { .. } | Resize::Prime(_) | Resize::Revive(_), Err(error)) => return Err(error),
            (Resize::Punch { id, bytes }, result) => {
                warn_of(resize, result);
                segments.set_backed(id, segments[id].backed.saturating_sub(bytes));
            }
            (Resize::Remove(id), result) => {
                self.has_left_files |= result.is_err();
                warn_of(resize, result);
                segments.remove(id);
            }
        }
        Ok(None)
    }
}

/// Takes as many holes as one job should punch.
pub fn next_to_punch(id: SegmentId, holes: &mut Holes) -> Vec<Extent> {
    let taken = std::iter::from_fn(|| holes.take(u32::MAX)).take(HOLES_PER_JOB);
    taken.map(|(offset, len)| Extent::between(id, offset, offset + len)).collect()
}

/// The blocks are dead either way, and the next start finds any that are still there.
fn warn_of(resize: Resize, result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(?resize, %error, "space could not be given back");
    }
}
