//! The jobs that the disk has been given, and who is waiting for each.

use crate::disk::{DriveNumber, FileId, Job, JobId, Output, Run, SegmentId, Work};
use itertools::Itertools;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

/// What a sync of blocks that were never written costs besides: it commits the file system's own journal.
const COMMIT_OPERATIONS: u64 = 2;

/// Why a job was started. Its owner keeps whatever else it needs to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Batch(u64),
    /// Of a blob that is written ahead of its entry.
    Piece,
    /// Notes how far the log has been synced.
    Mark,
    /// Reads the last block of a segment that is to become an annex.
    Measure(SegmentId),
    /// The two stages of a checkpoint.
    Freeze,
    Checkpoint,
    /// The caller's own read, or work.
    Read,
    Work,
    /// Finds a segment's holes.
    Survey,
    Resize,
    /// Finds which dead blobs a snapshot still needs.
    Sift,
    /// Makes a filter of the receipts.
    Filter,
    /// Frees memory.
    Drop,
    Repair,
    Checkup,
    /// Checks one drive.
    Probe,
    /// Only shows whether the flash still reads.
    TrialRead,
    /// Merges an index that is short of room.
    Squeeze,
    /// The stages of mending an index that has lost rows.
    Compare,
    ReadStrays,
    CopyStrays,
    /// Any step of an erasure.
    Erase,
    /// The stages of a step of cleanup.
    Search(Chore),
    ReadFor(Chore),
    WriteFor(Chore),
    /// One device's share of a read.
    ReadPart,
    Cold(ColdTask),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColdTask {
    /// The stages of a move to a drive.
    Find(Finder),
    ReadToMove(Finder),
    Write(DriveNumber),
    /// Any other change to a drive, or its listing.
    Errand(DriveNumber),
    FindLost,
    FindToScrub(DriveNumber),
    ReadToScrub(DriveNumber),
}

/// Who has found blobs to move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finder {
    /// The coldest on flash.
    Sweep,
    /// Any on flash, a file at a time.
    Hurry,
    /// Those of a file on this drive.
    Drive(DriveNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Scrub,
    Join,
    Sort,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub bytes: u64,
    /// The index's part of those.
    pub index_bytes: u64,
    /// Writes and syncs, with the file system's own.
    pub operations: u64,
}

#[derive(Default)]
pub struct Jobs {
    /// Each with what all writes had left to do as it began.
    running: BTreeMap<JobId, (Task, Written, u64)>,
    running_bytes: u64,
    unsent: Vec<(JobId, Job)>,
    /// While it is set, work in the background writes two of these or more one at a time.
    pub piece_bytes: Option<u64>,
    /// The pieces that have yet to be sent, each under its job's id.
    pieces: BTreeMap<JobId, VecDeque<Vec<Run>>>,
    started: u64,
    written: Written,
    started_operations: u64,
    /// The ends of new files that nothing has been written to.
    unwritten: BTreeMap<FileId, Range<u64>>,
}

impl Jobs {
    pub fn start(&mut self, job: Job, task: Task) -> JobId {
        let writes = match &job {
            Job::Write(runs) => self.cost(runs),
            Job::HashAndWrite(batch) => self.cost(&batch.runs),
            _ => Written::default(),
        };
        if let Job::Remove(file) = &job {
            self.unwritten.remove(file);
        }
        self.started_operations += writes.operations;
        self.started += 1;
        let id = JobId(self.started);
        self.running_bytes += writes.bytes;
        self.running.insert(id, (task, writes, self.running_bytes));
        let is_background = matches!(task, Task::Repair | Task::WriteFor(_) | Task::Resize);
        match (job, self.piece_bytes.filter(|&piece_bytes| is_background && writes.bytes / 2 >= piece_bytes)) {
            (Job::Write(runs), Some(piece_bytes)) => {
                self.pieces.insert(id, crate::pieces::cut(runs, piece_bytes));
                self.send_next_piece(id);
            }
            (job, _) => self.unsent.push((id, job)),
        }
        id
    }

