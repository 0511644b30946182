//! Walks all keys in search of small neighbours that lie scattered, which a scan would fetch in many short reads.
//!
//! The same walk merges sorted files once overwrites have interleaved them. While clients are at work it passes over
//! keys that are still being overwritten, as they would soon be scattered again.

use super::{
    Tools,
    search::{Window, disk_bytes, window},
};
use crate::{
    Result,
    budget::User,
    disk::Output,
    index::View,
    jobs::{Chore, Task},
    model::Located,
    read::cover,
};
use oncekv_types::{Key, Moment};

/// One search ends once it has looked at this many, and found nothing to move.
const KEYS_PER_SEARCH: usize = 2048;

#[derive(Default)]
pub struct Walk {
    next: Option<Key>,
    search: Option<Output<Result<Found>>>,
    /// Whether the last search found anything.
    found_scattered: bool,
    /// How much had been saved when the last one began. `None` if that one left something for later.
    began_at_bytes: Option<u64>,
    ended_at: Moment,
}

#[derive(Default)]
struct Found {
    scattered: Vec<Located>,
    next: Key,
    passed_over_any: bool,
}

/// What a search looks for.
#[derive(Clone, Copy)]
struct Rules {
    step_bytes: u64,
    below_bytes: u64,
    /// The time now, and the least age of cold keys. `None` takes keys of any age.
    cold_unix_ms: Option<(u64, u64)>,
}

impl Walk {
    pub fn is_sorting(&self) -> bool {
        self.next.is_some() && self.found_scattered
    }

    pub fn pause(&mut self) {
        self.found_scattered = false;
    }

    /// Begins a new walk once enough has been written since the last began. Returns whether it did.
    pub fn begin_if_due(&mut self, tools: &Tools) -> bool {
        let live_bytes = tools.space.totals().live as u64;
        let changed = |began_at| tools.saved_bytes_total - began_at > live_bytes / 32;
        let rested = tools.budget.is_idle() || tools.now - self.ended_at >= tools.settings.cold_after;
        let due = self.next.is_none() && live_bytes > 0 && rested && self.began_at_bytes.is_none_or(changed);
        if due {
            (self.next, self.began_at_bytes) = (Some(Key::default()), Some(tools.saved_bytes_total));
        }
        due
    }

    /// Returns whether a walk is under way.
    pub fn search(&mut self, Tools { settings, budget, index, jobs, unix_ms, .. }: &mut Tools) -> bool {
        let Some(next) = self.next.clone() else { return false };
        let least_bytes = settings.step_bytes.min(16 * settings.sort_below_bytes);
        let rules = Rules {
            step_bytes: budget.step_bytes(User::Sorting, settings.step_bytes).max(least_bytes),
            below_bytes: settings.sort_below_bytes,
            cold_unix_ms: (!budget.is_idle()).then_some((*unix_ms, settings.cold_after.as_millis() as u64)),
        };
        let view = index.view().clone();
        self.search = Some(jobs.work(Task::Search(Chore::Sort), move || rules.search(&view, next)).1);
        true
    }

    pub fn on_search(&mut self, tools: &Tools) -> Result<Vec<Located>> {
        let Found { scattered, next, passed_over_any } = self.search.take().expect("one was started").take()?;
        self.began_at_bytes.take_if(|_| passed_over_any);
        (self.next, self.ended_at) = ((next != Key::END).then_some(next), tools.now);
        self.found_scattered = !scattered.is_empty();
        Ok(scattered)
    }

    /// Leaves these blobs for the next step.
    pub fn put_back(&mut self, blobs: Vec<Located>) {
        self.next = blobs.into_iter().next().map(|first| first.key).or(self.next.take());
    }
}

impl Rules {
    /// Runs off the loop.
    fn search(self, view: &View, next: Key) -> Result<Found> {
        let (mut found, mut seen) = (Found { next, ..Found::default() }, 0);
        while found.scattered.is_empty() && found.next != Key::END && seen < KEYS_PER_SEARCH {
            let Window { mut blobs, modified_unix_ms, next } = window(view, found.next, self.step_bytes)?;
            (found.next, seen) = (next, seen + modified_unix_ms.len());
            let reads_are_short = disk_bytes(&blobs) < cover(&blobs).len() as u64 * self.below_bytes;
            // A large value gains nothing from its neighbours. A shared one would go back and forth between those of its keys.
            blobs.retain(|blob| !blob.slot.is_shared && blob.place().disk_bytes() < 4 * self.below_bytes);
            if reads_are_short && cover(&blobs).len() > 4 {
                match self.cold_unix_ms.is_none_or(|(now, least_age)| are_cold(modified_unix_ms, now, least_age)) {
                    true => found.scattered = blobs,
                    false => found.passed_over_any = true,
                }
            }
        }
        Ok(found)
    }
}

/// Whether writes to these keys have died down: hardly any is young beside the typical one. Under steady overwrites,
/// at whatever rate, the youngest sixteenth is under a tenth as old as the median.
fn are_cold(mut modified_unix_ms: Vec<u64>, now_unix_ms: u64, least_age_ms: u64) -> bool {
    modified_unix_ms.sort_unstable_by(|a, b| b.cmp(a));
    let age_ms = |part: usize| now_unix_ms.saturating_sub(modified_unix_ms[modified_unix_ms.len() / part]);
    age_ms(16) >= least_age_ms.max(age_ms(2) / 3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_cold_once_writes_have_died_down_and_never_while_they_go_on() {
        const NOW: u64 = 1 << 40;
        let cold = |age_s: fn(f64) -> f64| {
            are_cold((0..64).map(|at| NOW - (1000.0 * age_s(f64::from(at) / 64.0)) as u64).collect(), NOW, 10_000)
        };
        assert!(!cold(|rank| 5.0 + 10.0 * rank), "just loaded");
        assert!(cold(|rank| 15.0 + 10.0 * rank), "loaded a while ago");
        assert!(cold(|rank| if rank < 0.04 { 0.0 } else { 1e7 }), "old, with one or two in use");
        assert!(!cold(|rank| -60.0 * (1.0 - rank).ln()), "overwritten every minute");
        assert!(!cold(|rank| -86_400.0 * (1.0 - rank).ln()), "overwritten every day");
    }
}
