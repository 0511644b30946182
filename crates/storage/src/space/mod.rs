//! Accounts for every byte of every segment.
//!
//! An extent is *live* while the index points at it, and *busy* while something else holds it: a write, an unapplied
//! entry, a snapshot, or the last checkpoint. Otherwise it is dead, and a block that is all dead is *free*. Live
//! extents are listed in the index, so a segment's holes are worked out only just before it is written to.

mod allocate;
mod cold;
mod files;
mod holes;
mod open;
mod reclaim;
mod segments;
mod survey;
mod wipe;

use crate::{
    Result, Settings,
    budget::{Budget, Thrift, User},
    disk::{FileInfo, JobId, Run, SegmentId, SegmentKind, Usage},
    index::{Index, View},
    jobs::Jobs,
    model::{Extent, Extents, Place, Site},
};
pub use allocate::runs;
use bytes::Bytes;
pub use cold::ColdFiles;
use files::Files;
pub use files::next_to_punch;
pub use holes::Holes;
use oncekv_types::REPAIR_FILLS_PERCENT;
pub use open::Demand;
use open::OpenSegments;
pub use reclaim::reclaim_now;
pub use segments::{Segment, Segments, State, Totals};
pub use wipe::Wipe;

/// Where blobs should go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Any free blocks. [`Space::ready_bytes`] must cover them.
    Holes,
    /// The sorted file being filled, in order. [`Space::sorted_room_bytes`] must cover them.
    Sorted,
}

pub struct Space {
    settings: Settings,
    segments: Segments,
    /// All else is of the flash alone.
    pub cold: ColdFiles,
    open: OpenSegments,
    files: Files,
    /// The unwritten end of the sorted file being filled.
    sorted: Option<Extent>,
    is_repairing: bool,
    needs_long_holes: bool,
}

impl Space {
    /// `held` are the extents of unapplied entries. No new file gets a number below `least_number`.
    pub fn load(
        settings: Settings,
        view: &View,
        files: &[FileInfo],
        held: &[Extent],
        is_kept: impl Fn(SegmentId) -> bool,
        least_number: u32,
    ) -> Result<Self> {
        let segments = Segments::load(view, files, held, is_kept)?;
        let files = Files::new(settings.clone(), &segments, least_number);
        Ok(Self {
            settings,
            segments,
            cold: ColdFiles::load(view)?,
            open: OpenSegments::default(),
            files,
            sorted: None,
            is_repairing: false,
            needs_long_holes: false,
        })
    }