    /// For a job whose last piece has ended well. Returns whether it had another, and so goes on.
    pub fn send_next_piece(&mut self, job: JobId) -> bool {
        let next = self.pieces.get_mut(&job).and_then(VecDeque::pop_front);
        next.map(|runs| self.unsent.push((job, Job::Write(runs)))).is_some()
    }

    /// For a job that writes nothing, and can't begin yet. It counts as running. [`Jobs::send`] must follow.
    pub fn reserve(&mut self, task: Task) -> JobId {
        self.started += 1;
        self.running.insert(JobId(self.started), (task, Written::default(), self.running_bytes));
        JobId(self.started)
    }

    pub fn send(&mut self, reserved: JobId, job: Job) {
        assert!(self.is_running(reserved), "{reserved:?} was not reserved");
        self.unsent.push((reserved, job));
    }

    fn cost(&mut self, runs: &[Run]) -> Written {
        let mut commits = false;
        for Run { region, .. } in runs {
            let end_bytes = region.offset_bytes + region.len_bytes;
            if let Some(rest) = self.unwritten.get_mut(&region.file).filter(|rest| end_bytes > rest.start) {
                (rest.start, commits) = (end_bytes, true);
            }
        }
        if commits {
            self.unwritten.retain(|_, rest| !rest.is_empty());
        }
        let syncs = runs.iter().map(|run| run.region.file).dedup().count();
        Written {
            bytes: runs.iter().map(|run| run.region.len_bytes).sum(),
            index_bytes: 0,
            operations: (runs.len() + syncs) as u64 + COMMIT_OPERATIONS * u64::from(commits),
        }
    }

    /// Its blocks are reserved, and have never been written.
    pub fn on_new_file(&mut self, file: FileId, len_bytes: u64) {
        self.unwritten.insert(file, 0..len_bytes);
    }

    pub fn started_operations(&self) -> u64 {
        self.started_operations
    }

    /// Of the writes.
    pub fn running_bytes(&self) -> u64 {
        self.running_bytes
    }

    /// The same, just after a job that is still running began.
    pub fn load_bytes(&self, job: JobId) -> u64 {
        self.running[&job].2
    }

    /// What a job that is still running writes itself.
    pub fn own_bytes(&self, job: JobId) -> u64 {
        self.running[&job].1.bytes
    }

    /// Runs the closure off the loop.
    pub fn work<T: Send + 'static>(
        &mut self,
        task: Task,
        closure: impl FnOnce() -> T + Send + 'static,
    ) -> (JobId, Output<T>) {
        let (work, output) = Work::new(closure);
        (self.start(Job::Work(work), task), output)
    }

    pub fn take_unsent(&mut self) -> Vec<(JobId, Job)> {
        std::mem::take(&mut self.unsent)
    }

    pub fn finish(&mut self, job: JobId) -> Task {
        let (task, writes, _) = self.running.remove(&job).unwrap_or_else(|| panic!("{job:?} ended twice"));
        self.pieces.remove(&job);
        self.running_bytes -= writes.bytes;
        self.written.bytes += writes.bytes;
        self.written.operations += writes.operations;
        task
    }

    pub fn last(&self) -> JobId {
        JobId(self.started)
    }

    pub fn oldest(&self) -> Option<JobId> {
        self.running.keys().next().copied()
    }

    pub fn oldest_of(&self, wanted: Task) -> Option<JobId> {
        self.running.iter().find(|(_, (task, ..))| *task == wanted).map(|(&job, _)| job)
    }

    pub fn is_running(&self, job: JobId) -> bool {
        self.running.contains_key(&job)
    }

    /// Whether this job and all before it have ended.
    pub fn have_ended_through(&self, job: JobId) -> bool {
        self.oldest().is_none_or(|oldest| oldest > job)
    }

    pub fn any(&self, wanted: impl Fn(Task) -> bool) -> bool {
        self.running.values().any(|&(task, ..)| wanted(task))
    }

    /// By the jobs that have ended.
    pub fn written(&self) -> Written {
        self.written
    }
}
