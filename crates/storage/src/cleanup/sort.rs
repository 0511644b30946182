//! Rewrites live values into key-sorted files, a step at a time.
//!
//! Two things are worth a second write, and only while the disk is idle. Emptying a sparse file lets it be removed.
//! Putting small neighbours side by side lets a scan read them at the disk's speed; the same walk merges sorted
//! files once overwrites have interleaved them.

use crate::{
    Located, Result, Room, Store,
    disk::SegmentId,
    read,
    space::{self, Segment},
    store::Task,
};
use oncekv_types::{Key, Moment, Value};
use std::collections::{BTreeSet, VecDeque};

/// Windows that one tick may look at and find in order.
const WINDOWS_PER_TICK: usize = 4;

#[derive(Default)]
pub struct Sorter {
    /// When the step under way began.
    step: Option<Moment>,
    not_before: Moment,
    /// The file being emptied, and the keys still to move.
    emptying: Option<(SegmentId, VecDeque<Key>)>,
    /// A file that was retired to make way, and whose holes have not been punched as it is about to go.
    in_the_way: Option<SegmentId>,
    /// Whether the last window that the walk looked at was scattered.
    found_scattered: bool,
    /// Files emptied since the walk last moved anything. It is limited, as large values can leave each new file as gappy as the old.
    ways_made: usize,
    /// Files that could not be emptied, as they hold damaged values.
    passed_over: BTreeSet<SegmentId>,
    /// Where the walk over all keys has got to.
    walk: Option<Key>,
    /// `saved_bytes_total` when the last walk began.
    walked_at_bytes: Option<u64>,
}

impl Sorter {
    pub fn is_sorting(&self) -> bool {
        self.walk.is_some() && self.found_scattered
    }
}

impl Store {
    pub(crate) fn plan_sort(&mut self) -> Result<()> {
        if !self.activity.idle {
            self.sorter.in_the_way.take().into_iter().for_each(|id| self.space.punch(id));
        }
        if self.sorter.step.is_some() || !self.activity.idle || self.now < self.sorter.not_before {
            return Ok(());
        }
        if self.sorter.emptying.is_none() {
            self.choose_file()?;
        }
        let mut values = self.next_survivors()?;
        let surviving = !values.is_empty();
        if !surviving {
            values = self.next_scattered()?;
        }
        if values.is_empty() {
            if self.sorter.walk.is_none() && self.sparsest().is_none() {
                self.space.close_sorted();
            }
            return Ok(());
        }
        // A sorted file is filled to its end. Otherwise it would be in the way itself, again and again.
        let mut room_bytes = space::bytes(self.space.sorted_room()) as i64;
        let fits = |value: &&Located| {
            room_bytes -= value.place.disk_bytes() as i64;
            room_bytes >= 0
        };
        let fitting = values.iter().take_while(fits).count();
        if fitting > 0 {
            self.put_back(values.split_off(fitting));
        }
        let bytes = values.iter().map(|value| value.place.disk_bytes()).sum();
        if self.has_sorted_room(bytes) || (surviving && !self.is_growing_sorted() && self.room(bytes) == Room::Now) {
            if !surviving {
                self.sorter.ways_made = 0;
            }
            values.sort_unstable_by(|a, b| a.key.cmp(&b.key));
            self.sorter.step = self.read_for_cleanup(values).map(|_| self.now);
        } else if self.is_growing_sorted() {
            self.put_back(values);
        } else if surviving {
            self.sorter.in_the_way.take().into_iter().for_each(|id| self.space.punch(id));
            self.put_back(values);
        } else if self.is_removing_file()
            || self.file_in_the_way().is_some()
            || self.checkpoints.extents().next().is_some()
        {
            self.put_back(values);
        }
        Ok(())
    }

    /// Leaves these values for the next step.
    fn put_back(&mut self, values: Vec<Located>) {
        match &mut self.sorter.emptying {
            Some((_, keys)) => values.into_iter().rev().for_each(|value| keys.push_front(value.key)),
            None => self.sorter.walk = values.into_iter().next().map(|first| first.key).or(self.sorter.walk.take()),
        }
    }

    fn is_removing_file(&self) -> bool {
        self.space.retired().any(|(_, segment)| segment.live == 0 && !segment.reserved)
    }

    /// A sorted file is worth having only in one piece on the device. So when there is little room for the next,
    /// a whole file is emptied and removed.
    fn file_in_the_way(&self) -> Option<SegmentId> {
        let cramped = self.space.growable_bytes() < 2 * self.space.usual_segment_bytes() as i64;
        let keep_bytes = self.log.queued_bytes + self.settings.min_segment_bytes;
        let wanted = self.sorter.found_scattered && cramped && !self.is_removing_file();
        self.space
            .emptiest_spare(10, keep_bytes as i64)
            .filter(|_| wanted && self.sorter.ways_made < self.space.segments().len())
    }

