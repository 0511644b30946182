//! Reads that one thread hands to the kernel together. Waking a thread for each costs more than a small read does.

use super::{aio::READ_DEPTH, files::Files};
use oncekv_storage::disk::{Done, JobId, ReadJob, Region};

/// Each read waits for the others, so together they are no longer than one that takes a drive a moment.
const MOST_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Convoy {
    jobs: Vec<(JobId, ReadJob)>,
    regions: Vec<Region>,
}

impl Convoy {
    /// A read that is too large for company goes alone.
    pub fn gather(reads: Vec<(JobId, ReadJob)>) -> Vec<Self> {
        let mut convoys = Vec::<Self>::new();
        for (id, read) in reads {
            if !convoys.last().is_some_and(|last| last.has_room_for(&read.regions)) {
                convoys.push(Self::default());
            }
            let last = convoys.last_mut().expect("there is one now");
            last.regions.extend(&read.regions);
            last.jobs.push((id, read));
        }
        convoys
    }

    fn has_room_for(&self, more: &[Region]) -> bool {
        self.regions.len() + more.len() <= READ_DEPTH
            && self.regions.iter().chain(more).map(|region| region.len_bytes).sum::<u64>() <= MOST_BYTES
    }

    pub fn run(self, files: &Files, finished: impl Fn(JobId, Done)) {
        let mut results = files.read(&self.regions).into_iter();
        for (id, read) in self.jobs {
            finished(id, read.done(results.by_ref().take(read.regions.len()).collect()));
        }
    }
}
