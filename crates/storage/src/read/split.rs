//! Splits a read that touches drives into a job for each device, so that none waits in another's queue.
//!
//! Once all parts have ended, one more job makes blobs of them, off the loop. The caller waits for that one.

use super::Assembly;
use crate::{
    Result,
    disk::{DiskError, Done, DriveJob, DriveNumber, Job, JobId, MountId, Purpose, Work},
    jobs::{Jobs, Task},
    model::Extent,
};
use bytes::Bytes;
use std::{collections::BTreeMap, ops::Range};

struct Whole {
    assembly: Assembly,
    regions: Vec<Result<Bytes>>,
    parts_left: usize,
}

struct Part {
    whole: JobId,
    /// Among the whole's.
    regions: Range<usize>,
    drive: Option<DriveNumber>,
    purpose: Purpose,
}

#[derive(Clone, Copy, Default)]
pub struct DriveReads {
    pub bytes: u64,
    pub errors: u64,
}

#[derive(Default)]
pub struct Splits {
    pub mounts: BTreeMap<DriveNumber, MountId>,
    pub totals: BTreeMap<DriveNumber, DriveReads>,
    wholes: BTreeMap<JobId, Whole>,
    parts: BTreeMap<JobId, Part>,
}

impl Splits {
    /// `covers` are in order.
    pub fn start(
        &mut self,
        covers: &[Extent],
        assembly: Assembly,
        purpose: Purpose,
        task: Task,
        jobs: &mut Jobs,
    ) -> JobId {
        let (whole, mut passed, mut parts_left) = (jobs.reserve(task), 0, 0);
        for on_one in covers.chunk_by(|a, b| a.segment.drive() == b.segment.drive()) {
            let (drive, regions) = (on_one[0].segment.drive(), Vec::from_iter(on_one.iter().map(Extent::region)));
            let part = Part { whole, regions: passed..passed + on_one.len(), drive, purpose };
            passed += on_one.len();
            let job = match drive.map(|drive| self.mounts.get(&drive)) {
                None => Job::Read(regions.into()),
                Some(Some(&mount)) => Job::OnDrive(mount, DriveJob::Read { regions, purpose }),
                Some(None) => continue,
            };
            self.parts.insert(jobs.start(job, Task::ReadPart), part);
            parts_left += 1;
        }
        let regions = vec![Err(DiskError::Away(String::new())); covers.len()];
        self.wholes.insert(whole, Whole { assembly, regions, parts_left });
        self.assemble_if_read(whole, jobs);
        whole
    }

    /// It fails only for a part on flash.
    pub fn on_part(&mut self, job: JobId, done: Done, jobs: &mut Jobs) -> Result<()> {
        let Part { whole: id, regions: at, drive, .. } = self.parts.remove(&job).expect("it was under way");
        let mut regions = match (done.into_regions(), drive) {
            (Err(error), Some(_)) => vec![Err(DiskError::Away(error.to_string())); at.len()],
            (regions, _) => regions?,
        };
        assert_eq!(regions.len(), at.len(), "a read has one result for each region");
        if let Some(totals) = drive.map(|drive| self.totals.entry(drive).or_default()) {
            totals.bytes += regions.iter().flatten().map(|bytes| bytes.len() as u64).sum::<u64>();
            totals.errors += u64::from(regions.iter().any(Result::is_err));
            let errors = regions.iter_mut().filter_map(|region| region.as_mut().err());
            errors
                .filter(|it| !matches!(it, DiskError::Unreadable(_)))
                .for_each(|it| *it = DiskError::Away(String::new()));
        }
        let whole = self.wholes.get_mut(&id).expect("it waits for its parts");
        whole.regions.splice(at, regions);
        whole.parts_left -= 1;
        self.assemble_if_read(id, jobs);
        Ok(())
    }

    fn assemble_if_read(&mut self, id: JobId, jobs: &mut Jobs) {
        if let Some(whole) = self.wholes.get_mut(&id).filter(|whole| whole.parts_left == 0) {
            let (assembly, regions) = (whole.assembly.clone(), std::mem::take(&mut whole.regions));
            jobs.send(id, Job::Work(Work::new(move || assembly.run(&regions)).0));
        }
    }

    pub fn finish(&mut self, job: JobId) -> Assembly {
        self.wholes.remove(&job).expect("it was under way").assembly
    }

    /// The reads for clients that it has been given.
    pub fn waiting_for(&self, drive: DriveNumber) -> u32 {
        self.parts.values().filter(|part| part.drive == Some(drive) && part.purpose != Purpose::Background).count()
            as u32
    }

    pub fn oldest(&self) -> Option<JobId> {
        self.wholes.keys().next().copied()
    }

    pub fn oldest_on_flash(&self) -> Option<JobId> {
        self.parts.values().find(|part| part.drive.is_none()).map(|part| part.whole)
    }
}