    /// The emptiest file that is under a quarter full. A new file for its survivors alone would be just as sparse, and
    /// be emptied in its turn for ever. So it needs a sorted file that is begun, or another sparse one for company.
    fn sparsest(&self) -> Option<SegmentId> {
        let percent = |segment: &Segment| u64::from(segment.live + segment.busy) * 100 / u64::from(segment.size.max(1));
        let movable = self
            .space
            .retired()
            .filter(|(id, segment)| !segment.reserved && segment.live > 0 && !self.sorter.passed_over.contains(id));
        let sparse: Vec<_> =
            movable.map(|(id, segment)| (percent(segment), id)).filter(|&(percent, _)| percent < 25).collect();
        let worthwhile = sparse.len() > 1 || self.space.sorted_room() > 0;
        sparse.into_iter().min().filter(|_| worthwhile).map(|(_, id)| id)
    }

    /// Starts to empty a sparse file, or else one that is in the way.
    fn choose_file(&mut self) -> Result<()> {
        let (id, by_key) = match (self.sparsest(), self.file_in_the_way().filter(|_| self.sorter.is_sorting())) {
            (Some(id), _) => (id, true),
            (None, Some(id)) => (id, false),
            (None, None) => return Ok(()),
        };
        let mut keys =
            space::live_extents(self.view(), id).map(|row| row.map(|(_, key)| key)).collect::<Result<Vec<_>>>()?;
        if by_key {
            keys.sort_unstable();
        } else {
            // It is well filled, so reading it from front to back takes far fewer reads.
            self.space.retire(id);
            self.sorter.in_the_way = Some(id);
            self.sorter.ways_made += 1;
        }
        self.sorter.emptying = Some((id, keys.into()));
        Ok(())
    }

    /// The next values to move out of the file being emptied.
    fn next_survivors(&mut self) -> Result<Vec<Located>> {
        let Some((id, keys)) = &mut self.sorter.emptying else { return Ok(Vec::new()) };
        let (mut values, mut bytes) = (Vec::new(), 0);
        while bytes < self.settings.step_bytes
            && let Some(key) = keys.pop_front()
        {
            let Some(record) = self.index.view().item(&key)? else { continue };
            if record.needs_repair {
                self.sorter.passed_over.insert(*id);
            } else if record.place.extents().iter().any(|extent| extent.segment == *id)
                && values.iter().all(|value: &Located| value.key != key)
            {
                bytes += record.place.disk_bytes();
                values.push(record.locate(&key));
            }
        }
        if values.is_empty() {
            self.sorter.emptying = None;
            // Its removal comes before any punching, once the checkpoint has let go of its blocks.
            if let Some(id) = self
                .sorter
                .in_the_way
                .take()
                .filter(|id| self.space.segments().get(id).is_some_and(|left| left.live > 0))
            {
                self.space.punch(id);
            }
            self.request_checkpoint();
        }
        Ok(values)
    }

    /// The next small values that a scan would have to fetch in many short reads.
    fn next_scattered(&mut self) -> Result<Vec<Located>> {
        let (sorter, saved_bytes) = (&mut self.sorter, self.metrics.saved_bytes_total);
        let changed = |walked_at| (saved_bytes - walked_at) as i64 > self.space.totals().live / 32;
        if sorter.walk.is_none() && self.space.totals().live > 0 && sorter.walked_at_bytes.is_none_or(changed) {
            sorter.ways_made = 0;
            (sorter.walk, sorter.walked_at_bytes) = (Some(Key::default()), Some(saved_bytes));
            sorter.passed_over.clear();
        }
        for _ in 0..WINDOWS_PER_TICK {
            let Some(next) = &mut sorter.walk else { break };
            let mut values = super::window(self.index.view(), next, self.settings.step_bytes)?;
            sorter.walk.take_if(|next| *next == Key::END);
            let reads = |values: &[Located]| {
                read::cover(values.iter().flat_map(|value| value.place.extents()).copied().collect()).len() as u64
            };
            let (bytes, before) = (values.iter().map(|value| value.place.disk_bytes()).sum::<u64>(), reads(&values));
            // A large value gains nothing from its neighbours.
            values.retain(|value| value.place.disk_bytes() < 4 * self.settings.sort_below_bytes);
            sorter.found_scattered = bytes < before * self.settings.sort_below_bytes && reads(&values) > 4;
            if sorter.found_scattered {
                return Ok(values);
            }
        }
        Ok(Vec::new())
    }

    /// Takes what a step has read. Damaged values stay where they are, for repair.
    pub(crate) fn write_sorted(&mut self, wanted: Vec<Located>, values: Vec<Option<Value>>) -> Result<()> {
        let intact: Vec<_> = wanted.into_iter().zip(values).filter_map(|(from, value)| Some((from, value?))).collect();
        let bytes = intact.iter().map(|(from, _)| from.place.disk_bytes()).sum();
        let sorted = self.has_sorted_room(bytes);
        if intact.is_empty() || !(sorted || self.room(bytes) == Room::Now) {
            self.sorter.step = None;
            return Ok(());
        }
        self.metrics.rewritten_bytes_total += bytes;
        self.rewrite(intact, sorted, Task::Sort).map(drop)
    }

    /// If any client is about, the disk rests for as long as the step took.
    pub(crate) fn finish_sort_step(&mut self) -> Result<()> {
        let began = self.sorter.step.take().expect("a step was under way");
        if self.activity.bytes_per_s > 0 {
            self.sorter.not_before = self.now + (self.now - began);
        }
        self.plan_sort()
    }
}