    pub fn save(&mut self, index: &mut Index) {
        self.segments.save(index);
        self.cold.save(index);
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    pub fn totals(&self) -> Totals {
        self.segments.totals()
    }

    pub fn usage(&self) -> Usage {
        self.files.usage()
    }

    pub fn tick(&mut self, usage: Usage, thrift: Thrift) {
        self.files.set_usage(usage);
        self.needs_long_holes = thrift.needs_long_holes();
        self.segments.set_roomy_percent(thrift.roomy_percent());
        self.open.set_least_hole_bytes(thrift.least_hole_bytes());
    }

    pub fn set_repairing(&mut self, is_repairing: bool) {
        self.is_repairing = is_repairing;
    }

    /// Whether new files would fill the disk further than a repair may, though the live values alone would not.
    pub fn is_at_repair_limit(&self) -> bool {
        let used_bytes = self.used_bytes();
        let capacity_bytes = self.settings.capacity_bytes.min(used_bytes.saturating_add(self.usage().free_bytes));
        // One of each kind may be under way.
        let limit_bytes = (capacity_bytes / 100 * REPAIR_FILLS_PERCENT).saturating_sub(2 * self.usual_segment_bytes());
        (self.totals().live as u64..used_bytes).contains(&limit_bytes)
    }

    /// Whether the log makes do with the free blocks of any file, however few each has.
    fn is_frugal(&self) -> bool {
        self.is_at_repair_limit() && (self.is_repairing || !self.needs_long_holes)
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.used_bytes(&self.segments)
    }

    /// What new files may still take. Negative if the index's reserve has been eaten into.
    pub fn growable_bytes(&self) -> i64 {
        self.files.growable_bytes(&self.segments)
    }

    /// The part of that which files are taking just now.
    pub fn growing_bytes(&self) -> i64 {
        self.files.growing_bytes(&self.segments)
    }

    /// What files of values leave for the index to grow into.
    pub fn index_reserve_bytes(&self) -> i64 {
        self.files.index_reserve_bytes()
    }

    /// What they leave it for now, beyond that.
    pub fn owed_to_index_bytes(&self) -> i64 {
        self.files.owed_to_index_bytes
    }

    /// The part of that reserve which counts as growable for now, though not for puts.
    pub fn lent_bytes(&self) -> i64 {
        self.files.lent_bytes()
    }

    /// What the index may grow by.
    pub fn index_room_bytes(&self) -> i64 {
        self.growable_bytes() + self.index_reserve_bytes() - self.lent_bytes()
    }

    /// What the index has shrunk by, since this start.
    pub fn merged_away_bytes_total(&self) -> u64 {
        self.files.merged_away_bytes_total
    }

    pub fn set_has_missing_blobs(&mut self, has_any: bool) {
        self.files.has_missing_blobs = has_any;
    }

    pub fn set_owed_to_index(&mut self, bytes: i64) {
        self.files.owed_to_index_bytes = bytes;
    }

    pub fn usual_segment_bytes(&self) -> u64 {
        self.files.usual_segment_bytes(&self.segments)
    }

    /// What is neither live nor out of reach: free, about to be, or still with the file system.
    pub fn available_bytes(&self) -> u64 {
        self.balance_bytes().max(0) as u64
    }

    /// The same, but negative if the index's reserve lacks more than that.
    pub fn balance_bytes(&self) -> i64 {
        let totals = self.totals();
        totals.backed - totals.live - totals.stranded - totals.kept + self.growable_bytes()
    }

    /// What can be allocated right now.
    pub fn ready_bytes(&self) -> u64 {
        self.open.free_bytes()
    }

    /// Whether the log is writing to the segment, or is about to.
    pub fn is_open(&self, id: SegmentId) -> bool {
        self.open.has(id)
    }

    /// The log turns to a segment that is set aside only when no other has any room.
    pub fn set_aside(&mut self, id: SegmentId, aside: bool) {
        self.open.set_aside(id, aside);
    }

    /// The holes that are known in a segment, as offset and length.
    pub fn known_holes(&self, id: SegmentId) -> impl Iterator<Item = (u32, u32)> {
        self.open.holes(id).into_iter().flat_map(Holes::iter)
    }

    /// Places for the blobs, which become busy, and the writes that put them there.
    pub fn allocate(&mut self, blobs: &[&Bytes], target: Target) -> (Vec<Place>, Vec<Run>) {
        let sizes = Vec::from_iter(blobs.iter().map(|blob| blob.len() as u32));
        let places = self.place(&sizes, target);
        let runs = runs(blobs.iter().copied().zip(&places));
        (places.into_iter().map(|extents| Place(Site::Extents(extents))).collect(), runs)
    }

    /// The segment in which the next [`Space::place`] in holes would give a first size of this many blocks one extent.
    /// [`Space::ready_bytes`] must cover it.
    pub fn next_in_one_piece(&mut self, bytes: u32) -> Option<SegmentId> {
        (self.open.choose(bytes) >= bytes).then(|| self.open.chosen())
    }

    /// Extents for these sizes, which become busy.
    pub fn place(&mut self, sizes: &[u32], target: Target) -> Vec<Extents> {
        let places = match target {
            Target::Holes => allocate::in_holes(&mut self.open, sizes),
            Target::Sorted => {
                let room = self.sorted.as_mut().expect("room was checked");
                let places = allocate::in_order(*room, sizes);
                let filled_bytes = places.last().map_or(room.offset_bytes, |last| last[0].end_bytes());
                *room = Extent::between(room.segment, filled_bytes, room.end_bytes());
                places
            }
        };
        places.iter().flatten().for_each(|&extent| self.segments.hold(extent));
        places
    }

    /// A busy extent becomes live.
    pub fn attach(&mut self, extent: Extent) {
        self.accounts_of(extent.segment).attach(extent);
    }

    /// A live extent becomes busy.
    pub fn detach(&mut self, extent: Extent) {
        self.accounts_of(extent.segment).detach(extent);
    }

    fn accounts_of(&mut self, id: SegmentId) -> &mut Segments {
        if id.is_cold() { self.cold.of_file(id) } else { &mut self.segments }
    }

    /// Busy extents that lie side by side, in order, become dead.
    pub fn release(&mut self, run: &[Extent]) {
        run.iter().for_each(|&extent| self.accounts_of(extent.segment).release(extent));
        if run[0].segment.is_cold() {
            return;
        }
        let whole = Extent::between(run[0].segment, run[0].offset_bytes, run[run.len() - 1].end_bytes());
        match (whole.own_blocks(), self.segments[whole.segment].state) {
            (Some(blocks), State::InUse) => self.open.on_release(blocks),
            (Some(blocks), State::Retired) => self.files.on_release(blocks),
            (None, _) | (_, State::Reserved | State::Kept | State::Gone | State::Doubted) => {}
        }
    }

    /// Call before [`Space::supply`]. While the budget wants it, this keeps a file ahead of the log, and fills it with
    /// zeros while the log uses up the others. The log never waits for more than the zeros that are on their way.
    pub fn prime(&mut self, demand: Demand, budget: &mut Budget, jobs: &mut Jobs) {
        if self.is_growing(SegmentKind::Log) {
            return;
        }
        let usual_bytes = self.usual_segment_bytes() as i64;
        let spare_bytes = self.roomy_bytes() - demand.total_bytes();
        let is_wanted = budget.wants_priming() && spare_bytes >= 0 && demand.awaited_bytes == 0;
        // Room can fall by half a file at once, when the one being written stops counting as roomy.
        let is_due = spare_bytes < usual_bytes * 3 / 2 && !self.is_frugal();
        match self.files.early_file() {
            Some(id) if !is_wanted || self.files.is_all_primed() => {
                self.files.stop_priming(id);
                self.files.fill_in(id, &mut self.segments, jobs);
            }
            Some(_) if budget.allows(User::Priming) => budget.spend(User::Priming, self.files.prime(jobs)),
            // Sorting needs the last of the file system's space more, and a file that can be revived comes first.
            None if is_wanted && is_due && self.growable_bytes() > 4 * usual_bytes => {
                let revived = self.files.revive(0, &mut self.segments, jobs);
                if !revived {
                    self.files.grow_early(&self.segments, jobs);
                }
            }
            _ => {}
        }
    }

    /// Makes files and surveys segments, so that the log has enough ready. Returns whether it is short, with no new
    /// file on the way.
    pub fn supply(&mut self, demand: Demand, sorting: bool, index: &Index, jobs: &mut Jobs) -> bool {
        // Sorting needs new files more, and may have just made way for one.
        let cramped = sorting && self.growable_bytes() < 2 * self.usual_segment_bytes() as i64;
        let cramped = cramped || self.is_frugal();
        let short_bytes = demand.total_bytes() - if cramped { self.totals().free } else { self.roomy_bytes() };
        let mut short = short_bytes > 0 && !self.is_growing(SegmentKind::Log);
        if short {
            let least_bytes = (short_bytes as u64).min(self.settings.max_segment_bytes);
            short = !(self.files.revive(least_bytes, &mut self.segments, jobs)
                || self.files.grow(SegmentKind::Log, least_bytes, &self.segments, jobs));
        }
        if short && demand.awaited_bytes > 0 {
            self.close_sorted();
        }
        self.open.look_ahead(demand, &self.segments, index, jobs);
        short
    }

    /// What the log can count on: the free blocks of roomy segments that are not set aside.
    fn roomy_bytes(&self) -> i64 {
        let Totals { roomy, roomy_percent, .. } = self.totals();
        let aside = self.open.aside().filter_map(|id| self.segments.get(id));
        roomy - aside.filter(|it| it.emptiness() >= roomy_percent).map(|it| i64::from(it.free())).sum::<i64>()
    }

    pub fn is_growing(&self, kind: SegmentKind) -> bool {
        self.files.is_growing(kind)
    }

    pub fn on_survey(&mut self, job: JobId) -> Result<()> {
        self.open.on_survey(job, &mut self.segments)?;
        self.files.on_survey(job, &mut self.segments)
    }

    pub fn on_resize(&mut self, job: JobId, result: Result<()>) -> Result<()> {
        let Some(id) = self.files.on_resize(job, result, &mut self.segments)? else { return Ok(()) };
        let size = self.segments[id].size;
        match id.kind {
            SegmentKind::Log => self.open.add(id, Holes::around(Vec::new(), size)),
            SegmentKind::Sorted => {
                self.close_sorted();
                self.sorted = Some(Extent::between(id, 0, size));
            }
        }
        Ok(())
    }

    pub fn sorted_room_bytes(&self) -> u64 {
        self.sorted.map_or(0, |room| room.len_bytes.into())
    }

    /// Whether the sorted file has room for `bytes`. If not, a new one is begun, provided the disk can spare it.
    pub fn make_sorted_room(&mut self, bytes: u64, jobs: &mut Jobs) -> bool {
        let has_room = self.sorted_room_bytes() >= bytes.max(1);
        let takes_holes = self.is_repairing && self.is_at_repair_limit();
        if !has_room && !self.is_growing(SegmentKind::Sorted) && !takes_holes {
            self.files.grow(SegmentKind::Sorted, bytes, &self.segments, jobs);
        }
        has_room
    }

    /// Ends the sorted file being filled. Its free blocks then serve the log, like any others.
    pub fn close_sorted(&mut self) {
        if let Some(room) = self.sorted.take() {
            self.segments.set_state(room.segment, State::InUse);
        }
    }

    /// The emptiest segment that is at least `least_percent` free, and whose loss would leave the log `keep_bytes`:
    /// in roomy segments, if it is one.
    pub fn emptiest_spare(&self, least_percent: u8, keep_bytes: i64, promised_bytes: u64) -> Option<SegmentId> {
        let totals = self.totals();
        let is_spare = |&(id, segment): &(SegmentId, &Segment)| {
            let like_it = if segment.emptiness() >= totals.roomy_percent { self.roomy_bytes() } else { totals.free };
            let ready_in_it = self.open.holes(id).map_or(0, Holes::total_bytes);
            like_it - i64::from(segment.free()) >= keep_bytes
                && self.ready_bytes() - u64::from(ready_in_it) >= promised_bytes
        };
        let mut candidates = self.segments.emptiest().take_while(|(_, segment)| segment.emptiness() >= least_percent);
        candidates.find(is_spare).map(|(id, _)| id)
    }

    /// For one that [`Space::emptiest_spare`] gave. Its free blocks come back only once it is removed, or after
    /// [`Space::punch`].
    pub fn retire(&mut self, id: SegmentId) {
        self.open.close(id);
        self.segments.set_state(id, State::Retired);
    }

    /// Has a retired segment's holes punched out.
    pub fn punch(&mut self, id: SegmentId) {
        self.files.punch(id);
    }

    /// For a retired segment: whether none of its holes waits for that.
    pub fn is_punched(&self, id: SegmentId) -> bool {
        self.files.is_punched(id)
    }

    /// The dead blocks of kept segments become free.
    pub fn stop_keeping(&mut self) {
        for id in self.segments.stop_keeping() {
            if self.segments[id].state == State::Retired {
                self.files.punch(id);
            }
        }
    }

    pub fn has_more_to_give_back(&self) -> bool {
        self.files.has_more_to_give_back(&self.segments)
    }

    /// Begins to remove an empty file, or to punch some holes. Returns whether it did.
    pub fn give_back(&mut self, index: &Index, jobs: &mut Jobs) -> bool {
        self.files.give_back(&self.segments, index, jobs)
    }
}
