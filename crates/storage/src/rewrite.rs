//! Writes values that the index already knows to new places: for cleanup, catch-up and repair.
//!
//! The copies are synced first. Then each pointer moves, but only if it still names the old place, so a write
//! that came in between always wins. The old blocks die like any others. A crash before the next checkpoint
//! merely forgets the copies.

use crate::{
    Located, Place, Reading, Record, Result, Room, Store,
    disk::{Job, JobId},
    items::Site,
    space,
    store::Task,
};
use oncekv_types::{Key, Value, Version};

pub(crate) struct Moved {
    from: Located,
    to: Place,
}

impl Moved {
    pub fn place(&self) -> &Place {
        &self.to
    }
}

impl Store {
    /// Stores values, in key order, that wait for repair. Others are ignored. The job ends as
    /// [`crate::Finished::Repaired`]; there is none if nothing had to be written, or if there was no room.
    pub fn repair(&mut self, values: Vec<(Key, Version, Value)>) -> Result<Option<JobId>> {
        let mut large = Vec::new();
        for (key, version, value) in values {
            let Some(old) = self.view().item(&key)? else { continue };
            if !old.needs_repair || old.item.version != version || old.item.fingerprint != value.fingerprint() {
                continue;
            }
            match self.inline(&value) {
                Some(place) => self.put(&key, Some(&old), old.item.clone(), place),
                None => large.push((old.locate(&key), value)),
            }
        }
        let needed_bytes = large.iter().map(|(_, value)| self.bytes_on_disk(value.fingerprint())).sum();
        self.activity.add(needed_bytes);
        let sorted = needed_bytes >= self.settings.step_bytes / 8 && self.has_sorted_room(needed_bytes);
        if large.is_empty() || !(sorted || self.room(needed_bytes) == Room::Now) {
            return Ok(None);
        }
        self.rewrite(large, sorted, Task::Repair).map(Some)
    }

    pub(crate) fn rewrite(
        &mut self,
        values: Vec<(Located, Value)>,
        sorted: bool,
        task: fn(Vec<Moved>) -> Task,
    ) -> Result<JobId> {
        let lengths: Vec<u32> = values.iter().map(|(_, value)| space::blocks(value.size_bytes())).collect();
        let places = match sorted {
            true => self.space.allocate_sorted(&lengths),
            false => self.space.allocate(self.index.view(), &lengths)?,
        };
        let runs = space::runs(values.iter().zip(&places).map(|((_, value), place)| (value.bytes(), &place[..])));
        let moves = values.into_iter().zip(places).map(|((from, _), to)| Moved { from, to: Place(Site::Blocks(to)) });
        Ok(self.start(Job::Write(runs), task(moves.collect())))
    }

    pub(crate) fn finish_rewrite(&mut self, moves: Vec<Moved>) -> Result<()> {
        for Moved { from, to } in moves {
            match self.view().item(&from.key)? {
                Some(old) if old.item.version == from.version && old.place == from.place => {
                    let new = Record { item: old.item.clone(), place: to, needs_repair: false };
                    self.replace(&from.key, Some(&old), Some(new));
                }
                _ => self.discard(to),
            }
        }
        Ok(())
    }

    /// Reads values for cleanup. There is no job if none of them is on disk.
    pub(crate) fn read_for_cleanup(&mut self, wanted: Vec<Located>) -> Option<JobId> {
        match self.start_read(wanted, crate::read::Reader::Cleanup) {
            Reading::Started(job) => Some(job),
            Reading::Ready(_) => None,
        }
    }
}
