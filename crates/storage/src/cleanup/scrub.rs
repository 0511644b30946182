//! Reads every blob in turn, at a set pace. Reading is enough: it checks the blob, and marks damage for repair.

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
};
use oncekv_types::{Key, Moment, Span};

pub struct Scrub {
    next: Key,
    search: Option<Output<Result<Window>>>,
    reading: bool,
    not_before: Moment,
    bytes_total: u64,
}

impl Scrub {
    pub(super) fn new(next: Key) -> Self {
        Self { next, search: None, reading: false, not_before: Moment::default(), bytes_total: 0 }
    }

    /// It is kept across restarts, so that the last keys get their turn too.
    pub fn next_key(&self) -> &Key {
        &self.next
    }

    /// Moves on to a key that exists, so that no checkpoint has a deleted one's name. It may wait for the disk.
    pub(super) fn pass_deleted_keys(&mut self, view: &View) -> Result<()> {
        let first = view.items(&Span::all().from(&self.next)).next().transpose()?;
        self.next = first.map_or_else(Key::default, |(key, _)| key);
        Ok(())
    }

    pub fn bytes_total(&self) -> u64 {
        self.bytes_total
    }

    pub(super) fn search(&mut self, tools: &mut Tools) {
        if self.search.is_none() && !self.reading && tools.now >= self.not_before && tools.budget.allows(User::Scrub) {
            let (view, next, bytes) =
                (tools.index.view().clone(), self.next.clone(), tools.settings.scrub_bytes_per_s / 8);
            let search = move || window(&view, next, bytes);
            self.search = Some(tools.jobs.work(Task::Search(Chore::Scrub), search).1);
        }
    }

    pub(super) fn on_search(&mut self, tools: &mut Tools) -> Result<Vec<Located>> {
        let Window { blobs, next, .. } = self.search.take().expect("one was started").take()?;
        self.next = next;
        if self.next == Key::END {
            (self.next, self.not_before) = (Key::default(), tools.now + tools.settings.scrub_rest);
        }
        tools.budget.spend(User::Scrub, disk_bytes(&blobs));
        self.bytes_total += disk_bytes(&blobs);
        self.reading = !blobs.is_empty();
        Ok(blobs)
    }

    pub(super) fn on_step_end(&mut self, tools: &mut Tools) {
        self.reading = false;
        self.search(tools);
    }
}
