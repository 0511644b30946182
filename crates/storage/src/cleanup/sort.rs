//! Rewrites live values into key-sorted files, a step at a time.
//!
//! Two things are worth a second write, and only while the disk is idle. Emptying a sparse file lets it be removed.
//! Putting small neighbours side by side lets a scan read them at the disk's speed; the same walk merges sorted
//! files once overwrites have interleaved them. With [`Reclaim::Copy`], files are also emptied whenever space is short.

use crate::{
    Located, Reclaim, Result, Store,
    disk::SegmentId,
    read,
    space::{self, Segment},
    store::Task,
};
use oncekv_types::{Key, Moment, Value};
use std::collections::BTreeSet;

/// Windows that one tick may look at and find in order.
const WINDOWS_PER_TICK: usize = 4;

#[derive(Default)]
pub struct Sorter {
    /// When the step under way began.
    step: Option<Moment>,
    not_before: Moment,
    /// The file being emptied, and the keys still to move.
    emptying: Option<(SegmentId, BTreeSet<Key>)>,
    /// Files that could not be emptied, as they hold damaged values.
    passed_over: BTreeSet<SegmentId>,
    /// Where the walk over all keys has got to.
    walk: Option<Key>,
    /// `saved_bytes_total` when the last walk began.
    walked_at_bytes: Option<u64>,
}

impl Store {
    fn must_copy(&self) -> bool {
        let within_reach = self.space.totals().free + self.space.growable_bytes();
        self.settings.reclaim == Reclaim::Copy && within_reach < 3 * self.settings.log_reserve_bytes as i64
    }

    pub(crate) fn plan_sort(&mut self) -> Result<()> {
        let must_copy = self.must_copy();
        if self.sorter.step.is_some() || !(must_copy || (self.activity.idle && self.now >= self.sorter.not_before)) {
            return Ok(());
        }
        let mut values = self.next_survivors(must_copy)?;
        if values.is_empty() && self.sorter.emptying.is_none() && self.activity.idle {
            values = self.next_scattered()?;
        }
        if values.is_empty() {
            if self.sorter.walk.is_none() && self.sorter.emptying.is_none() && self.activity.idle {
                self.space.close_sorted();
            }
            return Ok(());
        }
        self.fit_step(&mut values);
        let bytes = values.iter().map(|value| value.place.disk_bytes()).sum();
        if self.has_sorted_room(bytes) || (self.sorter.emptying.is_some() && self.room(bytes) == crate::Room::Now) {
            self.sorter.step = self.read_for_cleanup(values).map(|_| self.now);
        } else if let Some((_, keys)) = &mut self.sorter.emptying {
            keys.extend(values.into_iter().map(|value| value.key));
            if must_copy && !self.is_resizing() {
                self.space.punch_most_spent();
            }
        } else if self.is_growing_sorted() || self.space.is_shrinking() || self.make_way_for_sorting() {
            self.sorter.walk = Some(values[0].key.clone());
        }
        Ok(())
    }

    /// Shortens a step that empties a file to what the disk can take, as it may be the only way to get more room.
    fn fit_step(&mut self, values: &mut Vec<Located>) {
        let Some((_, keys)) = &mut self.sorter.emptying else { return };
        let in_log = self.space.totals().free - self.log.queued_bytes as i64;
        let mut room_bytes = in_log.max(self.space.growable_bytes()).max(space::bytes(self.space.sorted_room()) as i64);
        let fits = |value: &&Located| {
            room_bytes -= value.place.disk_bytes() as i64;
            room_bytes >= 0
        };
        let fitting = values.iter().take_while(fits).count().max(1);
        keys.extend(values.drain(fitting..).map(|value| value.key));
    }

    /// Sorting needs fresh files, so on a disk with no room for one, free blocks go back to the file system.
    fn make_way_for_sorting(&mut self) -> bool {
        let keep_bytes = self.log.queued_bytes + self.settings.min_segment_bytes;
        self.space.retire_emptiest(10, keep_bytes as i64)
    }

    fn sparsest(&self, must_copy: bool) -> Option<SegmentId> {
        let percent = |segment: &Segment| u64::from(segment.live + segment.busy) * 100 / u64::from(segment.size.max(1));
        let sealed = self
            .space
            .retired()
            .filter(|(id, segment)| segment.free == 0 && segment.live > 0 && !self.sorter.passed_over.contains(id));
        let (id, segment) = sealed.min_by_key(|(_, segment)| percent(segment))?;
        (percent(segment) < if must_copy { 98 } else { 25 }).then_some(id)
    }

    /// The next values to move out of a sparse file.
    fn next_survivors(&mut self, must_copy: bool) -> Result<Vec<Located>> {
        if self.sorter.emptying.is_none()
            && let Some(id) = self.sparsest(must_copy)
        {
            let keys = space::live_extents(self.view(), id).map(|row| row.map(|(_, key)| key));
            self.sorter.emptying = Some((id, keys.collect::<Result<_>>()?));
        }
        let Some((id, keys)) = &mut self.sorter.emptying else { return Ok(Vec::new()) };
        let (mut values, mut bytes) = (Vec::new(), 0);
        while bytes < self.settings.step_bytes
            && let Some(key) = keys.pop_first()
        {
            let Some(record) = self.index.view().item(&key)? else { continue };
            if record.needs_repair {
                self.sorter.passed_over.insert(*id);
            } else if record.place.extents().iter().any(|extent| extent.segment == *id) {
                bytes += record.place.disk_bytes();
                values.push(record.locate(&key));
            }
        }
        if values.is_empty() {
            self.sorter.emptying = None;
        }
        Ok(values)
    }

    /// The next small values that a scan would have to fetch in many short reads.
    fn next_scattered(&mut self) -> Result<Vec<Located>> {
        let (sorter, saved_bytes) = (&mut self.sorter, self.metrics.saved_bytes_total);
        let changed = |walked_at| (saved_bytes - walked_at) as i64 > self.space.totals().live / 32;
        if sorter.walk.is_none() && self.space.totals().live > 0 && sorter.walked_at_bytes.is_none_or(changed) {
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
            if bytes < before * self.settings.sort_below_bytes && reads(&values) > 4 {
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
        if intact.is_empty() || !(sorted || self.room(bytes) == crate::Room::Now) {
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
