//! The store's parts, and the jobs that it has given the disk.

use crate::{
    Result, Settings, View,
    cache::Cache,
    checkpoint::{Checkpoint, Checkpoints},
    cleanup::{Activity, Release, Scrub, Sorter},
    disk::{Disk, Done, Job, JobId, SegmentKind},
    index::Index,
    log::Log,
    pins::Pins,
    read::{Read, Reader},
    rewrite::Moved,
    space::{Resize, Space},
};
use oncekv_types::{DiskMetrics, Epoch, Moment, Value};
use std::{collections::BTreeMap, sync::Arc};

/// Why a job was started.
pub(crate) enum Task {
    Batch(u64),
    Read(Read),
    Repair(Vec<Moved>),
    Sort(Vec<Moved>),
    Resize(Resize),
    Checkpoint,
    Work,
}

/// The end of a job that the caller started.
pub enum Finished {
    /// `None` for each value that is absent or damaged here.
    Read(Vec<Option<Value>>),
    Repaired,
    Worked,
}

pub struct Store {
    pub(crate) settings: Settings,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) epoch: Epoch,
    pub(crate) now: Moment,
    pub(crate) index: Index,
    pub(crate) space: Space,
    pub(crate) log: Log,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) cache: Cache,
    pub(crate) pins: Pins,
    pub(crate) activity: Activity,
    pub(crate) release: Release,
    pub(crate) sorter: Sorter,
    pub(crate) scrub: Scrub,
    /// The most that anyone was told to ask again for, since the last flush.
    pub(crate) wanted_bytes: u64,
    /// When someone was first told that, since more blocks last became free.
    pub(crate) short_since: Option<Moment>,
    pub(crate) metrics: DiskMetrics,
    pub(crate) tasks: BTreeMap<JobId, Task>,
    pub(crate) last_job: JobId,
    jobs: Vec<(JobId, Job)>,
}

impl Store {
    #[expect(clippy::too_many_arguments, reason = "these are the parts that opening recovers")]
    pub(crate) fn assemble(
        settings: Settings,
        disk: Arc<dyn Disk>,
        index: Index,
        space: Space,
        log: Log,
        epoch: Epoch,
        last: Checkpoint,
        now: Moment,
    ) -> Self {
        let mut store = Self {
            cache: Cache::new(settings.cache_bytes),
            metrics: DiskMetrics { missing_values: last.missing_values, ..DiskMetrics::default() },
            scrub: Scrub::new(last.scrub_from.clone(), now),
            activity: Activity::new(now),
            settings,
            disk,
            epoch,
            now,
            index,
            space,
            log,
            checkpoints: Checkpoints::default(),
            pins: Pins::default(),
            release: Release::default(),
            sorter: Sorter::default(),
            wanted_bytes: 0,
            short_since: None,
            tasks: BTreeMap::new(),
            last_job: JobId(0),
            jobs: Vec::new(),
        };
        store.checkpoints.last = last;
        store
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The index as it is now.
    pub fn view(&self) -> &View {
        self.index.view()
    }

    /// Whether the index's changes are piling up faster than checkpoints take them.
    pub fn is_behind(&self) -> bool {
        self.index.fresh_bytes() > 2 * self.settings.memtable_bytes
    }

    pub fn is_stalled(&self) -> bool {
        let mut waits = self.log.waiting_since().into_iter().chain(self.release.blocked_since);
        waits.any(|since| self.now - since > self.settings.stall_after)
    }

    pub fn metrics(&self) -> DiskMetrics {
        let segments = self.space.segments();
        DiskMetrics {
            capacity_bytes: self.settings.capacity_bytes.min(self.space.used_bytes() + self.space.usage.free_bytes),
            used_bytes: self.space.used_bytes(),
            available_bytes: self.spare_bytes(),
            full: self.spare_bytes() < self.settings.min_segment_bytes / 2,
            stalled: self.is_stalled(),
            files: segments.len() as u64,
            sorted_files: segments.keys().filter(|id| id.kind == SegmentKind::Sorted).count() as u64,
            index_bytes: self.space.usage.index_bytes,
            ..self.metrics.clone()
        }
    }

    pub(crate) fn start(&mut self, job: Job, task: Task) -> JobId {
        if let Job::Write(runs) = &job {
            self.metrics.written_bytes_total += runs.iter().map(|run| run.region.len_bytes).sum::<u64>();
        }
        self.last_job.0 += 1;
        self.tasks.insert(self.last_job, task);
        self.jobs.push((self.last_job, job));
        self.last_job
    }

    /// For work that reads a snapshot of the index. It ends as [`Finished::Worked`].
    pub fn start_work(&mut self, work: crate::disk::Work) -> JobId {
        self.start(Job::Work(work), Task::Work)
    }

    /// Call about ten times a second. Until `tidy`, the store gives no space back, in case it has lost its index
    /// and nothing else has the values.
    pub fn tick(&mut self, now: Moment, tidy: bool) -> Result<()> {
        self.now = now;
        self.space.usage = self.disk.usage();
        self.index.refresh(self.disk.tables());
        self.activity.tick(now, &self.settings);
        self.adjust_roominess();
        self.log.pace.on_tick();
        self.limit_pins();
        if tidy {
            self.shed_surplus();
            self.plan_sort()?;
            self.scrub_some()?;
        }
        Ok(())
    }

    /// Starts whatever can be started, and returns the new jobs.
    pub fn flush(&mut self, now: Moment) -> Result<Vec<(JobId, Job)>> {
        self.now = now;
        self.start_batches()?;
        self.resize()?;
        self.wanted_bytes = 0;
        Ok(std::mem::take(&mut self.jobs))
    }

    /// An error is fatal. In particular, a failed sync is never tried again as if it might have worked.
    pub fn on_done(&mut self, now: Moment, job: JobId, done: Done) -> Result<Option<Finished>> {
        self.now = now;
        let (free_before, finished) = (self.space.totals().free, self.finish(job, done));
        if finished.is_err() {
            self.disk.set_witness(None)?;
        }
        self.release_unread();
        self.short_since.take_if(|_| self.space.totals().free > free_before);
        finished
    }

    fn finish(&mut self, job: JobId, done: Done) -> Result<Option<Finished>> {
        match self.tasks.remove(&job).unwrap_or_else(|| panic!("{job:?} ended twice")) {
            Task::Batch(number) => done.into_result().and_then(|()| self.finish_batch(number))?,
            Task::Work => return done.into_result().map(|()| Some(Finished::Worked)),
            Task::Checkpoint => self.finish_checkpoint(done.into_result())?,
            Task::Resize(resize) => self.finish_resize(resize, done.into_result())?,
            Task::Sort(moves) => {
                done.into_result().and_then(|()| self.finish_rewrite(moves))?;
                self.finish_sort_step()?;
            }
            Task::Repair(moves) => {
                done.into_result().and_then(|()| self.finish_rewrite(moves))?;
                return Ok(Some(Finished::Repaired));
            }
            Task::Read(mut read) => {
                let values = self.finish_read(&mut read, &done.into_regions()?)?;
                if read.reader != Reader::Cleanup {
                    return Ok(Some(Finished::Read(values)));
                }
                if self.scrub.reading.take_if(|reading| *reading == job).is_none() {
                    self.write_sorted(read.wanted, values)?;
                }
            }
        }
        Ok(None)
    }
}
