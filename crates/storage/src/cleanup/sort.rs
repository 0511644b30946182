//! Rewrites live blobs into key-sorted files, a step at a time.
//!
//! Two things are worth a second write: emptying a file ([`super::vacate`]), which comes first, and putting small
//! neighbours side by side ([`super::walk`]).

use super::{Tools, search::disk_bytes, vacate::Vacate, walk::Walk};
use crate::{Result, budget::User, disk::SegmentKind, model::Located, space::Target};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Step {
    #[default]
    None,
    FindingSurvivors,
    FindingScattered,
    Moving,
}

#[derive(Default)]
pub struct Sorter {
    step: Step,
    vacate: Vacate,
    walk: Walk,
    wants_checkpoint: bool,
    rewritten_bytes_total: u64,
}

impl Sorter {
    pub fn is_sorting(&self) -> bool {
        self.walk.is_sorting()
    }

    pub fn rewritten_bytes_total(&self) -> u64 {
        self.rewritten_bytes_total
    }

    pub fn take_checkpoint_wish(&mut self) -> bool {
        std::mem::take(&mut self.wants_checkpoint)
    }

    /// Begins a step, if there is anything to do and the budget allows.
    pub fn search(&mut self, tools: &mut Tools) {
        if !tools.budget.is_idle() {
            self.walk.pause();
            return self.vacate.stop_making_way(tools.space);
        }
        if self.step != Step::None || !tools.budget.allows(User::Sorting) {
            return;
        }
        if self.walk.begin_if_due(tools) {
            self.vacate.try_all_again();
        }
        if self.vacate.search(self.walk.is_sorting(), tools) {
            self.step = Step::FindingSurvivors;
        } else if self.walk.search(tools) {
            self.step = Step::FindingScattered;
        } else {
            tools.space.close_sorted();
        }
    }

    /// Returns the blobs to move now, in key order.
    pub fn on_search(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let mut blobs = match self.step {
            Step::FindingSurvivors => self.survivors(tools)?,
            Step::FindingScattered => self.scattered(tools)?,
            Step::None | Step::Moving => unreachable!("no search was under way"),
        };
        blobs.sort_by(|a, b| a.key.cmp(&b.key));
        tools.budget.spend(User::Sorting, disk_bytes(&blobs));
        self.step = if blobs.is_empty() { Step::None } else { Step::Moving };
        Ok(blobs)
    }

    /// Their file has to go, so if no sorted file can be had they take the log's blocks.
    fn survivors(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let mut blobs = self.vacate.on_search(tools.space)?;
        if blobs.is_empty() {
            self.wants_checkpoint = true;
            return Ok(blobs);
        }
        self.vacate.put_back(cut_to_fit(&mut blobs, tools));
        let sorted = tools.space.make_sorted_room(disk_bytes(&blobs), tools.jobs);
        let growing = tools.space.is_growing(SegmentKind::Sorted);
        if sorted || (!growing && tools.has_holes_for(disk_bytes(&blobs))) {
            return Ok(blobs);
        }
        if !growing {
            self.vacate.stop_making_way(tools.space);
        }
        self.vacate.put_back(blobs);
        Ok(Vec::new())
    }

    /// They gain only from a sorted file. With none in prospect, they stay where they are.
    fn scattered(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let mut blobs = self.walk.on_search()?;
        if blobs.is_empty() {
            return Ok(blobs);
        }
        self.walk.put_back(cut_to_fit(&mut blobs, tools));
        if tools.space.make_sorted_room(disk_bytes(&blobs), tools.jobs) {
            self.vacate.note_progress();
            return Ok(blobs);
        }
        if tools.space.is_growing(SegmentKind::Sorted) || self.vacate.can_make_way(tools) {
            self.walk.put_back(blobs);
        }
        Ok(Vec::new())
    }

    /// Repairs share the sorted file, so it may have filled up during the read.
    pub fn target(&mut self, bytes: u64, tools: &mut Tools) -> Option<Target> {
        let target = match tools.space.make_sorted_room(bytes, tools.jobs) {
            true => Target::Sorted,
            false => tools.has_holes_for(bytes).then_some(Target::Holes)?,
        };
        self.rewritten_bytes_total += bytes;
        Some(target)
    }

    pub fn on_step_end(&mut self, tools: &mut Tools) {
        self.step = Step::None;
        self.search(tools);
    }
}

/// Takes off those that would overrun the sorted file, unless all would. It is filled to its end, or it would be in
/// the way itself, again and again.
fn cut_to_fit(blobs: &mut Vec<Located>, tools: &Tools) -> Vec<Located> {
    let mut room_bytes = tools.space.sorted_room_bytes() as i64;
    let fits = |blob: &&Located| {
        room_bytes -= disk_bytes([*blob]) as i64;
        room_bytes >= 0
    };
    match blobs.iter().take_while(fits).count() {
        0 => Vec::new(),
        fitting => blobs.split_off(fitting),
    }
}
