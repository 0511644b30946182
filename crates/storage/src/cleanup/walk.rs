//! Walks all keys in search of small neighbours that lie scattered, which a scan would fetch in many short reads.
//!
//! The same walk merges sorted files once overwrites have interleaved them.

use super::{disk_bytes, window};
use crate::{Located, Result, Store, read};
use oncekv_types::Key;

/// Windows that one tick may look at and find in order.
const WINDOWS_PER_TICK: usize = 4;

#[derive(Default)]
pub struct Walk {
    next: Option<Key>,
    /// Whether the last window that it looked at was scattered.
    pub found_scattered: bool,
    /// `saved_bytes_total` when the last one began.
    began_at_bytes: Option<u64>,
}

impl Walk {
    pub fn is_under_way(&self) -> bool {
        self.next.is_some()
    }

    pub fn is_sorting(&self) -> bool {
        self.is_under_way() && self.found_scattered
    }

    /// Leaves these values for the next step.
    pub fn put_back(&mut self, values: Vec<Located>) {
        self.next = values.into_iter().next().map(|first| first.key).or(self.next.take());
    }
}

fn reads(values: &[Located]) -> u64 {
    read::cover(values.iter().flat_map(|value| value.place.extents()).copied().collect()).len() as u64
}

impl Store {
    /// Begins a new walk once enough has been written since the last began.
    pub(super) fn next_scattered(&mut self) -> Result<Vec<Located>> {
        let (walk, saved_bytes) = (&mut self.sorter.walk, self.metrics.saved_bytes_total);
        let live_bytes = self.space.totals().live;
        let changed = |began_at| (saved_bytes - began_at) as i64 > live_bytes / 32;
        if walk.next.is_none() && live_bytes > 0 && walk.began_at_bytes.is_none_or(changed) {
            (walk.next, walk.began_at_bytes) = (Some(Key::default()), Some(saved_bytes));
            self.sorter.vacate.try_all_again();
        }
        for _ in 0..WINDOWS_PER_TICK {
            let Some(next) = &mut walk.next else { break };
            let mut values = window(self.index.view(), next, self.settings.step_bytes)?;
            walk.next.take_if(|next| *next == Key::END);
            let reads_are_short = disk_bytes(&values) < reads(&values) * self.settings.sort_below_bytes;
            // A large value gains nothing from its neighbours.
            values.retain(|value| value.place.disk_bytes() < 4 * self.settings.sort_below_bytes);
            walk.found_scattered = reads_are_short && reads(&values) > 4;
            if walk.found_scattered {
                return Ok(values);
            }
        }
        Ok(Vec::new())
    }
}
