//! Chooses a file to empty so that it can be removed, and finds the values that are still in it.
//!
//! A file is emptied if it is sparse, or if it is *in the way*: a sorted file is worth having only in one piece on
//! the device, so when there is little room for the next, a whole file goes.

use crate::{
    Located, Result, Store,
    disk::SegmentId,
    space::{self, Segment},
};
use oncekv_types::Key;
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub struct Vacate {
    /// The file being emptied, and the keys still to move.
    emptying: Option<(SegmentId, VecDeque<Key>)>,
    /// A file that was retired to make way, and whose holes have not been punched as it is about to go.
    in_the_way: Option<SegmentId>,
    /// Files emptied since the walk last moved anything. It is limited, as large values can leave each new file as
    /// gappy as the old.
    ways_made: usize,
    /// Files that could not be emptied, as they hold damaged values.
    passed_over: BTreeSet<SegmentId>,
}

impl Vacate {
    /// Leaves these values for the next step.
    pub fn put_back(&mut self, values: Vec<Located>) {
        let (_, keys) = self.emptying.as_mut().expect("they came from the file being emptied");
        values.into_iter().rev().for_each(|value| keys.push_front(value.key));
    }

    /// The walk has moved something, so making way has paid.
    pub fn note_progress(&mut self) {
        self.ways_made = 0;
    }

    pub fn try_all_again(&mut self) {
        self.ways_made = 0;
        self.passed_over.clear();
    }
}

impl Store {
    /// The next values to move out of the file being emptied. Chooses one if there is none.
    pub(super) fn next_survivors(&mut self) -> Result<Vec<Located>> {
        if self.sorter.vacate.emptying.is_none() {
            self.choose_file()?;
        }
        let vacate = &mut self.sorter.vacate;
        let Some((id, keys)) = &mut vacate.emptying else { return Ok(Vec::new()) };
        let (mut values, mut bytes) = (Vec::new(), 0);
        while bytes < self.settings.step_bytes
            && let Some(key) = keys.pop_front()
        {
            let Some(record) = self.index.view().item(&key)? else { continue };
            if record.needs_repair {
                vacate.passed_over.insert(*id);
            } else if record.place.extents().iter().any(|extent| extent.segment == *id)
                && values.iter().all(|value: &Located| value.key != key)
            {
                bytes += record.place.disk_bytes();
                values.push(record.locate(&key));
            }
        }
        if values.is_empty() {
            vacate.emptying = None;
            // An empty file needs no punching: it is removed once the checkpoint has let go of its blocks.
            vacate.in_the_way.take_if(|id| self.space.segments().get(id).is_none_or(|left| left.live == 0));
            self.stop_making_way();
            self.request_checkpoint();
        }
        Ok(values)
    }

    /// The file in the way won't go soon after all, so its holes are given back instead.
    pub(super) fn stop_making_way(&mut self) {
        if let Some(id) = self.sorter.vacate.in_the_way.take() {
            self.space.punch(id);
        }
    }

    /// Whether waiting may bring room for a sorted file.
    pub(super) fn can_make_way(&self) -> bool {
        self.is_removing_file() || self.file_in_the_way().is_some() || self.checkpoints.extents().next().is_some()
    }

    /// The emptiest file that is under a quarter full. A new file for its survivors alone would be just as sparse, and
    /// be emptied in its turn for ever. So it needs a sorted file that is begun, or another sparse one for company.
    pub(super) fn sparsest(&self) -> Option<SegmentId> {
        let percent = |segment: &Segment| u64::from(segment.live + segment.busy) * 100 / u64::from(segment.size.max(1));
        let passed_over = &self.sorter.vacate.passed_over;
        let movable = self
            .space
            .retired()
            .filter(|(id, segment)| !segment.reserved && segment.live > 0 && !passed_over.contains(id));
        let sparse: Vec<_> =
            movable.map(|(id, segment)| (percent(segment), id)).filter(|&(percent, _)| percent < 25).collect();
        let worthwhile = sparse.len() > 1 || self.space.sorted_room() > 0;
        sparse.into_iter().min().filter(|_| worthwhile).map(|(_, id)| id)
    }

    fn is_removing_file(&self) -> bool {
        self.space.retired().any(|(_, segment)| segment.live == 0 && !segment.reserved)
    }

    fn file_in_the_way(&self) -> Option<SegmentId> {
        let cramped = self.space.growable_bytes() < 2 * self.space.usual_segment_bytes() as i64;
        let keep_bytes = self.log.queued_bytes + self.settings.min_segment_bytes;
        let wanted = self.sorter.walk.found_scattered && cramped && !self.is_removing_file();
        let allowed = self.sorter.vacate.ways_made < self.space.segments().len();
        self.space.emptiest_spare(10, keep_bytes as i64).filter(|_| wanted && allowed)
    }

    /// Starts to empty a sparse file, or else one that is in the way.
    fn choose_file(&mut self) -> Result<()> {
        let sparse = self.sparsest();
        let in_the_way = || self.file_in_the_way().filter(|_| self.sorter.walk.is_sorting());
        let Some(id) = sparse.or_else(in_the_way) else { return Ok(()) };
        let mut keys =
            space::live_extents(self.view(), id).map(|row| row.map(|(_, key)| key)).collect::<Result<Vec<_>>>()?;
        let vacate = &mut self.sorter.vacate;
        if sparse.is_some() {
            keys.sort_unstable();
        } else {
            // It is well filled, so reading it from front to back takes far fewer reads.
            self.space.retire(id);
            vacate.in_the_way = Some(id);
            vacate.ways_made += 1;
        }
        vacate.emptying = Some((id, keys.into()));
        Ok(())
    }
}
