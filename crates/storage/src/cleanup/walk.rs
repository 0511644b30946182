//! Walks all keys in search of small neighbours that lie scattered, which a scan would fetch in many short reads.
//!
//! The same walk merges sorted files once overwrites have interleaved them.

use super::{
    Tools,
    search::{Page, disk_bytes, window},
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
use oncekv_types::Key;

/// Windows that one search may look at and find in order.
const WINDOWS_PER_SEARCH: usize = 4;

#[derive(Default)]
pub struct Walk {
    next: Option<Key>,
    search: Option<Output<Result<Page>>>,
    /// Whether the last window that it looked at was scattered.
    found_scattered: bool,
    /// How much had been saved when the last one began.
    began_at_bytes: Option<u64>,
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
        let due = self.next.is_none() && live_bytes > 0 && self.began_at_bytes.is_none_or(changed);
        if due {
            (self.next, self.began_at_bytes) = (Some(Key::default()), Some(tools.saved_bytes_total));
        }
        due
    }

    /// Returns whether a walk is under way.
    pub fn search(&mut self, tools: &mut Tools) -> bool {
        let Some(mut next) = self.next.clone() else { return false };
        let (view, below_bytes) = (tools.view.clone(), tools.settings.sort_below_bytes);
        let step_bytes = tools.settings.step_bytes;
        let step_bytes = tools.budget.step_bytes(User::Sorting, step_bytes).max(step_bytes.min(16 * below_bytes));
        let search = move || Ok((next_scattered(&view, &mut next, step_bytes, below_bytes)?, next));
        self.search = Some(tools.jobs.work(Task::Search(Chore::Sort), search).1);
        true
    }

    pub fn on_search(&mut self) -> Result<Vec<Located>> {
        let (blobs, next) = self.search.take().expect("one was started").take()?;
        (self.next, self.found_scattered) = ((next != Key::END).then_some(next), !blobs.is_empty());
        Ok(blobs)
    }

    /// Leaves these blobs for the next step.
    pub fn put_back(&mut self, blobs: Vec<Located>) {
        self.next = blobs.into_iter().next().map(|first| first.key).or(self.next.take());
    }
}

/// Runs off the loop.
fn next_scattered(view: &View, next: &mut Key, step_bytes: u64, below_bytes: u64) -> Result<Vec<Located>> {
    for _ in 0..WINDOWS_PER_SEARCH {
        let mut blobs = window(view, next, step_bytes)?;
        let reads_are_short = disk_bytes(&blobs) < cover(&blobs).len() as u64 * below_bytes;
        // A large value gains nothing from its neighbours.
        blobs.retain(|blob| blob.place().disk_bytes() < 4 * below_bytes);
        if reads_are_short && cover(&blobs).len() > 4 {
            return Ok(blobs);
        }
    }
    Ok(Vec::new())
}
