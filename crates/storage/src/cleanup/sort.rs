//! Rewrites live blobs into key-sorted files, a step at a time, within its share of the disk.
//!
//! Two things are worth a second write: emptying a file ([`super::vacate`]), which comes first, and putting small
//! neighbours side by side ([`super::walk`]).

use super::{Tools, search::disk_bytes, vacate::Vacate, walk::Walk};
use crate::{Result, budget::User, disk::SegmentKind, model::Located, read::cover};
use oncekv_types::Moment;
use std::time::Duration;

/// What each read counts for in the budget. It keeps scattered blobs from using up the disk's operations.
const READ_COST_BYTES: u64 = 8 << 10;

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
    /// When the budget last allowed a step.
    allowed_at: Moment,
    /// While clients write, the walk goes on no sooner.
    walk_at: Moment,
}

impl Sorter {
    pub fn is_sorting(&self) -> bool {
        self.walk.is_sorting()
    }

    /// Begins a step, if there is anything to do and the budget allows.
    pub fn search(&mut self, tools: &mut Tools) {
        if !tools.budget.allows(User::Sorting) || !tools.may_move() || !tools.spares_pins(tools.settings.step_bytes) {
            if tools.now - self.allowed_at > tools.settings.idle_after {
                self.walk.pause();
                self.vacate.stop_making_way(tools.space);
            }
            return;
        }
        self.allowed_at = tools.now;
        if self.step != Step::None || tools.is_repointing {
            return;
        }
        if self.walk.begin_if_due(tools) {
            self.vacate.try_all_again();
        }
        // Sorted values take their space twice, until their old files are empty.
        let lacks_space = tools.space.is_at_repair_limit() && !tools.budget.is_idle();
        if lacks_space {
            self.walk.pause();
        }
        if self.vacate.search(self.walk.is_sorting(), tools) {
            self.step = Step::FindingSurvivors;
        } else if tools.budget.has_saves() && tools.now < self.walk_at {
            // The sorted file stays open for its next step.
        } else if !lacks_space && self.walk.search(tools) {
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
        tools.budget.spend(User::Sorting, disk_bytes(&blobs) + READ_COST_BYTES * cover(&blobs).len() as u64);
        self.step = if blobs.is_empty() { Step::None } else { Step::Moving };
        Ok(blobs)
    }

    /// Their file has to go, so if no sorted file can be had they take the log's blocks.
    fn survivors(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let mut blobs = self.vacate.on_search(tools.space)?;
        if blobs.is_empty() {
            tools.checkpoints.request();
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
        let mut blobs = self.walk.on_search(tools)?;
        if blobs.is_empty() {
            return Ok(blobs);
        }
        self.walk.put_back(cut_to_fit(&mut blobs, tools));
        if tools.space.make_sorted_room(disk_bytes(&blobs), tools.jobs) {
            self.vacate.note_progress();
            let seconds = disk_bytes(&blobs) as f64 / tools.settings.sort_beside_saves_bytes_per_s as f64;
            self.walk_at = tools.now + Duration::from_secs_f64(seconds);
            return Ok(blobs);
        }
        if tools.space.is_growing(SegmentKind::Sorted) || self.vacate.can_make_way(tools) {
            self.walk.put_back(blobs);
        }
        Ok(Vec::new())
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
