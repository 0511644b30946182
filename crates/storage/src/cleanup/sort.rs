//! Rewrites live values into key-sorted files, a step at a time, and only while the disk is idle.
//!
//! Two things are worth a second write: emptying a file ([`super::vacate`]), which comes first, and putting small
//! neighbours side by side ([`super::walk`]).

use super::{disk_bytes, vacate::Vacate, walk::Walk};
use crate::{Located, Result, Room, Store, space, store::Task};
use oncekv_types::{Moment, Value};

#[derive(Default)]
pub struct Sorter {
    /// When the step under way began.
    step: Option<Moment>,
    not_before: Moment,
    pub(super) vacate: Vacate,
    pub(super) walk: Walk,
}

impl Store {
    pub(crate) fn plan_sort(&mut self) -> Result<()> {
        if !self.activity.idle {
            self.stop_making_way();
            return Ok(());
        }
        if self.sorter.step.is_some() || self.now < self.sorter.not_before {
            return Ok(());
        }
        let survivors = self.next_survivors()?;
        if !survivors.is_empty() {
            self.move_survivors(survivors);
            return Ok(());
        }
        let scattered = self.next_scattered()?;
        if !scattered.is_empty() {
            self.move_scattered(scattered);
        } else if !self.sorter.walk.is_under_way() && self.sparsest().is_none() {
            self.space.close_sorted();
        }
        Ok(())
    }

    /// Their file has to go, so if no sorted file can be had they take the log's blocks.
    fn move_survivors(&mut self, mut values: Vec<Located>) {
        let rest = self.cut_to_fit(&mut values);
        self.sorter.vacate.put_back(rest);
        let bytes = disk_bytes(&values);
        if self.has_sorted_room(bytes) || (!self.is_growing_sorted() && self.room(bytes) == Room::Now) {
            return self.begin_step(values);
        }
        if !self.is_growing_sorted() {
            self.stop_making_way();
        }
        self.sorter.vacate.put_back(values);
    }

    /// They gain only from a sorted file. With none in prospect, they stay where they are.
    fn move_scattered(&mut self, mut values: Vec<Located>) {
        let rest = self.cut_to_fit(&mut values);
        self.sorter.walk.put_back(rest);
        if self.has_sorted_room(disk_bytes(&values)) {
            self.sorter.vacate.note_progress();
            self.begin_step(values);
        } else if self.is_growing_sorted() || self.can_make_way() {
            self.sorter.walk.put_back(values);
        }
    }

    /// Takes off those that would overrun the sorted file, unless all would. It is filled to its end, or it would be
    /// in the way itself, again and again.
    fn cut_to_fit(&self, values: &mut Vec<Located>) -> Vec<Located> {
        let mut room_bytes = space::bytes(self.space.sorted_room()) as i64;
        let fits = |value: &&Located| {
            room_bytes -= value.place.disk_bytes() as i64;
            room_bytes >= 0
        };
        match values.iter().take_while(fits).count() {
            0 => Vec::new(),
            fitting => values.split_off(fitting),
        }
    }

    fn begin_step(&mut self, mut values: Vec<Located>) {
        values.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        self.sorter.step = self.read_for_cleanup(values).map(|_| self.now);
    }

    /// Takes what a step has read. Damaged values stay where they are, for repair.
    pub(crate) fn write_sorted(&mut self, wanted: Vec<Located>, values: Vec<Option<Value>>) -> Result<()> {
        let intact: Vec<_> = wanted.into_iter().zip(values).filter_map(|(from, value)| Some((from, value?))).collect();
        let bytes = disk_bytes(intact.iter().map(|(from, _)| from));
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
